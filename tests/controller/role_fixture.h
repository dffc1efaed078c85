#pragma once

#include <algorithm>
#include <map>
#include <set>

#include <gtest/gtest.h>

#include "controller/partition_balancer.h"
#include "controller/partition_repair.h"

namespace eagerpipe {

/// The nodes, partitions and reports of one role, for the placement functions.
class RoleFixture : public testing::Test {
 protected:
  NodeId add_node(size_t shard_count = 1, const std::string& zone = "") {
    nodes.push_back({.name = "node-" + std::to_string(nodes.size()),
                     .role = role,
                     .zone = zone,
                     .incarnation = next_incarnation++,
                     .state = NodeState::kUp,
                     .shards = std::vector<Endpoint>(shard_count)});
    reports.emplace_back(shard_count);
    return nodes.size() - 1;
  }

  void start(size_t node_count, size_t partition_count, size_t shard_count = 1) {
    while (nodes.size() < node_count) {
      add_node(shard_count);
    }
    partitions.resize(partition_count);
    ASSERT_TRUE(assign_partitions(make_view(), partitions));
  }

  RoleView make_view() const {
    RoleView view{role,          nodes,        std::vector<NodeObservation>(nodes.size()), &load, congested_shards,
                  stalled_pairs, is_overloaded};
    view.holder_count = holder_count;
    view.is_planning_round = is_planning_round;
    view.backlogged_partitions = backlogged_partitions;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (nodes[node].is_running()) {
        view.observations[node] = {reports[node], !unconfirmed_nodes.contains(node), impaired_nodes.contains(node)};
        view.observations[node].mean_delay = mean_delays.contains(node) ? mean_delays.at(node) : 0s;
        if (max_levels.contains(node)) {
          view.observations[node].is_avoided = true;
          view.observations[node].max_level = max_levels.at(node);
        }
      }
    }
    return view;
  }

  void stop_node(NodeId node) { nodes[node].state = NodeState::kDown; }

  void restart_node(NodeId node) {
    nodes[node].state = NodeState::kUp;
    nodes[node].incarnation = next_incarnation++;
    reports[node].assign(reports[node].size(), {});
  }

  /// Also checks that new holders or a new primary come with a new epoch.
  template <class Step>
  bool run_step(Step step) {
    const std::vector<PartitionInfo> before = partitions;
    const bool is_changed = step();
    EXPECT_EQ(is_changed, before != partitions);
    for (size_t id = 0; id < partitions.size(); ++id) {
      const auto is_same = [](const Holder& first, const Holder& second) {
        return first.shard == second.shard && first.incarnation == second.incarnation;
      };
      if (!std::ranges::equal(before[id].list_holders(), partitions[id].list_holders(), is_same) ||
          before[id].get_primary() != partitions[id].get_primary()) {
        EXPECT_GT(partitions[id].epoch, before[id].epoch);
      }
    }
    return is_changed;
  }

  bool repair() {
    return run_step([this] { return repair_partitions(make_view(), partitions); });
  }

  bool balance() {
    return run_step([this] { return balancer.run_round(make_view(), partitions); });
  }

  void report_followers_synchronized() {
    for (size_t id = 0; id < partitions.size(); ++id) {
      const ShardId primary = partitions[id].get_primary();
      for (const Holder& holder : partitions[id].holders) {
        if (primary.is_valid() && holder.shard != primary &&
            (holder.state != HolderState::kComplete || !partitions[id].retired_holders.empty())) {
          reports[primary.node][primary.index].synchronized_followers.push_back(
              {static_cast<PartitionId>(id), partitions[id].epoch, holder.shard});
        }
      }
    }
  }

  /// Runs the leader's rounds, with instant backfill, until 20 in a row change nothing. Returns the number before
  /// those.
  size_t run_until_stable() {
    size_t active_round_count = 0;
    for (size_t round_count = 1; round_count < 1000; ++round_count) {
      report_followers_synchronized();
      bool is_changed = repair();
      is_changed |= balance();
      for (auto& node_reports : reports) {
        node_reports.assign(node_reports.size(), {});
      }
      active_round_count = is_changed ? round_count : active_round_count;
      if (round_count == active_round_count + 20) {
        return active_round_count;
      }
    }
    ADD_FAILURE() << "the moves do not stop";
    return SIZE_MAX;
  }

  /// Sums `get_weight(partition id)` per node over the first `max_count` holders.
  template <class Weight>
  std::vector<double> sum_by_node(size_t max_count, Weight get_weight) const {
    std::vector<double> sums(nodes.size());
    for (size_t id = 0; id < partitions.size(); ++id) {
      for (size_t index = 0; index < std::min(max_count, partitions[id].holders.size()); ++index) {
        sums[partitions[id].holders[index].shard.node] += get_weight(id);
      }
    }
    return sums;
  }

  std::vector<double> count_primaries() const {
    return sum_by_node(1, [](size_t /*id*/) { return 1; });
  }

  std::vector<double> count_copies() const {
    return sum_by_node(3, [](size_t /*id*/) { return 1; });
  }

  std::vector<NodeInfo> nodes;
  std::vector<PartitionInfo> partitions;
  std::vector<std::vector<LogReport>> reports;
  RoleLoad load;
  PartitionBalancer balancer;
  /// Of the avoided nodes.
  std::map<NodeId, double> max_levels;
  std::map<NodeId, Duration> mean_delays;
  std::set<ShardId> congested_shards;
  std::set<NodePair> stalled_pairs;
  std::string role = "ingress";
  bool is_overloaded = false;
  bool is_planning_round = true;
  std::set<PartitionId> backlogged_partitions;
  std::set<NodeId> unconfirmed_nodes;
  std::set<NodeId> impaired_nodes;
  uint64_t next_incarnation = 1;
  size_t holder_count = 3;
};

}  // namespace eagerpipe
