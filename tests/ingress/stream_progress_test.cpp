// Streams finish, and resume in time, whatever their stages do. All times are virtual.
#include <gtest/gtest-spi.h>

#include "sim/cluster/checksum_stage.h"
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

class StreamProgressTest : public IngressFixture {
 protected:
  void recover_from_old_logs(SimulatedNode& primary, SimulatedNode& backup,
                             const std::map<size_t, DiskImage>& old_logs) {
    history_->permit_loss(std::string(kIngressRole));
    history_->permit_abort(0);
    primary.stop(false);
    backup.stop(false);
    primary.get_disk().logs = old_logs;
    backup.get_disk() = {};
    primary.start();
    backup.start();
    simulation_.run_for(5s);
    execute_request("recover");
  }
};
using Effect = StageDefect::Effect;

TEST_F(StreamProgressTest, StreamWithoutAPendingChunkHasNoProblemAfterItsReroute) {
  add_stream(2, 1000, 60s);
  start_cluster();
  cluster_->start_load();
  // The first reroute precedes the chunk's checkpoint, and so replays it.
  simulation_.run_for(200ms);
  restart_node(get_hop(0));
  ASSERT_EQ(describe_stream()["route_state"], "streaming");
  EXPECT_EQ(describe_stream()["problem"], "");
  ASSERT_TRUE(poll_until([&] { return describe_stream()["checkpoint_count"] == 1; }));
  restart_node(get_hop(0));
  ASSERT_EQ(describe_stream()["route_state"], "idle");
  EXPECT_EQ(describe_stream()["problem"], "");
}

TEST_F(StreamProgressTest, StreamWithAllItsResultsReplaysAfterTheOthersAndThenGetsItsCheckpoint) {
  add_stream(2, 1000, 1h);
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(poll_until([&] { return describe_stream()["result_count"] == 1; }));
  ASSERT_EQ(describe_stream()["checkpoint_count"], 0);
  get_hop(0).stop(false);
  simulation_.run_for(1500ms);
  EXPECT_EQ(describe_stream()["route_state"], "idle");
  EXPECT_TRUE(poll_until([&] { return describe_stream()["checkpoint_count"] == 1; }, 10s));
}

TEST_F(StreamProgressTest, IsolationOfALiveStreamEnds) {
  add_stream(400, 1000, 250ms);
  schedule_.stages[0].defects = {{"stream0", StageCall::kChunk, 2, Effect::kSlow, 700ms}};
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(poll_until([&] { return sum_status_field("stage0", "isolated_route_count") == 1; }));
  simulation_.run_for(80s);
  EXPECT_EQ(sum_status_field("stage0", "isolated_route_count"), 0);
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(StreamProgressTest, NewPrimaryIsolatesNothingAtHopsThatRun) {
  add_stream(40, 1000, 100ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(1001ms);
  get_holder(kIngressRole, 0).stop(false);
  EXPECT_FALSE(poll_until([&] { return sum_status_field("stage0", "isolated_route_count") > 0; }, 5s));
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(StreamProgressTest, HangingChunkThatIsForwardedButNotAcceptedCostsOneNode) {
  add_stream(3, 1000, 1s);
  schedule_.stages[0].defects = {{"stream0", StageCall::kChunk, 1, Effect::kHang}};
  schedule_.max_defect_exit_count = 1;
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(900ms);
  SimulatedNode& hop = get_hop(0);
  const uint64_t incarnation = hop.get_incarnation();
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  simulation_.get_fabric().set_blocked(get_holder(kIngressRole, 1).get_name(), primary.get_name(), true);
  simulation_.run_for(200ms);
  ASSERT_EQ(describe_stream()["accepted_count"], 1);
  primary.stop(false);
  EXPECT_TRUE(wait_for_all_results(90s));
  EXPECT_TRUE(wait_until([&] { return hop.get_incarnation() != incarnation; }));
  simulation_.run_for(2s);
}

TEST_F(StreamProgressTest, DrainOfEachNodeInTurnStallsAStreamForUnder1Second) {
  add_stream(500, 1000, 100ms);
  start_cluster();
  cluster_->start_load();
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    for (const bool is_cancelled : {false, true}) {
      ASSERT_EQ(execute_request("drain_node", {{"name", node.get_name()}, {"cancel", is_cancelled}}).status,
                ExitCode::kSuccess);
      simulation_.run_for(2s);
    }
  }
  ASSERT_TRUE(wait_for_all_results());
  EXPECT_LT(to_seconds(history_->get_max_stall()), 1);
}

TEST_F(StreamProgressTest, IsolatedStreamsTakeTurnsInTheChildProcesses) {
  schedule_.roles[2].node_count = 1;
  for (int index = 0; index < 3; ++index) {
    const std::string name = add_stream(100, 1000, 250ms, index * 2s).name;
    schedule_.stages[0].defects.push_back({name, StageCall::kChunk, 2, Effect::kSlow, 700ms});
  }
  start_cluster([](NodeConfig& config) { config.worker.max_sandbox_count = 1; });
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(StreamProgressTest, HopsThatAreLostWhileTheSinkIsFullIsolateNoStream) {
  schedule_.has_late_consumer = true;
  add_stream(80, 100'000, 20ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(20s);
  restart_node(get_hop(0));
  restart_node(get_hop(0));
  EXPECT_EQ(sum_status_field("stage0", "isolated_route_count"), 0);
  cluster_->start_consumer();
  EXPECT_TRUE(wait_for_all_results());
}

/// A stream that takes half of a stage's time, and whose state is far larger than its input.
class LargeStateTest : public IngressFixture {
 protected:
  void start_stream() {
    schedule_.stages = {{.snapshot_bytes = 1'000'000, .cost_ns_per_byte = 50'000}};
    schedule_.shard_log_limit_bytes = 64U << 20;
    add_stream(500, 1000, 100ms);
    start_cluster();
    cluster_->start_load();
    simulation_.run_for(30s);
  }
};

TEST_F(LargeStateTest, StreamResumesWithin10SecondsOfAStageCrash) {
  start_stream();
  get_hop(0).stop(true);
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(LargeStateTest, DrainOfEitherPrimaryStallsTheStreamForUnder1Second) {
  start_stream();
  for (const std::string_view role : {kSinkRole, kIngressRole}) {
    const std::string name = get_holder(role, 0).get_name();
    ASSERT_EQ(execute_request("drain_node", {{"name", name}}).status, ExitCode::kSuccess);
    ASSERT_TRUE(wait_until([&] { return get_holder(role, 0).get_name() != name; }));
    simulation_.run_for(5s);
  }
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 1);
}

TEST_F(StreamProgressTest, CrashingChunkIsQuarantinedAfterOneFailureInAChildProcess) {
  add_stream(5, 1000, 100ms);
  schedule_.stages[0].defects = {{"stream0", StageCall::kChunk, 2, Effect::kCrash}};
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results());
  EXPECT_EQ(sum_status_field("stage0", "stage_failure_count"), 1);
}

TEST_F(StreamProgressTest, ChunkOfManyShortCallsFinishes) {
  // The first stage turns a small chunk into 20 s of work for the second.
  schedule_.roles.insert(schedule_.roles.begin() + 3, {"stage1", 1});
  schedule_.stages = {{.expansions = {{"stream0", 0, 2'000'000}}}, {.cost_ns_per_byte = 10'000}};
  add_stream(1, 100);
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(25s));
}

TEST_F(StreamProgressTest, NewPipelineVersionRepairsAStreamWithAResultAfterItsCheckpoint) {
  StreamPlan& stream = add_stream(3, 1000, 5s);
  stream.may_need_abort = true;
  // The History expects a version for each fault.
  schedule_.faults = {{FaultKind::kChangePipeline}};
  schedule_.stages[0].snapshot_bytes = 100'000;
  schedule_.stages[0].defects = {{"stream0", StageCall::kRestore}};
  start_cluster(nullptr, [this](NodeEnvironment& environment) {
    environment.create_stage = [this](const StageSpec& spec) {
      return create_checksum_stage(
          schedule_.stages[0], 0,
          [is_repaired = spec.settings_json != "{}"](const StageDefect& /*defect*/) {
            if (!is_repaired) {
              throw std::runtime_error("cannot restore");
            }
          },
          true);
    };
  });
  cluster_->start_load();
  ASSERT_TRUE(poll_until([&] { return describe_stream()["result_count"] == 2; }));
  ASSERT_EQ(describe_stream()["checkpoint_count"], 1);
  restart_node(get_hop(0));
  ASSERT_TRUE(poll_until([&] { return describe_stream()["route_state"] == "failed"; }));
  apply_pipeline(1);
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(StreamProgressTest, HalfFullLogStoresTheCheckpointThatEndsAComparison) {
  schedule_.stages = {{.snapshot_bytes = 600'000, .defects = {{"stream0", StageCall::kSnapshot}}}};
  add_stream(2, 1000, 1h, 10s);
  for (int index = 0; index < 5; ++index) {
    add_stream(2, 1'300'000, 1h, index * 2s);
  }
  bool is_repaired = false;
  start_cluster(nullptr, [&](NodeEnvironment& environment) {
    environment.create_stage = [&](const StageSpec& /*spec*/) {
      return create_checksum_stage(
          schedule_.stages[0], 0,
          [&](const StageDefect& /*defect*/) {
            if (!is_repaired) {
              throw std::runtime_error("the snapshot fails");
            }
          },
          true);
    };
  });
  cluster_->start_load();
  simulation_.run_for(45s);
  ASSERT_NE(describe_stream()["problem"], "");
  const nlohmann::json log = get_holder(kIngressRole, 0).get_shard_statuses()[0]["log"];
  ASSERT_GT(2 * log["used_bytes"].get<uint64_t>(), log["capacity_bytes"]);

  apply_pipeline(1);
  // The new version's first snapshot follows within one interval of poll_until.
  ASSERT_TRUE(wait_until([&] { return describe_stream()["pipeline_version"] == 2; }));
  is_repaired = true;
  EXPECT_TRUE(poll_until([&] { return describe_stream()["checkpoint_count"] == 1; }, 60s));
}

TEST_F(StreamProgressTest, HalfFullLogStoresACheckpointThatFreesOnlyTheEntriesOfSmallChunks) {
  schedule_.stages = {{.snapshot_bytes = 600'000, .has_growing_snapshot = true}};
  add_stream(100, 10, 1s, 12s);
  for (int index = 0; index < 5; ++index) {
    add_stream(2, 1'300'000, 1h, index * 2s);
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(50s);
  const nlohmann::json log = get_holder(kIngressRole, 0).get_shard_statuses()[0]["log"];
  ASSERT_GT(2 * log["used_bytes"].get<uint64_t>(), log["capacity_bytes"]);
  EXPECT_GT(describe_stream()["checkpoint_count"], 0);
}

TEST_F(StreamProgressTest, AbortFreesTheChunksOfAStreamThatAFullSinkHasNeverTaken) {
  add_stream(3, 100'000, {}, 10s).tenant = "other";
  add_stream(45, 100'000, 50ms).tenant = "other";
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(15s);
  ASSERT_GT(describe_stream("stream0", "other")["accepted_bytes"], 0) << describe_stream("stream0", "other");
  ASSERT_EQ(describe_stream("stream0", "other")["result_count"], 0);

  history_->permit_abort(0);
  send_stream_request("abort_stream", "stream0", "other");
  simulation_.run_for(2s);
  EXPECT_EQ(describe_stream("stream0", "other")["state"], "closed");
  EXPECT_EQ(describe_stream("stream0", "other")["accepted_bytes"], 0);

  ASSERT_TRUE(cluster_->start_other_consumers());
  EXPECT_TRUE(poll_until([&] { return describe_stream("stream0", "other")["state"] == "finished"; }));
  EXPECT_EQ(describe_stream("stream0", "other")["result_count"], 1);
}

TEST_F(StreamProgressTest, StreamThatHasLostItsChangeOfVersionIsAbortedAndNotReplayed) {
  schedule_.stages = {{.cost_ns_per_byte = 1000}};
  schedule_.shard_log_limit_bytes = 256U << 20;
  add_stream(200, 100'000);
  start_cluster([](NodeConfig& config) { config.ingress.is_admission_enabled = false; });
  cluster_->start_load();
  ASSERT_TRUE(wait_until([&] { return history_->is_accepted(0); }));
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  SimulatedNode& backup = get_holder(kIngressRole, 1);
  const auto old_logs = primary.get_disk().logs;
  apply_pipeline(1);
  ASSERT_TRUE(poll_until([&] { return describe_stream()["pipeline_version"] == 2; }));
  simulation_.run_for(1s);
  ASSERT_LT(history_->get_result_count(), 200);

  recover_from_old_logs(primary, backup, old_logs);
  // The History refuses a result whose state another version has rebuilt.
  ASSERT_TRUE(poll_until([&] { return describe_stream()["state"] == "finished"; }));
  EXPECT_LT(describe_stream()["result_count"], 200);
}

TEST_F(StreamProgressTest, StreamIsAbortedIfTheSinkHasPiecesOfAChunkThatIngressHasLost) {
  StreamPlan& stream = add_stream(3, 1000, 5s);
  stream.tenant = "other";
  // Without a consumer, the sink stops within this chunk's result.
  stream.chunks[1].byte_count = 4'500'000;
  stream.chunks[2].due_time = 1h;
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(4s);
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  SimulatedNode& backup = get_holder(kIngressRole, 1);
  const auto old_logs = primary.get_disk().logs;
  simulation_.run_for(5s);
  ASSERT_EQ(describe_stream("stream0", "other")["accepted_count"], 2);
  ASSERT_EQ(describe_stream("stream0", "other")["result_count"], 1);

  recover_from_old_logs(primary, backup, old_logs);
  simulation_.run_for(5s);
  EXPECT_EQ(describe_stream("stream0", "other")["state"], "closed");
}

TEST_F(StreamProgressTest, AbortNeedsNoStage) {
  add_stream(3, 1000, 5s);
  start_cluster(nullptr, [this](NodeEnvironment& environment) {
    environment.create_stage = [this](const StageSpec& /*spec*/) {
      return create_checksum_stage(schedule_.stages[0], 0, nullptr, false);
    };
  });
  cluster_->start_load();
  ASSERT_TRUE(poll_until([&] { return describe_stream()["route_state"] == "failed"; }));
  history_->permit_abort(0);
  send_stream_request("abort_stream");
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(StreamProgressTest, AbortEndsAStreamWhoseQuarantinedChunkHasAnUnreportedResult) {
  add_stream(3, 1000, 20s);
  schedule_.stages[0].poison_interval = 1;
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_until([&] { return history_->get_result_count() == 1; }));
  ASSERT_EQ(describe_stream()["result_count"], 0);
  history_->permit_abort(0);
  send_stream_request("abort_stream");
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(StreamProgressTest, ChunkThatIsTooLargeToCopyIsQuarantinedAndStaysUntilItIsDeleted) {
  constexpr uint32_t kChunkBytes = 4'000'000;
  add_stream(1, kChunkBytes);
  schedule_.stages[0].poison_interval = 1;
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results());
  simulation_.run_for(1s);
  restart_node(get_holder(kIngressRole, 0));

  const nlohmann::json request = {
      {"tenant", kDefaultTenant}, {"name", "stream0"}, {"generation", 0}, {"sequence", 0}, {"offset", kChunkBytes - 1}};
  ASSERT_TRUE(poll_until([&] {
    return !get_holder(kIngressRole, 0).send_role_request("read_quarantine", request)[0].value("base64", "").empty();
  }));
  ASSERT_EQ(send_stream_request("delete_quarantines")["deleted_count"], 1);
  EXPECT_TRUE(
      poll_until([&] { return get_holder(kIngressRole, 0).get_shard_statuses()[0]["log"]["used_bytes"] < 10'000; }));
}

TEST_F(StreamProgressTest, TapThatMissedItsAcknowledgmentFindsItsStreamAfterManyOthers) {
  schedule_.tap_count = 2;
  schedule_.max_open_file_count = 200;
  add_stream(2, 100, 1s).tap_index = 1;
  for (int index = 0; index < 4000; ++index) {
    StreamPlan& stream = add_stream(1, 100, {}, 3s);
    stream.name.resize(kMaxNameBytes, '-');
    stream.is_queued_file = true;
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(900ms);
  cluster_->taps[1]->get_client().set_replies_dropped(true);
  simulation_.run_for(200ms);
  cluster_->taps[1]->get_process().pause();
  ASSERT_TRUE(poll_until([&] { return history_->get_result_count() == 4002; }));
  simulation_.run_for(1s);
  // A stream gets its tombstone once its tap has gone.
  cluster_->taps[0].reset();
  simulation_.run_for(20s);
  cluster_->taps[1]->get_client().set_replies_dropped(false);
  cluster_->taps[1]->get_process().resume();
  EXPECT_TRUE(wait_for_all_results());
}

/// Records the types of the replies to one request.
struct ReplyRecorder final : LinkHandler, SenderHandler {
  void on_link_closed(const LinkError& /*error*/) override {}
  void on_writable() override {}
  void on_reply(MessageType type, ByteView /*body*/) override { types.push_back(type); }
  void on_sender_closed(bool /*is_link_lost*/) override {}

  std::vector<MessageType> types;
};

TEST_F(StreamProgressTest, PrimaryThatIsCutOffDoesNotReportAStreamAsLost) {
  start_cluster();
  simulation_.run_for(1s);
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  const auto pause_other_nodes = [&](bool is_paused) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_paused(is_paused && &node != &primary);
    }
  };
  pause_other_nodes(true);
  const auto client = cluster_->create_client("tap");
  ReplyRecorder recorder;
  const auto link = client->transport.connect(primary.get_endpoint(), Service::kTap, recorder);
  const auto channel = link->open_channel(1, recorder);
  channel->send(OpenStream{kDefaultTenant, "unknown", 0, 1, 2, true});
  simulation_.run_for(200ms);
  EXPECT_TRUE(recorder.types.empty());
  pause_other_nodes(false);
  simulation_.run_for(200ms);
  EXPECT_EQ(recorder.types, std::vector<MessageType>{StreamRefused::kType});
}

TEST_F(StreamProgressTest, AbandonTimeoutSpansChangesOfThePrimary) {
  add_stream(2, 1000, 1h);
  schedule_.has_late_consumer = true;
  start_cluster([](NodeConfig& config) { config.ingress.abandon_timeout = 40s; });
  cluster_->start_load();
  simulation_.run_for(1s);
  cluster_->taps[0].reset();
  for (int count = 0; count < 4; ++count) {
    EXPECT_TRUE(count > 2 || describe_stream()["state"] == "open");
    simulation_.run_for(10s);
    restart_node(get_holder(kIngressRole, 0));
  }
  EXPECT_EQ(describe_stream()["state"], "finished");
}

using QuarantineRateTest = IngressFixture;

TEST_F(QuarantineRateTest, FailingChunksOfAnotherTenantDelayNoQuarantine) {
  schedule_.stages = {{.poison_interval = 1}};
  for (int index = 0; index < 50; ++index) {
    add_stream(20, 100).tenant = "other";
  }
  for (int index = 0; index < 5; ++index) {
    add_stream(1, 100, {}, 20s);
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(20s);
  EXPECT_TRUE(poll_until([&] { return history_->is_complete(false); }, 10s));
}

using StreamKnownIssue = IngressFixture;

TEST_F(StreamKnownIssue, HangingChunkStallsItsStreamForUnder10Seconds) {
  add_stream(5, 1000, 100ms);
  schedule_.stages[0].defects = {{"stream0", StageCall::kChunk, 2, Effect::kHang}};
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(to_seconds(history_->get_max_stall()), 10), "get_max_stall");
}

// The restore of a few hundred megabytes of flows takes this long, and no chunk is processed meanwhile.
TEST_F(StreamKnownIssue, MoveOfAStreamWithASlowRestorePausesItForUnder1Second) {
  schedule_.roles[2].node_count = 2;
  add_stream(200, 1000, 200ms);
  schedule_.stages[0].defects = {{"stream0", StageCall::kRestore, 0, Effect::kSlow, 1200ms}};
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(35s);
  ASSERT_LT(to_seconds(history_->get_max_stall()), 1);
  execute_request("drain_node", {{"name", get_hop(0).get_name()}});
  ASSERT_TRUE(wait_for_all_results());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(to_seconds(history_->get_max_stall()), 1), "get_max_stall");
}

TEST_F(StreamKnownIssue, DrainStallsAStreamWhoseStateTakesSecondsToSendForUnder1Second) {
  schedule_.stages = {{.snapshot_bytes = 20'000'000}};
  schedule_.port.rate_mbit_s = 100;
  schedule_.shard_log_limit_bytes = 256U << 20;
  add_stream(3, 1000, 15s);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(14s);
  ASSERT_LT(to_seconds(history_->get_max_stall()), 1);
  simulation_.run_for(700ms);
  execute_request("drain_node", {{"name", get_holder(kSinkRole, 0).get_name()}});
  ASSERT_TRUE(wait_for_all_results());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(to_seconds(history_->get_max_stall()), 1), "get_max_stall");
}

}  // namespace
}  // namespace eagerpipe::sim
