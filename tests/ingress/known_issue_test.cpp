#include <gtest/gtest-spi.h>

#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

using KnownIssue = IngressFixture;

TEST_F(KnownIssue, StreamWhoseStateTakesMostOfTheLogFinishes) {
  // A new checkpoint must fit beside the previous one.
  schedule_.stages = {{.snapshot_bytes = 4'000'000, .has_growing_snapshot = true}};
  add_stream(60, 200'000, 100ms);
  start_cluster();
  cluster_->start_load();
  const bool is_finished = poll_until([&] { return history_->is_complete(true); }, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

TEST_F(KnownIssue, OpenStreamsWhoseStateTogetherExceedsTheLogGetTheirResults) {
  constexpr uint64_t kStreamCount = 40;
  constexpr uint32_t kChunkCount = 4;
  const auto snapshot_bytes = static_cast<uint32_t>(schedule_.shard_log_limit_bytes / 24);
  schedule_.stages = {{.snapshot_bytes = snapshot_bytes, .has_growing_snapshot = true}};
  schedule_.partition_count = 1;
  for (uint64_t index = 0; index < kStreamCount; ++index) {
    // One further chunk keeps the stream open.
    add_stream(kChunkCount + 1, snapshot_bytes / kChunkCount, 100ms).chunks.back().due_time = 1h;
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(60s);
  const uint64_t result_count = history_->get_result_count();
  ASSERT_GT(result_count, kStreamCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result_count, kStreamCount * kChunkCount), "result_count");
}

}  // namespace
}  // namespace eagerpipe::sim
