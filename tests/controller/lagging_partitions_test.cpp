#include <functional>

#include <gmock/gmock.h>

#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

/// Partition 0 has one stream of half a shard's share, whose rate the holders may limit.
class LaggingPartitionsTest : public RoleFixture {
 protected:
  static constexpr double kStreamRate = 32;

  LaggingPartitionsTest() {
    start(8, 512);
    load.expected.assign(partitions.size(), 1 - (kStreamRate - 1) / 511);
    load.expected[0] = kStreamRate;
    load.recent = load.expected;
    load.partition_bytes_per_s = 1e6;
    run_until_stable();
  }

  NodeId get_holder(size_t index) const { return partitions[0].holders[index].shard.node; }

  /// Returns how often the holders of partition 0 have changed.
  size_t run_for(Duration duration) {
    size_t change_count = 0;
    for (; duration > 0s; duration -= kLoadControl.move_interval) {
      const double input_rate = get_input_rate(get_holder(0));
      const double replication_rate = get_replication_rate(get_holder(0), get_holder(1));
      load.recent[0] = std::min({input_rate, replication_rate, kStreamRate + backlog / kRoundS});
      backlog += (kStreamRate - load.recent[0]) * kRoundS;
      const auto cause = input_rate < replication_rate ? PartitionLag::kInput : PartitionLag::kReplication;
      std::ranges::fill(reports, std::vector<LogReport>(1));
      reports[get_holder(0)][0].partition_loads = {{.lag = backlog > 0.01 ? cause : PartitionLag::kNone}};
      const std::pair holders(get_holder(0), get_holder(1));
      report_followers_synchronized();
      repair();
      balance();
      change_count += holders == std::pair(get_holder(0), get_holder(1)) ? 0 : 1;
    }
    return change_count;
  }

  std::function<double(NodeId)> get_input_rate = [](NodeId /*primary*/) { return 100; };
  std::function<double(NodeId, NodeId)> get_replication_rate = [](NodeId /*primary*/, NodeId /*backup*/) {
    return 100;
  };
  /// The stream's unsent load, times seconds.
  double backlog = 0;

 private:
  static constexpr double kRoundS = 0.25;
};

TEST_F(LaggingPartitionsTest, FindsThePrimaryThatTheTapReachesAndKeepsItWhileTheStreamCatchesUp) {
  const NodeId fast_node = (get_holder(0) + 3) % 8;
  get_input_rate = [=](NodeId primary) { return primary == fast_node ? 45 : 20; };
  for (int second = 0; second < 30 && get_holder(0) != fast_node; ++second) {
    run_for(1s);
  }
  ASSERT_EQ(get_holder(0), fast_node);
  ASSERT_GT(backlog, 0);
  EXPECT_EQ(run_for(120s), 0U);
  EXPECT_NEAR(backlog, 0, 0.01);
}

TEST_F(LaggingPartitionsTest, PartitionsMoveForLoadOnlyAfterTheirLongTransfers) {
  const NodeId node = (get_holder(0) + 4) % 8;
  LogReport report;
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (partitions[id].get_primary().node == node) {
      load.recent[id] = load.expected[id] = 2;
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

TEST_F(LaggingPartitionsTest, ReplacesOnlyTheBackupOfASlowPair) {
  const std::pair slow_pair(get_holder(0), get_holder(1));
  get_replication_rate = [=](NodeId primary, NodeId backup) {
    return std::pair(primary, backup) == slow_pair ? 20 : 60;
  };
  EXPECT_EQ(run_for(60s), 1U);
  EXPECT_EQ(get_holder(0), slow_pair.first);
  EXPECT_NEAR(backlog, 0, 0.01);
}

TEST_F(LaggingPartitionsTest, ReplacesAPrimaryThatIsSlowWithAnyBackup) {
  const NodeId slow_node = get_holder(0);
  get_replication_rate = [=](NodeId primary, NodeId /*backup*/) { return primary == slow_node ? 20 : 60; };
  run_for(10s);
  EXPECT_NEAR(backlog, 0, 0.01);
}

TEST_F(LaggingPartitionsTest, KeepsTheHoldersOfAStreamThatCatchesUpAfterAStall) {
  get_input_rate = [](NodeId /*primary*/) { return 45; };
  run_for(10s);
  backlog = 2 * kStreamRate;
  EXPECT_EQ(run_for(10s), 0U);
}

TEST_F(LaggingPartitionsTest, BacksOffForAStreamThatSaturatesAnyPair) {
  get_input_rate = [](NodeId /*primary*/) { return 30; };
  run_for(300s);
  EXPECT_LE(run_for(300s), 10U);
}

TEST_F(LaggingPartitionsTest, KeepsANewPrimaryForSeveralSeconds) {
  get_input_rate = [](NodeId /*primary*/) { return 20; };
  const NodeId first_primary = get_holder(0);
  run_for(1s);
  ASSERT_NE(get_holder(0), first_primary);
  EXPECT_EQ(run_for(7s), 0U);
}

TEST_F(LaggingPartitionsTest, MovesNothingInAnOverload) {
  get_input_rate = [](NodeId /*primary*/) { return 20; };
  is_overloaded = true;
  EXPECT_EQ(run_for(30s), 0U);
}

}  // namespace
}  // namespace eagerpipe
