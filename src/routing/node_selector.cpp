#include "routing/node_selector.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/median.h"
#include "routing/imbalance_detector.h"

namespace eagerpipe {
namespace {

/// Each link costs load reports, acknowledgments and keepalives, and fewer links share more writes (journal/scale.md).
constexpr size_t kMaxCandidateCount = 5;
/// A subset balances less well, so it must save many links.
constexpr size_t kMaxFullMeshCount = 16;
constexpr Duration kUpdateInterval = 100ms;
/// A shard may take a stream while its load, or for a new stream its count, stays within this factor of the mean.
constexpr double kLoadBound = 1.02;
constexpr double kCountBound = 1.05;
/// Below this load, balance gains nothing.
constexpr double kMinShedLoad = 0.08;
/// A delay up to this multiple of the median link's is due to the producer or the whole stage, not to one shard.
constexpr int kTypicalDelayRatio = 2;
/// A link is congested while its delay exceeds both this and a multiple of the median link's.
constexpr Duration kMinCongestedDelay = 20ms;
constexpr int kCongestedDelayRatio = 3;
/// A link whose delay averages more than this above the median is still slower, so more load would only congest it
/// again.
constexpr Duration kNegligibleDelay = 1ms;
/// Per update, a congestion factor doubles in 1.5 s and halves in a minute.
constexpr double kCongestionGrowth = 1.05;
constexpr double kCongestionDecay = 0.9988;
constexpr double kMaxCongestionFactor = 16;
/// A planned move waits for the stream's queued input, which takes too long at a shard that is this many times slower
/// than those of other nodes, in its link's delay and rate, or in its cost per byte.
constexpr int kSlowDelayRatio = 5;
constexpr int kSlowRateRatio = 3;
constexpr int kSlowCostRatio = 3;
/// One stream's credit window can keep the delay near the first. Below the second, kMinSlowTime grows in proportion.
constexpr Duration kMinSlowDelay = 100ms;
constexpr Duration kSevereSlowDelay = 500ms;
/// A burst or a preemption is shorter.
constexpr Duration kMinSlowTime = 1s;
/// A slow start is this many times faster while the other nodes are overloaded.
constexpr int kOverloadRampSpeed = 4;
/// From this load on, the survivors of a failure take no new streams.
constexpr double kMaxSurvivorLoad = 0.97;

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

/// Removes the elements that satisfy `predicate`, unless all do.
template <class T, class Predicate>
void avoid_if(std::vector<T>& elements, Predicate predicate) {
  if (!std::ranges::all_of(elements, predicate)) {
    std::erase_if(elements, predicate);
  }
}

/// The mean of `loads` with outliers capped, so that the queue at one faulty node is no overload of the whole stage.
double compute_stage_load(const std::vector<double>& loads) {
  const double max_load = std::max(1.0, 2 * compute_lower_median(loads));
  double total_load = 0;
  for (const double load : loads) {
    total_load += std::min(load, max_load);
  }
  return total_load / static_cast<double>(loads.size());
}

}  // namespace

double get_queueing_penalty(Duration queue_delay) {
  return std::clamp(to_seconds(queue_delay - 30ms) / 0.3, 0.0, 1.5);
}

RouteReset make_hop_lost_reset(const ClusterMap& map, ShardId hop) {
  return {.cause = RouteReset::Cause::kHopLost,
          .suspect = hop,
          .message = "the link to node " + map.nodes[hop.node].name + " was lost"};
}

NodeSelector::NodeSelector(const ShardContext& context, const RoutingSettings& settings, size_t stage_index,
                           std::function<void()> on_available, std::function<void(const RouteReset&)> on_slow)
    : context_(context),
      settings_(settings),
      stage_index_(stage_index),
      on_slow_(std::move(on_slow)),
      links_(context, Service::kRoute, std::move(on_available),
             [this](ShardId shard, MessageType /*type*/, ByteView body) { handle_report(shard, body); }),
      map_subscription_(context.map, [this] { update_candidates(); }),
      timer_(context.loop, [this] { update_loads(); }) {
  update_candidates();
  timer_.start_periodic(kUpdateInterval);
}

void NodeSelector::update_candidates() {
  detect_lost_shards();
  const ClusterMap& map = context_.map.get();
  std::vector<ShardId> shards = list_shards(map, map.pipelines.back().stages[stage_index_].role);
  if (shards.size() > kMaxFullMeshCount) {
    // The producers' windows start at even distances, so each shard has about as many producers as any other.
    const std::vector<ShardId> producers = list_shards(map, map.nodes[context_.id.node].role);
    const auto rank = static_cast<size_t>(std::ranges::find(producers, context_.id) - producers.begin());
    const size_t producer_count = std::max(producers.size(), rank + 1);
    const size_t window_count = std::clamp(4 * shards.size() / producer_count, kMaxCandidateCount, shards.size());
    std::ranges::rotate(shards, shards.begin() + rank * shards.size() / producer_count);
    shards.resize(window_count);
  }
  const auto may_return = [&](ShardId shard) {
    const NodeInfo& node = map.nodes[shard.node];
    return node.is_running() ? std::ranges::count(shards, shard) > 0 : node.state != NodeState::kRemoved;
  };
  if (std::ranges::none_of(slow_start_.get_shards(), may_return)) {
    slow_start_ = {};
  }
  std::vector<Candidate> candidates;
  for (const ShardId shard : shards) {
    const auto previous = std::ranges::find(candidates_, shard, &Candidate::shard);
    candidates.push_back(previous == candidates_.end() ? Candidate{.shard = shard} : *previous);
    candidates.back().incarnation = map.nodes[shard.node].incarnation;
    candidates.back().is_draining = map.nodes[shard.node].state == NodeState::kDraining;
    links_.request_link(shard);
  }
  candidates_ = std::move(candidates);
}

void NodeSelector::handle_report(ShardId shard, ByteView body) {
  if (const auto candidate = std::ranges::find(candidates_, shard, &Candidate::shard); candidate != candidates_.end()) {
    candidate->report = decode<LoadReport>(body);
    candidate->assigned_count = 0;
  }
}

std::vector<NodeSelector::Option> NodeSelector::get_options() {
  std::vector<Option> options;
  for (Candidate& candidate : candidates_) {
    if (Link* link = links_.request_link(candidate.shard)) {
      const Duration queue_delay = link->get_queue_delay();
      const double weight = slow_start_.get_weight(candidate.shard);
      const double load = (candidate.report.load + candidate.assigned_load) * candidate.congestion_factor / weight;
      options.push_back({&candidate, link, queue_delay,
                         load + get_queueing_penalty(queue_delay - kTypicalDelayRatio * median_delay_), weight});
    }
  }
  avoid_if(options, [](const Option& option) { return option.candidate->is_draining; });
  return options;
}

void NodeSelector::update_loads() {
  for (Candidate& candidate : candidates_) {
    candidate.assigned_load *= LoadReport::kDecayPerInterval;
  }
  detect_lost_shards();
  std::vector<Option> options = get_options();
  is_pipeline_full_ = !options.empty() && std::ranges::none_of(options, &Option::has_room_for_state);
  if (options.empty()) {
    pipeline_load_ = 0;
    return;
  }
  for (const Option& option : options) {
    option.candidate->link_monitor.sample_link(*option.link, kUpdateInterval);
  }
  advance_slow_start(options);
  avoid_if(options, [&](const Option& option) { return slow_start_.is_excluded(option.candidate->shard); });
  update_pipeline_load(options);
  if (settings_.node_policy != RoutingSettings::NodePolicy::kStaticHash) {
    update_congestion_factors(options);
    notify_overloaded_shards(options);
    detect_slow_shards(options);
  }
}

void NodeSelector::update_pipeline_load(const std::vector<Option>& options) {
  std::vector<double> loads;
  std::vector<double> downstream_loads;
  for (const Option& option : options) {
    const Candidate& candidate = *option.candidate;
    loads.push_back(candidate.report.load + candidate.assigned_load + get_queueing_penalty(option.queue_delay));
    downstream_loads.push_back(candidate.report.downstream_load);
  }
  double load = compute_stage_load(loads);
  if (load < kMaxSurvivorLoad) {
    // Admission kept headroom for this failure. The failed shards count as idle, so that it does not demand it twice.
    const auto failed_count = std::ranges::count_if(slow_start_.get_shards(), [&](ShardId shard) {
      return std::ranges::none_of(options, [&](const Option& option) { return option.candidate->shard == shard; });
    });
    load *= static_cast<double>(options.size()) / static_cast<double>(options.size() + failed_count);
  }
  // These are views of the same stages. A shard with slow ports sees a queue at every next hop, and a mean would add
  // its error once per stage.
  pipeline_load_ = std::max(load, compute_lower_median(std::move(downstream_loads)));
}

void NodeSelector::detect_lost_shards() {
  bool has_link = false;
  for (Candidate& candidate : candidates_) {
    const bool is_connected = links_.request_link(candidate.shard) != nullptr;
    if (std::exchange(candidate.was_connected, is_connected) && !is_connected && !candidate.is_draining) {
      slow_start_.record_failure(candidate.shard, candidate.incarnation);
    }
    has_link |= is_connected;
  }
  if (!has_link) {
    // The fault is probably this producer's.
    slow_start_ = {};
  }
}

void NodeSelector::advance_slow_start(const std::vector<Option>& options) {
  const auto is_restricted = [&](const Option& option) { return slow_start_.contains(option.candidate->shard); };
  const auto restricted = std::ranges::find_if(options, is_restricted);
  if (restricted == options.end()) {
    return;
  }
  const bool has_spare_capacity = std::ranges::any_of(options, [&](const Option& option) {
    return !is_restricted(option) && option.candidate->report.load + get_queueing_penalty(option.queue_delay) < 1;
  });
  // A node whose ports are still slow keeps the share that they carry. A larger one would stall healthy streams.
  const bool is_paused =
      !slow_start_.is_excluded(restricted->candidate->shard) && has_slower_ports(*restricted, options);
  const int speed = has_spare_capacity ? (is_paused ? 0 : 1) : kOverloadRampSpeed;
  slow_start_.advance(kUpdateInterval * speed, restricted->candidate->incarnation);
}

bool NodeSelector::has_slower_ports(const Option& restricted, const std::vector<Option>& options) {
  std::vector<Duration> peer_delays;
  for (const Option& peer : options) {
    if (peer.candidate->shard.node != restricted.candidate->shard.node) {
      peer_delays.push_back(peer.candidate->link_monitor.get_port_delay());
    }
  }
  return !peer_delays.empty() &&
         restricted.candidate->link_monitor.get_port_delay() >
             kTypicalDelayRatio * compute_lower_median(std::move(peer_delays)) + kNegligibleDelay;
}

void NodeSelector::detect_slow_shards(const std::vector<Option>& options) {
  for (const Option& option : options) {
    Candidate& candidate = *option.candidate;
    const double severity =
        candidate.report.load > 1 ? 1 : std::min(1.0, to_seconds(option.queue_delay) / to_seconds(kSevereSlowDelay));
    candidate.slow_time += is_slow(option, options) ? from_seconds(severity * to_seconds(kUpdateInterval))
                                                    : -std::min(candidate.slow_time, kUpdateInterval);
    if (candidate.slow_time >= kMinSlowTime) {
      spdlog::warn("rerouting the streams of slow shard {} of node {}: its load is {:.2f}, and its link's delay {} ms",
                   candidate.shard.index, context_.map.get().nodes[candidate.shard.node].name, candidate.report.load,
                   option.queue_delay / 1ms);
      candidate.slow_time = {};
      candidate.was_slow = true;
      slow_start_.record_failure(candidate.shard, candidate.incarnation);
      on_slow_({.cause = RouteReset::Cause::kHopSlow,
                .suspect = candidate.shard,
                .message =
                    "node " + context_.map.get().nodes[candidate.shard.node].name + " is far slower than the others"});
    }
  }
}

bool NodeSelector::is_slow(const Option& option, const std::vector<Option>& options) const {
  const LoadReport& report = option.candidate->report;
  if (option.queue_delay <= kMinSlowDelay && report.load <= 1) {
    return false;
  }
  const bool may_link_be_slow = !has_usual_rate(*option.candidate);
  size_t peer_count = 0;
  size_t faster_count = 0;
  for (const Option& peer : options) {
    // A peer in its slow start has too little load to compare with.
    if (peer.candidate->shard.node != option.candidate->shard.node && peer.weight == 1) {
      const float peer_cost = peer.candidate->report.load_per_byte_rate;
      const bool has_faster_link =
          may_link_be_slow && option.queue_delay > std::max(kMinSlowDelay, kSlowDelayRatio * peer.queue_delay);
      const bool has_faster_stage =
          report.load > 1 && peer_cost > 0 && report.load_per_byte_rate > kSlowCostRatio * peer_cost;
      ++peer_count;
      faster_count += has_faster_link || has_faster_stage ? 1 : 0;
    }
  }
  return 2 * faster_count > peer_count;
}

bool NodeSelector::has_usual_rate(const Candidate& candidate) const {
  double peak_rate = 0;
  bool has_tested_peer = false;
  for (const Candidate& other : candidates_) {
    peak_rate = std::max(peak_rate, other.link_monitor.get_peak_rate());
    has_tested_peer |= other.was_slow && other.shard.node != candidate.shard.node;
  }
  // An idle link shows no rate, so it takes one reroute to tell a slow node from a slow stage.
  return has_tested_peer && kSlowRateRatio * candidate.link_monitor.get_drain_rate() > peak_rate;
}

double NodeSelector::compute_mean_load(const std::vector<Option>& options) {
  double total_load = 0;
  double total_weight = 0;
  for (const Option& option : options) {
    total_load += option.load * option.weight;
    total_weight += option.weight;
  }
  return total_weight > 0 ? total_load / total_weight : 0;
}

void NodeSelector::update_congestion_factors(const std::vector<Option>& options) {
  std::vector<Duration> delays(options.size());
  std::ranges::transform(options, delays.begin(), &Option::queue_delay);
  median_delay_ = compute_lower_median(std::move(delays));
  const Duration max_delay = std::max(kMinCongestedDelay, median_delay_ * kCongestedDelayRatio);
  double mean_load = 0;
  for (const Option& option : options) {
    mean_load += option.candidate->report.load / static_cast<double>(options.size());
  }
  for (const Option& option : options) {
    Candidate& candidate = *option.candidate;
    // A queue at a shard that has more than its share, as while a stream catches up, says nothing about its ports.
    const bool is_congested = option.queue_delay > max_delay && candidate.report.load <= mean_load * kLoadBound;
    candidate.congested_share += ((is_congested ? 1 : 0) - candidate.congested_share) / 4;
    candidate.excess_delay += (option.queue_delay - median_delay_ - candidate.excess_delay) / 32;
    if (candidate.congested_share > 0.5) {
      candidate.congestion_factor = std::min(candidate.congestion_factor * kCongestionGrowth, kMaxCongestionFactor);
    } else if (candidate.excess_delay <= kNegligibleDelay) {
      candidate.congestion_factor = std::max(candidate.congestion_factor * kCongestionDecay, 1.0);
    }
  }
}

void NodeSelector::notify_overloaded_shards(const std::vector<Option>& options) {
  const double mean_load = compute_mean_load(options);
  const bool has_underloaded_shard = std::ranges::any_of(options, [&](const Option& option) {
    return option.load < mean_load * ImbalanceDetector::kUnderloadFactor && option.has_room_for_state();
  });
  const float tolerance = has_underloaded_shard ? 0 : ImbalanceDetector::kTolerance;
  for (const Option& option : options) {
    if (option.load > mean_load * (1 + tolerance) && option.load >= kMinShedLoad) {
      option.link->send(OverloadNotice{static_cast<float>(option.load), static_cast<float>(mean_load), tolerance});
    }
  }
}

std::optional<NodeSelector::Choice> NodeSelector::choose_shard(const RouteOpen& route) {
  std::vector<Option> options = get_options();
  if (options.empty()) {
    return std::nullopt;
  }
  avoid_if(options,
           [&](const Option& option) { return std::ranges::count(route.suspects, option.candidate->shard) > 0; });
  avoid_if(options, [&](const Option& option) { return slow_start_.is_excluded(option.candidate->shard); });
  const double mean_load = compute_mean_load(options);
  avoid_if(options, [&](const Option& option) { return option.is_share_too_small(route.byte_rate, mean_load); });
  const auto previous = std::ranges::find_if(
      options, [&](const Option& option) { return option.candidate->shard == route.hops[stage_index_]; });
  if (previous != options.end()) {
    return Choice{previous->candidate->shard, previous->link};
  }
  avoid_if(options, [](const Option& option) { return !option.has_room_for_state(); });
  const Option& option = choose_option(options, route);
  option.candidate->assigned_load += route.byte_rate * option.candidate->report.load_per_byte_rate;
  ++option.candidate->assigned_count;
  return Choice{option.candidate->shard, option.link};
}

bool NodeSelector::has_move_target(ShardId source, double byte_rate) {
  const std::vector<Option> options = get_options();
  const double mean_load = compute_mean_load(options);
  const auto is_source = [&](const Option& option) { return option.candidate->shard == source; };
  const auto is_target = [&](const Option& option) {
    const bool is_healthy = option.weight == 1 && option.candidate->slow_time == 0s;
    return !is_source(option) && !slow_start_.is_excluded(option.candidate->shard) &&
           (is_healthy || (option.load < mean_load && !option.is_share_too_small(byte_rate, mean_load)));
  };
  // A source that is no option is draining, or belongs to a later stage.
  return std::ranges::none_of(options, is_source) || std::ranges::any_of(options, is_target);
}

const NodeSelector::Option& NodeSelector::choose_option(std::vector<Option>& options, const RouteOpen& route) const {
  std::ranges::sort(options, {}, [&](const Option& option) {
    return hash_to_unit_interval(route.stream_id, option.candidate->shard.to_number());
  });
  if (settings_.node_policy == RoutingSettings::NodePolicy::kStaticHash) {
    return options.front();
  }
  const auto get_count = [](const Option& option) {
    return option.candidate->report.stream_count + option.candidate->assigned_count;
  };
  const double mean_load = compute_mean_load(options);
  double total_count = 0;
  double total_weight = 0;
  double mean_load_per_byte_rate = 0;
  const auto option_count = static_cast<double>(options.size());
  for (const Option& option : options) {
    total_count += get_count(option);
    total_weight += option.weight;
    mean_load_per_byte_rate += option.candidate->report.load_per_byte_rate / option_count;
  }
  for (const Option& option : options) {
    // A shard that has had no input does not know its speed.
    if (option.candidate->report.load_per_byte_rate == 0) {
      option.candidate->report.load_per_byte_rate = static_cast<float>(mean_load_per_byte_rate);
    }
  }
  if (settings_.node_policy == RoutingSettings::NodePolicy::kTwoChoices) {
    options.resize(std::min<size_t>(options.size(), 2));
  } else {
    // The load of a new stream is unknown, and the reported loads lag, so new streams are spread by count.
    const auto within_bound = std::ranges::find_if(options, [&](const Option& option) {
      return route.byte_rate == 0
                 ? get_count(option) <= total_count * option.weight / total_weight * kCountBound &&
                       option.load <= mean_load * 1.25 + 0.05
                 : option.load + route.byte_rate * option.get_load_per_byte_rate() <= mean_load * kLoadBound;
    });
    if (within_bound != options.end()) {
      return *within_bound;
    }
  }
  return *std::ranges::min_element(options, {}, &Option::load);
}

}  // namespace eagerpipe
