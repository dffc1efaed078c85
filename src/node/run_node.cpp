#include "node/run_node.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/heap.h"
#include "node/admin_server.h"
#include "runtime/stop_signals.h"

namespace eagerpipe {
namespace {

constexpr Duration kDrainPollInterval = 50ms;

/// Also returns true if the drain cannot progress, as when the whole cluster is being stopped.
bool is_drain_over(Node& node) {
  const nlohmann::json status = node.get_status();
  if (!status["has_leader"] || status["node_id"].is_null() || status["role"] == kControllerRole) {
    return true;
  }
  const std::shared_ptr<const ClusterMap> map = node.get_map();
  const NodeId id = status["node_id"];
  if (!map->has_replacements(id)) {
    spdlog::warn("too few other {} nodes are up to take over", node.get_config().role);
    return true;
  }
  const auto has_streams = [](const nlohmann::json& shard) { return shard["role"].value("stream_count", 0) > 0; };
  return !status["is_ready"] && map->count_copies(id) == 0 && std::ranges::none_of(status["shards"], has_streams);
}

void drain(Node& node, const StopSignals& signals) {
  spdlog::info("draining; another signal stops the node at once");
  node.request_drain();
  const auto deadline = std::chrono::steady_clock::now() + node.get_config().drain_timeout;
  while (!is_drain_over(node) && signals.wait_for(kDrainPollInterval) == 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      spdlog::warn("the node still has work after node.drain_timeout_s");
      return;
    }
  }
}

}  // namespace

void run_node(NodeConfig config) {
  const StopSignals signals;
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  if (config.is_memory_preallocated) {
    retain_freed_heap_pages();
  } else {
    start_heap_purge_threads();
  }
  Node node(std::move(config));
  const AdminServer admin_server(node);
  spdlog::info("node {} runs as {}; shard count {}", node.get_config().name, node.get_config().role,
               node.get_config().shard_count);
  if (signals.wait() != SIGINT) {
    drain(node, signals);
  }
  spdlog::info("stopping");
}

}  // namespace eagerpipe
