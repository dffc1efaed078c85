#include "controller/partition_balancer.h"

#include <algorithm>
#include <cmath>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

/// The fraction of the role's load that may move per second, and the time for which unused budget is kept. A new
/// primary replays its streams since their checkpoints, so this bounds the load that moves add to every stage.
constexpr double kBudgetPerSecond = 0.4;
constexpr Duration kBudgetWindow = 2s;
/// The part of that for moves that are not urgent.
constexpr double kPlannedBudgetPerSecond = 0.05;
/// The moves of a shard are urgent if it has had a standing delay for this long, or is far from its share.
constexpr Duration kMinQueueTime = 2s;

bool is_slow(const RoleView& view, ShardId shard) {
  return view.get_weight(shard) < 1 || view.congested_shards.contains(shard);
}

}  // namespace

void PartitionBalancer::distrust_loads() {
  remaining_catch_up_time_ = kLoadControl.partition_smoothing_time / 2;
}

bool PartitionBalancer::run_round(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  remaining_catch_up_time_ -= std::min(remaining_catch_up_time_, kLoadControl.move_interval);
  MovePlanner planner(view, partitions);
  planner.relieve_full_shards();
  planner.move_misplaced_partitions();
  // The moves above are mandatory. They use the budget, but do not wait for it.
  const double interval_s = to_seconds(kLoadControl.move_interval);
  budget_ = std::clamp(budget_ + kBudgetPerSecond * interval_s, 0.0, kBudgetPerSecond * to_seconds(kBudgetWindow));
  planner.limit_moved_fraction(budget_);
  freeze_costly_partitions(view, partitions, planner);
  // A new primary makes its streams replay, which takes the capacity that a stage lacks, and adds none that is needed.
  const bool is_stage_overloaded = view.is_downstream_overloaded && !view.lacks_capacity();
  lagging_partitions_.run_round(view, partitions, planner, remaining_catch_up_time_ > 0s || is_stage_overloaded);
  // The same holds if every shard of the role is at its limit. Refusals then make the loads fluctuate, too.
  // Ingress reports an overload of the sink only seconds after it has begun.
  constexpr Duration kMaxReportDelay = 2 * kLoadControl.max_refusal_time;
  overload_time_ = std::clamp<Duration>(overload_time_ + (view.is_overloaded ? 1 : -1) * kLoadControl.move_interval, 0s,
                                        kMaxReportDelay);
  const bool is_report_pending = view.role == kSinkRole && overload_time_ < kMaxReportDelay;
  const bool is_input_limited =
      is_stage_overloaded || (view.is_overloaded && (is_report_pending || view.is_downstream_overloaded ||
                                                     view.has_reported_overload(Overload::kIngress)));
  const Layout& layout = planner.get_layout();
  std::vector<ShardId> shards = layout.get_eligible_shards();
  if (shard_count_ != shards.size()) {
    shard_count_ = shards.size();
    triggers_ = {};
  }
  for (const LoadDirection direction : {kTransmit, kReceive}) {
    const auto get_level = [&](ShardId shard) { return layout.get_level(shard, direction); };
    std::ranges::stable_sort(shards, std::greater{}, get_level);
    const double level = planner.compute_reachable_level(direction);
    for (const ShardId shard : shards) {
      Trigger& trigger = triggers_[direction][shard];
      const double deviation = get_level(shard) - level;
      trigger.rest_time = planner.is_moving(shard) ? 0s : trigger.rest_time + kLoadControl.move_interval;
      update_trigger(trigger, view, shard, deviation, layout.compute_level(shard, direction, 1));
      // A congested sink shard may be the overload. An ingress shard that is one reports that by itself.
      const bool may_shed =
          is_stage_overloaded && view.role == kIngressRole ? trigger.weight < 1 : is_slow(view, shard);
      trigger.is_active &= !is_input_limited || (deviation > 0 ? may_shed : view.underused_shards.contains(shard));
      if (!trigger.is_active) {
        continue;
      }
      const bool is_urgent = trigger.queue_time == kMinQueueTime || (trigger.weight < 1 && deviation > 0) ||
                             std::abs(deviation) > kLoadControl.max_imbalance_tolerance;
      planner.limit_moved_fraction(is_urgent ? budget_ : std::min(budget_, kPlannedBudgetPerSecond * interval_s));
      const double margin = kLoadControl.imbalance_tolerance / 4;
      deviation > 0 ? planner.shed_load(shard, direction, level + margin)
                    : planner.attract_load(shard, direction, level - margin);
      trigger.moved_level += get_level(shard) - level - deviation;
      if (std::abs(get_level(shard) - level) <= margin || (!planner.is_moving(shard) && planner.has_role_budget())) {
        const bool is_reversal = trigger.moved_level * trigger.previous_moved_level < 0;
        const double growth = is_reversal ? kLoadControl.imbalance_tolerance / 2 : 0;
        trigger.previous_moved_level = trigger.moved_level != 0 ? trigger.moved_level : trigger.previous_moved_level;
        trigger.tolerance = std::min(trigger.tolerance + growth, kLoadControl.max_imbalance_tolerance);
        // A load that is still rising starts the next moves at once.
        trigger.excess_s = to_seconds(kLoadControl.partition_move_cost);
        trigger.is_active = false;
        trigger.moved_level = 0;
      }
    }
  }
  budget_ -= planner.get_moved_fraction();
  return planner.has_moved();
}

void PartitionBalancer::freeze_costly_partitions(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                                 MovePlanner& planner) {
  const bool has_unused_capacity = !view.underused_shards.empty() && view.has_reported_overload(Overload::kIngress);
  primary_cooldowns_.resize(partitions.size());
  for (size_t id = 0; id < partitions.size(); ++id) {
    auto& [primary, cooldown, was_heavy] = primary_cooldowns_[id];
    const ShardId previous = std::exchange(primary, partitions[id].get_primary());
    cooldown -= std::min(cooldown, kLoadControl.move_interval);
    if (previous.is_valid() && previous != primary) {
      cooldown = kLoadControl.partition_smoothing_time;
      was_heavy = planner.is_heavy(id);
    }
    const bool is_backlogged = view.backlogged_partitions.contains(id);
    const auto is_slow_holder = [&](const Holder& holder) {
      // In an overload, each shard is an outlier in turn.
      return view.is_overloaded ? view.get_weight(holder.shard) <= 2 * kLoadControl.min_holder_weight
                                : is_slow(view, holder.shard);
    };
    const bool is_recent_move_costly = was_heavy || is_backlogged || view.is_overloaded;
    const bool is_move_needless = !has_unused_capacity && std::ranges::none_of(partitions[id].holders, is_slow_holder);
    if (cooldown > 0s ? is_recent_move_costly : is_backlogged && is_move_needless) {
      planner.freeze_partition(id);
    }
  }
}

void PartitionBalancer::update_trigger(Trigger& trigger, const RoleView& view, ShardId shard, double deviation,
                                       double granularity) const {
  const double interval_s = to_seconds(kLoadControl.move_interval);
  if (trigger.weight != view.get_weight(shard)) {
    trigger.weight = view.get_weight(shard);
    trigger.tolerance = kLoadControl.imbalance_tolerance;
  }
  if (std::abs(deviation) < kLoadControl.imbalance_tolerance) {
    trigger.tolerance = std::lerp(trigger.tolerance, kLoadControl.imbalance_tolerance,
                                  interval_s / to_seconds(kLoadControl.max_holder_exclusion));
  }
  // In an overload a load may be what its shard could take, so a high one is an excess only with a long delay.
  const bool may_be_capacity = view.is_overloaded && (deviation < 0 || !view.delayed_shards.contains(shard));
  const bool is_distorted = trigger.weight == 1 && (may_be_capacity || remaining_catch_up_time_ > 0s);
  const bool is_congested = view.congested_shards.contains(shard);
  const int queue_step = is_congested || view.delayed_shards.contains(shard) ? 1 : -1;
  trigger.queue_time =
      std::clamp<Duration>(trigger.queue_time + queue_step * kLoadControl.move_interval, 0s, kMinQueueTime);
  // Without this hysteresis, noise would now and then start the moves of a shard that has settled near its tolerance.
  const double hysteresis =
      trigger.rest_time > kLoadControl.partition_smoothing_time ? kLoadControl.imbalance_tolerance / 2 : 0;
  const double usual_tolerance =
      is_congested && trigger.queue_time == kMinQueueTime ? 0 : trigger.tolerance + hysteresis;
  const double tolerance = is_distorted ? kLoadControl.max_imbalance_tolerance : usual_tolerance;
  // A shard with too little load delays nothing itself, so its deviation counts half.
  const double excess = std::max(deviation, -deviation / 2) -
                        std::min(std::max(2 * granularity, tolerance), kLoadControl.max_imbalance_tolerance);
  trigger.excess_s = std::max(
      0.0, trigger.excess_s +
               (excess - trigger.excess_s / to_seconds(kLoadControl.partition_smoothing_time / 2)) * interval_s);
  trigger.is_active |= excess > 0 && trigger.excess_s >= to_seconds(kLoadControl.partition_move_cost);
}

}  // namespace eagerpipe
