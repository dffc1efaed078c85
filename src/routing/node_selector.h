#pragma once

#include <functional>
#include <optional>

#include "routing/peer_set.h"

namespace eagerpipe {

RouteReset make_hop_lost_reset(const ClusterMap& map, ShardId hop);

/// A producer's control loop for the next stage: it measures the links of a PeerSet, and carries out the decisions of
/// placement.h. See docs/load-balancing.md.
class NodeSelector {
 public:
  struct Choice {
    ShardId shard;
    Link* link = nullptr;
  };

  /// A stream whose next hop this producer has chosen.
  struct RoutedStream {
    /// At ingress.
    double byte_rate = 0;
    /// Asks for a planned move to another shard.
    std::function<void()> request_move;
  };

  struct Handlers {
    /// A shard has become usable.
    std::function<void()> on_available;
    /// The reset's suspect was ejected, so its streams should leave without waiting for a checkpoint.
    std::function<void(const RouteReset&)> on_ejected;
    std::function<std::vector<RoutedStream>(ShardId next_hop)> list_streams;
  };

  /// `stage_index` is the stage to choose from.
  NodeSelector(const ShardContext& context, const RoutingSettings& settings, size_t stage_index, Handlers handlers);

  /// Returns nothing if no shard is connected.
  std::optional<Choice> choose_shard(const RouteOpen& route);
  /// Returns false if `source` is in this stage, and no other shard of it can take a stream with `byte_rate`.
  bool has_move_target(ShardId source, double byte_rate);
  /// A stream of `byte_rate` lags on the link to `shard`. If it is most of that link's load, and nothing else explains
  /// the lag, this records the link's present rate as its capacity. Returns whether the stream should move.
  bool try_limit_link(ShardId shard, double byte_rate);

  /// Returns the maximum of each field over this stage and the later ones.
  const StageSummary& get_bottleneck() const { return bottleneck_; }
  double get_pipeline_load() const { return bottleneck_.utilization; }
  /// Returns whether no connected shard has room for more stage state, in itself and in the stages after it.
  bool is_pipeline_full() const { return is_pipeline_full_; }
  /// Returns false once no shard has been connected for longer than a reconnection takes.
  bool has_reachable_shard() const { return disconnected_time_ < kLoadControl.ejection_time; }
  /// Returns the lowest standing delay of the links to the shards that get load.
  float get_output_delay_s() const { return output_delay_s_; }
  nlohmann::json describe_peers() const;

 private:
  void end_interval();
  bool has_routes(const PeerSet::Peer& peer);
  void measure_link(PeerSet::Peer& peer, Duration elapsed, double probe_rate);
  void control_peer(PeerLoads peers, PeerSet::Peer& peer);
  /// Moves streams off a link with a lasting backlog, if the link itself is too slow.
  void relieve_link(PeerLoads peers, PeerSet::Peer& peer);
  /// Asks streams on other hosts to move to the local shards, as far as those have room.
  void return_streams(PeerLoads peers);

  const ShardContext& context_;
  RoutingSettings settings_;
  size_t stage_index_;
  Handlers handlers_;
  PeerSet peers_;
  StageSummary bottleneck_;
  bool is_pipeline_full_ = false;
  Duration disconnected_time_{};
  float output_delay_s_ = 0;
  TimePoint interval_start_;
  /// A decaying maximum of this shard's timer delays. If its machine is short of CPU, the peers' may be too.
  Duration scheduling_delay_{};
  /// A decaying maximum of the peers' delays that have ended by themselves. An ejection for such a delay would begin
  /// its replay when the delay ends.
  Duration transient_delay_{};
  /// Streams return to this host only while this is healthy. It is ejected whenever the host cannot take a stream, so
  /// the pause doubles with each relapse.
  PeerHealth host_health_;
  TimePoint next_return_time_;
  Timer timer_;
};

}  // namespace eagerpipe
