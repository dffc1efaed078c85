#include <gmock/gmock.h>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// The parameter lists the nodes that only the leading controller cannot reach.
class ControllerPartitionTest : public ScriptedClusterTest,
                                public testing::WithParamInterface<std::vector<std::string>> {
 protected:
  bool is_leader(const std::string& name) { return cluster_->get_node(name).get_shard_statuses().front()["is_leader"]; }

  std::string find_leader() {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (is_leader(node.get_name())) {
        return node.get_name();
      }
    }
    return "";
  }
};

TEST_P(ControllerPartitionTest, ControllerThatHearsAllNodesTakesTheLead) {
  schedule_.roles = {{"controller", 3}, {"ingress", 5}, {"stage0", 1}, {"sink", 5}};
  schedule_.partition_count = 20;
  for (int index = 0; index < 40; ++index) {
    add_stream(3, 1000, 1s, 2s);
  }
  start_cluster();
  simulation_.run_for(30s);
  cluster_->start_load();
  const std::string leader = find_leader();
  for (const std::string& name : GetParam()) {
    simulation_.get_fabric().set_partitioned(leader, name, true);
  }
  cluster_->on_map_stored = [this] { EXPECT_TRUE(std::ranges::all_of(get_map().nodes, &NodeInfo::is_running)); };
  EXPECT_TRUE(wait_for_all_results(10s));
  simulation_.run_for(5s);
  const std::string new_leader = find_leader();
  EXPECT_NE(new_leader, leader);
  simulation_.run_for(40s);
  EXPECT_EQ(find_leader(), new_leader);
}

INSTANTIATE_TEST_SUITE_P(Roles, ControllerPartitionTest,
                         testing::Values(std::vector<std::string>{"ingress-0", "ingress-1"},
                                         std::vector<std::string>{"sink-0", "sink-1"},
                                         std::vector<std::string>{"stage0-0"}));

using SinkPartitionTest = ControllerPartitionTest;

// With its old map, that primary would delete results that only the new consumer has not read.
TEST_F(SinkPartitionTest, ConsumerIsNotCreatedWhileAPrimaryLacksIt) {
  start_cluster();
  simulation_.run_for(5s);
  const std::string primary = get_holder(kSinkRole, 0).get_name();
  for (const char* controller : {"controller-0", "controller-1"}) {
    simulation_.get_fabric().set_partitioned(controller, primary, true);
  }
  ASSERT_EQ(execute_request("create_consumer", {{"name", "second"}}).status, ExitCode::kSuccess);
  EXPECT_NE(get_holder(kSinkRole, 0).get_name(), primary);
}

TEST_F(SinkPartitionTest, ConsumerIsCreatedWhileAPartitionIsUnavailable) {
  schedule_.roles.back().node_count = 5;
  schedule_.partition_count = 5;
  start_cluster();
  simulation_.run_for(5s);
  get_holder(kSinkRole, 0).stop(false);
  get_holder(kSinkRole, 1).stop(false);
  EXPECT_EQ(execute_request("create_consumer", {{"name", "second"}}).status, ExitCode::kSuccess);
}

using StandbyPartitionTest = ControllerPartitionTest;

TEST_F(StandbyPartitionTest, StandbyThatHearsNoNodeDoesNotTakeOrKeepTheLead) {
  schedule_.roles.front().node_count = 3;
  add_stream(3, 1000, 1s);
  start_cluster();
  const std::string leader = find_leader();
  const std::string standby = leader == "controller-0" ? "controller-1" : "controller-0";
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    simulation_.get_fabric().set_partitioned(standby, node.get_name(), node.get_name() != standby);
  }
  EXPECT_FALSE(simulation_.run_until([&] { return is_leader(standby); }, 40s));
  std::vector<SimulatedNode*> stopped_nodes;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_role() == kControllerRole && node.get_name() != standby) {
      stopped_nodes.emplace_back(&node)->stop(false);
    }
  }
  ASSERT_TRUE(wait_until([&] { return is_leader(standby); }));
  std::ranges::for_each(stopped_nodes, &SimulatedNode::start);
  get_holder(kIngressRole, 0).stop(false);
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(10s));
}

TEST_F(StandbyPartitionTest, StatusGivesNodesTimeToReachARestartedStandby) {
  start_cluster();
  const std::string name = find_leader() == "controller-0" ? "controller-1" : "controller-0";
  SimulatedNode& standby = *std::ranges::find(cluster_->get_nodes(), name, &SimulatedNode::get_name);
  standby.stop(false);
  simulation_.run_for(10s);
  standby.start();
  for (int step = 0; step < 100; ++step) {
    simulation_.run_for(20ms);
    ASSERT_THAT(execute_request("status").body["problems"].dump(), testing::Not(testing::HasSubstr("no heartbeats")));
  }
}

TEST_F(StandbyPartitionTest, StatusNamesAStandbyThatMissesANode) {
  start_cluster();
  const std::string standby = find_leader() == "controller-0" ? "controller-1" : "controller-0";
  simulation_.get_fabric().set_partitioned(standby, "sink-1", true);
  simulation_.run_for(3s);
  EXPECT_THAT(execute_request("status").body["problems"],
              testing::ElementsAre("node " + standby + " gets no heartbeats of 1 nodes, such as sink-1"));
}

}  // namespace
}  // namespace eagerpipe::sim
