// Service::kConsumer. A consumer has a link to each sink shard. It sends control messages, Subscribe first. The sink
// opens one channel, on which it sends, per result, ResultHeader and then `byte_count` data bytes of JSON Lines.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "eagerpipe/stream.h"

namespace eagerpipe {

/// The results of a partition up to and including entry `index` are read; none if it is 0.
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

  template <class Archive>
  void serialize(Archive& archive) {
    archive(consumer_id, tenant, stream_name);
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

struct ResultHeader {
  static constexpr uint8_t kType = 6;

  PartitionCursor cursor;
  StreamInfo stream;
  uint64_t sequence = 0;
  bool is_last = false;
  uint64_t byte_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cursor, stream, sequence, is_last, byte_count);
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

}  // namespace eagerpipe
