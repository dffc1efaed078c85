#include "bench/run/host_group.h"

#include <csignal>

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "base/error.h"

namespace eagerpipe::bench {
namespace {

[[noreturn]] void run_local_host(int descriptor, pid_t runner_pid, const HostOptions& options,
                                 const DeliveryCounters& deliveries) {
  // The runner alone reacts to the terminal's signals, and this process never outlives it.
  setpgid(0, 0);
  std::signal(SIGTTOU, SIG_IGN);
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

void HostGroup::start_load(const RunClock& clock) {
  call_all(StartLoad{clock.origin.time_since_epoch().count()});
}

void HostGroup::merge_histories(const TakeHistory& request, History& history) {
  for (History& part : call_all(request)) {
    append_all(history.streams, part.streams);
    append_all(history.nodes, part.nodes);
    append_all(history.errors, part.errors);
    history.generator_cpu_s += part.generator_cpu_s;
    history.traffic += part.traffic;
    history.warmup_traffic += part.warmup_traffic;
  }
  std::ranges::sort(history.streams, {}, &StreamRecord::index);
}

}  // namespace eagerpipe::bench
