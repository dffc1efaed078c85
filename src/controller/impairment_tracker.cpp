#include "controller/impairment_tracker.h"

#include <algorithm>
#include <numeric>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// Time for the other reports of the same fault to arrive.
constexpr Duration kCollectionTime = 400ms;
constexpr Duration kProbeInterval = 5s;
/// For this long a probe requires SlowNode::recovered_bytes_per_s. The lower rate may be the normal one.
constexpr Duration kSpeedupDuration = 600s;

std::string_view describe_cause(FollowerFault::Cause cause) {
  switch (cause) {
    case FollowerFault::Cause::kUnreachable:
      return "unreachable";
    case FollowerFault::Cause::kSlow:
      return "slow";
    default:
      return "out of disk";
  }
}

/// How many more of the role's running nodes are healthy than impaired.
int compute_healthy_majority(const RoleView& view) {
  int majority = 0;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (view.nodes[node].role == view.role && view.nodes[node].is_running()) {
      majority += view.observations[node].is_impaired ? -1 : 1;
    }
  }
  return majority;
}

bool can_lose_node(const RoleView& view) {
  return compute_healthy_majority(view) > 2;
}

bool has_impaired_node(const RoleView& view) {
  return std::ranges::any_of(view.observations, &NodeObservation::is_impaired);
}

bool has_replication_fault(const RoleView& view, NodeId node) {
  bool has_fault = view.has_backlog(node);
  view.visit_reports([&](ShardId reporter, const LogReport& report) {
    has_fault |= (reporter.node == node && !report.disk_error.empty()) ||
                 std::ranges::any_of(report.follower_faults,
                                     [node](const FollowerFault& fault) { return fault.shard.node == node; });
  });
  return has_fault;
}

}  // namespace

bool ImpairmentTracker::update(RoleView& view, Duration now) {
  now_ = now;
  std::erase_if(impairments_, [&](const auto& entry) {
    return view.nodes[entry.first].incarnation != entry.second.incarnation ||
           view.nodes[entry.first].state == NodeState::kRemoved ||
           now > entry.second.end_time.value_or(now) + kMaxExclusionDuration;
  });
  for (const auto& [node, impairment] : impairments_) {
    view.observations[node].is_impaired = !impairment.end_time && view.nodes[node].is_running();
  }
  for (auto& [node, impairment] : impairments_) {
    review_impairment(view, node, impairment);
  }
  impair_untested_nodes(view);
  std::map<NodeId, FaultSummary> summaries = summarize_faults(view);
  add_slow_node(view, summaries);
  if (summaries.empty()) {
    first_report_time_.reset();
    return false;
  }
  first_report_time_ = first_report_time_.value_or(now);
  const auto& [node, summary] = *std::ranges::max_element(
      summaries, {}, [](const auto& entry) { return std::pair(entry.second.is_certain, entry.second.reporter_count); });
  if ((summary.is_certain || now - *first_report_time_ >= kCollectionTime) && can_lose_node(view)) {
    impair(view, node, summary);
    first_report_time_.reset();
    return true;
  }
  return false;
}

/// A leader whose state is lost may have impaired a node that has no copies, and slow ports may be why one was down.
void ImpairmentTracker::impair_untested_nodes(RoleView& view) {
  std::vector<NodeId> nodes = hold_down_.update(view, now_);
  if (std::exchange(is_first_update_, false)) {
    nodes.resize(view.nodes.size());
    std::iota(nodes.begin(), nodes.end(), 0);
  }
  for (const NodeId node : nodes) {
    if (view.is_eligible(node) && view.observations[node].has_no_copies && can_lose_node(view)) {
      impairments_[node] = {.incarnation = view.nodes[node].incarnation, .start_time = now_};
      view.observations[node].is_impaired = true;
    }
  }
}

void ImpairmentTracker::review_impairment(RoleView& view, NodeId node, Impairment& impairment) const {
  if (!view.observations[node].is_impaired) {
    return;
  }
  impairment.still_replicates = impairment.still_replicates && !has_replication_fault(view, node);
  view.observations[node].still_replicates = impairment.still_replicates;
  const NodeInfo& info = view.nodes[node];
  const auto errors = impairment.probe_time ? view.observations[node].probe_errors : std::span<const std::string>();
  const auto error = std::ranges::find_if_not(errors, &std::string::empty);
  if (error != errors.end()) {
    impairment.reason = "a probe shows that " + *error;
  }
  const bool has_passed =
      error == errors.end() && errors.size() == info.shards.size() && !view.observations[node].is_intermittent &&
      std::ranges::all_of(view.observations[node].reports, &std::string::empty, &LogReport::disk_error);
  if (has_passed || is_node_needed(view, impairment)) {
    impairment.end_time = now_;
    view.observations[node].is_impaired = false;
    spdlog::info("node {} gets partitions again: {}", info.name,
                 has_passed ? "it has passed a probe" : "its role has too few other nodes");
  }
}

bool ImpairmentTracker::is_node_needed(const RoleView& view, const Impairment& impairment) const {
  // Reports last only if the role cannot lose the reported node, which may be why a probe fails.
  // min_duration bounds how often two faulty nodes alternate.
  const bool has_lasting_report = first_report_time_ && now_ - *first_report_time_ > 2 * kCollectionTime &&
                                  now_ >= impairment.start_time + impairment.min_duration;
  return compute_healthy_majority(view) <= 0 || has_lasting_report;
}

std::map<NodeId, ProbeRequest> ImpairmentTracker::take_due_probes(const RoleView& view) {
  std::map<NodeId, ProbeRequest> requests;
  for (auto& [node, impairment] : impairments_) {
    const Duration due_time = impairment.probe_time ? *impairment.probe_time + kProbeInterval
                                                    : impairment.start_time + impairment.min_duration;
    if (view.observations[node].is_impaired && now_ >= due_time) {
      impairment.probe_time = now_;
      requests[node] = {.disk_bytes_per_s = get_required_rate(view, node, &LogReport::disk_load),
                        .port_bytes_per_s = get_required_rate(view, node, &LogReport::port_load)};
    }
  }
  return requests;
}

/// A shard's share of the role's present load. A peak rate could be out of a healthy node's reach.
uint64_t ImpairmentTracker::get_required_rate(const RoleView& view, NodeId node,
                                              ResourceLoad LogReport::*resource) const {
  uint64_t role_bytes_per_s = 0;
  bool is_role_overloaded = false;
  for (size_t peer = 0; peer < view.nodes.size(); ++peer) {
    if (view.is_eligible(peer)) {
      role_bytes_per_s += sum_shard_loads(view.observations[peer], resource).bytes_per_s;
      is_role_overloaded |= view.has_backlog(peer);
    }
  }
  const Impairment& impairment = impairments_.at(node);
  const bool needs_speedup = !is_role_overloaded && impairment.slow_node.resource == resource &&
                             now_ < impairment.start_time + kSpeedupDuration;
  const size_t shard_count = view.nodes[node].shards.size();
  return std::max(role_bytes_per_s / (view.count_eligible_shards() + shard_count),
                  needs_speedup ? impairment.slow_node.recovered_bytes_per_s / shard_count : 0);
}

std::map<NodeId, ImpairmentTracker::FaultSummary> ImpairmentTracker::summarize_faults(const RoleView& view) const {
  // A second slow node indicates an overload, which would grow with each node that is removed.
  const bool ignores_slow_nodes = has_impaired_node(view);
  std::map<NodeId, FaultSummary> summaries;
  view.visit_reports([&](ShardId reporter, const LogReport& report) {
    const NodeObservation& observation = view.observations[reporter.node];
    if (observation.is_impaired || !observation.is_confirmed) {
      return;
    }
    if (!report.disk_error.empty()) {
      summaries[reporter.node] = {.reason = "its disk fails: " + report.disk_error, .is_certain = true};
    } else if (!report.role_error.empty()) {
      summaries[reporter.node] = {.reason = report.role_error, .is_certain = true, .is_role_error = true};
    }
    for (const FollowerFault& fault : report.follower_faults) {
      // A follower that lacks the map refuses links, which is no fault.
      if (fault.shard.node >= view.nodes.size() || !view.is_healthy({fault.shard, fault.incarnation}) ||
          !view.observations[fault.shard.node].is_confirmed ||
          (ignores_slow_nodes && fault.cause == FollowerFault::Cause::kSlow)) {
        continue;
      }
      FaultSummary& summary = summaries[fault.shard.node];
      if (std::exchange(summary.last_reporter, reporter.node) != reporter.node && !summary.is_certain) {
        ++summary.reporter_count;
        summary.reason = fmt::format("{} finds it {}", view.nodes[reporter.node].name, describe_cause(fault.cause));
      }
    }
  });
  return summaries;
}

void ImpairmentTracker::add_slow_node(RoleView& view, std::map<NodeId, FaultSummary>& summaries) {
  std::optional<SlowNodeDetector::SlowNode> slow_node = slow_node_detector_.find_slow_node(view, now_);
  if (!slow_node || !view.observations[slow_node->node].is_confirmed) {
    return;
  }
  // If the other end of a slow link is still slow, the wrong one was removed. A correction is final.
  for (auto& [node, impairment] : impairments_) {
    if (!impairment.end_time && impairment.slow_node.other_suspect == slow_node->node) {
      impairment.end_time = now_;
      view.observations[node].is_impaired = false;
      slow_node->other_suspect = kNoNode;
    }
  }
  if (!has_impaired_node(view)) {
    // A primary with slow ports finds its followers slow, so the measurement overrides such reports.
    summaries[slow_node->node] = {.reason = slow_node->reason, .is_certain = true, .slow_node = *slow_node};
  }
}

void ImpairmentTracker::impair(RoleView& view, NodeId node, const FaultSummary& summary) {
  Impairment& impairment = impairments_[node];
  const Duration duration = extend_exclusion(impairment.min_duration);
  impairment = {.incarnation = view.nodes[node].incarnation,
                .reason = summary.reason,
                .start_time = now_,
                .min_duration = duration,
                .slow_node = summary.slow_node,
                .still_replicates = summary.is_role_error && !has_replication_fault(view, node)};
  view.observations[node].still_replicates = impairment.still_replicates;
  view.observations[node].is_impaired = true;
  slow_node_detector_.restart_backlogs();
  spdlog::warn("node {} holds no partitions for at least {} s: {}", view.nodes[node].name, to_seconds(duration),
               summary.reason);
}

const ImpairmentTracker::Impairment* ImpairmentTracker::find_impairment(NodeId node) const {
  const auto entry = impairments_.find(node);
  return entry != impairments_.end() && !entry->second.end_time ? &entry->second : nullptr;
}

}  // namespace eagerpipe
