#pragma once

#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>
#include <vector>

#include "bench/load/client_thread.h"
#include "bench/load/load_client.h"
#include "protocol/consumer_messages.h"

namespace eagerpipe::bench {

ResultRecord create_result_record(const Workload& workload, const ResultHeader& header, ByteView lines, double time_s);

/// The consumer. It records each result as it arrives, and commits its cursor. Its threads divide the partitions.
class ResultReader : public LoadClient {
 public:
  /// Creates the consumer in the cluster. Writes the results to `results_path` unless that is empty. The references
  /// outlive the reader. Throws Error.
  ResultReader(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access,
               const std::filesystem::path& results_path);
  ~ResultReader() override;

  void start(const RunClock& clock) override;
  LoadProgress get_progress() const override;
  void stop(History& history) override;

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
