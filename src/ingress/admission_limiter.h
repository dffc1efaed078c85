#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace eagerpipe {

/// The byte rate that one ingress shard admits in a shortage, and the choice of the traffic that exceeds it.
///
/// Admitted bytes fill a leaky bucket that drains at the limit. Each request has a priority, and is refused while the
/// bucket's level is above it. The level therefore settles where the traffic of higher priority equals the limit,
/// without any estimate of what the refused taps would send. The limit follows the queue of the short resource.
class AdmissionLimiter {
 public:
  /// Excess traffic has priorities from 0 to this, and established traffic from this to twice this.
  static constexpr double kEstablishedPriority = 1;

  struct Shortage {
    /// The bytes per second that the short resource serves for this shard.
    double served_rate = 0;
    /// Its queue shrinks, so established traffic fits.
    bool is_draining = false;
  };

  /// Called every LoadControl::interval. `queue_ratio` is the longest queue as a multiple of its target. Only a lasting
  /// `shortage` starts an overload, and the limit then keeps that ratio near 1.
  void update(std::optional<Shortage> shortage, double queue_ratio, double admitted_rate, TimePoint now);
  bool is_limiting() const { return limit_.has_value(); }
  /// Of the current overload, or 0.
  double get_peak_served_rate() const { return peak_served_rate_; }
  /// Returns false if a request of `priority` is to be refused.
  bool try_admit(double priority, TimePoint now);
  void charge_bytes(double byte_count);

 private:
  void update_min_limit(std::optional<Shortage> shortage, Duration elapsed);
  void adjust_limit(double queue_ratio, double admitted_rate, TimePoint now);
  double compute_bucket_time_s() const;
  void drain_bucket(TimePoint now);

  /// Bytes per second. It is set from the start of an overload until nothing needs to be refused.
  std::optional<double> limit_;
  /// A queue that does not depend on the load must not take the limit to zero.
  double min_limit_ = 0;
  /// In units of the bytes that limit_ allows in compute_bucket_time_s.
  double level_ = 0;
  TimePoint level_time_;
  double mean_charge_bytes_ = 0;
  /// Refusing excess traffic has not ended this overload.
  bool limits_established_ = false;
  /// For how long the shortage has lasted, and for how long of that its queue has not shrunk.
  Duration shortage_duration_{};
  Duration growth_duration_{};
  double peak_served_rate_ = 0;
  std::optional<TimePoint> update_time_;
  /// When the queue was last near or above its target.
  TimePoint queue_time_;
  TimePoint shortage_time_;
  /// The latest shortage or refusal.
  TimePoint active_time_;
};

/// The max-min fair share: the largest rate per tenant at which `rates` sum to at most `total_rate`.
double compute_fair_share(std::vector<double> rates, double total_rate);

}  // namespace eagerpipe
