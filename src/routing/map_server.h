#pragma once

#include <list>
#include <map>
#include <tuple>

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

  /// The credential's kind, the tenant of a consumer credential, and is_administrator_reader.
  using AudienceKey = std::tuple<CredentialKind, std::string, bool>;

  std::shared_ptr<MapSender> get_sender(const PeerIdentity& peer);
  void publish_map();

  MapView& view_;
  /// Peers that see the same map share a sender. One that no session uses lasts until the next map.
  std::map<AudienceKey, std::shared_ptr<MapSender>> senders_;
  std::list<Session> sessions_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe
