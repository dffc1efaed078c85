#pragma once

#include <map>

#include "sim/cluster/checksum_stage.h"
#include "sim/cluster/failure_budget.h"

namespace eagerpipe::sim {

/// Starts and ends the faults of a schedule, and keeps the loss of data within the budget unless the mode exceeds it.
class FaultInjector {
 public:
  /// Schedules the faults, counting from now.
  FaultInjector(Simulation& simulation, const Schedule& schedule, Cluster& cluster, FailureBudget& budget);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  ~FaultInjector() { cluster_.on_map_stored = nullptr; }

  /// When the last fault ends, or, in FaultMode::kLasting, starts.
  TimePoint get_end_time() const { return end_time_; }
  void end_lasting_fault();

 private:
  using Action = std::function<void()>;

  /// What a stopped node finds on its disk when it restarts.
  enum class DiskState : uint8_t { kKept, kEmpty, kOld, kCorrupt };

  void start_fault(const Fault& fault);
  void start_node_fault(FaultKind kind, SimulatedNode& node);
  void start_network_fault(FaultKind kind, SimulatedNode& node);
  void start_control_fault(FaultKind kind);
  void start_client_fault(FaultKind kind);
  void start_disk_fault(FaultKind kind, SimulatedNode& node, Duration write_delay = {});
  void lose_store_data();
  void drain_node(const SimulatedNode& node);
  void apply_pipeline(VersionDefect defect);
  /// From now on, applies a valid version each second in which the current one has a defect.
  void correct_pipeline();
  void cut_power(Duration max_duration);
  void lose_tail(Duration duration);
  void partition_pair(const SimulatedNode& first, const SimulatedNode& second);
  void drop_traffic(const std::string& host_name, size_t first_port_index, size_t port_count);
  void change_port(const std::string& host_name, size_t port_index, const SimulatedPort& port);

  // These are in data_faults.cpp.
  void lose_survivor();
  /// Starts a fault that destroys no data, but makes the controller replace `node` as a holder.
  void impair_holder(SimulatedNode& node, const SimulatedNode& other_holder);
  void lose_copies();
  void alternate_holders();
  /// The nodes that the stored map lists for a random partition of ingress or the sink, in random order.
  std::vector<SimulatedNode*> choose_holders();
  /// The disk is kept unless the budget permits `disk_state`.
  void stop_node(SimulatedNode& node, bool is_silent, DiskState disk_state);
  DiskState draw_disk_state();
  void corrupt_cold_data(SimulatedNode& node);
  /// Returns false, and records nothing, if the schedule's mode does not permit it.
  bool record_data_loss(const SimulatedNode& node);

  /// Runs `action` when the current fault ends.
  void schedule_undo(Action action);
  /// Any node if `role` is empty.
  SimulatedNode& choose_node(std::string_view role = {});
  SimulatedNode& choose_log_node() { return choose_node(draw(2) == 0 ? kIngressRole : kSinkRole); }
  uint64_t draw(uint64_t limit) { return simulation_.generate_random(limit); }
  /// A random time from now until the current fault ends.
  TimePoint draw_time_in_fault() {
    return simulation_.get_time() + Duration(draw((current_end_time_ - simulation_.get_time()).count() + 1));
  }

  Simulation& simulation_;
  const Schedule& schedule_;
  Cluster& cluster_;
  FailureBudget& budget_;
  TimePoint end_time_;
  TimePoint current_end_time_;
  std::vector<Action> lasting_undos_;
  /// Each is called after every stored map, until it returns true.
  std::vector<std::function<bool()>> map_observers_;
  std::map<std::string, NodeDisk> old_disks_;
  uint32_t pipeline_change_count_ = 0;
};

}  // namespace eagerpipe::sim
