#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// The first stage has two nodes with eight shards each, and stage0-0 cannot reach the second stage.
class UnusableStageNodeTest : public ScriptedClusterTest {
 protected:
  void SetUp() override {
    schedule_.roles = {{"controller", 2}, {"ingress", 3}, {"stage0", 2, 8}, {"stage1", 2}, {"sink", 3}};
    schedule_.stages.push_back({});
    schedule_.partition_count = 12;
    for (int index = 0; index < 96; ++index) {
      add_stream(12, 1000, 250ms, index * 10ms);
    }
    start_cluster();
    for (const char* name : {"stage1-0", "stage1-1"}) {
      simulation_.get_fabric().set_partitioned("stage0-0", name, true);
    }
  }
};

TEST_F(UnusableStageNodeTest, NewStreamsAvoidItOnceItHasLostItsLinks) {
  simulation_.run_for(5s);
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(4s));
}

}  // namespace
}  // namespace eagerpipe::sim
