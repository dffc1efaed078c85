#include "bench/run/fault_driver.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

#include "bench/scenario/random.h"

namespace eagerpipe::bench {
namespace {

using Step = ApplyFault::Step;

/// The age of an `old` disk when its node is killed.
constexpr double kOldDiskAgeS = 3;
constexpr double kBusiestWindowS = 2;

/// How long before a fault the routes are read, so that reading them does not delay it.
double compute_survey_lead_s(const Scenario& scenario) {
  double node_count = 0;
  for (const auto& [name, role] : scenario.cluster.roles) {
    node_count += role.node_count;
  }
  return std::clamp(node_count / 200, 0.3, 1.0);
}

/// For a controller, whether it leads.
double measure_busyness(const NodeRecord& node) {
  if (node.samples.empty() || !node.samples.back().has_status) {
    return -1;
  }
  const NodeSample& last = node.samples.back();
  if (node.role == kControllerRole) {
    return last.is_leader ? 1 : 0;
  }
  const NodeSample* first = node.find_status(last.time_s - kBusiestWindowS);
  double received_bytes = 0;
  for (size_t index = 1; index < last.port_bytes.size(); index += 2) {
    received_bytes +=
        last.port_bytes[index] - (first != nullptr && first->pid == last.pid ? first->port_bytes[index] : 0);
  }
  return received_bytes;
}

}  // namespace

FaultDriver::FaultDriver(const Workload& workload, FaultTarget& target)
    : workload_(workload),
      scenario_(workload.get_scenario()),
      target_(target),
      survey_lead_s_(compute_survey_lead_s(scenario_)),
      records_(scenario_.faults.size()) {
  for (uint32_t index = 0; index < scenario_.faults.size(); ++index) {
    schedule_fault(index);
  }
}

void FaultDriver::schedule_fault(uint32_t fault_index) {
  const Fault& fault = scenario_.faults[fault_index];
  const Range interval_s = fault.interval_s;
  const auto schedule_step = [&](double time_s, Step step) {
    steps_.emplace(time_s, [this, fault_index, step] { apply_step(fault_index, step); });
  };
  const bool needs_old_disk = fault.disk == DiskOutcome::kOld;
  const double selection_s = interval_s.begin - (needs_old_disk ? std::min(kOldDiskAgeS, interval_s.begin / 2) : 0);
  steps_.emplace(selection_s - survey_lead_s_, [this, fault_index] { select_targets(fault_index); });
  if (needs_old_disk) {
    schedule_step(selection_s - survey_lead_s_, Step::kSaveDisk);
  }
  steps_.emplace(interval_s.begin - survey_lead_s_, [this, fault_index] { find_unaffected_streams(fault_index); });

  if (fault.action == FaultAction::kFlapPort) {
    const double end_s = std::min(interval_s.end, scenario_.duration_s + scenario_.drain_timeout_s);
    for (double down_s = interval_s.begin; down_s < end_s;) {
      schedule_step(down_s, Step::kBegin);
      schedule_step(std::min(down_s + fault.down_s, end_s), Step::kEnd);
      down_s += fault.down_s + fault.up_s;
    }
    return;
  }
  schedule_step(interval_s.begin, Step::kBegin);
  if (fault.action != FaultAction::kResetSinkConnections) {
    schedule_step(interval_s.end, Step::kEnd);
  }
}

void FaultDriver::run_due_steps() {
  while (get_next_step_s() <= target_.read_time_s()) {
    steps_.extract(steps_.begin()).mapped()();
  }
}

void FaultDriver::refresh_survey() {
  if (target_.read_time_s() < survey_s_ + survey_lead_s_) {
    return;
  }
  survey_ = {};
  for (NodeSurvey& part : target_.survey_nodes()) {
    std::ranges::move(part.nodes, std::back_inserter(survey_.nodes));
    std::ranges::move(part.routes, std::back_inserter(survey_.routes));
  }
  std::ranges::sort(survey_.nodes, {}, &NodeRecord::name);
  survey_s_ = target_.read_time_s();
}

/// Whether another fault has targeted the node or, if `counts_only_outages`, has it stopped when this one starts.
bool FaultDriver::has_failed(const std::string& node_name, uint32_t fault_index, bool counts_only_outages) const {
  for (uint32_t index = 0; index < records_.size(); ++index) {
    const Fault& other = scenario_.faults[index];
    const bool is_relevant =
        counts_only_outages
            ? other.stops_process() && other.interval_s.contains(scenario_.faults[fault_index].interval_s.begin)
            : other.action != FaultAction::kResetSinkConnections;
    if (index != fault_index && is_relevant && std::ranges::count(records_[index].target_nodes, node_name) > 0) {
      return true;
    }
  }
  return false;
}

std::vector<const NodeRecord*> FaultDriver::list_host_nodes(const NodeRecord& node) const {
  std::vector<const NodeRecord*> nodes;
  for (const std::string& name : scenario_.cluster.list_host_nodes(node.name)) {
    if (const auto other = std::ranges::find(survey_.nodes, name, &NodeRecord::name); other != survey_.nodes.end()) {
      nodes.push_back(&*other);
    }
  }
  return nodes;
}

std::vector<const NodeRecord*> FaultDriver::rank_nodes(uint32_t fault_index) const {
  const Fault& fault = scenario_.faults[fault_index];
  std::vector<size_t> order = Random(scenario_.seed, "targets", fault_index).draw_permutation(survey_.nodes.size());
  if (fault.selection == TargetSelection::kFirst) {
    std::ranges::sort(order);
  }
  const bool needs_unfailed_node = fault.selection == TargetSelection::kBusiestNeverFailed;
  const auto is_named = [&](const NodeRecord& node) { return std::ranges::count(fault.roles, node.role) > 0; };
  // Nodes that do not qualify are taken only if too few do. A host with several of the roles precedes one with fewer.
  std::multimap<std::tuple<bool, bool, int, double>, const NodeRecord*> ranking;
  for (const size_t index : order) {
    const NodeRecord& node = survey_.nodes[index];
    if (!is_named(node)) {
      continue;
    }
    const bool prefers_busiest = fault.selection == TargetSelection::kBusiest || needs_unfailed_node ||
                                 (fault.selection == TargetSelection::kFirst && node.role == kControllerRole);
    decltype(ranking)::key_type rank;
    auto& [is_down, has_failed_before, negative_role_count, negative_busyness] = rank;
    for (const NodeRecord* other : list_host_nodes(node)) {
      if (is_named(*other) || fault.hits_whole_host()) {
        is_down |= has_failed(other->name, fault_index, true);
        has_failed_before |= needs_unfailed_node && has_failed(other->name, fault_index, false);
      }
      negative_role_count -= is_named(*other) ? 1 : 0;
      negative_busyness -= prefers_busiest ? measure_busyness(*other) : 0;
    }
    ranking.emplace(rank, &node);
  }
  std::vector<const NodeRecord*> nodes;
  std::ranges::transform(ranking, std::back_inserter(nodes), [](const auto& entry) { return entry.second; });
  return nodes;
}

void FaultDriver::select_targets(uint32_t fault_index) {
  const Fault& fault = scenario_.faults[fault_index];
  refresh_survey();
  std::map<std::string, size_t> missing_counts;
  for (const std::string& role : fault.roles) {
    missing_counts[role] += fault.nodes_per_role;
  }
  std::set<std::string> targets;
  for (const NodeRecord* node : rank_nodes(fault_index)) {
    if (missing_counts[node->role] == 0 || targets.contains(node->name)) {
      continue;
    }
    for (const NodeRecord* other : list_host_nodes(*node)) {
      // The two ends of a pair are different hosts, so each stands for one role.
      const bool is_counted = other == node || (!fault.is_pair_action() && missing_counts[other->role] > 0);
      missing_counts[other->role] -= is_counted ? 1 : 0;
      if (is_counted || fault.hits_whole_host()) {
        targets.insert(other->name);
      }
    }
  }
  records_[fault_index].target_nodes.assign(targets.begin(), targets.end());
}

void FaultDriver::find_unaffected_streams(uint32_t fault_index) {
  const Fault& fault = scenario_.faults[fault_index];
  if (fault.action == FaultAction::kPauseSinkReader) {
    return;
  }
  refresh_survey();
  FaultRecord& record = records_[fault_index];
  const std::shared_ptr<const ClusterMap> map = target_.get_map();
  const auto is_target = [&](NodeId node) {
    return node < map->nodes.size() && std::ranges::binary_search(record.target_nodes, map->nodes[node].name);
  };
  const auto is_held_by_target = [&](const PartitionInfo& partition) {
    return std::ranges::any_of(partition.holders, is_target, [](const Holder& holder) { return holder.shard.node; });
  };
  std::map<uint32_t, bool> is_affected;
  for (const StreamRoute& route : survey_.routes) {
    const StreamPlan& stream = workload_.get_streams().at(route.stream_index);
    const PartitionId partition = map->get_partition(workload_.get_class(stream).tenant, stream.name);
    const bool is_tap_target = fault.action == FaultAction::kSuspendTapTransfers
                                   ? std::ranges::count(stream.suspensions, fault_index, &Suspension::fault_index) > 0
                                   : fault.is_tap_action() && fault.sites[stream.site];
    is_affected[route.stream_index] |= is_tap_target || std::ranges::any_of(route.nodes, is_target) ||
                                       is_held_by_target(map->ingress_partitions[partition]) ||
                                       is_held_by_target(map->sink_partitions[partition]);
  }
  for (const auto& [stream_index, is_stream_affected] : is_affected) {
    if (!is_stream_affected) {
      record.unaffected_streams.push_back(stream_index);
    }
  }
}

void FaultDriver::apply_step(uint32_t fault_index, Step step) {
  const Fault& fault = scenario_.faults[fault_index];
  FaultRecord& record = records_[fault_index];
  if (fault.is_node_action()) {
    target_.apply_fault({fault_index, step, record.target_nodes});
  }
  if (step == Step::kBegin && record.applied_s == kInfinity) {
    record.applied_s = fault.is_node_action() ? target_.read_time_s() : fault.interval_s.begin;
    spdlog::info("{:.2f} s: {} {}", record.applied_s, get_action_name(fault.action),
                 fmt::join(record.target_nodes, " "));
  }
}

}  // namespace eagerpipe::bench
