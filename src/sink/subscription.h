#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "base/ring_queue.h"
#include "protocol/consumer_messages.h"
#include "sink/result_partition.h"

namespace eagerpipe {

class Sink;

/// One consumer's link to this shard: sends it committed results, round robin over its partitions, and logs its
/// cursors. It reads only what its channel can take, so a paused consumer holds no memory of others (I3).
class Subscription final : public WaitListHook<>, LinkHandler, SenderHandler {
 public:
  /// A ReadPartitions for which this shard has not yet proved that it leads the partition.
  struct UnprovedRead : WaitListHook<> {
    Subscription* subscription = nullptr;
    TimePoint request_time;
    /// The cursor's index if it was outside the partition's indexes, and otherwise 0.
    EntryIndex unknown_index = 0;
  };

  Subscription(Sink& sink, uint64_t id, std::unique_ptr<Link> link);

  const Subscribe& get_request() const { return request_; }
  /// It has results to send, or cursors that the log has not taken.
  bool has_backlog() const { return has_unsent_results() || has_unlogged_cursors_; }
  /// `result` is of a tenant that it reads. A reader that has caught up gets `cached_payload`, if that is the whole
  /// result, without a read of the log.
  void handle_new_result(PartitionId partition, const ResultRecord& result, const Slice& cached_payload);
  void handle_new_gap(PartitionId partition);
  /// The position in `partition` of a read that is behind and advancing, or else the maximum.
  EntryIndex get_active_position(PartitionId partition) const;
  void handle_cursor_commit(PartitionId partition);
  /// Answers the partition's UnprovedRead. May destroy this object.
  void handle_leadership_proof(PartitionId partition);
  /// Stops reading `partition`, and tells the consumer if it was reading or committing it.
  void drop_partition(PartitionId partition);
  /// `hints` name this shard.
  void announce_partitions(std::span<const PrimaryHint> hints);
  /// Drops those of `partitions` for whose new results it waits.
  void drop_isolated_partitions(std::span<const PartitionId> partitions);
  /// These retry the cursors that the log could not take.
  void retry_cursor(PartitionId partition);
  void retry_cursors();
  /// Destroys this object if the map no longer permits its consumer.
  void review_consumer();

 private:
  struct Reader {
    EntryIndex position = 0;
    /// The committed index when reading began, until the reader has passed it.
    std::optional<EntryIndex> catch_up_index;
    bool is_queued = false;
    /// Unless it is 0, the consumer's cursor, which is of results that the partition lacks. It has not been told.
    EntryIndex rolled_back_index = 0;
    /// The consumer's committed cursor has moved it, perhaps past a start from disks. Its next result says so.
    bool has_passed_results = false;

    ResultHeader take_header(const ResultPartition& partition, const ResultRecord& result);
  };

  /// A result that is being read. Those behind the first are read ahead, and wait in `bytes`.
  struct Transfer {
    ResultHeader header;
    /// It precedes the header, or replaces it if it advances the cursor.
    std::unique_ptr<ResultsMissing> missing;
    uint64_t read_offset = 0;
    /// The next unsent bytes, for which the channel has room. Only the last transfer has more bytes than these.
    uint64_t reserved_bytes = 0;
    bool is_header_sent = false;
    Slice bytes;
    std::unique_ptr<PendingRead> read;

    uint64_t get_unreserved_bytes() const { return header.byte_count - read_offset + bytes.size() - reserved_bytes; }
  };

  struct PendingCursor {
    EntryIndex index = 0;
    bool is_appended = false;
  };

  void on_message(MessageType type, ByteView body) override;
  void on_link_closed(const LinkError& error) override;
  void on_writable() override { task_.schedule(); }
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;

  void subscribe(Subscribe request);
  void refuse(const std::string& message);
  /// Returns why the map does not permit the subscription, or nothing.
  std::string check_consumer() const;
  /// Null unless this shard leads the partition and has reached the cursor. One outside its indexes comes from a newer
  /// primary or from other data, so reading after it could skip results (I15).
  const ResultPartition* find_partition(const PartitionCursor& cursor) const;
  void start_reading(const PartitionCursor& cursor);
  void commit_cursor(const PartitionCursor& cursor);
  void append_cursor(PartitionId partition, PendingCursor& cursor);

  bool has_unsent_results() const { return !transfers_.empty() || !ready_partitions_.empty(); }
  void queue_reader(PartitionId partition, Reader& reader);
  void schedule_results();
  /// The credit that transfers_ have reserved.
  size_t get_transfer_charge() const;
  /// The bytes of further transfers that the channel's credit admits.
  size_t get_transfer_room_bytes();
  size_t get_channel_room_bytes();
  /// Reserves up to `room_bytes` more for the last transfer.
  void reserve_bytes(size_t room_bytes);
  void send_output();
  void send_transfers();
  void send_headers(const Transfer& transfer);
  void start_transfers();
  /// Moves `reader` past the partition's next result or gap. Returns what to send for it, which may be nothing.
  std::unique_ptr<Transfer> advance_reader(ResultPartition& partition, Reader& reader);
  void start_read(Transfer& transfer);
  template <class Message>
  void send_partition_list(std::set<PartitionId>& partitions);

  Sink& sink_;
  uint64_t id_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<ChannelSender> channel_;
  Subscribe request_;

  absl::flat_hash_map<PartitionId, Reader> readers_;
  absl::node_hash_map<PartitionId, UnprovedRead> unproved_reads_;
  RingQueue<PartitionId> ready_partitions_;
  RingQueue<std::unique_ptr<Transfer>> transfers_;
  /// The sum of Transfer::reserved_bytes.
  uint64_t transfer_bytes_ = 0;
  /// Sent when transfers_ has drained.
  std::set<PartitionId> caught_up_partitions_;
  std::set<PartitionId> unavailable_partitions_;

  absl::btree_map<PartitionId, PendingCursor> pending_cursors_;
  bool has_unlogged_cursors_ = false;
  CursorsCommitted committed_cursors_;
  Task task_;
  /// New results wait until this time. A backlog does not.
  TimePoint next_result_time_;
  Timer result_timer_;
  TimePoint advance_time_;
};

}  // namespace eagerpipe
