#pragma once

#include <span>

#include <absl/container/btree_map.h>

#include "sink/partition_log.h"
#include "sink/result_space.h"

namespace eagerpipe {

/// The consumers' cursors in one partition.
class CursorTable {
 public:
  CursorTable(const PartitionLog& log, const TenantAccounts& accounts) : log_(log), accounts_(accounts) {}

  /// Takes a loaded or committed cursor entry. Returns its consumer's identifier.
  uint64_t apply_entry(const EntryView& entry);
  bool has_cursor(uint64_t consumer_id) const { return cursors_.contains(consumer_id); }
  /// The committed one, or 0.
  EntryIndex get_cursor(uint64_t consumer_id) const;
  /// The index up to which all these consumers have committed; 0 if there are none.
  EntryIndex find_lowest_cursor(std::span<const uint64_t> consumer_ids) const;
  /// Returns false if the log cannot take the entry now.
  bool append_cursor(uint64_t consumer_id, EntryIndex index);
  /// What the log cannot take now is left for a later call.
  void release_deleted_consumers();

 private:
  struct Cursor {
    EntryIndex committed_index = 0;
    EntryIndex appended_index = 0;
  };

  const PartitionLog& log_;
  const TenantAccounts& accounts_;
  /// By consumer identifier.
  absl::btree_map<uint64_t, Cursor> cursors_;
};

}  // namespace eagerpipe
