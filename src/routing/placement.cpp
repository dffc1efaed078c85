#include "routing/placement.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.h"
#include "base/hash.h"
#include "base/median.h"
#include "routing/host_affinity.h"

namespace eagerpipe {
namespace {

using Peers = std::vector<PeerLoad*>;

/// The fraction of its share by which the demand of a shard without a queue may exceed it.
constexpr double kExcessTolerance = 0.08;
/// A slower CPU delays each chunk too much, even without a queue.
constexpr double kMinUsableSpeed = 0.1;

/// Keeps the peers that satisfy `predicate`, unless none does.
void prefer_peers(Peers& peers, auto predicate) {
  if (std::ranges::any_of(peers, [&](const PeerLoad* peer) { return predicate(*peer); })) {
    std::erase_if(peers, [&](const PeerLoad* peer) { return !predicate(*peer); });
  }
}

double compute_sum(PeerLoads peers, auto get_value) {
  double sum = 0;
  for (const PeerLoad* peer : peers) {
    sum += get_value(*peer);
  }
  return sum;
}

/// Returns the lower median of the positive values, or `default_value` if there is none.
double compute_median(PeerLoads peers, auto get_value, double default_value = 0) {
  std::vector<double> values;
  for (const PeerLoad* peer : peers) {
    if (const double value = get_value(*peer); value > 0) {
      values.push_back(value);
    }
  }
  return values.empty() ? default_value : compute_lower_median(std::move(values));
}

/// Returns the lower median over the shards of other nodes that get load, which are the alternatives to `peer`.
std::optional<double> compute_alternative_median(PeerLoads peers, const PeerLoad& peer, auto get_value) {
  std::vector<double> values;
  for (const PeerLoad* other : peers) {
    if (other->shard.node != peer.shard.node && other->weight > 0) {
      values.push_back(std::invoke(get_value, *other));
    }
  }
  return values.empty() ? std::nullopt : std::optional(compute_lower_median(std::move(values)));
}

double get_demand(const PeerLoad& peer) {
  return peer.report.demand;
}

/// Returns the mean rate of this producer's links to the shards of other nodes that get load.
double compute_usual_link_rate(PeerLoads peers, const PeerLoad& peer) {
  const auto is_alternative = [&](const PeerLoad& other) {
    return other.shard.node != peer.shard.node && other.weight > 0;
  };
  return compute_sum(peers, [&](const PeerLoad& other) { return is_alternative(other) ? other.link.served_rate : 0; }) /
         std::max(compute_sum(peers, is_alternative), 1.0);
}

/// The shards of a node share its ports, so their estimates differ only by noise. Returns 0 unless half have one.
double compute_port_capacity(PeerLoads peers, NodeId node) {
  double sum = 0;
  int known_count = 0;
  int count = 0;
  for (const PeerLoad* peer : peers) {
    if (peer->shard.node == node) {
      sum += peer->report.port_capacity;
      known_count += peer->report.port_capacity > 0 ? 1 : 0;
      ++count;
    }
  }
  return 2 * known_count >= count ? sum / known_count : 0;
}

/// A heavy stream may exceed its shard's share. The node's other shards make room for it in the ports that they share.
void charge_heavy_streams_to_nodes(PeerLoads peers, double total_demand) {
  struct NodeWeights {
    double overshoot = 0;
    double adjustable = 0;
  };
  const auto get_overshoot = [&](const PeerLoad& peer) {
    return peer.weight > 0 ? peer.report.heavy_demand / (total_demand + 1) - peer.weight : 0;
  };
  std::map<NodeId, NodeWeights> nodes;
  for (const PeerLoad* peer : peers) {
    NodeWeights& node = nodes[peer->shard.node];
    node.overshoot += std::max(get_overshoot(*peer), 0.0);
    node.adjustable += get_overshoot(*peer) > 0 ? 0 : peer->weight;
  }
  for (PeerLoad* peer : peers) {
    if (const NodeWeights& node = nodes[peer->shard.node]; get_overshoot(*peer) < 0) {
      peer->weight *= std::max(1 - node.overshoot / node.adjustable, kLoadControl.capacity_margin);
    }
  }
}

/// Maps a ratio within the measurement error to 1, and is continuous. Beyond twice the error it changes nothing.
double suppress_noise(double ratio) {
  const double deviation = std::log(ratio);
  return std::exp(deviation * std::clamp(std::abs(deviation) / kLoadControl.capacity_margin - 1, 0.0, 1.0));
}

bool fits_link(const PeerLoad& peer, double rate) {
  return peer.link.capacity == 0 || peer.link.served_rate + peer.assigned_demand + rate < peer.get_max_link_demand();
}

/// The shard may have just failed, which an ejection needs longer to decide.
bool is_stalling(PeerLoads peers, const PeerLoad& peer) {
  const double interval_s = to_seconds(kLoadControl.interval);
  return peer.get_delay_s() > interval_s &&
         peer.get_delay_s() >
             interval_s + kLoadControl.outlier_ratio *
                              compute_alternative_median(peers, peer, &PeerLoad::get_delay_s).value_or(0);
}

bool is_overloaded(const PeerLoad& peer) {
  const QueueSignal& run_queue = peer.report.run_queue;
  return peer.get_delay_s() > to_seconds(kLoadControl.target_delay) ||
         (run_queue.capacity > 0 && peer.report.demand > run_queue.capacity);
}

/// Also true for full ports. Flow control leaves their queue at the producers, and that of a newly heavy stream is
/// excess traffic, so it shows as no standing delay.
bool is_short_of_capacity(const PeerLoad& peer) {
  const LoadReport& report = peer.report;
  return is_overloaded(peer) || from_seconds(report.input_delay_s) > kLoadControl.full_port_delay ||
         (report.port_capacity > 0 && report.demand > (1 - kLoadControl.capacity_margin) * report.port_capacity);
}

/// Keeps the shards of the nodes that have no suspect, or else of the node whose latest suspect is the oldest.
void avoid_suspect_nodes(Peers& options, const std::vector<ShardId>& suspects) {
  const auto find_age = [&](const PeerLoad* peer) {
    return std::ranges::find(suspects, peer->shard.node, &ShardId::node) - suspects.begin();
  };
  const auto max_age = find_age(std::ranges::max(options, {}, find_age));
  std::erase_if(options, [&](const PeerLoad* peer) { return find_age(peer) < max_age; });
}

/// Returns the first of `options` whose load per weight would be within the tolerance of the lowest. Producers decide
/// at the same time from the same reports, so they must not all take the lowest.
PeerLoad& choose_by_load(const Peers& options, double rate, double mean_stream_rate) {
  const auto compute_load = [&](const PeerLoad* peer) {
    // The other producers have probably assigned as much as this one.
    const double demand = peer->report.demand + peer->report.new_stream_count * mean_stream_rate +
                          peer->assigned_demand * peer->report.producer_count;
    return (demand + rate) / (peer->weight > 0 ? peer->weight : 1);
  };
  const double max_load =
      compute_load(std::ranges::min(options, {}, compute_load)) * (1 + kLoadControl.share_tolerance / 2);
  return **std::ranges::find_if(options, [&](const PeerLoad* peer) { return !(compute_load(peer) > max_load); });
}

}  // namespace

double convert_to_input_rate(PeerLoads peers, double ingress_rate) {
  const auto get_input_ratio = [](const PeerLoad& peer) { return peer.report.input_ratio; };
  return ingress_rate * compute_median(peers, get_input_ratio, 1);
}

void convert_unmeasured_demand(PeerLoads peers, LoadReport& report) {
  const auto ratio =
      static_cast<float>(compute_median(peers, [](const PeerLoad& peer) { return peer.report.input_ratio; }));
  report.demand *= ratio;
  report.heavy_demand *= ratio;
  report.new_stream_count = ratio > 0 ? report.new_stream_count : report.stream_count;
}

void assign_weights(PeerLoads peers) {
  Peers usable(peers.begin(), peers.end());
  prefer_peers(usable, [](const PeerLoad& peer) { return peer.report.has_next_hop; });
  prefer_peers(usable, [](const PeerLoad& peer) { return !peer.is_draining; });
  prefer_peers(usable, [](const PeerLoad& peer) { return peer.is_healthy; });
  const auto get_full_speed_capacity = [](const PeerLoad& peer) {
    return peer.report.run_queue.capacity / peer.report.filler_speed;
  };
  const double total_demand = compute_sum(peers, get_demand);
  const double typical_compute_capacity = compute_median(peers, get_full_speed_capacity, total_demand + 1);
  // Ports without a backlog show no capacity. They are only known to carry their present load.
  const auto get_unlimited_demand = [](const PeerLoad& peer) {
    return peer.report.port_capacity > 0 ? 0 : std::min(peer.report.demand, peer.report.run_queue.served_rate);
  };
  const double mean_demand = total_demand / static_cast<double>(usable.size());
  const double port_load = std::max({compute_median(usable, get_unlimited_demand), mean_demand, 1.0});
  const bool is_compute_known =
      std::ranges::any_of(peers, [](const PeerLoad* peer) { return peer->report.run_queue.capacity > 0; });
  const double typical_port_capacity = std::min<double>(port_load / (1 - kLoadControl.capacity_margin),
                                                        is_compute_known ? typical_compute_capacity : INFINITY);

  double typical_capacity = typical_compute_capacity;
  // Where ports are a limit, compute capacity far beyond it does not make a shard any better. If all ports are full,
  // none stands out, and a slow CPU may add as much as they do.
  // A shard reports no input delay if only one node sends to it.
  const double input_delay_s = compute_median(usable, [](const PeerLoad& peer) {
    return peer.weight > 0 ? std::max<double>(peer.report.input_delay_s, peer.network_delay_s) : 0;
  });
  const bool has_port_limit =
      std::ranges::any_of(usable, [](const PeerLoad* peer) { return peer->report.port_capacity > 0; });
  // Flow control keeps the queue of full ports short. A step in its effect would move streams back and forth.
  const double short_queue_ratio =
      has_port_limit ? 1 : std::min(input_delay_s / to_seconds(kLoadControl.full_port_delay), 1.0);
  const double long_queue_ratio = std::max(input_delay_s / to_seconds(kLoadControl.interval), 1.0);
  if (short_queue_ratio > 0) {
    const double queue_ratio = short_queue_ratio * long_queue_ratio;
    const double useful_ratio = std::max(kLoadControl.outlier_ratio / (queue_ratio * queue_ratio), 1.0);
    typical_capacity = std::min(typical_capacity, useful_ratio * typical_port_capacity);
  }
  std::vector<QueueSignal> signals;
  double total_capacity = 0;
  for (const PeerLoad* peer : usable) {
    const LoadReport& report = peer->report;
    double speed = suppress_noise(report.run_queue.capacity > 0 ? report.run_queue.capacity / typical_compute_capacity
                                                                : report.filler_speed);
    // A capacity holds from the time when the streams left, which may be before its average had fallen all the way.
    if (report.filler_speed * kLoadControl.outlier_ratio < 1) {
      speed = std::min<double>(speed, report.filler_speed);
    }
    speed = std::min(speed * typical_compute_capacity / typical_capacity, std::max(speed, 1.0));
    if (const double port_capacity = compute_port_capacity(peers, peer->shard.node); port_capacity > 0) {
      speed = std::min(speed, port_capacity / typical_port_capacity);
    }
    signals.push_back({.capacity = static_cast<float>(speed * typical_capacity)});
    total_capacity += speed * typical_capacity;
  }
  // Even in an overload, a shard that adds less than the error of the others' capacity is not worth its streams'
  // stalls.
  signals.front().served_rate =
      static_cast<float>(std::min(total_demand, total_capacity * (1 - kLoadControl.capacity_margin)));
  for (PeerLoad* peer : peers) {
    peer->weight = 0;
  }
  const std::vector<double> weights = compute_weights(signals);
  for (size_t index = 0; index < usable.size(); ++index) {
    usable[index]->weight = weights[index];
  }
  charge_heavy_streams_to_nodes(usable, total_demand);
}

PeerLoad& choose_shard(PeerLoads peers, const RouteOpen& route, size_t stage_index,
                       RoutingSettings::NodePolicy policy) {
  using enum RoutingSettings::NodePolicy;
  EAGERPIPE_CHECK(!peers.empty());
  const double total_demand = compute_sum(peers, get_demand);
  const double measured_count =
      compute_sum(peers, [](const PeerLoad& peer) { return peer.report.stream_count - peer.report.new_stream_count; });
  const double mean_stream_rate = (total_demand + 1) / (measured_count + 1);
  const double rate = route.byte_rate > 0 ? convert_to_input_rate(peers, route.byte_rate) : mean_stream_rate;

  Peers options(peers.begin(), peers.end());
  // The previous hop may hang in a call of this stream, which must not reach a second node before the first reports it.
  prefer_peers(options, [&](const PeerLoad& peer) {
    return peer.shard == route.hops[stage_index] && peer.is_healthy &&
           std::ranges::count(route.suspects, peer.shard) == 0 &&
           (route.keeps_healthy_hops || (peer.is_silent() && peer.link.has_standing_delay()));
  });
  prefer_peers(options, [](const PeerLoad& peer) { return peer.report.has_next_hop; });
  prefer_peers(options, [](const PeerLoad& peer) { return !peer.is_draining; });
  // A suspect may only have asked for a move, have been busy, or have been blamed by a producer with slow ports.
  prefer_peers(options, [](const PeerLoad& peer) { return peer.is_healthy; });
  prefer_peers(options, [&](const PeerLoad& peer) { return policy == kStaticHash || peer.weight > 0; });
  // A planned move has one suspect. After repeated failures the cause is probably common to a node's shards.
  if (route.suspects.size() > 1) {
    avoid_suspect_nodes(options, route.suspects);
  }
  prefer_peers(options, [&](const PeerLoad& peer) { return std::ranges::count(route.suspects, peer.shard) == 0; });
  if (policy != kStaticHash) {
    prefer_peers(options, [&](const PeerLoad& peer) { return fits_link(peer, rate) && !is_stalling(peers, peer); });
    prefer_local_shards(peers, options, route.hops[stage_index], rate);
  }
  if (const auto previous = std::ranges::find(options, route.hops[stage_index], &PeerLoad::shard);
      previous != options.end()) {
    return **previous;
  }
  prefer_peers(options, [](const PeerLoad& peer) { return peer.report.has_room_for_state; });
  std::ranges::sort(options, {}, [&](const PeerLoad* peer) {
    return hash_to_unit_interval(route.stream_id, peer->shard.to_number());
  });
  if (policy != kBoundedLoad) {
    options.resize(std::min<size_t>(options.size(), policy == kTwoChoices ? 2 : 1));
  }
  // Light streams can make room for a heavy one, but another heavy one cannot.
  if (rate > kLoadControl.heavy_stream_fraction * total_demand / static_cast<double>(peers.size())) {
    prefer_peers(options, [&](const PeerLoad& peer) {
      return peer.report.heavy_demand == 0 || peer.report.heavy_demand + rate <= peer.weight * total_demand;
    });
  }
  PeerLoad& choice = choose_by_load(options, rate, mean_stream_rate);
  choice.assigned_demand += rate;
  return choice;
}

bool has_move_target(PeerLoads peers, ShardId source, double byte_rate) {
  const double rate = convert_to_input_rate(peers, byte_rate);
  return std::ranges::any_of(peers, [&](const PeerLoad* peer) {
    return peer->shard != source && peer->weight > 0 && fits_link(*peer, rate) && !is_stalling(peers, *peer);
  });
}

std::optional<double> compute_usual_network_delay_s(PeerLoads peers, const PeerLoad& peer) {
  return compute_alternative_median(peers, peer, &PeerLoad::network_delay_s);
}

bool is_link_slow(PeerLoads peers, const PeerLoad& peer, double demand) {
  const std::optional<double> usual_s = compute_usual_network_delay_s(peers, peer);
  return usual_s &&
         peer.network_delay_s > kLoadControl.outlier_ratio * std::max<double>(*usual_s, peer.report.input_delay_s) &&
         peer.backlogged_rate < std::max(demand, compute_usual_link_rate(peers, peer));
}

bool should_eject(PeerLoads peers, const PeerLoad& peer, Duration tolerated_delay) {
  const auto exceeds_timeout = [&](auto get_delay_s) {
    const std::optional<double> typical_s = compute_alternative_median(peers, peer, get_delay_s);
    return typical_s && std::invoke(get_delay_s, peer) > to_seconds(kLoadControl.min_hop_timeout + tolerated_delay) +
                                                             kLoadControl.outlier_ratio * *typical_s;
  };
  // Replay adds no standing delay, and a move would wait behind it.
  if (const float capacity = peer.report.run_queue.capacity;
      peer.weight == 0 && !peer.is_draining && capacity > 0 &&
      peer.report.demand > kLoadControl.outlier_ratio * capacity && !peer.is_silent()) {
    return true;
  }
  // A silent shard may be in a slow stage call. Its CallWatchdog must report the call first, or the stream would be
  // replayed without isolation and block a second node.
  if (peer.get_delay_s() <= to_seconds(kLoadControl.min_hop_timeout) ||
      (peer.is_silent() && peer.link.has_standing_delay() &&
       peer.link.get_standing_delay() <= 2 * kLoadControl.min_hop_timeout)) {
    return false;
  }
  if (peer.weight * kLoadControl.outlier_ratio < compute_alternative_median(peers, peer, &PeerLoad::weight)) {
    return exceeds_timeout(&PeerLoad::get_delay_s);
  }
  // A busy link has a long queue too, and a replay would only add to the load.
  const bool is_slow = peer.backlogged_rate * kLoadControl.outlier_ratio < compute_usual_link_rate(peers, peer) &&
                       peer.network_delay_s / kLoadControl.outlier_ratio > compute_usual_network_delay_s(peers, peer);
  return (is_slow || peer.silent_time > kLoadControl.min_hop_timeout) &&
         exceeds_timeout([](const PeerLoad& other) { return other.link.standing_delay_s; });
}

OverloadNotice compute_excess(PeerLoads peers, const PeerLoad& peer) {
  const double total_demand = compute_sum(peers, get_demand);
  const double demand = peer.report.demand;
  const double capacity = peer.report.run_queue.capacity;
  // Capacities fluctuate on shared machines, and matter only for a shard that is short of its own.
  const bool has_spare_capacity = !is_overloaded(peer) && peer.weight > 0 && peer.report.port_capacity == 0 &&
                                  demand < kLoadControl.planning_utilization * capacity;
  const double used_count = compute_sum(peers, [](const PeerLoad& other) { return other.weight > 0 ? 1 : 0; });
  const double share = std::max(peer.weight, has_spare_capacity ? 1 / used_count : 0) * total_demand;
  const bool has_queueing = is_overloaded(peer) || peer.report.port_capacity > 0 || peer.report.run_queue.capacity > 0;
  // In a large stage, the others stay within the tolerance even if one shard is nearly idle.
  const bool has_underused_peer = std::ranges::any_of(peers, [&](const PeerLoad* other) {
    return other->report.demand < other->weight * total_demand * (1 - kLoadControl.capacity_margin);
  });
  const double tolerance = is_overloaded(peer) && has_underused_peer ? 0
                           : is_overloaded(peer)                     ? kLoadControl.share_tolerance
                                                                     : kExcessTolerance;
  if (!has_queueing || demand <= share * (1 + tolerance)) {
    return {};
  }
  double max_stream_rate = 0;
  for (const PeerLoad* other : peers) {
    if (other != &peer) {
      max_stream_rate = std::max(max_stream_rate, other->weight * total_demand - other->report.heavy_demand);
    }
  }
  // Light streams can stay on a slow shard that has no queue, but the next burst of a heavy one would cause one.
  const bool is_unusable =
      peer.report.filler_speed < kMinUsableSpeed || (peer.weight == 0 && peer.report.heavy_demand > 0);
  const auto is_usual = [&](auto predicate) { return compute_alternative_median(peers, peer, predicate) > 0; };
  // A heavy stream lags while its shard's ports are full, whereas light ones are served first.
  const bool is_urgent =
      ((is_overloaded(peer) || is_unusable) && !is_usual(is_overloaded)) ||
      (peer.report.heavy_demand > 0 && is_short_of_capacity(peer) && !is_usual(is_short_of_capacity));
  return {.excess_fraction = static_cast<float>(1 - share / demand),
          .max_stream_fraction = static_cast<float>(max_stream_rate / demand),
          .is_urgent = is_urgent};
}

StageSummary summarize_pipeline(PeerLoads peers, size_t node_count, bool has_lost_node) {
  Peers used(peers.begin(), peers.end());
  std::erase_if(used, [](const PeerLoad* peer) { return peer->weight == 0; });
  const double typical_capacity =
      compute_median(used, [](const PeerLoad& peer) { return peer.report.run_queue.capacity; });
  std::map<NodeId, double> node_capacities;
  double total_capacity = 0;
  // These count all shards of a node. A subset has more shards of some nodes, which are no larger for that.
  double total_node_capacity = 0;
  double largest_capacity = 0;
  double slowness_loss = 0;
  double max_capacity = 0;
  std::map<NodeId, size_t> used_shard_counts;
  for (const PeerLoad* peer : used) {
    ++used_shard_counts[peer->shard.node];
    max_capacity = std::max<double>(max_capacity, peer->report.run_queue.capacity);
  }
  for (const PeerLoad* peer : used) {
    // A shard that reports no capacity is below the utilization at which it would measure one.
    const double capacity = peer->report.run_queue.capacity > 0
                                ? peer->report.run_queue.capacity
                                : std::max(typical_capacity, peer->report.demand / kLoadControl.min_utilization);
    total_capacity += capacity;
    const double full_speed_capacity = std::min(capacity / peer->report.filler_speed, std::max(capacity, max_capacity));
    const double factor = std::max(
        static_cast<double>(peer->node_shard_count) / static_cast<double>(used_shard_counts[peer->shard.node]), 1.0);
    total_node_capacity += factor * capacity;
    slowness_loss += factor * (full_speed_capacity - capacity);
    largest_capacity = std::max(largest_capacity, node_capacities[peer->shard.node] += factor * full_speed_capacity);
  }
  const double utilization = typical_capacity > 0 ? compute_sum(peers, get_demand) / total_capacity : 0;
  double survivor_utilization = utilization;
  if (utilization > 0 && !has_lost_node && used.size() == peers.size() && node_capacities.size() > 1) {
    const double visible_fraction =
        static_cast<double>(node_capacities.size()) / static_cast<double>(std::max(node_count, node_capacities.size()));
    // What slow nodes have lost is a part of the failure for which the headroom is meant.
    survivor_utilization /=
        1 - std::max(0.0, visible_fraction * largest_capacity - slowness_loss) / total_node_capacity;
  }
  // The peers' summaries are views of the same stages, so their median ignores a peer with slow ports.
  const auto combine = [&](double value, float StageSummary::*field) {
    std::vector<float> values;
    for (const PeerLoad* peer : used) {
      values.push_back(peer->report.downstream.*field);
    }
    return std::max(static_cast<float>(value), compute_lower_median(std::move(values)));
  };
  if (used.empty()) {
    return {};
  }
  std::vector<double> delays_s;
  for (const PeerLoad* peer : used) {
    delays_s.push_back(peer->link.standing_delay_s + peer->report.run_queue.standing_delay_s);
  }
  return {combine(utilization, &StageSummary::utilization),
          combine(survivor_utilization, &StageSummary::survivor_utilization),
          combine(compute_lower_median(std::move(delays_s)), &StageSummary::standing_delay_s)};
}

}  // namespace eagerpipe
