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

/// The part of a consumer's partitions that one host reads.
struct ConsumerShare {
  uint64_t consumer_id = 0;
  uint32_t host_index = 0;
  uint32_t host_count = 1;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(consumer_id, host_index, host_count);
  }
};

/// A consumer. It records each result as it arrives, and commits its cursor. Its threads divide the partitions.
class ResultReader : public LoadClient {
 public:
  /// Writes the results to `results_path` unless that is empty. The references
  /// outlive the reader. Throws Error.
  ResultReader(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access,
               const ConsumerShare& share, const std::filesystem::path& results_path);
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
