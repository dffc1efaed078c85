#pragma once

#include <map>

#include "sim/cluster/cluster.h"

namespace eagerpipe::sim {

/// Starts and ends the faults of a schedule, and keeps the loss of disks within the schedule's budget.
class FaultInjector {
 public:
  /// Schedules the faults, counting from now.
  FaultInjector(Simulation& simulation, const Schedule& schedule, Cluster& cluster);

  /// When the last fault ends, or, in FaultMode::kLasting, starts.
  TimePoint get_end_time() const { return end_time_; }
  void end_lasting_fault();

 private:
  using Action = std::function<void()>;

  void start_fault(const Fault& fault);
  void start_node_fault(FaultKind kind, SimulatedNode& node);
  void start_network_fault(FaultKind kind, SimulatedNode& node);
  void start_control_fault(FaultKind kind);
  void start_client_fault(FaultKind kind);
  void start_disk_fault(const Fault& fault);
  void cut_power(Duration max_duration);
  void lose_tail(Duration duration);
  void partition_pair(const SimulatedNode& first, const SimulatedNode& second);
  void drop_traffic(const std::string& host_name, size_t first_port_index, size_t port_count);
  void change_port(const std::string& host_name, size_t port_index, const SimulatedPort& port);
  void stop_node(SimulatedNode& node, bool is_silent, bool may_lose_disk);
  void replace_disk(SimulatedNode& node);
  /// Runs `action` when the current fault ends.
  void schedule_undo(Action action);
  /// Until shortly after the current fault, the controller may drop a copy that the role of `node` has.
  void mark_disturbed(const SimulatedNode& node);
  /// Any node if `role` is empty.
  SimulatedNode& choose_node(std::string_view role = {});
  SimulatedNode& choose_log_node() { return choose_node(draw(2) == 0 ? kIngressRole : kSinkRole); }
  uint64_t draw(uint64_t limit) { return simulation_.generate_random(limit); }

  Simulation& simulation_;
  const Schedule& schedule_;
  Cluster& cluster_;
  TimePoint end_time_;
  TimePoint current_end_time_;
  std::vector<Action> lasting_undos_;
  std::map<std::string, TimePoint, std::less<>> quiet_times_;
  std::map<std::string, NodeDisk> old_disks_;
  uint32_t pipeline_change_count_ = 0;
};

}  // namespace eagerpipe::sim
