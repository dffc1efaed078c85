#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "routing/map_client.h"
#include "tests/node/control_plane_fixture.h"

namespace eagerpipe {
namespace {

TEST_F(ControlPlaneTest, ReplacesAKilledNodeWithoutWaitingForTheTimeout) {
  get_process("ingress-0").kill();
  EXPECT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 200ms));
}

TEST_F(ControlPlaneTest, ReplacesASilentNodeAfterTheTimeout) {
  get_process("ingress-0").crash();
  simulation.run_for(1200ms);
  EXPECT_EQ(count_running_nodes(), 4);
  EXPECT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 600ms));
}

TEST_F(ControlPlaneTest, TimeoutFollowsTheRecentGapsBetweenHeartbeats) {
  simulation.run_for(30s);
  const auto has_node_changed = [this, nodes = get_map().nodes] { return get_map().nodes != nodes; };
  for (const Duration pause : {350ms, 700ms, 1100ms}) {
    get_process("ingress-1").pause();
    EXPECT_FALSE(simulation.run_until(has_node_changed, pause));
    get_process("ingress-1").resume();
    EXPECT_FALSE(simulation.run_until(has_node_changed, 1s));
  }
  get_process("ingress-0").crash();
  EXPECT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 900ms));
}

TEST_F(ControlPlaneTest, ChangesNothingAfterAConnectionResetOrItsOwnPause) {
  const uint64_t version = get_map().version;
  simulation.get_fabric().reset_connections("controller");
  simulation.run_for(3s);
  get_process("controller").pause();
  simulation.run_for(10s);
  get_process("controller").resume();
  simulation.run_for(3s);
  EXPECT_EQ(get_map().version, version);
}

TEST_F(ControlPlaneTest, ResignsInsteadOfEvictingWhenItIsCutOff) {
  const std::vector<Bytes> map_before = stored_map;
  for (const char* name : {"ingress-0", "ingress-1", "ingress-2"}) {
    simulation.get_fabric().set_partitioned("controller", name, true);
  }
  simulation.run_for(10s);
  EXPECT_FALSE(nodes.at("controller").store.is_candidate);
  simulation.get_fabric().heal();
  simulation.run_for(3s);
  EXPECT_TRUE(nodes.at("controller").store.is_candidate);
  EXPECT_EQ(stored_map, map_before);
}

TEST_F(ControlPlaneTest, RestoresAnEmptyStoreFromTheNodes) {
  const ClusterMap before = get_map();
  get_process("controller").kill();
  stored_map.clear();
  disks["controller"].map.files.clear();
  start("controller");
  simulation.run_for(3s);
  ASSERT_GT(get_map().version, before.version);
  for (size_t id = 0; id < before.ingress_partitions.size(); ++id) {
    EXPECT_EQ(get_map().ingress_partitions[id].holders, before.ingress_partitions[id].holders);
    EXPECT_GT(get_map().ingress_partitions[id].epoch, before.ingress_partitions[id].epoch);
  }
}

TEST_F(ControlPlaneTest, StoresABoundedListOfDeltasFromWhichANewLeaderContinues) {
  size_t max_update_count = 0;
  size_t consumer_count = 0;
  while (consumer_count < 200 && (consumer_count < 100 || stored_map.size() < 3)) {
    create_consumer("reader" + std::to_string(consumer_count++));
    simulation.run_for(10ms);
    size_t total_bytes = 0;
    for (const Bytes& update : stored_map) {
      total_bytes += update.size();
    }
    ASSERT_LE(total_bytes, 2 * stored_map.front().size());
    max_update_count = std::max(max_update_count, stored_map.size());
  }
  EXPECT_GT(max_update_count, 4U);
  ASSERT_GE(stored_map.size(), 3U);
  const ClusterMap before = get_map();
  get_process("controller").kill();
  start("controller");
  simulation.run_for(3s);
  EXPECT_GT(get_map().version, before.version);
  // A restore from the nodes would advance the epochs.
  EXPECT_EQ(get_map().ingress_partitions, before.ingress_partitions);
  EXPECT_EQ(get_map().consumers.size(), consumer_count);
}

TEST_F(ControlPlaneTest, KeepsItsMapThroughARestartAndRefusesAnotherClustersDisk) {
  const ClusterMap before = get_map();
  get_process("controller").kill();
  get_process("ingress-2").kill();
  start("ingress-2");
  EXPECT_EQ(get_map(), before);
  SimulatedProcess& process = simulation.add_process("other");
  SimulatedDisk disk(process, disks["ingress-2"].map);
  EXPECT_THROW(SavedMap(disk, kClusterId + 1), Error);
}

TEST_F(ControlPlaneTest, NodesPassOnAMapThatOnlyOneOfThemGotFromTheLastController) {
  const uint64_t old_version = get_map().version;
  for (const char* name : {"ingress-0", "ingress-1"}) {
    simulation.get_fabric().set_partitioned("controller", name, true);
  }
  create_consumer("reader");
  ASSERT_TRUE(simulation.run_until([&] { return get_map().version > old_version; }, 100ms));
  get_process("controller").crash();
  ASSERT_EQ(nodes.at("ingress-0").agent.get_map()->version, old_version);
  simulation.run_for(1s);
  for (const char* name : {"ingress-0", "ingress-1"}) {
    // Equality includes the pipelines, which a client's map lacks.
    EXPECT_EQ(nodes.at(name).shard.get_map().get(), get_map()) << name;
  }
}

TEST_F(ControlPlaneTest, ClientFollowsTheMapAfterItsOnlySeedHasFailed) {
  SimulatedProcess& process = simulation.add_process("client");
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  Transport transport(process, process, pool, {}, CredentialAuthority(kSecret).issue(CredentialKind::kTap, "tenant"));
  MapView view;
  const MapClient client(process, transport, view, {nodes.at("ingress-0").config.bind_addresses});
  ASSERT_TRUE(simulation.run_until([&] { return view.get().version == get_map().version; }, 1s));
  get_process("ingress-0").crash();
  ASSERT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 5s));
  simulation.run_for(10ms);
  EXPECT_EQ(view.get().ingress_partitions, get_map().ingress_partitions);
  EXPECT_TRUE(view.get().pipelines.empty());
}

TEST_F(ControlPlaneTest, ClientThatReachesNoSinkFindsAnotherSourceSoon) {
  constexpr int kSinkCount = 30;
  for (int index = 0; index < kSinkCount; ++index) {
    start("sink-" + std::to_string(index));
  }
  simulation.run_for(3s);
  SimulatedProcess& process = simulation.add_process("client");
  for (int index = 0; index < kSinkCount; ++index) {
    simulation.get_fabric().set_partitioned("client", "sink-" + std::to_string(index), true);
  }
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  Transport transport(process, process, pool, {}, CredentialAuthority(kSecret).issue(CredentialKind::kTap, "tenant"));
  MapView view;
  const MapClient client(process, transport, view, {nodes.at("ingress-0").config.bind_addresses});
  for (int round = 0; round < 8; ++round) {
    // The client leaves its source, which does not confirm the map meanwhile.
    simulation.get_fabric().set_port("client", 0, {.drops_receive = true});
    simulation.run_for(1s);
    simulation.get_fabric().set_port("client", 0, {});
    create_consumer("reader" + std::to_string(round));
    simulation.run_for(4s);
    ASSERT_EQ(view.get().version, get_map().version) << "round " << round;
  }
}

TEST_F(ControlPlaneTest, RefusesAnotherNodeProtocolVersionByName) {
  struct Handler : LinkHandler {
    void on_message(MessageType /*type*/, ByteView /*body*/) override {}
    void on_link_closed(const LinkError& error) override { message = error.message; }
    std::string message;
  } handler;
  SimulatedProcess& process = simulation.add_process("other");
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  Transport transport(process, process, pool, {}, CredentialAuthority(kSecret).sign_node_credential());
  const auto send_hello = [&](uint16_t version) {
    const auto link = transport.connect(get_process("controller").get_endpoint(kTcpPort), Service::kControl, handler);
    const NodeInfo node{.name = "sink-0", .role = "sink", .host = "a", .shards = {process.get_endpoint(kTcpPort)}};
    link->send(NodeHello{kClusterId, 0, node, version});
    simulation.run_for(1s);
  };
  send_hello(1);
  EXPECT_THAT(handler.message, testing::HasSubstr("sink-0 has node protocol version 1, and this controller has 4"));
  EXPECT_EQ(get_map().nodes.size(), 4);
  send_hello(kNodeProtocolVersion);
  ASSERT_EQ(get_map().nodes.size(), 5);
  EXPECT_EQ(get_map().nodes.back().host, "a");
}

class SlowLeaderPortTest : public ControlPlaneTest {
 protected:
  /// Starts 200 nodes, which need a large map. Returns whether the leader declares no node down within 10 s.
  bool keeps_joining_nodes(double port_rate_mbit_s) {
    for (int index = 0; index < 150; ++index) {
      create_consumer(fmt::format("{:x}{:x}{:x}", simulation.generate_random(), simulation.generate_random(),
                                  simulation.generate_random()));
    }
    simulation.run_for(1s);
    simulation.get_fabric().set_port("controller", 0, {.rate_mbit_s = port_rate_mbit_s});
    for (int index = 0; index < kSinkCount; ++index) {
      start("sink-" + std::to_string(index));
    }
    for (Duration time{}; time < 10s; time += 50ms) {
      simulation.run_for(50ms);
      if (count_running_nodes() != std::ssize(get_map().nodes)) {
        return false;
      }
    }
    return true;
  }

  static constexpr int kSinkCount = 200;
};

TEST_F(SlowLeaderPortTest, SendsFirstMapsThroughASlowPortWithoutLosingANode) {
  ASSERT_TRUE(keeps_joining_nodes(4));
  EXPECT_EQ(nodes.at("sink-199").agent.get_map()->nodes.size(), kSinkCount + 4);
}

using SlowLeaderPortKnownIssue = SlowLeaderPortTest;

TEST_F(SlowLeaderPortKnownIssue, LeaderWithAFullPortLosesNoNode) {
  const bool keeps_nodes = keeps_joining_nodes(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_nodes), "keeps_nodes");
}

TEST_F(ControlPlaneTest, DrainOutlastsMissedHeartbeatsAndEndsWithTheProcess) {
  ASSERT_EQ(execute_request("drain_node", {{"name", "ingress-0"}}).status, ExitCode::kSuccess);
  ASSERT_TRUE(simulation.run_until([this] { return get_map().count_copies(1) == 0; }, 30s));
  get_process("ingress-0").pause();
  ASSERT_TRUE(simulation.run_until([this] { return count_running_nodes() == 3; }, 5s));
  get_process("controller").kill();
  start("controller");
  simulation.run_for(3s);
  get_process("ingress-0").resume();
  simulation.run_for(30s);
  EXPECT_EQ(get_map().nodes[1].state, NodeState::kDraining);
  EXPECT_EQ(get_map().count_copies(1), 0U);
  get_process("ingress-0").kill();
  simulation.run_for(1s);
  start("ingress-0");
  simulation.run_for(1s);
  EXPECT_EQ(get_map().nodes[1].state, NodeState::kUp);
}

TEST_F(ControlPlaneTest, RecoveryOfARoleWithoutRunningNodesHasNoLaterEffect) {
  const std::vector<std::string> sinks = {"sink-0", "sink-1", "sink-2"};
  start_nodes(sinks);
  simulation.run_for(10s);
  kill_nodes(sinks);
  simulation.run_for(2s);
  execute_request("recover");
  for (const std::string& name : sinks) {
    start(name);
    simulation.run_for(2s);
  }
  for (const PartitionInfo& partition : get_map().sink_partitions) {
    EXPECT_EQ(partition.state, PartitionState::kActive);
    EXPECT_EQ(partition.history, 0U);
  }
}

TEST_F(ControlPlaneTest, RecoveryDoesNotCountOnANodeWhoseFailureIsNotYetDetected) {
  start_nodes({"sink-0", "sink-1", "sink-2"});
  simulation.run_for(10s);
  get_process("sink-2").pause();
  kill_nodes({"sink-0", "sink-1"});
  simulation.run_for(300ms);
  execute_request("recover");
  simulation.run_for(2s);
  EXPECT_EQ(std::ranges::count(get_map().sink_partitions, 1U, &PartitionInfo::history), 0);
}

/// The parameter says whether the operator removes the node before its replacement starts.
class ReplacedProcessTest : public ControlPlaneTest, public testing::WithParamInterface<bool> {};

TEST_P(ReplacedProcessTest, NeverTakesItsNameBack) {
  const auto is_listed = [this](const std::string& machine) {
    const NodeId id = get_map().find_incarnation(nodes.at(machine).incarnation);
    return id != kNoNode && get_map().nodes[id].is_running();
  };
  get_process("ingress-0").pause();
  simulation.run_for(5s);
  if (GetParam()) {
    ASSERT_EQ(execute_request("remove_node", {{"name", "ingress-0"}}).status, ExitCode::kSuccess);
  }
  start("ingress-0+new");
  simulation.run_for(3s);
  get_process("ingress-0").resume();
  simulation.run_for(5s);
  kill_nodes({"controller", "ingress-0+new"});
  start("controller");
  simulation.run_for(3s);
  start("ingress-0+new");
  simulation.run_for(3s);
  EXPECT_TRUE(is_listed("ingress-0+new"));
  EXPECT_FALSE(is_listed("ingress-0"));
}

INSTANTIATE_TEST_SUITE_P(Removal, ReplacedProcessTest, testing::Bool());

}  // namespace
}  // namespace eagerpipe
