#pragma once

#include <functional>

#include "client/consumer_client.h"
#include "client/stall_monitor.h"

namespace eagerpipe {

/// The kind of credential that reads `tenant`, which is empty for all.
CredentialKind get_reader_kind(const ClientConfig& config, const std::string& tenant);

/// Runs a ConsumerClient for a command: it reports what it waits for, and turns failures into errors.
class ResultReader final : private ConsumerHandler {
 public:
  using ResultHandler = std::function<void(const ResultHeader& header, ByteView lines)>;

  /// With a `timeout` of 0 it waits for unavailable partitions without limit.
  ResultReader(ClusterConnection& connection, ConsumerOptions options, Duration timeout, ResultHandler handle_result);

  /// Reads until `poll`, which is called after each batch of results and ten times a second, returns true. Throws what
  /// a callback throws, and Error.
  void run_until(const std::function<bool()>& poll);
  /// Throws Error (kUnavailable) if partitions were lost, so that some results are missing.
  void check_no_partition_lost() const;

  ConsumerClient& get_client() { return client_; }
  bool is_caught_up() const { return is_caught_up_; }

 private:
  void on_result(const ResultHeader& header, ByteView lines) override;
  void on_caught_up() override;
  void on_partition_lost(PartitionId partition) override;
  void on_refused(const std::string& message) override;
  void check_progress();

  ClusterConnection& connection_;
  ResultHandler handle_result_;
  ConsumerClient client_;
  StallMonitor stall_monitor_;
  Timer progress_timer_;
  bool is_caught_up_ = false;
  bool has_new_result_ = false;
  bool is_poll_requested_ = false;
  size_t lost_partition_count_ = 0;
};

}  // namespace eagerpipe
