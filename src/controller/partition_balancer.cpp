#include "controller/partition_balancer.h"

#include <spdlog/spdlog.h>

#include "routing/epoch.h"

namespace eagerpipe {
namespace {

/// The fraction of its share by which the load of a congested shard may exceed it, that of any other, and that of one
/// whose rate does not show its demand. Moves continue to within kFinalDeviation, so that noise does not restart them.
constexpr double kCongestedTolerance = 0.02;
constexpr double kTolerance = 0.07;
constexpr double kMaxTolerance = 0.3;
constexpr double kFinalDeviation = 0.01;
/// Moves start once a shard's accumulated excess equals its share for this long, which is about a move's pause.
constexpr Duration kMoveCost = 40ms;
/// A new sink primary reroutes every stream of its partition. A surge shows as an overload before this has added up.
constexpr Duration kSinkMoveCost = 400ms;
/// The accumulated excess decays so that a smaller one never reaches the cost of a move, however long it lasts. The
/// ripple of a shard that rests at its tolerance thus starts none.
constexpr double kMinLastingExcess = 2 * kFinalDeviation;

/// After a new primary, and after a handover or a lag.
constexpr Duration kCooldownTime = 8s;
constexpr Duration kPinTime = 30s;
/// Streams are catching up after a failure for at most this long, while this fraction of the partitions has a backlog.
constexpr Duration kMaxCatchUpTime = 30s;
constexpr double kMinBackloggedFraction = 0.1;
/// A stream lags for this long before it gets another standby, which copies nothing, or other full holders.
constexpr Duration kMinStandbyLagTime = 500ms;
constexpr Duration kMinLagTime = 4s;

/// A new primary makes its streams replay, which takes the capacity that a stage lacks, and adds none that is needed.
bool is_stage_overloaded(const RoleView& view) {
  return view.is_downstream_overloaded && !view.lacks_capacity();
}

/// The level that `shard` may keep beside its heaviest partition, or 0 if it is short of capacity. Full room for a
/// heavy stream takes a move of every light partition, and leaves the other shards less room for the next one. A new
/// backup also costs a backfill through the primary's ports, so only primaries leave in advance.
double compute_kept_level(const RoleView& view, MovePlanner& planner, ShardId shard, LoadDirection direction,
                          double common_level) {
  if (planner.is_congested(shard, direction) || view.get_report(shard).cpu_utilization >= kBusyCpuUtilization) {
    return 0;
  }
  const double heaviest_level = planner.get_heaviest_level(shard, direction);
  if (direction == kTransmit) {
    return heaviest_level + common_level / 2;
  }
  // Both directions thus tolerate the partitions that have over half of the common level at their primary.
  return 2 * heaviest_level > common_level / 2 ? heaviest_level + common_level : 0;
}

}  // namespace

bool PartitionBalancer::run_round(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  now_ += kLoadControl.move_interval;
  histories_.resize(partitions.size());
  budget_.refill();
  MovePlanner planner(view, partitions, budget_);
  planner.relieve_full_shards();
  planner.move_misplaced_partitions();
  pin_costly_partitions(view, partitions, planner);
  review_lags(view, partitions, planner);
  for (const LoadDirection direction : {kTransmit, kReceive}) {
    balance_direction(view, planner, direction);
  }
  return planner.has_moved();
}

void PartitionBalancer::balance_direction(const RoleView& view, MovePlanner& planner, LoadDirection direction) {
  const Layout& layout = planner.get_layout();
  std::erase_if(triggers_[direction], [&](const auto& entry) { return !view.is_eligible(entry.first.node); });
  const double level = planner.compute_common_level(direction);
  // After a failure, moves would take the spare capacity with which the streams catch up.
  const bool is_catching_up = catch_up_end_time_ > 0s && now_ < catch_up_end_time_ + kMaxCatchUpTime &&
                              !view.has_reported_overload(Overload::kIngress) &&
                              static_cast<double>(view.backlogged_partitions.size()) >
                                  kMinBackloggedFraction * static_cast<double>(histories_.size());
  const bool is_paused = is_stage_overloaded(view);
  const bool are_loads_limited =
      view.load->is_falling || (view.is_overloaded && (view.role == kSinkRole || view.is_downstream_overloaded ||
                                                       view.has_reported_overload(Overload::kIngress)));
  std::map<ShardId, MovePlanner::Goal> goals;
  for (const ShardId shard : layout.get_eligible_shards()) {
    Trigger& trigger = triggers_[direction][shard];
    const double deviation = layout.get_level(shard, direction) - level;
    const bool is_congested = planner.is_congested(shard, direction);
    const double kept_level = compute_kept_level(view, planner, shard, direction, level);
    const bool is_tolerated = deviation > 0 && level + deviation < kept_level + kTolerance;
    update_trigger(trigger, view, shard, is_tolerated ? 0 : deviation, 1 / layout.get_full_load(direction));
    trigger.is_active &= !is_tolerated;
    trigger.is_active &= !is_catching_up;
    // In an overload a shard's load is what it could take, so only its own queue or a new shard justifies a move.
    if (is_paused || are_loads_limited) {
      trigger.is_active &= deviation > 0 ? is_congested : trigger.is_joining && !is_paused;
    }
    if (const double max_level = view.observations[shard.node].max_level; level + deviation > max_level) {
      goals[shard] = {.max_level = max_level, .priority = MovePriority::kUnlimited};
    } else if (trigger.is_active && deviation <= 0) {
      goals[shard] = {.min_level = level - kFinalDeviation,
                      .priority = trigger.is_joining ? MovePriority::kUnlimited : MovePriority::kPlanned};
    } else if (trigger.is_active && !is_congested && deviation > kMaxTolerance + kTolerance) {
      // A stream that has just become heavy gets only spare capacity, so it lags without causing a queue.
      goals[shard] = {.max_level = std::max(level + kMaxTolerance, kept_level), .priority = MovePriority::kUrgent};
    } else if (trigger.is_active) {
      goals[shard] = {.max_level = std::max(level + kFinalDeviation, kept_level),
                      .priority = is_congested ? MovePriority::kUrgent : MovePriority::kPlanned};
    }
  }
  if (!view.is_planning_round || goals.empty()) {
    return;
  }
  planner.move_for_load(direction, goals);
  for (const auto& [shard, goal] : goals) {
    triggers_[direction][shard].is_active &=
        std::abs(layout.get_level(shard, direction) - level) > kFinalDeviation && planner.is_moving(shard);
  }
}

void PartitionBalancer::pin_costly_partitions(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                              MovePlanner& planner) {
  view.visit_reports([&](ShardId /*primary*/, const LogReport& report) {
    for (const LeadershipChange& change : report.leadership_changes) {
      if (change.partition < partitions.size() && change.is_planned) {
        // The change is still to be adopted.
        if (is_term_of_epoch(change.term, partitions[change.partition].epoch)) {
          planner.freeze_partition(change.partition);
        }
        histories_[change.partition].pin_end_time = now_ + kPinTime;
      }
    }
  });
  const bool is_input_refused = view.has_reported_overload(Overload::kIngress);
  for (size_t id = 0; id < partitions.size(); ++id) {
    History& history = histories_[id];
    const ShardId previous = std::exchange(history.primary, partitions[id].get_primary());
    if (previous.is_valid() && previous != history.primary) {
      history.cooldown_end_time = now_ + kCooldownTime;
    }
    const bool is_recent = now_ < history.cooldown_end_time;
    const bool is_backlogged = view.backlogged_partitions.contains(id);
    const bool has_slow_backup = view.observations[partitions[id].holders.back().shard.node].max_level == 0;
    if (is_recent && !has_slow_backup && (is_backlogged || view.is_overloaded)) {
      planner.freeze_partition(id);
    } else if (now_ < history.pin_end_time || (is_recent && planner.is_heavy(id)) ||
               (is_backlogged && !is_input_refused)) {
      planner.pin_partition(id);
    }
  }
}

void PartitionBalancer::review_lags(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                    MovePlanner& planner) {
  // In an overload every stream lags, and after a failure they catch up.
  const bool is_lag_explained = view.is_overloaded || is_stage_overloaded(view) || now_ < catch_up_end_time_;
  view.visit_reports([&](ShardId /*primary*/, const LogReport& report) {
    for (const PartitionLoad& load : report.partition_loads) {
      if (load.lag == PartitionLag::kNone || load.partition >= partitions.size()) {
        continue;
      }
      planner.pin_partition(load.partition);
      History& history = histories_[load.partition];
      if (load.lag == PartitionLag::kLongTransfer || load.lag == PartitionLag::kCatchUp || is_lag_explained ||
          !planner.is_dominant(load.partition)) {
        continue;
      }
      if (std::exchange(history.pin_end_time, now_ + kPinTime) < now_) {
        history.lag_time = {};
        history.replaced_nodes.clear();
      }
      if (history.lag_time == 0s) {
        spdlog::info("a stream of {} partition {} lags at {:.0f} Mb/s because of its {}", view.role, load.partition,
                     static_cast<double>(load.bytes_per_s) * 8e-6,
                     load.lag == PartitionLag::kInput ? "input" : "replication");
      }
      history.lag_time += kLoadControl.move_interval;
      // A stream may saturate any holders, as the upload of a file does.
      const bool has_one_standby = partitions[load.partition].standbys.size() == 1;
      const double delay_s = to_seconds(has_one_standby ? kMinStandbyLagTime : kMinLagTime) *
                             std::exp2(static_cast<double>(history.replaced_nodes.size()) / 2);
      if (view.is_planning_round && (!has_one_standby || load.lag == PartitionLag::kAllHolders) &&
          to_seconds(history.lag_time) >= delay_s && planner.is_stable(load.partition)) {
        history.lag_time = {};
        planner.replace_candidate(load.partition, history.replaced_nodes);
      }
    }
  });
}

void PartitionBalancer::update_trigger(Trigger& trigger, const RoleView& view, ShardId shard, double deviation,
                                       double granularity) const {
  const double usual_tolerance = view.congested_shards.contains(shard) ? kCongestedTolerance : kTolerance;
  const double tolerance = view.is_overloaded || now_ < catch_up_end_time_
                               ? kMaxTolerance
                               : std::clamp(2 * granularity, usual_tolerance, kMaxTolerance);
  // A shard with too little load delays nothing itself, so its deviation counts half.
  const double excess = std::max(deviation, -deviation / 2) - tolerance;
  const double cost_s = to_seconds(view.role == kSinkRole ? kSinkMoveCost : kMoveCost);
  const double rate = excess - kMinLastingExcess * trigger.excess_s / cost_s;
  trigger.excess_s = std::clamp(trigger.excess_s + rate * to_seconds(kLoadControl.move_interval), 0.0, 2 * cost_s);
  trigger.is_joining |= view.observations[shard.node].max_level < 1;
  trigger.is_joining &= deviation < 0 && (excess > 0 || trigger.is_active);
  trigger.is_active |= excess > 0 && trigger.excess_s >= cost_s;
}

}  // namespace eagerpipe
