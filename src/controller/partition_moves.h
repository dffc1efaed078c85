// Planned moves. Their whole state is in the map, so a new leader continues them: a move appends a third holder, and
// repair_partitions drops the second once the third is complete. A primary moves by swapping with its backup.
#pragma once

#include <array>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "controller/layout.h"

namespace eagerpipe {

void start_backup_move(const RoleView& view, PartitionInfo& partition, ShardId target);

/// Above this fraction of its time, a shard takes load only from a busier or congested one.
inline constexpr double kBusyCpuUtilization = 0.5;

/// A congested shard's moves are urgent. Those to a new shard and off a slow one end by themselves, and are unlimited.
enum class MovePriority : uint8_t { kPlanned, kUrgent, kUnlimited };

/// The fractions of a role's load that may still move. Planned moves have their own, so they never delay urgent ones.
class MoveBudget {
 public:
  /// Call it once per `kLoadControl.move_interval`.
  void refill();
  bool permits(MovePriority priority) const;
  void charge(MovePriority priority, double fraction);

 private:
  double planned_fraction_ = 1;
  double urgent_fraction_ = 1;
};

/// Starts the moves of one round. Each shard has a budget for them, which the backfills in progress use too. A move for
/// load lowers the higher of two shards' levels by a margin, so such moves end when the load is steady.
class MovePlanner {
 public:
  /// The range of levels that a shard should reach.
  struct Goal {
    double min_level = 0;
    double max_level = INFINITY;
    MovePriority priority = MovePriority::kPlanned;
  };

  MovePlanner(const RoleView& view, std::vector<PartitionInfo>& partitions, MoveBudget& budget);

  const Layout& get_layout() const { return layout_; }
  bool has_moved() const { return has_moved_; }
  /// Whether `shard` takes part in a move of this round, or in a backfill.
  bool is_moving(ShardId shard) { return shards_[shard].is_moving; }
  /// The level at which the shards can meet, apart from those that are avoided or have an oversized partition.
  double compute_common_level(LoadDirection direction);

  /// Such a partition has a heavy stream. Bytes cost less CPU time in its large chunks than in those of light streams,
  /// so a shard that traded one kind for the other would only look balanced.
  bool is_heavy(PartitionId id) const;
  bool is_dominant(PartitionId id) const { return layout_.is_dominant(get_load(id)); }
  /// The level of the shard's heaviest partition alone, or 0 if none is heavy.
  double get_heaviest_level(ShardId shard, LoadDirection direction) {
    return shards_[shard].heaviest_loads[direction] / layout_.get_full_load(direction);
  }
  /// Fewer copies do not relieve a congested shard that transmits more than it receives.
  bool is_congested(ShardId shard, LoadDirection direction) const {
    return view_.congested_shards.contains(shard) &&
           (direction == kTransmit ||
            layout_.get_level(shard, kReceive) + kLoadControl.urgent_move_budget > layout_.get_level(shard, kTransmit));
  }
  /// Whether it has two complete and healthy holders and no move in progress, and is not frozen.
  bool is_stable(PartitionId id) const;

  /// Keeps moves for load from taking the partition off shards that are neither congested nor slow.
  void pin_partition(PartitionId id) { is_pinned_[id] = true; }
  /// Keeps all later moves of this round from changing the partition.
  void freeze_partition(PartitionId id) { is_frozen_[id] = true; }
  /// Gives a stable partition a holder on a node that is not among `replaced_nodes`, and appends the one that leaves.
  void replace_candidate(PartitionId id, std::vector<NodeId>& replaced_nodes);
  /// Moves copies off draining nodes, and into separate zones.
  void move_misplaced_partitions();
  /// Moves copies off shards that refuse data, as far as others have room. Often only more data would free their space.
  void relieve_full_shards();
  /// Moves partitions, heaviest first, off the shards that are above their goal and to those that are below it.
  void move_for_load(LoadDirection direction, const std::map<ShardId, Goal>& goals);

 private:
  struct Shard {
    Goal goal;
    /// The load of its heavy partitions, and that of the heaviest at the start of the round.
    std::array<double, 2> heavy_loads{};
    std::array<double, 2> heaviest_loads{};
    /// The load that has been swapped in this round, and the load that is being copied.
    std::array<double, 2> moved_loads{};
    bool is_moving = false;
    bool is_moving_heavy_partition = false;
  };

  double get_load(PartitionId id) const { return view_.load->get_expected(id); }
  /// The part of a shard's level that its heavy partitions cause.
  double get_heavy_level(ShardId shard, LoadDirection direction) {
    return shards_[shard].heavy_loads[direction] / layout_.get_full_load(direction);
  }
  bool has_budget(ShardId shard, LoadDirection direction, bool is_urgent);
  bool may_become_backup(PartitionId id, ShardId target) const;
  /// Returns the priority of moving the partition's load in `direction`, or nothing if that should not happen.
  std::optional<MovePriority> judge_move(PartitionId id, LoadDirection direction, ShardId source, ShardId target);
  bool try_swap_for_load(PartitionId id);
  /// For kTransmit, a later round swaps with the new backup.
  void try_move_backup_for_load(PartitionId id, LoadDirection direction);
  void charge_budget(PartitionId id, LoadDirection direction, MovePriority priority);
  void replace_draining_backup(PartitionId id);
  void drain_primary(PartitionId id);
  void swap_holders(PartitionId id);
  void move_backup(PartitionId id, ShardId target);
  void record_move(PartitionId id, LoadDirection direction, ShardId source, ShardId target);

  const RoleView& view_;
  std::vector<PartitionInfo>& partitions_;
  MoveBudget& budget_;
  Layout layout_;
  /// Never iterated.
  absl::node_hash_map<ShardId, Shard> shards_;
  /// By partition.
  std::vector<bool> is_pinned_;
  std::vector<bool> is_frozen_;
  bool has_moved_ = false;
};

}  // namespace eagerpipe
