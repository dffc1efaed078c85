#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/peer_health.h"
#include "routing/link_cache.h"
#include "routing/link_probe.h"
#include "routing/placement.h"

namespace eagerpipe {

/// The shards of one stage that a producer may use, with their latest reports. It keeps a link to each, so that a route
/// needs no handshake and a dead shard is never chosen.
class PeerSet {
 public:
  struct Peer : PeerLoad {
    bool is_connected = false;
    PeerHealth health;
    QueueMeter link_meter;
    TimePoint link_capacity_expiry_time;
    /// The link's delay at the end of the previous interval.
    Duration previous_link_delay{};
    /// Since the peer last had no standing delay.
    Duration peak_delay{};
    /// The length and the acknowledged bytes of the intervals with a backlog, since the link last delivered without
    /// one.
    Duration backlogged_time{};
    uint64_t backlogged_bytes = 0;
    std::unique_ptr<LinkProbe> probe;
  };

  /// `on_available` runs when a link has connected.
  PeerSet(const ShardContext& context, size_t stage_index, std::function<void()> on_available);

  /// Returns the connected peers with current weights, and ejects those whose link was lost. The result is valid until
  /// the next call or return to the event loop.
  PeerLoads list_connected();
  /// Makes the next list_connected compute the weights again.
  void invalidate_weights() { are_weights_valid_ = false; }
  Peer& get_peer(ShardId shard) { return peers_.at(shard); }
  /// `shard` is in the latest result of list_connected.
  Link& get_link(ShardId shard) { return *links_.request_link(shard); }
  const std::map<ShardId, Peer>& get_peers() const { return peers_; }
  /// The running nodes of the whole stage.
  size_t get_node_count() const { return node_count_; }
  /// Returns whether a node of the stage is down, or a peer is unreachable.
  bool has_lost_node() const { return has_down_node_ || connected_.size() < peers_.size(); }

 private:
  void apply_map();
  void handle_report(ShardId shard, ByteView body);

  const ShardContext& context_;
  size_t stage_index_;
  LinkCache links_;
  std::map<ShardId, Peer> peers_;
  std::vector<PeerLoad*> connected_;
  bool are_weights_valid_ = false;
  size_t node_count_ = 0;
  bool has_down_node_ = false;
  MapView::Subscription map_subscription_;
};

}  // namespace eagerpipe
