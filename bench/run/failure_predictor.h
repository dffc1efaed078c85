#pragma once

#include <map>
#include <optional>
#include <string>

#include "bench/load/load_progress.h"
#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// Tells from the progress counters when a run has already missed a latency or busy criterion by a wide margin, so that
/// a capacity probe can end early.
class FailurePredictor {
 public:
  /// `scenario` outlives the predictor.
  explicit FailurePredictor(const Scenario& scenario) : scenario_(scenario) {}

  /// Call it with increasing `time_s`. Returns the metric that is missed, if any.
  std::optional<std::string> find_missed_metric(double time_s, const LoadProgress& progress);

 private:
  bool is_missed(const Criterion& criterion) const;

  const Scenario& scenario_;
  /// By time, from the end of the warm-up.
  std::map<double, LoadProgress> samples_;
};

}  // namespace eagerpipe::bench
