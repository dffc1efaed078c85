// How far a reader has come. The encodings are stored data of `export`.
#pragma once

#include <map>
#include <vector>

#include <cereal/types/map.hpp>

#include "client/ended_origins.h"
#include "client/key_history.h"
#include "client/skipped_indexes.h"
#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// Of the results of a stream that have one origin, the reader has those from `first_sequence` and before
/// `sequence`, and `byte_count` bytes of that one.
struct ReadPosition {
  /// Version 0.2.0 stores only the origin. This has that value too, until the reader gets a result of the origin.
  uint64_t stream_id = 0;
  uint64_t sequence = 0;
  uint64_t byte_count = 0;
  bool is_ended = false;
  uint64_t origin_id = 0;
  uint64_t first_sequence = 0;
  /// Of the tenant, name and generation; 0 if unknown.
  uint64_t stream_hash = 0;
  /// For `export`: how many other results have had the line keys of one of these, at most.
  uint32_t key_reuse_count = 0;

  bool is_of(const ResultHeader& header) const {
    return origin_id == header.origin_id && (stream_id == header.stream_id || stream_id == origin_id);
  }

  /// The fields of version 0.2.0. serialize_position_extensions has the others.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(origin_id, sequence, byte_count, is_ended);
    if constexpr (Archive::is_loading::value) {
      stream_id = origin_id;
    }
  }
};

/// It ends an encoding that has `positions` already.
template <class Archive>
void serialize_position_extensions(Archive& archive, std::vector<ReadPosition>& positions) {
  for (ReadPosition& position : positions) {
    serialize_appended(archive, position.stream_id, position.first_sequence, position.stream_hash,
                       position.key_reuse_count);
  }
}

uint64_t hash_stream(const StreamInfo& stream);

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
  /// Of the open streams and the latest ended ones; the last has advanced last. After a recovery or a restore, ingress
  /// computes lost results again. They get new indexes, so only these positions show that the reader already has them.
  /// No loss makes a position wrong, because a chunk that is accepted afterwards has another origin (I15).
  std::vector<ReadPosition> streams;
  UnfinishedLines unfinished_lines;
  SkippedRanges skipped_ranges;
  /// The positions of all ended streams, in a compact form.
  EndedOrigins ended_origins;
  KeyHistory key_history;

  bool has_index(uint64_t other_index) const { return is_index_read(index, skipped_ranges, other_index); }
  /// Records a result or a piece of `byte_count` bytes. Returns how many of its leading bytes the reader has.
  size_t add_result(const ResultHeader& header, size_t byte_count);
  /// The same return value, without recording anything.
  size_t count_known_bytes(const ResultHeader& header, size_t byte_count) const;
  /// Whether the reader has the whole result that `header` is of.
  bool has_result(const ResultHeader& header) const;
  /// The sequence of the result that the reader expects next of a stream; 0 if unknown.
  uint64_t get_next_sequence(uint64_t stream_id) const;
};

/// Removes the lines that begin within the first `known_bytes` of `lines`, and updates their `header`.
void remove_known_lines(ResultHeader& header, ByteView& lines, size_t known_bytes);

using ProgressMap = std::map<PartitionId, PartitionProgress>;

}  // namespace eagerpipe
