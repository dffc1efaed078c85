// Three holders without a controller, unless a test runs it. Each primary's client checks all entries against the
// model.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kPrimary = 0;
constexpr NodeId kBackup = 1;
constexpr NodeId kStandby = 2;
constexpr NodeId kSpare = 3;
constexpr size_t kPayloadBytes = 100'000;

class ElectionTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(model_.failed_read_count, 0U); }

  uint64_t get_counter(NodeId node, const char* name) { return cluster_.get_process(node).log->get_status()[name]; }
  bool is_leading(NodeId node) { return cluster_.get_client(node).get_partitions().contains(0); }

  bool commit_entries(NodeId node, size_t count, Duration timeout = 1s, const EntryPlan& plan = {0, kPayloadBytes}) {
    const uint64_t committed_count = model_.committed_count + count;
    for (size_t i = 0; i < count; ++i) {
      EXPECT_TRUE(cluster_.get_client(node).write_entry(0, plan));
    }
    return simulation_.run_until([&] { return model_.committed_count >= committed_count; }, timeout);
  }

  /// Also waits for the new primary's reads of all payloads.
  bool wait_until_leading(NodeId node, Duration timeout = 1s) {
    return simulation_.run_until([&] { return is_leading(node) && cluster_.get_client(node).is_idle(); }, timeout);
  }

  void set_partitioned(NodeId first, NodeId second, bool is_partitioned = true) {
    simulation_.get_fabric().set_partitioned(LogCluster::get_host_name(first), LogCluster::get_host_name(second),
                                             is_partitioned);
  }

  void set_isolated(NodeId node, bool is_isolated = true) {
    for (const NodeId other : {kPrimary, kBackup, kStandby, kSpare}) {
      set_partitioned(node, other, is_isolated && other != node);
    }
  }

  void lose_disk(NodeId node) {
    cluster_.stop_node(node, true);
    cluster_.get_image(node) = {};
  }

  /// Afterwards the backup has the first three entries, and the standby the payloads of only the last two.
  void commit_through_both_followers() {
    ASSERT_TRUE(commit_entries(kPrimary, 3));
    simulation_.run_for(200ms);
    set_partitioned(kPrimary, kBackup);
    ASSERT_TRUE(commit_entries(kPrimary, 2));
    ASSERT_EQ(get_counter(kBackup, "entry_count"), 3U);
    ASSERT_EQ(get_counter(kStandby, "absent_payload_count"), 3U);
  }

  LogCluster cluster_{1, 4, 1, LogSettings::kMinShardLimitBytes, 3};
  Simulation& simulation_ = cluster_.get_simulation();
  LogModel& model_ = cluster_.get_model();
};

TEST_F(ElectionTest, StandbyGetsEveryDescriptorAndNoPayload) {
  ASSERT_TRUE(commit_entries(kPrimary, 20));
  simulation_.run_for(200ms);
  EXPECT_EQ(get_counter(kStandby, "entry_count"), 20U);
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 20U);
  EXPECT_EQ(get_counter(kBackup, "absent_payload_count"), 0U);
  EXPECT_LT(get_counter(kStandby, "used_bytes"), kPayloadBytes);
  ASSERT_TRUE(commit_entries(kPrimary, 1, 1s, {.releases = EntryPlan::Releases::kEarlierEntries}));
  simulation_.run_for(200ms);
  EXPECT_EQ(get_counter(kStandby, "entry_count"), 1U);
}

TEST_F(ElectionTest, FailedStandbyDelaysNoCommit) {
  cluster_.get_process(kStandby).process.pause();
  for (int round = 0; round < 6000; ++round) {
    ASSERT_TRUE(commit_entries(kPrimary, 1, 10ms, {0, 100, EntryPlan::Releases::kEarlierEntries}));
  }
  cluster_.get_process(kStandby).process.resume();
  simulation_.run_for(1s);
  EXPECT_EQ(get_counter(kStandby, "entry_count"), 1U);
  EXPECT_EQ(get_counter(kPrimary, "substitution_count"), 0U);
}

TEST_F(ElectionTest, StandbySubstitutesUntilTheBackupHasCaughtUp) {
  cluster_.get_process(kBackup).process.pause();
  ASSERT_TRUE(commit_entries(kPrimary, 5, 600ms));
  ASSERT_TRUE(commit_entries(kPrimary, 5, 50ms));
  cluster_.get_process(kBackup).process.resume();
  simulation_.run_for(2s);
  ASSERT_TRUE(commit_entries(kPrimary, 5, 50ms));
  simulation_.run_for(200ms);
  EXPECT_EQ(get_counter(kBackup, "entry_count") - get_counter(kBackup, "absent_payload_count"), 15U);
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 5U);
  EXPECT_EQ(get_counter(kPrimary, "substitution_count"), 1U);
}

TEST_F(ElectionTest, NothingCommitsWithoutAFollowerThatHasThePayload) {
  cluster_.get_process(kBackup).process.pause();
  cluster_.get_process(kStandby).disk.set_faults({.write_delay = 10s});
  EXPECT_FALSE(commit_entries(kPrimary, 1, 5s));
}

TEST_F(ElectionTest, BackupReplacesASilentPrimaryWithinASecond) {
  ASSERT_TRUE(commit_entries(kPrimary, 5));
  cluster_.stop_node(kPrimary, true);
  ASSERT_TRUE(wait_until_leading(kBackup, 800ms));
  EXPECT_TRUE(commit_entries(kBackup, 5, 50ms));
  EXPECT_THAT(cluster_.get_report(kBackup).leadership_changes, SizeIs(1));
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  EXPECT_EQ(cluster_.get_assignment(0).get_primary().node, kBackup);
  EXPECT_EQ(get_counter(kBackup, "takeover_count"), 1U);
}

TEST_F(ElectionTest, WinnerFetchesWhatHasCommittedThroughTheOtherFollower) {
  ASSERT_NO_FATAL_FAILURE(commit_through_both_followers());
  lose_disk(kPrimary);
  ASSERT_TRUE(wait_until_leading(kBackup));
  EXPECT_EQ(get_counter(kBackup, "entry_count"), 5U);
}

TEST_F(ElectionTest, StandbyThatWinsFetchesEveryPayload) {
  ASSERT_NO_FATAL_FAILURE(commit_through_both_followers());
  lose_disk(kPrimary);
  cluster_.change_holders(0, {cluster_.make_holder(kStandby), cluster_.make_holder(kBackup)});
  cluster_.publish_map();
  ASSERT_TRUE(wait_until_leading(kStandby));
  EXPECT_EQ(get_counter(kStandby, "entry_count"), 5U);
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 0U);
}

TEST_F(ElectionTest, EntryWhosePayloadOnlyTheLostPrimaryHadIsDropped) {
  ASSERT_TRUE(commit_entries(kPrimary, 3));
  set_partitioned(kPrimary, kBackup);
  EXPECT_FALSE(commit_entries(kPrimary, 1, 150ms));
  ASSERT_EQ(get_counter(kStandby, "entry_count"), 4U);
  lose_disk(kPrimary);
  ASSERT_TRUE(wait_until_leading(kBackup));
  EXPECT_EQ(get_counter(kBackup, "entry_count"), 3U);
  EXPECT_TRUE(commit_entries(kBackup, 1));
}

TEST_F(ElectionTest, FollowerThatIsCutOffFromThePrimaryDoesNotDeposeIt) {
  for (const NodeId follower : {kBackup, kStandby}) {
    set_partitioned(kPrimary, follower);
    simulation_.run_for(20s);
    set_partitioned(kPrimary, follower, false);
    simulation_.run_for(3s);
    EXPECT_TRUE(commit_entries(kPrimary, 1, 50ms));
  }
  EXPECT_EQ(cluster_.get_process(kPrimary).log->get_epoch(0), cluster_.get_assignment(0).epoch);
}

TEST_F(ElectionTest, DeposedPrimaryCommitsAndProvesNothingAndThenReclaimsThePartition) {
  set_isolated(kPrimary);
  ASSERT_TRUE(wait_until_leading(kBackup));
  const TimePoint request_time = cluster_.get_process(kPrimary).log->request_leadership_proof(0);
  EXPECT_FALSE(commit_entries(kPrimary, 1));
  ASSERT_TRUE(commit_entries(kBackup, 2));
  set_isolated(kPrimary, false);
  ASSERT_TRUE(simulation_.run_until([this] { return !is_leading(kPrimary); }, 5s));
  EXPECT_LT(cluster_.get_client(kPrimary).get_proof_time(), request_time);
  // The controller has 5 s to adopt the election, during which the winner commits without delay.
  for (int round = 0; round < 8; ++round) {
    simulation_.run_for(500ms);
    ASSERT_TRUE(commit_entries(kBackup, 1, 50ms, {0, 100}));
  }
  ASSERT_TRUE(wait_until_leading(kPrimary, 1500ms));
  EXPECT_FALSE(is_leading(kBackup));
  EXPECT_EQ(get_counter(kPrimary, "entry_count"), 10U);
}

TEST_F(ElectionTest, FormerStandbyFetchesAPayloadThatMayHaveCommitted) {
  ASSERT_TRUE(commit_entries(kPrimary, 3));
  // The followers get the next entry, and cannot tell that the primary has not synced it.
  cluster_.get_process(kPrimary).disk.set_faults({12s});
  EXPECT_FALSE(commit_entries(kPrimary, 1, 250ms));
  ASSERT_EQ(get_counter(kStandby, "absent_payload_count"), 4U);
  lose_disk(kPrimary);
  cluster_.change_holders(0, {cluster_.make_holder(kStandby), cluster_.make_holder(kBackup)});
  cluster_.publish_map();
  ASSERT_TRUE(wait_until_leading(kStandby));
  EXPECT_EQ(get_counter(kStandby, "entry_count"), 4U);
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 0U);
}

TEST_F(ElectionTest, CandidateAwaitsNoEntryFromAVoterWhoseDiskHasStalled) {
  ASSERT_TRUE(commit_entries(kPrimary, 2));
  cluster_.get_process(kPrimary).disk.set_faults({12s});
  set_partitioned(kPrimary, kStandby);
  cluster_.get_process(kBackup).process.pause();
  EXPECT_FALSE(commit_entries(kPrimary, 30, 1200ms));
  // The former primary answers first.
  cluster_.get_process(kStandby).process.pause();
  cluster_.change_holders(0, {cluster_.make_holder(kBackup), cluster_.make_holder(kPrimary)});
  cluster_.publish_map();
  cluster_.get_process(kBackup).process.resume();
  simulation_.run_for(50ms);
  cluster_.get_process(kStandby).process.resume();
  EXPECT_TRUE(wait_until_leading(kBackup, 2s));
}

TEST_F(ElectionTest, LaterTermWinsOverALongerLog) {
  set_isolated(kPrimary);
  EXPECT_FALSE(commit_entries(kPrimary, 3, 1ms, {0, 100}));
  ASSERT_TRUE(wait_until_leading(kBackup));
  ASSERT_TRUE(commit_entries(kBackup, 1));
  cluster_.stop_node(kBackup, true);
  set_isolated(kPrimary, false);
  ASSERT_TRUE(simulation_.run_until([this] { return !is_leading(kPrimary); }, 10s));
  ASSERT_TRUE(wait_until_leading(kPrimary, 10s));
  EXPECT_EQ(get_counter(kPrimary, "entry_count"), 1U);
}

TEST_F(ElectionTest, FollowerWithoutTheWholeTailKeepsItsOldTerm) {
  set_partitioned(kPrimary, kStandby);
  ASSERT_TRUE(commit_entries(kPrimary, 1, 1s, {0, 3'000'000}));
  // The backup does not learn of the commit, and the entry takes seconds to reach the standby.
  set_isolated(kPrimary);
  for (const size_t port : {0, 1}) {
    simulation_.get_fabric().set_port(LogCluster::get_host_name(kBackup), port, {.rate_mbit_s = 2});
  }
  simulation_.run_for(2s);
  ASSERT_EQ(get_counter(kBackup, "takeover_count"), 1U);
  ASSERT_EQ(get_counter(kStandby, "entry_count"), 0U);
  cluster_.stop_node(kBackup, true);
  set_isolated(kPrimary, false);
  simulation_.run_for(10s);
  ASSERT_TRUE(is_leading(kPrimary));
  EXPECT_TRUE(commit_entries(kPrimary, 1));
}

TEST_F(ElectionTest, DeposedPrimaryThatANewEpochNamesTakesItsSuccessorsLog) {
  set_isolated(kPrimary);
  ASSERT_TRUE(wait_until_leading(kBackup));
  ASSERT_TRUE(commit_entries(kBackup, 2));
  cluster_.change_holders(0, {cluster_.make_holder(kPrimary), cluster_.make_holder(kBackup),
                              cluster_.make_holder(kSpare, HolderState::kBackfilling)});
  cluster_.publish_map();
  simulation_.run_for(100ms);
  set_isolated(kPrimary, false);
  simulation_.run_for(10s);
  ASSERT_TRUE(wait_until_leading(kPrimary));
  EXPECT_EQ(get_counter(kPrimary, "entry_count"), 2U);
}

TEST_F(ElectionTest, RetiredHolderIsAwaitedAndSuppliesItsPayloads) {
  ASSERT_NO_FATAL_FAILURE(commit_through_both_followers());
  lose_disk(kPrimary);
  cluster_.get_process(kStandby).process.pause();
  cluster_.set_impaired(kStandby, true);
  cluster_.run_controller();
  ASSERT_THAT(cluster_.get_assignment(0).retired_holders, SizeIs(2));
  EXPECT_FALSE(wait_until_leading(kBackup, 5s));
  cluster_.get_process(kStandby).process.resume();
  ASSERT_TRUE(wait_until_leading(kBackup, 5s));
  EXPECT_EQ(get_counter(kBackup, "entry_count"), 5U);
}

TEST_F(ElectionTest, WinnerNeedsNoPayloadThatItsTailReleases) {
  ASSERT_TRUE(commit_entries(kPrimary, 1));
  simulation_.run_for(200ms);
  ASSERT_TRUE(cluster_.damage_payload(kBackup, 1));
  set_partitioned(kPrimary, kBackup);
  ASSERT_TRUE(commit_entries(kPrimary, 1, 1s, {0, 100, EntryPlan::Releases::kEarlierEntries}));
  cluster_.stop_node(kPrimary, true);
  cluster_.change_holders(0, {cluster_.make_holder(kStandby), cluster_.make_holder(kBackup)});
  cluster_.publish_map();
  ASSERT_TRUE(wait_until_leading(kStandby));
  EXPECT_EQ(get_counter(kStandby, "entry_count"), 1U);
}

TEST_F(ElectionTest, RestartedHolderIsNoWitness) {
  ASSERT_NO_FATAL_FAILURE(commit_through_both_followers());
  cluster_.get_process(kPrimary).process.pause();
  lose_disk(kStandby);
  cluster_.start_node(kStandby);
  cluster_.set_silent(kPrimary, true);
  EXPECT_FALSE(cluster_.run_controller_until([this] { return is_leading(kBackup) || is_leading(kStandby); }, 10s));
  cluster_.get_process(kPrimary).process.resume();
  cluster_.set_silent(kPrimary, false);
  set_partitioned(kPrimary, kBackup, false);
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  EXPECT_EQ(get_counter(cluster_.get_assignment(0).get_primary().node, "entry_count"), 5U);
}

TEST_F(ElectionTest, HolderWithAnOldDiskIsNoWitness) {
  ASSERT_TRUE(commit_entries(kPrimary, 3));
  simulation_.run_for(200ms);
  const DiskImage old_image = cluster_.get_image(kStandby);
  set_partitioned(kPrimary, kBackup);
  ASSERT_TRUE(commit_entries(kPrimary, 2));
  // The controller still hears the primary, so it lists the restarted standby without comparing the copies.
  set_partitioned(kPrimary, kStandby);
  cluster_.stop_node(kStandby, true);
  cluster_.get_image(kStandby) = old_image;
  cluster_.start_node(kStandby);
  EXPECT_FALSE(cluster_.run_controller_until([this] { return is_leading(kBackup) || is_leading(kStandby); }, 10s));
  set_isolated(kPrimary, false);
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  EXPECT_EQ(get_counter(cluster_.get_assignment(0).get_primary().node, "entry_count"), 5U);
}

TEST_F(ElectionTest, PowerLossAndALostPrimaryLeaveEveryEntry) {
  ASSERT_NO_FATAL_FAILURE(commit_through_both_followers());
  lose_disk(kPrimary);
  for (const NodeId node : {kBackup, kStandby}) {
    cluster_.stop_node(node, true);
  }
  set_partitioned(kPrimary, kBackup, false);
  for (const NodeId node : {kPrimary, kBackup, kStandby}) {
    cluster_.start_node(node);
  }
  ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  ASSERT_TRUE(cluster_.wait_until_committed());
  EXPECT_EQ(get_counter(cluster_.get_assignment(0).get_primary().node, "entry_count"), 5U);
}

TEST_F(ElectionTest, PrimaryKeepsItsWritersThroughANewEpochWithOneFollower) {
  ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 2'000'000, .pause_offset = 1'000'000}));
  cluster_.get_process(kBackup).process.pause();
  cluster_.get_process(kSpare).process.pause();
  cluster_.change_holders(0, {cluster_.make_holder(kPrimary), cluster_.make_holder(kSpare, HolderState::kBackfilling)});
  cluster_.publish_map();
  simulation_.run_for(1s);
  cluster_.get_client(kPrimary).resume_writers();
  EXPECT_TRUE(simulation_.run_until([this] { return model_.committed_count == 1; }, 1s));
  EXPECT_THAT(cluster_.get_report(kPrimary).blocked_elections, IsEmpty());
}

TEST_F(ElectionTest, FullStandbyDiscardsPayloadsOnlyOnceTheBackupHasThem) {
  set_partitioned(kPrimary, kBackup);
  ASSERT_TRUE(commit_entries(kPrimary, 30, 2s));
  simulation_.run_for(5s);
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 0U);
  set_partitioned(kPrimary, kBackup, false);
  simulation_.run_for(10s);
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 30U);
  lose_disk(kPrimary);
  EXPECT_TRUE(wait_until_leading(kBackup, 2s));
}

TEST_F(ElectionTest, BackupWinsAlthoughTheStandbyHasCampaignedFirst) {
  ASSERT_TRUE(commit_entries(kPrimary, 10));
  set_partitioned(kPrimary, kStandby);
  simulation_.run_for(2s);
  cluster_.stop_node(kPrimary, true);
  EXPECT_TRUE(wait_until_leading(kBackup, 2s));
  EXPECT_EQ(get_counter(kStandby, "absent_payload_count"), 10U);
}

TEST_F(ElectionTest, SlowStandbyDoesNotBlockTheFullHoldersWithItsCandidacy) {
  ASSERT_TRUE(commit_entries(kPrimary, 30, 2s));
  set_partitioned(kPrimary, kStandby);
  simulation_.run_for(2s);
  // The standby would need 24 s to fetch the payloads.
  simulation_.get_fabric().set_pair_rate(LogCluster::get_host_name(kBackup), LogCluster::get_host_name(kStandby), 1);
  cluster_.get_process(kPrimary).process.pause();
  simulation_.run_for(600ms);
  cluster_.get_process(kPrimary).process.resume();
  simulation_.run_for(9s);
  ASSERT_TRUE(is_leading(kPrimary));
  EXPECT_TRUE(commit_entries(kPrimary, 1));
}

TEST_F(ElectionTest, BackupResumesAfterItsSessionHasEndedAtACorruptEntry) {
  cluster_.get_process(kBackup).process.pause();
  ASSERT_TRUE(commit_entries(kPrimary, 1));
  // These exceed the credit of the backup's channel, so the last ones wait on the primary's disk.
  ASSERT_TRUE(commit_entries(kPrimary, 25, 2s));
  ASSERT_TRUE(cluster_.damage_payload(kPrimary, 26));
  cluster_.get_process(kBackup).process.resume();
  simulation_.run_for(100ms);
  ASSERT_TRUE(commit_entries(kPrimary, 1, 1s, {0, 100, EntryPlan::Releases::kEarlierEntries}));
  cluster_.run_controller_until([] { return false; }, 10s);
  EXPECT_EQ(get_counter(kBackup, "entry_count"), 1U);
}

/// The parameter is `routing.handovers`. With it, the partition can leave the node whose ports a test makes slow.
class SubstitutionTest : public ElectionTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    cluster_.routing.has_handovers = GetParam();
    cluster_.stop_node(kPrimary, false);
    cluster_.start_node(kPrimary);
    cluster_.assign(0, {cluster_.make_holder(kPrimary), cluster_.make_holder(kBackup)});
    cluster_.publish_map();
    ASSERT_TRUE(cluster_.wait_until_fully_replicated());
  }

  /// Calls `write_entry` for the primary every 20 ms, and returns the bytes that have committed.
  uint64_t run_load(Duration duration, absl::FunctionRef<void(LogClient&)> write_entry) {
    const uint64_t committed_bytes = model_.committed_bytes;
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 20ms) {
      for (const NodeId node : {kPrimary, kBackup, kStandby}) {
        if (is_leading(node)) {
          write_entry(cluster_.get_client(node));
        }
      }
      simulation_.run_for(20ms);
    }
    return model_.committed_bytes - committed_bytes;
  }

  /// The follower that lacks the fewest payloads.
  NodeId find_backup() {
    return std::ranges::min({kPrimary, kBackup, kStandby}, {}, [this](NodeId node) {
      return std::pair(is_leading(node), get_counter(node, "absent_payload_count"));
    });
  }

  uint64_t sum_counters(const char* name) {
    return get_counter(kPrimary, name) + get_counter(kBackup, name) + get_counter(kStandby, name);
  }
};

TEST_P(SubstitutionTest, EndsWhileThePrimarysPortsCannotCarryTwoCopies) {
  for (const size_t port : {0, 1}) {
    simulation_.get_fabric().set_port(LogCluster::get_host_name(kPrimary), port, {.rate_mbit_s = 4});
  }
  // The load is 70% of the ports' rate. Each entry is released within 3 s.
  size_t entry_count = 0;
  const auto write_entry = [&](LogClient& client) {
    if (client.get_writer_count() < 10) {
      const bool is_release = entry_count % 50 == 0;
      client.write_entry(0, {entry_count / 50 % 3, 14'000,
                             is_release ? EntryPlan::Releases::kEarlierEntries : EntryPlan::Releases::kNothing});
      ++entry_count;
    }
  };
  const uint64_t initial_bytes = run_load(10s, write_entry);
  SimulatedProcess& backup = cluster_.get_process(find_backup()).process;
  backup.pause();
  run_load(800ms, write_entry);
  backup.resume();
  ASSERT_EQ(sum_counters("substitution_count"), 1U);
  run_load(30s, write_entry);
  EXPECT_GT(run_load(10s, write_entry), initial_bytes / 10 * 9);
  EXPECT_GT(sum_counters("absent_payload_count"), 0U);
}

TEST_P(SubstitutionTest, StartsAndEndsOnLinksWithALongRoundTrip) {
  for (const size_t port : {0, 1}) {
    simulation_.get_fabric().set_port(LogCluster::get_host_name(kPrimary), port, {.delay = 60ms});
  }
  const auto write_entry = [](LogClient& client) {
    client.write_entry(0, {0, 1000, EntryPlan::Releases::kEarlierEntries});
  };
  run_load(10s, write_entry);
  ASSERT_EQ(sum_counters("substitution_count"), 0U);
  SimulatedProcess& backup = cluster_.get_process(find_backup()).process;
  backup.pause();
  run_load(2s, write_entry);
  backup.resume();
  run_load(30s, write_entry);
  ASSERT_EQ(sum_counters("substitution_count"), 1U);
  EXPECT_GT(sum_counters("absent_payload_count"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Handovers, SubstitutionTest, testing::Bool());

}  // namespace
}  // namespace eagerpipe
