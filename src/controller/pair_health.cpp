#include "controller/pair_health.h"

#include "controller/layout.h"

namespace eagerpipe {
namespace {

/// The sum and the maximum of the recent loads of the partitions that use `link`.
std::pair<double, double> compute_link_load(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                            const RoleDelays::Link& link) {
  double sum = 0;
  double maximum = 0;
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (partitions[id].get_primary() == link.primary && partitions[id].lists_copy(link.follower)) {
      sum += view.load->get_recent(id);
      maximum = std::max(maximum, view.load->get_recent(id));
    }
  }
  return {sum, maximum};
}

/// The next few eligible nodes that are not an end of `link`.
std::vector<NodeId> list_third_nodes(const RoleView& view, const RoleDelays::Link& link) {
  std::vector<NodeId> nodes;
  for (size_t offset = 1; offset < view.nodes.size() && nodes.size() < 2 * Layout::kFollowerDistance; ++offset) {
    const NodeId node = (link.primary.node + offset) % view.nodes.size();
    if (node != link.follower.node && view.is_eligible(node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace

std::optional<PairHealth::SlowEnd> PairHealth::update(RoleView& view, const std::vector<PartitionInfo>& partitions,
                                                      const RoleDelays& delays, Duration now, Duration elapsed,
                                                      const ProbeStarter& start_probe) {
  const double decay = 1 - to_seconds(elapsed) / to_seconds(kLoadControl.estimate_lifetime);
  peak_partition_bytes_per_s_ = std::max(decay * peak_partition_bytes_per_s_, view.load->partition_bytes_per_s);
  const std::optional<SlowEnd> slow_end = finish_examination(delays, now);
  review_pairs(view, delays, now, start_probe);
  if (const RoleDelays::Link* link = update_evidence(view, delays, elapsed);
      link != nullptr && !examination_ && now >= next_examination_time_) {
    start_examination(view, partitions, delays, *link, now, start_probe);
  }
  return slow_end;
}

const RoleDelays::Link* PairHealth::update_evidence(const RoleView& view, const RoleDelays& delays, Duration elapsed) {
  const RoleDelays::Link* slowest = nullptr;
  std::map<LinkId, DelayEvidence> evidence_by_link;
  for (const RoleDelays::Link& link : delays.links) {
    if (view.get_pair_state(link.primary.node, link.follower.node) != PairState::kHealthy) {
      continue;
    }
    const LinkId id{link.primary, link.follower};
    DelayEvidence& evidence = evidence_by_link[id] = evidence_[id];
    // An overloaded role has no room for filler, which would then prolong the delay that it examines.
    const bool is_slow = link.delay > (view.is_overloaded ? delays.stall_delay : delays.max_delay);
    evidence.record_delay(is_slow ? link.delay - delays.max_delay : 0s, is_slow && has_late_streams(view, link.primary),
                          elapsed);
    if (evidence.is_sufficient() && (slowest == nullptr || link.delay > slowest->delay)) {
      slowest = &link;
    }
  }
  evidence_ = std::move(evidence_by_link);
  return slowest;
}

void PairHealth::start_examination(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                   const RoleDelays& delays, const RoleDelays::Link& link, Duration now,
                                   const ProbeStarter& start_probe) {
  evidence_.at({link.primary, link.follower}).await_remedy();
  const auto [load, max_partition_load] = compute_link_load(view, partitions, link);
  const bool is_explained =
      std::max(delays.shards.at(link.primary).delay, delays.shards.at(link.follower).delay) > delays.max_delay;
  // A shard cannot shed a part of one heavy partition, so only a probe tells whether another shard would do better.
  const bool is_heavy = 2 * max_partition_load * view.sum_weights() >= static_cast<double>(partitions.size());
  const std::vector<NodeId> peers = list_third_nodes(view, link);
  // The backfill of a planned move takes the primary's spare capacity, so each move would seem to call for another.
  const bool is_backfilling =
      link.delay < kLoadControl.ejection_time && std::ranges::any_of(partitions, [&](const PartitionInfo& partition) {
        return is_moving(partition) && partition.get_primary() == link.primary;
      });
  if ((is_explained && !is_heavy) || is_backfilling || peers.empty()) {
    return;
  }
  retry_delay_ = now > next_examination_time_ + kLoadControl.min_holder_exclusion ? 0s : retry_delay_;
  retry_delay_ = std::clamp(2 * retry_delay_, kLoadControl.ejection_time, kLoadControl.min_holder_exclusion / 2);
  next_examination_time_ = now + retry_delay_;
  // A primary sends each byte twice.
  const double required_bytes_per_s = 2 * load * peak_partition_bytes_per_s_;
  const ProbeRequest request{peers, static_cast<uint32_t>((peers.size() + 1) / 2), required_bytes_per_s,
                             delays.max_delay};
  examination_ = {link,
                  request.get_required_bytes_per_s(),
                  now + kLoadControl.min_holder_exclusion / 2,
                  {start_probe(link.primary, request), start_probe(link.follower, request)}};
}

std::optional<PairHealth::SlowEnd> PairHealth::finish_examination(const RoleDelays& delays, Duration now) {
  if (examination_ && now >= examination_->deadline) {
    examination_.reset();
  }
  if (!examination_ || !*examination_->probes[0] || !*examination_->probes[1]) {
    return std::nullopt;
  }
  const auto [link, required_bytes_per_s, deadline, probes] = *std::exchange(examination_, std::nullopt);
  const SlowEnd primary{link.primary, probes[0]->value().bytes_per_s / required_bytes_per_s};
  const SlowEnd follower{link.follower, probes[1]->value().bytes_per_s / required_bytes_per_s};
  const auto [slower, faster] = std::ranges::minmax(primary, follower, {}, &SlowEnd::achieved_fraction);
  // An end that is merely near its limit does not explain a link that has stalled.
  const bool is_stalled = link.delay >= kLoadControl.ejection_time;
  const double min_fraction = is_stalled ? kLoadControl.min_holder_weight : 1;
  if (slower.achieved_fraction < min_fraction) {
    // If both ends are at their limit, no move helps.
    const bool is_distinct =
        faster.achieved_fraction >= min_fraction && slower.achieved_fraction < kLoadControl.holder_utilization;
    retry_delay_ = is_distinct ? 0s : retry_delay_;
    return is_distinct ? std::optional(slower) : std::nullopt;
  }
  // A delay that has ended meanwhile was that of a burst.
  if (std::ranges::none_of(delays.links, [&, &link = link](const RoleDelays::Link& other) {
        return other.primary == link.primary && other.follower == link.follower && other.delay > delays.max_delay;
      })) {
    return std::nullopt;
  }
  retry_delay_ = 0s;
  next_examination_time_ = now;
  Pair& pair = pairs_[std::minmax(link.primary.node, link.follower.node)];
  pair = {link.primary, link.follower.node, required_bytes_per_s / 2,
          is_stalled ? PairState::kStalled : PairState::kSlow, pair.exclusion};
  pair.exclusion.record_fault(now);
  return std::nullopt;
}

void PairHealth::review_pairs(RoleView& view, const RoleDelays& delays, Duration now, const ProbeStarter& start_probe) {
  std::erase_if(pairs_, [&](const auto& entry) {
    const auto& [nodes, pair] = entry;
    return view.nodes[nodes.first].state == NodeState::kRemoved ||
           view.nodes[nodes.second].state == NodeState::kRemoved ||
           (pair.state == PairState::kHealthy && pair.exclusion.is_expired(now));
  });
  for (const RoleDelays::Link& link : delays.links) {
    const auto pair = pairs_.find(std::minmax(link.primary.node, link.follower.node));
    if (pair != pairs_.end() && pair->second.state == PairState::kSlow && link.delay >= delays.stall_delay) {
      pair->second.state = PairState::kStalled;
    }
  }
  for (auto& [nodes, pair] : pairs_) {
    const ProbeRequest request{
        {pair.follower}, 1, pair.required_bytes_per_s / kLoadControl.holder_utilization, delays.max_delay};
    if (pair.probe && *pair.probe) {
      const bool has_passed =
          std::exchange(pair.probe, nullptr)->value().bytes_per_s >= request.get_required_bytes_per_s();
      pair.state = has_passed ? PairState::kHealthy : pair.state;
    }
    if (pair.state == PairState::kHealthy) {
      continue;
    }
    // The role stalls without its last pair, so that one must not wait out its exclusion.
    const bool is_last_pair = view.is_eligible(nodes.first) && view.is_eligible(nodes.second) &&
                              list_third_nodes(view, {pair.primary, {pair.follower, 0}}).empty();
    pair.exclusion.end_time = is_last_pair ? std::min(pair.exclusion.end_time, now) : pair.exclusion.end_time;
    if (pair.exclusion.is_probe_due(now)) {
      pair.exclusion.record_probe(now);
      pair.probe = start_probe(pair.primary, request);
    }
    view.slow_pairs[nodes] = pair.state;
  }
}

}  // namespace eagerpipe
