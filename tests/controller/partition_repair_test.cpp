#include <gmock/gmock.h>

#include "routing/epoch.h"
#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using enum HolderState;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// One partition, with node 0 as its primary, node 1 as its backup, and no standby.
class PartitionRepairTest : public RoleFixture {
 protected:
  void SetUp() override {
    holder_count = 2;
    start(3, 1);
    reports[0][0].synchronized_followers = {{0, partitions[0].epoch, {1, 0}}};
    repair();
    reports[0][0] = {};
  }

  PartitionState get_state() const { return partitions[0].state; }

  std::vector<std::pair<NodeId, HolderState>> list_holders() const {
    std::vector<std::pair<NodeId, HolderState>> holders;
    for (const Holder& holder : partitions[0].holders) {
      holders.emplace_back(holder.shard.node, holder.state);
    }
    return holders;
  }

  uint32_t count_epochs() const { return partitions[0].epoch / kTermsPerEpoch; }

  /// The copy has the first term of the partition's `epoch_number`th epoch.
  void report_position(NodeId node, CopyState state, uint32_t epoch_number, uint64_t last_index,
                       uint64_t committed_index) {
    reports[node][0].positions = {
        {0, partitions[0].epoch, state, epoch_number * kTermsPerEpoch, last_index, committed_index}};
    if (state == CopyState::kIncomplete) {
      reports[node][0].positions[0].gap = {1, committed_index, kTermsPerEpoch};
    }
  }

  /// Keeps the positions, as the nodes report them again in each epoch.
  void repair_until_stable() {
    do {
      for (auto& node_reports : reports) {
        for (CopyPosition& position : node_reports[0].positions) {
          position.map_epoch = partitions[0].epoch;
        }
      }
    } while (repair());
  }

  void report_merged_sources(NodeId node, std::vector<ShardId> sources) {
    reports[node][0].positions[0].merged_sources = std::move(sources);
  }

  std::vector<NodeId> list_retired_nodes() const {
    std::vector<NodeId> retired_nodes;
    for (const RetiredHolder& retired : partitions[0].retired_holders) {
      retired_nodes.push_back(retired.shard.node);
    }
    return retired_nodes;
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

TEST_F(PartitionRepairTest, NeverPromotesAHolderWithAGap) {
  stop_node(1);
  repair();
  stop_node(0);
  repair();
  report_position(2, CopyState::kIncomplete, 2, 9, 9);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
  EXPECT_THAT(list_holders(), ElementsAre(Pair(2, kBackfilling), Pair(0, kComplete)));
  nodes[0].state = NodeState::kUp;
  repair();
  EXPECT_EQ(partitions[0].get_primary().node, 0);
}

TEST_F(PartitionRepairTest, NeverPromotesABackfillingHolderWithAGapAndTheHighestEpoch) {
  stop_node(1);
  repair();
  stop_node(0);
  repair();
  report_position(2, CopyState::kIncomplete, 9, 9, 9);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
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
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kLost);
  EXPECT_TRUE(run_step([this] { return accept_partition_losses(make_view(), partitions).size() == 1; }));
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
  report_position(1, CopyState::kUsable, count_epochs(), 9, 8);
  repair();
  EXPECT_EQ(partitions[0].get_primary().node, 1);
  EXPECT_EQ(partitions[0].history, 1U);
}

TEST_F(PartitionRepairTest, HolderThatRestartsWithFewerShardsCountsAsErased) {
  partitions[0].holders[1].shard.index = 1;
  restart_both_holders();
  report_position(0, CopyState::kEmpty, 0, 0, 0);
  report_position(1, CopyState::kEmpty, 0, 0, 0);
  // Node 2 has kept the copy that it had handed over.
  report_position(2, CopyState::kUsable, 1, 5, 5);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kLost);
}

TEST_F(PartitionRepairTest, RecoveryContinuesAtTheWallTimeIfThatHasAdvanced) {
  constexpr uint64_t kHistoryIndexCount = uint64_t{1} << kHistoryIndexShift;
  constexpr uint64_t kStartTime = 1000 * kHistoryIndexCount;
  restart_both_holders();
  report_position(0, CopyState::kEmpty, 0, 0, 0);
  report_position(1, CopyState::kIncomplete, 1, 9, 8);
  repair_until_stable();
  run_step([this] { return !accept_partition_losses(make_view(), partitions).empty(); });
  report_position(0, CopyState::kEmpty, 0, 0, 0);
  report_position(1, CopyState::kIncomplete, 1, 9, 8);
  partitions[0].index_offset = kStartTime;
  for (const uint64_t time : {kStartTime - 1, kStartTime, kStartTime + 1'000'000}) {
    std::vector<PartitionInfo> recovered = partitions;
    RoleView view = make_view();
    view.index_offset = time;
    repair_partitions(view, recovered);
    ASSERT_EQ(recovered[0].history, 1U);
    EXPECT_EQ(kHistoryIndexCount + recovered[0].index_offset,
              time > kStartTime ? time : kStartTime + kHistoryIndexCount);
  }
}

TEST_F(PartitionRepairTest, SilentHolderIsAwaitedBesideOneWithFewerShards) {
  partitions[0].holders[1].shard.index = 1;
  stop_node(0);
  restart_node(1);
  repair();
  report_position(1, CopyState::kEmpty, 0, 0, 0);
  report_position(2, CopyState::kUsable, 1, 5, 5);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
}

TEST_F(PartitionRepairTest, StartFromDisksRaisesTheIndexOffset) {
  restart_both_holders();
  report_position(0, CopyState::kUsable, 1, 9, 8);
  report_position(1, CopyState::kUsable, 1, 9, 8);
  RoleView view = make_view();
  view.index_offset = 1000;
  repair_partitions(view, partitions);
  EXPECT_EQ(get_state(), PartitionState::kActive);
  EXPECT_EQ(partitions[0].index_offset, 1000U);
  EXPECT_EQ(partitions[0].history_offset, 0U);
}

TEST_F(PartitionRepairTest, DisksThatEndBelowAReportedCommitAreLostUntilARecovery) {
  std::vector<uint64_t> committed_indexes;
  reports[0][0].partition_loads = {{.partition = 0, .committed_index = 10}};
  update_committed_indexes(make_view(), partitions, committed_indexes);
  reports[0][0] = {};
  restart_node(0);
  restart_node(1);
  RoleView view = make_view();
  view.committed_indexes = committed_indexes;
  repair_partitions(view, partitions);
  // A new leader has only the map.
  report_position(0, CopyState::kUsable, 1, 9, 8);
  report_position(1, CopyState::kUsable, 1, 9, 8);
  repair_until_stable();
  ASSERT_EQ(get_state(), PartitionState::kLost);

  ASSERT_EQ(accept_partition_losses(make_view(), partitions).size(), 1U);
  update_committed_indexes(make_view(), partitions, committed_indexes);
  EXPECT_THAT(committed_indexes, ElementsAre(0));
  repair_until_stable();
  report_position(partitions[0].holders[0].shard.node, CopyState::kUsable, count_epochs(), 9, 8);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kActive);
  EXPECT_EQ(partitions[0].history, 1U);
  EXPECT_EQ(partitions[0].min_last_index, 0U);
}

/// Node 0 has lost its disk, and has finished the restore of a recovery. Node 1 has lost every record but the first of
/// its backfill, which has the map's branch.
class FinishedRestorerTest : public PartitionRepairTest {
 protected:
  void SetUp() override {
    PartitionRepairTest::SetUp();
    partitions[0].branch_id = 7;
    restart_both_holders();
    report_position(0, CopyState::kEmpty, 0, 0, 0);
    report_position(1, CopyState::kDamaged, 0, 0, 0);
    get_damaged_position().gap = IndexGap::make_unbounded();
    get_damaged_position().branches = {{.id = 7, .epoch = kTermsPerEpoch}};
    repair_until_stable();
    ASSERT_EQ(get_state(), PartitionState::kLost);
    ASSERT_EQ(accept_partition_losses(make_view(), partitions).size(), 1U);
    repair_until_stable();
    ASSERT_TRUE(partitions[0].is_giving_up_entries());
    ASSERT_EQ(partitions[0].holders[0].shard.node, 0);
    report_position(0, CopyState::kUsable, count_epochs(), 0, 0);
  }

  CopyPosition& get_damaged_position() { return reports[1][0].positions[0]; }
};

TEST_F(FinishedRestorerTest, IsActivatedBesideACopyThatHasOnlyItsBranch) {
  repair_until_stable();
  EXPECT_EQ(partitions[0].get_primary().node, 0);
  EXPECT_EQ(partitions[0].history, 1U);
}

TEST_F(FinishedRestorerTest, IsActivatedIfThatCopyStopsReporting) {
  stop_node(1);
  repair_until_stable();
  EXPECT_EQ(partitions[0].get_primary().node, 0);
}

TEST_F(FinishedRestorerTest, YieldsToACopyWithEntriesOfTheMapsBranch) {
  get_damaged_position().last_index = 9;
  repair_until_stable();
  EXPECT_TRUE(partitions[0].is_giving_up_entries());
  EXPECT_EQ(partitions[0].holders[0].shard.node, 1);
}

TEST_F(PartitionRepairTest, OverrideKeepsTheHistoryOfAPartitionThatHasLostNothing) {
  restart_both_holders();
  ASSERT_EQ(accept_partition_losses(make_view(), partitions).size(), 1U);
  report_position(0, CopyState::kUsable, 1, 9, 8);
  report_position(1, CopyState::kUsable, 1, 9, 8);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kActive);
  EXPECT_EQ(partitions[0].history, 0U);
}

TEST_F(PartitionRepairTest, RefusesASoleCopyThatABackfillingHolderShowsToBeOld) {
  stop_node(1);
  repair();
  restart_node(0);
  repair();
  report_position(0, CopyState::kUsable, 1, 3, 3);
  EXPECT_FALSE(repair());
  report_position(2, CopyState::kIncomplete, 2, 9, 8);
  report_merged_sources(2, {{0, 0}});
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
  restart_node(1);
  report_position(1, CopyState::kEmpty, 0, 0, 0);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kLost);
}

TEST_F(PartitionRepairTest, ListsAnImpairedHolderUntilTwoOthersAreComplete) {
  impaired_nodes = {0};
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(1, kComplete), Pair(2, kBackfilling)));
  EXPECT_THAT(list_retired_nodes(), ElementsAre(0));
  report_followers_synchronized();
  repair();
  EXPECT_THAT(list_retired_nodes(), IsEmpty());
}

TEST_F(PartitionRepairTest, ReturnsToARetiredHolderIfTheNewBackupIsFull) {
  stop_node(1);
  repair();
  restart_node(1);
  EXPECT_FALSE(repair());
  reports[1][0].used_fraction = reports[2][0].used_fraction = 1.1;
  EXPECT_FALSE(repair());
  // Its own copy may be what fills it.
  reports[1][0].used_fraction = 1.03;
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(0, kComplete), Pair(1, kBackfilling)));
  EXPECT_THAT(list_retired_nodes(), ElementsAre(1, 2));
}

TEST_F(PartitionRepairTest, ReturnsToARetiredHolderBeforeTheNewBackupRefusesData) {
  stop_node(1);
  repair();
  restart_node(1);
  reports[1][0].used_fraction = 0.949;
  reports[2][0].used_fraction = 0.95;
  EXPECT_FALSE(repair());
  reports[1][0].used_fraction = 0.8;
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(0, kComplete), Pair(1, kBackfilling)));
}

TEST_F(PartitionRepairTest, AwaitsTheOfferOfAnEmptyCopyBeforeACorruptEntryCountsAsLost) {
  restart_node(0);
  restart_node(1);
  report_position(0, CopyState::kIncomplete, 1, 9, 8);
  reports[0][0].positions[0].gap = {};
  reports[0][0].positions[0].corrupt_entry_count = 1;
  report_position(1, CopyState::kEmpty, 0, 0, 0);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
  report_merged_sources(0, {{1, 0}});
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kLost);
}

TEST_F(PartitionRepairTest, MovesCopiesOffAFullShardIfTheyFitElsewhere) {
  partitions.assign(3, partitions[0]);
  reports[0][0] = {.used_fraction = 1.2, .capacity_bytes = 100, .blocked_partitions = {{0, 60}, {1, 30}, {2, 30}}};
  reports[2][0] = {.used_fraction = 0.5, .capacity_bytes = 100};
  const RoleView view = make_view();
  for (int round = 0; round < 2; ++round) {
    MoveBudget budget;
    MovePlanner(view, partitions, budget).relieve_full_shards();
    EXPECT_THAT(partitions[0].list_copies(), ElementsAre(ShardId{0, 0}, ShardId{1, 0}));
    EXPECT_THAT(partitions[1].list_copies(), ElementsAre(ShardId{1, 0}, ShardId{0, 0}, ShardId{2, 0}));
    EXPECT_THAT(partitions[2].list_copies(), ElementsAre(ShardId{0, 0}, ShardId{1, 0}));
  }
}

TEST_F(PartitionRepairTest, ReplacesAFullBackupThatRepairsItselfIfTheCopyFitsElsewhere) {
  reports[0][0].blocked_partitions = {{0, 40}};
  reports[1][0].corrupt_copies = {{0, partitions[0].epoch}};
  reports[1][0].used_fraction = 1.2;
  reports[2][0] = {.used_fraction = 0.7, .capacity_bytes = 100};
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(0, kComplete), Pair(1, kBackfilling)));
  reports[2][0].used_fraction = 0.5;
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(0, kComplete), Pair(2, kBackfilling)));
  EXPECT_THAT(list_retired_nodes(), ElementsAre(1));
}

TEST_F(PartitionRepairTest, CancelsAMoveToAFullShardUnlessTheBackupDrains) {
  start_backup_move(make_view(), partitions[0], {2, 0});
  reports[2][0].used_fraction = 1.1;
  nodes[1].state = NodeState::kDraining;
  EXPECT_FALSE(repair());
  nodes[1].state = NodeState::kUp;
  repair();
  EXPECT_THAT(list_holders(), ElementsAre(Pair(0, kComplete), Pair(1, kComplete)));
}

TEST_F(PartitionRepairTest, PromotesARetiredHolderIfNothingHasCommittedWithoutIt) {
  impaired_nodes = {0};
  repair();
  stop_node(1);
  report_position(0, CopyState::kUsable, 1, 9, 8);
  report_position(2, CopyState::kUnknown, 0, 0, 0);
  repair_until_stable();
  EXPECT_EQ(partitions[0].get_primary().node, 0);
}

TEST_F(PartitionRepairTest, RefusesARetiredHolderIfBothLaterHoldersMayHaveLostEntries) {
  impaired_nodes = {0};
  repair();
  stop_node(1);
  restart_node(2);
  report_position(0, CopyState::kUsable, 1, 9, 8);
  report_position(2, CopyState::kEmpty, 0, 0, 0);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kWaiting);
  restart_node(1);
  report_position(1, CopyState::kEmpty, 0, 0, 0);
  repair_until_stable();
  EXPECT_EQ(get_state(), PartitionState::kLost);
}

TEST_F(PartitionRepairTest, RefusesTwoDisksFromBeforeTheLastSynchronization) {
  restart_node(1);
  repair();
  report_followers_synchronized();
  repair();
  restart_both_holders();
  report_position(0, CopyState::kUsable, 1, 3, 3);
  report_position(1, CopyState::kUsable, 1, 3, 3);
  repair();
  EXPECT_EQ(get_state(), PartitionState::kLost);
}

TEST_F(PartitionRepairTest, RestartsAPartitionWhoseFirstEpochNeverReachedBothDisks) {
  partitions[0].epoch = 0;
  partitions[0].holders.clear();
  ASSERT_TRUE(assign_partitions(make_view(), partitions));
  restart_both_holders();
  report_position(0, CopyState::kEmpty, 0, 0, 0);
  report_position(1, CopyState::kUnknown, 0, 0, 0);
  repair();
  EXPECT_EQ(get_state(), PartitionState::kActive);
  EXPECT_EQ(partitions[0].history, 0U);
}

TEST_F(PartitionRepairTest, CheckRejectsAChangeThatUnlistsACopy) {
  PartitionInfo changed = partitions[0];
  changed.holders[1] = make_view().make_holder({2, 0}, kBackfilling);
  EXPECT_DEATH(check_copies_retained(nodes, partitions[0], changed), "lists_copy");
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
