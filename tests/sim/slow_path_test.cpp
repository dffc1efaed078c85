#include <gmock/gmock.h>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// 300 streams send one chunk per second for 12 s. Each test slows paths to 20 kb/s after 2 s.
class SlowPathTest : public ScriptedClusterTest {
 protected:
  void SetUp() override {
    schedule_.partition_count = 12;
    schedule_.roles = {{"controller", 2}, {"ingress", 3}, {"stage0", 2}, {"stage1", 2}, {"sink", 3}};
    schedule_.stages.push_back({.forwards_input = true});
    for (int index = 0; index < 300; ++index) {
      add_stream(12, 500, 1s, index * 3ms);
    }
    start_cluster();
    cluster_->start_load();
    simulation_.run_for(2s);
  }

  void slow_paths(const std::string& name, const std::vector<std::string>& peer_names) {
    for (const std::string& peer_name : peer_names) {
      simulation_.get_fabric().set_pair_rate(name, peer_name, 0.02);
    }
  }

  std::vector<std::string> list_impaired_nodes() {
    const nlohmann::json nodes = execute_request("status").body["impaired_nodes"];
    std::vector<std::string> names;
    for (const auto& entry : nodes.items()) {
      names.push_back(entry.key());
    }
    return names;
  }
};

TEST_F(SlowPathTest, IngressNodeIsReplacedUntilItsPathToTheSinkRecovers) {
  slow_paths("ingress-0", {"sink-0"});
  ASSERT_TRUE(wait_for_all_results(10500ms));
  for (int second = 0; second < 40; ++second) {
    ASSERT_THAT(list_impaired_nodes(), ElementsAre("ingress-0")) << "after " << second << " s";
    simulation_.run_for(1s);
  }
  simulation_.get_fabric().set_pair_rate("ingress-0", "sink-0", 1000);
  simulation_.run_for(10s);
  EXPECT_THAT(list_impaired_nodes(), IsEmpty());
}

TEST_F(SlowPathTest, SinkIsReplacedIfIngressCannotLoseAnotherNode) {
  cluster_->get_node("ingress-2").set_paused(true);
  slow_paths("ingress-0", {"sink-0"});
  ASSERT_TRUE(wait_for_all_results(10500ms));
  EXPECT_THAT(list_impaired_nodes(), ElementsAre("sink-0"));
}

TEST_F(SlowPathTest, SinkWithSlowPathsToAllIngressNodesIsReplaced) {
  slow_paths("sink-0", {"ingress-0", "ingress-1", "ingress-2"});
  ASSERT_TRUE(wait_for_all_results(10500ms));
  EXPECT_THAT(list_impaired_nodes(), testing::Contains("sink-0"));
}

TEST_F(SlowPathTest, SinkWithSlowPathsFromTheLastStageIsReplaced) {
  slow_paths("sink-0", {"stage1-0", "stage1-1"});
  ASSERT_TRUE(wait_for_all_results(10500ms));
  EXPECT_THAT(list_impaired_nodes(), ElementsAre("sink-0"));
}

TEST_F(SlowPathTest, IngressNodeWithSlowPathsToTheFirstStageIsReplaced) {
  slow_paths("ingress-0", {"stage0-0", "stage0-1"});
  ASSERT_TRUE(wait_for_all_results(10500ms));
  EXPECT_THAT(list_impaired_nodes(), ElementsAre("ingress-0"));
}

TEST_F(SlowPathTest, RoutesAvoidAStageNodeWithSlowPathsToHolders) {
  slow_paths("stage0-0", {"ingress-0", "ingress-1", "ingress-2"});
  slow_paths("stage1-0", {"sink-0"});
  ASSERT_TRUE(wait_for_all_results(10500ms));
  EXPECT_THAT(list_impaired_nodes(), IsEmpty());
}

}  // namespace
}  // namespace eagerpipe::sim
