#include "controller/delay_evidence.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr Duration kMinSlowTime = 1s;
/// Moves delay a shard's streams about as much as 0.5 s of delay for a second, or 50 ms for ten seconds.
constexpr double kRemedyCost = 0.5;
/// The time constant with which the accumulated cost decays.
constexpr Duration kCostLifetime = 45s;
/// The delay that is added to an excess while streams fall behind.
constexpr Duration kLateStreamDelay = 1s;
/// A slow stage or path makes some of a primary's load late, and a slow holder nearly all of it.
constexpr double kMinLateFraction = 0.9;
/// Each further remedy needs new evidence too, or one long episode would empty the shard.
constexpr double kRetainedCostFraction = 0.5;

}  // namespace

bool has_late_streams(const RoleView& view, ShardId primary) {
  const LogReport& report = view.observations[primary.node].reports[primary.index];
  double total_bytes_per_s = 0;
  double late_bytes_per_s = 0;
  for (const PartitionLoad& load : report.partition_loads) {
    const bool is_late = load.lag != PartitionLag::kNone || view.backlogged_partitions.contains(load.partition);
    total_bytes_per_s += static_cast<double>(load.bytes_per_s);
    late_bytes_per_s += is_late ? static_cast<double>(load.bytes_per_s) : 0;
  }
  return report.overload == Overload::kIngress || late_bytes_per_s > kMinLateFraction * total_bytes_per_s;
}

void DelayEvidence::await_remedy() {
  slow_time_ = {};
  cost_ *= kRetainedCostFraction;
}

void DelayEvidence::record_delay(Duration excess_delay, bool are_streams_late, Duration elapsed) {
  slow_time_ = std::clamp<Duration>(slow_time_ + (excess_delay > 0s ? elapsed : -elapsed), 0s, kMinSlowTime);
  const Duration delay = excess_delay > 0s ? excess_delay + (are_streams_late ? kLateStreamDelay : 0s) : 0s;
  const double rate = to_seconds(delay) - cost_ / to_seconds(kCostLifetime);
  // The limit keeps one long delay from counting against the shard for minutes.
  cost_ = std::min(cost_ + rate * to_seconds(elapsed), 1.25 * kRemedyCost);
}

bool DelayEvidence::is_sufficient() const {
  return slow_time_ == kMinSlowTime && cost_ >= kRemedyCost;
}

}  // namespace eagerpipe
