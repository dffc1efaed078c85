#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/load_control.h"
#include "base/time.h"

namespace eagerpipe {

/// The state of one queue, which is the only input of load control. Rates are in bytes per second.
struct QueueSignal {
  /// The minimum sojourn time in the latest interval, as in CoDel. A burst that drains does not raise it.
  float standing_delay_s = 0;
  float served_rate = 0;
  /// The served rate while the queue has a backlog, whatever limits it. 0 means unknown.
  float capacity = 0;

  Duration get_standing_delay() const { return from_seconds(standing_delay_s); }
  bool has_standing_delay() const { return get_standing_delay() > kLoadControl.target_delay; }
  double get_utilization() const { return capacity > 0 ? served_rate / capacity : 0; }

  bool operator==(const QueueSignal&) const = default;
  void serialize(auto& archive) { archive(standing_delay_s, served_rate, capacity); }
};

/// Measures the QueueSignal of one queue. Its owner calls end_interval about every LoadControl::interval.
class QueueMeter {
 public:
  /// Records that an item left the queue `sojourn` after it had arrived.
  void record_sojourn(Duration sojourn) { min_sojourn_ = std::min(min_sojourn_, sojourn); }
  void record_served_bytes(uint64_t byte_count) { new_bytes_ += byte_count; }
  /// The owner reports the time with a backlog either with this function or with set_backlogged.
  void record_busy_time(Duration busy_time) { new_busy_time_ += busy_time; }
  void set_backlogged(bool is_backlogged, TimePoint now) {
    new_busy_time_ += is_backlogged_ ? now - backlog_update_time_ : Duration::zero();
    is_backlogged_ = is_backlogged;
    backlog_update_time_ = now;
  }

  /// Updates the signal. `oldest_item_age` is 0 for an empty queue. It is the standing delay if no item has left.
  const QueueSignal& end_interval(TimePoint now, Duration oldest_item_age = {});
  const QueueSignal& get_signal() const { return signal_; }

 private:
  Duration min_sojourn_ = Duration::max();
  uint64_t new_bytes_ = 0;
  Duration new_busy_time_{};
  bool is_backlogged_ = false;
  TimePoint backlog_update_time_;

  /// These three sums decay at the same rate, so their ratios are averages.
  double recent_bytes_ = 0;
  double recent_busy_s_ = 0;
  double recent_elapsed_s_ = 0;
  TimePoint interval_start_ = TimePoint::min();
  TimePoint capacity_expiry_time_;
  QueueSignal signal_;
};

/// Returns the signal of two queues that the same bytes pass in turn: the sum of the delays, the lower known capacity,
/// and the served rate that belongs to that capacity.
QueueSignal combine_in_series(const QueueSignal& first, const QueueSignal& second);

/// Returns the fraction of the total load that each of the alternative `peers` should get. The fractions sum to 1.
///
/// The peers that get load are left with equal spare capacity, which equalizes their queueing delays. A slow peer's
/// weight therefore falls continuously to 0, and it is used only as far as the others cannot carry the summed served
/// rate. An unknown capacity counts as the median, and a standing delay beyond the median's reduces a capacity.
std::vector<double> compute_weights(std::span<const QueueSignal> peers);

}  // namespace eagerpipe
