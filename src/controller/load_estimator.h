#pragma once

#include <vector>

#include "controller/role_view.h"

namespace eagerpipe {

/// Estimates the load of each partition of one role from the primaries' reports. It averages out each partition's usual
/// ripple, and follows a change beyond that ripple at once. See journal/holder-control.md.
class LoadEstimator {
 public:
  /// Takes one sample. Call it once per `kLoadControl.move_interval`.
  void update(const RoleView& view, const std::vector<PartitionInfo>& partitions);
  const RoleLoad& get_load() const { return load_; }

 private:
  /// All rates are in bytes per second.
  struct Estimate {
    /// The shard that reports the partition, if any.
    ShardId primary;
    /// The primary's meter plus `inherited_rate`.
    double recent_rate = 0;
    /// A new primary's meter starts at zero, so the previous one's value decays here as it would have there.
    double inherited_rate = 0;
    /// These two are multiples of the mean partition's rate, so that a change of the whole load is no change.
    double smoothed_load = 0;
    double mean_deviation = 0;
    /// Since the last change beyond the ripple.
    double sample_count = 0;

    /// The part of the deviation of `load` from `smoothed_load` that is usual for this partition.
    double compute_ripple(double load) const;
  };

  /// Returns the sum of the recent rates.
  double update_rates(const RoleView& view, const std::vector<PartitionInfo>& partitions);

  std::vector<Estimate> estimates_;
  /// From 0 to 1. A load that has recently delayed the whole role is not negligible, however low its rate is.
  double overload_evidence_ = 0;
  double smoothed_total_rate_ = 0;
  RoleLoad load_;
};

}  // namespace eagerpipe
