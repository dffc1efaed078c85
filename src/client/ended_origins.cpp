#include "client/ended_origins.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// Each ingress primary starts one per tenant, and a stream that outlasts a primary takes one per origin.
constexpr size_t kMaxRangeCount = 64;
/// A stream that the reader never gets splits a range for good.
constexpr size_t kMaxSplitCount = 2048;
/// Each ingress primary counts from a random origin, so the higher bits tell whose a range is.
constexpr int kOriginCounterBits = 32;

}  // namespace

size_t count_extra_ranges(const EndedOrigins& ranges, size_t open_position_count) {
  std::vector<uint64_t> prefixes(ranges.size());
  std::ranges::transform(ranges, prefixes.begin(),
                         [](const EndedOriginRange& range) { return range.first_origin_id >> kOriginCounterBits; });
  std::ranges::sort(prefixes);
  const size_t split_count = std::ranges::unique(prefixes).size();
  return std::max(open_position_count, std::min(split_count, kMaxSplitCount));
}

void add_ended_origins(EndedOrigins& ranges, EndedOriginRange range, size_t open_position_count) {
  std::erase_if(ranges, [&](const EndedOriginRange& other) {
    const bool precedes = other.first_origin_id + other.origin_count == range.first_origin_id;
    const bool follows = range.first_origin_id + range.origin_count == other.first_origin_id;
    if (!(precedes || follows) || other.first_sequence != range.first_sequence ||
        other.end_sequence != range.end_sequence) {
      return false;
    }
    range.first_origin_id = precedes ? other.first_origin_id : range.first_origin_id;
    range.origin_count += other.origin_count;
    return true;
  });
  ranges.push_back(range);
  const size_t max_count = kMaxRangeCount + count_extra_ranges(ranges, open_position_count);
  while (ranges.size() > max_count) {
    ranges.erase(ranges.begin());
  }
}

}  // namespace eagerpipe
