#include "bench/run/capacity_search.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace eagerpipe::bench {

double search_capacity(const std::function<ProbeOutcome(double load_scale)>& run_probe) {
  constexpr double kPrecision = 1.03;
  constexpr double kMinScale = 1.0 / 128;
  constexpr double kMaxScale = 1024;
  // Below this share a probe was saturated, so its throughput is close to the capacity.
  constexpr double kSaturatedFraction = 0.9;

  double passed_scale = 0;
  double failed_scale = std::numeric_limits<double>::infinity();
  double scale = 1;
  while (failed_scale > passed_scale * kPrecision && scale >= kMinScale && scale <= kMaxScale) {
    const ProbeOutcome outcome = run_probe(scale);
    (outcome.has_passed ? passed_scale : failed_scale) = scale;
    const double delivered_scale = scale * outcome.delivered_fraction;
    if (std::isinf(failed_scale)) {
      scale *= 2;
    } else if (passed_scale == 0) {
      scale = std::clamp(delivered_scale * kSaturatedFraction, scale / 4, scale / 2);
    } else {
      scale = std::sqrt(passed_scale * failed_scale);
      if (!outcome.has_passed && outcome.delivered_fraction < kSaturatedFraction &&
          delivered_scale > passed_scale * kPrecision) {
        scale = std::min(scale, delivered_scale);
      }
    }
  }
  return passed_scale;
}

}  // namespace eagerpipe::bench
