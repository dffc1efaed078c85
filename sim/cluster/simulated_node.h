#pragma once

#include <deque>
#include <map>

#include "node/node_agent.h"
#include "node/shard.h"
#include "sim/cluster/simulated_store.h"
#include "sim/cluster/simulated_watchdog.h"
#include "sim/runtime/simulated_disk.h"

namespace eagerpipe::sim {

/// A node's data directory.
struct NodeDisk {
  DiskImage saved_map;
  /// By shard index.
  std::map<size_t, DiskImage> logs;
};

/// What a node runs on.
struct NodeEnvironment {
  SimulatedPort port;
  /// Opens one shard's log disk.
  std::function<std::unique_ptr<Disk>(EventLoop&, DiskImage&)> open_disk;
  StageCreator create_stage;
  bool has_busy_log_shards = false;
  /// If set, a stage node has a SimulatedWatchdog, and calls this after a defect has ended its process.
  std::function<void(const StageDefect&)> on_defect_exit;
};

std::string get_admin_credential();

/// The configuration of node `index` of `role`, apart from its settings. Controllers have `controller_port_count`
/// ports.
NodeConfig create_node_config(const std::string& role, size_t index, size_t port_count, size_t controller_count,
                              size_t controller_port_count);
/// The map of version 0.
ClusterMap create_initial_map(size_t partition_count, PipelineSpec pipeline);

/// The production shards and agent of one node, through any number of restarts.
class SimulatedNode {
 public:
  SimulatedNode(Simulation& simulation, SimulatedStore& store, NodeConfig config, NodeEnvironment environment);

  const std::string& get_name() const { return config_.name; }
  const std::string& get_role() const { return config_.role; }
  bool has_log() const { return config_.has_log(); }
  const Endpoint& get_endpoint() const { return config_.bind_addresses; }
  bool is_running() const { return agent_.has_value(); }
  uint64_t get_incarnation() const { return incarnation_; }
  /// It may be changed while the node is stopped.
  NodeDisk& get_disk() { return disk_; }
  const NodeDisk& get_disk() const { return disk_; }

  /// See DiskImage::are_syncs_failing. It lasts across a restart.
  void set_syncs_failing(bool are_failing);

  void start();
  /// With `is_silent`, as a power loss, and otherwise as SIGKILL.
  void stop(bool is_silent);
  // These do nothing while the node is stopped.
  void set_paused(bool is_paused);
  void set_disk_faults(const DiskFaults& faults);
  void send_controller_request(std::string_view name, const nlohmann::json& arguments,
                               Controller::ReplyHandler handle_reply = nullptr);
  /// Needs NodeEnvironment::on_defect_exit.
  void run_stage_defect(const StageDefect& defect) { watchdog_->run_defect(defect); }
  /// One element per shard.
  std::vector<nlohmann::json> send_role_request(std::string_view name, const nlohmann::json& arguments);
  std::vector<nlohmann::json> get_shard_statuses();
  /// Whether a shard's buffers have exceeded their limit, also before a restart.
  bool has_exceeded_buffer_limit() const;
  std::string describe_state();

 private:
  struct ShardProcess {
    SimulatedProcess& process;
    std::unique_ptr<Disk> disk;
    std::unique_ptr<MapStore> store;
    std::optional<Shard> shard;
  };

  void start_shard(size_t shard_index);
  void schedule_exit(const StageDefect& defect);
  void schedule_restart(bool is_map_discarded);
  /// The shards' processes, and the agent's.
  std::vector<SimulatedProcess*> list_processes();

  Simulation& simulation_;
  SimulatedStore& store_;
  NodeConfig config_;
  NodeEnvironment environment_;
  NodeDisk disk_;
  uint64_t incarnation_ = 0;
  bool had_exceeded_buffer_limit_ = false;
  /// With a watchdog, the agent has a loop of its own, because a stage call may block that of a shard.
  SimulatedProcess* agent_process_ = nullptr;
  std::optional<SimulatedWatchdog> watchdog_;
  std::deque<ShardProcess> shards_;
  /// Without a watchdog, these run on the loop of shard 0.
  std::optional<SimulatedDisk> agent_disk_;
  std::optional<NodeAgent> agent_;
};

}  // namespace eagerpipe::sim
