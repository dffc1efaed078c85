#include "routing/peer_set.h"

#include <algorithm>
#include <set>

namespace eagerpipe {
namespace {

/// The running shards of `role`, ordered so that neighbors are on different nodes.
std::vector<ShardId> list_shards(const ClusterMap& map, std::string_view role) {
  std::vector<ShardId> shards;
  for (size_t node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].role == role && map.nodes[node].is_running()) {
      for (size_t index = 0; index < map.nodes[node].shards.size(); ++index) {
        shards.push_back({static_cast<NodeId>(node), static_cast<uint16_t>(index)});
      }
    }
  }
  std::ranges::stable_sort(shards, {}, &ShardId::index);
  return shards;
}

/// Returns how many of a stage's `shard_count` shards each of `producer_count` producers uses. A subset balances less
/// well, so it must save most links, either of a producer or of a shard.
size_t compute_window_count(size_t shard_count, size_t producer_count) {
  constexpr size_t kMaxProducersPerShard = 32;
  constexpr size_t kMinWindowCount = 3;
  const size_t min_producer_count = kLoadControl.min_producers_per_shard;
  const size_t max_count = std::max(kMaxProducersPerShard * shard_count / producer_count, kMinWindowCount);
  const size_t large_stage_count = std::max(min_producer_count * shard_count / producer_count, min_producer_count + 1);
  return std::min(max_count, shard_count > min_producer_count * min_producer_count ? large_stage_count : shard_count);
}

/// Returns the shards of `role` that `producer` uses. Each link costs reports, acknowledgments and keepalives, so in a
/// large stage it is a window in which each shard has about as many producers as any other (journal/scale.md).
/// The shards of the producer's host are always among them.
std::vector<ShardId> select_subset(const ClusterMap& map, std::string_view role, ShardId producer) {
  std::vector<ShardId> shards = list_shards(map, role);
  const std::vector<ShardId> producers = list_shards(map, map.nodes[producer.node].role);
  const auto rank = static_cast<size_t>(std::ranges::find(producers, producer) - producers.begin());
  const size_t producer_count = std::max(producers.size(), rank + 1);
  if (const size_t window_count = compute_window_count(shards.size(), producer_count); window_count < shards.size()) {
    std::ranges::rotate(shards, shards.begin() + rank * shards.size() / producer_count);
    const auto is_local = [&](ShardId shard) {
      return map.nodes[shard.node].shares_host_with(map.nodes[producer.node]);
    };
    const auto others_begin = std::stable_partition(shards.begin() + window_count, shards.end(), is_local);
    const std::vector<ShardId> others(others_begin, shards.end());
    shards.erase(others_begin, shards.end());
    // Streams must have a second node if one drains, or fails while no controller changes the map.
    std::set<NodeId> up_nodes;
    const auto add_node = [&](NodeId node) {
      return map.nodes[node].state == NodeState::kUp && up_nodes.insert(node).second;
    };
    std::ranges::for_each(shards, add_node, &ShardId::node);
    for (const ShardId other : others) {
      if (up_nodes.size() < 2 && add_node(other.node)) {
        shards.push_back({other.node, static_cast<uint16_t>(rank % map.nodes[other.node].shards.size())});
      }
    }
  }
  return shards;
}

}  // namespace

PeerSet::PeerSet(const ShardContext& context, size_t stage_index, std::function<void()> on_available)
    : context_(context),
      stage_index_(stage_index),
      links_(context, Service::kRoute, std::move(on_available),
             [this](ShardId shard, MessageType /*type*/, ByteView body) { handle_report(shard, body); }),
      map_subscription_(context.map, [this] { apply_map(); }) {
  apply_map();
}

void PeerSet::apply_map() {
  const ClusterMap& map = context_.map.get();
  const std::string& role = map.pipelines.back().stages[stage_index_].role;
  const auto is_down = [&](const NodeInfo& node) {
    return node.role == role && !node.is_running() && node.state != NodeState::kRemoved;
  };
  has_down_node_ = std::ranges::any_of(map.nodes, is_down);
  node_count_ =
      std::ranges::count_if(map.nodes, [&](const NodeInfo& node) { return node.role == role && node.is_running(); });
  const std::vector<ShardId> shards = select_subset(map, role, context_.id);
  // A node that is down keeps its entry, so that its health remembers a relapse.
  std::erase_if(peers_, [&](const auto& entry) {
    return std::ranges::count(shards, entry.first) == 0 &&
           (entry.first.node >= map.nodes.size() || !is_down(map.nodes[entry.first.node]));
  });
  const NodeInfo& own_node = map.nodes[context_.id.node];
  for (const ShardId shard : shards) {
    const NodeInfo& node = map.nodes[shard.node];
    Peer& peer = peers_[shard];
    peer.shard = shard;
    peer.node_shard_count = node.shards.size();
    peer.is_draining = node.state == NodeState::kDraining;
    peer.is_local = node.shares_host_with(own_node);
    peer.has_local_producer = std::ranges::any_of(map.nodes, [&](const NodeInfo& other) {
      return node.shares_host_with(other) && other.role == own_node.role && other.is_running();
    });
  }
  invalidate_weights();
  list_connected();
}

void PeerSet::handle_report(ShardId shard, ByteView body) {
  if (const auto entry = peers_.find(shard); entry != peers_.end()) {
    auto report = decode<LoadReport>(body);
    if (report.input_ratio == 0) {
      convert_unmeasured_demand(list_connected(), report);
    }
    entry->second.report = report;
    entry->second.assigned_demand = 0;
  }
}

PeerLoads PeerSet::list_connected() {
  connected_.clear();
  for (auto& [shard, peer] : peers_) {
    const bool is_connected = links_.request_link(shard) != nullptr;
    if (peer.is_connected && !is_connected && !peer.is_draining) {
      peer.health.eject(context_.loop.get_time());
    }
    if (peer.is_connected != is_connected || peer.is_healthy != peer.health.is_healthy()) {
      invalidate_weights();
    }
    peer.is_connected = is_connected;
    peer.is_healthy = peer.health.is_healthy();
    if (is_connected) {
      connected_.push_back(&peer);
    } else {
      peer.health.update(context_.loop.get_time(), false);
      peer.weight = 0;
    }
  }
  if (!are_weights_valid_ && !connected_.empty()) {
    assign_weights(connected_);
    are_weights_valid_ = true;
  }
  return connected_;
}

}  // namespace eagerpipe
