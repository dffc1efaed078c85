// I15: after a restore of the cluster from a backup, a disk of the abandoned branch neither replaces the entries that
// are committed later, nor is dropped. The production controller makes every map.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <nlohmann/json.hpp>

#include "routing/epoch.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;

constexpr size_t kNodeCount = 3;
/// The backup lists this node as the partition's second holder.
constexpr NodeId kLateNode = 1;

class BranchTest : public testing::Test {
 protected:
  NodeId get_primary() const { return cluster_.get_assignment(0).get_primary().node; }
  size_t count_entries(NodeId node) { return cluster_.get_process(node).log->get_status()["entry_count"]; }

  void write_entries(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      ASSERT_TRUE(cluster_.get_client(get_primary()).write_entry(0, {.payload_bytes = 1000}));
      ASSERT_TRUE(cluster_.wait_until_committed());
    }
  }

  void stop_nodes() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (cluster_.is_running(node)) {
        cluster_.stop_node(node, false);
      }
    }
  }

  void start_nodes() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      cluster_.start_node(node);
    }
  }

  /// As in production, a node that reports a disk error is impaired.
  void run_controller(Duration duration = 3s) {
    const auto update_impairments = [this] {
      for (NodeId node = 0; node < kNodeCount; ++node) {
        cluster_.set_impaired(node, cluster_.is_running(node) && !cluster_.get_report(node).disk_error.empty());
      }
      has_been_lost_ |= cluster_.get_assignment(0).state == PartitionState::kLost;
      return false;
    };
    cluster_.run_controller_until(update_impairments, duration);
  }

  void restart_nodes() {
    stop_nodes();
    start_nodes();
    run_controller();
  }

  /// Takes a backup, continues for `restart_count` restarts and `entry_count` entries, and restores the backup.
  void abandon_branch(size_t restart_count, size_t entry_count, bool is_late_node_absent = false) {
    run_controller();
    const LogCluster::Backup backup = cluster_.create_backup();
    for (size_t i = 0; i < restart_count; ++i) {
      restart_nodes();
    }
    write_entries(entry_count);
    run_controller();
    late_image_ = cluster_.get_image(kLateNode);
    cluster_.restore_backup(backup);
    start_nodes();
    if (is_late_node_absent) {
      cluster_.stop_node(kLateNode, false);
    }
    run_controller();
  }

  void start_late_disk() {
    cluster_.stop_node(kLateNode, false);
    cluster_.get_image(kLateNode) = late_image_;
    cluster_.start_node(kLateNode);
    run_controller();
  }

  /// Each primary's client compares all entries with the model when it acquires the partition.
  void expect_current_branch(size_t entry_count) {
    ASSERT_TRUE(cluster_.is_fully_replicated());
    for (int round = 0; round < 2; ++round) {
      const Holders holders = cluster_.get_assignment(0).holders;
      cluster_.assign(0, {holders[1], holders[0]});
      cluster_.publish_map();
      ASSERT_TRUE(cluster_.wait_until_fully_replicated());
      ASSERT_TRUE(cluster_.wait_until_committed());
      EXPECT_EQ(count_entries(get_primary()), entry_count);
    }
    EXPECT_EQ(cluster_.get_model().failed_read_count, 0U);
  }

  void expect_diverged_copy(size_t entry_count) {
    EXPECT_EQ(count_entries(kLateNode), entry_count);
    EXPECT_THAT(cluster_.get_report(kLateNode).disk_error, HasSubstr("diverged"));
  }

  LogCluster cluster_{1, kNodeCount, 1};
  DiskImage late_image_;
  bool has_been_lost_ = false;
};

/// The parameters are the restarts of the abandoned branch, which raise its epoch, and the entries that the backup and
/// the restored cluster have. Without a restart, the backup is a snapshot of the running cluster.
class AbandonedBranchTest : public BranchTest, public testing::WithParamInterface<std::tuple<size_t, size_t, size_t>> {
 protected:
  static constexpr size_t kAbandonedCount = 5;

  void SetUp() override {
    const auto [restart_count, backup_count, new_count] = GetParam();
    write_entries(backup_count);
    abandon_branch(restart_count, kAbandonedCount);
    write_entries(new_count);
  }

  void expect_both_branches() {
    const auto [restart_count, backup_count, new_count] = GetParam();
    EXPECT_FALSE(has_been_lost_);
    expect_current_branch(backup_count + new_count);
    expect_diverged_copy(backup_count + kAbandonedCount);
  }
};

TEST_P(AbandonedBranchTest, DiskThatJoinsARunningClusterSurvivesRestartsOfAllNodes) {
  start_late_disk();
  expect_both_branches();
  for (int round = 0; round < 2; ++round) {
    restart_nodes();
    expect_both_branches();
  }
}

TEST_P(AbandonedBranchTest, DiskThatStartsWithAllNodesLosesTheComparison) {
  stop_nodes();
  cluster_.get_image(kLateNode) = late_image_;
  start_nodes();
  run_controller();
  expect_both_branches();
}

INSTANTIATE_TEST_SUITE_P(Histories, AbandonedBranchTest,
                         testing::Combine(testing::Values(0, 1, 6), testing::Values(0, 3), testing::Values(0, 2, 9)));

TEST_F(BranchTest, RecoveryKeepsTheEntriesAfterTheRestoreAndTakesSharedOnesFromTheAbandonedBranch) {
  write_entries(3);
  abandon_branch(6, 5);
  const uint64_t first_new_seed = cluster_.get_model().next_seed;
  write_entries(3);
  start_late_disk();
  stop_nodes();
  for (const NodeId node : {0, 2}) {
    ASSERT_TRUE(cluster_.damage_payload(node, 2));
    ASSERT_TRUE(cluster_.damage_payload(node, first_new_seed));
  }
  start_nodes();
  run_controller();
  ASSERT_EQ(cluster_.get_assignment(0).state, PartitionState::kLost);
  cluster_.get_model().partitions[0].live_indexes.erase(4);
  ASSERT_EQ(cluster_.accept_losses().size(), 1U);
  run_controller();
  expect_current_branch(5);
}

TEST_F(BranchTest, EntryOfTheAbandonedBranchIsNotTakenForOneWithTheSameIndexAndEpoch) {
  write_entries(3);
  // The late disk has its only new entry, but no record of that entry's commit.
  abandon_branch(1, 1);
  write_entries(1);
  start_late_disk();
  ASSERT_EQ(cluster_.get_assignment(0).holders[1].shard.node, kLateNode);
  expect_current_branch(4);
}

TEST_F(BranchTest, AbandonedBranchWithoutEntriesNeitherWinsNorIsReported) {
  write_entries(3);
  abandon_branch(6, 0);
  write_entries(1);
  stop_nodes();
  cluster_.get_image(kLateNode) = late_image_;
  start_nodes();
  run_controller();
  expect_current_branch(4);
  EXPECT_EQ(cluster_.get_report(kLateNode).disk_error, "");
}

/// The parameter is the number of restarts before the backup, and of the abandoned branch.
class AwaitedLateDiskTest : public BranchTest, public testing::WithParamInterface<std::tuple<size_t, size_t>> {};

TEST_P(AwaitedLateDiskTest, DoesNotContinueThePartitionThatWaitsForIt) {
  const auto [earlier_restart_count, restart_count] = GetParam();
  for (size_t i = 0; i < earlier_restart_count; ++i) {
    restart_nodes();
  }
  write_entries(3);
  abandon_branch(restart_count, 5, true);
  ASSERT_EQ(cluster_.get_assignment(0).state, PartitionState::kWaiting);
  cluster_.get_image(kLateNode) = late_image_;
  cluster_.start_node(kLateNode);
  run_controller();
  EXPECT_FALSE(has_been_lost_);
  expect_current_branch(3);
  expect_diverged_copy(8);
}

INSTANTIATE_TEST_SUITE_P(RestartCounts, AwaitedLateDiskTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(1, 3, 20)));

using BranchKnownIssue = BranchTest;

TEST_F(BranchKnownIssue, AwaitedLateDiskLosesToASnapshotOfTheRunningCluster) {
  write_entries(3);
  abandon_branch(0, 5, true);
  cluster_.get_image(kLateNode) = late_image_;
  cluster_.start_node(kLateNode);
  run_controller();
  ASSERT_TRUE(cluster_.is_fully_replicated());
  const size_t entry_count = count_entries(get_primary());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry_count, 3U), "entry_count");
}

TEST_F(BranchTest, BranchThatTwoDisksHaveContinuesUnderAnOlderMap) {
  write_entries(3);
  run_controller();
  LogCluster::Backup backup = cluster_.create_backup();
  restart_nodes();
  write_entries(2);
  const LogCluster::Backup current = cluster_.create_backup();
  backup.images = current.images;
  backup.expected_partitions = current.expected_partitions;
  // As after a restore of etcd, whose leader skips the epochs that may have been used.
  backup.assignments[0].epoch += 1000 * kTermsPerEpoch;
  cluster_.restore_backup(backup);
  start_nodes();
  run_controller();
  expect_current_branch(5);
}

TEST_F(BranchTest, RestartsWithoutASecondHolderAddOneBranch) {
  write_entries(2);
  restart_nodes();
  write_entries(2);
  const uint32_t replicated_branch_id = cluster_.get_assignment(0).branch_id;
  cluster_.get_simulation().get_fabric().set_partitioned(LogCluster::get_host_name(0), LogCluster::get_host_name(1),
                                                         true);
  for (int round = 0; round < 20; ++round) {
    restart_nodes();
    ASSERT_EQ(cluster_.get_assignment(0).parent_branch_id, replicated_branch_id);
  }
}

class AbsentNodeTest : public BranchTest, public testing::WithParamInterface<size_t> {};

TEST_P(AbsentNodeTest, CopyOfAnEarlierBranchIsDroppedAfterRestartsOfTheOtherNodes) {
  write_entries(2);
  restart_nodes();
  write_entries(2);
  cluster_.stop_node(kLateNode, false);
  run_controller();
  for (size_t i = 0; i < GetParam(); ++i) {
    write_entries(1);
    for (const NodeId node : {0, 2}) {
      cluster_.stop_node(node, false);
      cluster_.start_node(node);
    }
    run_controller();
  }
  cluster_.start_node(kLateNode);
  run_controller();
  expect_current_branch(4 + GetParam());
  EXPECT_EQ(count_entries(kLateNode), 0U);
  EXPECT_EQ(cluster_.get_report(kLateNode).disk_error, "");
}

INSTANTIATE_TEST_SUITE_P(RestartCounts, AbsentNodeTest, testing::Values(1, 3, 20));

}  // namespace
}  // namespace eagerpipe
