#pragma once

#include "routing/cluster_map.h"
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
  if (copy.header.epoch <= assignment.epoch) {
    return false;
  }
  const PartitionCopy::Entries& entries = copy.get_entries();
  const auto first_uncommitted = entries.upper_bound(committed_index);
  return first_uncommitted != entries.begin() && std::prev(first_uncommitted)->second->fields.epoch > assignment.epoch;
}

}  // namespace eagerpipe::replication
