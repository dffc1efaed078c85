#pragma once

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "storage/partition_copy.h"

namespace eagerpipe::replication {

/// The releases of some entries, for other entries that were not in the copy when those were applied.
class ReleaseSet {
 public:
  void add_releases(const Entry& entry) {
    for (size_t release_index = 0; release_index < entry.fields.release_count; ++release_index) {
      const Release release = entry.get_release(release_index);
      EntryIndex& end_index = end_indexes_[release.key];
      end_index = std::max(end_index, release.end_index);
    }
  }

  bool is_released(const EntryFields& entry) const {
    const auto end_index = end_indexes_.find(entry.key);
    return end_index != end_indexes_.end() && entry.index < end_index->second;
  }

 private:
  absl::flat_hash_map<uint64_t, EntryIndex> end_indexes_;
};

/// The first entry of `copy` whose payload is absent although a primary would need it, or null.
///
/// A primary commits its whole tail at once, before its role reads anything. So it needs no payload that the tail
/// releases. All holders may have discarded such a payload, while none of them knows any more that the tail committed.
inline EntryPointer find_needed_absent_entry(const PartitionCopy& copy) {
  if (copy.get_absent_count() == 0) {
    return nullptr;
  }
  ReleaseSet releases;
  for (EntryPointer entry = copy.find_next_entry(copy.header.committed_index); entry;
       entry = copy.find_next_entry(entry->fields.index)) {
    releases.add_releases(*entry);
  }
  EntryPointer entry = copy.find_next_absent_entry(0);
  while (entry && releases.is_released(entry->fields)) {
    entry = copy.find_next_absent_entry(entry->fields.index);
  }
  return entry;
}

}  // namespace eagerpipe::replication
