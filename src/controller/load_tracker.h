#pragma once

#include <cmath>
#include <map>
#include <set>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "controller/role_view.h"
#include "routing/imbalance_detector.h"

namespace eagerpipe {

/// A role's measured payload rates.
struct RoleLoad {
  bool is_heavy(size_t partition) const { return bytes_per_s[partition] >= heavy_bytes_per_s; }

  /// Indexed by PartitionId. All are 0 while the role's load is negligible.
  std::vector<double> bytes_per_s;
  /// From this rate on, a partition matters alone.
  double heavy_bytes_per_s = INFINITY;
  /// Light partitions may move to even out what the heavy ones leave.
  bool may_trim = false;
  /// The shards that have stayed above the mean: in the bytes of their primaries, and in those of all their copies.
  std::set<ShardId> transmit_overloaded_shards;
  std::set<ShardId> receive_overloaded_shards;
};

/// Payload rates by shard, as they will be when the moves in progress have ended. A shard transmits twice the bytes of
/// its primaries, to the backup and onward, and receives the bytes of all its copies.
struct ShardRates {
  struct Direction {
    /// Never iterated.
    absl::flat_hash_map<ShardId, double> bytes_per_s;
    /// Over the eligible shards.
    double mean_bytes_per_s = 0;

    void shift(ShardId source, ShardId target, double rate) {
      bytes_per_s[source] -= rate;
      bytes_per_s[target] += rate;
    }
  };

  ShardRates(const RoleView& view, const RoleLoad& load, const std::vector<PartitionInfo>& partitions);

  Direction transmit;
  Direction receive;
};

/// Estimates the rate of each partition of one role, and finds the shards that stay overloaded. See
/// journal/partition-placement.md.
class LoadTracker {
 public:
  /// Takes one sample. Call it a few times per second.
  RoleLoad update(const RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now);

 private:
  struct Estimate {
    ShardId primary;
    /// As it will be when a move in progress has ended.
    ShardId backup;
    /// The primary's meter plus `inherited_bytes_per_s`.
    double recent_bytes_per_s = 0;
    /// A new primary's meter starts at zero, so the previous one's value decays here as it would have there.
    double inherited_bytes_per_s = 0;
    /// The average of `recent_bytes_per_s`, without the ripple of flush timers.
    double smoothed_bytes_per_s = 0;
    Duration heavy_duration{};
  };

  /// Tells the detectors of the shards that have lost partitions, or gained a heavy one, since the last sample.
  void record_moves(const std::vector<PartitionInfo>& partitions, Duration now);
  /// Returns the sum of the recent rates.
  double update_estimates(const RoleView& view, const std::vector<PartitionInfo>& partitions, Duration interval);
  RoleLoad estimate_load(double total_bytes_per_s, size_t shard_count, Duration interval);

  std::vector<Estimate> estimates_;
  std::map<ShardId, ImbalanceDetector> transmit_detectors_;
  std::map<ShardId, ImbalanceDetector> receive_detectors_;
  size_t shard_count_ = 0;
  Duration fill_end_time_{};
  Duration last_update_time_{};
  /// No shard counts as overloaded before this time.
  Duration resume_time_{};
};

}  // namespace eagerpipe
