#include "controller/load_tracker.h"

#include <algorithm>
#include <cmath>

namespace eagerpipe {
namespace {

constexpr Duration kSmoothingTime = 1s;
constexpr Duration kSettlingTime = 2s;
/// A shorter burst ends before a move could help.
constexpr Duration kMinHeavyTime = 2s;
/// A heavy partition has at least this share of a mean shard's bytes.
constexpr double kHeavyShare = 0.03;
constexpr double kNegligibleShardBytesPerS = 1e6;

}  // namespace

RoleLoad LoadTracker::update(const RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now) {
  std::vector<double> samples(partitions.size());
  double total_sample = 0;
  size_t shard_count = 0;
  view.visit_reports([&](ShardId shard, const LogReport& report) {
    ++shard_count;
    total_sample += report.primary_bytes_per_s;
    for (const PartitionLoad& load : report.heaviest_partitions) {
      if (load.partition < partitions.size() && partitions[load.partition].get_primary() == shard) {
        samples[load.partition] = load.bytes_per_s;
      }
    }
  });
  const double weight = 1 - std::exp(-to_seconds(now - last_update_time_) / to_seconds(kSmoothingTime));
  last_update_time_ = now;
  total_bytes_per_s_ += weight * (total_sample - total_bytes_per_s_);
  const double shard_bytes_per_s = total_bytes_per_s_ / std::max<size_t>(shard_count, 1);

  estimates_.resize(partitions.size(), {.last_light_time = now});
  RoleLoad load{.heavy_bytes_per_s = std::vector<double>(partitions.size())};
  double light_bytes_per_s = total_bytes_per_s_;
  for (size_t id = 0; id < partitions.size(); ++id) {
    Estimate& estimate = estimates_[id];
    const ShardId primary = partitions[id].get_primary();
    if (const ShardId previous = std::exchange(estimate.primary, primary); previous.is_valid() && previous != primary) {
      estimate.frozen_until = now + kSettlingTime;
    }
    if (now >= estimate.frozen_until) {
      estimate.bytes_per_s += weight * (samples[id] - estimate.bytes_per_s);
    }
    if (shard_bytes_per_s < kNegligibleShardBytesPerS || estimate.bytes_per_s < kHeavyShare * shard_bytes_per_s) {
      estimate.last_light_time = now;
    } else if (now - estimate.last_light_time >= kMinHeavyTime) {
      load.heavy_bytes_per_s[id] = estimate.bytes_per_s;
      light_bytes_per_s -= estimate.bytes_per_s;
    }
  }
  load.light_bytes_per_s = std::max(light_bytes_per_s, 0.0) / partitions.size();
  return load;
}

}  // namespace eagerpipe
