// What a destination stores, atomically with the results, about how far its export has come. The encodings are stored
// data.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// The consumer with which a destination began.
struct ExportSource {
  uint64_t consumer_id = 0;
  /// Empty for all. A cursor passes over the results of other tenants, so it is valid only for this scope.
  std::string tenant;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(consumer_id, tenant);
  }
};

/// The destination has the results of a stream before `sequence`, and `byte_count` bytes of that one.
struct StreamPosition {
  uint64_t stream_id = 0;
  uint64_t sequence = 0;
  uint64_t byte_count = 0;
  bool is_ended = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, sequence, byte_count, is_ended);
  }
};

struct PartitionProgress {
  /// The entry index of the partition's cursor.
  uint64_t index = 0;
  /// The open streams and the latest ended ones. After a recovery, ingress computes again the lost results of which it
  /// had not yet heard. They get new indexes, so only these positions show that the destination already has them.
  std::vector<StreamPosition> streams;

  /// Records a result or a piece of `byte_count` bytes. Returns how many of its leading bytes the destination has.
  size_t add_result(const ResultHeader& header, size_t byte_count);
  /// The sequence of the first result of a stream that the destination does not have completely; 0 if unknown.
  uint64_t get_next_sequence(uint64_t stream_id) const;
};

using ProgressMap = std::map<PartitionId, PartitionProgress>;

struct ExportState {
  /// Nothing in a new destination, and in one of release 0.1.0.
  std::optional<ExportSource> source;
  ProgressMap partitions;
};

}  // namespace eagerpipe
