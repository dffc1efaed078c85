#include "routing/node_selector.h"

#include <algorithm>

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "routing/host_affinity.h"

namespace eagerpipe {
namespace {

/// The most that earlier delays extend the timeout of an ejection.
constexpr Duration kMaxTransientDelay = 1s;

}  // namespace

RouteReset make_hop_lost_reset(const ClusterMap& map, ShardId hop) {
  return {.cause = RouteReset::Cause::kHopLost,
          .suspect = hop,
          .message = "the link to node " + map.nodes[hop.node].name + " was lost"};
}

NodeSelector::NodeSelector(const ShardContext& context, const RoutingSettings& settings, size_t stage_index,
                           Handlers handlers)
    : context_(context),
      settings_(settings),
      stage_index_(stage_index),
      handlers_(std::move(handlers)),
      peers_(context, stage_index, handlers_.on_available),
      interval_start_(context.loop.get_time()),
      timer_(context.loop, [this] { end_interval(); }) {
  timer_.start_periodic(kLoadControl.interval);
}

std::optional<NodeSelector::Choice> NodeSelector::choose_shard(const RouteOpen& route) {
  const PeerLoads peers = peers_.list_connected();
  if (peers.empty()) {
    return std::nullopt;
  }
  const PeerLoad& peer = eagerpipe::choose_shard(peers, route, stage_index_, settings_.node_policy);
  if (!peer.is_local && peer.shard != route.hops[stage_index_]) {
    host_health_.eject(context_.loop.get_time());
  }
  return Choice{peer.shard, &peers_.get_link(peer.shard)};
}

bool NodeSelector::has_move_target(ShardId source, double byte_rate) {
  return !peers_.get_peers().contains(source) || peers_.get_peer(source).is_draining ||
         eagerpipe::has_move_target(peers_.list_connected(), source, byte_rate);
}

bool NodeSelector::try_limit_link(ShardId shard, double byte_rate) {
  if (!peers_.get_peers().contains(shard) || peers_.get_peer(shard).is_local ||
      settings_.node_policy == RoutingSettings::NodePolicy::kStaticHash ||
      bottleneck_.utilization > kLoadControl.saturated_utilization) {
    return false;
  }
  const PeerSet::Peer& source = peers_.get_peer(shard);
  const float served_rate = source.link.served_rate;
  // A queue in the shard, in its ports or in a later stage explains the lag, and a move would only add its pause.
  // The rate of a light stream says nothing about its link.
  const float shared_delay_s =
      std::max({source.report.run_queue.standing_delay_s, source.report.input_delay_s, bottleneck_.standing_delay_s});
  if (from_seconds(shared_delay_s) > kLoadControl.target_delay || byte_rate < served_rate / 2 ||
      byte_rate < source.report.demand * kLoadControl.share_tolerance) {
    return false;
  }
  // If every link has been too slow, as for a stream that was catching up, the faster ones get another trial.
  for (PeerLoad* peer : has_move_target(shard, byte_rate) ? PeerLoads() : peers_.list_connected()) {
    const bool is_faster = peer->link.capacity * kLoadControl.saturated_utilization > served_rate;
    peer->link.capacity = is_faster ? 0 : peer->link.capacity;
  }
  if (!has_move_target(shard, byte_rate)) {
    return false;
  }
  // The limit is that of the two machines.
  for (PeerLoad* peer : peers_.list_connected()) {
    if (peer->shard.node == shard.node) {
      peer->link.capacity = served_rate;
      peers_.get_peer(peer->shard).link_capacity_expiry_time =
          context_.loop.get_time() + kLoadControl.estimate_lifetime;
    }
  }
  return true;
}

void NodeSelector::end_interval() {
  const TimePoint now = context_.loop.get_time();
  const Duration elapsed = now - std::exchange(interval_start_, now);
  transient_delay_ -= transient_delay_ / (kLoadControl.estimate_lifetime / kLoadControl.interval);
  scheduling_delay_ -= scheduling_delay_ / (kLoadControl.estimate_lifetime / kLoadControl.interval);
  scheduling_delay_ =
      std::max(scheduling_delay_, std::min(elapsed - kLoadControl.interval, kLoadControl.min_hop_timeout));

  // The handlers may call list_connected, so this is a copy.
  const PeerLoads connected = peers_.list_connected();
  const std::vector<PeerLoad*> peers(connected.begin(), connected.end());
  disconnected_time_ = peers.empty() ? disconnected_time_ + elapsed : 0s;
  double mean_link_rate = 0;
  for (const PeerLoad* peer : peers) {
    mean_link_rate += peer->weight > 0 ? peer->link.served_rate / static_cast<double>(peers.size()) : 0;
  }
  std::optional<float> output_delay_s;
  for (const PeerLoad* peer : peers) {
    measure_link(peers_.get_peer(peer->shard), elapsed, mean_link_rate);
    if (peer->weight > 0) {
      output_delay_s = std::min(peer->link.standing_delay_s, output_delay_s.value_or(INFINITY));
    }
  }
  output_delay_s_ = output_delay_s.value_or(0);
  peers_.invalidate_weights();
  bottleneck_ = summarize_pipeline(peers_.list_connected(), peers_.get_node_count(), peers_.has_lost_node());
  is_pipeline_full_ = !peers.empty() &&
                      std::ranges::none_of(peers, [](const PeerLoad* peer) { return peer->report.has_room_for_state; });
  if (settings_.node_policy != RoutingSettings::NodePolicy::kStaticHash) {
    for (const PeerLoad* peer : peers) {
      control_peer(peers, peers_.get_peer(peer->shard));
    }
    return_streams(peers);
  }
}

bool NodeSelector::has_routes(const PeerSet::Peer& peer) {
  return peers_.get_link(peer.shard).get_sender_count() > (peer.probe == nullptr ? 0 : 1);
}

void NodeSelector::measure_link(PeerSet::Peer& peer, Duration elapsed, double probe_rate) {
  const TimePoint now = context_.loop.get_time();
  Link& link = peers_.get_link(peer.shard);
  const uint64_t acknowledged_bytes = link.take_acknowledged_bytes();
  // The link averages the sojourn times of its frames. A standing delay shows at both ends of the interval.
  const Duration delay = link.get_queue_delay();
  peer.link_meter.record_sojourn(std::min(delay, std::exchange(peer.previous_link_delay, delay)));
  peer.link_meter.record_served_bytes(acknowledged_bytes);
  peer.silent_time = acknowledged_bytes == 0 ? peer.silent_time + elapsed : 0s;
  const float capacity = now < peer.link_capacity_expiry_time ? peer.link.capacity : 0;
  peer.link = peer.link_meter.end_interval(now);
  peer.link.capacity = capacity;
  if (peer.link.get_standing_delay() > elapsed) {
    peer.backlogged_time += elapsed;
    peer.backlogged_bytes += acknowledged_bytes;
  } else if (!peer.is_silent()) {
    peer.backlogged_time = {};
    peer.backlogged_bytes = 0;
  }
  peer.network_delay_s = to_seconds(link.get_network_delay()) + peer.report.output_delay_s;
  peer.backlogged_rate =
      peer.backlogged_time > 0s ? static_cast<double>(peer.backlogged_bytes + 1) / to_seconds(peer.backlogged_time) : 0;

  peer.peak_delay = std::max(peer.peak_delay, from_seconds(peer.get_delay_s()));
  if (from_seconds(peer.get_delay_s()) < kLoadControl.target_delay) {
    const Duration peak_delay = std::min(std::exchange(peer.peak_delay, {}), kMaxTransientDelay);
    // A shard that has lost its streams may only be idle.
    transient_delay_ = std::max(transient_delay_, peer.is_healthy && peer.weight > 0 ? peak_delay : 0s);
  }

  const bool has_unused_ports = peer.is_healthy && peer.weight == 0 && peer.report.port_capacity > 0;
  // Filler would starve the streams that have not left this link or the node's slow ports yet.
  const bool has_limited_streams =
      peer.report.port_capacity > 0 && std::ranges::any_of(peers_.get_peers(), [&](const auto& entry) {
        return entry.first.node == peer.shard.node && entry.second.report.stream_count > 0;
      });
  if (has_routes(peer) || has_limited_streams ||
      (peer.health.get_state() != PeerHealth::State::kProbing && !has_unused_ports)) {
    peer.probe.reset();
  } else if (peer.probe == nullptr || peer.probe->is_closed()) {
    peer.probe = std::make_unique<LinkProbe>(context_.pool, link);
  }
  peer.health.update(now, peer.probe != nullptr ? peer.probe->end_interval(acknowledged_bytes, probe_rate)
                                                : !peer.link.has_standing_delay());
  if (peer.health.is_healthy() && !peer.is_healthy) {
    peer.link.capacity = 0;
  }
}

void NodeSelector::control_peer(PeerLoads peers, PeerSet::Peer& peer) {
  // An ejection may concern only this pair of shards, so it must not make the other producers' streams move.
  OverloadNotice notice =
      peer.is_healthy && !keeps_local_streams(peer) ? compute_excess(peers, peer) : OverloadNotice{};
  const std::optional<double> usual_delay_s = compute_usual_network_delay_s(peers, peer);
  const bool has_link_sample =
      usual_delay_s && !peer.is_local && (!peer.is_silent() || peer.link.has_standing_delay()) &&
      from_seconds(std::max(peer.network_delay_s, *usual_delay_s)) > kLoadControl.min_network_delay;
  if (has_link_sample) {
    notice.node = context_.id.node;
    notice.link_rate = peer.link.served_rate;
    notice.network_delay_s = static_cast<float>(peer.network_delay_s);
    notice.usual_network_delay_s = static_cast<float>(*usual_delay_s);
  }
  if (notice.excess_fraction > 0 || has_link_sample) {
    peers_.get_link(peer.shard).send(notice);
  }

  if (should_eject(peers, peer,
                   from_seconds(kLoadControl.outlier_ratio * to_seconds(scheduling_delay_)) + transient_delay_)) {
    const std::string& name = context_.map.get().nodes[peer.shard.node].name;
    if (peer.is_healthy) {
      spdlog::warn("ejecting shard {} of node {}: its standing delay is {:.2f} s, of which {:.2f} s are on its link",
                   peer.shard.index, name, peer.get_delay_s(), peer.link.standing_delay_s);
    }
    peer.health.eject(context_.loop.get_time());
    if (has_routes(peer)) {
      handlers_.on_ejected({.cause = RouteReset::Cause::kHopSlow,
                            .suspect = peer.shard,
                            .message = "node " + name + " is silent or far slower than the others"});
    }
  } else if (!peer.is_local && has_routes(peer) && peer.backlogged_time > kLoadControl.move_delay) {
    relieve_link(peers, peer);
    peer.backlogged_time = {};
    peer.backlogged_bytes = 0;
  }
}

void NodeSelector::relieve_link(PeerLoads peers, PeerSet::Peer& peer) {
  std::vector<RoutedStream> streams = handlers_.list_streams(peer.shard);
  const double input_ratio = convert_to_input_rate(peers, 1);
  double demand = 0;
  for (const RoutedStream& stream : streams) {
    demand += stream.byte_rate * input_ratio;
  }
  if (!is_link_slow(peers, peer, demand)) {
    return;
  }
  peer.link.capacity = static_cast<float>(peer.backlogged_rate);
  peer.link_capacity_expiry_time = context_.loop.get_time() + kLoadControl.estimate_lifetime;
  std::ranges::stable_sort(streams, std::greater(), &RoutedStream::byte_rate);
  streams.resize(std::min(streams.size(), kLoadControl.max_stream_moves));
  for (const RoutedStream& stream : streams) {
    if (demand < peer.get_max_link_demand()) {
      break;
    }
    demand -= stream.byte_rate * input_ratio;
    stream.request_move();
  }
}

void NodeSelector::return_streams(PeerLoads peers) {
  const TimePoint now = context_.loop.get_time();
  LocalRoom room(peers);
  host_health_.update(now, !room.is_empty());
  if (room.is_empty() || !host_health_.is_healthy() || now < next_return_time_) {
    return;
  }
  // By then the reports show the streams that have returned.
  next_return_time_ = now + kLoadControl.move_delay;
  const double input_ratio = convert_to_input_rate(peers, 1);
  bool has_remote_streams = false;
  size_t move_count = 0;
  for (const PeerLoad* peer : peers) {
    if (peer->is_local || move_count == kLoadControl.max_stream_moves || !has_routes(peers_.get_peer(peer->shard))) {
      continue;
    }
    has_remote_streams = true;
    std::vector<RoutedStream> streams = handlers_.list_streams(peer->shard);
    std::ranges::stable_sort(streams, std::greater(), &RoutedStream::byte_rate);
    for (const RoutedStream& stream : streams) {
      if (move_count < kLoadControl.max_stream_moves && room.try_reserve(stream.byte_rate * input_ratio)) {
        ++move_count;
        stream.request_move();
      }
    }
  }
  if (has_remote_streams && move_count == 0) {
    host_health_.eject(now);
  }
}

nlohmann::json NodeSelector::describe_peers() const {
  constexpr std::array kStateNames{"healthy", "ejected", "probing"};
  nlohmann::json descriptions = nlohmann::json::array();
  for (const auto& [shard, peer] : peers_.get_peers()) {
    const QueueSignal signal = combine_in_series(peer.report.run_queue, {.capacity = peer.report.port_capacity});
    descriptions.push_back(
        {{"node", context_.map.get().nodes[shard.node].name},
         {"shard", shard.index},
         {"state", peer.is_connected ? kStateNames.at(static_cast<size_t>(peer.health.get_state())) : "unreachable"},
         {"is_local", peer.is_local},
         {"weight", peer.weight},
         {"standing_delay_s", peer.get_delay_s()},
         {"capacity_bytes_per_s", signal.capacity}});
  }
  return descriptions;
}

}  // namespace eagerpipe
