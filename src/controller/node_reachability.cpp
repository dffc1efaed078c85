#include "controller/node_reachability.h"

namespace eagerpipe {
namespace {

constexpr Duration kSilenceTimeout = kLoadControl.holder_stall_delay;
/// A node's and a peer's heartbeats are not aligned, so a peer may report the same sequence twice.
constexpr Duration kReportLifetime = kHeartbeatInterval * 5 / 2;
constexpr Duration kProcessLifetime = 60s;

}  // namespace

void NodeReachability::record_heartbeat(HeartbeatId heartbeat, Duration now) {
  Process& process = processes_[heartbeat.incarnation];
  process.own_sequence = heartbeat.sequence;
  process.silence_start_time = now;
  if (heartbeat.sequence >= process.max_sequence) {
    process.max_sequence = heartbeat.sequence;
    process.heard_by_peer_end_time = {};
  }
}

void NodeReachability::record_peer_report(std::span<const HeartbeatId> heartbeats, Duration now) {
  std::erase_if(processes_, [now](const auto& entry) {
    return now - std::max(entry.second.silence_start_time, entry.second.heard_by_peer_end_time) > kProcessLifetime;
  });
  const bool hears_more = heartbeats.size() > list_recent_heartbeats(now).size();
  for (const auto [incarnation, sequence] : heartbeats) {
    Process& process = processes_.try_emplace(incarnation, Process{.silence_start_time = now}).first->second;
    if (sequence > process.max_sequence) {
      process.max_sequence = sequence;
      process.heard_by_peer_end_time = now + kReportLifetime;
    }
    if (hears_more && now < process.heard_by_peer_end_time && now - process.silence_start_time > kSilenceTimeout) {
      better_peer_end_time_ = now + kReportLifetime;
    }
  }
}

std::vector<HeartbeatId> NodeReachability::list_recent_heartbeats(Duration now) const {
  std::vector<HeartbeatId> heartbeats;
  for (const auto& [incarnation, process] : processes_) {
    if (process.own_sequence > 0 && now - process.silence_start_time <= kSilenceTimeout) {
      heartbeats.push_back({incarnation, process.own_sequence});
    }
  }
  return heartbeats;
}

bool NodeReachability::is_heard_by_peer(uint64_t incarnation, Duration now) const {
  const auto process = processes_.find(incarnation);
  return process != processes_.end() && now < process->second.heard_by_peer_end_time;
}

}  // namespace eagerpipe
