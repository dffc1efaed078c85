#pragma once

#include <algorithm>
#include <vector>

#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// Returns the union of `intervals` as disjoint intervals in increasing order.
inline std::vector<Range> merge_intervals(std::vector<Range> intervals) {
  std::ranges::sort(intervals, {}, &Range::begin);
  std::vector<Range> merged;
  for (const Range& interval : intervals) {
    if (!merged.empty() && interval.begin <= merged.back().end) {
      merged.back().end = std::max(merged.back().end, interval.end);
    } else if (interval.begin < interval.end) {
      merged.push_back(interval);
    }
  }
  return merged;
}

inline Range intersect(Range first, Range second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

/// The length of the part of `interval` that is outside the disjoint intervals `excluded`.
inline double measure_outside(Range interval, const std::vector<Range>& excluded) {
  double length = interval.get_length();
  for (const Range& part : excluded) {
    length -= std::max(0.0, intersect(interval, part).get_length());
  }
  return length;
}

/// Returns the windows of `length_s` that start at whole seconds after `origin_s` and lie wholly inside `interval_s`.
inline std::vector<Range> list_windows(double origin_s, double length_s, Range interval_s) {
  constexpr double kToleranceS = 1e-9;
  std::vector<Range> windows;
  for (int step = 0; origin_s + step + length_s <= interval_s.end + kToleranceS; ++step) {
    if (origin_s + step >= interval_s.begin - kToleranceS) {
      windows.push_back({origin_s + step, origin_s + step + length_s});
    }
  }
  return windows;
}

}  // namespace eagerpipe::bench
