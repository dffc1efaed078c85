#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

/// Six streams run on the two nodes of a stage. Its other nodes are stopped, and a seventh stream starts at 5 s.
class AddedStageNodeTest : public ScriptedClusterTest {
 protected:
  static constexpr size_t kInitialNodeCount = 2;
  static constexpr size_t kAddedNodeCount = 12;
  static constexpr size_t kNewStreamIndex = 6;

  void SetUp() override {
    schedule_.roles[2].node_count = kInitialNodeCount + kAddedNodeCount;
    schedule_.partition_count = 8;
    for (size_t index = 0; index < kNewStreamIndex; ++index) {
      add_stream(100, 50'000, 200ms);
    }
    add_stream(1, 50'000, {}, 5s);
    start_cluster(nullptr, [this](NodeEnvironment& environment) {
      if (environment.create_stage) {
        environment.create_stage = [this, create_stage = environment.create_stage](const StageSpec& spec) {
          if (!has_plugin_) {
            throw std::invalid_argument("cannot load the plugin");
          }
          return create_stage(spec);
        };
      }
    });
    for (size_t index = 0; index < kAddedNodeCount; ++index) {
      get_added_node(index).stop(false);
    }
    cluster_->start_load();
    simulation_.run_for(2s);
  }

  /// Runs until the new stream starts. The initial nodes have already created their stage.
  void start_added_nodes(bool has_plugin) {
    has_plugin_ = has_plugin;
    for (size_t index = 0; index < kAddedNodeCount; ++index) {
      get_added_node(index).start();
    }
    simulation_.run_for(3s);
  }

  [[nodiscard]] testing::AssertionResult wait_for_new_stream(Duration timeout) {
    return wait_until([&] { return history_->is_stream_complete(kNewStreamIndex); }, timeout);
  }

  SimulatedNode& get_added_node(size_t index) {
    return cluster_->get_node("stage0-" + std::to_string(kInitialNodeCount + index));
  }

  bool has_plugin_ = true;
};

TEST_F(AddedStageNodeTest, NewStreamFlowsBesideNodesWithThePlugin) {
  start_added_nodes(true);
  EXPECT_TRUE(wait_for_new_stream(10s));
}

TEST_F(AddedStageNodeTest, NewStreamFlowsBesideStoppedNodes) {
  simulation_.run_for(3s);
  EXPECT_TRUE(wait_for_new_stream(10s));
}

using AddedStageNodeKnownIssue = AddedStageNodeTest;

TEST_F(AddedStageNodeKnownIssue, NewStreamAvoidsNodesWithoutThePlugin) {
  start_added_nodes(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_new_stream(10s)), "wait_for_new_stream");
  EXPECT_THAT(execute_request("status").body["problems"],
              testing::Contains(testing::ResultOf([](const nlohmann::json& problem) { return problem.dump(); },
                                                  testing::HasSubstr("cannot load the plugin")))
                  .Times(kAddedNodeCount));
  for (size_t index = 0; index < kAddedNodeCount; ++index) {
    get_added_node(index).stop(false);
  }
  EXPECT_TRUE(wait_for_new_stream(10s));
  EXPECT_TRUE(wait_for_all_results());
}

}  // namespace
}  // namespace eagerpipe::sim
