#include "storage/packed_entries.h"

#include <algorithm>

namespace eagerpipe {
namespace {

EntryIndex get_index(const EntryPointer& entry) {
  return entry->fields.index;
}

}  // namespace

PackedEntries::Runs::iterator PackedEntries::find_run(EntryIndex index) {
  if (cursor_.get_run() != nullptr && cursor_run_->first <= index && index <= cursor_run_->second.last_index) {
    return cursor_run_;
  }
  const auto run = runs_.upper_bound(index);
  return run != runs_.begin() && std::prev(run)->second.last_index >= index ? std::prev(run) : run;
}

bool PackedEntries::seek_row(Runs::iterator run, EntryIndex index) {
  index = std::max(index, run->first);
  if (cursor_.get_run() != &run->second || index < seek_index_) {
    cursor_.rewind(&run->second);
    cursor_run_ = run;
  }
  seek_index_ = index;
  while (cursor_.get_index() < index || cursor_.is_removed()) {
    if (!cursor_.read_row()) {
      return false;
    }
  }
  return true;
}

EntryIndex PackedEntries::find_next_index(EntryIndex index) {
  for (auto run = index == UINT64_MAX ? runs_.end() : find_run(index + 1); run != runs_.end(); ++run) {
    if (seek_row(run, index + 1)) {
      return cursor_.get_index();
    }
  }
  return 0;
}

EntryIndex PackedEntries::find_next_absent_index(EntryIndex index) {
  const auto first_run = index == UINT64_MAX ? runs_.end() : find_run(index + 1);
  if (first_run == runs_.end()) {
    return 0;
  }
  for (auto id = runs_with_absent_rows_.lower_bound(first_run->first); id != runs_with_absent_rows_.end(); ++id) {
    for (const auto run = find_run(*id); seek_row(run, index + 1); index = cursor_.get_index()) {
      if (cursor_.is_absent()) {
        return cursor_.get_index();
      }
    }
  }
  return 0;
}

void PackedEntries::list_last_indexes(EntryIndex end_index, size_t min_count, std::vector<EntryIndex>& indexes) {
  const size_t old_count = indexes.size();
  for (auto run = runs_.lower_bound(end_index); run != runs_.begin() && indexes.size() - old_count < min_count;) {
    --run;
    for (EntryIndex index = 0; seek_row(run, index + 1) && (index = cursor_.get_index()) < end_index;) {
      indexes.push_back(index);
    }
  }
}

void PackedEntries::visit_entries(absl::FunctionRef<void(const Entry&)> visitor) {
  for (auto& [first_index, run] : runs_) {
    for (cursor_.rewind(&run); cursor_.read_row();) {
      if (!cursor_.is_removed()) {
        visitor(cursor_.complete_entry());
      }
    }
  }
  cursor_.rewind(nullptr);
}

EntryPointer PackedEntries::copy_entry(EntryIndex index) {
  return index != 0 && find_next_index(index - 1) == index ? cursor_.create_entry() : nullptr;
}

EntryPointer PackedEntries::take_entry(EntryIndex index) {
  return index != 0 && find_next_index(index - 1) == index ? take_row() : nullptr;
}

const PackedRun* PackedEntries::find_whole_run(EntryIndex index) {
  const auto run = find_run(index);
  return run != runs_.end() && run->first == index && run->second.live_count == run->second.row_count ? &run->second
                                                                                                      : nullptr;
}

EntryPointer PackedEntries::take_row() {
  EntryPointer entry = cursor_.create_entry();
  cursor_.remove_row();
  --count_;
  if (cursor_run_->second.live_count == 0) {
    erase_run(cursor_run_);
  } else if (entry->is_absent && cursor_run_->second.absent_count == 0) {
    runs_with_absent_rows_.erase(cursor_run_->first);
  }
  return entry;
}

void PackedEntries::erase_run(Runs::iterator run) {
  for (const uint64_t key : run->second.keys) {
    runs_by_key_.erase({key, run->first});
  }
  runs_with_absent_rows_.erase(run->first);
  count_ -= run->second.live_count;
  runs_.erase(run);
  cursor_.rewind(nullptr);
}

void PackedEntries::insert_entries(std::span<const EntryPointer> entries) {
  while (!entries.empty()) {
    const auto next_run = runs_.upper_bound(get_index(entries.front()));
    const auto run = next_run == runs_.begin() ? runs_.end() : std::prev(next_run);
    const EntryIndex end_index = next_run == runs_.end() ? UINT64_MAX : next_run->first;
    const auto group = entries.first(std::ranges::lower_bound(entries, end_index, {}, get_index) - entries.begin());
    entries = entries.subspan(group.size());
    if (run == runs_.end() || run->second.last_index < get_index(group.front())) {
      append_entries(run, group);
      continue;
    }
    std::vector<EntryPointer> merged = restore_rows(run, group);
    if (merged.empty() || run->second.last_index < get_index(merged.front())) {
      append_entries(run, merged);
      continue;
    }
    // Rows do not change, so the run is written again.
    const ptrdiff_t new_count = std::ssize(merged);
    for (EntryIndex index = 0; seek_row(run, index + 1); index = cursor_.get_index()) {
      merged.push_back(cursor_.create_entry());
    }
    std::ranges::inplace_merge(merged, merged.begin() + new_count, {}, get_index);
    const auto previous_run = run == runs_.begin() ? runs_.end() : std::prev(run);
    erase_run(run);
    append_entries(previous_run, merged);
  }
}

void PackedEntries::insert_run(PackedRun run, RemovalHandler on_displaced) {
  cursor_.rewind(&run);
  cursor_.read_row();
  const EntryIndex first_index = cursor_.get_index();
  cursor_.rewind(nullptr);
  for (Runs::iterator other; (other = find_run(first_index)) != runs_.end() && other->first <= run.last_index;) {
    remove_range(other->first, other->second.last_index + 1, on_displaced);
  }
  count_ += run.live_count;
  index_run(runs_.emplace(first_index, std::move(run)).first);
}

std::vector<EntryPointer> PackedEntries::restore_rows(Runs::iterator run, std::span<const EntryPointer> entries) {
  std::vector<EntryPointer> changed_entries;
  cursor_.rewind(&run->second);
  cursor_run_ = run;
  for (const EntryPointer& entry : entries) {
    while (cursor_.get_index() < get_index(entry) && cursor_.read_row()) {
    }
    if (cursor_.restore_row(*entry)) {
      ++count_;
    } else {
      changed_entries.push_back(entry);
    }
  }
  seek_index_ = cursor_.get_index();
  index_run(run);
  return changed_entries;
}

void PackedEntries::index_run(Runs::iterator run) {
  for (const uint64_t key : run->second.keys) {
    runs_by_key_.insert({key, run->first});
  }
  if (run->second.absent_count > 0) {
    runs_with_absent_rows_.insert(run->first);
  }
}

void PackedEntries::append_entries(Runs::iterator run, std::span<const EntryPointer> entries) {
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (run == runs_.end() || run->second.is_full()) {
      run = runs_.try_emplace(get_index(*entry)).first;
    }
    PackedRun& packed = run->second;
    seek_row(run, UINT64_MAX);
    packed.rows.reserve(PackedRun::kMaxBytes);
    for (; entry != entries.end() && !packed.is_full(); ++entry, ++count_) {
      cursor_.append_row(**entry);
    }
    packed.rows.shrink_to_fit();
    index_run(run);
  }
}

void PackedEntries::remove_range(EntryIndex first_index, EntryIndex end_index, RemovalHandler on_removed) {
  for (EntryIndex index = std::max<EntryIndex>(first_index, 1) - 1;
       (index = find_next_index(index)) != 0 && index < end_index;) {
    on_removed(take_row());
  }
}

void PackedEntries::apply_release(const Release& release, RemovalHandler on_removed) {
  for (auto keyed = runs_by_key_.lower_bound({release.key, 0});
       keyed != runs_by_key_.end() && keyed->first == release.key && keyed->second < release.end_index;
       keyed = runs_by_key_.lower_bound({release.key, 0})) {
    const auto run = find_run(keyed->second);
    bool has_rows = true;
    for (EntryIndex index = 0; has_rows && seek_row(run, index + 1);) {
      index = cursor_.get_index();
      if (index >= release.end_index) {
        return;
      }
      if (cursor_.get_key() == release.key) {
        has_rows = run->second.live_count > 1;
        on_removed(take_row());
      }
    }
    if (has_rows) {
      runs_by_key_.erase({release.key, run->first});
    }
  }
}

}  // namespace eagerpipe
