#pragma once

#include "bench/check/history.h"
#include "bench/load/client_thread.h"

namespace eagerpipe::bench {

/// Records when every partition has two complete copies, and when partitions move.
class MapRecorder {
 public:
  void record_map(const ClusterMap& map, double time_s);
  void add_records(History& history) const;

 private:
  std::vector<ReplicationChange> replication_changes_;
  std::vector<PartitionChange> partition_changes_;
  /// The first and the last holder of each ingress and sink partition in the previous map.
  std::vector<std::pair<ShardId, ShardId>> holders_;
};

/// Follows and records the cluster map.
class MapObserver {
 public:
  explicit MapObserver(const ClusterAccess& access);
  ~MapObserver() { thread_.stop(); }

  void start(const RunClock& clock);
  std::shared_ptr<const ClusterMap> get_map();
  void stop(History& history);

 private:
  void record_map();

  ClientThread thread_;
  std::optional<RunClock> clock_;
  MapRecorder recorder_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe::bench
