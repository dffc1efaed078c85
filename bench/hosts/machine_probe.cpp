#include "bench/hosts/machine_probe.h"

#include <fstream>
#include <future>

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/error.h"
#include "bench/check/metrics.h"
#include "bench/hosts/message_socket.h"

namespace eagerpipe::bench {
namespace {

/// The nodes' ports start just above it.
constexpr uint16_t kProbePort = 11999;
/// An elephant's chunk.
constexpr size_t kProbeBytes = 4'000'000;
constexpr size_t kRepetitionCount = 15;

double measure_median_s(const std::function<void()>& operation) {
  std::vector<double> times_s;
  while (times_s.size() < kRepetitionCount) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    operation();
    times_s.push_back(to_seconds(std::chrono::steady_clock::now() - start_time));
  }
  return compute_percentile(times_s, 0.5).value();
}

double measure_transfer_s(const ProbeMachine& request, ByteView payload) {
  const MessageListener listener({request.hosts.at(request.host_index), kProbePort});
  MessageSocket next =
      MessageSocket::connect_to({request.hosts[(request.host_index + 1) % request.hosts.size()], kProbePort});
  std::future<void> receiver = std::async(std::launch::async, [previous = listener.accept_connection()]() mutable {
    for (size_t count = 0; count < kRepetitionCount && previous.receive_message(kProbeBytes); ++count) {
      previous.send_message(to_bytes("received"));
    }
  });
  const double transfer_s = measure_median_s([&] {
    next.send_message(payload);
    next.receive_message(kProbeBytes).value();
  });
  receiver.get();
  return transfer_s;
}

double measure_synced_write_s(ByteView payload) {
  const std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::string path = directory / "eagerpipe-probe-XXXXXX";
  const FileDescriptor file(mkstemp(path.data()));
  unlink(path.c_str());
  return measure_median_s([&] {
    if (write(file.get(), payload.data(), payload.size()) != std::ssize(payload) || fdatasync(file.get()) != 0) {
      throw Error(ExitCode::kFailure,
                  fmt::format("cannot write {} bytes to a file in {}", payload.size(), directory.string()));
    }
  });
}

}  // namespace

MachineRecord probe_machine(const ProbeMachine& request) {
  const Bytes payload(kProbeBytes, 0xa5);
  return {request.hosts.at(request.host_index), kProbeBytes * 8e-6 / measure_transfer_s(request, payload),
          kProbeBytes * 1e-6 / measure_synced_write_s(payload)};
}

double read_steal_s() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  constexpr int kStealColumn = 8;
  double tick_count = 0;
  for (int column = 1; column <= kStealColumn; ++column) {
    file >> tick_count;
  }
  return tick_count / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace eagerpipe::bench
