#include "controller/load_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

/// Of the role's rate to its average.
constexpr double kMinSteadyRatio = 0.75;

/// The factor by which an exponential average forgets its past in one sample.
double compute_decay(Duration time_constant) {
  return std::exp(-to_seconds(kLoadControl.move_interval) / to_seconds(time_constant));
}

}  // namespace

double LoadEstimator::Estimate::compute_ripple(double load) const {
  const double max_ripple = kLoadControl.outlier_ratio * (mean_deviation + 1);
  return std::clamp(load - smoothed_load, -max_ripple, max_ripple);
}

void LoadEstimator::update(const RoleView& view, const std::vector<PartitionInfo>& partitions) {
  const double total_rate = std::max(update_rates(view, partitions), 1.0);
  const double mean_rate = total_rate / static_cast<double>(partitions.size());
  load_.expected.resize(partitions.size());
  // A nearly idle role says little about its future load, so its partitions count as equal.
  const double shard_rate = total_rate / view.count_eligible_shards();
  overload_evidence_ = view.is_overloaded
                           ? std::lerp(1.0, overload_evidence_, compute_decay(kLoadControl.ejection_time))
                           : overload_evidence_ * compute_decay(kLoadControl.estimate_lifetime);
  const double confidence =
      std::max(1 / (1 + std::pow(kLoadControl.negligible_bytes_per_s / shard_rate, 2)), overload_evidence_);
  const double gain = 1 - compute_decay(kLoadControl.partition_smoothing_time);
  smoothed_total_rate_ = std::lerp(smoothed_total_rate_, total_rate, gain);
  // The average never reaches the rate of an idle role.
  load_.is_falling =
      smoothed_total_rate_ > kLoadControl.negligible_bytes_per_s && total_rate < kMinSteadyRatio * smoothed_total_rate_;
  // A new heavy partition lowers the relative load of all others, which is no ripple of theirs.
  double smoothed_sum = 0;
  double deviation_sum = 0;
  for (const Estimate& estimate : estimates_) {
    smoothed_sum += estimate.smoothed_load;
    deviation_sum += estimate.compute_ripple(estimate.recent_rate / mean_rate);
  }
  const double scale = 1 + deviation_sum / std::max(smoothed_sum, 1.0);
  for (size_t id = 0; id < partitions.size(); ++id) {
    Estimate& estimate = estimates_[id];
    const double load = estimate.recent_rate / mean_rate;
    estimate.smoothed_load *= scale;
    const double deviation = estimate.compute_ripple(load);
    const bool is_ripple = deviation == load - estimate.smoothed_load;
    estimate.mean_deviation += gain * (std::abs(deviation) - estimate.mean_deviation);
    // The average restarts at a change, and weights later samples more, because the primary's meter is still settling.
    estimate.sample_count = is_ripple ? estimate.sample_count + 1 : 1;
    estimate.smoothed_load = std::lerp(estimate.smoothed_load, load, std::max(gain, 2 / (estimate.sample_count + 1)));
    load_.expected[id] = std::lerp(1.0, estimate.smoothed_load, confidence);
  }
}

double LoadEstimator::update_rates(const RoleView& view, const std::vector<PartitionInfo>& partitions) {
  estimates_.resize(partitions.size(), {.smoothed_load = 1});
  std::vector<double> samples(partitions.size());
  std::vector<ShardId> reporters(partitions.size());
  // The map shows a handover up to 2 s later, and the partition must not look idle meanwhile.
  view.visit_reports([&](ShardId shard, const LogReport& report) {
    for (const PartitionLoad& load : report.partition_loads) {
      if (load.partition < partitions.size() &&
          (!reporters[load.partition].is_valid() || partitions[load.partition].get_primary() == shard)) {
        samples[load.partition] = static_cast<double>(load.bytes_per_s);
        reporters[load.partition] = shard;
      }
    }
  });
  const double inherited_decay = compute_decay(PartitionLoad::kTimeConstant);
  double total_rate = 0;
  for (size_t id = 0; id < partitions.size(); ++id) {
    Estimate& estimate = estimates_[id];
    const bool has_new_reporter = std::exchange(estimate.primary, reporters[id]) != reporters[id];
    estimate.inherited_rate = (has_new_reporter ? estimate.recent_rate : estimate.inherited_rate) * inherited_decay;
    estimate.recent_rate = samples[id] + estimate.inherited_rate;
    total_rate += estimate.recent_rate;
  }
  return total_rate;
}

}  // namespace eagerpipe
