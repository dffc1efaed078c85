#pragma once

#include <map>
#include <span>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "storage/packed_run.h"

namespace eagerpipe {

/// The cold entries of one partition copy, in runs. Accesses in index order take constant time; any other decodes at
/// most one run. A search returns 0 or null if it finds nothing.
class PackedEntries {
 public:
  /// It must not use this object.
  using RemovalHandler = absl::FunctionRef<void(EntryPointer)>;

  size_t get_count() const { return count_; }

  EntryIndex find_next_index(EntryIndex index);
  EntryIndex find_next_absent_index(EntryIndex index);
  /// Appends at least the last `min_count` indexes below `end_index` to `indexes`, in any order.
  void list_last_indexes(EntryIndex end_index, size_t min_count, std::vector<EntryIndex>& indexes);
  /// `visitor` must not use this object.
  void visit_entries(absl::FunctionRef<void(const Entry&)> visitor);
  EntryPointer copy_entry(EntryIndex index);
  EntryPointer take_entry(EntryIndex index);
  /// The run whose first row has `index`, if it has no removed row.
  const PackedRun* find_whole_run(EntryIndex index);

  /// `entries` are in index order, and suit a PackedRun. None has the index of an entry that is here.
  void insert_entries(std::span<const EntryPointer> entries);
  /// No entry here is in the range of `run`. Removes the other runs that overlap it, and passes on their entries.
  void insert_run(PackedRun run, RemovalHandler on_displaced);
  void remove_range(EntryIndex first_index, EntryIndex end_index, RemovalHandler on_removed);
  void apply_release(const Release& release, RemovalHandler on_removed);

 private:
  /// By the index of the first row. The runs do not overlap, and each has a live row.
  using Runs = std::map<EntryIndex, PackedRun>;

  /// The first run that has a row from `index` on, removed or not.
  Runs::iterator find_run(EntryIndex index);
  /// Moves the cursor to the first live row of `run` from `index` on. Returns false if there is none.
  bool seek_row(Runs::iterator run, EntryIndex index);
  /// Removes the row at the cursor, and its run if that has no other.
  EntryPointer take_row();
  void erase_run(Runs::iterator run);
  /// Most entries were only read, and still equal their removed rows. Returns the others.
  std::vector<EntryPointer> restore_rows(Runs::iterator run, std::span<const EntryPointer> entries);
  void index_run(Runs::iterator run);
  /// Appends to `run`, and to new runs when that is full or `runs_.end()`. No run follows it before the last entry.
  void append_entries(Runs::iterator run, std::span<const EntryPointer> entries);

  Runs runs_;
  /// Each key of a live row with its run, and some keys of removed rows.
  absl::btree_set<std::pair<uint64_t, EntryIndex>> runs_by_key_;
  absl::btree_set<EntryIndex> runs_with_absent_rows_;
  size_t count_ = 0;
  PackedRunCursor cursor_;
  /// These two are valid while the cursor has a run. It has passed no live row from `seek_index_` on.
  Runs::iterator cursor_run_;
  EntryIndex seek_index_ = 0;
};

}  // namespace eagerpipe
