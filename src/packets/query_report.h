#pragma once

#include <map>
#include <vector>

#include "packets/chunk_locator.h"

namespace eagerpipe {

enum class MissingReason : uint8_t {
  kExpired,
  /// No node that has answered has the chunks, or can read them.
  kUnavailable,
  /// Some records of the chunks cannot be read without an earlier chunk, which is missing.
  kUnreadable,
};

struct MissingRange {
  ChunkSpan span;
  MissingReason reason = MissingReason::kUnavailable;

  static MissingRange from_location(const ChunkLocation& location) {
    return {location.span, location.has_expired ? MissingReason::kExpired : MissingReason::kUnavailable};
  }
};

/// What a query has found in one stream, and what it has not.
struct StreamReport {
  uint64_t packet_count = 0;
  /// By first sequence. Each may have had packets that the query selects.
  std::map<uint64_t, MissingRange> missing_ranges;
  /// By sequence, the chunks within the query before which the tap has dropped packets, and how many.
  std::map<uint64_t, std::pair<ChunkSpan, uint64_t>> drops;

  void add_missing_range(const MissingRange& range) { missing_ranges.emplace(range.span.first_sequence, range); }
  void add_drops(const ChunkLocation& location) {
    if (location.chunk != nullptr && location.chunk->descriptor.dropped_packet_count > 0) {
      drops[location.span.first_sequence] = {location.span, location.chunk->descriptor.dropped_packet_count};
    }
  }
};

}  // namespace eagerpipe
