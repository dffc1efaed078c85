#pragma once

#include <functional>
#include <map>

#include "bench/hosts/host_messages.h"

namespace eagerpipe::bench {

/// The nodes of a run, real or simulated.
class FaultTarget {
 public:
  virtual ~FaultTarget() = default;

  virtual double read_time_s() const = 0;
  virtual std::shared_ptr<const ClusterMap> get_map() = 0;
  /// One part per host.
  virtual std::vector<NodeSurvey> survey_nodes() = 0;
  virtual void apply_fault(const ApplyFault& request) = 0;
};

/// Picks each fault's targets, records the streams that avoid them, and has the hosts apply node actions on time. Taps
/// and the consumer apply their own actions.
class FaultDriver {
 public:
  /// The references outlive the driver.
  FaultDriver(const Workload& workload, FaultTarget& target);

  /// kInfinity if no step remains.
  double get_next_step_s() const { return steps_.empty() ? kInfinity : steps_.begin()->first; }
  void run_due_steps();
  const std::vector<FaultRecord>& get_records() const { return records_; }

 private:
  void schedule_fault(uint32_t fault_index);
  void refresh_survey();
  /// The surveyed nodes on the host of `node`, including itself.
  std::vector<const NodeRecord*> list_host_nodes(const NodeRecord& node) const;
  /// The surveyed nodes of the fault's roles, the most suitable target first.
  std::vector<const NodeRecord*> rank_nodes(uint32_t fault_index) const;
  void select_targets(uint32_t fault_index);
  bool has_failed(const std::string& node_name, uint32_t fault_index, bool counts_only_outages) const;
  void find_unaffected_streams(uint32_t fault_index);
  void apply_step(uint32_t fault_index, ApplyFault::Step step);

  const Workload& workload_;
  const Scenario& scenario_;
  FaultTarget& target_;
  double survey_lead_s_;
  std::multimap<double, std::function<void()>> steps_;
  std::vector<FaultRecord> records_;
  NodeSurvey survey_;
  double survey_s_ = -kInfinity;
};

}  // namespace eagerpipe::bench
