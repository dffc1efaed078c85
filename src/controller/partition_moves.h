// Planned moves. Their whole state is in the map, so a new leader continues them: a move appends a third holder, and
// repair_partitions drops the second once the third is complete. A primary moves by swapping with its backup.
#pragma once

#include <array>
#include <cmath>
#include <set>
#include <vector>

#include "controller/layout.h"

namespace eagerpipe {

void start_backup_move(const RoleView& view, PartitionInfo& partition, ShardId target);

/// Starts the moves of one round. Each shard has a budget for them, which the backfills in progress use too. A move for
/// load lowers the higher of two shards' levels by a margin, so such moves end when the load is steady.
class MovePlanner {
 public:
  MovePlanner(const RoleView& view, std::vector<PartitionInfo>& partitions);

  const Layout& get_layout() const { return layout_; }
  bool has_moved() const { return has_moved_; }
  /// The fraction of the role's load that may still move. Each move lowers it, and moves for load stop at 0.
  double get_budget() const { return budget_; }
  void set_budget(double fraction) { budget_ = fraction; }
  /// Whether `shard` takes part in a move of this round, or in a backfill.
  bool is_moving(ShardId shard) { return shards_[shard].is_moving; }
  /// The level at which the shards can meet. It is below 1 if single partitions keep some shards above it.
  double compute_reachable_level(LoadDirection direction);

  /// Such a partition has a heavy stream. Bytes cost less CPU time in its large chunks than in those of light streams,
  /// so a shard that traded one kind for the other would only look balanced.
  bool is_heavy(PartitionId id) const;
  /// Whether it alone exceeds the load that may move off one shard at once.
  bool is_dominant(PartitionId id) const;
  /// Whether it has two complete and healthy holders and no move in progress, and is not frozen.
  bool is_stable(PartitionId id) const;

  /// Keeps moves for load from taking the partition off shards that are neither congested nor very slow.
  void pin_partition(PartitionId id);
  /// Keeps all later moves of this round from changing the partition.
  void freeze_partition(PartitionId id) { frozen_partitions_.insert(id); }
  /// Only slow shards pass load to it in this round.
  void avoid_shard(ShardId shard) { shards_[shard].is_avoided = true; }
  /// Gives a stable partition a holder on a node that is not among `replaced_nodes`, and appends the one that leaves.
  void replace_candidate(PartitionId id, std::vector<NodeId>& replaced_nodes);
  /// Moves copies off draining nodes, out of slow pairs, and into separate zones.
  void move_misplaced_partitions();
  /// Moves copies off shards that refuse data, as far as others have room. Often only more data would free their space.
  void relieve_full_shards();
  /// These stop when the shard has reached `level`.
  void shed_load(ShardId source, LoadDirection direction, double level);
  void attract_load(ShardId target, LoadDirection direction, double level);

 private:
  struct Shard {
    /// The partitions that may move, heaviest first: for kTransmit its primaries, and for kReceive its backups.
    std::array<std::vector<PartitionId>, 2> partitions;
    /// The load of its heavy partitions.
    std::array<double, 2> heavy_loads{};
    /// The load of its heaviest partition, before this round.
    std::array<double, 2> max_loads{};
    /// The load that has been swapped in this round, and the load that is being copied.
    std::array<double, 2> moved_loads{};
    bool is_avoided = false;
    bool is_moving = false;
    bool is_moving_heavy_partition = false;
  };

  double get_load(PartitionId id) const { return view_.load->get_expected(id); }
  bool has_budget(ShardId shard, LoadDirection direction, bool is_urgent);
  bool may_take_load(ShardId shard, LoadDirection direction, bool is_urgent);
  bool may_become_backup(PartitionId id, ShardId target, bool is_urgent);
  bool is_better_target(ShardId source, ShardId target);
  bool is_near(ShardId primary, ShardId target) const;
  bool lowers_maximum(PartitionId id, LoadDirection direction, ShardId source, ShardId target);
  bool separates_heavy_partitions(PartitionId id, LoadDirection direction, ShardId source, ShardId target);
  /// The allowed shard that can become the backup of a heavy partition, and has the least load that it cannot shed.
  std::optional<ShardId> choose_heavy_backup(PartitionId id, absl::FunctionRef<bool(ShardId)> is_allowed);
  void replace_draining_backup(PartitionId id);
  void drain_primaries(std::span<const PartitionId> ids);
  void separate_heavy_partitions(ShardId source, LoadDirection direction, double level);
  void swap_holders(PartitionId id);
  void move_backup(PartitionId id, ShardId target);
  void record_move(PartitionId id, LoadDirection direction, ShardId source, ShardId target);

  const RoleView& view_;
  std::vector<PartitionInfo>& partitions_;
  Layout layout_;
  std::map<ShardId, Shard> shards_;
  std::set<PartitionId> frozen_partitions_;
  bool has_moved_ = false;
  double budget_ = INFINITY;
};

}  // namespace eagerpipe
