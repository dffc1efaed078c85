#pragma once

#include <vector>

#include "node/crash_handler.h"
#include "node/node_config.h"
#include "sandbox/call_clock.h"
#include "worker/call_slot.h"
#include "worker/suspect_reporter.h"

namespace eagerpipe {

/// Watches the stage calls of a node's shards from another thread. It reports a call that crashes or is very slow to
/// ingress, which isolates that stream, and it aborts the node when a call exceeds its time limit (I13).
class CallWatchdog {
 public:
  struct ShardThread {
    pid_t thread_id = 0;
    /// Outlives the watchdog.
    CallSlot* slot = nullptr;
  };

  /// Call it on the thread of `loop`.
  CallWatchdog(EpollLoop& loop, Network& network, const NodeConfig& config, const std::vector<ShardThread>& shards,
               SuspectReporter::MapSource get_map);

  void renew_credential(const std::string& credential) { transport_.renew_credential(credential); }

 private:
  /// What is known of one call.
  struct Observation {
    uint64_t call_id = 0;
    size_t sample_count = 0;
    CallClock clock;
    bool is_reported = false;
  };

  struct WatchedShard {
    ShardThread thread;
    Observation observation;
  };

  /// Returns the shard's call, if it is in one, and makes `shard.observation` describe it.
  static std::optional<RunningCall> sample_call(WatchedShard& shard);
  void check_calls();
  void handle_crash(const CrashHandler::Crash& crash);
  /// Logs `fault`, and reports the call unless that is done.
  void report_call(const RunningCall& call, Observation& observation, std::string_view fault);
  void end_process_if_due();

  EventLoop& loop_;
  const NodeConfig& config_;
  std::vector<WatchedShard> shards_;
  Duration sample_interval_;
  /// Reports carry no stream data, so this pool stays almost empty.
  BufferPool pool_;
  Transport transport_;
  SuspectReporter reporter_;
  bool has_crashed_ = false;
  /// Set once a call has exceeded its limit: the node aborts when its reports are delivered, or at this time.
  std::optional<TimePoint> abort_deadline_;
  CrashHandler crash_handler_;
  Timer sample_timer_;
};

}  // namespace eagerpipe
