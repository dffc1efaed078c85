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
  weights[0] = 0.4;
  run_rounds();
  EXPECT_LT(count_primaries()[0], 12);
}

TEST_F(PartitionBalancerTest, InAnOverloadPartitionsMoveOnlyToAShardWithoutAQueue) {
  is_overloaded = true;
  const std::vector<PartitionInfo> before = partitions;
  run_rounds(Overload::kIngress);
  EXPECT_TRUE(partitions == before);

  mark_backlogged(60);
  underused_shards.insert({3, 0});
  run_rounds(Overload::kIngress);
  EXPECT_GT(count_primaries()[3], 10);
}

/// Returns the fraction of the partitions whose holders differ.
double compute_moved_fraction(const std::vector<PartitionInfo>& before, const std::vector<PartitionInfo>& after) {
  size_t count = 0;
  for (size_t id = 0; id < before.size(); ++id) {
    count += before[id].epoch != after[id].epoch ? 1 : 0;
  }
  return static_cast<double>(count) / static_cast<double>(before.size());
}

/// The primaries of half of 40 nodes have a fifth more than their share, and the others a fifth less.
class MoveBudgetTest : public RoleFixture {
 protected:
  void SetUp() override {
    start(40, 4000);
    for (const PartitionInfo& partition : partitions) {
      load.expected.push_back(partition.get_primary().node % 2 == 0 ? 1.2 : 0.8);
    }
  }

  double measure_moves_of_one_second() {
    const std::vector<PartitionInfo> before = partitions;
    for (int round = 0; round < 1s / kLoadControl.move_interval; ++round) {
      balance();
    }
    return compute_moved_fraction(before, partitions);
  }
};

TEST_F(MoveBudgetTest, ShardsWithoutAQueueShareASmallBudget) {
  const double fraction = measure_moves_of_one_second();
  EXPECT_GT(fraction, 0.02);
  EXPECT_LE(fraction, 0.05);
}

TEST_F(MoveBudgetTest, SlowShardsMayExceedIt) {
  for (NodeId node = 0; node < 40; node += 2) {
    weights[node] = 0.9;
  }
  EXPECT_GT(measure_moves_of_one_second(), 0.1);
}

class SinkBalancerTest : public PartitionBalancerTest {
 protected:
  SinkBalancerTest() { role = kSinkRole; }
};

TEST_F(SinkBalancerTest, QueuesAtAllShardsDelayMovesUntilIngressCanReportAnOverload) {
  is_overloaded = true;
  const std::vector<PartitionInfo> before = partitions;
  run_rounds(Overload::kNone, 6s / kLoadControl.move_interval);
  EXPECT_TRUE(partitions == before);

  // Without a report, slow disks or distance cause the delay, and the new node is useful.
  run_rounds();
  EXPECT_GT(count_primaries()[3], 10);
}

}  // namespace
}  // namespace eagerpipe
