#include "worker/turn_scheduler.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// The intended length of a turn, and the compute time after which the loop sends and receives again.
constexpr Duration kTurnTime = 200us;
constexpr size_t kMinTurnBytes = 16U << 10;
constexpr size_t kMaxTurnBytes = 256U << 10;
/// Bounds an iteration when the clock is too coarse to do so.
constexpr int kMaxTurnsPerIteration = 256;
/// A shorter idle cost is carried over to later turns, because a timer would take longer.
constexpr Duration kMinOccupation = 50us;
/// While live routes are ready, they get this many times the recovering routes' time.
constexpr int kLiveWeight = 4;
/// Streams that catch up become live, so with a fixed share the live routes would outgrow theirs (P3). Once they have
/// had a backlog for this long, the recovering routes keep only enough to deliver a result every few seconds.
constexpr Duration kMaxLiveBacklogTime = 100ms;
constexpr int kBackloggedLiveWeight = 19;
constexpr Duration kMaxRecoveryDebt = 50ms;
/// A round gives each recovering route about one chunk, up to this. With equal bytes, a stream with large chunks would
/// get no result until hundreds of others had drained their backlog (P3).
constexpr size_t kMaxRoundBytes = 1U << 20;

}  // namespace

TurnScheduler::TurnScheduler(const ShardContext& context)
    : context_(context),
      output_(context),
      task_(context.loop, [this] { run_turns(); }),
      occupation_timer_(context.loop, [this] {
        finish_turn();
        task_.schedule();
      }) {}

void TurnScheduler::schedule(WorkerRoute& route) {
  if (route.is_linked() || &route == current_route_) {
    return;
  }
  route.ready_time = context_.loop.get_time();
  if (!route.get_runner().get_chunk().is_recovery) {
    live_routes_.push(route);
  } else if (route.round_bytes > 0) {
    recovering_routes_.push_front(route);
  } else {
    recovering_routes_.push(route);
  }
  task_.schedule();
}

void TurnScheduler::cancel(const WorkerRoute& route) {
  if (&route == current_route_) {
    current_route_ = nullptr;
    output_.discard();
  }
}

WorkerRoute* TurnScheduler::pop_route() {
  if (live_routes_.empty()) {
    live_saturation_start_.reset();
  } else if (!live_saturation_start_) {
    live_saturation_start_ = context_.loop.get_time();
  }
  is_recovery_turn_ = !recovering_routes_.empty() && (recovery_debt_ == 0s || live_routes_.empty());
  if (is_recovery_turn_) {
    return &recovering_routes_.pop();
  }
  if (live_routes_.empty()) {
    return nullptr;
  }
  WorkerRoute& route = live_routes_.pop();
  wait_time_ += context_.loop.get_time() - route.ready_time;
  ++wait_count_;
  return &route;
}

void TurnScheduler::run_turns() {
  if (occupation_timer_.is_active()) {
    return;
  }
  const TimePoint start = context_.loop.refresh_time();
  saturation_start_ = saturation_start_.value_or(start);
  for (int i = 0; i < kMaxTurnsPerIteration && context_.loop.get_time() - start < kTurnTime; ++i) {
    WorkerRoute* route = pop_route();
    if (route == nullptr) {
      has_idled_ = true;
      saturation_start_.reset();
      return;
    }
    run_turn(*route);
    if (occupied_until_ - context_.loop.get_time() > kMinOccupation) {
      occupation_timer_.start_at(occupied_until_);
      return;
    }
    finish_turn();
  }
  task_.schedule();
}

void TurnScheduler::run_turn(WorkerRoute& route) {
  const TimePoint start = context_.loop.get_time();
  const double turn_bytes = recent_bytes_ * to_seconds(kTurnTime) / std::max(recent_seconds_, 1e-9);
  const std::optional<size_t> input_bytes =
      route.run_turn(output_, static_cast<size_t>(std::clamp<double>(turn_bytes, kMinTurnBytes, kMaxTurnBytes)));
  if (!input_bytes) {
    return;
  }
  current_route_ = &route;
  const TimePoint end = context_.loop.refresh_time();
  const Duration idle_cost = output_.get_idle_cost(end - start);
  if (idle_cost > Duration::zero()) {
    occupy_shard(idle_cost);
  }
  const Duration cost = end - start + idle_cost;
  busy_time_ += cost;
  const int live_weight = get_live_saturation_time() > kMaxLiveBacklogTime ? kBackloggedLiveWeight : kLiveWeight;
  // The minimum makes the shares hold when the clock is too coarse to measure a turn.
  const Duration charge = std::max<Duration>(cost, 1us) * (is_recovery_turn_ ? live_weight : -1);
  recovery_debt_ = std::clamp<Duration>(recovery_debt_ + charge, 0s, kMaxRecoveryDebt);
  input_bytes_ += *input_bytes;
  route.round_bytes += *input_bytes;
  if (!is_recovery_turn_ || *input_bytes == 0 ||
      route.round_bytes >= std::min<size_t>(route.get_runner().get_chunk().chunk.byte_count, kMaxRoundBytes)) {
    route.round_bytes = 0;
  }
  new_turn_time_ += end - start;
  new_idle_cost_ += idle_cost;
  recent_seconds_ = recent_seconds_ * 0.99 + to_seconds(cost);
  recent_bytes_ = recent_bytes_ * 0.99 + static_cast<double>(*input_bytes);
  if (trace_.size() < max_trace_size_ && *input_bytes > 0) {
    trace_.push_back({route.get_stream().name, route.get_runner().get_chunk().chunk.sequence, start, start + cost});
  }
}

void TurnScheduler::occupy_shard(Duration cost) {
  const TimePoint now = context_.loop.get_time();
  const TimePoint work_time = now - context_.loop.get_idle_time();
  // Real work since the previous turn, such as I/O, comes on top of the cost; a late timer does not.
  const TimePoint continuation_time = occupied_until_ + (work_time - accounted_work_time_);
  occupied_until_ = (has_idled_ ? std::max(now, occupied_until_) : continuation_time) + cost;
  has_idled_ = false;
  accounted_work_time_ = work_time;
}

void TurnScheduler::finish_turn() {
  if (WorkerRoute* route = std::exchange(current_route_, nullptr)) {
    route->finish_turn(output_);
  }
}

double TurnScheduler::measure_utilization() {
  const TimePoint now = context_.loop.get_time();
  const TimePoint work_time = now - context_.loop.get_idle_time();
  const Duration cpu_time = context_.loop.get_cpu_time();
  // Preemption lengthens turns at random, and moving streams would not cure it.
  const double cpu_share = to_seconds(cpu_time - std::exchange(measured_cpu_time_, cpu_time) + 1ns) /
                           to_seconds(work_time - std::exchange(measured_work_time_, work_time) + 1ns);
  const double turn_seconds = to_seconds(std::exchange(new_turn_time_, {})) * std::clamp(cpu_share, 0.0, 1.0);
  compute_time_.add(turn_seconds + to_seconds(std::exchange(new_idle_cost_, {})), now);
  // The meter is read just after its step, which is half of an interval's decay too high.
  return compute_time_.get_rate(now + 50ms);
}

Duration TurnScheduler::take_queue_delay() {
  const Duration wait_time = std::exchange(wait_time_, {});
  return wait_time / std::max<uint64_t>(std::exchange(wait_count_, 0), 1);
}

std::vector<TurnScheduler::TraceInterval> TurnScheduler::restart_trace(size_t max_interval_count) {
  max_trace_size_ = max_interval_count;
  return std::exchange(trace_, {});
}

}  // namespace eagerpipe
