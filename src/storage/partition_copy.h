#pragma once

#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "base/prefetch.h"
#include "storage/branch_path.h"
#include "storage/entry.h"
#include "storage/index_gap.h"

namespace eagerpipe {

struct CopyHeader {
  /// The last epoch in which the copy was the primary's or had its whole tail; 0 for an unknown partition.
  uint32_t epoch = 0;
  IndexGap gap;
  EntryIndex last_index = 0;
  /// The releases of the entries up to here are applied.
  EntryIndex committed_index = 0;
  BranchPath branches;

  bool operator==(const CopyHeader&) const = default;
};

/// One holder's live entries of one partition, in memory. The newest are in a flat array: most are released from there,
/// and never cost the cache misses of two B-trees (journal/data-path-cost.md).
class PartitionCopy {
 public:
  using Entries = absl::btree_map<EntryIndex, EntryPointer>;
  /// Gets each entry that is removed.
  using RemovalHandler = absl::FunctionRef<void(EntryPointer)>;

  CopyHeader header;
  /// What recovery would restore once `end_position` is durable.
  CopyHeader logged_header;
  /// PartitionRecord::has_holes of the last partition record.
  bool has_logged_holes = false;
  /// The position of the last partition record, and the position after the last record of any type.
  LogPosition record_position = 0;
  LogPosition end_position = 0;
  /// The charges of the live entries. Recovery sets it, and the LogStore maintains it.
  uint64_t used_bytes = 0;

  /// For scans. An entry that is inserted later may be missing from the result.
  const Entries& get_entries() const;
  size_t get_entry_count() const { return entries_.size() + recent_entries_.size(); }
  /// Null if the entry is not live.
  EntryPointer find_entry(EntryIndex index) const;
  /// The first live entry after `index`, or null.
  EntryPointer find_next_entry(EntryIndex index) const;
  /// Returns the indexes of the live entries whose payloads are lost.
  const absl::btree_set<EntryIndex>& get_corrupt_indexes() const { return corrupt_indexes_; }
  size_t get_absent_count() const { return absent_count_; }
  /// The first live entry after `index` whose payload is absent, or null.
  EntryPointer find_next_absent_entry(EntryIndex index) const;
  /// Whether a live entry may be missing or is corrupt. An absent payload is no hole.
  bool has_holes() const { return !header.gap.is_empty() || !corrupt_indexes_.empty(); }
  /// Starts loading what the next insertion or commit changes.
  void prefetch_tail() const {
    if (!recent_entries_.empty()) {
      const size_t count = std::min<size_t>(recent_entries_.size(), 3);
      prefetch_bytes(&*(recent_entries_.end() - static_cast<ptrdiff_t>(count)), (count + 1) * sizeof(RecentEntry));
    }
  }
  /// Starts loading the entry at `index` and returns its key, if it is one of the newest.
  std::optional<uint64_t> prefetch_entry(EntryIndex index) const;

  /// No live entry has that index.
  void insert(EntryPointer entry);
  /// The entry is live here.
  void mark_corrupt(Entry& entry);
  /// The entry is live here, and was intact.
  void mark_absent(Entry& entry);
  /// The entry is live here, and its payload was absent.
  void mark_present(Entry& entry);
  void remove_range(EntryIndex first_index, EntryIndex end_index, RemovalHandler on_removed);
  /// The caller keeps `entry` allocated, because it may release itself.
  void apply_releases(const Entry& entry, RemovalHandler on_removed);

 private:
  struct RecentEntry {
    EntryIndex index = 0;
    uint64_t key = 0;
    EntryPointer entry;
  };

  void insert_into_trees(RecentEntry recent) const;
  void move_recent_entries() const;
  /// Takes a removed entry out of the corrupt and the absent ones.
  void forget_payload_state(const Entry& entry);
  std::vector<RecentEntry>::const_iterator find_recent_after(EntryIndex index) const;

  /// Ascending. Their indexes are above `max_tree_index_`.
  mutable std::vector<RecentEntry> recent_entries_;
  /// The highest index that was ever in the trees.
  mutable EntryIndex max_tree_index_ = 0;
  mutable Entries entries_;
  mutable absl::btree_set<std::pair<uint64_t, EntryIndex>> indexes_by_key_;
  /// Of the entries in the trees only.
  mutable absl::btree_set<EntryIndex> absent_indexes_;
  absl::btree_set<EntryIndex> corrupt_indexes_;
  size_t absent_count_ = 0;
};

}  // namespace eagerpipe
