#include "base/queue_meter.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "base/error.h"
#include "base/median.h"

namespace eagerpipe {
namespace {

/// A queue that has a backlog and serves nothing has this capacity, because 0 means unknown.
constexpr double kMinCapacity = 1;

std::vector<double> compute_effective_capacities(std::span<const QueueSignal> peers) {
  std::vector<double> known_capacities;
  std::vector<double> delays_s;
  for (const QueueSignal& peer : peers) {
    delays_s.push_back(peer.standing_delay_s);
    if (peer.capacity > 0) {
      known_capacities.push_back(peer.capacity);
    }
  }
  const double default_capacity = known_capacities.empty() ? kMinCapacity : compute_lower_median(known_capacities);
  const double tolerated_delay_s = compute_lower_median(delays_s) + to_seconds(kLoadControl.target_delay);
  std::vector<double> capacities;
  for (const QueueSignal& peer : peers) {
    capacities.push_back((peer.capacity > 0 ? peer.capacity : default_capacity) * tolerated_delay_s /
                         std::max<double>(peer.standing_delay_s, tolerated_delay_s));
  }
  return capacities;
}

/// Returns the spare capacity for which the sum of max(0, capacity - spare capacity) is `demand`.
double compute_spare_capacity(std::vector<double> capacities, double demand) {
  std::ranges::sort(capacities, std::greater());
  double used_capacity = 0;
  double spare_capacity = 0;
  for (size_t index = 0; index < capacities.size() && capacities[index] > spare_capacity; ++index) {
    used_capacity += capacities[index];
    spare_capacity = (used_capacity - demand) / static_cast<double>(index + 1);
  }
  return spare_capacity;
}

}  // namespace

const QueueSignal& QueueMeter::end_interval(TimePoint now, Duration oldest_item_age) {
  set_backlogged(is_backlogged_, now);
  const Duration elapsed = interval_start_ == TimePoint::min() ? kLoadControl.interval : now - interval_start_;
  EAGERPIPE_CHECK(elapsed >= Duration::zero());
  const double decay = std::exp(-to_seconds(elapsed) / to_seconds(kLoadControl.averaging_time));
  recent_bytes_ = recent_bytes_ * decay + static_cast<double>(new_bytes_);
  recent_busy_s_ = recent_busy_s_ * decay + to_seconds(new_busy_time_);
  recent_elapsed_s_ = recent_elapsed_s_ * decay + to_seconds(elapsed);

  const Duration standing_delay = min_sojourn_ == Duration::max() ? oldest_item_age : min_sojourn_;
  signal_.standing_delay_s = static_cast<float>(to_seconds(standing_delay));
  signal_.served_rate = static_cast<float>(recent_bytes_ / recent_elapsed_s_);
  if (new_busy_time_ > Duration::zero() && (new_bytes_ > 0 || signal_.has_standing_delay())) {
    signal_.capacity = static_cast<float>(std::max(recent_bytes_ / recent_busy_s_, kMinCapacity));
    capacity_expiry_time_ = now + kLoadControl.estimate_lifetime;
  } else if (now >= capacity_expiry_time_) {
    signal_.capacity = 0;
  }

  interval_start_ = now;
  min_sojourn_ = Duration::max();
  new_bytes_ = 0;
  new_busy_time_ = {};
  return signal_;
}

QueueSignal combine_in_series(const QueueSignal& first, const QueueSignal& second) {
  const bool is_second_slower = second.capacity > 0 && (first.capacity == 0 || second.capacity < first.capacity);
  QueueSignal combined = is_second_slower ? second : first;
  combined.standing_delay_s = first.standing_delay_s + second.standing_delay_s;
  return combined;
}

std::vector<double> compute_weights(std::span<const QueueSignal> peers) {
  if (peers.empty()) {
    return {};
  }
  std::vector<double> weights = compute_effective_capacities(peers);
  const double total_capacity = std::accumulate(weights.begin(), weights.end(), 0.0);
  double served_rate = 0;
  for (const QueueSignal& peer : peers) {
    served_rate += peer.served_rate;
  }
  const double demand = std::clamp(served_rate, kLoadControl.planning_utilization * total_capacity, total_capacity);
  const double spare_capacity = compute_spare_capacity(weights, demand);
  for (double& weight : weights) {
    weight = std::max(0.0, weight - spare_capacity) / demand;
  }
  return weights;
}

}  // namespace eagerpipe
