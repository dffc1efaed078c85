#include "controller/hold_down.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

constexpr Duration kMinExclusionDuration = 10s;

bool are_all_others_eligible(const RoleView& view, NodeId node) {
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (id != node && view.nodes[id].role == view.role && view.nodes[id].state != NodeState::kRemoved &&
        !view.is_eligible(id)) {
      return false;
    }
  }
  return true;
}

}  // namespace

Duration extend_exclusion(Duration previous) {
  return std::clamp(2 * previous, kMinExclusionDuration, kMaxExclusionDuration);
}

std::vector<NodeId> HoldDown::update(RoleView& view, Duration now) {
  std::erase_if(histories_, [&](const auto& entry) {
    const auto& [id, history] = entry;
    return view.nodes[id].state == NodeState::kRemoved ||
           (!history.is_down && now >= history.return_time + history.duration + kMaxExclusionDuration);
  });
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (view.nodes[id].role != view.role || view.nodes[id].state != NodeState::kDown) {
      continue;
    }
    History& history = histories_[id];
    if (!std::exchange(history.is_down, true)) {
      history.has_recurred = history.duration > 0s;
      history.duration = extend_exclusion(history.duration);
    }
    history.incarnation = view.nodes[id].incarnation;
  }
  std::vector<NodeId> released_nodes;
  for (auto& [id, history] : histories_) {
    if (!view.nodes[id].is_running()) {
      continue;
    }
    if (std::exchange(history.is_down, false)) {
      history.return_time = now;
      // One restart is routine. A process that was silent has the same machine and network as before.
      history.is_held_down = history.has_recurred || history.incarnation == view.nodes[id].incarnation;
    }
    if (history.is_held_down && (now >= history.return_time + history.duration ||
                                 !view.observations[id].has_no_copies || !are_all_others_eligible(view, id))) {
      history.is_held_down = false;
      released_nodes.push_back(id);
    }
    view.observations[id].is_held_down = history.is_held_down;
  }
  return released_nodes;
}

}  // namespace eagerpipe
