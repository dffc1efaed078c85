#pragma once

#include <memory>
#include <thread>

#include "node/node.h"

namespace httplib {
class Server;
struct Request;
}  // namespace httplib

namespace eagerpipe {

/// Serves docs/admin-api.md on threads of its own, until it is destroyed.
class AdminServer {
 public:
  /// Throws Error if the address cannot be bound.
  explicit AdminServer(Node& node);
  ~AdminServer();

 private:
  void add_public_routes();
  void add_admin_routes();
  bool has_emulator() const { return !node_.get_config().emulator.port_rates_mbit_s.empty(); }
  /// Throws Error (kAccessDenied).
  PeerIdentity authenticate(const httplib::Request& request);

  Node& node_;
  CredentialAuthority authority_;
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
};

}  // namespace eagerpipe
