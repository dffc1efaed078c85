#pragma once

#include <functional>

#include "controller/map_store.h"
#include "routing/cluster_map.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe::sim {

/// What etcd provides: a lease for the leader, and a list of map updates with compare-and-swap.
class SimulatedStore {
 public:
  using MapHandler = std::function<void(const ClusterMap&)>;

  /// `handle_map` gets each map that is stored.
  SimulatedStore(Simulation& simulation, MapHandler handle_map)
      : simulation_(simulation), handle_map_(std::move(handle_map)) {}

  /// One controller's client, which runs on that controller's loop.
  std::unique_ptr<MapStore> connect(EventLoop& loop, uint64_t incarnation);
  void set_available(bool is_available) { is_available_ = is_available; }
  void take_backup() { backup_ = contents_; }
  /// The store returns with the latest backup, or empty if there is none.
  void restore_backup();
  /// The last map that was written, also after restore_backup.
  const ClusterMap& get_map() const { return *map_; }

 private:
  class Client;

  struct Contents {
    std::vector<Bytes> updates;
    /// What `updates` amount to.
    std::shared_ptr<const ClusterMap> map = std::make_shared<ClusterMap>();
  };

  Simulation& simulation_;
  MapHandler handle_map_;
  bool is_available_ = true;
  /// The incarnation that has the lease.
  uint64_t leader_id_ = 0;
  TimePoint lease_end_time_;
  uint64_t revision_ = 0;
  Contents contents_;
  Contents backup_;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
};

}  // namespace eagerpipe::sim
