#pragma once

#include <deque>

#include "sim/cluster/simulated_clients.h"
#include "sim/cluster/simulated_node.h"

namespace eagerpipe::sim {

/// The nodes and clients of one schedule.
class Cluster {
 public:
  /// Starts the nodes. `edit_environment` may change what each of them runs on, and `edit_config` its settings.
  Cluster(Simulation& simulation, const Schedule& schedule, History& history,
          const std::function<void(NodeEnvironment&)>& edit_environment = nullptr,
          const std::function<void(NodeConfig&)>& edit_config = nullptr);

  /// Runs until the cluster is ready, and creates the consumer. Returns false after a timeout.
  bool create_consumer();
  /// Creates a consumer for each tenant but kDefaultTenant, and starts to read. Returns false after a timeout.
  bool start_other_consumers();
  /// Requests a consumer for a tenant without streams. If the request succeeds, every later map must have it.
  void create_idle_consumer(const std::string& name);
  std::unique_ptr<ClientProcess> create_client(const std::string& host_name);
  /// Starts the schedule's clients, after create_consumer.
  void start_load();
  /// These replace a process that has ended.
  void start_tap(size_t tap_index);
  void start_consumer();

  /// Sends an operator's request to the controller that leads, if one does.
  /// Every running controller calls `handle_reply`; those that do not lead reply with ExitCode::kUnavailable.
  void send_request(std::string_view name, const nlohmann::json& arguments,
                    const Controller::ReplyHandler& handle_reply = nullptr);
  /// Whether all nodes of a role run, and the stored map has two complete copies of each of its partitions on them.
  bool is_fully_replicated(std::string_view role) const;
  /// The stored map, and the status of each node and stream.
  std::string describe_state();

  SimulatedStore& get_store() { return store_; }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  /// `name` is ROLE-INDEX, and must exist.
  SimulatedNode& get_node(std::string_view name);

  /// Null while stopped.
  std::vector<std::unique_ptr<SimulatedTap>> taps;
  std::unique_ptr<SimulatedConsumer> consumer;
  /// Called after each map that is stored.
  std::function<void()> on_map_stored;

 private:
  NodeEnvironment create_environment(const RolePlan& role, size_t index);
  void handle_defect_exit(SimulatedNode& node, const StageDefect& defect);
  /// Repeats the request until a stored map has the consumer. Returns its identifier, or nothing after a timeout.
  std::optional<uint64_t> create_consumer(const std::string& name, const std::string& tenant);
  std::set<std::string> list_other_tenants() const;

  Simulation& simulation_;
  const Schedule& schedule_;
  History& history_;
  SimulatedStore store_;
  std::deque<SimulatedNode> nodes_;
  /// By stream name.
  std::map<std::string, size_t> defect_exit_counts_;
  std::vector<PartitionCursor> consumer_cursors_;
  std::vector<PartitionCursor> paused_reader_cursors_;
  std::unique_ptr<SimulatedConsumer> paused_reader_;
  std::deque<std::vector<PartitionCursor>> other_cursors_;
  std::deque<SimulatedConsumer> other_consumers_;
};

}  // namespace eagerpipe::sim
