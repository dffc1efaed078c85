#pragma once

#include "routing/cluster_map.h"
#include "routing/epoch.h"
#include "storage/partition_copy.h"

namespace eagerpipe::replication {

/// Whether `copy` has committed entries that no predecessor of `assignment` can have committed. Such a copy does not
/// lead, follow or get dropped.
inline bool is_of_other_history(const PartitionCopy& copy, const PartitionInfo& assignment) {
  const EntryIndex committed_index = copy.header.committed_index;
  if (assignment.history == 0 && committed_index > 0 && committed_index < assignment.history_offset) {
    return copy.get_entry_count() > 0;
  }
  // A later epoch alone proves nothing: a restore of the map may abandon one in which nothing has committed.
  const uint32_t next_epoch = get_next_epoch(assignment.epoch);
  if (copy.header.epoch < next_epoch) {
    return false;
  }
  const std::vector<EntryIndex> last_indexes = copy.list_last_indexes(committed_index + 1, 1);
  return !last_indexes.empty() && copy.find_entry(last_indexes[0])->fields.epoch >= next_epoch;
}

/// Whether the holder of `assignment` that has `current_path` and `last_index` lacks live entries that `copy` knows to
/// be committed. Such a copy does not follow or get dropped.
inline bool is_ahead_of_holder(const PartitionCopy& copy, const PartitionInfo& assignment,
                               const BranchPath& current_path, EntryIndex last_index) {
  const std::optional<EntryIndex> fork_index = find_abandoned_fork(copy.header, current_path);
  // A recovery may have given up any entry of an earlier history.
  if (!fork_index || copy.header.epoch < assignment.history_epoch) {
    return last_index < copy.header.committed_index && copy.get_entry_count() > 0;
  }
  const EntryPointer entry = copy.find_next_entry(*fork_index);
  return entry != nullptr && entry->fields.index <= copy.header.committed_index;
}

}  // namespace eagerpipe::replication
