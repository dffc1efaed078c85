#pragma once

#include <algorithm>
#include <set>

#include "base/identifiers.h"
#include "base/time.h"

namespace eagerpipe {

/// Returns load gradually to the shards of the node that failed last. A node that flaps or stays slow looks idle, so it
/// would otherwise attract healthy streams at once (P3). It restricts one node at a time, because admission keeps
/// headroom for the loss of only one. See journal/gray-failures.md.
class SlowStart {
 public:
  void record_failure(ShardId shard, uint64_t incarnation) {
    if (shards_.empty() || shards_.begin()->node != shard.node) {
      *this = {};
    } else if (progress_ > 0) {
      ramp_time_ = std::min(2 * ramp_time_, kMaxRampTime);
    }
    shards_.insert(shard);
    incarnation_ = incarnation;
    progress_ = kInitialProgress;
  }

  /// The restricted node has been connected for another `interval`, as `incarnation`.
  void advance(Duration interval, uint64_t incarnation) {
    if (incarnation != incarnation_ && ramp_time_ == kMinRampTime) {
      // A restart usually ends a first failure.
      progress_ = std::max(progress_, 1.0);
    }
    progress_ += to_seconds(interval) / to_seconds(ramp_time_);
    if (progress_ > kExpiryProgress) {
      *this = {};
    }
  }

  const std::set<ShardId>& get_shards() const { return shards_; }
  bool contains(ShardId shard) const { return shards_.contains(shard); }
  /// The shard gets a stream only if no other can take it.
  bool is_excluded(ShardId shard) const { return progress_ <= 0 && contains(shard); }
  /// The positive fraction of its usual share that the shard should have.
  double get_weight(ShardId shard) const { return contains(shard) ? std::clamp(progress_, kMinWeight, 1.0) : 1; }

 private:
  static constexpr Duration kMinRampTime = 20s;
  static constexpr Duration kMaxRampTime = 160s;
  /// The exclusion outlasts the reroutes, and lets the node's queues drain.
  static constexpr double kInitialProgress = -0.1;
  /// After this, a failure counts as the node's first.
  static constexpr double kExpiryProgress = 4;
  static constexpr double kMinWeight = 0.01;

  /// All are on one node.
  std::set<ShardId> shards_;
  /// Of the process that failed.
  uint64_t incarnation_ = 0;
  Duration ramp_time_ = kMinRampTime;
  /// The time since the exclusion ended, in units of ramp_time_.
  double progress_ = 0;
};

}  // namespace eagerpipe
