#include "controller/link_faults.h"

#include <fmt/core.h>

namespace eagerpipe {
namespace {

/// A node that has failed is declared down first, and an attempt that failed for lack of CPU is repeated.
constexpr Duration kMinFaultDuration = kLoadControl.ejection_time;
/// By then the ingress end of a feedback link has been replaced, unless its role cannot lose it.
constexpr Duration kSinkReplacementDelay = 3 * kMinFaultDuration;

/// Whether the CPU, ports or backups of a node delay it on other links too. HolderHealth and admission handle that.
bool has_own_delay(const Membership& membership, const NodeInfo& node) {
  const Member* member = membership.find_member(node);
  const auto has_late_follower = [](const LogReport& report) {
    // An entry waits for up to two writes.
    return std::ranges::any_of(report.follower_delays, [&](const FollowerDelay& follower) {
      return follower.delay > kLoadControl.heartbeat_interval + 2 * report.last_write_duration;
    });
  };
  return member == nullptr ||
         membership.get_detector().get_heartbeat_delay(*member) > kLoadControl.heartbeat_interval ||
         std::ranges::any_of(member->heartbeat.reports, has_late_follower);
}

/// For how long a path between a node of the view's role and `peer` must have been faulty.
Duration get_min_duration(const RoleView& view, NodeId peer) {
  return view.is_overloaded && view.nodes[peer].role == view.role ? kOverloadStallDelay : kMinFaultDuration;
}

std::vector<bool> find_nodes_in_service(const ClusterMap& map) {
  std::vector<bool> is_in_service(map.nodes.size());
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    is_in_service[id] = map.nodes[id].role != kIngressRole && map.nodes[id].role != kSinkRole;
  }
  for (const auto* partitions : {&map.ingress_partitions, &map.sink_partitions}) {
    for (const PartitionInfo& partition : *partitions) {
      if (const ShardId primary = partition.get_primary(); primary.is_valid()) {
        is_in_service[primary.node] = true;
      }
    }
  }
  return is_in_service;
}

}  // namespace

void LinkFaults::update(const ClusterMap& map, const Membership& membership) {
  now_ = membership.get_time();
  const auto previous_times = std::exchange(start_times_, {});
  start_times_by_end_.clear();
  slow_pairs_.clear();
  is_in_service_ = find_nodes_in_service(map);
  const auto is_running = [&](NodeId id) { return id < map.nodes.size() && map.nodes[id].is_running(); };
  const auto may_have_slow_path = [&](NodeId id) {
    return is_in_service_[id] && !has_own_delay(membership, map.nodes[id]);
  };
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    const Member* member = map.nodes[id].is_running() ? membership.find_member(map.nodes[id]) : nullptr;
    if (member == nullptr) {
      continue;
    }
    for (const NodeId peer : member->heartbeat.unreachable_nodes) {
      if (is_running(peer)) {
        record_fault({id, peer}, previous_times);
      }
    }
    for (const NodeId peer : member->heartbeat.slow_nodes) {
      if (is_running(peer) &&
          (previous_times.contains({id, peer}) || (may_have_slow_path(id) && may_have_slow_path(peer)))) {
        record_fault({id, peer}, previous_times);
        slow_pairs_.emplace(id, peer);
      }
    }
  }
}

void LinkFaults::record_fault(Pair pair, const std::map<Pair, Duration>& previous_times) {
  const Duration start_time = previous_times.contains(pair) ? previous_times.at(pair) : now_;
  start_times_[pair] = start_time;
  for (const auto& [end, other_end] : {pair, Pair(pair.second, pair.first)}) {
    Duration& time = start_times_by_end_[end].try_emplace(other_end, start_time).first->second;
    time = std::min(time, start_time);
  }
}

bool LinkFaults::has_several_faults(const RoleView& view, NodeId node, std::string_view role) const {
  size_t count = 0;
  return std::ranges::any_of(start_times_by_end_.at(node),
                             [&](const auto& fault) { return view.nodes[fault.first].role == role && ++count > 1; });
}

std::string LinkFaults::find_unreachable_role(const RoleView& view, NodeId node) const {
  std::map<std::string_view, ptrdiff_t> witness_counts;
  for (const auto& [peer, start_time] : start_times_by_end_.at(node)) {
    // A peer that also misses another node of this role is more probably the faulty end.
    if (now_ - start_time >= get_min_duration(view, peer) && !has_several_faults(view, peer, view.nodes[node].role)) {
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
    if (const std::string role = view.nodes[node].role == view.role ? find_unreachable_role(view, node) : "";
        !role.empty()) {
      view.observations[node].link_error = fmt::format("it is cut off from the {} nodes", role);
    }
  }
  const bool is_sink_view = view.role == kSinkRole;
  for (const auto& [pair, start_time] : start_times_) {
    const auto [node, peer] = is_sink_view ? pair : Pair(pair.second, pair.first);
    if (view.nodes[node].role != view.role || now_ - start_time < get_min_duration(view, peer)) {
      continue;
    }
    std::string& error = view.observations[node].link_error;
    if (view.nodes[peer].role == view.role) {
      view.stalled_pairs.insert(std::minmax(node, peer));
    } else if (view.nodes[pair.first].role == kSinkRole && is_in_service_[peer] && error.empty() &&
               (is_sink_view ? now_ - start_time >= kSinkReplacementDelay
                             : !has_several_faults(view, peer, view.role))) {
      error = fmt::format("its path to node {} is {}", view.nodes[peer].name,
                          slow_pairs_.contains(pair) ? "very slow" : "down");
    }
  }
}

std::vector<std::string> LinkFaults::list_problems(const ClusterMap& map) const {
  // The key is the peer, and whether it is only slow.
  std::map<std::pair<NodeId, bool>, std::vector<NodeId>> reporters_by_node;
  for (const auto& [pair, start_time] : start_times_) {
    if (now_ - start_time >= kMinFaultDuration) {
      reporters_by_node[{pair.second, slow_pairs_.contains(pair)}].push_back(pair.first);
    }
  }
  std::vector<std::string> problems;
  problems.reserve(reporters_by_node.size());
  for (const auto& [key, reporters] : reporters_by_node) {
    problems.push_back(fmt::format("node {} {} {} nodes, such as {}", map.nodes[key.first].name,
                                   key.second ? "has a very slow path from" : "is unreachable for", reporters.size(),
                                   map.nodes[reporters.front()].name));
  }
  return problems;
}

}  // namespace eagerpipe
