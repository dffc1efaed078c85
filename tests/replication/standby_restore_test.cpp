// Restores, recoveries and substitutions with three holders. The KnownIssue tests state the desired behavior in a check
// that is expected to fail.
#include <gtest/gtest-spi.h>
#include <nlohmann/json.hpp>

#include "storage/segment_format.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

constexpr NodeId kPrimary = 0;
constexpr NodeId kBackup = 1;
constexpr NodeId kStandby = 2;
/// Partition 0 takes about half of a log's capacity with this many entries.
constexpr size_t kEntryCount = 25;

class StandbyRestoreTest : public testing::Test {
 protected:
  void commit_entries(PartitionId partition, size_t count) {
    for (size_t i = 0; i < count; ++i) {
      const uint64_t committed_count = model_.committed_count;
      ASSERT_TRUE(cluster_.get_client(get_primary(partition)).write_entry(partition, {.payload_bytes = 100'000}));
      ASSERT_TRUE(simulation_.run_until([&] { return model_.committed_count > committed_count; }, 5s));
    }
    simulation_.run_for(200ms);
  }

  NodeId get_primary(PartitionId partition) { return cluster_.get_assignment(partition).get_primary().node; }

  bool wait_until_acquired() {
    return cluster_.run_controller_until(
        [&] { return get_primary(0) != kNoNode && cluster_.get_client(get_primary(0)).get_partitions().contains(0); });
  }

  bool is_lost() { return cluster_.get_assignment(0).state == PartitionState::kLost; }

  void set_partitioned(NodeId first, NodeId second, bool is_partitioned) {
    simulation_.get_fabric().set_partitioned(LogCluster::get_host_name(first), LogCluster::get_host_name(second),
                                             is_partitioned);
  }

  /// Partition 2 has kStandby as its primary, and no copy on kBackup.
  void fill_standby() {
    while (cluster_.get_report(kStandby).used_fraction < 0.9 && !HasFatalFailure()) {
      commit_entries(2, 1);
    }
  }

  void restart_node(NodeId node) {
    cluster_.stop_node(node, false);
    cluster_.start_node(node);
  }

  void restart_with_empty_disk(NodeId node) {
    cluster_.stop_node(node, true);
    cluster_.get_image(node) = {};
    cluster_.start_node(node);
  }

  /// All copies of the node then count as damaged.
  void restart_with_missing_segment(NodeId node) {
    cluster_.stop_node(node, false);
    const auto is_deleted = [](const auto& file) {
      const std::optional<BatchRecord> header = parse_segment_header(file.second);
      return header && header->sequence == 2;
    };
    ASSERT_EQ(std::erase_if(cluster_.get_image(node).files, is_deleted), 1U);
    cluster_.start_node(node);
  }

  /// Afterwards the map shows no impairment, but the standby cannot reach the primary to synchronize.
  void damage_standby() {
    commit_entries(0, kEntryCount);
    // The substitution gives the standby several segments.
    set_partitioned(kPrimary, kBackup, true);
    commit_entries(0, 10);
    set_partitioned(kPrimary, kBackup, false);
    simulation_.run_for(3s);
    set_partitioned(kPrimary, kStandby, true);
    restart_with_missing_segment(kStandby);
    cluster_.run_controller_until([] { return false; }, 3s);
    ASSERT_TRUE(cluster_.get_assignment(0).retired_holders.empty() && cluster_.get_assignment(0).has_complete_backup());
    commit_entries(0, 1);
  }

  LogCluster cluster_{1, 4, 3, LogSettings::kMinShardLimitBytes, 3};
  Simulation& simulation_ = cluster_.get_simulation();
  LogModel& model_ = cluster_.get_model();
};

TEST_F(StandbyRestoreTest, RecoveryUsesTheDamagedBackupIfTheStandbyLacksSpace) {
  commit_entries(0, kEntryCount);
  fill_standby();
  restart_with_empty_disk(kPrimary);
  restart_with_missing_segment(kBackup);
  ASSERT_TRUE(cluster_.run_controller_until([&] { return is_lost(); }));
  for (const AcceptedLoss& loss : cluster_.accept_losses()) {
    model_.partitions.erase(loss.partition);
  }
  ASSERT_TRUE(wait_until_acquired());
  EXPECT_GE(cluster_.get_process(get_primary(0)).log->get_status()["entry_count"], kEntryCount - 5);
  EXPECT_EQ(model_.failed_read_count, 0U);
}

TEST_F(StandbyRestoreTest, DamagedStandbyThatHasNotFollowedSinceItsStartIsNoSecondFailure) {
  damage_standby();
  restart_with_missing_segment(kPrimary);
  set_partitioned(kPrimary, kStandby, false);
  restart_node(kBackup);
  EXPECT_TRUE(wait_until_acquired());
}

TEST_F(StandbyRestoreTest, DamagedStandbyOfAnEarlierTermDoesNotPreventATruncation) {
  damage_standby();
  set_partitioned(kPrimary, kBackup, true);
  // The second entry keeps the damage of the first from looking like a torn write.
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 1000}));
    simulation_.run_for(100ms);
  }
  ASSERT_TRUE(cluster_.damage_payload(kPrimary, model_.next_seed - 2));
  restart_node(kPrimary);
  restart_node(kBackup);
  set_partitioned(kPrimary, kBackup, false);
  set_partitioned(kPrimary, kStandby, false);
  EXPECT_TRUE(wait_until_acquired());
}

TEST_F(StandbyRestoreTest, DamagedStandbyUsesTheFailureBudgetUntilItIsRepaired) {
  const auto count_damaged_partitions = [&] {
    return cluster_.get_process(kStandby).log->get_status()["damaged_partition_count"].get<size_t>();
  };
  damage_standby();
  EXPECT_GT(count_damaged_partitions(), 0U);
  set_partitioned(kPrimary, kStandby, false);
  ASSERT_TRUE(cluster_.run_controller_until([&] { return count_damaged_partitions() == 0; }));
  restart_with_missing_segment(kPrimary);
  restart_node(kStandby);
  EXPECT_TRUE(wait_until_acquired());
}

TEST_F(StandbyRestoreTest, RestartedStandbyUsesTheFailureBudgetUntilTheMapListsIt) {
  const auto is_fully_replicated = [&] { return cluster_.get_map().is_fully_replicated(cluster_.get_assignment(0)); };
  commit_entries(0, kEntryCount);
  ASSERT_TRUE(cluster_.run_controller_until(is_fully_replicated));
  restart_with_empty_disk(kStandby);
  EXPECT_FALSE(is_fully_replicated());
  ASSERT_TRUE(cluster_.run_controller_until(is_fully_replicated));
  restart_with_empty_disk(kBackup);
  EXPECT_TRUE(cluster_.run_controller_until(is_fully_replicated));
  EXPECT_TRUE(wait_until_acquired());
}

TEST_F(StandbyRestoreTest, CopiesWithCorruptPayloadsRestoreIfTheStandbyLacksSpace) {
  const uint64_t first_seed = model_.next_seed;
  commit_entries(0, kEntryCount);
  fill_standby();
  ASSERT_TRUE(cluster_.damage_payload(kPrimary, first_seed + kEntryCount - 3));
  ASSERT_TRUE(cluster_.damage_payload(kBackup, first_seed + kEntryCount - 4));
  for (const NodeId node : {kPrimary, kBackup, kStandby}) {
    restart_node(node);
  }
  // The role finds the damage when it reads the entries.
  cluster_.run_controller_until([] { return false; }, 10s);
  ASSERT_TRUE(wait_until_acquired());
  EXPECT_GE(cluster_.get_process(get_primary(0)).log->get_status()["entry_count"], kEntryCount);
  EXPECT_EQ(cluster_.get_process(get_primary(0)).log->get_status()["incomplete_partition_count"], 0);
}

TEST_F(StandbyRestoreTest, StandbyThatIsDamagedAfterItsAcknowledgmentIsASecondFailure) {
  commit_entries(0, kEntryCount);
  set_partitioned(kPrimary, kBackup, true);
  commit_entries(0, 10);
  restart_with_empty_disk(kPrimary);
  restart_with_missing_segment(kStandby);
  set_partitioned(kPrimary, kBackup, false);
  EXPECT_TRUE(cluster_.run_controller_until([&] { return is_lost(); }));
}

TEST_F(StandbyRestoreTest, KnownIssueFullStandbyWithALaterTermLetsTheBackupRestore) {
  commit_entries(0, kEntryCount);
  fill_standby();
  set_partitioned(kPrimary, kBackup, true);
  cluster_.assign(0, cluster_.get_assignment(0).holders);
  cluster_.publish_map();
  simulation_.run_for(1s);
  commit_entries(0, 1);
  restart_with_empty_disk(kPrimary);
  restart_node(kBackup);
  restart_node(kStandby);
  set_partitioned(kPrimary, kBackup, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until_acquired()), "acquired");
}

TEST_F(StandbyRestoreTest, BacklogOfASlowBackupDelaysNoCommit) {
  cluster_.get_process(kBackup).process.pause();
  commit_entries(0, 40);
  for (const size_t port : {0, 1}) {
    simulation_.get_fabric().set_port(LogCluster::get_host_name(kBackup), port, {.rate_mbit_s = 1});
  }
  cluster_.get_process(kBackup).process.resume();
  simulation_.run_for(3s);
  const uint64_t committed_count = model_.committed_count;
  ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 100}));
  const auto is_committed = [&] { return model_.committed_count > committed_count; };
  EXPECT_TRUE(simulation_.run_until(is_committed, 100ms));
}

}  // namespace
}  // namespace eagerpipe
