#pragma once

#include <list>
#include <memory>

#include "routing/map_publisher.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Serves one shard's map to MapClients: those of taps and consumers, and those of nodes without a leader.
class MapServer {
 public:
  MapServer(Transport& transport, MapView& view);
  ~MapServer();

  /// Tells the clients that this node follows a leading controller. Call it at each heartbeat while it does.
  void confirm_map();
  const std::shared_ptr<MapPublisher>& get_publisher() const { return publisher_; }

 private:
  class Session;

  std::shared_ptr<MapPublisher> publisher_;
  std::list<Session> sessions_;
};

}  // namespace eagerpipe
