#pragma once

#include "runtime/epoll_loop.h"
#include "runtime/network.h"

namespace eagerpipe {

/// Connects the shards of one host through shared memory, past the ports, the link emulator and TLS of another network.
///
/// Each listener has a second, abstract Unix socket, whose name derives from its group and its advertised address. A
/// peer that is not found under such a name is reached through the other network: it has another label, or the same
/// label on another machine or in another network namespace. So is one of another user, which takes the place of TLS's
/// check of the server.
class HostNetwork final : public Network {
 public:
  /// Only networks with an equal `group` share memory. `advertised_addresses` has, for each port, the address by which
  /// peers know this shard's listener.
  HostNetwork(EpollLoop& loop, Network& inner, std::string group, Endpoint advertised_addresses);

  size_t get_port_count() const override { return inner_.get_port_count(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;

 private:
  EpollLoop& loop_;
  Network& inner_;
  std::string group_;
  Endpoint advertised_addresses_;
};

}  // namespace eagerpipe
