#include "worker/move_planner.h"

#include <algorithm>

namespace eagerpipe {

OverloadNotice combine_notices(std::span<const OverloadNotice> notices, size_t producer_count) {
  const size_t quorum = std::max<size_t>((producer_count + 1) / 2, 1);
  if (notices.size() < quorum) {
    return {};
  }
  std::vector<OverloadNotice> sorted(notices.begin(), notices.end());
  const auto find_agreed_value = [&](auto field) {
    std::ranges::sort(sorted, std::greater(), field);
    return sorted[quorum - 1].*field;
  };
  return {find_agreed_value(&OverloadNotice::excess_fraction), find_agreed_value(&OverloadNotice::max_stream_fraction),
          find_agreed_value(&OverloadNotice::is_urgent)};
}

bool MovePlanner::end_interval(const OverloadNotice& notice) {
  budget_ = std::min(1.0, budget_ + to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.estimate_lifetime));
  notice_ = notice;
  excess_time_ = notice.excess_fraction > 0 ? excess_time_ + kLoadControl.interval : 0s;
  // The reports and notices take two intervals to show the previous moves.
  if (excess_time_ <= (notice.is_urgent ? 2 * kLoadControl.interval : kLoadControl.move_delay)) {
    return false;
  }
  excess_time_ = {};
  return notice.is_urgent || budget_ >= notice.excess_fraction;
}

std::vector<size_t> MovePlanner::select_streams(std::span<const double> fractions, double leaving_fraction) {
  const double initial_excess = notice_.excess_fraction - leaving_fraction;
  double excess = initial_excess;
  // A move has a fixed cost, which a stream with a negligible part of the excess does not repay.
  const double min_fraction =
      notice_.excess_fraction < 1 ? excess / static_cast<double>(2 * kLoadControl.max_stream_moves) : 0;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < fractions.size() && indexes.size() < kLoadControl.max_stream_moves; ++index) {
    const double fraction = fractions[index];
    // A heavy stream may exceed the excess, because its new shard can shed light streams in turn. The first one does so
    // only if it alone is far above this shard's share.
    const bool may_overshoot = index > 0 || fraction > 2 * (1 - notice_.excess_fraction);
    const bool fits = fraction > kLoadControl.heavy_stream_fraction
                          ? fraction <= notice_.max_stream_fraction && fraction <= (may_overshoot ? 2 : 1) * excess
                          : fraction <= excess;
    if (notice_.excess_fraction >= 1 || (fits && fraction >= min_fraction)) {
      indexes.push_back(index);
      excess -= fraction;
    }
  }
  budget_ = std::max(0.0, budget_ - (notice_.is_urgent ? 0 : initial_excess - excess));
  return indexes;
}

}  // namespace eagerpipe
