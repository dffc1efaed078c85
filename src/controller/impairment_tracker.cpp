#include "controller/impairment_tracker.h"

#include <algorithm>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// Time for the other reports of the same fault to arrive.
constexpr Duration kCollectionTime = 400ms;
constexpr Duration kMinDuration = 10s;
constexpr Duration kMaxDuration = 160s;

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

bool can_lose_node(const RoleView& view) {
  size_t healthy_count = 0;
  size_t impaired_count = 0;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    if (view.nodes[node].role == view.role && view.nodes[node].is_running()) {
      ++(view.observations[node].is_impaired ? impaired_count : healthy_count);
    }
  }
  return healthy_count - 1 > impaired_count + 1;
}

}  // namespace

bool ImpairmentTracker::update(RoleView& view, Duration now) {
  now_ = now;
  std::erase_if(impairments_, [&](const auto& entry) {
    return view.nodes[entry.first].incarnation != entry.second.incarnation ||
           now > entry.second.end_time + kMaxDuration;
  });
  for (const auto& [node, impairment] : impairments_) {
    view.observations[node].is_impaired = now < impairment.end_time;
  }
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

std::map<NodeId, ImpairmentTracker::FaultSummary> ImpairmentTracker::summarize_faults(const RoleView& view) const {
  // A second slow node indicates an overload, which would grow with each node that is removed.
  const bool ignores_slow_nodes = has_impaired_node();
  std::map<NodeId, FaultSummary> summaries;
  view.visit_reports([&](ShardId reporter, const LogReport& report) {
    const NodeObservation& observation = view.observations[reporter.node];
    if (observation.is_impaired || !observation.is_confirmed) {
      return;
    }
    if (!report.disk_error.empty()) {
      summaries[reporter.node] = {.reason = "its disk fails: " + report.disk_error, .is_certain = true};
    } else if (!report.role_error.empty()) {
      summaries[reporter.node] = {.reason = report.role_error, .is_certain = true};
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
    if (now_ < impairment.end_time && impairment.other_suspect == slow_node->node) {
      impairment.end_time = now_;
      view.observations[node].is_impaired = false;
      slow_node->other_suspect = kNoNode;
    }
  }
  if (!has_impaired_node()) {
    // A primary with slow ports finds its followers slow, so the measurement overrides such reports.
    summaries[slow_node->node] = {
        .reason = std::move(slow_node->reason), .is_certain = true, .other_suspect = slow_node->other_suspect};
  }
}

bool ImpairmentTracker::has_impaired_node() const {
  return std::ranges::any_of(impairments_, [this](const auto& entry) { return now_ < entry.second.end_time; });
}

void ImpairmentTracker::impair(RoleView& view, NodeId node, const FaultSummary& summary) {
  Impairment& impairment = impairments_[node];
  const Duration duration = std::clamp(2 * impairment.duration, kMinDuration, kMaxDuration);
  impairment = {view.nodes[node].incarnation, summary.reason, now_ + duration, duration, summary.other_suspect};
  view.observations[node].is_impaired = true;
  slow_node_detector_.restart_backlogs();
  spdlog::warn("node {} holds no partitions for {} s: {}", view.nodes[node].name, to_seconds(duration), summary.reason);
}

const ImpairmentTracker::Impairment* ImpairmentTracker::find_impairment(NodeId node) const {
  const auto entry = impairments_.find(node);
  return entry != impairments_.end() && now_ < entry->second.end_time ? &entry->second : nullptr;
}

}  // namespace eagerpipe
