// The cursors that a library's caller stores. Besides each partition's index, they hold its streams' positions, so
// that a new reader recognizes the results that a recovery computes again. docs/client-library.md has the format.
#pragma once

#include <map>

#include "client/partition_progress.h"

namespace eagerpipe {

using CursorMap = std::map<uint32_t, uint64_t>;

/// Lower keys are partitions.
inline constexpr uint32_t kFirstPositionKey = 1U << 30;

/// Stores the index of `progress`, and its latest positions and ranges.
void store_progress(PartitionId partition, const PartitionProgress& progress, CursorMap& cursors);
/// It has only the index if the others were not stored with this index, as after an edit of `cursors`.
PartitionProgress load_progress(PartitionId partition, const CursorMap& cursors);

}  // namespace eagerpipe
