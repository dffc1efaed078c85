#include "bench/run/host_group.h"

#include <csignal>
#include <fstream>

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "access/credentials.h"
#include "base/error.h"
#include "bench/load/run_in_parallel.h"

namespace eagerpipe::bench {
namespace {

constexpr size_t kClockThreadCount = 4;
constexpr Duration kLostHostTimeout = 500ms;

[[noreturn]] void run_local_host(int descriptor, pid_t runner_pid, const HostOptions& options,
                                 const DeliveryCounters& deliveries) {
  // The runner alone reacts to the terminal's signals, and this process never outlives it.
  setsid();
  // Linux shares the CPUs between sessions first, and each node has one, so a thread's priority alone has no effect.
  std::ofstream("/proc/self/autogroup") << ClientThread::kNiceValue;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    if (getppid() == runner_pid) {
      MessageSocket socket(FileDescriptor(descriptor), "the runner");
      serve_run(socket, options, deliveries);
    }
  } catch (...) {
    // The runner reports the closed connection.
    std::_Exit(1);
  }
  std::_Exit(0);
}

template <class T>
void append_all(std::vector<T>& destination, std::vector<T>& source) {
  std::ranges::move(source, std::back_inserter(destination));
}

/// Corrects for a host's clock that ran faster or slower than the runner's.
void scale_times(History& part, double factor) {
  for (StreamRecord& stream : part.streams) {
    for (ChunkRecord& chunk : stream.chunks) {
      chunk.due_s *= factor;
      chunk.accepted_s *= factor;
    }
  }
  for (NodeRecord& node : part.nodes) {
    for (ComputeInterval& interval : node.compute_intervals) {
      interval.begin_s *= factor;
      interval.end_s *= factor;
    }
  }
}

bool is_answering(MessageSocket& socket) try {
  socket.send_message(encode(HostRequest(ReadClock{})));
  return socket.receive_message(UINT64_MAX, kLostHostTimeout).has_value();
} catch (const Error&) {
  return false;
}

void merge_history(History& history, History& part) {
  append_all(history.streams, part.streams);
  append_all(history.results, part.results);
  append_all(history.nodes, part.nodes);
  append_all(history.sites, part.sites);
  append_all(history.errors, part.errors);
  history.generator_cpu_s += part.generator_cpu_s;
  history.traffic += part.traffic;
  history.warmup_traffic += part.warmup_traffic;
}

}  // namespace

HostGroup::~HostGroup() {
  for (const Host& host : hosts_) {
    if (host.pid != 0) {
      kill(host.pid, SIGKILL);
    }
  }
}

void HostGroup::add_local_host(const std::string& name, const HostOptions& options,
                               const DeliveryCounters& deliveries) {
  int descriptors[2];
  const pid_t runner_pid = getpid();
  const pid_t pid = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) == 0 ? fork() : -1;
  if (pid < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start " + name);
  }
  if (pid == 0) {
    run_local_host(descriptors[1], runner_pid, options, deliveries);
  }
  close(descriptors[1]);
  hosts_.push_back({MessageSocket(FileDescriptor(descriptors[0]), name), pid});
}

Bytes HostGroup::receive_reply(Host& host) {
  std::optional<Bytes> message = host.socket.receive_message();
  const auto error = message ? decode<std::string>(*message) : "it has exited";
  if (!error.empty()) {
    throw Error(ExitCode::kFailure, fmt::format("{}: {}", host.socket.get_peer_name(), error));
  }
  message->erase(message->begin(), message->begin() + encode(error).size());
  return *std::move(message);
}

void HostGroup::add_remote_host(const Address& address, const HostOptions& options) {
  Host& host = hosts_.emplace_back(Host{MessageSocket::connect_to(address)});
  host.socket.send_message(encode(
      Greeting{CredentialAuthority(options.secret).issue(CredentialKind::kAdmin, ""), options.compute_fingerprint()}));
  receive_reply(host);
}

/// Cristian's algorithm: the host read its clock within the shortest of several round trips.
HostGroup::ClockReading HostGroup::read_clocks(Host& host) {
  constexpr int kRoundTripCount = 10;
  ClockReading best{.error = Duration::max()};
  for (int index = 0; index < kRoundTripCount; ++index) {
    const TimePoint send_time = std::chrono::steady_clock::now();
    host.socket.send_message(encode(HostRequest(ReadClock{})));
    const TimePoint host_time{Duration(decode<int64_t>(receive_reply(host)))};
    if (const Duration error = (std::chrono::steady_clock::now() - send_time) / 2; error < best.error) {
      best = {send_time + error, host_time, error};
    }
  }
  return best;
}

void HostGroup::synchronize_clocks() {
  run_in_parallel(hosts_.size(), kClockThreadCount, [&](size_t index, size_t) {
    if (hosts_[index].pid == 0) {
      hosts_[index].start_reading = read_clocks(hosts_[index]);
    }
  });
}

void HostGroup::start_load(const RunClock& clock) {
  call_each([&](uint32_t index) {
    const ClockReading& reading = hosts_[index].start_reading;
    return StartLoad{(reading.host_time + (clock.origin - reading.runner_time)).time_since_epoch().count()};
  });
}

void HostGroup::release_hosts(const std::vector<std::string>& target_nodes) {
  std::vector<std::optional<History>> parts = call_all(ReleaseHost{target_nodes});
  for (size_t index = parts.size(); index-- > 0;) {
    if (parts[index]) {
      released_hosts_.push_back({std::move(hosts_[index].socket), *std::move(parts[index])});
      hosts_.erase(hosts_.begin() + index);
    }
  }
}

void HostGroup::merge_histories(const TakeHistory& request, History& history) {
  std::vector<History> parts = call_all(request);
  for (size_t index = 0; index < parts.size(); ++index) {
    History& part = parts[index];
    if (hosts_[index].pid == 0) {
      const ClockReading& start = hosts_[index].start_reading;
      const ClockReading end = read_clocks(hosts_[index]);
      scale_times(part, to_seconds(end.runner_time - start.runner_time) / to_seconds(end.host_time - start.host_time));
      history.clock_error_s = std::max(history.clock_error_s, to_seconds(std::max(start.error, end.error)));
      ++history.remote_host_count;
    }
    merge_history(history, part);
  }
  for (ReleasedHost& host : released_hosts_) {
    if (is_answering(host.socket)) {
      history.errors.push_back(fmt::format("{} still answers after lose_machine", host.socket.get_peer_name()));
    }
    merge_history(history, host.history);
  }
  std::ranges::sort(history.streams, {}, &StreamRecord::index);
}

}  // namespace eagerpipe::bench
