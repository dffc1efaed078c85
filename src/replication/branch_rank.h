#pragma once

#include "routing/cluster_map.h"
#include "storage/branch_path.h"

namespace eagerpipe {

/// Whether two holders have had `branch`, so that every copy that may continue the partition has it. Until then, it may
/// exist on its first primary alone.
inline bool is_branch_replicated(const Branch& branch, EntryIndex committed_index, const PartitionInfo& partition) {
  return committed_index > branch.fork_index || partition.min_copy_epoch >= branch.epoch;
}

/// How much of the map's history a copy is known to have: 2 for its branch, 1 for that branch's parent, or 0. The path
/// of a copy with a higher rank decides whether one with a lower rank is abandoned.
template <class Position>
int get_branch_rank(const Position& copy, const PartitionInfo& partition) {
  if (const Branch* branch = find_branch(copy.branches, partition.branch_id);
      branch != nullptr && is_branch_replicated(*branch, copy.committed_index, partition)) {
    return 2;
  }
  return find_branch(copy.branches, partition.parent_branch_id) != nullptr ? 1 : 0;
}

}  // namespace eagerpipe
