#pragma once

#include <array>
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
  enum class Event : uint8_t {
    kUpdate,
    kConfirmation,
    /// A call of request_update.
    kRequest,
    /// The MapClient is about to close its link. A subscriber supplies the maps from now on, or calls request_update.
    kQuiet,
  };

  /// Calls a function after each `event`, for as long as it lives. Subscribers are called in the order of their
  /// creation.
  class Subscription {
   public:
    Subscription(MapView& view, std::function<void()> handler, Event event = Event::kUpdate)
        : handlers_(view.get_handlers(event)), position_(handlers_.insert(handlers_.end(), std::move(handler))) {}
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
    notify_subscribers(Event::kConfirmation);
  }

  /// On a client: something has failed that a newer map may explain, so the MapClient must have a current source.
  void request_update() { notify_subscribers(Event::kRequest); }
  /// Returns whether `event` has any subscriber.
  bool notify_subscribers(Event event) {
    for (const auto& handler : get_handlers(event)) {
      handler();
    }
    return !get_handlers(event).empty();
  }

  /// Ignores a map that is not newer, and any other lineage once the cluster has data. A handler must not destroy its
  /// own subscription.
  void update(std::shared_ptr<const ClusterMap> map) {
    if (map->version > map_->version && (map->lineage == map_->lineage || !map_->has_data)) {
      map_ = std::move(map);
      notify_subscribers(Event::kUpdate);
    }
  }

 private:
  std::list<std::function<void()>>& get_handlers(Event event) { return handlers_[static_cast<size_t>(event)]; }

  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  TimePoint confirmation_time_;
  std::array<std::list<std::function<void()>>, static_cast<size_t>(Event::kQuiet) + 1> handlers_;
};

}  // namespace eagerpipe
