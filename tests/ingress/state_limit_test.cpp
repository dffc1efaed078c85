// How streams continue after a stage has shed them at worker.state_limit_bytes.
#include "tests/ingress/ingress_fixture.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

class StateLimitTest : public IngressFixture {
 protected:
  static constexpr uint64_t kStateBytes = 1000;

  StateLimitTest() {
    schedule_.roles[2].node_count = 2;
    schedule_.stages[0].snapshot_bytes = kStateBytes;
    schedule_.shard_log_limit_bytes = 64U << 20;
  }

  void start_load(uint64_t max_stream_count_per_node) {
    start_cluster([max_stream_count_per_node](NodeConfig& config) {
      config.worker.state_limit_bytes = max_stream_count_per_node * kStateBytes;
    });
    cluster_->start_load();
  }

  /// Runs until all streams are complete. The state is summed over both nodes.
  uint64_t measure_peak_state_bytes() {
    uint64_t peak_bytes = 0;
    EXPECT_TRUE(poll_until(
        [&] {
          peak_bytes = std::max(peak_bytes, sum_status_field("stage0", "state_bytes"));
          return history_->is_complete(true);
        },
        120s));
    return peak_bytes;
  }

  /// Starts 100 streams on two nodes with room for 10 each, and returns the peak state per limit.
  double measure_overshoot_ratio(Duration start_interval) {
    for (int index = 0; index < 100; ++index) {
      add_stream(4, 100, 1s, 1s + start_interval * index);
    }
    start_load(10);
    const uint64_t peak_bytes = measure_peak_state_bytes();
    EXPECT_GT(sum_status_field(kIngressRole, "busy_reply_count"), 0);
    return static_cast<double>(peak_bytes) / (2 * 10 * kStateBytes);
  }
};

using KnownIssueStateLimit = StateLimitTest;

TEST_F(StateLimitTest, StreamsThatStartInTurnStayNearTheLimit) {
  EXPECT_LT(measure_overshoot_ratio(100ms), 2);
}

TEST_F(KnownIssueStateLimit, StreamsThatStartTogetherStayNearTheLimit) {
  const double ratio = measure_overshoot_ratio(0s);
  expect_timing_dependent_failure([&] { EXPECT_LT(ratio, 2); });
}

TEST_F(StateLimitTest, ManySmallStreamsResumeSoonAfterAStageNodeHasReturned) {
  for (int index = 0; index < 320; ++index) {
    add_stream(30, 100, 1s, 3ms * index);
  }
  start_load(200);
  simulation_.run_for(3s);
  restart_node(cluster_->get_node("stage0-0"));
  ASSERT_GT(sum_status_field(kIngressRole, "busy_reply_count"), 0);
  ASSERT_TRUE(wait_for_all_results(120s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(StateLimitTest, ActiveStreamsDisplaceIdleOnesWhileAStageNodeIsDown) {
  for (int index = 0; index < 320; ++index) {
    index < 200 ? add_stream(2, 100, 40s, 3ms * index) : add_stream(30, 100, 1s, 3ms * index);
  }
  start_load(200);
  simulation_.run_for(8s);
  // The idle streams of the failed node get no route, so those of the other and the active ones exceed its limit.
  cluster_->get_node("stage0-0").stop(false);
  simulation_.run_for(25s);
  ASSERT_GT(sum_status_field(kIngressRole, "busy_reply_count"), 0);
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(StateLimitTest, ResumedStreamsExceedTheLimitOnlySlightly) {
  schedule_.partition_count = 16;
  for (int index = 0; index < 390; ++index) {
    add_stream(30, 100, 1s, 3ms * index);
  }
  start_load(220);
  simulation_.run_for(3s);
  cluster_->get_node("stage0-0").stop(false);
  simulation_.run_for(3s);
  EXPECT_LE(measure_peak_state_bytes(), 220 * kStateBytes * 9 / 8);
}

// Only one shard exceeds its limit at first, so the pipeline is not full.
TEST_F(StateLimitTest, IdleStreamsDoNotMoveBetweenShardsWithoutEnd) {
  for (int index = 0; index < 401; ++index) {
    add_stream(2, 100, 60s, 25ms * index);
  }
  start_load(200);
  simulation_.run_for(25s);
  const uint64_t move_count = sum_status_field(kIngressRole, "move_count");
  ASSERT_GT(move_count, 0);
  simulation_.run_for(10s);
  EXPECT_EQ(sum_status_field(kIngressRole, "move_count"), move_count);
  EXPECT_TRUE(wait_for_all_results(60s));
}

}  // namespace
}  // namespace eagerpipe::sim
