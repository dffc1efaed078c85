#pragma once

#include <algorithm>
#include <cstdint>

namespace eagerpipe {

/// Packet times, including both ends. It is initially empty.
struct TimeRange {
  int64_t min_ns = INT64_MAX;
  int64_t max_ns = INT64_MIN;

  static TimeRange make_unbounded() { return {INT64_MIN, INT64_MAX}; }

  bool is_empty() const { return min_ns > max_ns; }
  bool contains(int64_t time_ns) const { return time_ns >= min_ns && time_ns <= max_ns; }
  bool overlaps(const TimeRange& other) const {
    return std::max(min_ns, other.min_ns) <= std::min(max_ns, other.max_ns);
  }
  void extend(const TimeRange& other) {
    min_ns = std::min(min_ns, other.min_ns);
    max_ns = std::max(max_ns, other.max_ns);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(min_ns, max_ns);
  }
};

}  // namespace eagerpipe
