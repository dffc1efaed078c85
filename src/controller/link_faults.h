#pragma once

#include <map>

#include "controller/membership.h"
#include "controller/role_view.h"

namespace eagerpipe {

/// The pairs of running nodes that cannot connect or have a very slow path, by their heartbeats. A
/// route avoids any one stage node, but not its holders. So a holder that is the common end of such pairs must be
/// replaced, and so must one end of a pair of an ingress node and a sink. Nodes test a faulty path until it works.
class LinkFaults {
 public:
  void update(const ClusterMap& map, const Membership& membership);
  /// Sets `stalled_pairs`, and `link_error` for the nodes of the role.
  void add_to_view(RoleView& view) const;
  /// `map` is that of the last update, or a successor.
  std::vector<std::string> list_problems(const ClusterMap& map) const;

 private:
  using Pair = std::pair<NodeId, NodeId>;

  void record_fault(Pair pair, const std::map<Pair, Duration>& previous_times);
  /// Whether `node` has faults with several nodes of `role`.
  bool has_several_faults(const RoleView& view, NodeId node, std::string_view role) const;
  /// Returns a role from which `node` is cut off, or an empty string.
  std::string find_unreachable_role(const RoleView& view, NodeId node) const;

  /// When each pair of a reporter and the node that it cannot reach was first reported.
  std::map<Pair, Duration> start_times_;
  /// The same, by either end and then by the other.
  std::map<NodeId, std::map<NodeId, Duration>> start_times_by_end_;
  /// The pairs that are connected.
  std::set<Pair> slow_pairs_;
  /// By NodeId: whether it is a stage node or a primary, which routes can use.
  std::vector<bool> is_in_service_;
  Duration now_{};
};

}  // namespace eagerpipe
