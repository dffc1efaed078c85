#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// The parameters are a holder, and the role whose nodes it cannot reach.
class RolePartitionTest : public ScriptedClusterTest,
                          public testing::WithParamInterface<std::pair<std::string, std::string>> {
 protected:
  void cut_off(const std::string& name, const std::string& role) {
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      if (node.get_role() == role) {
        simulation_.get_fabric().set_partitioned(name, node.get_name(), true);
      }
    }
  }
};

TEST_P(RolePartitionTest, HolderIsReplacedUntilItReachesTheRoleAgain) {
  const auto& [name, role] = GetParam();
  schedule_.partition_count = 12;
  for (int index = 0; index < 24; ++index) {
    add_stream(4, 1000, 1s);
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(1500ms);
  cut_off(name, role);
  ASSERT_TRUE(wait_for_all_results(10s));
  for (int second = 0; second < 60; ++second) {
    const nlohmann::json impaired_nodes = execute_request("status").body["impaired_nodes"];
    ASSERT_TRUE(impaired_nodes.size() == 1 && impaired_nodes.contains(name)) << impaired_nodes << " after " << second;
    simulation_.run_for(1s);
  }
  simulation_.get_fabric().heal();
  simulation_.run_for(15s);
  const nlohmann::json status = execute_request("status").body;
  EXPECT_TRUE(status["impaired_nodes"].empty() && status["problems"].empty()) << status;
}

INSTANTIATE_TEST_SUITE_P(Holders, RolePartitionTest,
                         testing::Values(std::pair("sink-0", "stage0"), std::pair("ingress-0", "stage0"),
                                         std::pair("sink-0", "ingress"), std::pair("ingress-0", "sink")));

/// The parameter is a holder.
class ClientPartitionTest : public ScriptedClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  void start_load_and_cut_off_clients() {
    schedule_.partition_count = 12;
    for (int index = 0; index < 24; ++index) {
      add_stream(4, 1000, 1s);
    }
    start_cluster();
    cluster_->start_load();
    simulation_.run_for(1500ms);
    for (const char* client_host : {"tap0", "consumer"}) {
      simulation_.get_fabric().set_partitioned(GetParam(), client_host, true);
    }
  }
};

TEST_P(ClientPartitionTest, HolderThatNoClientOrNodeReachesIsReplaced) {
  start_load_and_cut_off_clients();
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_name() != GetParam()) {
      simulation_.get_fabric().set_partitioned(GetParam(), node.get_name(), true);
    }
  }
  EXPECT_TRUE(wait_for_all_results(10s));
}

using ClientPartitionKnownIssue = ClientPartitionTest;

TEST_P(ClientPartitionKnownIssue, HolderThatOnlyClientsCannotReachIsReplaced) {
  start_load_and_cut_off_clients();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_all_results(10s)), "wait_for_all_results");
  simulation_.get_fabric().heal();
  EXPECT_TRUE(wait_for_all_results());
}

INSTANTIATE_TEST_SUITE_P(Holders, ClientPartitionTest, testing::Values("ingress-0", "sink-0"));
INSTANTIATE_TEST_SUITE_P(Holders, ClientPartitionKnownIssue, testing::Values("ingress-0", "sink-0"));

/// Whether the leader's status has nothing that `eagerpipe status` reports as a problem.
bool is_status_healthy(const nlohmann::json& status) {
  return status.at("impaired_nodes").empty() && status.at("problems").empty();
}

/// The parameter is the role that gets a fourth node.
class AddedHolderTest : public ScriptedClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  /// Without `is_reachable`, the node advertises a TCP port on which it does not listen. Its own connections work.
  void add_holder(bool is_reachable) {
    schedule_.partition_count = 12;
    ++std::ranges::find(schedule_.roles, GetParam(), &RolePlan::name)->node_count;
    cluster_.emplace(simulation_, schedule_, history_.emplace(simulation_, schedule_), nullptr,
                     [&](NodeConfig& config) {
                       --config.controller.expected_node_count;
                       if (config.name == name_ && !is_reachable) {
                         config.advertised_addresses[0].tcp_port += 100;
                       }
                     });
    cluster_->get_node(name_).stop(false);
    ASSERT_TRUE(cluster_->create_consumer());
    simulation_.run_for(2s);
    cluster_->get_node(name_).start();
    // The status is not stable until the controllers have heartbeats and reports about the node.
    simulation_.run_for(5s);
  }

  [[nodiscard]] testing::AssertionResult wait_for_status(bool is_healthy) {
    for (const TimePoint deadline = simulation_.get_time() + 30s; simulation_.get_time() < deadline;) {
      const nlohmann::json status = execute_request("status").body;
      if (is_status_healthy(status) == is_healthy) {
        return testing::AssertionSuccess() << status;
      }
      simulation_.run_for(100ms);
    }
    return testing::AssertionFailure() << "is_healthy is not " << is_healthy << " within 30 s";
  }

  const std::string name_ = GetParam() + "-3";
};

TEST_P(AddedHolderTest, ReachableHolderIsNeverReportedAsUnhealthy) {
  add_holder(true);
  EXPECT_FALSE(wait_for_status(false));
  EXPECT_TRUE(cluster_->is_fully_replicated(GetParam()));
}

TEST_P(AddedHolderTest, HolderThatReachesNoOtherHolderIsNeverReportedAsHealthy) {
  add_holder(true);
  for (const std::string role : {"ingress", "sink"}) {
    for (const char* suffix : {"-0", "-1", "-2"}) {
      simulation_.get_fabric().set_partitioned(name_, role + suffix, true);
    }
  }
  simulation_.run_for(5s);
  EXPECT_FALSE(wait_for_status(true));
}

TEST_P(AddedHolderTest, HolderThatNoPeerCanConnectToIsNeverReportedAsHealthy) {
  add_holder(false);
  EXPECT_FALSE(wait_for_status(true));
  const nlohmann::json problems = execute_request("status").body.at("problems");
  EXPECT_NE(problems.dump().find("node " + name_ + " is unreachable"), std::string::npos) << problems;
}

INSTANTIATE_TEST_SUITE_P(Roles, AddedHolderTest, testing::Values("ingress", "sink"));

/// The parameter is the role whose node 1 restarts under load.
class RestartedHolderTest : public ScriptedClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  /// Without `is_reachable`, the node no longer listens on its advertised TCP port. Its own connections work.
  void restart_holder(bool is_reachable) {
    schedule_.partition_count = 32;
    for (int index = 0; index < 12; ++index) {
      add_stream(140, 10'000, 250ms, index * 20ms);
    }
    std::vector<NodeConfig> configs;
    std::vector<NodeEnvironment> environments;
    start_cluster([&](NodeConfig& config) { configs.push_back(config); },
                  [&](NodeEnvironment& environment) { environments.push_back(environment); });
    cluster_->start_load();
    simulation_.run_for(3s);
    SimulatedNode& node = cluster_->get_node(GetParam() + "-1");
    execute_request("drain_node", {{"name", node.get_name()}});
    simulation_.run_for(3s);
    node.stop(false);
    simulation_.run_for(1s);
    const size_t index = std::ranges::find(configs, node.get_name(), &NodeConfig::name) - configs.begin();
    configs[index].bind_addresses[0].tcp_port += is_reachable ? 0 : 100;
    // A SimulatedNode keeps its configuration, so another one takes its name and disk.
    SimulatedNode& successor =
        cluster_->get_nodes().emplace_back(simulation_, cluster_->get_store(), configs[index], environments[index]);
    successor.get_disk() = node.get_disk();
    successor.start();
    simulation_.run_for(25s);
  }

  [[nodiscard]] testing::AssertionResult survives_next_failure() {
    cluster_->get_node(GetParam() + "-2").stop(false);
    return wait_for_all_results(15s);
  }
};

TEST_P(RestartedHolderTest, ReachableHolderCoversTheNextFailure) {
  restart_holder(true);
  EXPECT_TRUE(is_status_healthy(execute_request("status").body));
  EXPECT_TRUE(survives_next_failure());
}

TEST_P(RestartedHolderTest, UnreachableHolderIsReportedBeforeTheNextFailure) {
  restart_holder(false);
  const nlohmann::json status = execute_request("status").body;
  EXPECT_FALSE(is_status_healthy(status));
  EXPECT_TRUE(status.at("impaired_nodes").contains(GetParam() + "-1")) << status;
}

TEST_P(RestartedHolderTest, UnreachableHolderIsReportedWithoutStandbys) {
  schedule_.holder_count = 2;
  restart_holder(false);
  const nlohmann::json status = execute_request("status").body;
  EXPECT_FALSE(is_status_healthy(status));
  EXPECT_NE(status.at("problems").dump().find("node " + GetParam() + "-1 is unreachable"), std::string::npos) << status;
}

INSTANTIATE_TEST_SUITE_P(Roles, RestartedHolderTest, testing::Values("ingress", "sink"));

/// The parameter is a role, whose node 2 or its path to node 0 fails after outages of the path between nodes 0 and 1.
class RepairedPathTest : public ScriptedClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  void fail_node_after_outages(int outage_count, bool fails_only_path = false) {
    schedule_.partition_count = 64;
    for (int index = 0; index < 12; ++index) {
      add_stream(240, 1000, 250ms, index * 20ms);
    }
    start_cluster();
    cluster_->start_load();
    for (int index = 0; index < outage_count; ++index) {
      ASSERT_NO_FATAL_FAILURE(wait_for_health(true));
      simulation_.run_for(2s);
      simulation_.get_fabric().set_partitioned(GetParam() + "-0", GetParam() + "-1", true);
      ASSERT_NO_FATAL_FAILURE(wait_for_health(false));
      simulation_.run_for(2s);
      simulation_.get_fabric().heal();
    }
    simulation_.run_for(2s);
    ASSERT_TRUE(is_status_healthy(execute_request("status").body));
    ASSERT_TRUE(cluster_->is_fully_replicated(GetParam()));
    if (fails_only_path) {
      simulation_.get_fabric().set_partitioned(GetParam() + "-0", GetParam() + "-2", true);
    } else {
      cluster_->get_node(GetParam() + "-2").stop(false);
    }
    ASSERT_TRUE(wait_for_all_results(120s));
  }

  void wait_for_health(bool is_healthy) {
    const TimePoint deadline = simulation_.get_time() + 30s;
    while (is_status_healthy(execute_request("status").body) != is_healthy) {
      ASSERT_LT(simulation_.get_time(), deadline);
      simulation_.run_for(100ms);
    }
  }
};

TEST_P(RepairedPathTest, FailureWithoutAnOutageKeepsTheStallLimit) {
  ASSERT_NO_FATAL_FAILURE(fail_node_after_outages(0));
  EXPECT_LE(history_->get_max_stall(), 10s);
}

TEST_P(RepairedPathTest, FailureAfterTwoOutagesOfAPathKeepsTheStallLimit) {
  ASSERT_NO_FATAL_FAILURE(fail_node_after_outages(2));
  EXPECT_LE(history_->get_max_stall(), 10s);
}

TEST_P(RepairedPathTest, PathFailureWithoutAnOutageKeepsTheStallLimit) {
  ASSERT_NO_FATAL_FAILURE(fail_node_after_outages(0, true));
  EXPECT_LE(history_->get_max_stall(), 10s);
}

TEST_P(RepairedPathTest, PathFailureAfterTwoOutagesOfAnotherKeepsTheStallLimit) {
  ASSERT_NO_FATAL_FAILURE(fail_node_after_outages(2, true));
  EXPECT_LE(history_->get_max_stall(), 10s);
}

INSTANTIATE_TEST_SUITE_P(Roles, RepairedPathTest, testing::Values("ingress", "sink"));

using StagePartitionTest = RolePartitionTest;

TEST_F(StagePartitionTest, UnreachableStageNodeIsReportedAndImpairsNoHolder) {
  start_cluster();
  cut_off("stage0-1", "ingress");
  simulation_.run_for(10s);
  const nlohmann::json status = execute_request("status").body;
  EXPECT_THAT(status["problems"], testing::ElementsAre("node stage0-1 is unreachable for 3 nodes, such as ingress-0"));
  EXPECT_TRUE(status["impaired_nodes"].empty());
}

TEST_F(StagePartitionTest, EveryProducerHasASecondNodeOfALargeUnequalStage) {
  schedule_.roles[2].node_count = 2;
  schedule_.partition_count = 48;
  for (int index = 0; index < 48; ++index) {
    add_stream(2, 1000, 1s);
  }
  start_cluster([](NodeConfig& config) {
    const size_t count =
        config.name == "stage0-0" ? 16 : (config.name == "stage0-1" || config.role == "ingress" ? 4 : 1);
    config.shard_count = count;
    config.transfer_buffer_limit_bytes *= count;
    config.log.limit_bytes *= count;
  });
  cut_off("stage0-0", "ingress");
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(10s));
}

}  // namespace
}  // namespace eagerpipe::sim
