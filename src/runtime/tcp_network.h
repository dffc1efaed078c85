#pragma once

#include <vector>

#include "runtime/epoll_loop.h"
#include "runtime/host_resolver.h"
#include "runtime/network.h"
#include "runtime/socket_address.h"

namespace eagerpipe {

/// Real TCP, with CUBIC and TCP_NODELAY. Its sockets are BufferedSockets.
class TcpNetwork final : public Network {
 public:
  /// `source_hosts` has, for each port, the local address of its outgoing connections; the kernel chooses for an empty
  /// one, and for a peer of another address family. Throws Error if a host cannot be resolved.
  explicit TcpNetwork(EpollLoop& loop, const std::vector<std::string>& source_hosts = {""});

  size_t get_port_count() const override { return source_addresses_.size(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  /// A host name is resolved on another thread, so that a slow name server does not block the loop.
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;
  HostResolver& get_resolver() { return resolver_; }

 private:
  EpollLoop& loop_;
  HostResolver resolver_;
  std::vector<SocketAddress> source_addresses_;
};

}  // namespace eagerpipe
