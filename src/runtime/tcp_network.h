#pragma once

#include <vector>

#include "runtime/epoll_loop.h"
#include "runtime/host_resolver.h"
#include "runtime/network.h"
#include "runtime/socket_address.h"

namespace eagerpipe {

/// BBR paces each connection with timers, which costs CPU time on a fast local network.
inline constexpr const char* kDefaultCongestionControl = "cubic";

/// Why this process cannot use the TCP congestion control `name`; empty if it can.
std::string find_congestion_control_problem(const std::string& name);

/// Real TCP, with TCP_NODELAY. Its sockets are BufferedSockets.
class TcpNetwork final : public Network {
 public:
  /// `source_hosts` has, for each port, the local address of its outgoing connections; the kernel chooses for an empty
  /// one, and for a peer of another address family. Throws Error if a host cannot be resolved. The system's congestion
  /// control applies if find_congestion_control_problem reports one for `congestion_control`.
  explicit TcpNetwork(EpollLoop& loop, const std::vector<std::string>& source_hosts = {""},
                      std::string congestion_control = kDefaultCongestionControl);

  size_t get_port_count() const override { return source_addresses_.size(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override;
  /// A host name is resolved on another thread, so that a slow name server does not block the loop.
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;
  HostResolver& get_resolver() { return resolver_; }

 private:
  EpollLoop& loop_;
  HostResolver resolver_;
  std::string congestion_control_;
  std::vector<SocketAddress> source_addresses_;
};

}  // namespace eagerpipe
