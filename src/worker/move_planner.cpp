#include "worker/move_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace eagerpipe {
namespace {

/// A move has a fixed cost, so a stream uses at least this fraction of the budget for planned moves, or for urgent
/// ones.
constexpr double kMinPlannedCost = 1.0 / 200;
constexpr double kMinUrgentCost = 1.0 / 1000;
/// The times in which the two budgets refill.
constexpr Duration kPlannedRefillTime = 30s;
constexpr Duration kUrgentRefillTime = 8s;
/// Planned moves start once the square of the excess fraction has added up to this time: after 8 s for a tenth of the
/// demand, and after 1 s for 30%. Urgent ones start when the reports and notices show the previous moves.
constexpr Duration kPlannedMoveCost = 80ms;
constexpr Duration kUrgentMoveDelay = 2 * kLoadControl.interval;
/// The rest of an excess is within the error of the rates, and only the lightest streams would fit it.
constexpr double kMinExcess = 0.01;
/// This many light streams cost about as much as the pause of a heavy one.
constexpr size_t kLightMovesPerHeavyMove = 32;

/// Returns the index after the last stream that is far above the mean, or 0 if a few later ones cannot remove `excess`.
/// Such a stream always has a chunk in flight, which a move delays, whereas a light one moves between two chunks.
size_t skip_heavy_streams(std::span<const double> fractions, double excess) {
  const double max_fraction =
      std::min(kLoadControl.heavy_stream_fraction, kLoadControl.outlier_ratio * kLoadControl.outlier_ratio /
                                                       static_cast<double>(std::max<size_t>(fractions.size(), 1)));
  size_t index = fractions.size();
  while (index > 0 && fractions[index - 1] <= max_fraction) {
    --index;
  }
  const std::span light = fractions.subspan(index, std::min(fractions.size() - index, kLightMovesPerHeavyMove));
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
  const double interval_s = to_seconds(kLoadControl.interval);
  budget_ = std::min(1.0, budget_ + interval_s / to_seconds(kPlannedRefillTime));
  urgent_budget_ = std::min(1.0, urgent_budget_ + interval_s / to_seconds(kUrgentRefillTime));
  notice_ = notice;
  excess_time_ = notice.excess_fraction > 0 ? excess_time_ + kLoadControl.interval : 0s;
  excess_s_ = notice.excess_fraction > 0 ? excess_s_ + std::pow(notice.excess_fraction, 2) * interval_s : 0;
  const bool is_due = notice.is_urgent
                          ? excess_time_ > kUrgentMoveDelay && (urgent_budget_ > 0 || must_empty_shard())
                          : excess_time_ > kLoadControl.move_delay && excess_s_ >= to_seconds(kPlannedMoveCost) &&
                                budget_ >= std::min(notice.excess_fraction, 0.5F);
  if (is_due) {
    excess_time_ = {};
    excess_s_ = 0;
  }
  return is_due;
}

std::vector<size_t> StreamMovePlanner::select_streams(std::span<const double> fractions, double leaving_fraction) {
  double excess = notice_.excess_fraction - leaving_fraction;
  double& budget = notice_.is_urgent ? urgent_budget_ : budget_;
  // A stream with a negligible part of the excess does not repay its move. An overloaded shard may have only such ones.
  const double min_fraction = notice_.is_urgent ? 0 : excess / static_cast<double>(2 * kLoadControl.max_stream_moves);
  std::vector<size_t> indexes;
  for (size_t index = must_empty_shard() ? 0 : skip_heavy_streams(fractions, excess);
       index < fractions.size() && indexes.size() < kLoadControl.max_stream_moves; ++index) {
    const double fraction = fractions[index];
    // A heavy stream may exceed the excess, because its new shard can shed light streams in turn. The first one does so
    // only if it alone is far above this shard's share.
    const bool may_overshoot = index > 0 || fraction > 2 * (1 - notice_.excess_fraction);
    const bool fits = fraction > kLoadControl.heavy_stream_fraction
                          ? fraction <= notice_.max_stream_fraction && fraction <= (may_overshoot ? 2 : 1) * excess
                          : fraction <= excess;
    if (must_empty_shard()) {
      indexes.push_back(index);
    } else if (budget > 0 &&
               (notice_.excess_fraction >= 1 || (fits && fraction >= min_fraction && excess > kMinExcess))) {
      indexes.push_back(index);
      excess -= fraction;
      budget -= std::max(fraction, notice_.is_urgent ? kMinUrgentCost : kMinPlannedCost);
    }
  }
  return indexes;
}

}  // namespace eagerpipe
