// Streams that fill an ingress log for good.
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// Streams whose checkpoints would fit into the ingress log together, while their first chunks do not.
class FullLogKnownIssue : public ScriptedClusterTest {
 protected:
  static constexpr uint32_t kSnapshotBytes = 150'000;

  /// Every stream has a first chunk before any has a second. Their state takes 86% of the log's capacity.
  bool run_streams(uint32_t chunk_bytes) {
    schedule_.stages = {{.snapshot_bytes = kSnapshotBytes}};
    for (int index = 0; index < 28; ++index) {
      add_stream(2, chunk_bytes, 20s, index * 500ms);
    }
    start_cluster();
    cluster_->start_load();
    return static_cast<bool>(wait_for_all_results(120s));
  }
};

TEST_F(FullLogKnownIssue, ChunksOfOverTwiceTheStateFinish) {
  EXPECT_TRUE(run_streams(kSnapshotBytes * 21 / 10));
}

// A log that is half full discards a checkpoint that frees less than twice its size.
TEST_F(FullLogKnownIssue, ChunksOfUnderTwiceTheStateFinish) {
  const bool is_finished = run_streams(kSnapshotBytes * 19 / 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

/// A tenant without a consumer fills the sink, and then opens 14,000 streams on the primary ingress-0.
class UnequalLogsTest : public ScriptedClusterTest {
 protected:
  /// Returns whether another tenant's stream finishes within 10 s. `log_size_factor` multiplies the primary's log.
  bool run_streams(size_t log_size_factor) {
    schedule_.max_open_file_count = 14'000;
    add_stream(2, 100'000, {}, 3s);
    add_stream(70, 100'000).tenant = "idle";
    for (size_t index = 0; index < schedule_.max_open_file_count; ++index) {
      StreamPlan& stream = add_stream(1, 300, {}, 1s);
      stream.name.resize(kMaxNameBytes, '-');
      stream.tenant = "idle";
      stream.is_queued_file = true;
    }
    start_cluster(
        [&](NodeConfig& config) { config.log.limit_bytes *= config.name == "ingress-0" ? log_size_factor : 1; });
    EXPECT_EQ(get_holder(kIngressRole, 0).get_name(), "ingress-0");
    cluster_->start_load();
    return simulation_.run_until([&] { return history_->is_stream_complete(0); }, 13s);
  }
};

TEST_F(UnequalLogsTest, NewStreamsLeaveAnotherTenantSpaceInEqualLogs) {
  EXPECT_TRUE(run_streams(1));
}

using UnequalLogsKnownIssue = UnequalLogsTest;

TEST_F(UnequalLogsKnownIssue, NewStreamsLeaveAnotherTenantSpaceInASmallerBackup) {
  const bool is_finished = run_streams(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

}  // namespace
}  // namespace eagerpipe::sim
