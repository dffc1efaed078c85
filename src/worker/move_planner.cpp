#include "worker/move_planner.h"

#include <algorithm>
#include <numeric>

namespace eagerpipe {
namespace {

/// Returns the index after the last stream that is far above the mean, or 0 if the later ones cannot remove `excess`.
/// Such a stream always has a chunk in flight, which a move delays, whereas a light one moves between two chunks.
size_t skip_heavy_streams(std::span<const double> fractions, double excess) {
  const double max_fraction =
      std::min(kLoadControl.heavy_stream_fraction, kLoadControl.outlier_ratio * kLoadControl.outlier_ratio /
                                                       static_cast<double>(std::max<size_t>(fractions.size(), 1)));
  size_t index = fractions.size();
  while (index > 0 && fractions[index - 1] <= max_fraction) {
    --index;
  }
  const std::span light = fractions.subspan(index, std::min(fractions.size() - index, kLoadControl.max_stream_moves));
  return std::reduce(light.begin(), light.end()) >= excess ? index : 0;
}

}  // namespace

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

bool StreamMovePlanner::end_interval(const OverloadNotice& notice) {
  budget_ = std::min(1.0, budget_ + to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.estimate_lifetime));
  urgent_budget_ =
      std::min(1.0, urgent_budget_ + to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.smoothing_time));
  notice_ = notice;
  excess_time_ = notice.excess_fraction > 0 ? excess_time_ + kLoadControl.interval : 0s;
  // The reports and notices take two intervals to show the previous moves.
  if (excess_time_ <= (notice.is_urgent ? 2 * kLoadControl.interval : kLoadControl.move_delay)) {
    return false;
  }
  excess_time_ = {};
  return notice.is_urgent ? urgent_budget_ > 0 || notice.excess_fraction >= 1 : budget_ >= notice.excess_fraction;
}

std::vector<size_t> StreamMovePlanner::select_streams(std::span<const double> fractions, double leaving_fraction) {
  const double initial_excess = notice_.excess_fraction - leaving_fraction;
  double excess = initial_excess;
  // A move has a fixed cost, which a stream with a negligible part of the excess does not repay. An overloaded shard
  // may have only such streams.
  const bool must_shed = notice_.is_urgent || notice_.excess_fraction >= 1;
  const double min_fraction = must_shed ? 0 : excess / static_cast<double>(2 * kLoadControl.max_stream_moves);
  std::vector<size_t> indexes;
  for (size_t index = notice_.excess_fraction < 1 ? skip_heavy_streams(fractions, excess) : 0;
       index < fractions.size() && indexes.size() < kLoadControl.max_stream_moves; ++index) {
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
  if (!notice_.is_urgent) {
    budget_ = std::max(0.0, budget_ - (initial_excess - excess));
  } else if (notice_.excess_fraction < 1) {
    urgent_budget_ -= initial_excess - excess;
  }
  return indexes;
}

}  // namespace eagerpipe
