#include <numbers>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/load_control.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Not;
using enum EntryPlan::Releases;

/// Partition p has node p as its primary, and the next node as its backup.
class ReplicationTest : public testing::Test {
 protected:
  void write_and_commit(NodeId node, PartitionId partition, const EntryPlan& plan) {
    ASSERT_TRUE(cluster_.get_client(node).write_entry(partition, plan));
    ASSERT_TRUE(cluster_.wait_until_committed());
  }

  /// Makes the backup the primary, whose client then checks every live entry.
  void check_backup(PartitionId partition) {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated());
    const auto holders = cluster_.get_assignment(partition).holders;
    cluster_.assign(partition, {holders[1], holders[0]});
    cluster_.publish_map();
    ASSERT_TRUE(cluster_.wait_until_fully_replicated());
    ASSERT_TRUE(cluster_.wait_until_committed());
    EXPECT_EQ(model_.failed_read_count, 0U);
  }

  void set_waiting(PartitionId partition) {
    cluster_.assign(partition, cluster_.get_assignment(partition).holders, PartitionState::kWaiting);
    cluster_.publish_map();
    simulation_.run_for(10ms);
  }

  std::vector<NodeId> list_stalled_followers(NodeId primary) {
    std::vector<NodeId> nodes;
    for (const FollowerDelay& follower : cluster_.get_report(primary).follower_delays) {
      if (follower.delay >= kLoadControl.holder_stall_delay) {
        nodes.push_back(follower.shard.node);
      }
    }
    return nodes;
  }

  LogCluster cluster_{1, 3, 3};
  Simulation& simulation_ = cluster_.get_simulation();
  LogModel& model_ = cluster_.get_model();
};

TEST_F(ReplicationTest, CommitWaitsForBothDisks) {
  for (const NodeId slow_node : {0, 1}) {
    cluster_.get_process(slow_node).disk.set_faults({.write_delay = 100ms});
    const uint64_t committed_count = model_.committed_count;
    for (int i = 0; i < 2; ++i) {
      cluster_.get_client(0).write_entry(0, {.payload_bytes = 100});
      simulation_.run_for(49ms);
    }
    EXPECT_EQ(model_.committed_count, committed_count);
    // The second entry is in the next batch.
    simulation_.run_for(100ms);
    EXPECT_EQ(model_.committed_count, committed_count + 1);
    EXPECT_TRUE(cluster_.wait_until_committed(10ms));
    cluster_.get_process(slow_node).disk.set_faults({});
  }
}

TEST_F(ReplicationTest, NeverCommitsOneCopy) {
  cluster_.assign(0, {cluster_.make_holder(0)});
  cluster_.deliver_map(0);
  cluster_.get_client(0).write_entry(0, {});
  EXPECT_FALSE(cluster_.wait_until_committed(1s));
  cluster_.assign(0, {cluster_.make_holder(0), cluster_.make_holder(2, HolderState::kBackfilling)});
  cluster_.publish_map();
  check_backup(0);
  EXPECT_EQ(model_.committed_count, 1U);
}

TEST_F(ReplicationTest, PausedBackupBlocksOnlyItsPartitions) {
  cluster_.assign(1, {cluster_.make_holder(0), cluster_.make_holder(2)});
  cluster_.publish_map();
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  cluster_.get_process(1).process.pause();
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 3'000'000});
  simulation_.run_for(100ms);
  cluster_.get_client(0).write_entry(1, {.payload_bytes = 1'000'000});
  simulation_.run_for(100ms);
  EXPECT_EQ(model_.partitions[0].committed_index, 0U);
  EXPECT_EQ(model_.partitions[1].committed_index, 1U);
  simulation_.run_for(3s);
  EXPECT_THAT(list_stalled_followers(0), ElementsAre(1));
  cluster_.get_process(1).process.resume();
  EXPECT_TRUE(cluster_.wait_until_committed());
  simulation_.run_for(100ms);
  EXPECT_THAT(list_stalled_followers(0), IsEmpty());
}

TEST_F(ReplicationTest, ReportsTheDelayOfASlowDiskAtBothEndsUntilTheLogIsIdle) {
  cluster_.get_process(1).disk.set_faults({.write_delay = 80ms});
  for (int count = 0; count < 10; ++count) {
    write_and_commit(0, 0, {.payload_bytes = 100});
  }
  EXPECT_THAT(cluster_.get_report(0).follower_delays,
              ElementsAre(Field(&FollowerDelay::delay, AllOf(testing::Ge(80ms), testing::Le(200ms)))));
  EXPECT_LT(cluster_.get_report(0).write_delay, 20ms);
  EXPECT_GE(cluster_.get_report(1).write_delay, 80ms);
  simulation_.run_for(5s);
  EXPECT_THAT(cluster_.get_report(0).follower_delays, IsEmpty());
  EXPECT_EQ(cluster_.get_report(1).write_delay, 0s);
  EXPECT_GE(cluster_.get_report(1).last_write_duration, 80ms);
}

TEST_F(ReplicationTest, ReportsAFollowerThatHasNeverAnswered) {
  cluster_.stop_node(0, false);
  cluster_.start_node(0);
  cluster_.get_process(1).process.pause();
  cluster_.assign(0, {cluster_.make_holder(0), cluster_.make_holder(1)});
  cluster_.publish_map();
  simulation_.run_for(1s);
  EXPECT_THAT(list_stalled_followers(0), IsEmpty());
  simulation_.run_for(1s);
  EXPECT_THAT(list_stalled_followers(0), ElementsAre(1));
}

TEST_F(ReplicationTest, ReplacedPrimaryCommitsNothing) {
  write_and_commit(0, 0, {.payload_bytes = 100});
  cluster_.assign(0, {cluster_.make_holder(1), cluster_.make_holder(2, HolderState::kBackfilling)});
  cluster_.deliver_map(1);
  cluster_.deliver_map(2);
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 200});
  simulation_.run_for(1s);
  EXPECT_EQ(model_.committed_count, 1U);
  cluster_.get_client(1).write_entry(0, {.payload_bytes = 300});
  simulation_.run_for(1s);

  // The old primary returns as a backup, with another entry at index 2.
  cluster_.assign(0, {cluster_.make_holder(1), cluster_.make_holder(0, HolderState::kBackfilling)});
  cluster_.publish_map();
  check_backup(0);
  EXPECT_EQ(model_.committed_bytes, 400U);
}

TEST_F(ReplicationTest, RestartedBackupDoesNotCountUnderItsOldIncarnation) {
  cluster_.stop_node(1, false);
  cluster_.start_node(1);
  cluster_.get_client(0).write_entry(0, {});
  EXPECT_FALSE(cluster_.wait_until_committed(1s));
}

TEST_F(ReplicationTest, ManifestMayPrecedeTheMap) {
  cluster_.assign(0, {cluster_.make_holder(0), cluster_.make_holder(2, HolderState::kBackfilling)});
  cluster_.deliver_map(0);
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 100});
  EXPECT_FALSE(cluster_.wait_until_committed(500ms));
  cluster_.deliver_map(2);
  EXPECT_TRUE(cluster_.wait_until_committed(10ms));
}

TEST_F(ReplicationTest, OpenWriterSurvivesAChangeOfBackup) {
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 2'000'000, .pause_offset = 1'000'000});
  simulation_.run_for(100ms);
  cluster_.stop_node(1, true);
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  cluster_.get_client(0).resume_writers();
  ASSERT_TRUE(cluster_.wait_until_committed());
  EXPECT_EQ(model_.committed_bytes, 2'000'000U);
  check_backup(0);
}

TEST_F(ReplicationTest, NewEntriesCommitBeforeTheBackfillEnds) {
  write_and_commit(0, 0, {.payload_bytes = 4'000'000});
  simulation_.get_fabric().set_port("node2", 0, {.rate_mbit_s = 20});
  simulation_.get_fabric().set_port("node2", 1, {.rate_mbit_s = 20});
  cluster_.assign(0, {cluster_.make_holder(0), cluster_.make_holder(2, HolderState::kBackfilling)});
  cluster_.publish_map();
  simulation_.run_for(10ms);
  write_and_commit(0, 0, {.payload_bytes = 100});
  EXPECT_THAT(cluster_.get_report(0).synchronized_followers, IsEmpty());
  EXPECT_EQ(cluster_.get_process(2).log->get_status()["incomplete_partition_count"], 1);
  // The former backup keeps its copy until the new one is complete.
  EXPECT_GT(cluster_.get_process(1).log->get_used_bytes(), 4'000'000U);
  check_backup(0);
  EXPECT_EQ(cluster_.get_process(1).log->get_used_bytes(), 0U);
}

TEST_F(ReplicationTest, TellsAPartitionWithoutEntriesFromAWipedDisk) {
  cluster_.stop_node(0, true);
  cluster_.stop_node(1, true);
  cluster_.get_image(1) = {};
  cluster_.start_node(0);
  cluster_.start_node(1);
  set_waiting(0);
  EXPECT_THAT(cluster_.get_report(0).positions, ElementsAre(Field(&CopyPosition::state, CopyState::kUsable)));
  EXPECT_THAT(cluster_.get_report(1).positions, ElementsAre(Field(&CopyPosition::state, CopyState::kEmpty)));
}

TEST_F(ReplicationTest, OldDiskReportsALowerPosition) {
  write_and_commit(0, 0, {.payload_bytes = 100});
  const DiskImage old_image = cluster_.get_image(0);
  write_and_commit(0, 0, {.payload_bytes = 100});
  cluster_.stop_node(0, true);
  cluster_.get_image(0) = old_image;
  cluster_.start_node(0);
  set_waiting(0);
  EXPECT_THAT(cluster_.get_report(0).positions, ElementsAre(Field(&CopyPosition::last_index, 1)));
  EXPECT_THAT(cluster_.get_report(1).positions, ElementsAre(Field(&CopyPosition::last_index, 2)));
}

TEST_F(ReplicationTest, CorruptCopyIsReportedAndRestored) {
  write_and_commit(0, 0, {.payload_bytes = 1'000'000});
  cluster_.get_image(0).corrupt(1, 20);
  cluster_.get_client(0).read_entries(0);
  ASSERT_TRUE(cluster_.wait_until_committed());
  EXPECT_EQ(std::exchange(model_.failed_read_count, 0), 1U);
  EXPECT_THAT(cluster_.get_report(0).corrupt_copies, ElementsAre(Field(&PartitionTerm::partition, 0)));
  cluster_.assign(0, {cluster_.make_holder(1), cluster_.make_holder(0, HolderState::kBackfilling)});
  cluster_.publish_map();
  check_backup(0);
  EXPECT_THAT(cluster_.get_report(0).corrupt_copies, IsEmpty());
}

TEST_F(ReplicationTest, ReportsABackupWithAFullOrStalledDisk) {
  cluster_.get_process(1).disk.set_faults({.is_full = true});
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 100});
  simulation_.run_for(500ms);
  EXPECT_THAT(cluster_.get_report(1).disk_error, Not(IsEmpty()));
  simulation_.run_for(1200ms);
  EXPECT_THAT(list_stalled_followers(0), ElementsAre(1));
  EXPECT_FALSE(cluster_.get_client(0).write_entry(0, {.payload_bytes = 100}));

  cluster_.get_process(1).disk.set_faults({});
  ASSERT_TRUE(cluster_.wait_until_committed());
  cluster_.get_process(1).disk.set_faults({.write_delay = 10s});
  cluster_.get_client(0).write_entry(0, {.payload_bytes = 100});
  simulation_.run_for(2500ms);
  EXPECT_THAT(list_stalled_followers(0), ElementsAre(1));
}

TEST_F(ReplicationTest, FullBackupRefusesDataButTakesReleases) {
  write_and_commit(0, 0, {.payload_bytes = 200'000});
  write_and_commit(1, 1, {.payload_bytes = 4'600'000});
  simulation_.run_for(200ms);
  EXPECT_FALSE(cluster_.get_client(0).write_entry(0, {.payload_bytes = 200'000}));
  write_and_commit(0, 0, {.payload_bytes = 200'000, .releases = kEarlierEntriesAndItself});
  simulation_.run_for(300ms);
  write_and_commit(0, 0, {.payload_bytes = 200'000});
}

TEST_F(ReplicationTest, PrimariesThatCountOnTheSameSpaceDoNotDeadlock) {
  cluster_.assign(2, {cluster_.make_holder(2), cluster_.make_holder(1)});
  cluster_.publish_map();
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  ASSERT_TRUE(cluster_.get_client(0).write_entry(0, {.payload_bytes = 4'000'000}));
  ASSERT_TRUE(cluster_.get_client(2).write_entry(2, {.payload_bytes = 4'000'000}));
  simulation_.run_for(3s);
  ASSERT_EQ(model_.committed_count, 1U);
  const int first_node = model_.partitions[0].committed_index == 1 ? 0 : 2;
  EXPECT_THAT(list_stalled_followers(2 - first_node), ElementsAre(1));
  write_and_commit(first_node, first_node, {.releases = kEarlierEntries});
  EXPECT_EQ(model_.committed_bytes, 8'000'000U);
}

TEST_F(ReplicationTest, ReportsRates) {
  write_and_commit(0, 0, {.payload_bytes = 1'000'000});
  simulation_.run_for(PartitionLoad::kTimeConstant);
  const std::vector<PartitionLoad> loads = cluster_.get_report(0).partition_loads;
  ASSERT_EQ(loads.size(), 1U);
  EXPECT_NEAR(loads[0].bytes_per_s, 1e6 / to_seconds(PartitionLoad::kTimeConstant) / std::numbers::e, 2e4);
  EXPECT_TRUE(cluster_.get_report(1).partition_loads.empty());
}

TEST(LargeReplicationTest, ChangesTheEpochOfAllPartitionsWithAFewWrites) {
  LogCluster cluster(1, 3, 4096, 64U << 20);
  const auto get_sync_count = [&] { return cluster.get_process(0).log->get_status()["sync_count"].get<uint64_t>(); };
  const uint64_t sync_count = get_sync_count();
  cluster.stop_node(1, false);
  ASSERT_TRUE(cluster.wait_until_fully_replicated());
  EXPECT_LE(get_sync_count() - sync_count, 10U);
}

TEST(LargeReplicationTest, ReplicatesAndBackfillsAnEntryOfEightTimesThePool) {
  LogCluster cluster(1, 3, 1, 128U << 20);
  ASSERT_TRUE(cluster.get_client(0).write_entry(0, {.payload_bytes = 64U << 20}));
  ASSERT_TRUE(cluster.wait_until_committed());
  for (const NodeId node : {0, 1}) {
    cluster.stop_node(node, true);
    cluster.get_image(node) = {};
    cluster.start_node(node);
    ASSERT_TRUE(cluster.wait_until_fully_replicated());
  }
  ASSERT_TRUE(cluster.wait_until_committed());
  EXPECT_EQ(cluster.get_model().failed_read_count, 0U);
}

TEST_F(ReplicationTest, EntryThatIsSentFromDiskPassesTheLiveEntriesOfASaturatedLink) {
  cluster_.assign(1, {cluster_.make_holder(0), cluster_.make_holder(1)});
  cluster_.publish_map();
  simulation_.run_for(1s);
  LogClient& client = cluster_.get_client(0);
  client.write_entry(1, {.payload_bytes = 2'000'000, .pause_offset = 1'900'000});
  simulation_.run_for(100ms);
  // The follower loses what it has of the entry.
  simulation_.get_fabric().reset_connections(LogCluster::get_host_name(1));
  simulation_.get_fabric().set_port(LogCluster::get_host_name(1), 0, {.rate_mbit_s = 10});
  simulation_.run_for(1s);
  // On a shard that is short of CPU time, new input finds the link's room before the waiting channel is notified.
  Timer input_timer(cluster_.get_process(0).process, [&] {
    while (client.get_writer_count() < 2 && cluster_.get_process(0).log->is_writable(0) &&
           client.write_entry(0, {.payload_bytes = 20'000, .releases = kEarlierEntries})) {
    }
  });
  simulation_.get_fabric().set_cpu(LogCluster::get_host_name(0), {.transfer_time = 2ms});
  input_timer.start_periodic(1ms);
  simulation_.run_for(2s);
  client.resume_writers();
  const auto& partition = cluster_.get_model().partitions[1];
  EXPECT_TRUE(simulation_.run_until([&] { return partition.committed_index > 0; }, 1s));
}

}  // namespace
}  // namespace eagerpipe
