// How far a reader has come. The encodings are stored data of `export`.
#pragma once

#include <map>
#include <vector>

#include <cereal/types/map.hpp>

#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// The reader has the results of a stream before `sequence`, and `byte_count` bytes of that one.
struct ReadPosition {
  uint64_t stream_id = 0;
  uint64_t sequence = 0;
  uint64_t byte_count = 0;
  bool is_ended = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, sequence, byte_count, is_ended);
  }
};

/// The start of a line that the piece after `piece_index` continues. The sink may have deleted it.
struct UnfinishedLine {
  uint64_t sequence = 0;
  uint32_t piece_index = 0;
  Bytes bytes;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(sequence, piece_index, bytes);
  }
};

/// By stream identifier.
using UnfinishedLines = std::map<uint64_t, UnfinishedLine>;

struct PartitionProgress {
  /// The entry index of the partition's cursor.
  uint64_t index = 0;
  /// The open streams and the latest ended ones. After a recovery, ingress computes again the lost results of which it
  /// had not yet heard. They get new indexes, so only these positions show that the reader already has them.
  std::vector<ReadPosition> streams;
  UnfinishedLines unfinished_lines;

  /// Records a result or a piece of `byte_count` bytes. Returns how many of its leading bytes the reader has.
  size_t add_result(const ResultHeader& header, size_t byte_count);
  /// The sequence of the first result of a stream that the reader does not have completely; 0 if unknown.
  uint64_t get_next_sequence(uint64_t stream_id) const;
};

using ProgressMap = std::map<PartitionId, PartitionProgress>;

}  // namespace eagerpipe
