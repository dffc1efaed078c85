#include "controller/load_tracker.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr Duration kSmoothingTime = 2s;
/// A delay of its chunks lowers a heavy partition's recent rate by up to this factor, and must not attract partitions.
constexpr double kMaxDelayFactor = 1.5;
/// Bounds the weight of the first sample, and of one after a pause.
constexpr Duration kMaxSampleInterval = 500ms;
/// Admission control makes saturation intermittent.
constexpr Duration kSaturationHoldTime = 5s;
/// After a shard has joined. At other times an underloaded shard is no reason to move: among many, there always is one.
constexpr Duration kFillTime = 15s;
/// One large chunk does not make a partition heavy.
constexpr Duration kMinHeavyTime = 750ms;
/// A heavy partition has at least this share of a mean shard's bytes, and this multiple of a mean partition's.
constexpr double kHeavyShardShare = 0.03;
constexpr double kHeavyPartitionFactor = 3;
constexpr double kNegligibleShardBytesPerS = 1e6;
/// The light partitions' recent total is within this fraction of their smoothed total while the load is steady.
constexpr double kMaxSteadyChange = 0.25;
/// Moving a sink partition reroutes its streams, whose input may be far larger than their results.
constexpr double kCoarseTolerance = 0.2;
/// Below this mean rate, single chunks change a shard's measured rate by more than the fine tolerance, and moves would
/// never end (journal/scale.md).
constexpr double kMinFineShardBytesPerS = 5e6;

bool is_role_saturated(const RoleView& view) {
  size_t count = 0;
  view.visit_reports([&](ShardId /*shard*/, const LogReport& report) { count += report.is_saturated ? 1 : 0; });
  return 2 * count > view.count_eligible_shards();
}

bool has_underloaded_shard(const RoleView& view, ShardRates::Direction& direction) {
  bool is_found = false;
  view.visit_reports([&](ShardId shard, const LogReport& /*report*/) {
    is_found |= view.is_eligible(shard.node) &&
                direction.bytes_per_s[shard] < ImbalanceDetector::kUnderloadFactor * direction.mean_bytes_per_s;
  });
  return is_found;
}

double compute_decay(Duration interval, Duration time_constant) {
  return std::exp(-to_seconds(interval) / to_seconds(time_constant));
}

std::set<ShardId> detect_overloads(const RoleView& view, ShardRates::Direction& direction, double tolerance,
                                   Duration interval, std::map<ShardId, ImbalanceDetector>& detectors) {
  std::set<ShardId> shards;
  view.visit_reports([&](ShardId shard, const LogReport& /*report*/) {
    if (view.is_eligible(shard.node)) {
      ImbalanceDetector& detector = detectors[shard];
      detector.update(direction.bytes_per_s[shard] / std::max(direction.mean_bytes_per_s, 1.0) - 1, tolerance,
                      interval);
      if (detector.is_overloaded()) {
        shards.insert(shard);
      }
    }
  });
  return shards;
}

/// Other shards lose partitions to a failure or for counts.
void record_overload_moves(const std::set<ShardId>& sources, std::map<ShardId, ImbalanceDetector>& detectors) {
  for (auto& [shard, detector] : detectors) {
    if (detector.is_overloaded() && sources.contains(shard)) {
      detector.record_move();
    }
  }
}

}  // namespace

ShardRates::ShardRates(const RoleView& view, const RoleLoad& load, const std::vector<PartitionInfo>& partitions) {
  const auto shard_count = static_cast<double>(std::max<size_t>(view.count_eligible_shards(), 1));
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (const double rate = load.bytes_per_s[id]; rate > 0 && partitions[id].state == PartitionState::kActive) {
      transmit.bytes_per_s[partitions[id].holders.front().shard] += rate;
      receive.bytes_per_s[partitions[id].holders.front().shard] += rate;
      receive.bytes_per_s[partitions[id].holders.back().shard] += rate;
      transmit.mean_bytes_per_s += rate / shard_count;
    }
  }
  receive.mean_bytes_per_s = 2 * transmit.mean_bytes_per_s;
}

RoleLoad LoadTracker::update(const RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now) {
  const Duration interval = std::min(now - std::exchange(last_update_time_, now), kMaxSampleInterval);
  const size_t previous_shard_count = std::exchange(shard_count_, view.count_eligible_shards());
  if (previous_shard_count > 0 && previous_shard_count < shard_count_) {
    // Tolerances would keep a new shard from getting its share.
    fill_end_time_ = now + kFillTime;
    transmit_detectors_.clear();
    receive_detectors_.clear();
  }
  estimates_.resize(partitions.size());
  record_moves(partitions, now);
  const double total_bytes_per_s = update_estimates(view, partitions, interval);
  RoleLoad load = estimate_load(total_bytes_per_s, std::max<size_t>(shard_count_, 1), interval);
  load.may_trim &= view.role == kIngressRole;
  ShardRates rates(view, load, partitions);
  const bool is_fine = view.role == kIngressRole && rates.transmit.mean_bytes_per_s >= kMinFineShardBytesPerS;
  const bool is_filling = now < fill_end_time_ && has_underloaded_shard(view, rates.transmit);
  const double tolerance = !is_fine ? kCoarseTolerance : is_filling ? 0 : ImbalanceDetector::kTolerance;
  load.transmit_overloaded_shards = detect_overloads(view, rates.transmit, tolerance, interval, transmit_detectors_);
  load.receive_overloaded_shards = detect_overloads(view, rates.receive, tolerance, interval, receive_detectors_);
  // The rates are then what the shards could take, and a backfill would only add to their work.
  resume_time_ = is_role_saturated(view) ? now + kSaturationHoldTime : resume_time_;
  if (now < resume_time_) {
    load.transmit_overloaded_shards.clear();
    load.receive_overloaded_shards.clear();
  }
  return load;
}

void LoadTracker::record_moves(const std::vector<PartitionInfo>& partitions, Duration now) {
  std::set<ShardId> former_primaries;
  std::set<ShardId> former_backups;
  std::set<ShardId> heavy_targets;
  for (size_t id = 0; id < partitions.size(); ++id) {
    Estimate& estimate = estimates_[id];
    const ShardId backup = partitions[id].holders.empty() ? ShardId{} : partitions[id].holders.back().shard;
    if (partitions[id].get_primary() != estimate.primary) {
      former_primaries.insert(estimate.primary);
      if (estimate.heavy_duration >= kMinHeavyTime) {
        heavy_targets.insert(partitions[id].get_primary());
      }
    } else if (backup != estimate.backup) {
      former_backups.insert(estimate.backup);
    }
    estimate.backup = backup;
  }
  if (now >= fill_end_time_) {
    record_overload_moves(former_primaries, transmit_detectors_);
    record_overload_moves(former_backups, receive_detectors_);
  }
  for (const ShardId shard : heavy_targets) {
    transmit_detectors_[shard].presume_overload();
  }
}

double LoadTracker::update_estimates(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                     Duration interval) {
  std::vector<double> samples(partitions.size());
  view.visit_reports([&](ShardId shard, const LogReport& report) {
    for (const PartitionLoad& load : report.partition_loads) {
      if (load.partition < partitions.size() && partitions[load.partition].get_primary() == shard) {
        samples[load.partition] = load.bytes_per_s;
      }
    }
  });
  const double inherited_decay = compute_decay(interval, PartitionLoad::kTimeConstant);
  const double smoothing_weight = 1 - compute_decay(interval, kSmoothingTime);
  double total_bytes_per_s = 0;
  for (size_t id = 0; id < partitions.size(); ++id) {
    Estimate& estimate = estimates_[id];
    const ShardId primary = partitions[id].get_primary();
    const bool has_new_primary = std::exchange(estimate.primary, primary) != primary;
    estimate.inherited_bytes_per_s =
        has_new_primary ? estimate.recent_bytes_per_s : estimate.inherited_bytes_per_s * inherited_decay;
    estimate.recent_bytes_per_s = samples[id] + estimate.inherited_bytes_per_s;
    estimate.smoothed_bytes_per_s += smoothing_weight * (estimate.recent_bytes_per_s - estimate.smoothed_bytes_per_s);
    total_bytes_per_s += estimate.recent_bytes_per_s;
  }
  return total_bytes_per_s;
}

/// A heavy partition counts with its recent rate, so that a new one is seen soon, unless that is a dip. The others
/// count with their smoothed rates, scaled to their recent total.
RoleLoad LoadTracker::estimate_load(double total_bytes_per_s, size_t shard_count, Duration interval) {
  RoleLoad load{.bytes_per_s = std::vector<double>(estimates_.size())};
  const double shard_bytes_per_s = total_bytes_per_s / static_cast<double>(shard_count);
  if (shard_bytes_per_s < kNegligibleShardBytesPerS) {
    return load;
  }
  load.heavy_bytes_per_s = std::max(kHeavyShardShare * shard_bytes_per_s,
                                    kHeavyPartitionFactor * total_bytes_per_s / static_cast<double>(estimates_.size()));
  double recent_light_bytes_per_s = 0;
  double smoothed_light_bytes_per_s = 0;
  for (Estimate& estimate : estimates_) {
    const bool is_above = estimate.recent_bytes_per_s >= load.heavy_bytes_per_s;
    estimate.heavy_duration = is_above ? estimate.heavy_duration + interval : Duration::zero();
    if (!is_above && estimate.smoothed_bytes_per_s < load.heavy_bytes_per_s) {
      recent_light_bytes_per_s += estimate.recent_bytes_per_s;
      smoothed_light_bytes_per_s += estimate.smoothed_bytes_per_s;
    }
  }
  const double scale = (recent_light_bytes_per_s + 1) / (smoothed_light_bytes_per_s + 1);
  load.may_trim = std::abs(scale - 1) <= kMaxSteadyChange;
  for (size_t id = 0; id < estimates_.size(); ++id) {
    const Estimate& estimate = estimates_[id];
    const bool uses_recent = estimate.heavy_duration >= kMinHeavyTime ||
                             (estimate.smoothed_bytes_per_s >= load.heavy_bytes_per_s && estimate.heavy_duration == 0s);
    load.bytes_per_s[id] = uses_recent ? std::clamp(estimate.smoothed_bytes_per_s, estimate.recent_bytes_per_s,
                                                    kMaxDelayFactor * estimate.recent_bytes_per_s)
                                       : estimate.smoothed_bytes_per_s * scale;
  }
  return load;
}

}  // namespace eagerpipe
