#pragma once

#include <string>
#include <vector>

#include "base/fair_scheduler.h"
#include "base/load_control.h"
#include "worker/worker_route.h"

namespace eagerpipe {

/// Gives the ready routes short turns on the stage by share, and measures the stage's load. It yields to the event
/// loop often, so that output leaves while a chunk is still being computed.
class TurnScheduler {
 public:
  struct TraceInterval {
    std::string name;
    uint64_t sequence;
    TimePoint start;
    TimePoint end;
  };

  static constexpr Duration kFillerTime = 50us;

  explicit TurnScheduler(const ShardContext& context);

  void schedule(WorkerRoute& route);
  /// Called before `route` is destroyed.
  void cancel(const WorkerRoute& route);

  void set_cost_factor(double factor) { output_.set_cost_factor(factor); }
  /// Returns the recorded turns, and records the next `max_interval_count`.
  std::vector<TraceInterval> restart_trace(size_t max_interval_count);

  /// Computes for nominally kFillerTime, and returns how long that takes a stage on this shard.
  Duration run_filler();
  /// Returns the time since the last call for which some route was ready, including I/O and preemption.
  Duration take_backlogged_time();
  Duration get_busy_time() const { return busy_time_; }
  uint64_t get_input_bytes() const { return input_bytes_; }
  /// For how long some route with live traffic has been ready without interruption.
  Duration get_live_saturation_time() const { return get_time_since(live_saturation_start_); }

 private:
  Duration get_time_since(std::optional<TimePoint> start) const {
    return start ? context_.loop.get_time() - *start : 0s;
  }
  void run_turns();
  void prefetch_turns() const;
  WorkerRoute* pop_route();
  void run_turn(WorkerRoute& route);
  void finish_turn();
  void occupy_shard(Duration cost);

  const ShardContext& context_;
  TurnOutput output_;
  FairScheduler<WorkerRoute> routes_{kLoadControl.min_excess_percent};
  /// The route whose output waits for the end of its turn.
  WorkerRoute* current_route_ = nullptr;

  /// The end of the turns' idle costs, which accumulate, so that late timers add nothing.
  TimePoint occupied_until_;
  /// The loop's working time when occupied_until_ was last extended.
  TimePoint accounted_work_time_;
  bool has_idled_ = true;
  std::optional<TimePoint> saturation_start_;
  std::optional<TimePoint> live_saturation_start_;

  Duration backlogged_time_{};
  /// The value of busy_time_ at the last take_backlogged_time.
  Duration taken_busy_time_{};
  /// Recent sums, whose ratio sizes a turn.
  double recent_seconds_ = 0;
  double recent_bytes_ = 0;
  Duration busy_time_{};
  uint64_t input_bytes_ = 0;
  std::vector<TraceInterval> trace_;
  size_t max_trace_size_ = 0;

  Task task_;
  Timer occupation_timer_;
};

}  // namespace eagerpipe
