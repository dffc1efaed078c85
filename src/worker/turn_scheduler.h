#pragma once

#include <string>
#include <vector>

#include "base/containers.h"
#include "base/rate_meter.h"
#include "worker/worker_route.h"

namespace eagerpipe {

/// Gives the ready routes short turns on the stage, round robin, and measures the stage's load. It yields to the event
/// loop often, so that output leaves while a chunk is still being computed.
class TurnScheduler {
 public:
  struct TraceInterval {
    std::string name;
    uint64_t sequence;
    TimePoint start;
    TimePoint end;
  };

  explicit TurnScheduler(const ShardContext& context);

  void schedule(WorkerRoute& route);
  /// Called before `route` is destroyed.
  void cancel(const WorkerRoute& route);

  void set_cost_factor(double factor) { output_.set_cost_factor(factor); }
  /// Returns the recorded turns, and records the next `max_interval_count`.
  std::vector<TraceInterval> restart_trace(size_t max_interval_count);

  /// The recent share of time in which the stage computed. Called at regular intervals.
  double measure_utilization();
  Duration get_busy_time() const { return busy_time_; }
  uint64_t get_input_bytes() const { return input_bytes_; }
  /// The mean time for which routes waited for a turn since the last call.
  Duration take_queue_delay();
  /// For how long some route has been ready without interruption.
  Duration get_saturation_time() const { return get_time_since(saturation_start_); }
  /// The same for the routes that are not recovering.
  Duration get_live_saturation_time() const { return get_time_since(live_saturation_start_); }

 private:
  Duration get_time_since(std::optional<TimePoint> start) const {
    return start ? context_.loop.get_time() - *start : 0s;
  }
  void run_turns();
  WorkerRoute* pop_route();
  void run_turn(WorkerRoute& route);
  void finish_turn();
  void occupy_shard(Duration cost);

  const ShardContext& context_;
  TurnOutput output_;
  WaitList<WorkerRoute> live_routes_;
  WaitList<WorkerRoute> recovering_routes_;
  bool is_recovery_turn_ = false;
  /// The time that live routes may use before a recovering route's next turn.
  Duration recovery_debt_{};
  /// The route whose output waits for the end of its turn.
  WorkerRoute* current_route_ = nullptr;

  /// The end of the turns' idle costs, which accumulate, so that late timers add nothing.
  TimePoint occupied_until_;
  /// The loop's working time when occupied_until_ was last extended.
  TimePoint accounted_work_time_;
  bool has_idled_ = true;
  std::optional<TimePoint> saturation_start_;
  std::optional<TimePoint> live_saturation_start_;

  RateMeter<600> compute_time_;
  /// Since the last measure_utilization.
  Duration new_turn_time_{};
  Duration new_idle_cost_{};
  /// The loop's times at the last measure_utilization.
  TimePoint measured_work_time_;
  Duration measured_cpu_time_{};
  /// Recent sums, whose ratio sizes a turn.
  double recent_seconds_ = 0;
  double recent_bytes_ = 0;
  Duration busy_time_{};
  uint64_t input_bytes_ = 0;
  Duration wait_time_{};
  uint64_t wait_count_ = 0;
  std::vector<TraceInterval> trace_;
  size_t max_trace_size_ = 0;

  Task task_;
  Timer occupation_timer_;
};

}  // namespace eagerpipe
