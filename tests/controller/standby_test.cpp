// How the controller places standbys, and follows the holders' elections.
#include <gmock/gmock.h>

#include "controller/partition_moves.h"
#include "routing/epoch.h"
#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class StandbyTest : public RoleFixture {
 protected:
  /// Node 0 is the primary, node 1 the backup and node 2 the standby.
  void start_one_partition(size_t node_count) {
    start(node_count, 1);
    ASSERT_THAT(list_nodes(partitions[0].list_holders()), ElementsAre(0, 1, 2));
    reports[0][0].synchronized_followers = {{0, partitions[0].epoch, {1, 0}}};
    repair();
    reports[0][0] = {};
  }

  template <class List>
  static std::vector<NodeId> list_nodes(const List& holders) {
    std::vector<NodeId> ids;
    ids.reserve(holders.size());
    for (const auto& holder : holders) {
      ids.push_back(holder.shard.node);
    }
    return ids;
  }

  /// For each partition, the values of `label` among its holders.
  std::vector<std::set<std::string>> list_labels(std::string NodeInfo::*label) const {
    std::vector<std::set<std::string>> labels(partitions.size());
    for (size_t id = 0; id < partitions.size(); ++id) {
      for (const Holder& holder : partitions[id].list_holders()) {
        EXPECT_TRUE(labels[id].insert(nodes[holder.shard.node].*label).second) << "partition " << id;
      }
    }
    return labels;
  }

  void report_position(NodeId node, uint64_t last_index, uint64_t absent_count) {
    reports[node][0].positions = {{.map_epoch = partitions[0].epoch,
                                   .state = CopyState::kUsable,
                                   .epoch = kTermsPerEpoch,
                                   .last_index = last_index,
                                   .committed_index = 5,
                                   .absent_entry_count = absent_count,
                                   .lacks_payloads = absent_count > 0}};
  }
};

TEST_F(StandbyTest, HoldersSpanThreeZonesAndTwoZonesHaveOneEach) {
  for (size_t index = 0; index < 9; ++index) {
    add_node(2, std::to_string(index % 3));
  }
  start(9, 256);
  EXPECT_THAT(list_labels(&NodeInfo::zone), Each(SizeIs(3)));
  for (const NodeId node : {2, 5, 8}) {
    stop_node(node);
  }
  run_until_stable();
  EXPECT_THAT(list_labels(&NodeInfo::zone), Each(ElementsAre("0", "1")));
  for (const NodeId node : {2, 5, 8}) {
    restart_node(node);
  }
  run_until_stable();
  EXPECT_THAT(list_labels(&NodeInfo::zone), Each(SizeIs(3)));
}

TEST_F(StandbyTest, HoldersNeverShareAHost) {
  for (size_t index = 0; index < 8; ++index) {
    nodes[add_node()].host = std::to_string(index / 2);
  }
  start(8, 256);
  EXPECT_THAT(list_labels(&NodeInfo::host), Each(SizeIs(3)));
  stop_node(0);
  nodes[3].state = NodeState::kDraining;
  run_until_stable();
  EXPECT_THAT(list_labels(&NodeInfo::host), Each(SizeIs(3)));
}

TEST_F(StandbyTest, NodesOfOneHostGetNoPartitions) {
  for (size_t index = 0; index < 3; ++index) {
    nodes[add_node()].host = "only";
  }
  partitions.resize(1);
  EXPECT_FALSE(assign_partitions(make_view(), partitions));
}

TEST_F(StandbyTest, StandbysAreSpreadEvenlyAndFollowTheHolderCount) {
  start(20, 4096);
  std::vector<size_t> counts(nodes.size());
  for (const PartitionInfo& partition : partitions) {
    ASSERT_THAT(partition.standbys, SizeIs(1));
    ++counts[partition.standbys[0].shard.node];
  }
  EXPECT_LT(std::ranges::max(counts), 1.1 * 4096 / 20);
  for (const size_t count : {5, 2}) {
    holder_count = count;
    run_until_stable();
    EXPECT_THAT(list_labels(&NodeInfo::name), Each(SizeIs(count)));
  }
}

TEST_F(StandbyTest, FailedStandbyStaysListedUntilTheBackupIsReportedAgain) {
  start_one_partition(4);
  stop_node(2);
  repair();
  EXPECT_THAT(list_nodes(partitions[0].list_holders()), ElementsAre(0, 1, 3));
  EXPECT_FALSE(partitions[0].has_complete_backup());
  EXPECT_FALSE(repair());
  EXPECT_THAT(list_nodes(partitions[0].retired_holders), ElementsAre(2));
  report_followers_synchronized();
  repair();
  EXPECT_TRUE(partitions[0].has_complete_backup());
  EXPECT_THAT(partitions[0].retired_holders, IsEmpty());
}

TEST_F(StandbyTest, ReportThatEndsAMoveDoesNotUnlistTheFormerBackup) {
  start_one_partition(4);
  start_backup_move(make_view(), partitions[0], {3, 0});
  report_followers_synchronized();
  repair();
  EXPECT_THAT(list_nodes(partitions[0].list_holders()), ElementsAre(0, 3, 2));
  EXPECT_FALSE(repair());
  EXPECT_THAT(list_nodes(partitions[0].retired_holders), ElementsAre(1));
}

TEST_F(StandbyTest, MapNamesTheWinnerOfTheHighestTermOfItsEpoch) {
  start_one_partition(3);
  const uint32_t epoch = partitions[0].epoch;
  reports[1][0].leadership_changes = {{0, epoch + 9}};
  reports[2][0].leadership_changes = {{0, epoch + 18}};
  repair();
  EXPECT_THAT(list_nodes(partitions[0].list_holders()), ElementsAre(2, 1, 0));
  EXPECT_FALSE(partitions[0].is_appointed);
  EXPECT_FALSE(repair());
}

TEST_F(StandbyTest, BlockedElectionLeadsToAComparisonThatPrefersTheCopyWithPayloads) {
  start_one_partition(3);
  reports[0][0].blocked_elections = {{0, partitions[0].epoch}};
  repair();
  ASSERT_EQ(partitions[0].state, PartitionState::kWaiting);
  report_position(0, 7, 0);
  report_position(1, 6, 0);
  EXPECT_FALSE(repair());
  report_position(2, 8, 8);
  repair();
  EXPECT_TRUE(partitions[0].is_restoring);
  EXPECT_EQ(partitions[0].holders[0].shard.node, 0);
}

TEST_F(StandbyTest, AppointedPrimaryLearnsTheHighestCommittedIndexOfAnyCopy) {
  start_one_partition(3);
  reports[0][0].blocked_elections = {{0, partitions[0].epoch}};
  repair();
  for (const NodeId node : {0, 1, 2}) {
    report_position(node, 7, node == 2 ? 7 : 0);
    reports[node][0].positions.back().committed_index = node == 2 ? 7 : 5;
  }
  repair();
  ASSERT_TRUE(partitions[0].is_appointed);
  EXPECT_EQ(partitions[0].min_last_index, 7U);
}

TEST_F(StandbyTest, ComparisonWaitsForASilentStandbyBesideARestartedHolder) {
  start_one_partition(3);
  restart_node(0);
  restart_node(1);
  stop_node(2);
  repair();
  report_position(0, 7, 0);
  report_position(1, 7, 0);
  EXPECT_FALSE(repair());
  nodes[2].state = NodeState::kUp;
  report_position(2, 7, 7);
  repair();
  EXPECT_EQ(partitions[0].get_primary().node, 0);
  EXPECT_TRUE(partitions[0].is_appointed);
}

TEST_F(StandbyTest, DrainingBackupThatSucceedsThePrimaryGetsAStandby) {
  ASSERT_NO_FATAL_FAILURE(start_one_partition(5));
  nodes[1].state = NodeState::kDraining;
  start_backup_move(make_view(), partitions[0], {2, 0});
  stop_node(0);
  ASSERT_TRUE(repair());
  EXPECT_THAT(list_nodes(partitions[0].holders), ElementsAre(1, 2));
  EXPECT_THAT(partitions[0].standbys, SizeIs(1));
}

}  // namespace
}  // namespace eagerpipe
