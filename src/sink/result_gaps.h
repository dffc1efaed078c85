#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "protocol/consumer_messages.h"
#include "sink/partition_log.h"
#include "sink/trim_blocks.h"

namespace eagerpipe {

/// What a partition's readers can have missed: deleted results, recoveries of the sink or of ingress, and the indexes
/// that a start from earlier disks has skipped. An empty `tenant` stands for all tenants.
class ResultGaps {
 public:
  explicit ResultGaps(const PartitionLog& log);

  /// Takes a trim, an ingress recovery or the notice cursors.
  void load_entry(const EntryView& entry);
  void load_stream(const StreamEntry& stream);
  /// A trim of version 0.1.0 does not say where it ended. It ended before the tenant's oldest result, at `first_index`,
  /// and no consumer that has a cursor may be told that it has missed a result.
  void bound_old_trim_by_result(const std::string& tenant, EntryIndex first_index);
  void bound_old_trims_by_cursor(const std::string& consumer_tenant, EntryIndex cursor);
  void complete_loading();

  /// The index at which the latest recovery has started a new history; 0 if there was none.
  EntryIndex get_recovery_index() const { return recovery_index_; }
  /// Null if none of the tenant's results was ever deleted.
  const TrimEntry* find_trim(const std::string& tenant) const;
  /// The deletion or recovery with the lowest cursor after `index`.
  std::optional<ResultsMissing> find_next_gap(const std::string& tenant, EntryIndex index) const;
  /// Whether `index` may be one that the partition has skipped at a start from its disks: it is not the cursor of a
  /// notice or of a deleted result.
  bool may_be_rolled_back(const std::string& tenant, EntryIndex index) const;
  /// Returns the notice for a skipped index that no gap follows. Its cursor is below `next_result_index`, and is not
  /// rolled back.
  ResultsMissing report_rollback(EntryIndex next_result_index);

  // Those that return false have found that the log cannot take their entry now.

  /// Releases the results of `trim`.
  bool append_trim(const TrimEntry& trim);
  /// Logs the latest recovery of the ingress partition, unless that is done or the log cannot take the entry now.
  void record_ingress_recovery();
  /// Logs a recovery of ingress if the new `stream` has the name and generation of one from before the last start from
  /// disks: ingress was restored from earlier ones.
  bool record_generation_reuse(const StreamInfo& stream);

 private:
  bool append_ingress_recovery(uint64_t history);

  const PartitionLog& log_;
  const EntryIndex recovery_index_;
  /// The highest index of a trim or recovery. A reader from there on misses nothing.
  EntryIndex last_gap_index_;
  /// The ingress history in the newest appended entry, and the index of the newest committed one.
  uint64_t ingress_history_ = 0;
  EntryIndex ingress_recovery_index_ = 0;
  /// Of the streams from before the last start from disks, unless a recovery of ingress has been logged since.
  absl::flat_hash_set<size_t> earlier_stream_hashes_;
  /// The cursors of report_rollback that precede no result, oldest first.
  std::vector<EntryIndex> notice_cursors_;
  /// The newest trim of each tenant, by its tenant key.
  std::map<uint64_t, TrimEntry> trims_;
  TrimBlocks trim_blocks_;
  /// The index of the newest trim of version 0.1.0, which may have deleted any earlier result.
  EntryIndex old_trim_index_ = 0;
};

}  // namespace eagerpipe
