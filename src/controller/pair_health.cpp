#include "controller/pair_health.h"

#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// A heavy stream that fills a healthy link causes a shorter delay.
constexpr Duration kMinSlowLinkDelay = 200ms;
/// Standbys keep the partitions of such a link available meanwhile.
constexpr Duration kDeadLinkDelay = 15s;
constexpr Duration kLinkMemory = 5s;

}  // namespace

bool PairHealth::update(RoleView& view, const RoleDelays& delays, Duration now, Duration elapsed,
                        const ProbeStarter& start_probe) {
  std::erase_if(pairs_, [&](const auto& entry) {
    const auto& [nodes, pair] = entry;
    return view.nodes[nodes.first].state == NodeState::kRemoved ||
           view.nodes[nodes.second].state == NodeState::kRemoved ||
           (pair.state == PairState::kHealthy && pair.exclusion.is_expired(now));
  });
  const bool has_worse_pair = review_links(view, delays, now, elapsed);
  size_t eligible_count = 0;
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    eligible_count += view.is_eligible(node) ? 1 : 0;
  }
  isolated_nodes_.clear();
  std::map<NodeId, size_t> stalled_counts;
  for (auto& [nodes, pair] : pairs_) {
    if (pair.probe && *pair.probe &&
        std::exchange(pair.probe, nullptr)->value().bytes_per_s >= ProbeRequest::kMinBytesPerS) {
      pair.state = PairState::kHealthy;
    }
    if (pair.state == PairState::kHealthy) {
      continue;
    }
    view.slow_pairs[nodes] = pair.state;
    const bool is_blocking =
        pair.state == PairState::kStalled && view.is_eligible(nodes.first) && view.is_eligible(nodes.second);
    for (const NodeId node : {nodes.first, nodes.second}) {
      if (is_blocking && ++stalled_counts[node] + 1 == eligible_count) {
        isolated_nodes_.push_back(node);
      }
    }
  }
  for (const auto& [nodes, state] : view.slow_pairs) {
    Pair& pair = pairs_.at(nodes);
    // A node without another partner holds nothing, so its pairs must not wait out their exclusions.
    if (std::ranges::count(isolated_nodes_, nodes.first) + std::ranges::count(isolated_nodes_, nodes.second) > 0) {
      pair.exclusion.end_time = std::min(pair.exclusion.end_time, now);
    }
    if (pair.exclusion.is_probe_due(now)) {
      pair.exclusion.record_probe(now);
      pair.probe = start_probe(pair.primary, {{pair.follower}, 1, 0, delays.max_delay});
    }
  }
  return has_worse_pair;
}

bool PairHealth::review_links(const RoleView& view, const RoleDelays& delays, Duration now, Duration elapsed) {
  bool has_worse_pair = false;
  slow_primary_ = kNoNode;
  // In an overload, the links with the most demand wait for seconds, and a new backup would only add its backfill.
  const Duration overload_delay = view.has_standbys ? kDeadLinkDelay : delays.stall_delay;
  const Duration min_delay = view.is_overloaded ? overload_delay : delays.max_delay;
  for (const auto& [primary, follower, delay] : delays.links) {
    std::map<ShardId, LinkHistory>& links = links_[primary];
    std::erase_if(links, [&](const auto& entry) { return now > entry.second.report_time + kLinkMemory; });
    LinkHistory& link = links[follower];
    link.report_time = now;
    // A primary's few partitions are far above its share, so HolderHealth takes it for overloaded instead of slow.
    const bool has_few_links = links.size() <= 2;
    const bool is_slow = delay > min_delay && delays.shards.at(follower) <= delays.max_delay &&
                         (has_few_links || delays.shards.at(primary) <= delays.max_delay);
    link.evidence.record_delay(is_slow ? std::max<Duration>(delay - kMinSlowLinkDelay, 1ms) : 0s, elapsed);
    link.slow_end_time = link.evidence.is_lasting() ? now + kLinkMemory : link.slow_end_time;
    if (has_few_links && link.evidence.is_lasting() && delay > kMinSlowLinkDelay &&
        links.begin()->first.node != links.rbegin()->first.node &&
        std::ranges::all_of(links, [&](const auto& entry) { return now < entry.second.slow_end_time; }) &&
        slow_primary_ == kNoNode && !std::exchange(link.has_blamed_primary, true)) {
      slow_primary_ = primary.node;
      continue;
    }
    if (!link.evidence.is_sufficient() || delays.shards.at(primary) > delays.max_delay) {
      continue;
    }
    Pair& pair = pairs_[std::minmax(primary.node, follower.node)];
    if (const PairState state = delay >= kStalledLinkDelay ? PairState::kStalled : PairState::kSlow;
        state > pair.state) {
      spdlog::info("node {} delays the replication of node {} by {} ms, so they are separated",
                   view.nodes[follower.node].name, view.nodes[primary.node].name, delay / 1ms);
      pair = {primary, follower.node, state, pair.exclusion};
      pair.exclusion.record_fault(now);
      has_worse_pair = true;
    }
  }
  return has_worse_pair;
}

std::vector<NodePair> PairHealth::list_slow_pairs() const {
  std::vector<NodePair> slow_pairs;
  for (const auto& [nodes, pair] : pairs_) {
    if (pair.state != PairState::kHealthy) {
      slow_pairs.push_back(nodes);
    }
  }
  return slow_pairs;
}

}  // namespace eagerpipe
