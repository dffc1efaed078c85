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

}  // namespace
}  // namespace eagerpipe::sim
