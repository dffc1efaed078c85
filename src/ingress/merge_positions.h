#pragma once

#include <algorithm>
#include <vector>

#include "protocol/tap_messages.h"
#include "storage/entry_header.h"

namespace eagerpipe {

/// Which part of the tap's input a merged stream has, once it has `chunk_count` chunks. Its log entry precedes that of
/// the last of them, and counts only with it. This is stored data, and a later version appends fields.
struct MergePosition {
  uint8_t version = 1;
  uint64_t chunk_count = 0;
  /// The tap's chunk. It is accepted with its first merged chunk, because the lanes hold the rest.
  ChunkHeader round;
  /// Lanes of this or a later epoch have the round.
  StreamEpoch epoch;
  /// Both are empty if the round is complete. Otherwise they have, for each lane, the bytes of its result that are
  /// merged, and which variant of the result that was.
  std::vector<uint64_t> offsets;
  std::vector<uint64_t> variants;

  /// Not serialized.
  EntryIndex index = 0;

  bool is_round_complete() const { return offsets.empty(); }
  /// The rounds whose records are all merged.
  uint64_t get_complete_count() const { return round.chunk.sequence + (is_round_complete() ? 1 : 0); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version, chunk_count, round, epoch, offsets, variants);
  }
};

/// The live MergePositions of one stream.
class MergePositions {
 public:
  bool is_empty() const { return positions_.empty(); }

  /// Replaces those whose chunk was abandoned.
  void add_position(MergePosition position) {
    while (!positions_.empty() && positions_.back().chunk_count >= position.chunk_count) {
      positions_.pop_back();
    }
    positions_.push_back(std::move(position));
  }

  /// Returns the last position within `chunk_count` chunks, or null. With `needs_complete_round`, it skips the others.
  const MergePosition* find_position(uint64_t chunk_count, bool needs_complete_round = false) const {
    const auto position = std::find_if(positions_.rbegin(), positions_.rend(), [&](const MergePosition& candidate) {
      return candidate.chunk_count <= chunk_count && (candidate.is_round_complete() || !needs_complete_round);
    });
    return position == positions_.rend() ? nullptr : &*position;
  }

  /// Forgets what no call of find_position for at least `chunk_count` chunks needs. Returns the entry index from which
  /// on the others are.
  EntryIndex drop_positions(uint64_t chunk_count) {
    const MergePosition* const first = find_position(chunk_count, true);
    positions_.erase(positions_.begin(), positions_.begin() + (first == nullptr ? 0 : first - positions_.data()));
    return positions_.empty() ? 0 : positions_.front().index;
  }

 private:
  std::vector<MergePosition> positions_;
};

}  // namespace eagerpipe
