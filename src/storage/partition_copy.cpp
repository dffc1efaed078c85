#include "storage/partition_copy.h"

#include <algorithm>

#include "base/error.h"

namespace eagerpipe {

EntryPointer PartitionCopy::find_entry(EntryIndex index) const {
  const auto entry = entries_.find(index);
  return entry == entries_.end() ? nullptr : entry->second;
}

bool PartitionCopy::has_corrupt_entry() const {
  return std::any_of(entries_.begin(), entries_.end(), [](const auto& entry) { return entry.second->is_corrupt; });
}

void PartitionCopy::insert(EntryPointer entry) {
  const EntryIndex index = entry->fields.index;
  indexes_by_key_.insert(indexes_by_key_.end(), {entry->fields.key, index});
  entries_.emplace_hint(entries_.end(), index, std::move(entry));
  EAGERPIPE_CHECK(entries_.size() == indexes_by_key_.size());
}

void PartitionCopy::remove_range(EntryIndex first_index, EntryIndex end_index, RemovalHandler on_removed) {
  auto entry = entries_.lower_bound(first_index);
  while (entry != entries_.end() && entry->first < end_index) {
    indexes_by_key_.erase({entry->second->fields.key, entry->first});
    on_removed(std::move(entry->second));
    entry = entries_.erase(entry);
  }
}

void PartitionCopy::apply_releases(const Entry& entry, RemovalHandler on_removed) {
  for (size_t i = 0; i < entry.fields.release_count; ++i) {
    const Release release = entry.get_release(i);
    auto keyed = indexes_by_key_.lower_bound({release.key, 0});
    while (keyed != indexes_by_key_.end() && keyed->first == release.key && keyed->second < release.end_index) {
      const auto released = entries_.find(keyed->second);
      on_removed(std::move(released->second));
      entries_.erase(released);
      keyed = indexes_by_key_.erase(keyed);
    }
  }
}

}  // namespace eagerpipe
