#pragma once

#include "bench/load/load_progress.h"
#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// Decides when a run ends. If chunks are still in flight at the drain timeout, the run has failed, and goes on
/// until results stop arriving, which tells late results from lost ones.
class DrainTracker {
 public:
  explicit DrainTracker(const Scenario& scenario) : scenario_(scenario) {}

  /// Returns when the run ends unless later progress changes that; kInfinity if it is not yet known.
  double compute_end_s(double now_s, const LoadProgress& progress);
  /// Results after this time are late. It is kInfinity unless the drain has timed out with chunks in flight.
  double get_timeout_s() const { return timeout_s_; }

 private:
  const Scenario& scenario_;
  double drained_s_ = kInfinity;
  double timeout_s_ = kInfinity;
  uint64_t delivered_count_ = 0;
  double last_delivery_s_ = 0;
};

}  // namespace eagerpipe::bench
