// Streams finish although their checkpoints together exceed the ingress log, in virtual time.
#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

using LogSpaceTest = ScriptedClusterTest;

TEST_F(LogSpaceTest, StreamsFinishAlthoughTheirCheckpointsTogetherExceedTheLog) {
  constexpr size_t kStreamCount = 16;
  schedule_.stages = {{.snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 12)}};
  for (size_t index = 0; index < kStreamCount; ++index) {
    add_stream(40, schedule_.shard_log_limit_bytes / 200, 100ms);
  }
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(120s));
}

TEST_F(LogSpaceTest, RecordsOfOpenStreamsLeaveSpaceForTheirChunks) {
  constexpr size_t kStreamCount = 7000;
  schedule_.partition_count = 1;
  for (size_t index = 0; index < kStreamCount; ++index) {
    add_stream(1, 100, 1s);
    schedule_.streams.back().name.resize(kMaxNameBytes, '-');
    schedule_.streams.back().chunks[0].due_time = 1s;
  }
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(20s));
}

/// The parameters are the number of ingress nodes and the chunk interval in ms.
class SharedHolderTest : public ScriptedClusterTest, public testing::WithParamInterface<std::tuple<size_t, int>> {};

TEST_P(SharedHolderTest, PrimariesTakeItsStateReserveInTurn) {
  const auto [node_count, interval_ms] = GetParam();
  schedule_.roles[1].node_count = node_count;
  schedule_.partition_count = node_count * (node_count - 1);
  // This is just below the documented limit of a stream's state.
  const auto snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 7);
  schedule_.stages = {{.snapshot_bytes = snapshot_bytes, .has_growing_snapshot = true}};
  for (int index = 0; index < 16; ++index) {
    add_stream(15, snapshot_bytes / 10, interval_ms * 1ms);
  }
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(120s));
}

INSTANTIATE_TEST_SUITE_P(Loads, SharedHolderTest, testing::Combine(testing::Values(2, 3), testing::Values(20, 300)));

/// The parameter is the time in ms between the starts of two streams.
class GrowingStreamsTest : public ScriptedClusterTest, public testing::WithParamInterface<int> {};

// Their chunks are further apart than a backoff of a stream with that much state could be.
TEST_P(GrowingStreamsTest, DoNotShareTheLastSpaceOfAHolder) {
  schedule_.roles[1].node_count = 2;
  schedule_.partition_count = 2;
  const auto snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 7);
  schedule_.stages = {{.snapshot_bytes = snapshot_bytes, .has_growing_snapshot = true}};
  for (int index = 0; index < 16; ++index) {
    add_stream(15, snapshot_bytes / 10, 1500ms, index * GetParam() * 1ms);
  }
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(120s));
}

INSTANTIATE_TEST_SUITE_P(Offsets, GrowingStreamsTest, testing::Values(0, 50));

/// The parameters are the size of a chunk in percent of the state, and the chunks per stream.
class ConstantStateTest : public ScriptedClusterTest, public testing::WithParamInterface<std::tuple<int, int>> {};

// A log that is half full discards a checkpoint that frees less than twice its size.
TEST_P(ConstantStateTest, StreamsFinishAlthoughTheirChunksExceedTheLog) {
  constexpr uint32_t kSnapshotBytes = 150'000;
  const auto [chunk_percent, chunk_count] = GetParam();
  schedule_.stages = {{.snapshot_bytes = kSnapshotBytes}};
  // Every stream has a first chunk before any has a second. Their state takes 86% of the log's capacity.
  for (int index = 0; index < 28; ++index) {
    add_stream(chunk_count, kSnapshotBytes * chunk_percent / 100, 20s, index * 500ms);
  }
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(chunk_count * 20s + 80s));
}

INSTANTIATE_TEST_SUITE_P(Sizes, ConstantStateTest,
                         testing::Values(std::tuple(210, 2), std::tuple(190, 2), std::tuple(20, 12)));

TEST_F(LogSpaceTest, StreamsOfATenantTakeTurnsAtAFullLog) {
  schedule_.stages = {{.cost_ns_per_byte = 200}};
  for (int index = 0; index < 30; ++index) {
    add_stream(40, 100'000);
  }
  // The overload rules would hide the order in which the log admits the streams.
  start_cluster([](NodeConfig& config) { config.ingress.is_admission_enabled = false; });
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 1.5);
}

TEST_F(LogSpaceTest, StreamsWithConstantStateTakeTurnsAtTheReserve) {
  // Their checkpoints leave only the reserve.
  schedule_.stages = {{.snapshot_bytes = 500'000}};
  for (int index = 0; index < 7; ++index) {
    add_stream(25, 1'100'000, 100ms, index * 200ms);
  }
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results(120s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(LogSpaceTest, StreamWhoseFirstChunkClaimsTheReserveGivesItBack) {
  schedule_.stages = {{.snapshot_bytes = 500'000}};
  // The checkpoints of these leave only the reserve for the last stream's first chunk.
  for (int index = 0; index < 8; ++index) {
    add_stream(2, 1'100'000, index == 0 ? 25s : 60s, index * 2s);
  }
  add_stream(60, 1'100'000, 500ms, 20s);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(35s);
  const nlohmann::json request = {{"tenant", kDefaultTenant}, {"name", "stream0"}};
  EXPECT_EQ(get_holder(kIngressRole, 0).send_role_request("streams", request)[0][0]["result_count"], 2);
}

TEST_F(LogSpaceTest, TurnsAtTheReserveOfANearlyFullLogNeedNoBackoff) {
  schedule_.stages = {{.snapshot_bytes = 150'000}};
  for (int index = 0; index < 30; ++index) {
    std::vector<ChunkPlan>& chunks = add_stream(5, 400'000, 0s, 4s).chunks;
    chunks[0].due_time = index * 120ms;
  }
  start_cluster();
  cluster_->start_load();
  // With a backoff before each, 40 turns would take over 40 s.
  EXPECT_TRUE(wait_until([&] { return history_->get_result_count() >= 30 + 40; }, 25s));
}

TEST_F(LogSpaceTest, TenantContinuesAsSoonAsItsSinkHasSpaceAgain) {
  // The unfinished chunk of this stream is a lasting backlog of the tenant.
  add_stream(1, 1'500'000).is_suspended = true;
  for (int index = 0; index < 10; ++index) {
    add_stream(20, 100'000, 100ms, 100ms);
  }
  start_cluster();
  cluster_->start_load();
  cluster_->consumer.reset();
  simulation_.run_for(900ms);
  ASSERT_TRUE(wait_until([&] {
    const nlohmann::json log = get_holder(kSinkRole, 0).get_shard_statuses()[0]["log"];
    return log["used_bytes"].get<double>() > 0.8 * log["capacity_bytes"].get<double>();
  }));
  cluster_->start_consumer();
  ASSERT_TRUE(wait_until([&] { return history_->is_complete(false); }));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 1.5);
}

}  // namespace
}  // namespace eagerpipe::sim
