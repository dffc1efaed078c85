// Three holders of which one becomes slow, under a steady load. The map changes only if a test runs the controller.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;

constexpr NodeId kPrimary = 0;
constexpr NodeId kBackup = 1;
constexpr NodeId kStandby = 2;

class HandoverTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(model_.failed_read_count, 0U); }

  uint64_t count_events(const char* name) {
    uint64_t count = 0;
    for (const NodeId node : {kPrimary, kBackup, kStandby}) {
      count += cluster_.get_process(node).log->get_status()[name].get<uint64_t>();
    }
    return count;
  }

  NodeId find_primary() {
    for (const NodeId node : {kPrimary, kBackup, kStandby}) {
      if (cluster_.get_client(node).get_partitions().contains(0)) {
        return node;
      }
    }
    return kNoNode;
  }

  std::vector<NodeId> list_holders() const {
    std::vector<NodeId> nodes;
    for (const Holder& holder : cluster_.get_assignment(0).list_holders()) {
      nodes.push_back(holder.shard.node);
    }
    return nodes;
  }

  void set_write_latency(NodeId node, Duration latency) { cluster_.get_process(node).disk.set_faults({latency}); }

  /// Writes an entry every 20 ms at whichever node leads.
  void run_load(Duration duration, bool has_controller = false) {
    for (const TimePoint end_time = simulation_.get_time() + duration; simulation_.get_time() < end_time;) {
      if (const NodeId primary = find_primary(); primary != kNoNode) {
        cluster_.get_client(primary).write_entry(0, {0, entry_bytes_, EntryPlan::Releases::kEarlierEntries});
        cluster_.get_process(primary).map.set_confirmation_time(simulation_.get_time());
        if (lag_ != PartitionLag::kNone && lag_byte_rates_[primary] > 0) {
          cluster_.get_process(primary).log->report_lag(0, lag_, lag_byte_rates_[primary]);
        }
      }
      simulation_.run_for(20ms);
      if (has_controller) {
        cluster_.run_controller();
      }
    }
  }

  bool commits_within(Duration timeout) {
    EXPECT_TRUE(cluster_.wait_until_committed());
    const uint64_t committed_count = model_.committed_count;
    EXPECT_TRUE(cluster_.get_client(find_primary()).write_entry(0, {.payload_bytes = 100}));
    return simulation_.run_until([&] { return model_.committed_count > committed_count; }, timeout);
  }

  PartitionLag lag_ = PartitionLag::kNone;
  /// The rate at which the stream lags with each primary, or 0 if it does not.
  std::array<double, 3> lag_byte_rates_ = {1e6, 1e6, 1e6};
  size_t entry_bytes_ = 10'000;
  LogCluster cluster_{1, 3, 1, LogSettings::kMinShardLimitBytes, 3};
  Simulation& simulation_ = cluster_.get_simulation();
  LogModel& model_ = cluster_.get_model();
};

TEST_F(HandoverTest, StandbyReplacesASlowBackup) {
  set_write_latency(kBackup, 80ms);
  run_load(3s);
  EXPECT_EQ(find_primary(), kPrimary);
  EXPECT_TRUE(commits_within(20ms));
  run_load(100ms, true);
  EXPECT_THAT(list_holders(), ElementsAre(kPrimary, kStandby, kBackup));
  EXPECT_TRUE(cluster_.get_assignment(0).has_complete_backup());
}

TEST_F(HandoverTest, SlowPrimaryHandsOverAndBecomesTheStandby) {
  set_write_latency(kPrimary, 80ms);
  run_load(3s);
  EXPECT_EQ(find_primary(), kBackup);
  EXPECT_TRUE(commits_within(20ms));
  run_load(20s, true);
  EXPECT_THAT(list_holders(), ElementsAre(kBackup, kStandby, kPrimary));
  EXPECT_EQ(count_events("handover_count"), 1U);
  EXPECT_EQ(count_events("takeover_count"), 0U);
}

TEST_F(HandoverTest, StreamThatLagsEverywhereTriesEachHolderOnceAndThenRarely) {
  run_load(2s, true);
  lag_ = PartitionLag::kInput;
  run_load(3s, true);
  for (const NodeId node : {kBackup, kStandby}) {
    EXPECT_EQ(cluster_.get_process(node).log->get_status()["handover_count"], 1) << "node " << node;
  }
  run_load(25s, true);
  EXPECT_EQ(count_events("handover_count"), 2U);
  run_load(95s, true);
  EXPECT_LE(count_events("handover_count"), 8U);
}

TEST_F(HandoverTest, LaggingStreamReturnsToItsFastestHolder) {
  lag_byte_rates_ = {1e6, 2e6, 1e6};
  run_load(2s, true);
  lag_ = PartitionLag::kInput;
  run_load(6s, true);
  EXPECT_EQ(find_primary(), kBackup);
  run_load(20s, true);
  EXPECT_EQ(count_events("handover_count"), 3U);
}

TEST_F(HandoverTest, LaggingStreamLeavesASlowPrimaryAtOnceForTheFastestHolder) {
  set_write_latency(kPrimary, 20ms);
  set_write_latency(kBackup, 20ms);
  lag_byte_rates_ = {1e6, 1e6, 0};
  run_load(1s, true);
  lag_ = PartitionLag::kReplication;
  run_load(500ms, true);
  EXPECT_EQ(find_primary(), kStandby);
  EXPECT_EQ(count_events("handover_count"), 1U);
}

TEST_F(HandoverTest, LaggingStreamDoesNotTryASlowHolder) {
  set_write_latency(kBackup, 20ms);
  run_load(1s, true);
  lag_ = PartitionLag::kInput;
  run_load(25s, true);
  EXPECT_EQ(find_primary(), kStandby);
  EXPECT_EQ(count_events("handover_count"), 1U);
}

TEST_F(HandoverTest, StreamThatCatchesUpStays) {
  run_load(2s, true);
  lag_ = PartitionLag::kCatchUp;
  run_load(20s, true);
  EXPECT_EQ(count_events("handover_count") + count_events("backup_exchange_count"), 0U);
}

TEST_F(HandoverTest, StreamThatHasJustBecomeHeavyWaitsForRoom) {
  entry_bytes_ = 1000;
  run_load(20s, true);
  entry_bytes_ = 20'000;
  run_load(1s, true);
  lag_ = PartitionLag::kInput;
  run_load(3s, true);
  EXPECT_EQ(count_events("handover_count"), 0U);
  run_load(3s, true);
  EXPECT_GT(count_events("handover_count"), 0U);
}

TEST_F(HandoverTest, MildSlownessThatVariesIsRemediedOnceItHasLasted) {
  const auto run_slow_load = [this](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      set_write_latency(kPrimary, 25ms);
      run_load(400ms, true);
      set_write_latency(kPrimary, 0s);
      run_load(100ms, true);
    }
  };
  run_slow_load(8);
  EXPECT_EQ(find_primary(), kPrimary);
  run_slow_load(10);
  EXPECT_EQ(find_primary(), kBackup);
}

TEST_F(HandoverTest, StandbyCommitsTheEntriesThatABriefPauseOfTheBackupDelays) {
  run_load(5s);
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(cluster_.wait_until_committed());
    cluster_.get_process(kBackup).process.pause();
    for (int index = 0; index < 5; ++index) {
      EXPECT_TRUE(commits_within(30ms));
    }
    cluster_.get_process(kBackup).process.resume();
    run_load(1s);
  }
  EXPECT_EQ(count_events("substitution_count"), 0U);
}

TEST_F(HandoverTest, HedgedEntrySurvivesTheLossOfThePrimary) {
  run_load(5s);
  ASSERT_TRUE(cluster_.wait_until_committed());
  simulation_.get_fabric().set_partitioned(LogCluster::get_host_name(kPrimary), LogCluster::get_host_name(kBackup),
                                           true);
  ASSERT_TRUE(commits_within(30ms));
  cluster_.stop_node(kPrimary, true);
  // The client of the new primary reads every committed entry.
  EXPECT_TRUE(simulation_.run_until(
      [this] {
        return cluster_.get_client(kBackup).get_partitions().contains(0) && cluster_.get_client(kBackup).is_idle();
      },
      2s));
}

TEST_F(HandoverTest, NoHedgeCommitsAnEarlierEntryThatExceedsTheBudget) {
  run_load(200ms);
  ASSERT_TRUE(cluster_.wait_until_committed());
  cluster_.get_process(kBackup).process.pause();
  const uint64_t committed_count = model_.committed_count;
  ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 15'000}));
  ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 100}));
  ASSERT_EQ(cluster_.get_client(kPrimary).get_writer_count(), 0U);
  simulation_.run_for(200ms);
  EXPECT_EQ(model_.committed_count, committed_count);
}

TEST_F(HandoverTest, StandbyGetsNoDescriptorPastAHedgeWhosePayloadIsCorrupt) {
  const auto count_standby_entries = [this] {
    return cluster_.get_process(kStandby).log->get_status()["entry_count"].get<size_t>();
  };
  run_load(5s);
  ASSERT_TRUE(cluster_.wait_until_committed());
  simulation_.run_for(205ms);
  const size_t entry_count = count_standby_entries();
  cluster_.get_process(kBackup).process.pause();
  ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 1000}));
  simulation_.run_for(10ms);
  ASSERT_TRUE(cluster_.damage_payload(kPrimary, model_.next_seed - 1));
  ASSERT_TRUE(cluster_.get_client(kPrimary).write_entry(0, {.payload_bytes = 100}));
  simulation_.run_for(200ms);
  ASSERT_GT(count_events("hedged_bytes"), 0U);
  // The standby may have both descriptors or neither.
  EXPECT_NE(count_standby_entries(), entry_count + 1);
}

TEST_F(HandoverTest, HedgesTakeATenthOfTheBytesAtMost) {
  set_write_latency(kBackup, 25ms);
  run_load(3s);
  EXPECT_GT(count_events("hedged_bytes"), 0U);
  EXPECT_LT(count_events("hedged_bytes"), model_.committed_bytes / 9);
}

TEST_F(HandoverTest, PartitionThatSuddenlyFillsThePrimarysPortsIsRarelyHedged) {
  for (const size_t port : {0, 1}) {
    simulation_.get_fabric().set_port(LogCluster::get_host_name(kPrimary), port, {.rate_mbit_s = 10});
  }
  run_load(10s);
  const uint64_t hedged_bytes = count_events("hedged_bytes");
  const uint64_t committed_bytes = model_.committed_bytes;
  entry_bytes_ = 52'000;
  run_load(1s);
  // The budget would permit a tenth of these bytes, and what it has saved before.
  EXPECT_LT(count_events("hedged_bytes") - hedged_bytes, (model_.committed_bytes - committed_bytes) / 12);
}

TEST_F(HandoverTest, SlowPrimaryKeepsAPartitionUntilItsBulkTransferEnds) {
  cluster_.get_client(kPrimary).is_bulk_transfer = true;
  set_write_latency(kPrimary, 80ms);
  run_load(10s);
  EXPECT_EQ(count_events("handover_count") + count_events("backup_exchange_count"), 0U);
  cluster_.get_client(kPrimary).is_bulk_transfer = false;
  run_load(1s);
  EXPECT_EQ(find_primary(), kBackup);
}

TEST_F(HandoverTest, ThroughputReturnsAfterAPauseWhileAllPortsAre70PercentBusy) {
  for (const NodeId node : {kPrimary, kBackup, kStandby}) {
    for (const size_t port : {0, 1}) {
      simulation_.get_fabric().set_port(LogCluster::get_host_name(node), port, {.rate_mbit_s = 4});
    }
  }
  entry_bytes_ = 14'000;
  run_load(10s, true);
  const NodeId paused_node = cluster_.get_assignment(0).holders[1].shard.node;
  cluster_.get_process(paused_node).process.pause();
  run_load(800ms);
  cluster_.get_process(paused_node).process.resume();
  run_load(30s, true);
  const uint64_t committed_bytes = model_.committed_bytes;
  run_load(10s, true);
  EXPECT_GT(model_.committed_bytes - committed_bytes, entry_bytes_ * (10s / 20ms) / 10 * 9);
}

TEST_F(HandoverTest, ShortSlownessMovesNothing) {
  for (int round = 0; round < 10; ++round) {
    const NodeId node = round % 2 == 0 ? kPrimary : kBackup;
    set_write_latency(node, 80ms);
    run_load(600ms);
    set_write_latency(node, 0s);
    run_load(2s);
  }
  EXPECT_EQ(count_events("handover_count") + count_events("backup_exchange_count"), 0U);
}

TEST_F(HandoverTest, EquallySlowHoldersKeepTheirDuties) {
  for (const NodeId node : {kPrimary, kBackup, kStandby}) {
    set_write_latency(node, 80ms);
  }
  run_load(60s, true);
  EXPECT_EQ(count_events("handover_count") + count_events("backup_exchange_count"), 0U);
}

}  // namespace
}  // namespace eagerpipe
