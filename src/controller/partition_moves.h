// Planned moves. Their whole state is in the map, so a new leader continues them: a move appends a third holder, and
// repair_partitions drops the second once the third is complete. A primary moves by swapping with its backup.
#pragma once

#include <array>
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
  /// Whether `shard` takes part in a move of this round, or in a backfill.
  bool is_moving(ShardId shard) { return shards_[shard].is_moving; }
  /// The level at which the shards can meet. It is below 1 if single partitions keep some shards above it.
  double compute_reachable_level(Direction direction);

  /// Moves copies off draining nodes, out of slow pairs, and into separate zones.
  void move_misplaced_partitions();
  /// Moves copies off shards that refuse data, as far as others have room. Often only more data would free their space.
  void relieve_full_shards();
  /// These stop when the shard has reached `level`.
  void shed_load(ShardId source, Direction direction, double level);
  void attract_load(ShardId target, Direction direction, double level);

 private:
  struct Shard {
    /// The partitions that may move, heaviest first: for kTransmit its primaries, and for kReceive its backups.
    std::array<std::vector<PartitionId>, 2> partitions;
    /// The load of its heavy partitions, which moves of light ones cannot even out.
    std::array<double, 2> heavy_loads{};
    /// The load of its heaviest partition, before this round.
    std::array<double, 2> max_loads{};
    /// The load that has been swapped in this round, and the load that is being copied.
    std::array<double, 2> moved_loads{};
    bool is_moving = false;
    bool is_moving_heavy_partition = false;
  };

  double get_load(PartitionId id) const { return view_.load->get_expected(id); }
  bool is_heavy(PartitionId id) const;
  bool is_stable(PartitionId id) const;
  bool has_budget(ShardId shard, Direction direction, bool is_urgent);
  bool may_take_load(ShardId shard, Direction direction, bool is_urgent);
  bool may_become_backup(PartitionId id, ShardId target, bool is_urgent);
  bool is_near(ShardId primary, ShardId target) const;
  bool lowers_maximum(PartitionId id, Direction direction, ShardId source, ShardId target);
  bool separates_heavy_partitions(PartitionId id, Direction direction, ShardId source, ShardId target);
  void separate_heavy_partitions(ShardId source, Direction direction, double level);
  void swap_holders(PartitionId id);
  void move_backup(PartitionId id, ShardId target);
  void record_move(PartitionId id, Direction direction, ShardId source, ShardId target);

  const RoleView& view_;
  std::vector<PartitionInfo>& partitions_;
  Layout layout_;
  std::map<ShardId, Shard> shards_;
  bool has_moved_ = false;
};

}  // namespace eagerpipe
