#pragma once

#include <functional>
#include <map>

#include "bench/run/host_group.h"
#include "bench/run/map_observer.h"

namespace eagerpipe::bench {

/// Picks each fault's targets, records the streams that avoid them, and has the hosts apply node actions on time. Taps
/// and the consumer apply their own actions.
class FaultDriver {
 public:
  /// The references outlive the driver.
  FaultDriver(const Workload& workload, HostGroup& node_hosts, MapObserver& map, RunClock clock);

  /// kInfinity if no step remains.
  double get_next_step_s() const { return steps_.empty() ? kInfinity : steps_.begin()->first; }
  void run_due_steps();
  const std::vector<FaultRecord>& get_records() const { return records_; }

 private:
  void schedule_fault(uint32_t fault_index);
  void refresh_survey();
  void select_targets(uint32_t fault_index);
  bool has_failed(const std::string& node_name, uint32_t fault_index, bool counts_only_outages) const;
  void find_unaffected_streams(uint32_t fault_index);
  void apply_step(uint32_t fault_index, ApplyFault::Step step);

  const Workload& workload_;
  const Scenario& scenario_;
  HostGroup& node_hosts_;
  MapObserver& map_;
  RunClock clock_;
  double survey_lead_s_;
  std::multimap<double, std::function<void()>> steps_;
  std::vector<FaultRecord> records_;
  NodeSurvey survey_;
  double survey_s_ = -kInfinity;
};

}  // namespace eagerpipe::bench
