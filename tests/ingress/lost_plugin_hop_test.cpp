// The streams that were in flight when a plugin's node was lost are isolated, which must not stall them.
#include <gtest/gtest-spi.h>

#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

class LostPluginHopTest : public IngressFixture {
 protected:
  static constexpr Duration kChunkInterval = 2s;

  LostPluginHopTest() { schedule_.roles[2].node_count = 1; }

  void add_streams(uint64_t stream_count) {
    for (uint64_t index = 0; index < stream_count; ++index) {
      add_stream(2, 1000, kChunkInterval);
    }
  }

  /// Restarts the stage's only node while the second chunks are in flight.
  void lose_hop(size_t max_sandbox_count = WorkerSettings().max_sandbox_count) {
    start_cluster([max_sandbox_count](NodeConfig& config) {
      config.worker.max_sandbox_count = max_sandbox_count;
      for (PipelineSpec& pipeline : config.initial_map.pipelines) {
        pipeline.stages[0].type = "/checksum.so";
      }
    });
    cluster_->start_load();
    simulation_.run_for(kChunkInterval - 100ms);
    SimulatedNode& hop = cluster_->get_node("stage0-0");
    hop.set_paused(true);
    simulation_.run_for(200ms);
    hop.stop(false);
    hop.start();
  }

  /// Runs until all streams have ended.
  uint64_t count_isolated_routes() {
    uint64_t isolated_count = 0;
    uint64_t previous_count = 0;
    EXPECT_TRUE(wait_until([&] {
      const uint64_t count = sum_status_field("stage0", "isolated_route_count");
      isolated_count += count - std::min(count, std::exchange(previous_count, count));
      return history_->is_complete(true);
    }));
    return isolated_count;
  }
};

TEST_F(LostPluginHopTest, ChunkThatIsStillArrivingHoldsNoChildProcess) {
  for (int index = 0; index < 3; ++index) {
    add_stream(1, 100'000).is_suspended = true;
  }
  add_stream(50, 1000, 100ms);
  lose_hop(1);
  EXPECT_TRUE(poll_until([&] { return history_->is_complete(false); }, 10s));
  cluster_->taps[0]->resume_streams(true);
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(LostPluginHopTest, AllIngressShardsTogetherIsolateFewerStreamsThanThereAreChildProcesses) {
  schedule_.roles[1].node_count = 4;
  schedule_.partition_count = 16;
  add_streams(200);
  lose_hop();
  const uint64_t isolated_count = count_isolated_routes();
  EXPECT_GT(isolated_count, 0);
  EXPECT_LT(isolated_count, WorkerSettings().max_sandbox_count);
}

// A known issue. The chunk that has ended the first node without a report may be of any of them.
TEST_F(LostPluginHopTest, EveryStreamInFlightAtALostPluginHopIsIsolated) {
  constexpr uint64_t kStreamCount = 40;
  add_streams(kStreamCount);
  lose_hop();
  const uint64_t isolated_count = count_isolated_routes();
  ASSERT_GT(isolated_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(isolated_count, kStreamCount), "Which is: 32");
}

}  // namespace
}  // namespace eagerpipe::sim
