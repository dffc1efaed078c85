#pragma once

#include <vector>

#include "base/time.h"
#include "controller/partition_moves.h"

namespace eagerpipe {

/// Smooths the reported payload rates of one role, and finds the partitions that stay heavy.
class LoadTracker {
 public:
  /// Takes one sample. Call it a few times per second.
  RoleLoad update(const RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now);

 private:
  struct Estimate {
    double bytes_per_s = 0;
    ShardId primary;
    /// A new primary measures from zero, and then catches up, so its first samples are ignored.
    Duration frozen_until{};
    Duration last_light_time{};
  };

  std::vector<Estimate> estimates_;
  double total_bytes_per_s_ = 0;
  Duration last_update_time_{};
};

}  // namespace eagerpipe
