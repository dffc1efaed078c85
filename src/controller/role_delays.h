#pragma once

#include <map>
#include <vector>

#include "controller/role_view.h"

namespace eagerpipe {

/// A link with this delay no longer replicates.
inline constexpr Duration kStalledLinkDelay = 1s;

/// The standing delays of one role, attributed to the shards and links that cause them.
struct RoleDelays {
  struct Link {
    ShardId primary;
    ShardId follower;
    /// Includes the primary's write delay.
    Duration delay{};
  };

  /// Of the running nodes that are not impaired: the longest of a shard's write delay, the lateness of its node's
  /// heartbeat, and the delay that nearly all of its links have in one direction.
  std::map<ShardId, Duration> shards;
  std::vector<Link> links;
  /// The delay of the role's better shards. It exceeds the target delay only if the whole role is slow or overloaded.
  Duration usual_delay{};
  /// A longer delay is an outlier.
  Duration max_delay{};
  /// A shard or link with this delay makes no progress.
  Duration stall_delay{};
};

/// The result's `usual_delay` is at least `min_usual_delay`.
RoleDelays attribute_delays(const RoleView& view, Duration min_usual_delay);

/// Decides when a shard or link has been slow for long enough to repay a move of its partitions. A long delay does so
/// within seconds, and one of tens of milliseconds only if it recurs for most of half a minute.
class DelayEvidence {
 public:
  /// `excess_delay` is the delay less the tolerated one during the `elapsed` time, and may be negative.
  void record_delay(Duration excess_delay, Duration elapsed);
  /// Whether the delay has exceeded the tolerated one for most of the last second, by however little.
  bool is_lasting() const;
  bool is_sufficient() const;
  /// Spends the evidence. Returns false if the queue drains after the previous remedy, so that it needs no further one.
  bool request_remedy(Duration delay);

 private:
  /// The time above the tolerated delay less the time below it, so that an intermittent delay counts too.
  Duration slow_time_{};
  /// The decaying integral over time of the excess delay, in square seconds.
  double cost_ = 0;
  /// At the previous request_remedy, while the slowness lasts.
  Duration previous_delay_{};
};

}  // namespace eagerpipe
