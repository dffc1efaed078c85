#include "controller/role_delays.h"

#include <algorithm>
#include <array>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

constexpr Duration kMinSlowTime = 1s;
/// Moves delay a shard's streams about as much as 0.5 s of delay for a second, or 50 ms for ten seconds.
constexpr double kRemedyCost = 0.5;
/// The time constant with which the accumulated cost decays.
constexpr Duration kCostLifetime = 45s;

/// The delays of one shard's links in one direction.
class LinkDelays {
 public:
  void add(NodeId peer, Duration delay) {
    const auto [entry, is_new] = delays_.try_emplace(peer, delay);
    entry->second = std::min(entry->second, delay);
  }

  /// The lower quartile, which several slow peers do not raise. With a single peer node, either end can cause the
  /// delay.
  Duration compute_common_delay() const {
    std::vector<Duration> delays(delays_.size());
    std::ranges::transform(delays_, delays.begin(), [](const auto& entry) { return entry.second; });
    std::ranges::sort(delays);
    return delays.size() > 1 ? delays[(delays.size() - 1) / 4] : Duration::zero();
  }

 private:
  std::map<NodeId, Duration> delays_;
};

}  // namespace

RoleDelays attribute_delays(const RoleView& view, Duration min_usual_delay) {
  RoleDelays delays;
  std::map<ShardId, std::array<LinkDelays, 2>> links_by_shard;
  view.visit_reports([&](ShardId shard, const LogReport& report) {
    const NodeObservation& observation = view.observations[shard.node];
    if (observation.is_impaired) {
      return;
    }
    delays.shards[shard] = std::max(report.write_delay, observation.heartbeat_delay);
    for (const FollowerDelay& follower : report.follower_delays) {
      // A follower that lacks the map refuses links, which is no fault.
      if (follower.shard.node < view.nodes.size() && view.is_healthy({follower.shard, follower.incarnation}) &&
          observation.is_confirmed && view.observations[follower.shard.node].is_confirmed &&
          follower.shard.index < view.observations[follower.shard.node].reports.size()) {
        delays.links.push_back({shard, follower.shard, std::max(follower.delay, report.write_delay)});
        links_by_shard[shard][0].add(follower.shard.node, follower.delay);
        links_by_shard[follower.shard][1].add(shard.node, follower.delay);
      }
    }
  });
  std::vector<Duration> shard_delays;
  for (auto& [shard, delay] : delays.shards) {
    for (const LinkDelays& direction : links_by_shard[shard]) {
      delay = std::max(delay, direction.compute_common_delay());
    }
    // An idle shard has no delay, but would have that of its last write.
    const LogReport& report = view.observations[shard.node].reports[shard.index];
    shard_delays.push_back(std::max(delay, report.last_write_duration));
  }
  // The lower quartile stays that of a healthy shard even if most shards are slow.
  std::ranges::sort(shard_delays);
  delays.usual_delay =
      std::max(min_usual_delay, shard_delays.empty() ? Duration::zero() : shard_delays[shard_delays.size() / 4]);
  delays.max_delay =
      std::max(kLoadControl.target_delay, from_seconds(kLoadControl.outlier_ratio * to_seconds(delays.usual_delay)));
  delays.stall_delay = kLoadControl.holder_stall_delay + delays.max_delay - kLoadControl.target_delay;
  return delays;
}

void DelayEvidence::record_delay(Duration excess_delay, Duration elapsed) {
  const bool is_slow = excess_delay > 0s;
  slow_time_ = std::clamp<Duration>(slow_time_ + (is_slow ? elapsed : -elapsed), 0s, kMinSlowTime);
  previous_delay_ = is_slow || slow_time_ > 0s ? previous_delay_ : 0s;
  const double delay_s = is_slow ? to_seconds(excess_delay) : 0;
  // The limit keeps one long delay from counting against the shard for minutes.
  cost_ = std::min(cost_ + (delay_s - cost_ / to_seconds(kCostLifetime)) * to_seconds(elapsed), 1.25 * kRemedyCost);
}

bool DelayEvidence::is_lasting() const {
  return slow_time_ == kMinSlowTime;
}

bool DelayEvidence::is_sufficient() const {
  return is_lasting() && cost_ >= kRemedyCost;
}

bool DelayEvidence::request_remedy(Duration delay) {
  slow_time_ = {};
  // Each further remedy needs new evidence too, or one long episode would empty the shard.
  cost_ /= 2;
  return delay >= std::exchange(previous_delay_, delay) * kLoadControl.holder_utilization;
}

}  // namespace eagerpipe
