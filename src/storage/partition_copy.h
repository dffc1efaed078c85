#pragma once

#include <iterator>
#include <memory>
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
#include "storage/packed_entries.h"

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

/// One holder's live entries of one partition, in memory, in three tiers. The newest are in a flat array: most are
/// released from there, and never cost the cache misses of two B-trees (journal/data-path-cost.md). In a long backlog,
/// those that nobody refers to are packed (journal/cold-entries.md). The others are in the B-trees.
///
/// The `find` methods unpack an entry, so it has only one EntryPointer's object at a time, which may be changed.
class PartitionCopy {
 public:
  /// Gets each entry that is removed. It must not use the copy's methods.
  using RemovalHandler = PackedEntries::RemovalHandler;
  /// It may or may not show later changes of the entry.
  using EntrySnapshot = std::shared_ptr<const Entry>;

  /// The live entries in index order, as pairs of index and snapshot. The copy may change meanwhile.
  class EntryScan {
   public:
    EntryScan(const PartitionCopy& copy, EntryIndex index) : copy_(copy), item_(index, nullptr) { ++*this; }

    EntryScan begin() const { return *this; }
    static std::default_sentinel_t end() { return {}; }
    bool operator==(std::default_sentinel_t /*end*/) const { return item_.second == nullptr; }
    const std::pair<EntryIndex, EntrySnapshot>& operator*() const { return item_; }
    void operator++() {
      item_.second = copy_.peek_next_entry(item_.first);
      item_.first = item_.second == nullptr ? 0 : item_.second->fields.index;
    }

   private:
    const PartitionCopy& copy_;
    std::pair<EntryIndex, EntrySnapshot> item_;
  };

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

  /// Starts after `index`.
  EntryScan get_entries(EntryIndex index = 0) const { return {*this, index}; }
  /// Visits the live entries in any order, several times faster than get_entries. `visitor` must not use the copy's
  /// methods.
  void visit_entries(absl::FunctionRef<void(const Entry&)> visitor) const;
  /// The live entries that release others, in index order.
  std::vector<EntryPointer> list_releasing_entries() const;
  /// Like find_next_entry, but unpacks nothing.
  EntrySnapshot peek_next_entry(EntryIndex index) const;
  /// Returns the last `max_count` indexes of live entries below `end_index`, in descending order.
  std::vector<EntryIndex> list_last_indexes(EntryIndex end_index, size_t max_count) const;
  size_t get_entry_count() const { return get_unpacked_count() + (packed_ == nullptr ? 0 : packed_->get_count()); }
  size_t get_unpacked_count() const { return entries_.size() + recent_entries_.size(); }
  /// Null if the entry is not live.
  EntryPointer find_entry(EntryIndex index) const;
  /// The first live entry after `index`, or null.
  EntryPointer find_next_entry(EntryIndex index) const;
  /// The same among those that are not packed.
  EntryPointer find_next_unpacked_entry(EntryIndex index) const;
  /// The run whose first row has `index`, if it has no removed row. It is valid until an entry is unpacked or removed.
  const PackedRun* find_whole_run(EntryIndex index) const {
    return packed_ == nullptr ? nullptr : packed_->find_whole_run(index);
  }
  bool can_pack_entry(const Entry& entry) const {
    return entry.fields.release_count == 0 && !entry.is_corrupt && entry.fields.index <= header.committed_index;
  }
  /// Returns the indexes of the live entries whose payloads are lost.
  const absl::btree_set<EntryIndex>& get_corrupt_indexes() const { return corrupt_indexes_; }
  size_t get_absent_count() const { return absent_count_; }
  /// The first live entry after `index` whose payload is absent, or null.
  EntryPointer find_next_absent_entry(EntryIndex index) const;
  /// Whether a live entry may be missing or is corrupt. An absent payload is no hole.
  bool has_holes() const { return !header.gap.is_empty() || !corrupt_indexes_.empty(); }
  /// The live entries up to here are committed. After a lost drop record, `committed_index` may cover others too.
  EntryIndex get_trusted_index() const { return header.gap.is_unbounded() ? 0 : header.committed_index; }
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
  /// No live entry is in the range of `run`.
  void insert_run(PackedRun run);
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
  EntryPointer find_next_unpacked_absent_entry(EntryIndex index) const;
  /// Whether some packed entry may have an index above `index`.
  bool has_packed_entries_after(EntryIndex index) const { return packed_ != nullptr && index < max_packed_index_; }
  /// Returns the packed entry at `packed_index`, unless that is 0 or `unpacked` precedes it.
  EntryPointer choose_entry(EntryIndex packed_index, EntryPointer unpacked) const;
  /// Null if no packed entry has that index.
  EntryPointer unpack_entry(EntryIndex index) const;
  void complete_removal();
  /// Packs the committed entries that nobody refers to, if enough have been added since the last time.
  void pack_entries() const;

  /// Ascending. Their indexes are above `max_tree_index_`.
  mutable std::vector<RecentEntry> recent_entries_;
  /// The highest index that was ever in the trees.
  mutable EntryIndex max_tree_index_ = 0;
  mutable absl::btree_map<EntryIndex, EntryPointer> entries_;
  mutable absl::btree_set<std::pair<uint64_t, EntryIndex>> indexes_by_key_;
  /// Of the entries in the trees only.
  mutable absl::btree_set<EntryIndex> absent_indexes_;
  absl::btree_set<EntryIndex> corrupt_indexes_;
  size_t absent_count_ = 0;
  /// Null unless the copy has a long backlog. Its indexes can lie between those of the other tiers.
  mutable std::unique_ptr<PackedEntries> packed_;
  mutable EntryIndex max_packed_index_ = 0;
  /// The lowest count of unpacked entries since pack_entries last examined them.
  mutable size_t min_unpacked_count_ = 0;
};

}  // namespace eagerpipe
