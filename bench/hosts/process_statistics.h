#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

namespace eagerpipe::bench {

struct ProcessStatistics {
  double cpu_s = 0;
  uint64_t peak_resident_bytes = 0;
};

/// Nothing if the process has exited.
std::optional<ProcessStatistics> read_process_statistics(pid_t pid);

/// Measures the bytes in the kernel's TCP send and receive queues by process.
class SocketQueueMeter {
 public:
  /// Throws std::system_error if the kernel does not list its sockets.
  absl::flat_hash_map<pid_t, uint64_t> measure_queued_bytes(const std::vector<pid_t>& pids);

 private:
  void find_owners(const std::vector<pid_t>& pids);

  /// By socket inode; 0 for another process.
  absl::flat_hash_map<uint32_t, pid_t> owners_;
};

}  // namespace eagerpipe::bench
