#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/time.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

/// `&ClusterMap::ingress_partitions` or `&ClusterMap::sink_partitions`.
using PartitionTable = std::vector<PartitionInfo> ClusterMap::*;

/// The newest cluster map that one event loop knows.
class MapView {
 public:
  enum class Event : uint8_t { kUpdate, kConfirmation };

  /// Calls a function after each `event`, for as long as it lives. Subscribers are called in the order of their
  /// creation.
  class Subscription {
   public:
    Subscription(MapView& view, std::function<void()> handler, Event event = Event::kUpdate)
        : handlers_(event == Event::kUpdate ? view.update_handlers_ : view.confirmation_handlers_),
          position_(handlers_.insert(handlers_.end(), std::move(handler))) {}
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription() { handlers_.erase(position_); }

   private:
    std::list<std::function<void()>>& handlers_;
    std::list<std::function<void()>>::iterator position_;
  };

  const ClusterMap& get() const { return *map_; }
  const std::shared_ptr<const ClusterMap>& get_shared() const { return map_; }

  /// On a node: a leading controller has had no newer map at some moment after this time. On a client: when a
  /// source last said that its map was current.
  TimePoint get_confirmation_time() const { return confirmation_time_; }
  void set_confirmation_time(TimePoint time) {
    confirmation_time_ = time;
    for (const auto& handler : confirmation_handlers_) {
      handler();
    }
  }

  /// Ignores a map that is not newer, and any other lineage once the cluster has data. A handler must not destroy its
  /// own subscription.
  void update(std::shared_ptr<const ClusterMap> map) {
    if (map->version > map_->version && (map->lineage == map_->lineage || !map_->has_data)) {
      map_ = std::move(map);
      for (const auto& handler : update_handlers_) {
        handler();
      }
    }
  }

 private:
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  TimePoint confirmation_time_;
  std::list<std::function<void()>> update_handlers_;
  std::list<std::function<void()>> confirmation_handlers_;
};

}  // namespace eagerpipe
