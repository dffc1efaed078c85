// The reading side of the consumer protocol.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "client/partition_progress.h"
#include "protocol/consumer_messages.h"
#include "routing/primary_locator.h"
#include "transport/transport.h"

namespace eagerpipe {

struct ConsumerOptions {
  Subscribe subscription;
  /// Reads the partitions whose number modulo `reader_count` is `reader_index`, so that readers can run in parallel.
  size_t reader_index = 0;
  size_t reader_count = 1;
  /// A partition starts at its cursor here, or at the oldest retained result. If the consumer has committed a later
  /// cursor, it starts there, unless the subscription ignores committed cursors.
  std::vector<PartitionCursor> start_cursors;
  /// What get_unfinished_lines returned at those cursors.
  std::map<PartitionId, UnfinishedLines> unfinished_lines;
  /// Likewise for get_skipped_ranges.
  std::map<PartitionId, SkippedRanges> skipped_ranges;
  /// Those of an earlier reader of the same destination. A deletion hides them, so the client adopts those that it
  /// passes.
  std::map<PartitionId, SkippedRanges> predecessor_ranges;
};

/// A handler must not destroy its client.
class ConsumerHandler {
 public:
  virtual ~ConsumerHandler() = default;

  /// One chunk's result, or a piece of it, as whole JSON Lines. `lines` is valid during the call.
  virtual void on_result(const ResultHeader& header, ByteView lines) = 0;
  /// Called before any later result of the partition.
  virtual void on_results_missing(const ResultsMissing& /*missing*/) {}
  /// Once: each partition is lost, or has delivered every result that was committed when the client first reached it.
  virtual void on_caught_up() {}
  /// Every copy of the partition is gone. The other partitions continue.
  virtual void on_partition_lost(PartitionId /*partition*/) {}
  /// The credential or the subscription was refused. No call follows.
  virtual void on_refused(const std::string& message) = 0;
};

/// Delivers each result exactly once and in per-stream order, through any failure, by tracking one cursor per
/// partition.
class ConsumerClient {
 public:
  ConsumerClient(EventLoop& loop, Transport& transport, MapView& map, ConsumerOptions options,
                 ConsumerHandler& handler);
  ~ConsumerClient();

  /// While paused, the client consumes nothing, so flow control stops the sink.
  void set_paused(bool is_paused);

  /// Returns the cursors that results and ResultsMissing have advanced since the last call.
  std::vector<PartitionCursor> take_advanced_cursors();
  /// What the client has received up to the partition's cursor, and has not delivered.
  const UnfinishedLines& get_unfinished_lines(PartitionId id) const { return partitions_.at(id).unfinished_lines; }
  uint64_t get_cursor_index(PartitionId id) const { return partitions_.at(id).delivered_index; }
  /// The indexes below that cursor which the client would still deliver.
  const SkippedRanges& get_skipped_ranges(PartitionId id) const { return partitions_.at(id).skipped_ranges; }
  /// Lets the sink delete results up to `cursors`. The client repeats the request until the sink confirms it.
  void commit_cursors(const std::vector<PartitionCursor>& cursors);
  bool has_unconfirmed_commits() const;

  /// Partitions, other than lost ones, that no sink shard is serving to this client now.
  size_t count_unavailable_partitions() const;
  size_t count_lost_partitions() const { return std::ranges::count_if(partitions_, &Partition::is_lost); }
  /// Whether bytes of a result have arrived since the last call, other than those of a transfer that keeps failing.
  bool take_transfer_progress() { return std::exchange(has_received_data_, false); }
  /// The last link error, for diagnostics.
  const std::string& get_last_error() const { return last_error_; }

 private:
  class SinkLink;

  /// The attempts to receive one result, each of which starts at its first byte.
  struct Transfer {
    uint64_t index = 0;
    uint32_t attempt_count = 0;
    uint64_t max_byte_count = 0;
  };

  struct Partition {
    bool is_selected = false;
    bool is_lost = false;
    /// The current reader has sent a result or PartitionsCaughtUp.
    bool is_served = false;
    bool has_caught_up = false;
    bool has_advanced = false;
    /// The shard that has this partition's ReadPartitions; invalid if none.
    ShardId reader;
    uint64_t delivered_index = 0;
    uint64_t requested_commit_index = 0;
    uint64_t confirmed_commit_index = 0;
    UnfinishedLines unfinished_lines;
    SkippedRanges skipped_ranges;
    Transfer transfer;

    bool has_index(uint64_t index) const { return is_index_read(delivered_index, skipped_ranges, index); }
  };

  /// Makes the MapClient follow the map, also if it has stopped.
  void record_activity();
  /// An idle client needs no map: it has a link to each holder, which tells it of the partitions that it loses or
  /// acquires.
  void keep_map_unless_idle();
  SinkLink& get_link(ShardId shard);
  void handle_acquisition(const PrimaryHint& hint);
  void select_partitions();
  void assign_partitions();
  void repeat_unconfirmed_commits();
  void request_partitions(ShardId shard, const std::vector<PartitionId>& ids);
  Partition& get_partition(PartitionId partition);
  void deliver_result(ShardId shard, const ResultHeader& header, ByteView lines);
  /// Delivers the whole lines of `piece`, after joining one that was cut.
  void deliver_piece(ResultHeader header, ByteView piece);
  void deliver_missing_results(const ResultsMissing& missing);
  void advance_cursor(const PartitionCursor& cursor, uint64_t start_index);
  void mark_caught_up(Partition& partition);
  void release_partition(Partition& partition);
  void drop_link(ShardId shard, std::string reason);
  void refuse(const std::string& message);

  EventLoop& loop_;
  Transport& transport_;
  MapView& map_;
  ConsumerOptions options_;
  ConsumerHandler& handler_;
  /// Indexed by PartitionId; empty until the map is known.
  std::vector<Partition> partitions_;
  std::vector<PartitionId> advanced_partitions_;
  size_t lagging_partition_count_ = 0;
  bool has_received_data_ = false;
  bool is_paused_ = false;
  bool is_refused_ = false;
  std::string last_error_;
  std::map<ShardId, std::unique_ptr<SinkLink>> links_;
  PrimaryLocator primaries_;
  /// Those of PartitionsAcquired, until the map has their epoch.
  std::map<PartitionId, PrimaryHint> announced_hints_;
  Timer assign_timer_;
  /// A paused client does not read PartitionsUnavailable, so it cannot know that a sink has dropped its commit.
  Timer paused_commit_timer_;
  TimePoint activity_time_;
  MapView::Subscription subscription_;
  MapView::Subscription quiet_subscription_;
};

}  // namespace eagerpipe
