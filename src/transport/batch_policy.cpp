#include "transport/batch_policy.h"

#include <algorithm>
#include <cmath>

namespace eagerpipe::transport {
namespace {

/// Batching starts at the first value of each pair, and uses its whole budget from the second.
constexpr double kMinUtilization = 0.2;
constexpr double kFullUtilization = 0.45;
constexpr double kMinChunkRate = 3000;
constexpr double kFullChunkRate = 8000;
/// A shard with idle time uses kMinBudgetFraction of the longest interval. Between these utilizations that rises to all
/// of it: a queue would then delay its chunks by more than the batching that prevents the queue.
constexpr double kMinScarceUtilization = 0.55;
constexpr double kFullScarceUtilization = 0.85;
constexpr double kMinBudgetFraction = 1.0 / 3;
/// A group of this many links has the whole budget as its send interval. The total cost of messages for a given total
/// delay is lowest if each hop's interval follows the square root of its link count.
constexpr double kFullLinkCount = 12;
/// The share of the budget that a group of few links uses, and so does the wait for input. Such links then
/// send once per wake-up, and a chunk waits only once per hop.
constexpr double kBaseFraction = 0.5;
/// The share of the longest interval that direct log writes use, whose fixed cost is far above a message's.
constexpr double kWriteFraction = 0.4;
/// The input of one wake-up should fit in the core's cache.
constexpr double kMaxInputBytes = 512U << 10;
constexpr Duration kAveragingPeriod = 400ms;

double compute_ramp(double value, double min_value, double full_value) {
  return std::clamp((value - min_value) / (full_value - min_value), 0.0, 1.0);
}

}  // namespace

void BatchPolicy::update() {
  const double elapsed_seconds = to_seconds(loop_.get_time() - std::exchange(update_time_, loop_.get_time()));
  const double period_seconds = std::max(elapsed_seconds, to_seconds(kAveragingPeriod));
  chunk_rate_ +=
      (static_cast<double>(std::exchange(readable_channel_count_, 0)) - chunk_rate_ * elapsed_seconds) / period_seconds;
  byte_rate_ +=
      (static_cast<double>(std::exchange(received_bytes_, 0)) - byte_rate_ * elapsed_seconds) / period_seconds;

  const double chunk_pressure = compute_ramp(chunk_rate_, kMinChunkRate, kFullChunkRate);
  const double max_seconds = to_seconds(max_interval_);
  const double utilization = loop_.measure_utilization();
  const double scarcity = compute_ramp(utilization, kMinScarceUtilization, kFullScarceUtilization);
  const double budget_seconds = max_seconds * std::lerp(kMinBudgetFraction, 1.0, scarcity);
  pressure_ =
      max_seconds == 0 ? 0 : std::max(chunk_pressure, compute_ramp(utilization, kMinUtilization, kFullUtilization));
  loop_.set_input_interval(from_seconds(
      std::min(budget_seconds * kBaseFraction * chunk_pressure, kMaxInputBytes / std::max(byte_rate_, 1.0))));
  loop_.set_write_interval(from_seconds(max_seconds * kWriteFraction * pressure_));
  for (GroupState& group : groups_) {
    const double fraction = std::sqrt(static_cast<double>(std::exchange(group.link_count, 0)) / kFullLinkCount);
    group.send_interval = from_seconds(budget_seconds * pressure_ * std::clamp(fraction, kBaseFraction, 1.0));
  }
}

}  // namespace eagerpipe::transport
