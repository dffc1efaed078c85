#pragma once

#include <deque>

#include "bench/run/fault_driver.h"
#include "bench/run/map_observer.h"
#include "sim/cluster/simulated_clients.h"
#include "sim/cluster/simulated_node.h"
#include "sim/scenario/sparse_disk.h"

namespace eagerpipe::sim {

/// The simulated nodes of a scenario, their samples and their faults.
class ScenarioCluster final : public bench::FaultTarget {
 public:
  /// Starts the nodes and creates a consumer. Time 0 of the load is the moment of return. Throws Error.
  ScenarioCluster(Simulation& simulation, const bench::Workload& workload);

  const bench::RunClock& get_clock() const { return clock_; }
  uint64_t get_consumer_id() const { return store_.get_map().consumers.front().id; }
  /// Its port has no rate limit.
  std::unique_ptr<ClientProcess> create_client(const std::string& host_name, Duration delay);
  void sample_nodes();
  /// Adds the samples and the replication changes.
  void add_records(bench::History& history) const;

  double read_time_s() const override { return clock_.to_time_s(simulation_.get_time()); }
  std::shared_ptr<const ClusterMap> get_map() override { return std::make_shared<ClusterMap>(store_.get_map()); }
  std::vector<bench::NodeSurvey> survey_nodes() override;
  void apply_fault(const bench::ApplyFault& request) override;

 private:
  struct NodeTrace {
    TraceCursor cursor;
    std::vector<TraceEvent> events;
  };

  void start_node(const std::string& role_name, size_t index);
  /// The node whose name the fabric uses for the machine of `node_name`.
  std::string get_machine_name(const std::string& node_name) const;
  /// The same for both orders of the names, and in every call. 0 is unlimited.
  double draw_pair_rate_mbit_s(const std::string& first_name, const std::string& second_name) const;
  /// Between a new host and each node.
  void limit_pair_rates(const std::string& host_name);
  void wait_until_ready();
  void apply_cost_fault(SimulatedNode& node, const bench::Fault& fault, bool is_beginning);

  Simulation& simulation_;
  const bench::Workload& workload_;
  const bench::Scenario& scenario_;
  bench::RunClock clock_;
  bench::MapRecorder map_recorder_;
  SimulatedStore store_;
  std::deque<DiskDevice> disk_devices_;
  std::deque<SimulatedNode> nodes_;
  /// Indexed like `nodes_`.
  std::vector<bench::NodeRecord> records_;
  std::vector<NodeTrace> traces_;
  /// The `slow_stage` and `slow_cpu` faults in force, by node name.
  std::map<std::string, std::vector<const bench::Fault*>> cost_faults_;
};

/// Throws Error (kUsage) if the simulator cannot run `scenario`.
void check_simulated_scenario(const bench::Scenario& scenario);

}  // namespace eagerpipe::sim
