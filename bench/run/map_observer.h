#pragma once

#include "bench/check/history.h"
#include "bench/load/client_thread.h"

namespace eagerpipe::bench {

/// Follows the cluster map, and records when every partition has two complete copies.
class MapObserver {
 public:
  explicit MapObserver(const ClusterAccess& access);
  ~MapObserver() { thread_.stop(); }

  void start(const RunClock& clock);
  std::shared_ptr<const ClusterMap> get_map();
  void stop(History& history);

 private:
  void record_replication();

  ClientThread thread_;
  std::optional<RunClock> clock_;
  std::vector<ReplicationChange> changes_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe::bench
