#include "controller/link_faults.h"

#include <fmt/core.h>

namespace eagerpipe {
namespace {

/// A node that has failed is declared down first, and an attempt that failed for lack of CPU is repeated.
constexpr Duration kMinFaultDuration = kLoadControl.ejection_time;

}  // namespace

void LinkFaults::update(const ClusterMap& map, const Membership& membership) {
  now_ = membership.get_time();
  const auto previous_times = std::exchange(start_times_, {});
  start_times_by_end_.clear();
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    const Membership::Member* member = map.nodes[id].is_running() ? membership.find_member(map.nodes[id]) : nullptr;
    if (member == nullptr) {
      continue;
    }
    for (const NodeId peer : member->heartbeat.unreachable_nodes) {
      if (peer >= map.nodes.size() || !map.nodes[peer].is_running()) {
        continue;
      }
      const std::pair pair(static_cast<NodeId>(id), peer);
      const Duration start_time = previous_times.contains(pair) ? previous_times.at(pair) : now_;
      start_times_[pair] = start_time;
      for (const auto& [end, other_end] : {pair, std::pair(pair.second, pair.first)}) {
        Duration& time = start_times_by_end_[end].try_emplace(other_end, start_time).first->second;
        time = std::min(time, start_time);
      }
    }
  }
}

bool LinkFaults::has_several_faults(const RoleView& view, NodeId node, std::string_view role) const {
  size_t count = 0;
  return std::ranges::any_of(start_times_by_end_.at(node),
                             [&](const auto& fault) { return view.nodes[fault.first].role == role && ++count > 1; });
}

std::string LinkFaults::find_unreachable_role(const RoleView& view, NodeId node, Duration min_duration) const {
  std::map<std::string_view, ptrdiff_t> witness_counts;
  for (const auto& [peer, start_time] : start_times_by_end_.at(node)) {
    // A peer that also misses another node of this role is more probably the faulty end.
    if (now_ - start_time >= min_duration && !has_several_faults(view, peer, view.nodes[node].role)) {
      ++witness_counts[view.nodes[peer].role];
    }
  }
  for (const auto& [role, witness_count] : witness_counts) {
    const auto is_serving = [role = role](const NodeInfo& other) {
      return other.role == role && other.state == NodeState::kUp;
    };
    if (witness_count >= std::min<ptrdiff_t>(2, std::ranges::count_if(view.nodes, is_serving))) {
      return std::string(role);
    }
  }
  return "";
}

void LinkFaults::add_to_view(RoleView& view) const {
  for (const auto& [node, peers] : start_times_by_end_) {
    if (view.nodes[node].role == view.role) {
      const std::string role = find_unreachable_role(view, node, kMinFaultDuration);
      view.observations[node].link_error = role.empty() ? "" : fmt::format("it is cut off from the {} nodes", role);
    } else if (view.nodes[node].role == kSinkRole && !find_unreachable_role(view, node, 0s).empty()) {
      for (const auto& [peer, start_time] : peers) {
        view.observations[peer].has_cut_off_peer = true;
      }
    }
  }
}

std::vector<std::string> LinkFaults::list_problems(const ClusterMap& map) const {
  std::map<NodeId, std::vector<NodeId>> reporters_by_node;
  for (const auto& [pair, start_time] : start_times_) {
    if (now_ - start_time >= kMinFaultDuration) {
      reporters_by_node[pair.second].push_back(pair.first);
    }
  }
  std::vector<std::string> problems;
  problems.reserve(reporters_by_node.size());
  for (const auto& [node, reporters] : reporters_by_node) {
    problems.push_back(fmt::format("node {} is unreachable for {} nodes, such as {}", map.nodes[node].name,
                                   reporters.size(), map.nodes[reporters.front()].name));
  }
  return problems;
}

}  // namespace eagerpipe
