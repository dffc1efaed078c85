// Service::kConsumer. A consumer has a link to each sink shard. It sends control messages, Subscribe first. The sink
// opens one channel, on which it sends, per result or piece of one, ResultHeader and then `byte_count` data bytes of
// JSON Lines.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"
#include "protocol/locator_messages.h"

namespace eagerpipe {

/// The results of a partition up to and including entry `index` are read; none if it is 0. Neither a recovery nor a
/// restore reuses an index, so a cursor stays valid across them (I15).
struct PartitionCursor {
  PartitionId partition = 0;
  uint64_t index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, index);
  }
};

/// The credential's tenant restricts the results further.
struct Subscribe {
  static constexpr uint8_t kType = 1;

  /// ConsumerInfo::id, or 0 for a reader that holds nothing back from deletion.
  uint64_t consumer_id = 0;
  /// Empty for all.
  std::string tenant;
  std::string stream_name;
  /// ReadPartitions starts at the given index even if the consumer has committed a later one.
  bool ignores_committed_cursors = false;
  /// After a cursor that is from other disks, the client gets the earlier results too, and discards those that it has.
  /// The sink always sends them, and refuses a consumer that does not say this, as those before release 0.3.0.
  bool rereads_after_rollback = true;
  /// The sink sends PartitionsAcquired.
  bool accepts_hints = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(consumer_id, tenant, stream_name);
    if constexpr (Archive::is_loading::value) {
      rereads_after_rollback = false;
    }
    // The sink ignores the second field, and always sends ResultsMissing.
    bool accepts_missing_results = true;
    serialize_appended(archive, ignores_committed_cursors);
    serialize_appended(archive, accepts_missing_results);
    serialize_appended(archive, rereads_after_rollback);
    serialize_appended(archive, accepts_hints);
  }
};

/// Starts each partition after the given index, or after the consumer's committed cursor if that is later.
struct ReadPartitions {
  static constexpr uint8_t kType = 2;

  std::vector<PartitionCursor> cursors;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cursors);
  }
};

/// Each partition is answered by CursorsCommitted once its cursor is on two disks, or by PartitionsUnavailable.
struct CommitCursors {
  static constexpr uint8_t kType = 3;

  std::vector<PartitionCursor> cursors;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cursors);
  }
};

// Control messages from the sink.

struct CursorsCommitted {
  static constexpr uint8_t kType = 4;

  std::vector<PartitionCursor> cursors;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cursors);
  }
};

struct SubscriptionRefused {
  static constexpr uint8_t kType = 5;

  std::string message;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(message);
  }
};

// Messages on the channel. Each abandons the previous result if that is incomplete; it will be read again.

/// The last result that the sink substitutes for a stream's lost ones has the stream's latest known origin plus this.
/// A reader that has that origin's results up to the stream's end has lost none, and discards it.
inline constexpr uint64_t kSubstituteOriginOffset = uint64_t{1} << 62;

struct ResultHeader {
  static constexpr uint8_t kType = 6;

  PartitionCursor cursor;
  StreamInfo stream;
  uint64_t sequence = 0;
  /// The stream ends with these bytes.
  bool is_last = false;
  uint64_t byte_count = 0;
  /// A large result has several pieces, which count from 0. Each has its own cursor.
  uint32_t piece_index = 0;
  /// Another piece of this result follows.
  bool is_partial = false;
  /// The previous piece ended within a line, because that line alone is too large for the sink's log.
  bool continues_line = false;
  /// Random, and unlike a name and generation never used again.
  uint64_t stream_id = 0;
  /// The size of the result's earlier pieces.
  uint64_t result_offset = 0;
  /// Identifies the stream together with the ingress process that accepted the chunk. It is `stream_id` for a chunk
  /// from before version 0.3.0. After a restore or a recovery, a stream can have another chunk with the same
  /// `sequence`, but never with the same origin too (I15).
  uint64_t origin_id = 0;
  /// The index at which the partition had last started from its disks when it stored this result. It may be 0 unless
  /// this is the stream's first result since then. It is the result's own index if the sink has skipped earlier ones.
  uint64_t start_index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cursor, stream, sequence, is_last, byte_count, piece_index, is_partial, continues_line, origin_id,
            result_offset, stream_id);
    if (Archive::is_loading::value || start_index != 0) {
      serialize_appended(archive, start_index);
    }
  }
};

/// The sink has deleted the results of a stream before this position.
struct DeletedPrefix {
  uint64_t stream_id = 0;
  uint64_t sequence = 0;
  uint32_t piece_index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, sequence, piece_index);
  }
};

/// Results of the subscription after the reader's position cannot be sent. It precedes every later result of the
/// partition.
struct ResultsMissing {
  static constexpr uint8_t kType = 9;
  /// With so many, the message fits into a channel message.
  static constexpr size_t kMaxPrefixCount = 150;

  enum class Cause : uint8_t {
    /// The sink has deleted the results of `stream.tenant` up to `cursor`, which it had stored by `wall_time_s`.
    kDeleted,
    /// The sink or ingress partition was recovered or restored with a possible loss of data. Results before `cursor`
    /// may be missing, and lost ones that ingress could compute again come after it.
    kRecovered,
    /// All or part of each result of `stream` from `first_sequence` to `last_sequence` is lost.
    kLost,
  };

  Cause cause = Cause::kDeleted;
  /// The reader's cursor advances to it, except for kLost, where it is that of the stream's next result.
  PartitionCursor cursor;
  /// The consumer's committed cursor in this partition; 0 if it has none. Results that were deleted beyond it were
  /// deleted before the consumer existed.
  uint64_t committed_index = 0;
  /// Unknown fields are empty or 0.
  StreamInfo stream;
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;
  int64_t wall_time_s = 0;
  /// Those of the stream's next result.
  uint64_t stream_id = 0;
  uint64_t origin_id = 0;
  /// For kDeleted: the subscription has a stream name, of which no result is retained.
  bool is_stream_deleted = false;
  /// With `stream.generation`, the position of that name's latest generation whose results are all deleted; both are 0
  /// if the sink remembers none.
  uint64_t next_sequence = 0;
  /// For kDeleted with a stream name: one for each of its latest generations that the sink remembers.
  std::vector<DeletedPrefix> deleted_prefixes;

  bool advances_cursor() const { return cause != Cause::kLost; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cause, cursor, committed_index, stream, first_sequence, last_sequence, wall_time_s, origin_id, stream_id,
            is_stream_deleted, next_sequence);
    serialize_appended(archive, deleted_prefixes);
  }
};

/// Every result that was committed when ReadPartitions arrived has been sent. Newer results follow.
struct PartitionsCaughtUp {
  static constexpr uint8_t kType = 7;

  std::vector<PartitionId> partitions;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partitions);
  }
};

/// This shard is not, or not yet, the primary of these partitions, and sends no more of their results. The consumer
/// repeats ReadPartitions and CommitCursors according to the newest map.
struct PartitionsUnavailable {
  static constexpr uint8_t kType = 8;

  std::vector<PartitionId> partitions;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partitions);
  }
};

/// This shard has become the primary of these partitions, which the consumer need not be reading. An idle consumer
/// follows no map and pings rarely, so it would otherwise keep waiting for a silent predecessor.
struct PartitionsAcquired {
  static constexpr uint8_t kType = 10;

  std::vector<PrimaryHint> hints;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(hints);
  }
};

}  // namespace eagerpipe
