#include "storage/partition_copy.h"

#include <algorithm>

#include "base/error.h"
#include "base/prefetch.h"

namespace eagerpipe {
namespace {

/// Bounds the linear search of a release.
constexpr size_t kMaxRecentEntryCount = 256;
/// With fewer entries, packing would cost time and save little: most of them are released within seconds.
constexpr size_t kMinBacklogEntryCount = 128;
constexpr size_t kMinPackedGroupCount = 32;

bool precedes(EntryIndex packed_index, const EntryPointer& unpacked) {
  return packed_index != 0 && (unpacked == nullptr || packed_index < unpacked->fields.index);
}

}  // namespace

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

std::vector<PartitionCopy::RecentEntry>::const_iterator PartitionCopy::find_recent_after(EntryIndex index) const {
  // Commits and reads are near the end, which prefetch_tail has loaded.
  constexpr ptrdiff_t kMaxLinearCount = 8;
  auto end = recent_entries_.cend();
  for (const auto first = end - std::min(std::ssize(recent_entries_), kMaxLinearCount); end != first; --end) {
    if (std::prev(end)->index <= index) {
      return end;
    }
  }
  return std::ranges::upper_bound(recent_entries_.cbegin(), end, index, {}, &RecentEntry::index);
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
    if (const auto entry = entries_.find(index); entry != entries_.end()) {
      return entry->second;
    }
  } else if (const auto recent = find_recent_after(index - 1);
             recent != recent_entries_.end() && recent->index == index) {
    return recent->entry;
  }
  return has_packed_entries_after(index - 1) ? unpack_entry(index) : nullptr;
}

EntryPointer PartitionCopy::find_next_entry(EntryIndex index) const {
  return choose_entry(has_packed_entries_after(index) ? packed_->find_next_index(index) : 0,
                      find_next_unpacked_entry(index));
}

EntryPointer PartitionCopy::find_next_absent_entry(EntryIndex index) const {
  if (absent_count_ == 0) {
    return nullptr;
  }
  return choose_entry(has_packed_entries_after(index) ? packed_->find_next_absent_index(index) : 0,
                      find_next_unpacked_absent_entry(index));
}

PartitionCopy::EntrySnapshot PartitionCopy::peek_next_entry(EntryIndex index) const {
  const EntryIndex packed_index = has_packed_entries_after(index) ? packed_->find_next_index(index) : 0;
  EntryPointer unpacked = find_next_unpacked_entry(index);
  return precedes(packed_index, unpacked) ? packed_->copy_entry(packed_index) : std::move(unpacked);
}

void PartitionCopy::visit_entries(absl::FunctionRef<void(const Entry&)> visitor) const {
  if (packed_ != nullptr) {
    packed_->visit_entries(visitor);
  }
  for (const auto& [index, entry] : entries_) {
    visitor(*entry);
  }
  for (const RecentEntry& recent : recent_entries_) {
    visitor(*recent.entry);
  }
}

std::vector<EntryPointer> PartitionCopy::list_releasing_entries() const {
  // Such entries are never packed.
  std::vector<EntryPointer> releasing_entries;
  for (EntryPointer entry = find_next_unpacked_entry(0); entry; entry = find_next_unpacked_entry(entry->fields.index)) {
    if (entry->fields.release_count > 0) {
      releasing_entries.push_back(entry);
    }
  }
  return releasing_entries;
}

std::vector<EntryIndex> PartitionCopy::list_last_indexes(EntryIndex end_index, size_t max_count) const {
  move_recent_entries();
  std::vector<EntryIndex> indexes;
  for (auto entry = entries_.lower_bound(end_index); entry != entries_.begin() && indexes.size() < max_count;) {
    indexes.push_back((--entry)->first);
  }
  if (packed_ != nullptr) {
    packed_->list_last_indexes(end_index, max_count, indexes);
    std::ranges::sort(indexes, std::greater());
    indexes.resize(std::min(indexes.size(), max_count));
  }
  return indexes;
}

EntryPointer PartitionCopy::choose_entry(EntryIndex packed_index, EntryPointer unpacked) const {
  return precedes(packed_index, unpacked) ? unpack_entry(packed_index) : std::move(unpacked);
}

EntryPointer PartitionCopy::unpack_entry(EntryIndex index) const {
  EntryPointer entry = packed_->take_entry(index);
  if (entry != nullptr) {
    if (!recent_entries_.empty() && recent_entries_.front().index < index) {
      move_recent_entries();
    }
    insert_into_trees({index, entry->fields.key, entry});
    pack_entries();
  }
  return entry;
}

void PartitionCopy::pack_entries() const {
  // The required growth keeps the time per entry constant, however many cannot be packed.
  const size_t growth_count = packed_ == nullptr ? kMinBacklogEntryCount : kMinPackedGroupCount;
  if (get_unpacked_count() < min_unpacked_count_ + std::max(growth_count, min_unpacked_count_ / 2)) {
    return;
  }
  const auto is_cold = [this](const EntryPointer& entry) { return entry.use_count() == 1 && can_pack_entry(*entry); };
  std::vector<EntryPointer> cold_entries;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (is_cold(entry->second)) {
      indexes_by_key_.erase({entry->second->fields.key, entry->first});
      absent_indexes_.erase(entry->first);
      cold_entries.push_back(std::move(entry->second));
      entry = entries_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (RecentEntry& recent : recent_entries_) {
    if (is_cold(recent.entry)) {
      cold_entries.push_back(std::move(recent.entry));
    }
  }
  std::erase_if(recent_entries_, [](const RecentEntry& recent) { return recent.entry == nullptr; });
  min_unpacked_count_ = get_unpacked_count();
  if (cold_entries.empty()) {
    return;
  }
  if (packed_ == nullptr) {
    packed_ = std::make_unique<PackedEntries>();
    recent_entries_.shrink_to_fit();
  }
  max_packed_index_ = std::max(max_packed_index_, cold_entries.back()->fields.index);
  packed_->insert_entries(cold_entries);
}

EntryPointer PartitionCopy::find_next_unpacked_entry(EntryIndex index) const {
  // Even `end` reads a node of the tree, which is a cache miss.
  if (index < max_tree_index_) {
    if (const auto entry = entries_.upper_bound(index); entry != entries_.end()) {
      return entry->second;
    }
  }
  const auto recent = find_recent_after(index);
  return recent == recent_entries_.end() ? nullptr : recent->entry;
}

EntryPointer PartitionCopy::find_next_unpacked_absent_entry(EntryIndex index) const {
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
  pack_entries();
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

void PartitionCopy::insert_run(PackedRun run) {
  if (packed_ == nullptr) {
    packed_ = std::make_unique<PackedEntries>();
  }
  absent_count_ += run.absent_count;
  max_packed_index_ = std::max(max_packed_index_, run.last_index);
  move_recent_entries();
  packed_->insert_run(std::move(run), [this](const EntryPointer& entry) {
    insert_into_trees({entry->fields.index, entry->fields.key, entry});
  });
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
  if (has_packed_entries_after(std::max<EntryIndex>(first_index, 1) - 1)) {
    packed_->remove_range(first_index, end_index, [&](EntryPointer removed) {
      forget_payload_state(*removed);
      on_removed(std::move(removed));
    });
  }
  complete_removal();
}

void PartitionCopy::complete_removal() {
  min_unpacked_count_ = std::min(min_unpacked_count_, get_unpacked_count());
  if (packed_ != nullptr && packed_->get_count() == 0) {
    packed_.reset();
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
    // An entry that replaces its predecessor finds that near the end, so few others move.
    const auto is_released = [&](const RecentEntry& recent) {
      return recent.key == release.key && recent.index < release.end_index;
    };
    auto end = std::ranges::find_if(recent_entries_, is_released);
    for (RecentEntry& recent : std::span(end, recent_entries_.end())) {
      if (is_released(recent)) {
        take_entry(recent.entry);
      } else {
        *end++ = std::move(recent);
      }
    }
    recent_entries_.erase(end, recent_entries_.end());
    const auto remove_entry = [&](EntryPointer removed) {
      forget_payload_state(*removed);
      on_removed(std::move(removed));
    };
    if (packed_ != nullptr) {
      packed_->apply_release(release, remove_entry);
    }
    for (EntryPointer& pointer : released) {
      remove_entry(std::move(pointer));
    }
    complete_removal();
  }
}

}  // namespace eagerpipe
