#include <gmock/gmock.h>

#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using enum HolderState;
using testing::ElementsAre;
using testing::Pair;

/// One partition, with node 0 as its primary and node 1 as its backup.
class PartitionRepairTest : public RoleFixture {
 protected:
  void SetUp() override { start(3, 1); }

  PartitionState get_state() const { return partitions[0].state; }

  std::vector<std::pair<NodeId, HolderState>> list_holders() const {
    std::vector<std::pair<NodeId, HolderState>> holders;
    for (const Holder& holder : partitions[0].holders) {
      holders.emplace_back(holder.shard.node, holder.state);
    }
    return holders;
  }

  void report_position(NodeId node, CopyState state, uint32_t epoch, uint64_t last_index, uint64_t committed_index) {
    reports[node][0].positions = {{0, partitions[0].epoch, state, epoch, last_index, committed_index}};
  }

  void restart_both_holders() {
    restart_node(0);
    restart_node(1);
    repair();
    ASSERT_EQ(get_state(), PartitionState::kWaiting);
  }
};

TEST_F(PartitionRepairTest, PromotesTheBackupOnceItHasAnsweredAfterTheFailure) {
  stop_node(0);
  unconfirmed_nodes = {1};
  EXPECT_FALSE(repair());
  unconfirmed_nodes.clear();
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(2, kBackfilling)));
  report_followers_synchronized();
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(2, kComplete)));
}

TEST_F(PartitionRepairTest, NeverPromotesABackfillingHolder) {
  stop_node(1);
  repair();
  stop_node(0);
  repair();
  report_position(2, CopyState::kUsable, 9, 9, 9);
  repair();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
  EXPECT_THAT(list_holders(), ElementsAre(Pair(0, kComplete), Pair(2, kBackfilling)));
  nodes[0].state = NodeState::kUp;
  repair();
  EXPECT_EQ(partitions[0].get_primary().node, 0);
}

TEST_F(PartitionRepairTest, DemotesARestartedPrimaryToUnverified) {
  restart_node(0);
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(0, kUnverified)));
}

TEST_F(PartitionRepairTest, IgnoresSynchronizationOfAnotherEpochOrReporter) {
  restart_node(0);
  repair();
  reports[1][0].synchronized_followers = {{0, partitions[0].epoch - 1, {0, 0}}};
  reports[2][0].synchronized_followers = {{0, partitions[0].epoch, {0, 0}}, {7, 1, {0, 0}}};
  EXPECT_FALSE(repair());
}

TEST_F(PartitionRepairTest, KeepsAFailedHolderThatNothingCanReplace) {
  stop_node(2);
  stop_node(0);
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(0, kComplete)));
  EXPECT_FALSE(repair());
}

TEST_F(PartitionRepairTest, WaitsForBothDisksAndPrefersTheHigherEpochToTheHigherIndex) {
  restart_both_holders();
  report_position(0, CopyState::kUsable, 1, 9, 4);
  EXPECT_FALSE(repair());
  report_position(1, CopyState::kUsable, 2, 5, 4);
  repair();
  EXPECT_EQ(get_state(), PartitionState::kActive);
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(0, kUnverified)));
}

TEST_F(PartitionRepairTest, IgnoresPositionsOfAnEarlierEpoch) {
  report_position(2, CopyState::kUsable, 1, 9, 9);
  const auto old_positions = reports[2][0].positions;
  restart_both_holders();
  reports[0][0].positions = reports[1][0].positions = old_positions;
  EXPECT_FALSE(repair());
}

TEST_F(PartitionRepairTest, BackfillsAnOldDisk) {
  restart_both_holders();
  report_position(0, CopyState::kUsable, 1, 3, 2);
  report_position(1, CopyState::kUsable, 1, 9, 8);
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(0, kBackfilling)));
}

TEST_F(PartitionRepairTest, LosesThePartitionWithoutAUsableCopyUntilTheOperatorOverrides) {
  restart_both_holders();
  report_position(0, CopyState::kEmpty, 0, 0, 0);
  report_position(1, CopyState::kIncomplete, 1, 9, 8);
  repair();
  EXPECT_EQ(get_state(), PartitionState::kLost);
  EXPECT_FALSE(repair());
  EXPECT_TRUE(run_step([this] { return force_partitions_active(make_view(), partitions) == 1; }));
  EXPECT_EQ(partitions[0].get_primary().node, 1);
}

TEST_F(PartitionRepairTest, RefusesASoleCopyThatABackfillingHolderShowsToBeOld) {
  stop_node(1);
  repair();
  restart_node(0);
  repair();
  report_position(0, CopyState::kUsable, 1, 3, 3);
  EXPECT_FALSE(repair());
  report_position(2, CopyState::kIncomplete, 2, 9, 8);
  repair();
  EXPECT_EQ(get_state(), PartitionState::kLost);
}

TEST_F(PartitionRepairTest, RepairsACorruptPrimaryFromItsBackup) {
  reports[0][0].corrupt_copies = {{0, partitions[0].epoch}};
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(0, kBackfilling)));
}

TEST_F(PartitionRepairTest, KeepsAnImpairedPrimaryUntilAnotherCopyIsComplete) {
  stop_node(1);
  repair();
  restart_node(1);
  impaired_nodes = {0};
  EXPECT_FALSE(repair());
  report_followers_synchronized();
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(2, kComplete), Pair(1, kBackfilling)));
}

}  // namespace
}  // namespace eagerpipe
