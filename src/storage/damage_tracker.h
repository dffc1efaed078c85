#pragma once

#include <map>
#include <vector>

#include "storage/partition_copy.h"

namespace eagerpipe {

/// Determines, during the scan of a log, which records its damaged bytes contained. If a summary shows that they were
/// only fragments and entry records, just those entries are missing, and another copy can supply them.
class DamageTracker {
 public:
  /// The bytes in [first_position, end_position) are no valid record. Calls come in the order of the log.
  void add_damage(LogPosition first_position, LogPosition end_position);
  void apply_summary(const RecordSummary& summary);
  /// Later records have replaced or dropped the entries in [first_index, end_index).
  void forget_entries(PartitionId partition, EntryIndex first_index, EntryIndex end_index);

  bool has_damage() const { return has_damage_; }
  bool has_unexplained_damage() const { return !unexplained_ranges_.empty(); }
  /// Whether records other than fragments and the missing entries may be lost.
  bool has_unknown_loss() const { return has_unknown_loss_ || has_unexplained_damage(); }
  /// Their epochs, by partition and index.
  const std::map<std::pair<PartitionId, EntryIndex>, uint32_t>& get_missing_entries() const { return missing_entries_; }

 private:
  /// The damage since the last summary.
  std::vector<std::pair<LogPosition, LogPosition>> unexplained_ranges_;
  std::map<std::pair<PartitionId, EntryIndex>, uint32_t> missing_entries_;
  bool has_damage_ = false;
  bool has_unknown_loss_ = false;
};

}  // namespace eagerpipe
