#include "node/node_drain.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 50ms;
/// A leader that is stopped together with the other nodes first publishes their drains, so that none waits for another.
constexpr Duration kControllerStopDelay = 2 * kHeartbeatInterval;
/// A drain that has begun outlasts a restart of all controllers.
constexpr Duration kControllerRestartTimeout = 10s;

/// Not by incarnation, because the copies on the disk are listed before this process has joined. An entry of this name
/// with another address is that of a replacement.
NodeId find_node(const ClusterMap& map, const NodeInfo& own) {
  const auto node = std::ranges::find_if(map.nodes, [&](const NodeInfo& other) {
    return other.name == own.name && other.admin_url == own.admin_url && other.state != NodeState::kRemoved;
  });
  return node == map.nodes.end() ? kNoNode : NodeId(node - map.nodes.begin());
}

/// A node that has failed may return, unlike one that was stopped after a drain.
bool may_get_replacements(const ClusterMap& map, NodeId id) {
  ClusterMap repaired_map{.nodes = map.nodes};
  for (NodeInfo& node : repaired_map.nodes) {
    node.state = node.state == NodeState::kDown && !node.was_draining ? NodeState::kUp : node.state;
  }
  return repaired_map.has_replacements(id);
}

/// Whether a node that stays in service is fetching a partition whose only complete copy is on node `id`.
bool is_only_backfill_source(const ClusterMap& map, NodeId id) {
  const auto& partitions = map.nodes[id].role == kIngressRole ? map.ingress_partitions : map.sink_partitions;
  return std::ranges::any_of(partitions, [&](const PartitionInfo& partition) {
    return partition.get_primary().node == id && !partition.has_complete_backup() &&
           map.nodes[partition.holders.back().shard.node].state == NodeState::kUp;
  });
}

class Drain {
 public:
  explicit Drain(Node& node) : node_(node) {}

  /// Throws Error (kUnavailable) while an event loop is blocked.
  bool is_over() {
    const std::shared_ptr<const ClusterMap> map = node_.get_map();
    const NodeId id = find_node(*map, node_.get_config().describe(0));
    if (id == kNoNode) {
      return true;
    }
    copy_count_ = map->count_copies(id);
    if (!node_.are_controllers_stopped()) {
      last_controller_time_ = Clock::now();
    } else if (map->nodes[id].state != NodeState::kDraining ||
               Clock::now() - last_controller_time_ > kControllerRestartTimeout) {
      spdlog::warn("the controllers have been stopped, so no node takes over");
      return true;
    }
    const nlohmann::json status = node_.get_status();
    if (status["is_ready"] && status["has_leader"]) {
      // The other nodes must learn that this one was stopped, and has not failed.
      return false;
    }
    if (!may_get_replacements(*map, id) && !is_only_backfill_source(*map, id)) {
      spdlog::warn("too few other {} nodes are up to take over", node_.get_config().role);
      return true;
    }
    return copy_count_ == 0 && std::ranges::none_of(status["shards"], [](const nlohmann::json& shard) {
             return !shard["role"].is_null() && shard["role"].value("stream_count", 0) > 0;
           });
  }

  /// As of the last is_over.
  size_t get_copy_count() const { return copy_count_; }

 private:
  Node& node_;
  size_t copy_count_ = 0;
  TimePoint last_controller_time_ = Clock::now();
};

}  // namespace

void drain_before_stop(Node& node, const std::function<bool(Duration)>& wait_for_interrupt) {
  node.request_drain();
  if (node.get_config().role == kControllerRole) {
    wait_for_interrupt(kControllerStopDelay);
    return;
  }
  spdlog::info("draining; another signal stops the node at once");
  const TimePoint deadline = Clock::now() + node.get_config().drain_timeout;
  Drain drain(node);
  do {
    try {
      if (drain.is_over()) {
        return;
      }
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
    if (wait_for_interrupt(kPollInterval)) {
      return;
    }
  } while (Clock::now() < deadline);
  if (drain.get_copy_count() > 0) {
    throw Error(
        ExitCode::kFailure,
        fmt::format("the node still holds {} partitions after node.drain_timeout_s; keep its disk, and start it "
                    "again if `status` reports unavailable partitions",
                    drain.get_copy_count()));
  }
  spdlog::warn("the node still has work after node.drain_timeout_s");
}

}  // namespace eagerpipe
