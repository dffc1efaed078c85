#include "worker/turn_scheduler.h"

#include <algorithm>

#include <absl/container/inlined_vector.h>

namespace eagerpipe {
namespace {

/// The intended length of a turn, and the compute time after which the loop sends and receives again.
constexpr Duration kTurnTime = 200us;
constexpr size_t kMinTurnBytes = 16U << 10;
constexpr size_t kMaxTurnBytes = 256U << 10;
/// Bounds an iteration when the clock is too coarse to do so.
constexpr size_t kMaxTurnsPerIteration = 256;
/// A shorter idle cost is carried over to later turns, because a timer would take longer.
constexpr Duration kMinOccupation = 50us;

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
  if (route.is_queued() || &route == current_route_) {
    return;
  }
  route.update_share();
  routes_.push(route);
  task_.schedule();
}

void TurnScheduler::cancel(const WorkerRoute& route) {
  if (&route == current_route_) {
    current_route_ = nullptr;
    output_.discard();
  }
}

WorkerRoute* TurnScheduler::pop_route() {
  if (routes_.peek(TrafficClass::kLive) == nullptr) {
    live_saturation_start_.reset();
  } else if (!live_saturation_start_) {
    live_saturation_start_ = context_.loop.get_time();
  }
  return routes_.pop();
}

void TurnScheduler::prefetch_turns() const {
  absl::InlinedVector<const WorkerRoute*, kPrefetchGroupSize> routes;
  routes_.visit_next_flows(kPrefetchGroupSize, [&](const WorkerRoute& route) {
    prefetch_bytes(routes.emplace_back(&route), WorkerRoute::kHotBytes);
  });
  prefetch_group(routes, 2, [](const WorkerRoute* route, size_t depth) { route->prefetch_for_turn(depth); });
}

void TurnScheduler::run_turns() {
  if (occupation_timer_.is_active()) {
    return;
  }
  const TimePoint start = context_.loop.refresh_time();
  saturation_start_ = saturation_start_.value_or(start);
  for (size_t i = 0; i < kMaxTurnsPerIteration && context_.loop.get_time() - start < kTurnTime; ++i) {
    if (i % kPrefetchGroupSize == 0) {
      prefetch_turns();
    }
    WorkerRoute* route = pop_route();
    if (route == nullptr) {
      has_idled_ = true;
      backlogged_time_ += get_time_since(std::exchange(saturation_start_, std::nullopt));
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
  route.record_stage_time(cost);
  routes_.charge(route, *input_bytes);
  input_bytes_ += *input_bytes;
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

Duration TurnScheduler::run_filler() {
  const TimePoint start = context_.loop.refresh_time();
  context_.loop.spin_for(kFillerTime);
  // The cost factor stands for a slow processor, which the measured time may show as well.
  return std::max(context_.loop.refresh_time() - start,
                  from_seconds(to_seconds(kFillerTime) * output_.get_cost_factor()));
}

Duration TurnScheduler::take_backlogged_time() {
  if (saturation_start_) {
    backlogged_time_ += get_time_since(std::exchange(saturation_start_, context_.loop.get_time()));
  }
  // An idle cost below kMinOccupation takes no time, but counts as busy.
  return std::max(std::exchange(backlogged_time_, {}), busy_time_ - std::exchange(taken_busy_time_, busy_time_));
}

std::vector<TurnScheduler::TraceInterval> TurnScheduler::restart_trace(size_t max_interval_count) {
  max_trace_size_ = max_interval_count;
  return std::exchange(trace_, {});
}

}  // namespace eagerpipe
