#include "controller/holder_delays.h"

#include <array>

namespace eagerpipe {
namespace {

/// The shortest delay of a shard's links in one direction, by peer node.
using LinkDelays = std::map<NodeId, Duration>;

void add_link(LinkDelays& links, NodeId peer, Duration delay) {
  Duration& entry = links.try_emplace(peer, delay).first->second;
  entry = std::min(entry, delay);
}

/// The lower quartile, which several slow peers do not raise. With a single peer, either end can cause the delay.
Duration compute_common_delay(const LinkDelays& links) {
  std::vector<Duration> delays(links.size());
  std::ranges::transform(links, delays.begin(), &LinkDelays::value_type::second);
  std::ranges::sort(delays);
  return delays.size() > 1 ? delays[(delays.size() - 1) / 4] : Duration::zero();
}

}  // namespace

Duration DelayAttributor::compute_primary_delay(ShardId primary, const LinkDelays& links, double decay) {
  LinkDelays& peaks = peak_link_delays_[primary];
  for (auto& [peer, peak] : peaks) {
    peak = from_seconds(to_seconds(peak) * decay);
  }
  std::erase_if(peaks, [](const auto& entry) { return entry.second < kLoadControl.target_delay; });
  Duration max_delay{};
  for (const auto& [peer, delay] : links) {
    peaks[peer] = std::max(peaks[peer], delay);
    max_delay = std::max(max_delay, delay);
  }
  return peaks.size() > 2 ? compute_common_delay(links) : std::min(max_delay, compute_common_delay(peaks));
}

HolderDelays DelayAttributor::attribute_delays(const RoleView& view, Duration elapsed) {
  const double decay = 1 - to_seconds(elapsed) / to_seconds(kLoadControl.smoothing_time);
  HolderDelays delays;
  std::map<ShardId, std::array<LinkDelays, 2>> links_by_shard;
  view.visit_reports([&](ShardId shard, const LogReport& report) {
    const NodeObservation& observation = view.observations[shard.node];
    if (observation.is_impaired) {
      return;
    }
    delays.shards[shard] = std::max(report.write_delay, observation.heartbeat_delay);
    for (const auto& [follower, incarnation, delay] : report.follower_delays) {
      // A follower that lacks the map refuses links, which is no fault.
      if (follower.node < view.nodes.size() && view.is_healthy({follower, incarnation}) && observation.is_confirmed &&
          view.observations[follower.node].is_confirmed) {
        Duration& pair_delay = delays.pairs[std::minmax(shard.node, follower.node)];
        pair_delay = std::max(pair_delay, delay);
        add_link(links_by_shard[shard][0], follower.node, delay);
        add_link(links_by_shard[follower][1], shard.node, delay);
      }
    }
  });
  std::vector<Duration> shard_delays;
  for (auto& [shard, delay] : delays.shards) {
    const auto& [outgoing, incoming] = links_by_shard[shard];
    delay = std::max({delay, compute_primary_delay(shard, outgoing, decay), compute_common_delay(incoming)});
    // An idle shard has no delay, but would have that of its last write.
    shard_delays.push_back(std::max(delay, view.get_report(shard).last_write_duration));
  }
  // The lower quartile stays that of a healthy shard even if most shards are slow.
  std::ranges::sort(shard_delays);
  delays.usual_delay = std::max(from_seconds(to_seconds(usual_delay_) * decay),
                                shard_delays.empty() ? Duration::zero() : shard_delays[shard_delays.size() / 4]);
  usual_delay_ = std::min(delays.usual_delay, kLoadControl.min_hop_timeout);
  delays.max_delay =
      std::max(kLoadControl.target_delay, from_seconds(kLoadControl.outlier_ratio * to_seconds(delays.usual_delay)));
  delays.stall_delay = kLoadControl.holder_stall_delay + delays.max_delay - kLoadControl.target_delay;
  return delays;
}

}  // namespace eagerpipe
