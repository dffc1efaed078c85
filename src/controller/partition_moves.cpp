#include "controller/partition_moves.h"

#include <algorithm>
#include <numeric>
#include <set>

#include <spdlog/spdlog.h>

#include "base/load_control.h"
#include "controller/holder_changes.h"
#include "controller/standby_planner.h"

namespace eagerpipe {
namespace {

/// In multiples of the mean partition's load.
constexpr double kMaxLightLoad = 8;
/// The excess of a shard's level for which a heavy partition moves. Its move delays a stream that always has a chunk in
/// flight, so light ones remove a smaller excess.
constexpr double kMinExcessForHeavyMove = 0.12;
/// A shard that is busier than the first value takes load only from a busier or congested one, and above the second
/// only from one with a lowered weight.
constexpr double kBusyCpuUtilization = 0.5;
constexpr double kMaxCpuUtilization = 0.85;
/// What a backfill costs, relative to the replay of a new primary through all stages.
constexpr double kBackfillCost = 1.0 / 3;
/// One heavy partition must not exhaust the budget, because the light ones beside it may have to move next.
constexpr double kMaxMoveCost = 0.01;
/// A node that a lagging partition has left earlier than this many others is tried again.
constexpr size_t kMaxReplacedNodeCount = 4;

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

MovePlanner::MovePlanner(const RoleView& view, std::vector<PartitionInfo>& partitions)
    : view_(view), partitions_(partitions), layout_(view, partitions) {
  std::vector<PartitionId> ids(partitions.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, std::greater{}, [this](PartitionId id) { return get_load(id); });
  for (const PartitionId id : ids) {
    const Holders& holders = partitions[id].holders;
    Shard& primary = shards_[holders.front().shard];
    Shard& backup = shards_[holders.back().shard];
    for (double* max_load :
         {&primary.max_loads[kTransmit], &primary.max_loads[kReceive], &backup.max_loads[kReceive]}) {
      *max_load = std::max(*max_load, get_load(id));
    }
    if (is_heavy(id)) {
      primary.heavy_loads[kTransmit] += get_load(id);
      primary.heavy_loads[kReceive] += get_load(id);
      backup.heavy_loads[kReceive] += get_load(id);
    }
    if (is_stable(id)) {
      primary.partitions[kTransmit].push_back(id);
      backup.partitions[kReceive].push_back(id);
    } else if (partitions[id].state == PartitionState::kActive) {
      for (const Holder& holder : holders) {
        Shard& shard = shards_[holder.shard];
        shard.moved_loads[kReceive] += &shard == &primary ? 0 : std::max(get_load(id), kLoadControl.min_move_load);
        shard.is_moving = true;
        shard.is_moving_heavy_partition |= is_heavy(id);
      }
    }
  }
}

double MovePlanner::compute_reachable_level(LoadDirection direction) {
  const auto get_min_level = [&](ShardId shard) {
    return layout_.compute_level(shard, direction, shards_[shard].max_loads[direction]);
  };
  std::vector<ShardId> shards = layout_.get_eligible_shards();
  std::ranges::stable_sort(shards, std::greater{}, get_min_level);
  double level = 1;
  double weight_sum = view_.sum_weights();
  for (size_t index = 0; index + 1 < shards.size() && get_min_level(shards[index]) > level; ++index) {
    weight_sum -= view_.get_weight(shards[index]);
    level -= (get_min_level(shards[index]) - level) * view_.get_weight(shards[index]) / weight_sum;
  }
  return level;
}

bool MovePlanner::is_heavy(PartitionId id) const {
  return get_load(id) > kMaxLightLoad || is_dominant(id);
}

bool MovePlanner::is_dominant(PartitionId id) const {
  return get_load(id) > kLoadControl.urgent_move_budget * layout_.get_full_load(kTransmit);
}

bool MovePlanner::is_stable(PartitionId id) const {
  const PartitionInfo& partition = partitions_[id];
  return partition.state == PartitionState::kActive && partition.holders.size() == 2 &&
         !frozen_partitions_.contains(id) && std::ranges::all_of(partition.holders, [this](const Holder& holder) {
           return is_complete(holder) && view_.is_healthy(holder);
         });
}

/// A swap copies nothing, so it always has the larger budget. The smaller budget admits at least two partitions.
bool MovePlanner::has_budget(ShardId shard, LoadDirection direction, bool is_urgent) {
  const double share = is_urgent || direction == kTransmit ? kLoadControl.urgent_move_budget : kLoadControl.move_budget;
  return budget_ > 0 && shards_[shard].moved_loads[direction] <
                            std::max(share * layout_.get_full_load(direction), 2 * share / kLoadControl.move_budget);
}

bool MovePlanner::may_take_load(ShardId shard, LoadDirection direction, bool is_urgent) {
  return view_.is_eligible(shard.node) && !view_.congested_shards.contains(shard) &&
         has_budget(shard, direction, is_urgent);
}

bool MovePlanner::may_become_backup(PartitionId id, ShardId target, bool is_urgent) {
  const ShardId primary = partitions_[id].holders[0].shard;
  const ShardId backup = partitions_[id].holders[1].shard;
  return !view_.is_same_host(target.node, primary.node) && !view_.is_same_host(target.node, backup.node) &&
         may_take_load(target, kReceive, is_urgent) &&
         view_.get_pair_state(primary.node, target.node) == PairState::kHealthy && layout_.has_room(backup, target) &&
         (!view_.is_same_zone(primary.node, target.node) || view_.is_same_zone(primary.node, backup.node));
}

bool MovePlanner::is_better_target(ShardId source, ShardId target) {
  const double utilization = view_.get_cpu_utilization(target);
  const bool is_less_busy = utilization <= std::max(view_.get_cpu_utilization(source), kBusyCpuUtilization);
  return view_.get_weight(source) < 1 ||
         (utilization < kMaxCpuUtilization && (view_.is_slow(source) || (is_less_busy && !shards_[target].is_avoided)));
}

/// A more distant holder would need new links to its peers in every role.
bool MovePlanner::is_near(ShardId primary, ShardId target) const {
  const auto& followers = layout_.get_usage(primary).follower_counts;
  const size_t max_distance = Layout::kFollowerDistance * (followers.size() < 2 * Layout::kFollowerDistance ? 2 : 1);
  return layout_.get_distance(primary, target) <= max_distance || followers.contains(target);
}

/// The margin keeps an error in the partition's load from moving it back. No such move undoes a separation of heavy
/// partitions.
bool MovePlanner::lowers_maximum(PartitionId id, LoadDirection direction, ShardId source, ShardId target) {
  const double increase = layout_.compute_level(target, direction, get_load(id));
  const double margin = std::min(increase, kLoadControl.imbalance_tolerance);
  return get_load(id) >= kLoadControl.min_move_load * view_.get_weight(source) && is_better_target(source, target) &&
         layout_.get_level(target, direction) + increase + margin < layout_.get_level(source, direction) &&
         (!is_heavy(id) || separates_heavy_partitions(id, direction, source, target));
}

bool MovePlanner::separates_heavy_partitions(PartitionId id, LoadDirection direction, ShardId source, ShardId target) {
  return is_better_target(source, target) &&
         layout_.compute_level(target, direction, shards_[target].heavy_loads[direction] + get_load(id)) +
                 kLoadControl.imbalance_tolerance <
             layout_.compute_level(source, direction, shards_[source].heavy_loads[direction]);
}

void MovePlanner::move_misplaced_partitions() {
  const bool separates_zones = has_several_zones(view_);
  std::vector<PartitionId> draining_primaries;
  for (size_t id = 0; id < partitions_.size(); ++id) {
    if (!is_stable(id)) {
      continue;
    }
    const ShardId primary = partitions_[id].holders[0].shard;
    const ShardId backup = partitions_[id].holders[1].shard;
    const bool is_draining = !view_.is_eligible(backup.node);
    const bool is_urgent = view_.get_pair_state(primary.node, backup.node) != PairState::kHealthy;
    if (!is_draining && !view_.is_eligible(primary.node)) {
      draining_primaries.push_back(id);
    } else if (is_draining) {
      replace_draining_backup(id);
    } else if ((is_urgent || (separates_zones && view_.is_same_zone(primary.node, backup.node))) &&
               has_budget(backup, kReceive, is_urgent)) {
      const auto target = layout_.choose_backup(partitions_[id].holders, get_load(id), [&](ShardId shard) {
        return (is_urgent || !view_.is_same_zone(primary.node, shard.node)) && may_become_backup(id, shard, is_urgent);
      });
      if (target) {
        move_backup(id, *target);
      }
    }
  }
  drain_primaries(draining_primaries);
}

void MovePlanner::replace_draining_backup(PartitionId id) {
  const auto has_receive_budget = [this](ShardId shard) { return has_budget(shard, kReceive, true); };
  if (has_receive_budget(partitions_[id].holders[1].shard)) {
    if (const auto target = layout_.choose_backup(partitions_[id].holders, get_load(id), has_receive_budget)) {
      move_backup(id, *target);
    }
  }
}

/// A primary can only pass to its backup. Beside an empty node, as in a rolling restart, one shard may be the backup of
/// all. So beyond its share a shard takes them only as fast as they get new backups, to which it passes them on.
void MovePlanner::drain_primaries(std::span<const PartitionId> ids) {
  const auto exceeds_share = [this](ShardId shard, double added_load) {
    return layout_.get_level(shard, kTransmit) + layout_.compute_level(shard, kTransmit, added_load) >
           1 + kLoadControl.imbalance_tolerance;
  };
  std::set<ShardId> reviewed_shards;
  for (const PartitionId id : ids) {
    const ShardId primary = partitions_[id].holders[0].shard;
    const ShardId backup = partitions_[id].holders[1].shard;
    if (reviewed_shards.insert(backup).second && exceeds_share(backup, 0)) {
      shed_load(backup, kTransmit, 1);
    }
    if (!exceeds_share(backup, get_load(id))) {
      if (has_budget(primary, kTransmit, true) || has_budget(backup, kTransmit, true)) {
        swap_holders(id);
      }
    } else if (has_budget(backup, kTransmit, true) && has_budget(primary, kReceive, true)) {
      swap_holders(id);
      replace_draining_backup(id);
    }
  }
}

void MovePlanner::relieve_full_shards() {
  const std::map<PartitionId, int64_t> sizes = view_.collect_blocked_sizes();
  std::map<ShardId, int64_t> added_bytes;
  const auto is_full = [&](ShardId shard) {
    return view_.get_used_fraction(shard) >= 1 && view_.predict_used_fraction(shard, added_bytes[shard]) >= 1;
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
    const auto target = layout_.choose_backup(holders, get_load(id), [&, size = size](ShardId shard) {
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

/// The target may exceed `level` afterwards, until it has shed light partitions in its turn.
void MovePlanner::separate_heavy_partitions(ShardId source, LoadDirection direction, double level) {
  const Shard& state = shards_[source];
  const auto may_move = [&](PartitionId id) {
    return is_heavy(id) && is_stable(id) && budget_ > 0 &&
           layout_.get_level(source, direction) > level + kMinExcessForHeavyMove;
  };
  for (const PartitionId id : direction == kTransmit ? state.partitions[direction] : std::vector<PartitionId>()) {
    const ShardId backup = partitions_[id].holders[1].shard;
    if (may_move(id) && separates_heavy_partitions(id, direction, source, backup) &&
        may_take_load(backup, direction, true)) {
      swap_holders(id);
    }
  }
  for (const PartitionId id : state.partitions[direction]) {
    const auto is_better = [&](ShardId shard) { return separates_heavy_partitions(id, direction, source, shard); };
    if (!may_move(id) || state.is_moving_heavy_partition) {
      continue;
    }
    // For kTransmit, a later round swaps with the new backup.
    if (const auto target = choose_heavy_backup(id, is_better)) {
      move_backup(id, *target);
    }
  }
}

std::optional<ShardId> MovePlanner::choose_heavy_backup(PartitionId id, absl::FunctionRef<bool(ShardId)> is_allowed) {
  std::optional<std::pair<double, ShardId>> best;
  for (const ShardId shard : layout_.get_eligible_shards()) {
    if (is_near(partitions_[id].holders[0].shard, shard) && !shards_[shard].is_moving_heavy_partition &&
        may_become_backup(id, shard, true) && is_allowed(shard)) {
      const std::pair candidate(
          layout_.compute_level(shard, kReceive, shards_[shard].heavy_loads[kReceive] + get_load(id)), shard);
      best = std::min(best.value_or(candidate), candidate);
    }
  }
  return best ? std::optional(best->second) : std::nullopt;
}

void MovePlanner::pin_partition(PartitionId id) {
  for (const LoadDirection direction : {kTransmit, kReceive}) {
    const ShardId shard =
        direction == kTransmit ? partitions_[id].holders.front().shard : partitions_[id].holders.back().shard;
    if (!view_.congested_shards.contains(shard) && view_.get_weight(shard) > 2 * kLoadControl.min_holder_weight) {
      std::erase(shards_[shard].partitions[direction], id);
    }
  }
}

void MovePlanner::replace_candidate(PartitionId id, std::vector<NodeId>& replaced_nodes) {
  PartitionInfo& partition = partitions_[id];
  const std::span recent_nodes = std::span(replaced_nodes).last(std::min(replaced_nodes.size(), kMaxReplacedNodeCount));
  const auto is_new = [&](ShardId shard) { return std::ranges::count(recent_nodes, shard.node) == 0; };
  if (partition.standbys.empty()) {
    // Two holders hand nothing over, so the controller exchanges them, and replaces the backup, in turn.
    const std::optional<ShardId> target =
        replaced_nodes.size() % 2 == 0 ? std::nullopt : choose_heavy_backup(id, is_new);
    replaced_nodes.push_back(partition.holders[target ? 1 : 0].shard.node);
    return target ? move_backup(id, *target) : swap_holders(id);
  }
  const StandbyPlanner standby_planner(view_);
  const std::optional<ShardId> target = layout_.choose_standby(partition.holders[0].shard, [&](ShardId shard) {
    return is_new(shard) && standby_planner.may_replace_standby(partition, shard.node) && !view_.is_slow(shard) &&
           shards_[shard].heavy_loads[kTransmit] < get_load(id) / 2;
  });
  replaced_nodes.push_back(partition.standbys[0].shard.node);
  if (target) {
    const PartitionInfo before = partition;
    partition.standbys[0] = view_.make_holder(*target, HolderState::kBackfilling);
    finish_holder_change(before, partition);
    frozen_partitions_.insert(id);
    has_moved_ = true;
  }
}

void MovePlanner::shed_load(ShardId source, LoadDirection direction, double level) {
  separate_heavy_partitions(source, direction, level);
  const bool is_urgent = view_.is_slow(source);
  if (!is_urgent && shards_[source].is_moving_heavy_partition &&
      layout_.get_level(source, direction) < level + 2 * kLoadControl.max_imbalance_tolerance) {
    return;
  }
  for (const PartitionId id : shards_[source].partitions[direction]) {
    // Swaps are spread over many targets, whose budgets limit them.
    if (layout_.get_level(source, direction) <= level ||
        !(direction == kTransmit ? budget_ > 0 : has_budget(source, direction, true))) {
      return;
    }
    if (!is_stable(id) || (is_heavy(id) && layout_.get_level(source, direction) <= level + kMinExcessForHeavyMove)) {
      continue;
    }
    const ShardId primary = partitions_[id].holders[0].shard;
    const ShardId backup = partitions_[id].holders[1].shard;
    if (direction == kTransmit) {
      if (may_take_load(backup, direction, is_urgent) && lowers_maximum(id, direction, source, backup)) {
        swap_holders(id);
      }
    } else if (const auto target = layout_.choose_backup(partitions_[id].holders, get_load(id), [&](ShardId shard) {
                 return is_near(primary, shard) && lowers_maximum(id, direction, source, shard) &&
                        may_become_backup(id, shard, true);
               })) {
      move_backup(id, *target);
    }
  }
}

void MovePlanner::attract_load(ShardId target, LoadDirection direction, double level) {
  // A primary can swap only with its backup. A copy comes from the nearest primaries, so that it needs few new links.
  std::vector<PartitionId> ids =
      direction == kTransmit ? shards_[target].partitions[kReceive] : std::vector<PartitionId>();
  for (const ShardId shard : layout_.get_eligible_shards()) {
    if (direction == kReceive && is_near(shard, target)) {
      std::ranges::copy(shards_[shard].partitions[kTransmit], std::back_inserter(ids));
    }
  }
  const auto get_source = [&](PartitionId id) { return partitions_[id].holders[direction == kTransmit ? 0 : 1].shard; };
  while (layout_.get_level(target, direction) < level && may_take_load(target, direction, false)) {
    std::erase_if(ids, [&](PartitionId id) {
      return !is_stable(id) || !lowers_maximum(id, direction, get_source(id), target) ||
             !has_budget(get_source(id), direction, false) ||
             (direction == kReceive && !may_become_backup(id, target, false));
    });
    if (ids.empty()) {
      return;
    }
    const PartitionId id = std::ranges::max(ids, {}, [&](PartitionId candidate) {
      return std::pair(is_heavy(candidate), layout_.get_level(get_source(candidate), direction));
    });
    direction == kTransmit ? swap_holders(id) : move_backup(id, target);
  }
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
  const double fraction = std::max(get_load(id), kLoadControl.min_move_load) / static_cast<double>(partitions_.size());
  budget_ -= (direction == kTransmit ? 1 : kBackfillCost) * std::min(fraction, kMaxMoveCost);
}

}  // namespace eagerpipe
