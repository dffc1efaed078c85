// Log space that only a consumer, a tap or an operator can free is bounded, in virtual time.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

class BlockedSpaceTest : public IngressFixture {
 protected:
  static constexpr Duration kFillTime = 60s;

  BlockedSpaceTest() {
    // Each holder has the entries of two primaries.
    schedule_.roles[1].node_count = 2;
    schedule_.partition_count = 8;
  }

  /// The first fills the sink. The others start one after the other.
  void add_tenants_without_consumers() {
    add_stream(60, 100'000).tenant = "filler";
    schedule_.roles[3].node_count = 2;
    for (int index = 0; index < 16 * 6; ++index) {
      add_stream(10, 100'000, {}, (1 + index / 6) * 3s).tenant = "tenant" + std::to_string(index / 6);
    }
  }

  /// Their state together exceeds the log.
  void add_open_streams_of_other_tenant(uint32_t snapshot_bytes) {
    for (int index = 0; index < 40; ++index) {
      StreamPlan& stream = add_stream(5, snapshot_bytes / 4, 100ms, 1s);
      stream.chunks.back().due_time = 1h;
      stream.tenant = "other";
    }
  }

  /// Runs the other tenants' streams for kFillTime, and then one of the default tenant, which alone has a consumer.
  void expect_default_tenant_to_continue(const std::function<void()>& inject_fault = [] {}) {
    add_stream(1, 500'000, {}, kFillTime);
    start_cluster();
    cluster_->start_load();
    const TimePoint deadline = simulation_.get_time() + kFillTime + 3s;
    inject_fault();
    double max_used_fraction = 0;
    bool is_tenant_named = false;
    EXPECT_TRUE(poll_until(
        [&] {
          const nlohmann::json log = get_holder(kIngressRole, 0).get_shard_statuses()[0]["log"];
          max_used_fraction =
              std::max(max_used_fraction, log["used_bytes"].get<double>() / log["capacity_bytes"].get<double>());
          // Like `status`, this asks every node, because balancing decides which one leads a tenant's partitions.
          for (const size_t holder_index : {0, 1}) {
            const nlohmann::json status = get_holder(kIngressRole, holder_index).get_shard_statuses()[0];
            is_tenant_named |= !status.at("role").at("limited_tenants").empty();
          }
          return history_->is_complete(false);
        },
        deadline - simulation_.get_time()));
    EXPECT_LT(max_used_fraction, 1);
    EXPECT_TRUE(is_tenant_named);
  }
};

TEST_F(BlockedSpaceTest, BacklogsOfManyTenantsWithoutConsumers) {
  add_tenants_without_consumers();
  expect_default_tenant_to_continue();
  ASSERT_TRUE(cluster_->start_other_consumers());
  EXPECT_TRUE(poll_until([&] { return history_->is_complete(true); }, 120s));
}

// Ingress learns of the full sink only from a route that reaches it.
TEST_F(BlockedSpaceTest, BacklogsOfTenantsWhoseRoutesOpenLate) {
  add_tenants_without_consumers();
  schedule_.roles[2].node_count = 1;
  expect_default_tenant_to_continue([this] {
    simulation_.run_for(2900ms);
    SimulatedNode& stage = cluster_->get_node("stage0-0");
    stage.stop(false);
    simulation_.run_for(kFillTime - 10s);
    stage.start();
  });
  ASSERT_TRUE(cluster_->start_other_consumers());
  EXPECT_TRUE(poll_until([&] { return history_->is_complete(true); }, 120s));
}

TEST_F(BlockedSpaceTest, ChunksOfStreamsWithFailingSnapshots) {
  schedule_.stages = {{}};
  for (int index = 0; index < 8; ++index) {
    StreamPlan& stream = add_stream(100, 50'000, 300ms, index * 3s);
    stream.tenant = "other";
    stream.may_need_abort = true;
    schedule_.stages[0].defects.push_back({stream.name, StageCall::kSnapshot, 0, StageDefect::Effect::kCrash});
  }
  expect_default_tenant_to_continue();
}

// `pipeline apply` or a restart of the stage can continue such a stream, and `stream abort` would discard its chunks.
TEST_F(BlockedSpaceTest, ReasonForStalledStreamsAdvisesNoAbort) {
  schedule_.partition_count = 1;
  schedule_.roles[2].node_count = 1;
  add_stream(100, 50'000, 10ms, 1s);
  start_cluster();
  cluster_->start_load();
  SimulatedNode& stage = cluster_->get_node("stage0-0");
  simulation_.run_for(1100ms);
  stage.stop(false);
  simulation_.run_for(20s);
  const nlohmann::json tenants = get_holder(kIngressRole, 0).get_shard_statuses()[0]["role"]["limited_tenants"];
  ASSERT_EQ(tenants.size(), 1);
  EXPECT_TRUE(tenants[0]["reason"].get<std::string>().ends_with("`status` names their cause")) << tenants;
  stage.start();
  EXPECT_TRUE(wait_for_all_results(60s));
}

TEST_F(BlockedSpaceTest, QuarantinedChunksOfManyStreams) {
  schedule_.stages = {{.poison_interval = 1}};
  for (int index = 0; index < 8; ++index) {
    add_stream(30, 150'000, 2s, index * 250ms).tenant = "other";
  }
  expect_default_tenant_to_continue();
}

TEST_F(BlockedSpaceTest, StreamWithOneQuarantinedChunkContinuesBesideAStalledOneOfItsTenant) {
  schedule_.partition_count = 1;
  StreamPlan& stalled = add_stream(100, 50'000, 100ms);
  stalled.may_need_abort = true;
  const std::string name = stalled.name;
  schedule_.stages = {{.defects = {{name, StageCall::kSnapshot, 0, StageDefect::Effect::kCrash}}}};
  const std::string poisoned_name = add_stream(2, 1000, 20s).name;
  schedule_.stages[0].defects.push_back({poisoned_name, StageCall::kChunk, 0, StageDefect::Effect::kCrash});
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(23s);
  ASSERT_EQ(sum_status_field(kIngressRole, "quarantined_chunk_count"), 1);
  ASSERT_EQ(get_holder(kIngressRole, 0).get_shard_statuses()[0]["role"]["limited_tenants"].size(), 1);
  EXPECT_EQ(describe_stream(poisoned_name)["result_count"], 2);
}

TEST_F(BlockedSpaceTest, SimultaneousUnfinishedChunksOfOneTenant) {
  for (int index = 0; index < 60; ++index) {
    StreamPlan& stream = add_stream(1, 200'000);
    stream.tenant = "other";
    stream.is_suspended = true;
  }
  expect_default_tenant_to_continue();
}

TEST_F(BlockedSpaceTest, StateOfOpenStreamsLeavesSpaceForOtherTenantsAndForEmptyChunks) {
  const auto snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 24);
  schedule_.stages = {{.snapshot_bytes = snapshot_bytes, .has_growing_snapshot = true}};
  // Its tap reports quiet time, which lets the flows of a real stream end.
  StreamPlan& quiet = add_stream(kFillTime / 1s + 10, 0, 1s);
  quiet.chunks.front().byte_count = snapshot_bytes;
  quiet.tenant = "other";
  add_open_streams_of_other_tenant(snapshot_bytes);
  add_stream(20, 4000, 1s, kFillTime - 20s);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(kFillTime + 3s);

  EXPECT_TRUE(history_->is_complete(false));
  uint64_t quiet_count = 0;
  for (const size_t holder_index : {0, 1}) {
    SimulatedNode& node = get_holder(kIngressRole, holder_index);
    const nlohmann::json status = node.get_shard_statuses()[0];
    EXPECT_GT(status["log"]["used_bytes"], status["log"]["capacity_bytes"]);
    EXPECT_EQ(status["role"]["limited_tenants"].size(), 1);
    const nlohmann::json streams =
        node.send_role_request("streams", {{"tenant", "other"}, {"name", "stream0"}}).front();
    quiet_count += streams.empty() ? 0 : streams[0]["accepted_count"].get<uint64_t>();
  }
  EXPECT_GT(quiet_count, kFillTime / 1s);
}

TEST_F(BlockedSpaceTest, SmallStreamsOfMediumTenantsLeaveTheReserve) {
  const auto snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 16);
  schedule_.stages = {{.snapshot_bytes = snapshot_bytes, .has_growing_snapshot = true}};
  schedule_.partition_count = 1;
  for (int index = 0; index < 12; ++index) {
    add_stream(30, snapshot_bytes / 30, 300ms);
  }
  for (int index = 0; index < 48; ++index) {
    add_stream(30, snapshot_bytes / 120, 300ms, 6s).tenant = "tenant" + std::to_string(index % 3);
  }
  start_cluster();
  ASSERT_TRUE(cluster_->start_other_consumers());
  cluster_->start_load();
  EXPECT_TRUE(poll_until([&] { return history_->is_complete(true); }, 300s));
}

TEST_F(BlockedSpaceTest, StateOfOpenStreamsLeavesAnotherTenantItsShare) {
  const auto snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 24);
  schedule_.stages = {{.snapshot_bytes = snapshot_bytes, .has_growing_snapshot = true}};
  schedule_.partition_count = 1;
  add_stream(20, snapshot_bytes).chunks.back().due_time = kFillTime;
  add_open_streams_of_other_tenant(snapshot_bytes);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(kFillTime + 10s);

  const nlohmann::json tenants = get_holder(kIngressRole, 0).get_shard_statuses()[0]["role"]["limited_tenants"];
  ASSERT_EQ(tenants.size(), 1);
  EXPECT_EQ(tenants[0]["tenant"], "other");
  EXPECT_TRUE(history_->is_complete(false));
}

TEST_F(BlockedSpaceTest, StalledChunksThatFillTheLogAreAbandoned) {
  schedule_.partition_count = 1;
  add_stream(1, 4'000'000).is_suspended = true;
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(poll_until([&] { return sum_status_field(kIngressRole, "chunk_count") > 1; }, 12s));
  cluster_->taps[0]->resume_streams(true);
  EXPECT_TRUE(wait_for_all_results());
}

}  // namespace
}  // namespace eagerpipe::sim
