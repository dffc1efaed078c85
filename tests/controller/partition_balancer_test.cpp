// When the balancer withholds moves that would even out the load.
#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

/// Node 3 has joined three nodes, and has no partition yet.
class PartitionBalancerTest : public RoleFixture {
 protected:
  void SetUp() override {
    start(3, 60);
    add_node();
  }

  void run_rounds(Overload overload = Overload::kNone, int round_count = 100) {
    for (int round = 0; round < round_count; ++round) {
      std::ranges::fill(reports, std::vector<LogReport>{{.overload = overload}});
      report_followers_synchronized();
      repair();
      balance();
    }
  }

  void mark_backlogged(PartitionId count) {
    for (PartitionId id = 0; id < count; ++id) {
      backlogged_partitions.insert(id);
    }
  }
};

TEST_F(PartitionBalancerTest, MovesOnlyThePartitionsWithoutABacklog) {
  mark_backlogged(20);
  const std::vector<PartitionInfo> before = partitions;
  run_rounds();
  EXPECT_TRUE(std::equal(before.begin(), before.begin() + 20, partitions.begin()));
  EXPECT_GT(count_primaries()[3], 10);
}

TEST_F(PartitionBalancerTest, BackloggedPartitionsLeaveASlowNode) {
  mark_backlogged(60);
  max_levels[0] = 0.4;
  run_rounds();
  EXPECT_LT(count_primaries()[0], 12);
}

TEST_F(PartitionBalancerTest, NewNodeGetsItsShareInAnOverloadOfTheRole) {
  is_overloaded = true;
  mark_backlogged(60);
  run_rounds(Overload::kIngress);
  EXPECT_GT(count_primaries()[3], 10);
}

/// A role of 200 nodes at rest. Each test then changes the loads, which are in multiples of their mean.
class MoveBudgetTest : public RoleFixture {
 protected:
  static constexpr size_t kPartitionCount = 4000;

  void SetUp() override {
    start(200, kPartitionCount);
    run_until_stable();
    for (PartitionInfo& partition : partitions) {
      partition.min_copy_epoch = partition.epoch;
    }
  }

  /// The primaries of half of the nodes get half more than their share, and the others half less.
  void skew_loads(size_t parity) {
    load.expected.clear();
    for (const PartitionInfo& partition : partitions) {
      load.expected.push_back(partition.get_primary().node % 2 == parity ? 1.5 : 0.5);
    }
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= kLoadControl.move_interval) {
      const std::vector<PartitionInfo> before = partitions;
      balance();
      for (size_t id = 0; id < kPartitionCount; ++id) {
        swap_count += before[id].get_primary() != partitions[id].get_primary() ? 1 : 0;
      }
      std::ranges::fill(reports, std::vector<LogReport>(1));
      report_followers_synchronized();
      repair();
    }
  }

  size_t swap_count = 0;
};

TEST_F(MoveBudgetTest, LoadsThatNeverSettleMoveFewPartitions) {
  for (size_t second = 0; second < 40; ++second) {
    swap_count = second == 20 ? 0 : swap_count;
    skew_loads(second / 2 % 2);
    run_for(1s);
  }
  EXPECT_GT(swap_count, 0U);
  // A swap replays 1.3 s of its partition, and swaps may add 7.5% to the load of the stages.
  EXPECT_LT(1.3 * swap_count, 0.075 * 20 * kPartitionCount);
}

TEST_F(MoveBudgetTest, MovesForLoadStartAndEndOnlyInPlanningRounds) {
  max_levels[7] = 0.5;
  is_planning_round = false;
  const std::vector<PartitionInfo> before = partitions;
  run_for(2s);
  ASSERT_TRUE(partitions == before);
  is_planning_round = true;
  balance();
  ASSERT_TRUE(std::ranges::any_of(partitions, is_moving));
  is_planning_round = false;
  report_followers_synchronized();
  EXPECT_FALSE(repair());
  is_planning_round = true;
  repair();
  EXPECT_TRUE(std::ranges::none_of(partitions, is_moving));
}

TEST_F(MoveBudgetTest, ShardWithoutSpareCpuTimeTakesNoLoad) {
  skew_loads(0);
  for (size_t node = 1; node < nodes.size(); node += 2) {
    reports[node][0].cpu_utilization = 0.9;
  }
  const std::vector<double> before = count_primaries();
  for (int round = 0; round < 20; ++round) {
    balance();
  }
  for (size_t node = 1; node < nodes.size(); node += 2) {
    EXPECT_LE(count_primaries()[node], before[node]);
  }
}

TEST_F(MoveBudgetTest, SlowNodeIsEmptiedAlthoughTheBudgetIsSpent) {
  for (size_t second = 0; second < 10; ++second) {
    skew_loads(second / 2 % 2);
    run_for(1s);
  }
  max_levels[7] = 0;
  run_for(10s);
  EXPECT_EQ(count_primaries()[7], 0);
}

TEST_F(MoveBudgetTest, NothingMovesForLoadWhileAllShardsHaveAQueueAndInputIsRefused) {
  skew_loads(0);
  is_overloaded = true;
  for (int round = 0; round < 20; ++round) {
    reports[0][0].overload = Overload::kIngress;
    ASSERT_FALSE(balance());
  }
}

}  // namespace
}  // namespace eagerpipe
