#pragma once

#include <array>
#include <cmath>
#include <map>

#include "controller/lagging_partitions.h"

namespace eagerpipe {

/// Decides which shards of one role shed or attract load, so that each one's share follows its weight. A shard starts
/// once its deviation from the common level has cost more than the moves will, and stops when no move helps. All
/// shards share one budget. See journal/holder-control.md and journal/remedy-cost.md.
class PartitionBalancer {
 public:
  /// Call it once per `kLoadControl.move_interval`. Returns whether it changed `partitions`.
  bool run_round(const RoleView& view, std::vector<PartitionInfo>& partitions);
  /// Counts only large deviations for a while: streams catch up after a failure, and a new leader has no averages.
  void distrust_loads();

 private:
  /// Of one shard and direction.
  struct Trigger {
    double weight = 0;
    /// It grows each time that moves reverse the previous ones, and decays, so that it settles above the load's noise.
    double tolerance = 0;
    /// The decaying integral over time of the deviation beyond the tolerance.
    double excess_s = 0;
    bool is_active = false;
    /// The time with a standing delay less the time without one.
    Duration queue_time{};
    /// Since the shard last took part in a move.
    Duration rest_time{};
    double moved_level = 0;
    double previous_moved_level = 0;
  };

  struct PrimaryCooldown {
    /// In the previous round.
    ShardId primary;
    /// For how much longer its latest change counts as recent.
    Duration remaining_time{};
    bool was_heavy = false;
  };

  /// Each new primary discards the chunks in transfer and makes the streams replay. That prolongs the stall of a
  /// stream that is late already, and frequent changes starve some (P3).
  void freeze_costly_partitions(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                MovePlanner& planner);
  /// `granularity` is the level of one mean partition.
  void update_trigger(Trigger& trigger, const RoleView& view, ShardId shard, double deviation,
                      double granularity) const;

  std::array<std::map<ShardId, Trigger>, 2> triggers_;
  LaggingPartitions lagging_partitions_;
  /// By partition.
  std::vector<PrimaryCooldown> primary_cooldowns_;
  /// The fraction of the role's load that may move now.
  double budget_ = INFINITY;
  size_t shard_count_ = 0;
  Duration remaining_catch_up_time_{};
  /// It rises while every shard of the role has a queue, and falls otherwise.
  Duration overload_time_{};
};

}  // namespace eagerpipe
