// A controller, three ingress nodes and a map client in virtual time.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "node/node_agent.h"
#include "routing/map_client.h"
#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe {
namespace {

constexpr uint16_t kTcpPort = 7400;
constexpr uint64_t kClusterId = 77;
const std::string kSecret = "secret";

/// The store of a cluster with one controller.
class SoleStore : public MapStore {
 public:
  SoleStore(EventLoop& loop, std::vector<Bytes>& updates) : loop_(loop), updates_(updates) {}

  void start(MapStoreHandler& handler) override {
    handler_ = &handler;
    loop_.post([this] { handler_->on_elected(updates_); });
  }
  void set_candidacy(bool is_enabled) override { is_candidate = is_enabled; }
  void write(StoredUpdate update) override {
    if (update.is_snapshot) {
      updates_.clear();
    }
    updates_.push_back(std::move(update.bytes));
    loop_.post([this] { handler_->on_stored(); });
  }

  bool is_candidate = true;

 private:
  EventLoop& loop_;
  std::vector<Bytes>& updates_;
  MapStoreHandler* handler_ = nullptr;
};

struct NodeDisks {
  DiskImage log;
  DiskImage map;
};

struct TestNode {
  TestNode(Simulation& simulation, const std::string& name, NodeDisks& disks, std::vector<Bytes>& stored_map)
      : process(simulation.add_process(name)),
        config(make_config(name, process.get_endpoint(kTcpPort))),
        incarnation(simulation.generate_random()),
        log_disk(process, disks.log),
        map_disk(process, disks.map),
        store(process, stored_map),
        shard({process, process, &log_disk, &store}, config, 0, incarnation),
        agent(process, process, map_disk, config, incarnation, {&shard}) {}

  static NodeConfig make_config(const std::string& name, const Endpoint& endpoint) {
    NodeConfig config{.name = name,
                      .role = name.substr(0, name.find('-')),
                      .cluster = {kClusterId, kSecret, {{{"controller.0", kTcpPort}}}},
                      .bind_addresses = endpoint,
                      .advertised_addresses = endpoint,
                      .initial_map = {.cluster_id = kClusterId, .pipelines = {make_default_pipeline()}},
                      .log = {.limit_bytes = LogSettings::kMinShardLimitBytes},
                      .controller = {.expected_node_count = 4}};
    config.initial_map.ingress_partitions.resize(12);
    config.initial_map.sink_partitions.resize(12);
    return config;
  }

  SimulatedProcess& process;
  NodeConfig config;
  uint64_t incarnation;
  SimulatedDisk log_disk;
  SimulatedDisk map_disk;
  SoleStore store;
  Shard shard;
  NodeAgent agent;
};

class ControlPlaneTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"controller", "ingress-0", "ingress-1", "ingress-2"}) {
      start(name);
    }
    simulation.run_for(3s);
    ASSERT_EQ(count_running_nodes(), 4);
  }

  void start(const std::string& name) {
    nodes.erase(name);
    nodes.try_emplace(name, simulation, name, disks[name], stored_map);
  }

  void create_consumer(const std::string& name) {
    nodes.at("controller")
        .shard.get_controller()
        ->handle_request("create_consumer", {{"name", name}}, {.kind = CredentialKind::kAdmin},
                         [](const AdminReply& /*reply*/) {});
  }

  SimulatedProcess& get_process(const std::string& name) { return nodes.at(name).process; }
  const ClusterMap& get_map() { return *nodes.at("ingress-2").agent.get_map(); }
  int count_running_nodes() { return std::ranges::count_if(get_map().nodes, &NodeInfo::is_running); }
  /// Nodes get their identifiers in the order of their names.
  bool is_first_ingress_replaced() { return get_map().count_copies(1) == 0; }

  Simulation simulation{1};
  std::vector<Bytes> stored_map;
  std::map<std::string, NodeDisks> disks;
  std::map<std::string, TestNode> nodes;
};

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
  const uint64_t version = get_map().version;
  get_process("controller").kill();
  start("controller");
  simulation.run_for(3s);
  // A restore from the nodes would skip many versions.
  EXPECT_EQ(get_map().version, version + 1);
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

TEST_F(ControlPlaneTest, SendsFirstMapsThroughASlowPortWithoutLosingANode) {
  constexpr int kSinkCount = 200;
  for (int index = 0; index < 150; ++index) {
    create_consumer(fmt::format("{:x}{:x}{:x}", simulation.generate_random(), simulation.generate_random(),
                                simulation.generate_random()));
  }
  simulation.run_for(1s);
  simulation.get_fabric().set_port("controller", 0, {.rate_mbit_s = 4});
  for (int index = 0; index < kSinkCount; ++index) {
    start("sink-" + std::to_string(index));
  }
  for (Duration time{}; time < 10s; time += 50ms) {
    simulation.run_for(50ms);
    ASSERT_EQ(count_running_nodes(), get_map().nodes.size());
  }
  EXPECT_EQ(nodes.at("sink-199").agent.get_map()->nodes.size(), kSinkCount + 4);
}

}  // namespace
}  // namespace eagerpipe
