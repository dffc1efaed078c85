#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace eagerpipe {

/// Every tuning value of the control logic, which docs/load-balancing.md describes. None of them affects a result or
/// the safety of stored data (I13).
struct LoadControl {
  // Signal, stage placement and failure detection.

  /// The period of every measurement, load report and decision.
  Duration interval = 100ms;
  /// A queue whose minimum sojourn time in an interval exceeds this has a standing delay that is worth removing.
  Duration target_delay = 20ms;
  /// The time constant of served rates and capacities.
  Duration averaging_time = 600ms;
  /// A capacity that no traffic has confirmed for this long is unknown again, and an ejection this old is forgotten.
  Duration estimate_lifetime = 30s;
  /// Weights are computed for at least this utilization, so that noise in the capacities cannot concentrate a light
  /// load. A peer with less than the remaining fraction of the typical capacity gets nothing until it is needed.
  double planning_utilization = 0.65;
  /// The duration of a first ejection, and of the good signal that readmits a peer.
  Duration ejection_time = 1s;

  // Placement of partitions.

  // Admission, scheduling and checkpoints.

  /// Excess traffic gets this share of a stage that also has a live backlog.
  uint64_t min_excess_percent = 10;
  /// A chunk that has waited longer in the ingress log is backlog, of which only the established rate is live traffic.
  Duration max_log_delay = 50ms;
  /// A stream whose oldest pending chunk is younger has caught up. A longer backlog at a saturated stage is an
  /// overload.
  Duration max_backlog_time = 300ms;
  /// The time constant with which an established rate falls. It spans a failure and the pauses of a bursty stream.
  Duration established_rate_lifetime = 30s;
  /// A stream's weight suffices to replay its input and compute its next result in this time.
  Duration max_replay_time = 2s;
};

inline constexpr LoadControl kLoadControl;

}  // namespace eagerpipe
