#include "controller/failure_detector.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// Nodes that fail together time out up to a heartbeat interval apart, but all have passed this by then.
constexpr Duration kLateHeartbeatSilence = 2 * kHeartbeatInterval;
/// After this long, the silence of most nodes is believed.
constexpr Duration kMassFailureTimeout = 30s;
/// A node that only other controllers hear stays up for this long, in which one of them can take the lead.
constexpr Duration kHandoverTimeout = 2 * FailureDetector::kFailureTimeout;
/// The time constant with which a late heartbeat is forgotten.
constexpr Duration kPeakDelayLifetime = 10s;

}  // namespace

void FailureDetector::advance_time(TimePoint now, size_t link_count) {
  observed_time_ += std::min(now - std::exchange(last_tick_time_, now), 2 * kTickInterval);
  const size_t late_count = std::ranges::count_if(members_, [this](const auto& entry) {
    return entry.second.session != nullptr && observed_time_ - entry.second.last_heard_time >= kLateHeartbeatSilence;
  });
  are_most_nodes_late_ = 2 * late_count > link_count;
}

void FailureDetector::record_heartbeat(Member& member) {
  const Heartbeat& heartbeat = member.heartbeat;
  if (heartbeat.received_heartbeats) {
    reachability_.record_peer_report(*heartbeat.received_heartbeats, observed_time_);
  } else if (member.node.role != kControllerRole) {
    reachability_.record_heartbeat({member.node.incarnation, static_cast<uint64_t>(heartbeat.time_ns)}, observed_time_);
  }
  member.first_heartbeat_time = member.first_heartbeat_time.value_or(observed_time_);
  Duration& peak_delay = member.peak_heartbeat_delay;
  peak_delay -= peak_delay / (kPeakDelayLifetime / kHeartbeatInterval);
  peak_delay = std::clamp(get_heartbeat_delay(member), peak_delay, kFailureTimeout);
  member.last_heard_time = observed_time_;
}

bool FailureDetector::may_be_alive(const NodeInfo& node, const ClusterMap& map, bool is_mass_failure_confirmed) const {
  const Duration silence = get_silence(node);
  return (silence < kHandoverTimeout && reachability_.is_heard_by_peer(node.incarnation, observed_time_)) ||
         (silence < kMassFailureTimeout && !is_mass_failure_confirmed && node.is_running() &&
          is_mass_failure(node.role, map));
}

Duration FailureDetector::get_silence(const NodeInfo& node) const {
  const auto member = members_.find(node.name);
  return observed_time_ - (member == members_.end() ? Duration{} : member->second.last_heard_time);
}

bool FailureDetector::is_mass_failure(const std::string& role, const ClusterMap& map) const {
  size_t running_count = 0;
  size_t suspect_count = 0;
  for (const NodeInfo& node : map.nodes) {
    if (node.role == role && node.is_running()) {
      ++running_count;
      suspect_count += get_silence(node) >= kLateHeartbeatSilence ? 1 : 0;
    }
  }
  return suspect_count > 1 && 2 * suspect_count > running_count;
}

/// Observed time advances in ticks, so one tick is no delay.
Duration FailureDetector::get_heartbeat_delay(const Member& member) const {
  return std::max<Duration>(observed_time_ - member.last_heard_time - kHeartbeatInterval - kTickInterval, 0s);
}

/// Streams wait for the controllers only if a holder or the leader fails, so a stage node gains nothing from a short
/// timeout.
Duration FailureDetector::get_failure_timeout(const Member* member) const {
  if (member == nullptr || are_most_nodes_late_ ||
      (member->heartbeat.reports.empty() && member->node.role != kControllerRole)) {
    return kFailureTimeout;
  }
  const double peak_silence_s = to_seconds(kHeartbeatInterval + member->peak_heartbeat_delay);
  return std::min(from_seconds(kLoadControl.outlier_ratio * peak_silence_s) + kTickInterval, kFailureTimeout);
}

bool FailureDetector::is_isolated() const {
  const size_t silent_count = std::ranges::count_if(members_, [this](const auto& entry) {
    const Duration silence = observed_time_ - entry.second.last_heard_time;
    return !entry.second.has_exited && silence > kFailureTimeout && silence < kMassFailureTimeout;
  });
  return 2 * silent_count > members_.size();
}

std::vector<uint64_t> FailureDetector::list_failed_controllers(const ClusterMap& map) const {
  std::vector<uint64_t> incarnations;
  for (const auto& [name, member] : members_) {
    if (member.node.role == kControllerRole &&
        (member.has_exited || get_silence(member.node) > get_failure_timeout(&member))) {
      incarnations.push_back(member.node.incarnation);
    }
  }
  return incarnations.empty() || !is_cut_off(map, kLateHeartbeatSilence) ? incarnations : std::vector<uint64_t>();
}

bool FailureDetector::is_cut_off(const ClusterMap& map, Duration min_silence) const {
  struct Counts {
    size_t heard = 0;
    size_t silent = 0;
  };
  Counts controllers;
  Counts others;
  for (const NodeInfo& node : map.nodes) {
    Counts& counts = node.role == kControllerRole ? controllers : others;
    const bool is_silent = get_silence(node) > min_silence;
    counts.heard += !is_silent && node.state != NodeState::kRemoved ? 1 : 0;
    counts.silent += is_silent && node.is_running() ? 1 : 0;
  }
  // The one that it hears is itself. After its own start, the nodes need time to connect.
  return observed_time_ > kFailureTimeout && controllers.heard <= 1 && controllers.silent > 0 &&
         others.silent > others.heard;
}

}  // namespace eagerpipe
