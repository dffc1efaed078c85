// What the balancer does for a stream that lags.
#include <gmock/gmock.h>

#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

class LaggingPartitionsTest : public RoleFixture {
 protected:
  /// Partition 0 has one stream of half a shard's share.
  void start_with_heavy_stream() {
    start(8, 512);
    load.expected.assign(partitions.size(), 1 - 31.0 / 511);
    load.expected[0] = 32;
    run_until_stable();
  }

  /// Returns the successive lists of holders of partition 0.
  std::vector<Holders> run_for(Duration duration, PartitionLag lag) {
    std::vector<Holders> lists;
    for (; duration > 0s; duration -= kLoadControl.move_interval) {
      std::ranges::fill(reports, std::vector<LogReport>(1));
      reports[partitions[0].get_primary().node][0].partition_loads = {{.lag = lag}};
      report_followers_synchronized();
      repair();
      const uint32_t epoch = partitions[0].epoch;
      balance();
      if (partitions[0].epoch != epoch) {
        const auto holders = partitions[0].list_holders();
        lists.emplace_back(holders.begin(), holders.end());
      }
    }
    return lists;
  }
};

TEST_F(LaggingPartitionsTest, LagWithAllHoldersGetsOtherStandbysAndKeepsItsFullHolders) {
  start_with_heavy_stream();
  const PartitionInfo before = partitions[0];
  ASSERT_THAT(run_for(20s, PartitionLag::kInput), testing::IsEmpty());
  std::set<NodeId> standby_nodes = {before.standbys[0].shard.node};
  for (const Holders& holders : run_for(3500ms, PartitionLag::kAllHolders)) {
    standby_nodes.insert(holders.back().shard.node);
  }
  EXPECT_EQ(standby_nodes.size(), 5U);
  EXPECT_EQ(partitions[0].holders, before.holders);
}

TEST_F(LaggingPartitionsTest, TwoHoldersAreExchangedAndReplacedInTurn) {
  holder_count = 2;
  start_with_heavy_stream();
  std::set<NodeId> primary_nodes = {partitions[0].get_primary().node};
  for (const Holders& holders : run_for(30s, PartitionLag::kInput)) {
    primary_nodes.insert(holders.front().shard.node);
  }
  EXPECT_EQ(primary_nodes.size(), 3U);
}

TEST_F(LaggingPartitionsTest, BacksOffForAStreamThatSaturatesAnyHolders) {
  start_with_heavy_stream();
  ASSERT_THAT(run_for(300s, PartitionLag::kAllHolders), testing::Not(testing::IsEmpty()));
  EXPECT_LE(run_for(300s, PartitionLag::kAllHolders).size(), 2U);
}

TEST_F(LaggingPartitionsTest, MovesNothingInAnOverload) {
  start_with_heavy_stream();
  is_overloaded = true;
  EXPECT_THAT(run_for(30s, PartitionLag::kAllHolders), testing::IsEmpty());
}

TEST_F(LaggingPartitionsTest, PartitionsMoveForLoadOnlyAfterTheirLongTransfers) {
  start_with_heavy_stream();
  const NodeId node = (partitions[0].get_primary().node + 4) % 8;
  LogReport report;
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (partitions[id].get_primary().node == node) {
      load.expected[id] = 2;
      report.partition_loads.push_back({.partition = static_cast<PartitionId>(id), .lag = PartitionLag::kLongTransfer});
    }
  }
  const auto has_moved = [&](const PartitionLoad& entry) {
    return partitions[entry.partition].get_primary().node != node;
  };
  for (int round = 0; round < 100; ++round) {
    std::ranges::fill(reports, std::vector<LogReport>(1));
    reports[node][0] = report;
    report_followers_synchronized();
    repair();
    balance();
    ASSERT_TRUE(std::ranges::none_of(report.partition_loads, has_moved));
  }
  run_until_stable();
  EXPECT_TRUE(std::ranges::any_of(report.partition_loads, has_moved));
}

TEST_F(LaggingPartitionsTest, NewStandbyIsTheNeighborWithTheShortestDelay) {
  start_with_heavy_stream();
  NodeId fastest_node = 0;
  while (partitions[0].lists_copy({fastest_node, 0})) {
    ++fastest_node;
  }
  for (NodeId node = 0; node < 8; ++node) {
    mean_delays[node] = node == fastest_node ? 2ms : 9ms;
  }
  EXPECT_EQ(run_for(5s, PartitionLag::kAllHolders).at(0).back().shard.node, fastest_node);
}

}  // namespace
}  // namespace eagerpipe
