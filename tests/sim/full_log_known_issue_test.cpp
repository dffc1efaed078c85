// Streams whose checkpoints would fit into the ingress log together, while their first chunks do not.
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

class FullLogKnownIssue : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kSnapshotBytes = 150'000;

  /// Every stream has a first chunk before any has a second. Their state takes 86% of the log's capacity.
  bool run_streams(uint32_t chunk_bytes, size_t chunk_count = 2) {
    schedule_.stages = {{.snapshot_bytes = kSnapshotBytes}};
    for (int index = 0; index < 28; ++index) {
      add_stream(chunk_count, chunk_bytes, 20s, index * 500ms);
    }
    start_cluster();
    cluster_->start_load();
    return static_cast<bool>(wait_for_all_results(120s));
  }
};

TEST_F(FullLogKnownIssue, ChunksOfOverTwiceTheStateFinish) {
  EXPECT_TRUE(run_streams(kSnapshotBytes * 21 / 10));
}

TEST_F(FullLogKnownIssue, TwoChunksOfUnderTwiceTheStateFinish) {
  EXPECT_TRUE(run_streams(kSnapshotBytes * 19 / 10));
}

// A log that is half full discards a checkpoint that frees less than twice its size.
TEST_F(FullLogKnownIssue, ChunksOfUnderTwiceTheStateFinish) {
  const bool is_finished = run_streams(kSnapshotBytes / 5, 12);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

}  // namespace
}  // namespace eagerpipe::sim
