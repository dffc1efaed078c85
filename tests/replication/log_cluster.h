#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "controller/partition_repair.h"
#include "replication/log_shard.h"
#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"
#include "tests/replication/log_client.h"

namespace eagerpipe {

/// One run of a node with one shard.
struct LogProcess {
  LogProcess(SimulatedProcess& process, DiskImage& image, uint64_t limit_bytes);

  SimulatedProcess& process;
  BufferPool pool{BufferPool::kMinLimitBytes, true};
  SimulatedDisk disk;
  Transport transport;
  MapView map;
  std::unique_ptr<LogShard> log;
  std::optional<LogClient> client;
};

/// Simulated nodes with the production log and transport. The test, or run_controller, edits the map.
class LogCluster {
 public:
  struct Backup {
    std::vector<DiskImage> images;
    std::vector<PartitionInfo> assignments;
    std::map<PartitionId, LogModel::Partition> expected_partitions;
  };

  /// Partition p starts on the `holder_count` nodes from p on, modulo `node_count`.
  LogCluster(uint64_t seed, size_t node_count, size_t partition_count,
             uint64_t limit_bytes = LogSettings::kMinShardLimitBytes, size_t holder_count = 2);

  Simulation& get_simulation() { return simulation_; }
  LogModel& get_model() { return model_; }
  size_t get_node_count() const { return nodes_.size(); }
  static std::string get_host_name(NodeId node) { return "node" + std::to_string(node); }
  DiskImage& get_image(NodeId node) { return nodes_[node].image; }
  bool is_running(NodeId node) const { return nodes_[node].process != nullptr; }
  LogProcess& get_process(NodeId node) { return *nodes_[node].process; }
  LogClient& get_client(NodeId node) { return *get_process(node).client; }
  LogReport get_report(NodeId node) { return get_process(node).log->get_report(); }

  void start_node(NodeId node);
  void stop_node(NodeId node, bool is_power_lost);
  /// Of the running cluster.
  Backup create_backup() const;
  /// Stops the running nodes, and replaces all disks, the map's partitions and the model.
  void restore_backup(const Backup& backup);
  /// Flips a bit in the payload of the entry with that seed. Returns false if the node's disk lacks it.
  bool damage_payload(NodeId node, uint64_t seed);
  /// The same for the record of the entry at `index`, of any partition.
  bool damage_entry_record(NodeId node, EntryIndex index);

  const PartitionInfo& get_assignment(PartitionId partition) const { return map_.ingress_partitions[partition]; }
  NodeInfo& get_node_info(NodeId node) { return map_.nodes[node]; }
  const ClusterMap& get_map() const { return map_; }
  Holder make_holder(NodeId node, HolderState state = HolderState::kComplete) const;
  /// Starts a new epoch, which the nodes learn of with publish_map. It appoints a primary that is new.
  void assign(PartitionId partition, Holders holders, PartitionState state = PartitionState::kActive);
  /// Like `assign`, but retires the former holders and leaves the primary to an election, as a planned move does.
  void change_holders(PartitionId partition, Holders holders);
  void add_retired_holder(PartitionId partition, const RetiredHolder& holder) {
    map_.ingress_partitions[partition].retired_holders.push_back(holder);
  }
  void set_epoch(PartitionId partition, uint32_t epoch) { map_.ingress_partitions[partition].epoch = epoch; }
  /// As the controller does when the partition starts from its disks. Follow it with `assign`.
  void start_branch(PartitionId partition, uint64_t index_offset = 0) {
    PartitionInfo& assignment = map_.ingress_partitions[partition];
    assignment.parent_branch_id = std::exchange(assignment.branch_id, assignment.epoch);
    assignment.index_offset = index_offset;
    is_branch_new_ = true;
  }
  /// Each running node gets the map after its own random delay.
  void publish_map(Duration max_delay = 1ms);
  void deliver_map(NodeId node);

  /// The controller takes the node for impaired, or for down, whatever it does.
  void set_impaired(NodeId node, bool is_impaired) { nodes_[node].is_impaired = is_impaired; }
  void set_silent(NodeId node, bool is_silent) { nodes_[node].is_silent = is_silent; }
  /// The controller takes the node's log for this much fuller than it is.
  void set_added_used_fraction(NodeId node, double fraction) { nodes_[node].added_used_fraction = fraction; }

  /// Runs the production repair rules once.
  void run_controller();
  /// Runs them every 20 ms.
  bool run_controller_until(const std::function<bool()>& condition, Duration timeout = 30s);
  /// As `cluster recover`.
  std::vector<AcceptedLoss> accept_losses();
  /// Every partition is acquired, two of its holders are complete, and all run.
  bool is_fully_replicated();
  bool wait_until_fully_replicated() {
    return run_controller_until([this] { return is_fully_replicated(); });
  }
  /// Waits until the clients are idle and all their finished entries are committed.
  bool wait_until_committed(Duration timeout = 30s);

  /// For the nodes that start from now on.
  RoutingSettings routing;

 private:
  struct Node {
    DiskImage image;
    std::unique_ptr<LogProcess> process;
    LogReport report;
    bool is_impaired = false;
    bool is_silent = false;
    double added_used_fraction = 0;
  };

  bool is_acting(const Holder& holder) const;
  RoleView observe_nodes();

  Simulation simulation_;
  const uint64_t limit_bytes_;
  const size_t holder_count_;
  /// The assignments of the next map appoint their primaries.
  bool is_branch_new_ = false;
  LogModel model_;
  ClusterMap map_;
  std::deque<Node> nodes_;
};

}  // namespace eagerpipe
