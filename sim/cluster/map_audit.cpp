#include "sim/cluster/map_audit.h"

#include <algorithm>

namespace eagerpipe::sim {

std::string describe_partition(const ClusterMap& map, const PartitionInfo& partition) {
  constexpr std::array kPartitionStates{"active", "waiting", "lost"};
  constexpr std::array kHolderStates{"complete", "unverified", "backfilling"};
  std::string text =
      fmt::format("epoch {} {}", partition.epoch, kPartitionStates.at(static_cast<size_t>(partition.state)));
  for (const Holder& holder : partition.holders) {
    text += fmt::format(", {}/{} {}", map.nodes[holder.shard.node].name, holder.shard.index,
                        kHolderStates.at(static_cast<size_t>(holder.state)));
  }
  for (const Holder& holder : partition.standbys) {
    text += fmt::format(", {}/{} standby", map.nodes[holder.shard.node].name, holder.shard.index);
  }
  for (const RetiredHolder& holder : partition.retired_holders) {
    text += fmt::format(", {}/{} retired after {}", map.nodes[holder.shard.node].name, holder.shard.index,
                        holder.last_term);
  }
  return fmt::format("{}{}; history {}", text, partition.is_restoring ? ", restoring" : "", partition.history);
}

void MapAudit::record_stored_map(const ClusterMap& map, TimePoint now) {
  if (map.version <= map_.version) {
    violations_.report_violation("I6", fmt::format("map version {} follows version {}", map.version, map_.version));
  }
  for (size_t partition = 0; partition < map_.ingress_partitions.size(); ++partition) {
    check_partition(map, kIngressRole, partition, now);
    check_partition(map, kSinkRole, partition, now);
  }
  map_ = map;
  check_consumers();
}

void MapAudit::record_created_consumer(const std::string& name) {
  consumer_names_.push_back(name);
  check_consumers();
}

void MapAudit::check_consumers() {
  for (const std::string& name : consumer_names_) {
    if (std::ranges::count(map_.consumers, name, &ConsumerInfo::name) == 0) {
      violations_.report_violation(
          "I15", fmt::format("map version {} lacks consumer {}, whose creation succeeded", map_.version, name));
    }
  }
}

std::optional<TimePoint> MapAudit::get_loss_time(PartitionId partition) const {
  const auto time = loss_times_.find(partition);
  return time == loss_times_.end() ? std::nullopt : std::optional(time->second);
}

void MapAudit::check_partition(const ClusterMap& map, std::string_view role, PartitionId id, TimePoint now) {
  const PartitionInfo& before = get_partitions(map_, role)[id];
  const PartitionInfo& after = get_partitions(map, role)[id];
  if (after != before && spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("map: {} partition {}: {}", role, id, describe_partition(map, after));
  }
  const auto report = [&](std::string_view property, std::string_view problem) {
    violations_.report_violation(property,
                                 fmt::format("in map version {}, {} partition {} {}", map.version, role, id, problem));
  };
  const auto is_same_process = [](const Holder& first, const Holder& second) {
    return first.shard == second.shard && first.incarnation == second.incarnation;
  };
  std::set<NodeId> nodes;
  for (const Holder& holder : after.list_holders()) {
    if (map.nodes[holder.shard.node].role != role || !nodes.insert(holder.shard.node).second) {
      report("P1", "has a holder of another role, or two on one node");
    }
  }
  if (after.epoch < before.epoch ||
      (after.epoch == before.epoch &&
       !std::ranges::equal(before.list_holders(), after.list_holders(), is_same_process))) {
    report("I6", "changes without a new epoch");
  }
  if (after.state == PartitionState::kActive &&
      (after.holders.size() < 2 || after.holders[0].state != HolderState::kComplete)) {
    report("I7", "is active without a backup, or with a primary that is not complete");
  }
  if (after.state == PartitionState::kLost || before.state == PartitionState::kLost ||
      after.history != before.history) {
    if (!roles_beyond_budget_.contains(role)) {
      report("P1", "is lost within the failure budget");
    }
    lost_partitions_.emplace(role, id);
    loss_times_[id] = now;
  }
}

}  // namespace eagerpipe::sim
