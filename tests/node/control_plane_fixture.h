// A controller and three ingress nodes in virtual time.
#pragma once

#include <gtest/gtest.h>

#include "node/node_agent.h"
#include "pipeline/stage_registry.h"
#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe {

inline constexpr uint16_t kTcpPort = 7400;
inline constexpr uint64_t kClusterId = 77;
inline const std::string kSecret = "secret";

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
  TestNode(Simulation& simulation, const std::string& name, NodeDisks& disks, std::vector<Bytes>& stored_map,
           NodeAgent::RestartHandler restart_node)
      : process(simulation.add_process(name)),
        config(make_config(name, process.get_endpoint(kTcpPort))),
        incarnation(simulation.generate_random()),
        log_disk(process, disks.log),
        map_disk(process, disks.map),
        store(process, stored_map),
        shard({process, process, &log_disk, &store, create_stage}, config, 0, incarnation),
        agent(process, process, map_disk, config, incarnation, {&shard}, std::move(restart_node)) {}

  static NodeConfig make_config(const std::string& name, const Endpoint& endpoint) {
    // The machine "ingress-0+new" runs another process of the node "ingress-0".
    NodeConfig config{.name = name.substr(0, name.find('+')),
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
    nodes.try_emplace(name, simulation, name, disks[name], stored_map, [this, name](bool is_map_discarded) {
      simulation.schedule_at(simulation.get_time(), [this, name, is_map_discarded] {
        get_process(name).kill();
        nodes.erase(name);
        if (is_map_discarded) {
          disks[name] = {};
        }
        start(name);
      });
    });
  }

  void start_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      start(name);
    }
  }

  void kill_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      get_process(name).kill();
    }
  }

  void create_consumer(const std::string& name) {
    nodes.at("controller")
        .shard.get_controller()
        ->handle_request("create_consumer", {{"name", name}}, {.kind = CredentialKind::kAdmin},
                         [](const AdminReply& /*reply*/) {});
  }

  /// Runs until the controller has replied to an administrator. After `timeout` the status is kUnreachable.
  AdminReply execute_request(std::string_view name, const nlohmann::json& arguments = nlohmann::json::object(),
                             Duration timeout = 5s) {
    const auto result = std::make_shared<AdminReply>(AdminReply{.status = ExitCode::kUnreachable});
    nodes.at("controller")
        .shard.get_controller()
        ->handle_request(name, arguments, {.kind = CredentialKind::kAdmin},
                         [result](AdminReply reply) { *result = std::move(reply); });
    simulation.run_until([&] { return result->status != ExitCode::kUnreachable; }, timeout);
    return *result;
  }

  SimulatedProcess& get_process(const std::string& name) { return nodes.at(name).process; }
  const ClusterMap& get_map() { return *nodes.at("ingress-2").agent.get_map(); }
  int count_running_nodes() { return std::ranges::count_if(get_map().nodes, &NodeInfo::is_running); }
  /// Nodes get their identifiers in the order of their names. The node may remain a retired holder.
  bool is_first_ingress_replaced() {
    return std::ranges::none_of(get_map().ingress_partitions, [](const PartitionInfo& partition) {
      return std::ranges::count(partition.holders, ShardId{1, 0}, &Holder::shard) > 0;
    });
  }

  Simulation simulation{1};
  std::vector<Bytes> stored_map;
  std::map<std::string, NodeDisks> disks;
  std::map<std::string, TestNode> nodes;
};

}  // namespace eagerpipe
