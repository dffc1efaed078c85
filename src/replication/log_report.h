// What a shard's log tells the controller. Every list is level-triggered: an item repeats until the map or the
// condition changes. A list can name every partition, so a report can exceed one control message.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <cereal/cereal.hpp>
#include <cereal/types/chrono.hpp>

#include "base/identifiers.h"
#include "base/load_control.h"
#include "eagerpipe/serialization.h"
#include "replication/partition_lag.h"
#include "routing/overload.h"
#include "storage/branch_path.h"
#include "storage/index_gap.h"

namespace eagerpipe {

enum class CopyState : uint8_t {
  /// A gapless prefix of the partition's history, whose payloads may be absent. A partition that never had an entry is
  /// usable too.
  kUsable,
  /// The log was wiped or damaged at start, and does not know the partition.
  kEmpty,
  /// It has a gap, because a backfill had not ended, or corrupt entries. Other copies may complete it.
  kIncomplete,
  /// The log has lost records, so the position may be too low, and any entry may be missing.
  kDamaged,
  /// The log is intact and does not know the partition: the shard has acknowledged nothing, or its disk is old.
  kUnknown,
};

/// A copy, which is durable unless its disk fails. The highest (epoch, last_index) that is not abandoned wins (I7).
struct CopyPosition {
  PartitionId partition = 0;
  /// The partition's epoch in the map that this shard had. The position cannot change unless the partition is active.
  uint32_t map_epoch = 0;
  CopyState state = CopyState::kEmpty;
  /// The last term in which this copy was the primary's or had its whole tail.
  uint32_t epoch = 0;
  uint64_t last_index = 0;
  /// A lower bound of the committed index. A winner whose last_index is below another copy's bound has lost data.
  uint64_t committed_index = 0;
  IndexGap gap;
  uint64_t intact_entry_count = 0;
  uint64_t corrupt_entry_count = 0;
  /// If this shard restores the partition, the shards whose copies add nothing more to this one.
  std::vector<ShardId> merged_sources;
  uint64_t used_bytes = 0;
  /// At least this much of `used_bytes` precedes the end of the gap, so a copy that covers the gap does not need it.
  uint64_t prefix_bytes = 0;
  /// The partition is active, but its holders lack entries that this copy knows to be committed.
  bool contradicts_map = false;
  BranchPath branches;
  /// The entries that have only their descriptor here, and whether a primary would need the payload of one.
  uint64_t absent_entry_count = 0;
  bool lacks_payloads = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, map_epoch, state, epoch, last_index, committed_index, gap, intact_entry_count,
            corrupt_entry_count, merged_sources, used_bytes, prefix_bytes, contradicts_map, branches,
            absent_entry_count, lacks_payloads);
  }
};

/// A follower that has every entry with its payload in `term`, which the map does not yet show.
struct SynchronizedFollower {
  PartitionId partition = 0;
  uint32_t term = 0;
  ShardId shard;
  /// The primary has `term` on its disk too. It is false only if that disk fails.
  bool is_primary_durable = true;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, shard, is_primary_durable);
  }
};

/// The standing delay of a follower's acknowledgments. It keeps growing while the follower owes one, whether it is
/// unreachable, slow or out of disk.
struct FollowerDelay {
  ShardId shard;
  uint64_t incarnation = 0;
  Duration delay{};

  template <class Archive>
  void serialize(Archive& archive) {
    archive(shard, incarnation, delay);
  }
};

/// Names a partition in a report that holds only during the epoch of `term`.
struct PartitionTerm {
  PartitionId partition = 0;
  uint32_t term = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term);
  }
};

/// A primary that is not the map's, or whose backup is not.
struct LeadershipChange {
  PartitionId partition = 0;
  uint32_t term = 0;
  /// The follower that has every entry with its payload and gets the new ones, if the primary knows of one.
  ShardId complete_backup;
  /// No holder has failed, so the map need not show the change at once.
  bool is_planned = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, complete_backup, is_planned);
  }
};

struct PartitionLoad {
  /// The time constant of the average `bytes_per_s`, which starts at zero when a shard becomes the primary.
  static constexpr Duration kTimeConstant = kLoadControl.averaging_time;

  PartitionId partition = 0;
  uint64_t bytes_per_s = 0;
  PartitionLag lag = PartitionLag::kNone;
  uint64_t committed_index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, bytes_per_s, lag, committed_index);
  }
};

struct PartitionSize {
  PartitionId partition = 0;
  uint64_t used_bytes = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, used_bytes);
  }
};

struct LogReport {
  /// For each partition that is not active and that lists this shard or has entries here.
  /// Also for each copy that contradicts the map.
  std::vector<CopyPosition> positions;
  std::vector<SynchronizedFollower> synchronized_followers;
  /// For each link that is not idle.
  std::vector<FollowerDelay> follower_delays;
  /// The copies that the map lists as kComplete, but that failed a checksum. One is repaired when this shard is a
  /// kBackfilling follower in a new epoch.
  std::vector<PartitionTerm> corrupt_copies;
  /// Why this shard's writes or reads fail or have stalled; empty if they work.
  std::string disk_error;
  /// As Role::describe_impairment.
  std::string role_error;
  /// The payload rates that are not zero, of the partitions of which this shard is the primary.
  std::vector<PartitionLoad> partition_loads;
  /// How long the log's writes take at present; zero while it is idle.
  Duration write_delay{};
  /// The same, held while the log is idle.
  Duration last_write_duration{};
  /// The used fraction of ReplicatedLog::get_capacity_bytes. From 1 on, this shard's partitions take no data.
  double used_fraction = 0;
  uint64_t capacity_bytes = 0;
  /// The partitions that have this shard as their primary, and a holder that is full.
  std::vector<PartitionSize> blocked_partitions;
  /// The partitions whose last full holder has no space for the next entry of its backfill.
  std::vector<PartitionTerm> blocked_backfills;
  Overload overload = Overload::kNone;
  /// The recent fraction of the shard's time that was not idle.
  float cpu_utilization = 0;
  /// The ingress partitions in which a stream's results are late. A new primary of ingress or sink would discard the
  /// stages' work on them.
  std::vector<PartitionId> backlogged_partitions;
  std::vector<LeadershipChange> leadership_changes;
  /// The partitions whose first holder it is, and in which it finds no quorum or cannot complete its copy.
  std::vector<PartitionTerm> blocked_elections;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(positions, synchronized_followers, follower_delays, corrupt_copies, disk_error, role_error, partition_loads,
            write_delay, last_write_duration, used_fraction, capacity_bytes, blocked_partitions, blocked_backfills,
            overload, cpu_utilization, backlogged_partitions, leadership_changes, blocked_elections);
  }
};

}  // namespace eagerpipe
