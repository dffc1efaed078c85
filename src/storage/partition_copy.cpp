#include "storage/partition_copy.h"

#include <algorithm>

#include "base/error.h"
#include "base/prefetch.h"

namespace eagerpipe {
namespace {

/// Bounds the linear search of a release.
constexpr size_t kMaxRecentEntryCount = 256;

}  // namespace

const PartitionCopy::Entries& PartitionCopy::get_entries() const {
  move_recent_entries();
  return entries_;
}

void PartitionCopy::insert_into_trees(RecentEntry recent) const {
  max_tree_index_ = std::max(max_tree_index_, recent.index);
  const size_t previous_count = entries_.size();
  indexes_by_key_.insert(indexes_by_key_.end(), {recent.key, recent.index});
  if (recent.entry->is_absent) {
    absent_indexes_.insert(absent_indexes_.end(), recent.index);
  }
  entries_.emplace_hint(entries_.end(), recent.index, std::move(recent.entry));
  EAGERPIPE_CHECK(entries_.size() == previous_count + 1 && indexes_by_key_.size() == entries_.size());
}

void PartitionCopy::move_recent_entries() const {
  for (RecentEntry& recent : std::exchange(recent_entries_, {})) {
    insert_into_trees(std::move(recent));
  }
}

/// Searches backwards, because commits and reads are near the end.
std::vector<PartitionCopy::RecentEntry>::const_iterator PartitionCopy::find_recent_after(EntryIndex index) const {
  return std::find_if(recent_entries_.crbegin(), recent_entries_.crend(),
                      [index](const RecentEntry& recent) { return recent.index <= index; })
      .base();
}

std::optional<uint64_t> PartitionCopy::prefetch_entry(EntryIndex index) const {
  const auto recent = find_recent_after(index - 1);
  if (recent == recent_entries_.end() || recent->index != index) {
    return std::nullopt;
  }
  // The reference counts precede the entry.
  __builtin_prefetch(reinterpret_cast<const char*>(recent->entry.get()) - sizeof(uint64_t));
  prefetch_object(recent->entry.get());
  return recent->key;
}

EntryPointer PartitionCopy::find_entry(EntryIndex index) const {
  if (index <= max_tree_index_) {
    const auto entry = entries_.find(index);
    return entry == entries_.end() ? nullptr : entry->second;
  }
  const auto recent = find_recent_after(index - 1);
  return recent == recent_entries_.end() || recent->index != index ? nullptr : recent->entry;
}

EntryPointer PartitionCopy::find_next_entry(EntryIndex index) const {
  // Even `end` reads a node of the tree, which is a cache miss.
  if (index < max_tree_index_) {
    if (const auto entry = entries_.upper_bound(index); entry != entries_.end()) {
      return entry->second;
    }
  }
  const auto recent = find_recent_after(index);
  return recent == recent_entries_.end() ? nullptr : recent->entry;
}

EntryPointer PartitionCopy::find_next_absent_entry(EntryIndex index) const {
  if (absent_count_ == 0) {
    return nullptr;
  }
  if (index < max_tree_index_) {
    if (const auto absent_index = absent_indexes_.upper_bound(index); absent_index != absent_indexes_.end()) {
      return entries_.at(*absent_index);
    }
  }
  const auto recent = std::find_if(find_recent_after(index), recent_entries_.cend(),
                                   [](const RecentEntry& candidate) { return candidate.entry->is_absent; });
  return recent == recent_entries_.end() ? nullptr : recent->entry;
}

void PartitionCopy::mark_absent(Entry& entry) {
  EAGERPIPE_CHECK(!entry.is_absent && !entry.is_corrupt);
  entry.is_absent = true;
  ++absent_count_;
  if (entry.fields.index <= max_tree_index_) {
    absent_indexes_.insert(entry.fields.index);
  }
}

void PartitionCopy::mark_present(Entry& entry) {
  EAGERPIPE_CHECK(entry.is_absent);
  forget_payload_state(entry);
  entry.is_absent = false;
}

void PartitionCopy::forget_payload_state(const Entry& entry) {
  if (entry.is_corrupt) {
    corrupt_indexes_.erase(entry.fields.index);
  } else if (entry.is_absent) {
    --absent_count_;
    if (entry.fields.index <= max_tree_index_) {
      absent_indexes_.erase(entry.fields.index);
    }
  }
}

void PartitionCopy::mark_corrupt(Entry& entry) {
  EAGERPIPE_CHECK(!entry.is_absent);
  entry.is_corrupt = true;
  corrupt_indexes_.insert(entry.fields.index);
}

void PartitionCopy::insert(EntryPointer entry) {
  absent_count_ += entry->is_absent ? 1 : 0;
  RecentEntry recent{entry->fields.index, entry->fields.key, std::move(entry)};
  if (recent_entries_.size() == kMaxRecentEntryCount ||
      (!recent_entries_.empty() && recent.index > max_tree_index_ && recent.index <= recent_entries_.back().index)) {
    move_recent_entries();
  }
  if (recent.index <= max_tree_index_) {
    insert_into_trees(std::move(recent));
  } else {
    recent_entries_.push_back(std::move(recent));
  }
}

void PartitionCopy::remove_range(EntryIndex first_index, EntryIndex end_index, RemovalHandler on_removed) {
  move_recent_entries();
  auto entry = entries_.lower_bound(first_index);
  while (entry != entries_.end() && entry->first < end_index) {
    indexes_by_key_.erase({entry->second->fields.key, entry->first});
    forget_payload_state(*entry->second);
    on_removed(std::move(entry->second));
    entry = entries_.erase(entry);
  }
}

void PartitionCopy::apply_releases(const Entry& entry, RemovalHandler on_removed) {
  for (size_t i = 0; i < entry.fields.release_count; ++i) {
    const Release release = entry.get_release(i);
    absl::InlinedVector<EntryPointer, 32> released;
    const auto take_entry = [&released](EntryPointer& pointer) {
      prefetch_bytes(pointer.get(), sizeof(Entry));
      released.push_back(std::move(pointer));
    };
    auto keyed = indexes_by_key_.lower_bound({release.key, 0});
    while (keyed != indexes_by_key_.end() && keyed->first == release.key && keyed->second < release.end_index) {
      take_entry(entries_.extract(keyed->second).mapped());
      keyed = indexes_by_key_.erase(keyed);
    }
    for (RecentEntry& recent : recent_entries_) {
      if (recent.key == release.key && recent.index < release.end_index) {
        take_entry(recent.entry);
      }
    }
    std::erase_if(recent_entries_, [](const RecentEntry& recent) { return recent.entry == nullptr; });
    for (EntryPointer& pointer : released) {
      forget_payload_state(*pointer);
      on_removed(std::move(pointer));
    }
  }
}

}  // namespace eagerpipe
