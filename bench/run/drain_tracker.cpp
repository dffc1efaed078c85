#include "bench/run/drain_tracker.h"

#include <algorithm>
#include <utility>

namespace eagerpipe::bench {
namespace {

/// The run continues for this long after the last result, in case a duplicate follows.
constexpr double kLingerS = 0.5;
/// Twice the longest stall that P3 allows.
constexpr double kProgressTimeoutS = 20;

}  // namespace

double DrainTracker::compute_end_s(double now_s, const LoadProgress& progress) {
  const LoadProgress::Class total = progress.compute_total();
  if (std::exchange(delivered_count_, total.delivered_count) != total.delivered_count) {
    last_delivery_s_ = now_s;
  }
  const double min_end_s =
      std::max(scenario_.duration_s, scenario_.faults.empty() ? 0 : scenario_.faults.back().interval_s.begin);
  if (now_s < min_end_s) {
    return kInfinity;
  }
  const bool has_all_results = total.delivered_count == total.accepted_count;
  const double deadline_s = std::max(min_end_s, progress.last_due_s + scenario_.drain_timeout_s);
  drained_s_ = has_all_results && progress.unsettled_stream_count == 0 ? std::min(drained_s_, now_s) : kInfinity;
  // Chunks that ingress still refuses need no result.
  const bool is_idle = has_all_results && timeout_s_ == kInfinity && now_s >= last_delivery_s_ + kLingerS;
  if (now_s < deadline_s || drained_s_ != kInfinity || is_idle) {
    return std::min(deadline_s, drained_s_ + kLingerS);
  }
  timeout_s_ = deadline_s;
  return std::max(deadline_s, last_delivery_s_ + kProgressTimeoutS);
}

}  // namespace eagerpipe::bench
