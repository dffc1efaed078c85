#pragma once

#include <map>
#include <span>

#include "controller/control_messages.h"

namespace eagerpipe {

/// Compares the heartbeats that reach this controller with those that reach the other controllers, its peers, to tell a
/// failed node from a failed path. Times are those of FailureDetector::get_time.
class NodeReachability {
 public:
  void record_heartbeat(HeartbeatId heartbeat, Duration now);
  /// `heartbeats` is a peer's list_recent_heartbeats.
  void record_peer_report(std::span<const HeartbeatId> heartbeats, Duration now);
  /// The latest heartbeat of each process that this controller hears, sorted by incarnation.
  std::vector<HeartbeatId> list_recent_heartbeats(Duration now) const;

  /// Whether a peer has just received a heartbeat of that process which this controller lacks.
  bool is_heard_by_peer(uint64_t incarnation, Duration now) const;
  /// Whether a peer hears a process that is silent here, and more processes in total.
  bool has_better_peer(Duration now) const { return now < better_peer_end_time_; }

 private:
  struct Process {
    /// The highest that any controller has received.
    uint64_t max_sequence = 0;
    /// The highest that this controller has received; 0 if none.
    uint64_t own_sequence = 0;
    /// Of `own_sequence`, or else of the first report by a peer.
    Duration silence_start_time{};
    /// Until then, is_heard_by_peer.
    Duration heard_by_peer_end_time{};
  };

  /// By incarnation.
  std::map<uint64_t, Process> processes_;
  Duration better_peer_end_time_{};
};

}  // namespace eagerpipe
