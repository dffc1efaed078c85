#pragma once

#include <list>

#include "routing/map_transfer.h"
#include "routing/map_view.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Serves one shard's map to MapClients: those of taps and consumers, and those of nodes without a leader.
class MapServer {
 public:
  MapServer(Transport& transport, MapView& view);
  ~MapServer();

  /// Tells the clients that this node follows a leading controller. Call it at each heartbeat while it does.
  void confirm_map();

 private:
  class Session;

  void publish_map(const std::shared_ptr<const ClusterMap>& map);

  MapSender client_sender_{MapAudience::kClients};
  MapSender node_sender_{MapAudience::kNodes};
  std::list<Session> sessions_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe
