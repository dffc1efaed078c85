#include "client/ended_origins.h"

namespace eagerpipe {
namespace {

/// Each ingress primary starts one per tenant, and a stream that outlasts a primary takes one per origin.
constexpr size_t kMaxRangeCount = 64;

}  // namespace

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
  while (ranges.size() > kMaxRangeCount + open_position_count) {
    ranges.erase(ranges.begin());
  }
}

}  // namespace eagerpipe
