#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <set>

#include "client/consumer_client.h"
#include "client/partition_progress.h"
#include "client/stall_monitor.h"

namespace eagerpipe {

/// The kind of credential that reads `tenant`, which is empty for all.
CredentialKind get_reader_kind(const ClientConfig& config, const std::string& tenant);

/// Returns a map in which to look a consumer up. A node that is cut off has an old one, so it waits until a source
/// confirms the map. Without a leader none does, and it returns the newest after `max_wait`.
const ClusterMap& wait_for_current_map(ClusterConnection& connection, Duration max_wait = 3s);

/// A sentence for the user.
std::string describe_missing_results(const ResultsMissing& missing);

/// Runs a ConsumerClient for a command: it reports what it waits for, and turns failures into errors.
class ResultReader final : private ConsumerHandler {
 public:
  /// `lines` is nothing for a result that a recovery has repeated, of which only the cursor is new.
  using ResultHandler = std::function<void(const ResultHeader& header, std::optional<ByteView> lines)>;
  using MissingResultsHandler = std::function<void(const ResultsMissing& missing)>;

  /// With a `timeout` of 0 it waits for unavailable partitions without limit. Without `handle_missing_results`, it
  /// calls print_missing_results. No handler is called after one has thrown. It continues an earlier reader's
  /// `progress`.
  ResultReader(ClusterConnection& connection, ConsumerOptions options, Duration timeout, ResultHandler handle_result,
               MissingResultsHandler handle_missing_results = nullptr, ProgressMap progress = {});

  /// Reads until `poll`, which is called after each batch of results and ten times a second, returns true. Throws what
  /// a callback throws, and Error.
  void run_until(const std::function<bool()>& poll);
  /// Runs `work` on another thread, and meanwhile keeps the links open and calls no handler. Throws what `work` throws,
  /// and Error. A handler must not call it.
  void run_paused(const std::function<void()>& work);
  /// Throws Error (kUnavailable) if partitions are lost, so that some results are missing.
  void check_no_partition_lost() const;

  /// Prints each lost range of a stream on stderr, and the first notice of each other cause, which most partitions
  /// repeat.
  void print_missing_results(const ResultsMissing& missing);

  ConsumerClient& get_client() { return client_; }
  /// The positions by which repeated results are recognized. Its indexes are the caller's.
  ProgressMap& get_progress() { return progress_; }
  bool is_caught_up() const { return is_caught_up_; }
  /// Readers that share a network share `count`, so that none times out while another's results fill that network.
  void share_progress(std::atomic<uint64_t>& count) { shared_progress_count_ = &count; }

 private:
  void on_result(const ResultHeader& header, ByteView lines) override;
  void on_results_missing(const ResultsMissing& missing) override;
  void on_caught_up() override;
  void on_partition_lost(PartitionId partition) override;
  void on_refused(const std::string& message) override;
  void check_progress();
  template <class Handler>
  void call_handler(const Handler& handler);

  ClusterConnection& connection_;
  ResultHandler handle_result_;
  MissingResultsHandler handle_missing_results_;
  ConsumerClient client_;
  StallMonitor stall_monitor_;
  Timer progress_timer_;
  bool is_caught_up_ = false;
  bool has_new_result_ = false;
  std::atomic<uint64_t>* shared_progress_count_ = nullptr;
  uint64_t seen_progress_count_ = 0;
  bool is_poll_requested_ = false;
  bool has_handler_failed_ = false;
  bool has_reported_lost_partition_ = false;
  /// Only the time within run_until counts as waiting.
  bool is_waiting_ = false;
  /// Within run_paused, no partition can show progress.
  bool is_paused_ = false;
  ProgressMap progress_;
  std::set<ResultsMissing::Cause> printed_causes_;
};

}  // namespace eagerpipe
