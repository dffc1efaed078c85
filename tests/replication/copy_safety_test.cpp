// I13: no copy is given up while it is needed, and recovery combines all copies entry by entry.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "routing/epoch.h"
#include "storage/scrubber.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum EntryPlan::Releases;

constexpr size_t kEntryCount = 10;

/// One partition with node 0 as its primary and node 1 as its backup. Entry n has the seed n.
class CopySafetyTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t i = 0; i < kEntryCount; ++i) {
      write_and_commit({.key = i % 2, .payload_bytes = 300'000});
    }
  }

  NodeId get_primary() const { return cluster_.get_assignment(0).get_primary().node; }

  bool is_acquired() {
    return get_primary() != kNoNode && cluster_.is_running(get_primary()) &&
           cluster_.get_client(get_primary()).get_partitions().contains(0);
  }

  void write_and_commit(const EntryPlan& plan) {
    const uint64_t committed_count = model_.committed_count;
    ASSERT_TRUE(cluster_.get_client(get_primary()).write_entry(0, plan));
    ASSERT_TRUE(simulation_.run_until([&] { return model_.committed_count > committed_count; }, 5s));
  }

  /// At 2 Mbit/s, a backfill takes about 6 s.
  void set_port_rates(NodeId node, double rate_mbit_s) {
    for (const size_t port : {0, 1}) {
      simulation_.get_fabric().set_port(LogCluster::get_host_name(node), port, {.rate_mbit_s = rate_mbit_s});
    }
  }

  /// Returns once another backup takes new entries.
  void impair_node(NodeId node) {
    cluster_.set_impaired(node, true);
    cluster_.run_controller();
    simulation_.run_for(50ms);
    ASSERT_TRUE(simulation_.run_until([this] { return is_acquired(); }, 3s));
    ASSERT_FALSE(cluster_.is_fully_replicated());
  }

  void lose_disk(NodeId node) {
    cluster_.stop_node(node, true);
    cluster_.get_image(node) = {};
  }

  void restart_node(NodeId node) {
    cluster_.stop_node(node, true);
    cluster_.start_node(node);
  }

  /// The backup has the damage, and the primary loses its disk.
  void lose_entry_to_unread_damage(EntryIndex index) {
    ASSERT_TRUE(cluster_.damage_payload(1, index));
    lose_disk(0);
    cluster_.start_node(0);
    ASSERT_TRUE(wait_until_lost());
    model_.partitions[0].live_indexes.erase(index);
  }

  /// Expects that the recovery keeps every other entry.
  void accept_loss_of_entry(EntryIndex index) {
    EXPECT_THAT(cluster_.accept_losses(),
                ElementsAre(testing::Field(&AcceptedLoss::description, HasSubstr("9 intact and 1 corrupt"))));
    expect_two_complete_copies();
    std::vector<EntryIndex> expected_indexes = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
    std::erase(expected_indexes, index);
    EXPECT_THAT(list_live_indexes(), testing::ElementsAreArray(expected_indexes));
  }

  /// Nodes 2 and 3 become the holders, while node 1 is down with its copy.
  void start_empty_branch() {
    simulation_.run_for(200ms);
    lose_disk(0);
    cluster_.stop_node(1, false);
    model_.partitions[0] = {};
    cluster_.start_branch(0);
    cluster_.assign(0, {cluster_.make_holder(2), cluster_.make_holder(3)});
    cluster_.publish_map();
    ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  }

  bool wait_until_lost() {
    return cluster_.run_controller_until([this] { return cluster_.get_assignment(0).state == PartitionState::kLost; });
  }

  std::vector<EntryIndex> list_live_indexes() {
    std::vector<EntryIndex> indexes;
    EntryIndex index = 0;
    cluster_.get_process(get_primary()).log->visit_next_entries(0, index, SIZE_MAX, [&](const EntryView& entry) {
      indexes.push_back(entry.index);
    });
    return indexes;
  }

  /// Both holders in turn become the primary, whose client reads every entry and compares it with the model.
  void expect_two_complete_copies() {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      cluster_.set_impaired(node, false);
      set_port_rates(node, 10'000);
    }
    ASSERT_TRUE(cluster_.wait_until_fully_replicated());
    model_.failed_read_count = 0;
    for (int round = 0; round < 2; ++round) {
      const Holders holders = cluster_.get_assignment(0).holders;
      cluster_.assign(0, {holders[1], holders[0]});
      cluster_.publish_map();
      ASSERT_TRUE(cluster_.wait_until_fully_replicated());
      ASSERT_TRUE(cluster_.wait_until_committed());
      EXPECT_THAT(list_live_indexes(), testing::ElementsAreArray(model_.partitions[0].live_indexes));
    }
    EXPECT_EQ(model_.failed_read_count, 0U);
    EXPECT_TRUE(cluster_.get_assignment(0).retired_holders.empty());
  }

  LogCluster cluster_{1, 4, 1};
  Simulation& simulation_ = cluster_.get_simulation();
  LogModel& model_ = cluster_.get_model();
};

class SlowBackfillTest : public CopySafetyTest {
 protected:
  void SetUp() override {
    CopySafetyTest::SetUp();
    // The backup learns of the last commit, so no large entry is left in the tail.
    simulation_.run_for(200ms);
    set_port_rates(2, 2);
    set_port_rates(3, 2);
  }
};

TEST_F(SlowBackfillTest, RetiredBackupsPrefixAndNewBackupsSuffixAreACompleteCopy) {
  impair_node(1);
  write_and_commit({.payload_bytes = 100});
  lose_disk(0);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount + 1);
  EXPECT_EQ(cluster_.get_assignment(0).history, 0U);
}

TEST_F(SlowBackfillTest, PrefixRestoresItselfIfTheHolderOfTheSuffixIsTooFull) {
  impair_node(1);
  write_and_commit({.key = 0, .releases = kEarlierEntries});
  write_and_commit({.payload_bytes = 100});
  const NodeId backup = cluster_.get_assignment(0).holders[1].shard.node;
  lose_disk(0);
  LogProcess& full = cluster_.get_process(backup);
  cluster_.set_added_used_fraction(backup, 1);
  ASSERT_TRUE(cluster_.run_controller_until([this] { return is_acquired() && get_primary() != 0; }));
  EXPECT_EQ(get_primary(), 1);
  EXPECT_LT(full.log->get_used_bytes(), 1'000'000U);
  cluster_.set_added_used_fraction(backup, 0);
  expect_two_complete_copies();
  EXPECT_THAT(list_live_indexes(), ElementsAre(2, 4, 6, 8, 10, 11, 12));
}

TEST_F(SlowBackfillTest, EntriesThatAFullRestorerHasFetchedDoNotCountAgainstThePrefix) {
  impair_node(1);
  write_and_commit({.payload_bytes = 100});
  const NodeId backup = cluster_.get_assignment(0).holders[1].shard.node;
  lose_disk(0);
  ASSERT_TRUE(cluster_.run_controller_until([&] { return cluster_.get_report(backup).used_fraction > 0.35; }));
  ASSERT_TRUE(cluster_.get_assignment(0).is_restoring);
  cluster_.set_added_used_fraction(1, 0.3);
  cluster_.set_added_used_fraction(backup, 0.8);
  ASSERT_TRUE(cluster_.run_controller_until([this] { return is_acquired(); }));
  EXPECT_EQ(get_primary(), 1);
}

TEST_F(CopySafetyTest, DamagedEntryThatThePrimaryNeverSyncedIsNoLoss) {
  cluster_.get_process(0).disk.set_faults({.is_full = true});
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(2s);
  ASSERT_TRUE(cluster_.damage_payload(1, kEntryCount) && cluster_.damage_payload(1, kEntryCount + 1));
  restart_node(1);
  set_port_rates(1, 0.1);
  cluster_.run_controller();
  ASSERT_TRUE(simulation_.run_until([this] { return cluster_.get_process(1).log->get_status()["entry_count"] == 9; }));
  simulation_.get_fabric().set_blocked("node0", "node1", true);
  restart_node(0);
  simulation_.get_fabric().set_blocked("node0", "node1", false);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount);
}

TEST_F(CopySafetyTest, DamagedEntryThatTheLastEntryReleasesIsNoLoss) {
  ASSERT_TRUE(cluster_.damage_payload(1, 3));
  write_and_commit({.key = 0, .releases = kEarlierEntries});
  lose_disk(0);
  restart_node(1);
  cluster_.start_node(0);
  expect_two_complete_copies();
  EXPECT_THAT(list_live_indexes(), ElementsAre(2, 4, 6, 8, 10, 11));
}

TEST(ReleasedEntryTest, DamageInAReleasedEntryAfterARestartIsNoLoss) {
  LogCluster cluster(1, 3, 1);
  ASSERT_TRUE(cluster.get_client(0).write_entry(0, {.payload_bytes = 100'000}));
  ASSERT_TRUE(cluster.wait_until_committed());
  ASSERT_TRUE(cluster.get_client(0).write_entry(0, {.key = 1, .payload_bytes = 100}));
  ASSERT_TRUE(cluster.get_client(0).write_entry(0, {.key = 1, .releases = kEarlierEntries}));
  ASSERT_TRUE(cluster.wait_until_committed());
  // The new session logs the commit of the release on the backup, but not on the primary.
  cluster.get_simulation().get_fabric().reset_connections(LogCluster::get_host_name(1));
  cluster.get_simulation().run_for(2s);
  for (const NodeId node : {0, 1}) {
    cluster.stop_node(node, false);
    cluster.start_node(node);
  }
  ASSERT_TRUE(cluster.damage_payload(0, 2));
  ASSERT_TRUE(cluster.wait_until_fully_replicated());
  EXPECT_EQ(cluster.get_assignment(0).history, 0U);
  for (const NodeId node : {0, 1}) {
    EXPECT_EQ(cluster.get_process(node).log->get_status()["entry_count"], 2);
  }
}

/// The parameter says whether the tail releases the second of its two damaged entries too.
class DamagedTailTest : public CopySafetyTest, public testing::WithParamInterface<bool> {};

TEST_P(DamagedTailTest, IsALossUnlessItReleasesEachDamagedEntry) {
  LogClient& client = cluster_.get_client(0);
  ASSERT_TRUE(client.write_entry(0, {.key = 2, .payload_bytes = 100}));
  ASSERT_TRUE(client.write_entry(0, {.key = 3, .payload_bytes = 100}));
  ASSERT_TRUE(client.write_entry(0, {.key = 2, .releases = kEarlierEntries}));
  ASSERT_TRUE(client.write_entry(0, {.key = 3, .releases = GetParam() ? kEarlierEntries : kNothing}));
  ASSERT_TRUE(cluster_.wait_until_committed());
  simulation_.run_for(2s);
  for (const NodeId node : {0, 1}) {
    cluster_.stop_node(node, false);
    ASSERT_TRUE(cluster_.damage_payload(node, kEntryCount + 1));
    ASSERT_TRUE(cluster_.damage_payload(node, kEntryCount + 2));
    cluster_.start_node(node);
  }
  if (GetParam()) {
    expect_two_complete_copies();
  } else {
    EXPECT_TRUE(wait_until_lost());
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, DamagedTailTest, testing::Bool());

TEST_F(SlowBackfillTest, RestoreAppliesTheSuffixsReleasesToThePrefix) {
  impair_node(1);
  write_and_commit({.key = 0, .releases = kEarlierEntries});
  simulation_.run_for(200ms);
  lose_disk(0);
  expect_two_complete_copies();
  EXPECT_THAT(list_live_indexes(), ElementsAre(2, 4, 6, 8, 10, 11));
}

TEST_F(SlowBackfillTest, RestoreCombinesThreeCopiesAndIgnoresAnUncommittedTail) {
  // Only node 0 gets this entry 11.
  simulation_.get_fabric().set_blocked("node0", "node1", true);
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(10ms);
  impair_node(0);
  write_and_commit({.payload_bytes = 100});
  write_and_commit({.payload_bytes = 100});
  impair_node(cluster_.get_assignment(0).holders[1].shard.node);
  write_and_commit({.payload_bytes = 100});
  lose_disk(1);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount + 3);
}

TEST_F(SlowBackfillTest, RestoreSurvivesAPowerLossAndAnOldDisk) {
  const DiskImage old_image = cluster_.get_image(0);
  impair_node(1);
  write_and_commit({.payload_bytes = 100});
  cluster_.stop_node(0, true);
  cluster_.get_image(0) = old_image;
  cluster_.start_node(0);
  for (const NodeId node : {1, 2, 3}) {
    restart_node(node);
  }
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount + 1);
}

TEST_F(SlowBackfillTest, RestartedPrimaryFetchesOnlyTheTailFromABackfillingHolder) {
  impair_node(1);
  const DiskImage old_image = cluster_.get_image(0);
  write_and_commit({.payload_bytes = 100});
  cluster_.stop_node(0, true);
  cluster_.get_image(0) = old_image;
  cluster_.start_node(0);
  // A lagging committed index is what lets node 0 pass for complete.
  ASSERT_TRUE(cluster_.run_controller_until([this] { return is_acquired(); }, 1s));
  EXPECT_EQ(get_primary(), 0);
  EXPECT_EQ(list_live_indexes().size(), kEntryCount + 1);
}

TEST_F(SlowBackfillTest, PartitionIsLostIfBothLaterHoldersLoseTheirDisks) {
  impair_node(1);
  write_and_commit({.payload_bytes = 100});
  for (const Holder& holder : cluster_.get_assignment(0).holders) {
    lose_disk(holder.shard.node);
    cluster_.start_node(holder.shard.node);
  }
  ASSERT_TRUE(wait_until_lost());
  model_.partitions[0].live_indexes.erase(kEntryCount + 1);
  model_.partitions[0].committed_index = kEntryCount;
  ASSERT_EQ(cluster_.accept_losses().size(), 1U);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount);
  EXPECT_NE(cluster_.get_assignment(0).history, 0U);
}

TEST_F(SlowBackfillTest, PartitionIsLostIfAWipedHolderRestartsBeforeItReports) {
  impair_node(1);
  write_and_commit({.payload_bytes = 777});
  const NodeId backup = cluster_.get_assignment(0).holders[1].shard.node;
  for (const NodeId node : {NodeId{0}, backup}) {
    lose_disk(node);
    cluster_.start_node(node);
    simulation_.run_for(10ms);
  }
  restart_node(backup);
  EXPECT_TRUE(wait_until_lost());
}

TEST_F(CopySafetyTest, DamagedEntryThatARestartedBackupNeverGotIsNoLoss) {
  cluster_.get_process(1).process.pause();
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(10ms);
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(10ms);
  ASSERT_TRUE(cluster_.damage_payload(0, kEntryCount + 1));
  cluster_.stop_node(1, true);
  for (const NodeId node : {2, 3}) {
    cluster_.get_process(node).process.pause();
  }
  cluster_.run_controller();
  simulation_.run_for(100ms);
  for (const NodeId node : {0, 2, 3}) {
    restart_node(node);
  }
  cluster_.start_node(1);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount);
}

TEST_F(CopySafetyTest, RestartedBackupThatNeverWroteIsNotTakenForWiped) {
  cluster_.set_impaired(1, true);
  for (const NodeId node : {2, 3}) {
    cluster_.get_process(node).process.pause();
  }
  cluster_.run_controller();
  simulation_.run_for(100ms);
  lose_disk(0);
  cluster_.start_node(0);
  restart_node(2);
  restart_node(3);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, DamagedEntryThatANewBackupNeverGotIsNoLoss) {
  cluster_.get_process(1).process.pause();
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(10ms);
  ASSERT_TRUE(cluster_.damage_payload(0, kEntryCount + 1));
  cluster_.stop_node(1, true);
  cluster_.run_controller();
  cluster_.start_node(1);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount);
}

TEST_F(SlowBackfillTest, BackfillEndsIfACorruptEntryIsReleasedBeforeItIsReported) {
  ASSERT_TRUE(cluster_.damage_payload(0, 1));
  impair_node(1);
  ASSERT_TRUE(simulation_.run_until([this] { return !cluster_.get_report(0).corrupt_copies.empty(); }));
  write_and_commit({.key = 0, .releases = kEarlierEntries});
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, DamagedBackupAndSilentPrimaryLoseNothing) {
  ASSERT_TRUE(cluster_.damage_payload(1, 3));
  cluster_.get_process(0).process.pause();
  cluster_.set_silent(0, true);
  EXPECT_FALSE(cluster_.run_controller_until([this] { return cluster_.is_fully_replicated(); }, 3s));
  EXPECT_EQ(cluster_.get_assignment(0).state, PartitionState::kWaiting);
  cluster_.get_process(0).process.resume();
  cluster_.set_silent(0, false);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, CopiesThatAreDamagedInDifferentEntriesMakeOneCompleteCopy) {
  ASSERT_TRUE(cluster_.damage_payload(0, 3));
  ASSERT_TRUE(cluster_.damage_payload(1, 5));
  restart_node(0);
  restart_node(1);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, CopiesThatHaveLostDifferentRecordsMakeOneCompleteCopy) {
  simulation_.run_for(2s);
  for (const auto& [node, index] : {std::pair<NodeId, EntryIndex>(0, 3), {1, kEntryCount}}) {
    ASSERT_TRUE(cluster_.damage_entry_record(node, index));
    restart_node(node);
  }
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, LostRecordsOfACommittedAndAnUncommittedEntryOfTwoEpochsAreNoLoss) {
  // The backup's disk does not learn that entry 11 commits in the new epoch, and never gets entry 12.
  cluster_.get_process(1).process.pause();
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  cluster_.assign(0, cluster_.get_assignment(0).holders);
  cluster_.publish_map();
  simulation_.run_for(10ms);
  cluster_.get_process(1).process.resume();
  ASSERT_TRUE(cluster_.wait_until_committed());
  cluster_.get_process(1).process.pause();
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(2s);
  ASSERT_TRUE(cluster_.damage_entry_record(0, 3) && cluster_.damage_entry_record(0, kEntryCount + 2));
  restart_node(0);
  restart_node(1);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, LastRecordThatBothCopiesHaveLostIsALoss) {
  simulation_.run_for(2s);
  for (const NodeId node : {0, 1}) {
    ASSERT_TRUE(cluster_.damage_entry_record(node, kEntryCount));
    restart_node(node);
  }
  EXPECT_TRUE(wait_until_lost());
}

TEST_F(CopySafetyTest, LostLastRecordBesideAWipedDiskIsALoss) {
  simulation_.run_for(2s);
  ASSERT_TRUE(cluster_.damage_entry_record(1, kEntryCount));
  lose_disk(0);
  cluster_.start_node(0);
  restart_node(1);
  EXPECT_TRUE(wait_until_lost());
}

TEST_F(CopySafetyTest, CopyThatHasLostRecordsSuppliesADamagedPayload) {
  ASSERT_TRUE(cluster_.damage_payload(0, 8));
  cluster_.get_image(1).files.begin()->second[20] ^= 1;
  restart_node(0);
  restart_node(1);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, DamagedEntryThatNeverCommittedIsNoLoss) {
  simulation_.get_fabric().set_blocked("node0", "node1", true);
  for (int i = 0; i < 2; ++i) {
    cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
    simulation_.run_for(10ms);
  }
  ASSERT_TRUE(cluster_.damage_payload(0, kEntryCount + 1));
  restart_node(0);
  restart_node(1);
  simulation_.get_fabric().set_blocked("node0", "node1", false);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount);
}

TEST_F(CopySafetyTest, DamagedLastEntryIsALossIfTheOtherHoldersWipeWasNeverReported) {
  ASSERT_TRUE(cluster_.damage_payload(1, kEntryCount));
  lose_disk(0);
  cluster_.start_node(0);
  simulation_.run_for(100ms);
  restart_node(0);
  EXPECT_TRUE(wait_until_lost());
}

TEST_F(CopySafetyTest, LastEntryThatIsDamagedOnBothHoldersIsALoss) {
  // The next entry ends the primary's batch, without recording the commit of the damaged one.
  cluster_.get_process(1).process.pause();
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(10ms);
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 777});
  simulation_.run_for(10ms);
  cluster_.get_process(1).process.resume();
  ASSERT_TRUE(cluster_.wait_until_committed());
  ASSERT_TRUE(cluster_.damage_payload(0, kEntryCount + 1) && cluster_.damage_payload(1, kEntryCount + 1));
  restart_node(0);
  EXPECT_TRUE(wait_until_lost());
}

TEST_F(CopySafetyTest, AcceptedLossKeepsEveryIntactEntryOfEveryCopy) {
  for (const auto& [node, seed] : {std::pair(0, 3), std::pair(0, 4), std::pair(1, 4), std::pair(1, 5)}) {
    ASSERT_TRUE(cluster_.damage_payload(node, seed));
  }
  restart_node(0);
  restart_node(1);
  ASSERT_TRUE(wait_until_lost());
  model_.partitions[0].live_indexes.erase(4);
  accept_loss_of_entry(4);
  restart_node(0);
  restart_node(1);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, AcceptedLossCoversDamageThatNoReadHasFound) {
  lose_entry_to_unread_damage(3);
  for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
    cluster_.damage_payload(node, 7);
  }
  model_.partitions[0].live_indexes.erase(7);
  ASSERT_EQ(cluster_.accept_losses().size(), 1U);
  expect_two_complete_copies();
  EXPECT_EQ(list_live_indexes().size(), kEntryCount - 2);
}

TEST_F(CopySafetyTest, UnreadDamageAndADiskLossAreDeclaredAndCostOnlyThatEntry) {
  lose_entry_to_unread_damage(4);
  accept_loss_of_entry(4);
}

TEST_F(SlowBackfillTest, RestoreFetchesAnEntryThatIsDamagedWhileItWaits) {
  impair_node(1);
  write_and_commit({.payload_bytes = 100});
  const NodeId backup = cluster_.get_assignment(0).holders[1].shard.node;
  // Only the silent retired holder has entry 9 intact, and it lacks entry 11.
  cluster_.set_silent(1, true);
  cluster_.get_process(1).process.pause();
  set_port_rates(backup, 10'000);
  ASSERT_TRUE(cluster_.damage_payload(0, 9));
  ASSERT_TRUE(cluster_.run_controller_until([this] { return cluster_.get_assignment(0).is_restoring; }));
  cluster_.run_controller_until([] { return false; }, 3s);
  ASSERT_TRUE(cluster_.damage_payload(cluster_.get_assignment(0).holders[0].shard.node, kEntryCount + 1));
  cluster_.run_controller_until([] { return false; }, 2 * Scrubber::kPassInterval + 3s);
  cluster_.get_process(1).process.resume();
  cluster_.set_silent(1, false);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, AcceptedLossStartsEmptyIfNoHolderRuns) {
  lose_disk(0);
  lose_disk(1);
  cluster_.run_controller();
  model_.partitions[0] = {};
  ASSERT_EQ(cluster_.accept_losses().size(), 1U);
  expect_two_complete_copies();
  write_and_commit({.payload_bytes = 100});
  EXPECT_THAT(list_live_indexes(), ElementsAre((EntryIndex{1} << kHistoryIndexShift) + 1));
}

TEST_F(CopySafetyTest, ScrubbingRepairsColdPayloadsOfBothHolders) {
  ASSERT_TRUE(cluster_.damage_payload(0, 3));
  ASSERT_TRUE(cluster_.damage_payload(1, 10));
  cluster_.run_controller_until([] { return false; }, 2 * Scrubber::kPassInterval + 3s);
  ASSERT_TRUE(cluster_.is_fully_replicated());
  lose_disk(0);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, ScrubbingRewritesDamagedRecords) {
  for (auto& [file, bytes] : cluster_.get_image(1).files) {
    bytes[20] ^= 1;
  }
  cluster_.run_controller_until([] { return false; }, 2 * Scrubber::kPassInterval + 3s);
  lose_disk(0);
  cluster_.start_node(0);
  restart_node(1);
  expect_two_complete_copies();
}

TEST_F(CopySafetyTest, ScrubbingFreesTheSegmentOfADamagedReleasedPayload) {
  write_and_commit({.key = 1, .releases = kEarlierEntries});
  simulation_.run_for(200ms);
  ASSERT_TRUE(cluster_.damage_payload(1, kEntryCount));
  simulation_.run_for(2 * Scrubber::kPassInterval + 3s);
  SimulatedDisk disk(cluster_.get_process(1).process, cluster_.get_image(1));
  EXPECT_EQ(recover_log(disk).damaged_sequence, 0U);
}

TEST_F(CopySafetyTest, DamageInTheLastEntryOfAnIdleLogIsNotTakenForATornWrite) {
  write_and_commit({.payload_bytes = 100});
  simulation_.run_for(1500ms);
  ASSERT_TRUE(cluster_.damage_payload(1, kEntryCount + 1));
  lose_disk(0);
  cluster_.start_node(0);
  restart_node(1);
  EXPECT_TRUE(wait_until_lost());
}

TEST_F(CopySafetyTest, ScrubbingIsPaced) {
  const auto get_scrubbed_bytes = [this] {
    return cluster_.get_process(1).log->get_status()["scrubbed_bytes"].get<uint64_t>();
  };
  ASSERT_TRUE(simulation_.run_until([&] { return get_scrubbed_bytes() > 0; }, 3 * Scrubber::kPassInterval));
  simulation_.run_for(250ms);
  EXPECT_LT(get_scrubbed_bytes(), 1'500'000U);
  simulation_.run_for(5s);
  EXPECT_GT(get_scrubbed_bytes(), kEntryCount * 300'000);
}

TEST_F(CopySafetyTest, TruncationThatAnOldDiskPermitsIsReported) {
  const DiskImage old_image = cluster_.get_image(0);
  write_and_commit({.payload_bytes = 777});
  ASSERT_TRUE(cluster_.damage_payload(1, kEntryCount + 1));
  cluster_.stop_node(0, true);
  cluster_.get_image(0) = old_image;
  cluster_.start_node(0);
  model_.partitions[0].live_indexes.erase(kEntryCount + 1);
  model_.partitions[0].committed_index = kEntryCount;
  expect_two_complete_copies();
  EXPECT_EQ(cluster_.get_process(1).log->get_status()["unverified_truncation_count"], 1);
}

TEST_F(CopySafetyTest, PartlyDroppedCopyIsNotTakenForASecondLostDisk) {
  // These writes fill the queue of the failing disk, so the drop of the obsolete copy cannot finish.
  cluster_.get_process(1).disk.set_faults({.is_full = true});
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 1'800'000});
  simulation_.run_for(200ms);
  cluster_.set_impaired(1, true);
  cluster_.run_controller();
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  cluster_.run_controller_until([] { return false; }, 200ms);
  ASSERT_EQ(cluster_.get_process(1).log->get_status()["incomplete_partition_count"], 1);

  const Holder backup = cluster_.get_assignment(0).holders[1];
  cluster_.add_retired_holder(0,
                              {backup.shard, backup.incarnation, get_next_epoch(cluster_.get_assignment(0).epoch) - 1});
  cluster_.assign(0, {cluster_.make_holder(0), cluster_.make_holder(1, HolderState::kBackfilling)});
  lose_disk(0);
  cluster_.publish_map();
  simulation_.run_for(10ms);
  cluster_.get_process(1).disk.set_faults({});
  cluster_.start_node(0);
  expect_two_complete_copies();
}

/// Node 2 has a third copy, so the map may unlist node 1.
class ObsoleteCopyTest : public CopySafetyTest {
 protected:
  void SetUp() override {
    CopySafetyTest::SetUp();
    cluster_.assign(
        0, {cluster_.make_holder(0), cluster_.make_holder(1), cluster_.make_holder(2, HolderState::kBackfilling)});
    cluster_.publish_map();
    simulation_.run_for(1s);
  }

  /// Returns the number of entries that node 1 then keeps.
  size_t list_holders(const Holders& holders) {
    cluster_.assign(0, holders);
    cluster_.publish_map();
    simulation_.run_for(2s);
    return cluster_.get_process(1).log->get_status()["entry_count"];
  }
};

TEST_F(ObsoleteCopyTest, StaysWhileAListedProcessHasEnded) {
  const Holders holders = {cluster_.make_holder(0), cluster_.make_holder(2)};
  restart_node(2);
  EXPECT_EQ(list_holders(holders), kEntryCount);
  EXPECT_EQ(list_holders({cluster_.make_holder(0), cluster_.make_holder(2)}), 0U);
}

TEST_F(ObsoleteCopyTest, StaysIfTheListedHoldersLackItsCommittedEntries) {
  lose_disk(2);
  cluster_.start_node(2);
  model_.partitions[0] = {};
  EXPECT_EQ(list_holders({cluster_.make_holder(2), cluster_.make_holder(3)}), kEntryCount);
}

TEST_F(ObsoleteCopyTest, StaysIfOldDisksHaveSkippedTheIndexOfItsCommittedEntry) {
  const std::map<NodeId, DiskImage> old_images = {{0, cluster_.get_image(0)}, {2, cluster_.get_image(2)}};
  const LogModel::Partition old_model = model_.partitions[0];
  write_and_commit({.payload_bytes = 100});
  write_and_commit({.payload_bytes = 100});
  simulation_.run_for(200ms);
  model_.partitions[0] = old_model;
  cluster_.stop_node(1, false);
  for (const auto& [node, image] : old_images) {
    cluster_.stop_node(node, true);
    cluster_.get_image(node) = image;
    cluster_.start_node(node);
  }
  cluster_.start_branch(0, 1'000'000);
  cluster_.assign(0, {cluster_.make_holder(0), cluster_.make_holder(2)});
  cluster_.start_node(1);
  EXPECT_EQ(list_holders({cluster_.make_holder(0), cluster_.make_holder(2)}), kEntryCount + 2);
  EXPECT_THAT(cluster_.get_report(1).disk_error, HasSubstr("diverged"));
}

TEST_F(CopySafetyTest, LaterThirdCopyIsKeptIfTheOldDisksHaveNoEntryOfItsKey) {
  simulation_.run_for(200ms);
  model_.partitions[0] = {};
  cluster_.start_branch(0, 1'000'000);
  cluster_.assign(0, {cluster_.make_holder(2), cluster_.make_holder(3)});
  cluster_.publish_map();
  simulation_.run_for(2s);
  EXPECT_EQ(cluster_.get_process(1).log->get_status()["entry_count"], kEntryCount);
}

TEST_F(ObsoleteCopyTest, SuppliesAnEntryWithUnreadDamageAfterAMoveAndADiskLoss) {
  // Node 1 then has the space to wait for the reads.
  write_and_commit({.key = 1, .releases = kEarlierEntries});
  simulation_.run_for(200ms);
  ASSERT_TRUE(cluster_.damage_payload(2, 3));
  EXPECT_EQ(list_holders({cluster_.make_holder(0), cluster_.make_holder(2)}), kEntryCount / 2 + 1);
  lose_disk(0);
  cluster_.start_node(0);
  expect_two_complete_copies();
}

/// Both listed holders lack the committed entries of node 1, as with two old disks or a map of another history.
class ContradictedMapTest : public CopySafetyTest {
 protected:
  void expect_loss_report_and_full_recovery(const Holders& holders) {
    simulation_.run_for(200ms);
    lose_disk(0);
    const LogModel::Partition expected = std::exchange(model_.partitions[0], {});
    cluster_.assign(0, holders);
    cluster_.publish_map();
    ASSERT_TRUE(wait_until_lost());
    model_.partitions[0] = expected;
    ASSERT_EQ(cluster_.accept_losses().size(), 1U);
    expect_two_complete_copies();
    EXPECT_EQ(list_live_indexes().size(), kEntryCount);
  }
};

TEST_F(ContradictedMapTest, UnlistedCopyReportsTheLoss) {
  expect_loss_report_and_full_recovery({cluster_.make_holder(2), cluster_.make_holder(3)});
}

TEST_F(ContradictedMapTest, FollowerIsNotOverwritten) {
  expect_loss_report_and_full_recovery({cluster_.make_holder(2), cluster_.make_holder(1, HolderState::kBackfilling)});
}

/// Nodes 2 and 3 have continued from an earlier state, as after a restore of a backup. Node 1 has kept its disk.
class DivergedCopyTest : public CopySafetyTest {
 protected:
  void SetUp() override {
    CopySafetyTest::SetUp();
    ASSERT_NO_FATAL_FAILURE(start_empty_branch());
    for (size_t i = 0; i < 2; ++i) {
      write_and_commit({.payload_bytes = 100});
    }
    cluster_.start_node(1);
    cluster_.run_controller_until([] { return false; }, 2s);
  }
};

TEST_F(DivergedCopyTest, IsKeptAndReportedWhileTheHoldersContinue) {
  ASSERT_EQ(cluster_.get_assignment(0).state, PartitionState::kActive);
  // The holders' indexes pass those of the copy.
  for (size_t i = 0; i < kEntryCount; ++i) {
    write_and_commit({.payload_bytes = 100});
  }
  restart_node(2);
  restart_node(3);
  expect_two_complete_copies();
  simulation_.run_for(2s);
  EXPECT_EQ(list_live_indexes().size(), kEntryCount + 2);
  EXPECT_EQ(cluster_.get_process(1).log->get_status()["entry_count"], kEntryCount);
  EXPECT_THAT(cluster_.get_report(1).disk_error, HasSubstr("diverged"));
}

TEST_F(CopySafetyTest, CopyOfAnEpochAfterARestoredMapLeavesEmptyHoldersActive) {
  const uint32_t restored_epoch = cluster_.get_assignment(0).epoch;
  for (const NodeId node : {2, 3}) {
    cluster_.stop_node(node, false);
  }
  cluster_.set_epoch(0, restored_epoch + 10 * kTermsPerEpoch);
  cluster_.publish_map();
  simulation_.run_for(200ms);
  write_and_commit({.payload_bytes = 100});
  write_and_commit({.payload_bytes = 100});
  lose_disk(0);
  cluster_.stop_node(1, false);
  model_.partitions[0] = {};
  cluster_.set_epoch(0, restored_epoch);
  for (const NodeId node : {1, 2, 3}) {
    cluster_.start_node(node);
  }
  cluster_.assign(0, {cluster_.make_holder(2), cluster_.make_holder(3)});
  cluster_.publish_map();
  cluster_.run_controller_until([] { return false; }, 2s);
  EXPECT_EQ(cluster_.get_assignment(0).state, PartitionState::kActive);
  EXPECT_THAT(cluster_.get_report(1).disk_error, HasSubstr("diverged"));
}

TEST_F(DivergedCopyTest, DivergedCopySurvivesARestartOfItsNode) {
  for (size_t i = 0; i < kEntryCount; ++i) {
    write_and_commit({.payload_bytes = 100});
  }
  ASSERT_EQ(cluster_.get_process(1).log->get_status()["entry_count"], kEntryCount);
  restart_node(1);
  cluster_.run_controller_until([] { return false; }, 5s);
  EXPECT_EQ(cluster_.get_process(1).log->get_status()["entry_count"], kEntryCount);
  EXPECT_THAT(cluster_.get_report(1).disk_error, HasSubstr("diverged"));
}

TEST_F(CopySafetyTest, DivergedCopyLeavesAnEmptyPartitionActive) {
  ASSERT_NO_FATAL_FAILURE(start_empty_branch());
  cluster_.start_node(1);
  cluster_.run_controller_until([] { return false; }, 2s);
  EXPECT_EQ(cluster_.get_assignment(0).state, PartitionState::kActive);
  EXPECT_THAT(cluster_.get_report(1).disk_error, HasSubstr("diverged"));
}

/// The controller impairs node 0 once that reports its full disk.
class FullDiskTest : public SlowBackfillTest {
 protected:
  bool wait_for_other_primary() {
    cluster_.get_process(0).disk.set_faults({.is_full = true});
    return cluster_.run_controller_until([this] {
      cluster_.set_impaired(0, !cluster_.get_report(0).disk_error.empty());
      return is_acquired() && get_primary() != 0;
    });
  }
};

TEST_F(FullDiskTest, WinnerOfAComparisonHandsOverWithoutWriting) {
  restart_node(0);
  restart_node(1);
  ASSERT_TRUE(wait_for_other_primary());
  EXPECT_EQ(list_live_indexes().size(), kEntryCount);
}

TEST_F(FullDiskTest, RestorerThatCannotWriteBecomesASource) {
  impair_node(1);
  // Only the new backup syncs this entry, so node 0 would have to fetch it.
  cluster_.get_process(0).disk.set_faults({.is_full = true});
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 100});
  simulation_.run_for(1s);
  restart_node(cluster_.get_assignment(0).holders[1].shard.node);
  restart_node(0);
  ASSERT_TRUE(wait_for_other_primary());
  EXPECT_EQ(list_live_indexes().size(), kEntryCount + 1);
}

TEST_F(CopySafetyTest, LostPartitionContinuesWhenItsHoldersReturnWithTheirRealDisks) {
  const DiskImage real_images[] = {cluster_.get_image(0), cluster_.get_image(1)};
  for (const NodeId node : {0, 1}) {
    lose_disk(node);
    cluster_.start_node(node);
  }
  ASSERT_TRUE(wait_until_lost());
  for (const NodeId node : {0, 1}) {
    cluster_.stop_node(node, true);
    cluster_.get_image(node) = real_images[node];
    cluster_.start_node(node);
  }
  expect_two_complete_copies();
  EXPECT_EQ(cluster_.get_assignment(0).history, 0U);
}

TEST_F(CopySafetyTest, BackupDoesNotAcknowledgeForAHolderThatAdvertisesItsAddress) {
  cluster_.get_node_info(2).shards = cluster_.get_node_info(1).shards;
  cluster_.assign(
      0, {cluster_.make_holder(0), cluster_.make_holder(1), cluster_.make_holder(2, HolderState::kBackfilling)});
  cluster_.publish_map();
  EXPECT_FALSE(simulation_.run_until([this] { return !cluster_.get_report(0).synchronized_followers.empty(); }, 2s));
}

TEST_F(CopySafetyTest, ReplacedProcessIsNoRestoreSource) {
  ++cluster_.get_node_info(1).incarnation;
  cluster_.set_silent(1, true);
  ASSERT_TRUE(cluster_.damage_payload(0, 3));
  cluster_.get_client(0).read_entries(0);
  simulation_.run_for(100ms);
  ASSERT_TRUE(cluster_.run_controller_until([this] { return cluster_.get_assignment(0).is_restoring; }));
  simulation_.run_for(1s);
  EXPECT_EQ(cluster_.get_report(0).positions.at(0).corrupt_entry_count, 1U);
}

TEST_F(CopySafetyTest, BlockedReadIsADiskErrorUntilItCompletes) {
  cluster_.get_image(0).are_reads_blocked = true;
  cluster_.get_client(0).read_entries(0);
  simulation_.run_for(ReadHealth::kReadTimeout + 500ms);
  EXPECT_EQ(cluster_.get_report(0).disk_error, "a log read does not complete");
  cluster_.get_image(0).are_reads_blocked = false;
  simulation_.run_for(500ms);
  EXPECT_EQ(cluster_.get_report(0).disk_error, "");
}

TEST(PlannedMoveTest, IsCancelledIfALargeEntryDoesNotFitATargetBelowItsCapacity) {
  LogCluster cluster(1, 4, 3);
  ASSERT_TRUE(cluster.wait_until_fully_replicated());
  for (const auto& [partition, byte_count] : {std::pair(2, 2'800'000U), {0, 1'900'000}, {0, 1'500'000}, {0, 1}}) {
    ASSERT_TRUE(cluster.get_client(partition).write_entry(partition, {.payload_bytes = byte_count}));
    ASSERT_TRUE(cluster.wait_until_committed());
  }
  cluster.assign(0,
                 {cluster.make_holder(0), cluster.make_holder(1), cluster.make_holder(2, HolderState::kBackfilling)});
  cluster.publish_map();
  cluster.get_simulation().run_for(2s);
  ASSERT_THAT(cluster.get_report(2).used_fraction, testing::DoubleNear(0.96, 0.02));
  EXPECT_TRUE(cluster.run_controller_until([&] { return !cluster.get_assignment(0).lists_copy({2, 0}); }));
}

}  // namespace
}  // namespace eagerpipe
