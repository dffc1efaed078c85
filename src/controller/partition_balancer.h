#pragma once

#include <array>
#include <map>

#include "controller/partition_moves.h"

namespace eagerpipe {

/// Decides which shards of one role shed or attract load. A shard starts once its deviation from the common level has
/// cost more than the moves will, and stops when no move helps. See journal/restrained-moves.md.
class PartitionBalancer {
 public:
  /// Call it once per `kLoadControl.move_interval`. Returns whether it changed `partitions`.
  bool run_round(const RoleView& view, std::vector<PartitionInfo>& partitions);
  /// Counts only large deviations for a while: streams catch up after a failure, and a new leader has no averages.
  void distrust_loads() { catch_up_end_time_ = now_ + kLoadControl.partition_smoothing_time / 2; }

 private:
  /// Of one shard and direction.
  struct Trigger {
    /// The shard is new or was slow, and has not reached its share yet.
    bool is_joining = true;
    /// The decaying integral over time of the deviation beyond the tolerance.
    double excess_s = 0;
    bool is_active = false;
  };

  /// Of one partition.
  struct History {
    ShardId primary;
    /// Until then a new primary is costly, and until the later time the partition keeps the holders that carry it.
    Duration cooldown_end_time{};
    Duration pin_end_time{};
    /// For how long its stream has lagged since the last new candidate, and the nodes that were replaced for it.
    Duration lag_time{};
    std::vector<NodeId> replaced_nodes;
  };

  /// Each new primary discards the chunks in transfer and makes the streams replay. That prolongs the stall of a
  /// stream that is late already, and frequent changes starve some (P3).
  void pin_costly_partitions(const RoleView& view, const std::vector<PartitionInfo>& partitions, MovePlanner& planner);
  /// The holders of a lagging stream try each other in turn. If the lag outlasts that, they get another candidate.
  void review_lags(const RoleView& view, const std::vector<PartitionInfo>& partitions, MovePlanner& planner);
  /// `deviation` is the shard's level less the common one, and `granularity` the level of one mean partition.
  void update_trigger(Trigger& trigger, const RoleView& view, ShardId shard, double deviation,
                      double granularity) const;
  void balance_direction(const RoleView& view, MovePlanner& planner, LoadDirection direction);

  std::array<std::map<ShardId, Trigger>, 2> triggers_;
  /// By partition.
  std::vector<History> histories_;
  Duration now_{};
  MoveBudget budget_;
  Duration catch_up_end_time_{};
};

}  // namespace eagerpipe
