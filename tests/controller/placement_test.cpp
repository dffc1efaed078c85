#include <numeric>
#include <random>

#include <gmock/gmock.h>

#include "controller/layout.h"
#include "controller/load_tracker.h"
#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using testing::DoubleNear;
using testing::Each;

constexpr size_t kPartitionCount = 4096;

double compute_imbalance(const std::vector<double>& values) {
  return std::ranges::max(values) * values.size() / std::accumulate(values.begin(), values.end(), 0.0);
}

using PlacementTest = RoleFixture;

TEST_F(PlacementTest, NeedsTwoNodes) {
  add_node(8);
  partitions.resize(4);
  EXPECT_FALSE(assign_partitions(make_view(), partitions));
}

class PlacementSizeTest : public RoleFixture, public testing::WithParamInterface<std::pair<size_t, size_t>> {};

TEST_P(PlacementSizeTest, StartsBalancedAndAtRestWithFewFollowersPerShard) {
  start(GetParam().first, kPartitionCount, GetParam().second);
  EXPECT_LT(compute_imbalance(count_primaries()), 1.1);
  EXPECT_LT(compute_imbalance(count_copies()), 1.1);
  std::map<ShardId, std::set<ShardId>> followers;
  for (const PartitionInfo& partition : partitions) {
    ASSERT_NE(partition.holders[0].shard.node, partition.holders[1].shard.node);
    followers[partition.holders[0].shard].insert(partition.holders[1].shard);
  }
  for (const auto& [primary, shards] : followers) {
    EXPECT_LE(shards.size(), 2 * Layout::kFollowerDistance);
  }
  EXPECT_EQ(run_until_stable(), 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, PlacementSizeTest,
                         testing::Values(std::pair(2, 1), std::pair(3, 1), std::pair(3, 4), std::pair(5, 2),
                                         std::pair(24, 1), std::pair(60, 1), std::pair(60, 8), std::pair(300, 1),
                                         std::pair(300, 8)));

TEST_F(PlacementTest, GivesEachShardAFewRangesOfPartitions) {
  constexpr size_t kShardCount = 61;
  start(kShardCount, kPartitionCount);
  // Counts the peers that a shard would have in another role of 13 shards with one range each.
  std::map<ShardId, std::set<size_t>> peers;
  for (size_t id = 0; id < kPartitionCount; ++id) {
    peers[partitions[id].get_primary()].insert(id * 13 / kPartitionCount);
  }
  ASSERT_EQ(peers.size(), kShardCount);
  for (const auto& [shard, indexes] : peers) {
    EXPECT_LE(indexes.size(), 2U);
  }
}

TEST_F(PlacementTest, SpreadsAFailedNodeOverAllSurvivors) {
  start(2 * Layout::kFollowerDistance + 1, kPartitionCount);
  stop_node(nodes.size() - 1);
  repair();
  std::vector<double> primaries = count_primaries();
  std::vector<double> copies = count_copies();
  EXPECT_EQ(copies.back(), 0);
  primaries.pop_back();
  copies.pop_back();
  EXPECT_LT(compute_imbalance(primaries), 1.03);
  EXPECT_LT(compute_imbalance(copies), 1.03);
}

TEST_F(PlacementTest, NoSurvivorInheritsMuchOfAnyNodeWithMoreSurvivorsThanFollowers) {
  constexpr size_t kNodeCount = 20;
  start(kNodeCount, kPartitionCount);
  std::map<std::pair<ShardId, ShardId>, size_t> pair_counts;
  for (const PartitionInfo& partition : partitions) {
    ++pair_counts[{partition.holders[0].shard, partition.holders[1].shard}];
  }
  for (const auto& [pair, count] : pair_counts) {
    EXPECT_LT(count, 1.2 * kPartitionCount / kNodeCount / (2 * Layout::kFollowerDistance));
  }
}

TEST_F(PlacementTest, KeepsMostHoldersNearTheirFirstPrimaryThroughFailuresAndRestarts) {
  for (const size_t node_count : {60, 300}) {
    nodes.clear();
    reports.clear();
    partitions.clear();
    start(node_count, kPartitionCount);
    const std::vector<PartitionInfo> initial_partitions = partitions;
    for (const NodeId node : {7, 31, 44}) {
      stop_node(node);
      repair();
      run_until_stable();
      restart_node(node);
      run_until_stable();
    }
    const RoleView view = make_view();
    const Layout layout(view, partitions);
    size_t distant_count = 0;
    for (size_t id = 0; id < kPartitionCount; ++id) {
      distant_count += layout.get_distance(initial_partitions[id].get_primary(), partitions[id].get_primary()) >
                       4 * Layout::kFollowerDistance;
    }
    for (const ShardId shard : layout.get_eligible_shards()) {
      EXPECT_LE(layout.get_usage(shard).follower_counts.size(), 3 * Layout::kFollowerDistance);
    }
    EXPECT_LT(distant_count, kPartitionCount / 100);
  }
}

TEST_F(PlacementTest, SeparatesHoldersByZoneAlsoWhenAZoneAppearsLater) {
  for (int index = 0; index < 3; ++index) {
    add_node(1, "a");
  }
  start(3, 256);
  add_node(1, "b");
  add_node(1, "b");
  run_until_stable();
  for (const PartitionInfo& partition : partitions) {
    ASSERT_NE(nodes[partition.holders[0].shard.node].zone, nodes[partition.holders[1].shard.node].zone);
  }
}

TEST_F(PlacementTest, GivesAJoinedNodeItsShareGradually) {
  for (const size_t node_count : {2, 3, 24, 60}) {
    nodes.clear();
    reports.clear();
    partitions.clear();
    start(node_count, kPartitionCount);
    add_node();
    const double share = 2.0 * kPartitionCount / nodes.size();
    balance_partition_counts(make_view(), load, partitions);
    EXPECT_LE(count_copies().back(), share / 20);
    EXPECT_LT(run_until_stable(), 80);
    EXPECT_THAT(count_copies(), Each(DoubleNear(share, 0.1 * share)));
    EXPECT_THAT(count_primaries(), Each(DoubleNear(share / 2, 0.1 * share)));
  }
}

TEST_F(PlacementTest, DrainsANodeWithoutEverHavingFewerThanTwoCompleteCopies) {
  start(4, 512);
  nodes[1].state = NodeState::kDraining;
  for (int round = 0; round < 30; ++round) {
    balance_partition_counts(make_view(), load, partitions);
    for (const PartitionInfo& partition : partitions) {
      ASSERT_GE(std::ranges::count(partition.holders, HolderState::kComplete, &Holder::state), 2);
    }
    report_followers_synchronized();
    repair();
  }
  EXPECT_EQ(count_copies()[1], 0);
}

TEST_F(PlacementTest, BalancesBothDirectionsWithFortyElephantsOnTwentyFourNodes) {
  start(24, kPartitionCount);
  const std::vector<PartitionInfo> initial_partitions = partitions;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    partitions = initial_partitions;
    load = {std::vector<double>(kPartitionCount), 4200.0 / kPartitionCount};
    for (int elephant = 0; elephant < 40; ++elephant) {
      load.heavy_bytes_per_s[random() % kPartitionCount] += 43 + random() % 5;
    }
    EXPECT_LE(run_until_stable(), 10);
    const auto get_rate = [this](size_t id) { return load.heavy_bytes_per_s[id] + load.light_bytes_per_s; };
    EXPECT_LT(compute_imbalance(sum_by_node(1, get_rate)), 1.15) << seed;
    EXPECT_LT(compute_imbalance(sum_by_node(2, get_rate)), 1.15) << seed;
  }
}

TEST_F(PlacementTest, DoesNotMoveAStreamThatOverloadsAnyNode) {
  start(3, kPartitionCount);
  load.heavy_bytes_per_s[5] = 1e9;
  EXPECT_EQ(run_until_stable(), 0);
}

TEST_F(PlacementTest, CallsAPartitionHeavyOnlyUnderSustainedLoad) {
  start(3, 64);
  LoadTracker tracker;
  Duration now{};
  const auto sample = [&](uint64_t bytes_per_s, Duration duration) {
    reports[0][0] = {.heaviest_partitions = {{0, bytes_per_s}}, .primary_bytes_per_s = bytes_per_s};
    for (const Duration end = now + duration; now < end; now += 250ms) {
      load = tracker.update(make_view(), partitions, now);
    }
    return load.heavy_bytes_per_s[0];
  };
  EXPECT_EQ(sample(100'000, 10s), 0);
  EXPECT_EQ(sample(50'000'000, 1s), 0);
  EXPECT_NEAR(sample(50'000'000, 4s), 50e6, 1e6);
}

}  // namespace
}  // namespace eagerpipe
