#pragma once

#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>
#include <vector>

#include "bench/check/history.h"
#include "bench/load/client_thread.h"
#include "bench/load/load_progress.h"

namespace eagerpipe::bench {

/// The consumer. It records each result as it arrives, and commits its cursor. Its threads divide the partitions.
class ResultReader {
 public:
  /// Creates the consumer in the cluster. Writes the results to `results_path` unless that is empty. The references
  /// outlive the reader. Throws Error.
  ResultReader(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access,
               const std::filesystem::path& results_path);
  ~ResultReader();

  void start(const RunClock& clock);
  LoadProgress get_progress() const;
  /// Stops reading, and adds the results and the CPU time to `history`.
  void stop(History& history);

 private:
  class ReaderThread;

  const Workload& workload_;
  const DeliveryCounters& deliveries_;
  std::filesystem::path results_path_;
  std::mutex results_mutex_;
  std::ofstream results_file_;
  std::vector<std::unique_ptr<ReaderThread>> threads_;
};

}  // namespace eagerpipe::bench
