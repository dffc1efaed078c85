#pragma once

#include <map>
#include <optional>
#include <string>

#include "controller/node_reachability.h"

namespace eagerpipe {

class MemberSession;

/// The latest process that has connected under a name.
struct Member {
  NodeInfo node;
  Heartbeat heartbeat;
  /// The latest answer to request_validation.
  StageValidationResult validation;
  /// Of the newest map that it has reported, or that was sent to it.
  MapIdentity map_identity;
  /// Of its latest MapSaved.
  MapIdentity saved_map;
  OpenStreams open_streams;
  std::optional<Duration> first_heartbeat_time;
  Duration last_heard_time{};
  /// The decaying maximum of its heartbeats' delays. It starts high, because a process that starts is busy.
  Duration peak_heartbeat_delay = kHeartbeatInterval * 2;
  /// Its link closed and a new connection failed, so the process is gone.
  bool has_exited = false;
  /// Until then, a refusal of another process with this name is reported.
  Duration duplicate_end_time{};
  /// Null without a link.
  MemberSession* session = nullptr;
};

/// Judges the silence of the members, and whether this controller is the one that is cut off.
///
/// Silence is measured in observed time, which advances only while this controller's event loop keeps up. A controller
/// that was paused or starved therefore blames no node for it.
class FailureDetector {
 public:
  static constexpr Duration kTickInterval = 50ms;
  /// The upper bound of get_failure_timeout.
  static constexpr Duration kFailureTimeout = kLoadControl.holder_stall_delay;
  /// A node that was heard within this time was reachable when its link closed.
  static constexpr Duration kSuspicionTimeout = kFailureTimeout / 2;

  /// `members` is by name.
  FailureDetector(const std::map<std::string, Member>& members, TimePoint now)
      : members_(members), last_tick_time_(now) {}

  /// Call it every kTickInterval.
  void advance_time(TimePoint now, size_t link_count);
  Duration get_time() const { return observed_time_; }
  /// Call it once `member.heartbeat` is the new one.
  void record_heartbeat(Member& member);

  Duration get_silence(const NodeInfo& node) const;
  Duration get_failure_timeout(const Member* member) const;
  /// For a node beyond its timeout: another controller hears it, or most of its role has gone silent with it.
  bool may_be_alive(const NodeInfo& node, const ClusterMap& map, bool is_mass_failure_confirmed) const;
  /// For how long the next heartbeat has been overdue.
  Duration get_heartbeat_delay(const Member& member) const;
  /// Most nodes went silent together, so probably this controller is cut off.
  bool is_isolated() const;
  /// `map` has other running controllers, and this one hears none of them, nor most of the other nodes.
  bool is_cut_off(const ClusterMap& map, Duration min_silence = kFailureTimeout) const;
  /// Another controller hears nodes that this one does not, and more in total.
  bool has_better_peer() const { return reachability_.has_better_peer(observed_time_); }
  std::vector<HeartbeatId> list_recent_heartbeats() const {
    return reachability_.list_recent_heartbeats(observed_time_);
  }
  /// Their incarnations. Empty while this controller is the one that is cut off.
  std::vector<uint64_t> list_failed_controllers(const ClusterMap& map) const;

 private:
  bool is_mass_failure(const std::string& role, const ClusterMap& map) const;

  const std::map<std::string, Member>& members_;
  TimePoint last_tick_time_;
  Duration observed_time_{};
  /// As of the last tick.
  bool are_most_nodes_late_ = false;
  NodeReachability reachability_;
};

}  // namespace eagerpipe
