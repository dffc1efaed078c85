#pragma once

#include "controller/role_view.h"

namespace eagerpipe {

/// Whether nearly all load of `primary` falls behind. Flow control keeps its delay short, and the rest of the queue is
/// at a tap or in the ingress log.
bool has_late_streams(const RoleView& view, ShardId primary);

/// Decides when a shard or link has been slow for long enough to repay a move of its partitions. A long delay does so
/// within seconds, and one of tens of milliseconds only if it recurs for most of half a minute.
class DelayEvidence {
 public:
  /// `excess_delay` is the delay less the tolerated one during the `elapsed` time. It may be negative.
  void record_delay(Duration excess_delay, bool are_streams_late, Duration elapsed);
  bool is_sufficient() const;
  bool is_slow() const { return slow_time_ > 0s; }
  /// Call it after a remedy, whose effect takes a while to show.
  void await_remedy();

 private:
  /// The time above the tolerated delay less the time below it, so that an intermittent delay counts too.
  Duration slow_time_{};
  /// The decaying integral over time of the excess delay, in square seconds.
  double cost_ = 0;
};

}  // namespace eagerpipe
