#pragma once

#include <map>
#include <set>

#include "controller/partition_moves.h"

namespace eagerpipe {

/// Tries other holders for a heavy partition whose stream lags, because the rate between two machines depends on the
/// pair. The attempts back off, since a stream may be catching up, or may saturate any pair. See
/// journal/holder-control.md.
class LaggingPartitions {
 public:
  /// Call it once per `kLoadControl.move_interval`, before any move for load. `is_catching_up` says that a
  /// failure explains any lag.
  void run_round(const RoleView& view, const std::vector<PartitionInfo>& partitions, MovePlanner& planner,
                 bool is_catching_up);

 private:
  /// In bytes per second, with one sample per round.
  struct MeanRate {
    double sum = 0;
    double sample_count = 0;

    void add_sample(double bytes_per_s) {
      sum += bytes_per_s;
      ++sample_count;
    }
    double get_mean() const { return sum / sample_count; }
  };

  /// Of a heavy partition.
  struct Search {
    /// Once it has lagged, it keeps the holders that carry it.
    bool is_pinned = false;
    /// The average while it does not lag; 0 if unknown.
    double usual_bytes_per_s = 0;
    /// The nodes with which the partition has lagged, as its primary and as the backup of its present primary.
    std::set<NodeId> slow_primaries;
    std::set<NodeId> slow_backups;
    /// The backup becomes the primary once it is complete.
    bool is_swap_due = false;
    int attempt_count = 0;
    Duration lag_free_time{};
    /// Since the lag began, and while it has lasted with the present holders.
    MeanRate whole_lag;
    MeanRate present_holders;

    void record_round(bool is_lagging, double bytes_per_s);
    bool is_attempt_due() const;
  };

  static void start_attempt(const PartitionInfo& partition, PartitionId id, PartitionLag lag, Search& search,
                            MovePlanner& planner);

  std::map<PartitionId, Search> searches_;
};

}  // namespace eagerpipe
