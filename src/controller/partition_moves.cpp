#include "controller/partition_moves.h"

#include <numeric>

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "controller/holder_changes.h"
#include "controller/standby_planner.h"
#include "ingress/replay_budget.h"

namespace eagerpipe {
namespace {

/// A new primary replays its streams, so the budgets follow from the spacing of checkpoints. At once, urgent moves may
/// take the part of the role's load whose replay that spacing allows for, and planned moves half as much.
constexpr double kMaxUrgentFraction = ReplayBudget::kFailedFraction;
constexpr double kMaxPlannedFraction = kMaxUrgentFraction / 2;
/// In the long run the replays of urgent moves may add 5% to the load of the stages, and planned ones half as much.
constexpr double kUrgentFractionPerSecond = 0.05 / ReplayBudget::kBudgetS;
constexpr double kPlannedFractionPerSecond = kUrgentFractionPerSecond / 2;
/// What a backfill costs, relative to the replay of a new primary through all stages.
constexpr double kBackfillCost = 1.0 / 3;

/// In multiples of the mean partition's load.
constexpr double kMaxLightLoad = 8;
/// An oversized partition alone has this level, so it keeps its holders near or above their share whatever else moves.
constexpr double kMinOversizedLevel = 0.7;
/// The excess of a shard's level for which a heavy partition moves. Its move delays a stream that always has a chunk in
/// flight, so light ones remove a smaller excess.
constexpr double kMinExcessForHeavyMove = 0.12;
/// The heavy loads of two shards must differ by this multiple of a partition's for it to move.
constexpr double kMinSeparationGain = 1.4;
/// In multiples of the heaviest one: two partitions, and some that are just above kMaxLightLoad.
constexpr double kMaxReceivedHeavyCount = 2.2;
/// Heavy partitions that exceed this part of a shard's goal are separated in any case.
constexpr double kMaxHeavyFraction = 0.9;
/// A shard that is further below the common level gives no copy to one that attracts load.
constexpr double kMaxDonorDeficit = 0.05;
/// A busier shard takes load only from a slow one.
constexpr double kMaxCpuUtilization = 0.85;
/// A node that a lagging partition has left earlier than this many others is tried again.
constexpr size_t kMaxReplacedNodeCount = 4;

double get_min_oversized_load(const Layout& layout) {
  return std::max(kMaxLightLoad, kMinOversizedLevel * layout.get_full_load(kTransmit));
}

bool has_several_zones(const RoleView& view) {
  std::set<std::string_view> zones;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (view.is_eligible(node)) {
      zones.insert(view.nodes[node].zone);
    }
  }
  return zones.size() > 1;
}

}  // namespace

void start_backup_move(const RoleView& view, PartitionInfo& partition, ShardId target) {
  const PartitionInfo before = partition;
  partition.holders.push_back(view.make_holder(target, HolderState::kBackfilling));
  finish_holder_change(before, partition);
}

void MoveBudget::refill() {
  const double interval_s = to_seconds(kLoadControl.move_interval);
  planned_fraction_ = std::min(planned_fraction_ + kPlannedFractionPerSecond * interval_s, kMaxPlannedFraction);
  urgent_fraction_ = std::min(urgent_fraction_ + kUrgentFractionPerSecond * interval_s, kMaxUrgentFraction);
}

bool MoveBudget::permits(MovePriority priority) const {
  return priority == MovePriority::kUnlimited ||
         (priority == MovePriority::kUrgent ? urgent_fraction_ : planned_fraction_) > 0;
}

void MoveBudget::charge(MovePriority priority, double fraction) {
  planned_fraction_ -= priority == MovePriority::kPlanned ? fraction : 0;
  urgent_fraction_ -= priority == MovePriority::kUrgent ? fraction : 0;
}

MovePlanner::MovePlanner(const RoleView& view, std::vector<PartitionInfo>& partitions, MoveBudget& budget)
    : view_(view),
      partitions_(partitions),
      budget_(budget),
      layout_(view, partitions),
      is_pinned_(partitions.size()),
      is_frozen_(partitions.size()) {
  for (size_t id = 0; id < partitions.size(); ++id) {
    const Holders& holders = partitions[id].holders;
    const ShardId primary = holders.front().shard;
    for (const auto& [shard, direction] :
         {std::pair(primary, kTransmit), std::pair(primary, kReceive), std::pair(holders.back().shard, kReceive)}) {
      Shard& state = shards_[shard];
      const double heavy_load = is_heavy(id) ? get_load(id) : 0;
      state.heavy_loads[direction] += heavy_load;
      state.heaviest_loads[direction] = std::max(state.heaviest_loads[direction], heavy_load);
    }
    if (partitions[id].state == PartitionState::kActive && !is_stable(id)) {
      for (const Holder& holder : holders) {
        Shard& shard = shards_[holder.shard];
        shard.moved_loads[kReceive] += holder.shard == primary ? 0 : std::max(get_load(id), kLoadControl.min_move_load);
        shard.is_moving = true;
        shard.is_moving_heavy_partition |= is_heavy(id);
      }
    }
  }
}

double MovePlanner::compute_common_level(LoadDirection direction) {
  const double min_oversized_load = get_min_oversized_load(layout_);
  double total_level = 0;
  double count = 0;
  for (const ShardId shard : layout_.get_eligible_shards()) {
    const NodeObservation& observation = view_.observations[shard.node];
    const double level = layout_.get_level(shard, direction);
    if (observation.is_avoided) {
      total_level += level - std::min({level, observation.max_level, 1.0});
    } else if (shards_[shard].heaviest_loads[direction] <= min_oversized_load) {
      total_level += level;
      ++count;
    }
  }
  return count > 0 ? total_level / count : 1;
}

bool MovePlanner::is_heavy(PartitionId id) const {
  return get_load(id) > kMaxLightLoad || is_dominant(id);
}

bool MovePlanner::is_stable(PartitionId id) const {
  const PartitionInfo& partition = partitions_[id];
  return partition.state == PartitionState::kActive && partition.holders.size() == 2 && !is_frozen_[id] &&
         std::ranges::all_of(partition.holders,
                             [this](const Holder& holder) { return is_complete(holder) && view_.is_healthy(holder); });
}

/// A swap copies nothing, so it always has the larger budget. The smaller budget admits at least two partitions.
bool MovePlanner::has_budget(ShardId shard, LoadDirection direction, bool is_urgent) {
  const double share = is_urgent || direction == kTransmit ? kLoadControl.urgent_move_budget : kLoadControl.move_budget;
  return shards_[shard].moved_loads[direction] <
         std::max(share * layout_.get_full_load(direction), 2 * share / kLoadControl.move_budget);
}

bool MovePlanner::may_become_backup(PartitionId id, ShardId target) const {
  const ShardId primary = partitions_[id].holders[0].shard;
  const ShardId backup = partitions_[id].holders[1].shard;
  return !view_.is_same_host(target.node, primary.node) && !view_.is_same_host(target.node, backup.node) &&
         !view_.is_pair_stalled(primary.node, target.node) && layout_.has_room(backup, target) &&
         (!view_.is_same_zone(primary.node, target.node) || view_.is_same_zone(primary.node, backup.node));
}

void MovePlanner::move_misplaced_partitions() {
  const bool separates_zones = has_several_zones(view_);
  for (size_t id = 0; id < partitions_.size(); ++id) {
    if (!is_stable(id)) {
      continue;
    }
    const ShardId primary = partitions_[id].holders[0].shard;
    const ShardId backup = partitions_[id].holders[1].shard;
    if (!view_.is_eligible(backup.node)) {
      replace_draining_backup(id);
    } else if (separates_zones && view_.is_same_zone(primary.node, backup.node) &&
               has_budget(backup, kReceive, false)) {
      const auto target = layout_.choose_backup(partitions_[id].holders, [&](ShardId shard) {
        return !view_.is_same_zone(primary.node, shard.node) && may_become_backup(id, shard) &&
               has_budget(shard, kReceive, false);
      });
      if (target) {
        move_backup(id, *target);
      }
    }
  }
  for (size_t id = 0; id < partitions_.size(); ++id) {
    if (is_stable(id) && !view_.is_eligible(partitions_[id].holders[0].shard.node) &&
        view_.is_eligible(partitions_[id].holders[1].shard.node)) {
      drain_primary(id);
    }
  }
}

void MovePlanner::replace_draining_backup(PartitionId id) {
  const auto has_receive_budget = [this](ShardId shard) { return has_budget(shard, kReceive, true); };
  if (has_receive_budget(partitions_[id].holders[1].shard)) {
    if (const auto target = layout_.choose_backup(partitions_[id].holders, has_receive_budget)) {
      move_backup(id, *target);
    }
  }
}

/// A primary can only pass to its backup. Beside an empty node, as in a rolling restart, one shard may be the backup of
/// all. So beyond its share a shard takes them only as fast as they get new backups, to which it passes them on.
void MovePlanner::drain_primary(PartitionId id) {
  const ShardId primary = partitions_[id].holders[0].shard;
  const ShardId backup = partitions_[id].holders[1].shard;
  if (layout_.get_level(backup, kTransmit, get_load(id)) <= 1 + kLoadControl.imbalance_tolerance) {
    if (has_budget(primary, kTransmit, true) || has_budget(backup, kTransmit, true)) {
      swap_holders(id);
    }
  } else if (has_budget(backup, kTransmit, true) && has_budget(primary, kReceive, true)) {
    swap_holders(id);
    replace_draining_backup(id);
  }
}

void MovePlanner::relieve_full_shards() {
  const std::map<PartitionId, int64_t> sizes = view_.collect_blocked_sizes();
  std::map<ShardId, int64_t> added_bytes;
  const auto is_full = [&](ShardId shard) {
    return view_.get_report(shard).used_fraction >= 1 && view_.predict_used_fraction(shard, added_bytes[shard]) >= 1;
  };
  const auto count_move = [&](const Holders& holders, int64_t size) {
    added_bytes[holders[1].shard] -= size;
    added_bytes[holders[2].shard] += size;
  };
  for (const auto& [id, size] : sizes) {
    if (id < partitions_.size() && partitions_[id].holders.size() > 2) {
      count_move(partitions_[id].holders, size);
    }
  }
  for (const auto& [id, size] : sizes) {
    if (id >= partitions_.size() || size == 0 || !is_stable(id)) {
      continue;
    }
    const Holders& holders = partitions_[id].holders;
    const ShardId source = holders[is_full(holders[1].shard) ? 1 : 0].shard;
    // A shard that is full of this partition alone would only pass that on.
    if (!is_full(source) || layout_.get_usage(source).copy_count < 2 || !has_budget(source, kReceive, true)) {
      continue;
    }
    const auto target = layout_.choose_backup(holders, [&, size = size](ShardId shard) {
      return view_.predict_used_fraction(shard, added_bytes[shard] + size) < 1 && has_budget(shard, kReceive, true);
    });
    if (target) {
      if (holders[0].shard == source) {
        swap_holders(id);
      }
      move_backup(id, *target);
      count_move(holders, size);
    }
  }
}

void MovePlanner::replace_candidate(PartitionId id, std::vector<NodeId>& replaced_nodes) {
  PartitionInfo& partition = partitions_[id];
  const std::span recent_nodes = std::span(replaced_nodes).last(std::min(replaced_nodes.size(), kMaxReplacedNodeCount));
  const StandbyPlanner standby_planner(view_);
  // Any shard will do, because the neighbors may all be slow, or have heavy partitions themselves.
  const auto get_cost = [&](ShardId shard) {
    return std::tuple(shards_[shard].heavy_loads[kReceive] >= get_load(id) / 2,
                      layout_.get_distance(partition.holders[0].shard, shard) > 2 * Layout::kFollowerDistance,
                      view_.observations[shard.node].mean_delay);
  };
  std::optional<ShardId> target;
  for (const ShardId shard : layout_.get_eligible_shards()) {
    if (std::ranges::count(recent_nodes, shard.node) == 0 && view_.may_take_load(shard) &&
        shards_[shard].heavy_loads[kTransmit] < get_load(id) / 2 && (!target || get_cost(shard) < get_cost(*target)) &&
        (partition.standbys.empty() ? may_become_backup(id, shard)
                                    : standby_planner.may_replace_standby(partition, shard.node))) {
      target = shard;
    }
  }
  if (partition.standbys.empty()) {
    // Two holders hand nothing over, so the controller exchanges them, and replaces the backup, in turn.
    const bool replaces_backup = target && replaced_nodes.size() % 2 == 1;
    replaced_nodes.push_back(partition.holders[replaces_backup ? 1 : 0].shard.node);
    return replaces_backup ? move_backup(id, *target) : swap_holders(id);
  }
  replaced_nodes.push_back(partition.standbys[0].shard.node);
  if (target) {
    const PartitionInfo before = partition;
    partition.standbys[0] = view_.make_holder(*target, HolderState::kBackfilling);
    finish_holder_change(before, partition);
    shards_[*target].heavy_loads[kReceive] += get_load(id);
    is_frozen_[id] = has_moved_ = true;
  }
}

void MovePlanner::move_for_load(LoadDirection direction, const std::map<ShardId, Goal>& goals) {
  for (const ShardId shard : layout_.get_eligible_shards()) {
    shards_[shard].goal = goals.contains(shard) ? goals.at(shard) : Goal{};
  }
  std::vector<PartitionId> ids(partitions_.size());
  std::iota(ids.begin(), ids.end(), 0);
  // Neighboring partitions have the same primary, which must not become the only one that a new shard follows.
  std::ranges::sort(ids, std::greater{}, [this](PartitionId id) { return std::pair(get_load(id), mix_bits(id)); });
  // A swap copies nothing, so every heavy partition is tried for one before any gets a new backup.
  for (size_t index = 0; direction == kTransmit && index < ids.size() && is_heavy(ids[index]); ++index) {
    is_frozen_[ids[index]] = is_frozen_[ids[index]] || (is_stable(ids[index]) && try_swap_for_load(ids[index]));
  }
  for (const PartitionId id : ids) {
    if (is_stable(id) && (direction == kReceive || (!try_swap_for_load(id) && is_heavy(id)))) {
      try_move_backup_for_load(id, direction);
    }
  }
}

std::optional<MovePriority> MovePlanner::judge_move(PartitionId id, LoadDirection direction, ShardId source,
                                                    ShardId target) {
  const Shard& from = shards_[source];
  const Shard& to = shards_[target];
  const double source_level = layout_.get_level(source, direction);
  const double excess = source_level - from.goal.max_level;
  const bool attracts = layout_.get_level(target, direction) < to.goal.min_level &&
                        (direction == kTransmit || source_level > to.goal.min_level - kMaxDonorDeficit);
  const MovePriority priority = std::max(excess > 0 ? from.goal.priority : MovePriority::kPlanned,
                                         attracts ? to.goal.priority : MovePriority::kPlanned);
  if ((excess <= 0 && !attracts) ||
      !(budget_.permits(priority) || (is_heavy(id) && priority == MovePriority::kUrgent)) ||
      !view_.may_take_load(target) || !has_budget(target, direction, excess > 0) ||
      // Swaps are spread over many targets, whose budgets limit them.
      ((direction == kReceive || excess <= 0) && !has_budget(source, direction, excess > 0))) {
    return std::nullopt;
  }
  // It fills any shard, and may get slower paths there. If it lags, its holders find faster ones without a backfill.
  if (get_load(id) > get_min_oversized_load(layout_) && !partitions_[id].standbys.empty() &&
      from.heavy_loads[direction] < kMinSeparationGain * get_load(id)) {
    return std::nullopt;
  }
  if (source_level > view_.observations[source.node].max_level) {
    return get_load(id) >= kLoadControl.min_move_load * from.goal.max_level ? std::optional(priority) : std::nullopt;
  }
  const bool is_source_congested = is_congested(source, direction);
  const LogReport& report = view_.get_report(source);
  const double max_utilization =
      std::clamp<double>(is_source_congested ? 1 : report.cpu_utilization, kBusyCpuUtilization, kMaxCpuUtilization);
  if ((is_pinned_[id] && !is_source_congested) || view_.get_report(target).cpu_utilization > max_utilization) {
    return std::nullopt;
  }
  // The margin keeps an error in the partition's load from moving it back.
  const double increase = get_load(id) / layout_.get_full_load(direction);
  const double margin = std::min(increase, kLoadControl.imbalance_tolerance);
  const bool lowers_maximum = layout_.get_level(target, direction) + increase + margin < source_level;
  if (!is_heavy(id)) {
    // Light partitions wait for the move of a heavy one, unless they are late.
    const bool is_useful = lowers_maximum && get_load(id) >= kLoadControl.min_move_load &&
                           (is_source_congested || !from.is_moving_heavy_partition);
    return is_useful ? std::optional(priority) : std::nullopt;
  }
  // Until a new backup is complete, the primary sends each byte three times, and the backfill too. A large partition
  // would lag for seconds, whereas a shard can receive two of them, just as it can transmit one.
  if (direction == kReceive && get_load(id) > layout_.get_full_load(kTransmit) / 2 &&
      from.heavy_loads[kReceive] < kMaxReceivedHeavyCount * from.heaviest_loads[kReceive] &&
      report.cpu_utilization < kBusyCpuUtilization && report.write_delay < kLoadControl.target_delay) {
    return std::nullopt;
  }
  // If light partitions cannot remove the excess, the target may exceed the source until it has shed its own.
  const double heavy_level = get_heavy_level(source, direction);
  const bool is_useful = get_heavy_level(target, direction) + kMinSeparationGain * increase < heavy_level &&
                         (lowers_maximum ? attracts || excess > kMinExcessForHeavyMove
                                         : excess > 0 && heavy_level > kMaxHeavyFraction * from.goal.max_level);
  return is_useful ? std::optional(priority) : std::nullopt;
}

bool MovePlanner::try_swap_for_load(PartitionId id) {
  const Holders& holders = partitions_[id].holders;
  const std::optional<MovePriority> priority = judge_move(id, kTransmit, holders[0].shard, holders[1].shard);
  if (priority) {
    charge_budget(id, kTransmit, *priority);
    swap_holders(id);
  }
  return priority.has_value();
}

void MovePlanner::try_move_backup_for_load(PartitionId id, LoadDirection direction) {
  const ShardId primary = partitions_[id].holders[0].shard;
  const ShardId source = partitions_[id].holders[direction == kTransmit ? 0 : 1].shard;
  const std::optional<ShardId> target = layout_.choose_neighbor(primary, [&](ShardId shard) -> double {
    if (!judge_move(id, direction, source, shard) || !may_become_backup(id, shard) ||
        (is_heavy(id) && (shards_[source].is_moving_heavy_partition || shards_[shard].is_moving_heavy_partition))) {
      return INFINITY;
    }
    return is_heavy(id) ? shards_[shard].heavy_loads[kReceive] : layout_.get_level(shard, kReceive);
  });
  if (target) {
    charge_budget(id, kReceive, judge_move(id, direction, source, *target).value());
    move_backup(id, *target);
  }
}

void MovePlanner::charge_budget(PartitionId id, LoadDirection direction, MovePriority priority) {
  // A heavy partition must not exhaust the budget, because the light ones beside it may have to move next.
  budget_.charge(priority, (direction == kTransmit ? 1 : kBackfillCost) * std::min(get_load(id), kMaxLightLoad) /
                               static_cast<double>(partitions_.size()));
}

void MovePlanner::swap_holders(PartitionId id) {
  PartitionInfo& partition = partitions_[id];
  record_move(id, kTransmit, partition.holders[0].shard, partition.holders[1].shard);
  layout_.remove(partition, get_load(id));
  const PartitionInfo before = partition;
  std::swap(partition.holders[0], partition.holders[1]);
  finish_holder_change(before, partition);
  layout_.add(partition, get_load(id));
}

void MovePlanner::move_backup(PartitionId id, ShardId target) {
  PartitionInfo& partition = partitions_[id];
  record_move(id, kReceive, partition.holders[1].shard, target);
  Shard& primary = shards_[partition.holders[0].shard];
  primary.is_moving |= is_heavy(id);
  primary.is_moving_heavy_partition |= is_heavy(id);
  layout_.remove(partition, get_load(id));
  start_backup_move(view_, partition, target);
  layout_.add(partition, get_load(id));
}

void MovePlanner::record_move(PartitionId id, LoadDirection direction, ShardId source, ShardId target) {
  for (const auto& [shard, sign] : {std::pair(source, -1), std::pair(target, 1)}) {
    Shard& state = shards_[shard];
    state.moved_loads[direction] += std::max(get_load(id), kLoadControl.min_move_load);
    state.heavy_loads[direction] += is_heavy(id) ? sign * get_load(id) : 0;
    state.is_moving = true;
    state.is_moving_heavy_partition |= is_heavy(id) && direction == kReceive;
  }
  spdlog::debug("the {} of {} partition {} with load {:.1f} moves from node {} to node {}",
                direction == kTransmit ? "primary" : "backup", view_.role, id, get_load(id),
                view_.nodes[source.node].name, view_.nodes[target.node].name);
  has_moved_ = true;
}

}  // namespace eagerpipe
