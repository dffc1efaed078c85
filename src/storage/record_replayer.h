#pragma once

#include <vector>

#include <absl/container/flat_hash_map.h>

#include "storage/damage_tracker.h"
#include "storage/recovery.h"

namespace eagerpipe {

/// Rebuilds the partitions of a RecoveredLog from its records, which come from a segment or from its index.
class RecordReplayer {
 public:
  /// The replay from a snapshot has met damage, or an entry that the log cannot have. Only a full replay can judge it.
  struct SnapshotRejected : std::exception {};

  /// It loads the snapshot in the label of `log`, if there is one, and may then throw SnapshotRejected.
  RecordReplayer(RecoveredLog& log, const LogOwner& owner) : log_(log), owner_(owner) {}

  // These two come in the order of the log. Everything here throws FormatError.

  void apply_record(const ParsedRecord& record, LogPosition position, bool is_payload_damaged);
  /// The bytes in [first_position, end_position) are no valid record.
  void add_damage(LogPosition first_position, LogPosition end_position);
  /// Whether damage awaits a summary, which no index has.
  bool needs_summary() const { return damage_.has_unexplained_damage(); }
  /// Follows the last record. It decides whether records are lost.
  void complete_records();

  /// Ignores all records but fragments. Retained segments come in descending order.
  void apply_retained_record(const ParsedRecord& record, LogPosition position, bool is_payload_damaged);
  void record_lost_fragments(uint64_t sequence);
  /// Follows the retained segments. It gives each entry its payload, or makes it corrupt.
  void complete_partitions();

 private:
  struct Fragment {
    Extent extent;
    bool is_damaged = false;
  };
  /// By payload identifier and offset.
  using Fragments = absl::flat_hash_map<std::pair<uint64_t, uint32_t>, Fragment>;

  Fragment parse_fragment(const FragmentRecord& record, LogPosition position, bool is_damaged);
  void set_header(ByteView body, LogPosition position);
  void drop_entries(const DropRecord& drop);
  void load_snapshot_part(const SnapshotRecord& record, ByteView payload);
  /// Whether the record and the extents of `entry` are in segments of the log.
  bool is_within_log(const Entry& entry) const;
  void add_entry(ByteView body, LogPosition position);
  void claim_fragments(Entry& entry);
  void apply_logged_commit(PartitionId id);
  void apply_committed_releases(PartitionCopy& partition);
  void record_removal(EntryPointer entry);
  void attach_payloads(PartitionCopy& partition);
  /// Whether `entry` has claimed all its fragments, and none of them has a later copy.
  bool has_final_extents(const Entry& entry) const;
  /// Returns the size of the payload's intact prefix, and whether a damaged fragment ends it.
  std::pair<uint64_t, bool> attach_extents(Entry& entry) const;
  PartitionCopy& get_partition(PartitionId partition);

  RecoveredLog& log_;
  const LogOwner& owner_;
  DamageTracker damage_;
  /// A record is damaged, or a retained segment is missing.
  bool has_lost_fragments_ = false;
  /// Those that no entry record has claimed: mostly copies, which replace an entry's extents.
  Fragments fragments_;
  /// These precede all others.
  Fragments retained_fragments_;
  /// By partition and index, the entries with releases that are not yet applied.
  std::vector<absl::btree_map<EntryIndex, EntryPointer>> releasing_entries_;
};

}  // namespace eagerpipe
