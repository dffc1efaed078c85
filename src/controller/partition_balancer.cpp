#include "controller/partition_balancer.h"

#include <algorithm>
#include <cmath>

#include <spdlog/spdlog.h>

#include "base/load_control.h"
#include "routing/epoch.h"

namespace eagerpipe {
namespace {

/// The fraction of the role's load that may move at once.
constexpr double kMaxMovedFraction = 0.3;
/// This part is for slow shards, and for those far from their share.
constexpr double kReservedFraction = 0.15;
/// The rates at which that part and the rest refill. A new primary replays about 1.3 s of its streams, so lasting moves
/// add at most 5% to the load of the stages.
constexpr double kReservedFractionPerSecond = 0.04;
constexpr double kFractionPerSecond = 0.01;

/// The fraction of its share by which the load of a congested shard, and that of any other, may exceed it. Moves then
/// continue to within kFinalDeviation, so that noise does not start them again.
constexpr double kCongestedTolerance = 0.02;
constexpr double kTolerance = 0.07;
constexpr double kFinalDeviation = 0.01;
/// Moves start once a shard's accumulated excess equals its share for this long, which is about a move's pause.
constexpr Duration kMoveCost = 40ms;
/// A new sink primary reroutes every stream of its partition. A surge shows as an overload before this has added up.
constexpr Duration kSinkMoveCost = 400ms;
constexpr Duration kExcessLifetime = 4s;

/// After a new primary, and after a handover or a lag. The second is also the first exclusion of a shard.
constexpr Duration kCooldownTime = 8s;
constexpr Duration kPinTime = 30s;
/// By then a lagging stream has tried its holders.
constexpr Duration kMinLagTime = 4s;

/// A new primary makes its streams replay, which takes the capacity that a stage lacks, and adds none that is needed.
bool is_stage_overloaded(const RoleView& view) {
  return view.is_downstream_overloaded && !view.lacks_capacity();
}

}  // namespace

bool PartitionBalancer::run_round(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  now_ += kLoadControl.move_interval;
  histories_.resize(partitions.size());
  const double refill_rate = budget_ < kReservedFraction ? kReservedFractionPerSecond : kFractionPerSecond;
  budget_ = std::min(budget_ + refill_rate * to_seconds(kLoadControl.move_interval), kMaxMovedFraction);
  MovePlanner planner(view, partitions);
  planner.relieve_full_shards();
  planner.move_misplaced_partitions();
  follow_handovers(view, partitions, planner);
  const std::set<ShardId> unsettled_shards = pin_costly_partitions(view, partitions, planner);
  review_lags(view, partitions, planner);
  for (const LoadDirection direction : {kTransmit, kReceive}) {
    balance_direction(view, planner, direction, unsettled_shards);
  }
  return planner.has_moved();
}

void PartitionBalancer::balance_direction(const RoleView& view, MovePlanner& planner, LoadDirection direction,
                                          const std::set<ShardId>& unsettled_shards) {
  const Layout& layout = planner.get_layout();
  const auto get_level = [&](ShardId shard) { return layout.get_level(shard, direction); };
  std::vector<ShardId> shards = layout.get_eligible_shards();
  std::ranges::stable_sort(shards, std::greater{}, get_level);
  std::erase_if(triggers_[direction], [&](const auto& entry) { return !view.is_eligible(entry.first.node); });
  const double level = planner.compute_reachable_level(direction);
  for (const ShardId shard : shards) {
    Trigger& trigger = triggers_[direction][shard];
    const double deviation = get_level(shard) - level;
    update_trigger(trigger, view, shard, deviation, layout.compute_level(shard, direction, 1));
    const bool is_relief = deviation > 0 && view.is_slow(shard);
    const bool is_urgent = is_relief || std::abs(deviation) > kLoadControl.max_imbalance_tolerance;
    // The moves to a new shard, and off one with a lowered weight, end by themselves.
    const bool is_free = trigger.is_joining || (is_relief && view.get_weight(shard) < 1);
    const double budget = is_free ? 1 : budget_ - (is_urgent ? 0 : kReservedFraction);
    if (!trigger.is_active || !view.is_planning_round || budget <= 0 ||
        (unsettled_shards.contains(shard) && !is_relief)) {
      continue;
    }
    planner.set_budget(budget);
    deviation > 0 ? planner.shed_load(shard, direction, level + kFinalDeviation)
                  : planner.attract_load(shard, direction, level - kFinalDeviation);
    budget_ -= is_free ? 0 : budget - planner.get_budget();
    trigger.is_active = std::abs(get_level(shard) - level) > kFinalDeviation && planner.is_moving(shard);
  }
}

void PartitionBalancer::follow_handovers(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                         MovePlanner& planner) {
  view.visit_reports([&](ShardId primary, const LogReport& report) {
    for (const LeadershipChange& change : report.leadership_changes) {
      if (change.partition >= partitions.size() || !change.is_planned) {
        continue;
      }
      planner.freeze_partition(change.partition);
      histories_[change.partition].pin_end_time = now_ + kPinTime;
      const Holders& holders = partitions[change.partition].holders;
      // The map may show the change already, and a report of an earlier round has then named the slow shard.
      // A dominant partition also moves because it fills any holder.
      if (holders.size() > 1 && !planner.is_dominant(change.partition) &&
          is_term_of_epoch(change.term, partitions[change.partition].epoch)) {
        exclusions_[holders[holders[0].shard == primary ? 1 : 0].shard].record_fault(now_, kPinTime);
      }
    }
  });
  std::erase_if(exclusions_, [&](const auto& entry) { return entry.second.is_expired(now_); });
  for (const auto& [shard, exclusion] : exclusions_) {
    if (now_ < exclusion.end_time) {
      planner.avoid_shard(shard);
    }
  }
}

std::set<ShardId> PartitionBalancer::pin_costly_partitions(const RoleView& view,
                                                           const std::vector<PartitionInfo>& partitions,
                                                           MovePlanner& planner) {
  std::set<ShardId> unsettled_shards;
  const bool is_input_refused = view.has_reported_overload(Overload::kIngress);
  for (size_t id = 0; id < partitions.size(); ++id) {
    History& history = histories_[id];
    const ShardId previous = std::exchange(history.primary, partitions[id].get_primary());
    if (previous.is_valid() && previous != history.primary) {
      history.cooldown_end_time = now_ + kCooldownTime;
    }
    const bool is_recent = now_ < history.cooldown_end_time;
    const bool is_backlogged = view.backlogged_partitions.contains(id);
    const bool has_slow_backup = view.get_weight(partitions[id].holders.back().shard) < kLoadControl.min_holder_weight;
    if (is_recent && !has_slow_backup && (is_backlogged || view.is_overloaded || planner.is_dominant(id))) {
      planner.freeze_partition(id);
    } else if (now_ < history.pin_end_time || (is_recent && planner.is_heavy(id)) ||
               (is_backlogged && !is_input_refused)) {
      planner.pin_partition(id);
    }
    if (now_ < history.pin_end_time && planner.is_dominant(id)) {
      unsettled_shards.insert({partitions[id].holders.front().shard, partitions[id].holders.back().shard});
    }
  }
  return unsettled_shards;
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
      if (load.lag == PartitionLag::kLongTransfer || is_lag_explained || !planner.is_dominant(load.partition)) {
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
      const double delay_s =
          to_seconds(kMinLagTime) * std::exp2(static_cast<double>(history.replaced_nodes.size()) / 2);
      if (view.is_planning_round && to_seconds(history.lag_time) >= delay_s && planner.is_stable(load.partition)) {
        history.lag_time = {};
        planner.replace_candidate(load.partition, history.replaced_nodes);
      }
    }
  });
}

void PartitionBalancer::update_trigger(Trigger& trigger, const RoleView& view, ShardId shard, double deviation,
                                       double granularity) const {
  const bool has_full_weight = view.get_weight(shard) == 1;
  const bool is_congested = view.congested_shards.contains(shard);
  const bool is_distorted = has_full_weight && (view.is_overloaded || now_ < catch_up_end_time_);
  const double tolerance = is_distorted ? kLoadControl.max_imbalance_tolerance
                                        : std::max(2 * granularity, is_congested ? kCongestedTolerance : kTolerance);
  // A shard with too little load delays nothing itself, so its deviation counts half.
  const double excess = std::max(deviation, -deviation / 2) - std::min(tolerance, kLoadControl.max_imbalance_tolerance);
  const double cost_s = to_seconds(view.role == kSinkRole ? kSinkMoveCost : kMoveCost);
  const double rate = excess - trigger.excess_s / to_seconds(kExcessLifetime);
  trigger.excess_s = std::clamp(trigger.excess_s + rate * to_seconds(kLoadControl.move_interval), 0.0, 2 * cost_s);
  trigger.is_joining &= deviation < 0 && (excess > 0 || trigger.is_active);
  trigger.is_active |= excess > 0 && trigger.excess_s >= cost_s;
  // In an overload, a shard's load is what it could take, and no move adds capacity except to a new or from a slow one.
  if (is_stage_overloaded(view)) {
    trigger.is_active &= deviation > 0 && (!has_full_weight || (is_congested && view.role == kSinkRole));
  } else if (view.is_overloaded && (view.role == kSinkRole || view.is_downstream_overloaded ||
                                    view.has_reported_overload(Overload::kIngress))) {
    trigger.is_active &= deviation > 0 ? view.is_slow(shard) : trigger.is_joining;
  }
}

}  // namespace eagerpipe
