#pragma once

#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "storage/entry.h"

namespace eagerpipe {

struct CopyHeader {
  /// The last epoch in which the copy was the primary's or was synchronized with it; 0 for an unknown partition.
  uint32_t epoch = 0;
  /// Entries up to `last_index` may be missing or corrupt.
  bool has_holes = false;
  EntryIndex last_index = 0;
  /// The releases of the entries up to here are applied.
  EntryIndex committed_index = 0;

  bool operator==(const CopyHeader&) const = default;
};

/// One holder's live entries of one partition, in memory.
class PartitionCopy {
 public:
  using Entries = absl::btree_map<EntryIndex, EntryPointer>;
  /// Gets each entry that is removed.
  using RemovalHandler = absl::FunctionRef<void(EntryPointer)>;

  CopyHeader header;
  /// What recovery would restore once `end_position` is durable.
  CopyHeader logged_header;
  /// Of the last partition record, and after the last record of any type.
  LogPosition record_position = 0;
  LogPosition end_position = 0;

  const Entries& get_entries() const { return entries_; }
  /// Null if the entry is not live.
  EntryPointer find_entry(EntryIndex index) const;
  bool has_corrupt_entry() const;

  /// No live entry has that index.
  void insert(EntryPointer entry);
  void remove_range(EntryIndex first_index, EntryIndex end_index, RemovalHandler on_removed);
  /// The caller keeps `entry` allocated, because it may release itself.
  void apply_releases(const Entry& entry, RemovalHandler on_removed);

 private:
  Entries entries_;
  absl::btree_set<std::pair<uint64_t, EntryIndex>> indexes_by_key_;
};

}  // namespace eagerpipe
