#pragma once

#include <deque>
#include <map>

#include "node/node_agent.h"
#include "node/shard.h"
#include "sim/cluster/audited_disk.h"
#include "sim/cluster/simulated_store.h"

namespace eagerpipe::sim {

/// A node's data directory.
struct NodeDisk {
  DiskImage saved_map;
  /// By shard index.
  std::map<size_t, DiskImage> logs;
};

std::string get_admin_credential();

/// The production shards and agent of one node, through any number of restarts.
class SimulatedNode {
 public:
  SimulatedNode(Simulation& simulation, const Schedule& schedule, History& history, SimulatedStore& store,
                const RolePlan& role, size_t index);

  const std::string& get_name() const { return config_.name; }
  const std::string& get_role() const { return config_.role; }
  bool has_log() const { return config_.has_log(); }
  const Endpoint& get_endpoint() const { return config_.bind_addresses; }
  bool is_running() const { return agent_.has_value(); }
  uint64_t get_incarnation() const { return incarnation_; }
  /// It may be changed while the node is stopped.
  NodeDisk& get_disk() { return disk_; }

  void start();
  /// With `is_silent`, as a power loss, and otherwise as SIGKILL.
  void stop(bool is_silent);
  // These do nothing while the node is stopped.
  void set_paused(bool is_paused);
  void set_disk_faults(const DiskFaults& faults);
  void send_controller_request(std::string_view name, const nlohmann::json& arguments);
  void check_buffer_limit();
  std::string describe_state();

 private:
  struct ShardProcess {
    SimulatedProcess& process;
    std::optional<AuditedDisk> disk;
    std::unique_ptr<MapStore> store;
    std::optional<Shard> shard;
  };

  void start_shard(size_t shard_index);

  Simulation& simulation_;
  const Schedule& schedule_;
  History& history_;
  SimulatedStore& store_;
  size_t index_;
  NodeConfig config_;
  NodeDisk disk_;
  uint64_t incarnation_ = 0;
  std::deque<ShardProcess> shards_;
  /// These run on the loop of shard 0.
  std::optional<SimulatedDisk> agent_disk_;
  std::optional<NodeAgent> agent_;
};

}  // namespace eagerpipe::sim
