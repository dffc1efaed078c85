// A partition skips indexes at each start from its disks. If those disks were a backup, or a recovery has given entries
// up, other disks can have results at the skipped indexes, and an operator can return to them. So a cursor covers
// the lower indexes only apart from the ranges that its reader has seen skipped (I15).
#pragma once

#include <cstdint>
#include <vector>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// The indexes between two that a reader has had.
struct SkippedRange {
  uint64_t previous_index = 0;
  uint64_t next_index = 0;

  bool includes_index(uint64_t index) const { return previous_index < index && index < next_index; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(previous_index, next_index);
  }
};

/// The latest ones, in index order.
using SkippedRanges = std::vector<SkippedRange>;

/// Whether a reader with the cursor `cursor_index` has had `index`.
bool is_index_read(uint64_t cursor_index, const SkippedRanges& ranges, uint64_t index);

/// Records that such a reader has had `index`, which was unread. The indexes since its previous one become a range if
/// they include `start_index`, at which the partition has started from its disks. Their number says nothing, because
/// they may be of other tenants or streams.
void record_read_index(uint64_t& cursor_index, SkippedRanges& ranges, uint64_t index, uint64_t start_index);

}  // namespace eagerpipe
