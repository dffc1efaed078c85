// A backup of any age can have the chunks of a stream that has long ended, and a restore computes their results again.
// Ingress numbers the origins of a tenant's new streams in a partition consecutively, so one range describes any number
// of streams that a reader has read completely (I15).
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace eagerpipe {

/// Of each of `origin_count` consecutive origins, a reader has the results from `first_sequence` and before
/// `end_sequence`.
struct EndedOriginRange {
  uint64_t first_origin_id = 0;
  uint64_t origin_count = 1;
  uint64_t first_sequence = 0;
  /// The maximum if the origins have no later chunk.
  uint64_t end_sequence = UINT64_MAX;

  bool includes_result(uint64_t origin_id, uint64_t sequence) const {
    return origin_id - first_origin_id < origin_count && first_sequence <= sequence && sequence < end_sequence;
  }

  /// Whether the reader has the origin's results from `sequence` to the end of its stream.
  bool includes_end(uint64_t origin_id, uint64_t sequence) const {
    return end_sequence == UINT64_MAX && includes_result(origin_id, sequence);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_origin_id, origin_count, first_sequence, end_sequence);
  }
};

/// The last has changed last.
using EndedOrigins = std::vector<EndedOriginRange>;

/// How many ranges a reader keeps beyond its fixed limit. Each open stream can split a range, also one without a
/// result, of which the reader has no position.
size_t count_extra_ranges(const EndedOrigins& ranges, size_t open_position_count);

/// Merges `range` with its neighbors, and drops the oldest ranges if there are too many. A dropped range can cause
/// repeated results, but no omitted ones.
void add_ended_origins(EndedOrigins& ranges, EndedOriginRange range, size_t open_position_count);

}  // namespace eagerpipe
