#pragma once

#include "node/http_server.h"
#include "node/indicator_store.h"
#include "node/node.h"

namespace eagerpipe {

/// Serves docs/admin-api.md on threads of its own, until it is destroyed.
class AdminServer {
 public:
  /// Throws Error if the address cannot be bound.
  AdminServer(Node& node, IndicatorStore& indicators);

 private:
  /// Throws Error unless the caller may make the request.
  HttpRoute find_route(const HttpRequestHead& head);
  HttpRoute find_indicator_route(const HttpRequestHead& head, const PeerIdentity& caller);
  /// These return null for an unknown request.
  std::function<HttpResponse()> find_public_handler(const HttpRequestHead& head);
  std::function<nlohmann::json(const nlohmann::json& arguments)> find_handler(const HttpRequestHead& head,
                                                                              const PeerIdentity& caller);
  bool has_emulator() const { return !node_.get_config().emulator.port_rates_mbit_s.empty(); }
  /// Throws Error (kAccessDenied), or kUnavailable if the node cannot know whether the credential is revoked.
  PeerIdentity authenticate(const HttpRequestHead& head);

  Node& node_;
  IndicatorStore& indicators_;
  HttpServer server_;
};

}  // namespace eagerpipe
