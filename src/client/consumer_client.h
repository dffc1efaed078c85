// The reading side of the consumer protocol.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/consumer_messages.h"
#include "routing/map_view.h"
#include "transport/transport.h"

namespace eagerpipe {

struct ConsumerOptions {
  Subscribe subscription;
  /// Reads the partitions whose number modulo `reader_count` is `reader_index`, so that readers can run in parallel.
  size_t reader_index = 0;
  size_t reader_count = 1;
  /// Partitions that are not listed start at the consumer's committed cursor, or at the oldest retained result.
  std::vector<PartitionCursor> start_cursors;
};

/// A handler must not destroy its client.
class ConsumerHandler {
 public:
  virtual ~ConsumerHandler() = default;

  /// One chunk's whole result, as JSON Lines. `lines` is valid during the call.
  virtual void on_result(const ResultHeader& header, ByteView lines) = 0;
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

  /// Returns the cursors that results have advanced since the last call.
  std::vector<PartitionCursor> take_advanced_cursors();
  /// Lets the sink delete results up to `cursors`. The client repeats the request until the sink confirms it.
  void commit_cursors(const std::vector<PartitionCursor>& cursors);
  bool has_unconfirmed_commits() const;

  /// Partitions, other than lost ones, that no sink shard is serving to this client now.
  size_t count_unavailable_partitions() const;
  /// The last link error, for diagnostics.
  const std::string& get_last_error() const { return last_error_; }

 private:
  class SinkLink;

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
  };

  void select_partitions();
  void assign_partitions();
  void repeat_unconfirmed_commits();
  void request_partitions(ShardId shard, const std::vector<PartitionId>& ids);
  Partition& get_partition(PartitionId partition);
  void deliver_result(ShardId shard, const ResultHeader& header, ByteView lines);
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
  bool is_paused_ = false;
  bool is_refused_ = false;
  std::string last_error_;
  std::map<ShardId, std::unique_ptr<SinkLink>> links_;
  Timer assign_timer_;
  /// A paused client does not read PartitionsUnavailable, so it cannot know that a sink has dropped its commit.
  Timer paused_commit_timer_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe
