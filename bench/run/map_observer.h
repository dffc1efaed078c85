#pragma once

#include "bench/check/history.h"
#include "bench/load/client_thread.h"

namespace eagerpipe::bench {

/// Appends to `changes` if `map` differs from their last in whether every partition has two complete copies.
void record_replication(const ClusterMap& map, double time_s, std::vector<ReplicationChange>& changes);

/// Follows the cluster map, and records when every partition has two complete copies.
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
  std::vector<ReplicationChange> changes_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe::bench
