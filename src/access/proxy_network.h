#pragma once

#include <optional>
#include <vector>

#include "runtime/host_resolver.h"
#include "runtime/tls_network.h"

namespace eagerpipe {

/// Makes every connection to a proxy, and names its destination in the TLS server name. TLS ends at the node.
///
/// A failed proxy looks like a failed node, so a connection whose handshake fails or is late also tries the other
/// addresses of the proxies. The first complete handshake wins, and later connections start with its proxy.
class ProxyNetwork final : public Network {
 public:
  /// `proxies` is not empty. A host name stands for all of its addresses.
  ProxyNetwork(EventLoop& loop, TlsNetwork& inner, HostResolver& resolver, std::vector<Address> proxies)
      : loop_(loop), inner_(inner), resolver_(resolver), proxies_(std::move(proxies)) {}

  size_t get_port_count() const override { return inner_.get_port_count(); }
  std::unique_ptr<Listener> listen(size_t port_index, const Address& address, AcceptHandler handler) override {
    return inner_.listen(port_index, address, std::move(handler));
  }
  std::unique_ptr<Socket> connect(size_t port_index, const Address& address) override;

 private:
  class ProxySocket;

  EventLoop& loop_;
  TlsNetwork& inner_;
  HostResolver& resolver_;
  std::vector<Address> proxies_;
  /// The numeric address and the duration of the last complete handshake.
  std::optional<Address> preferred_proxy_;
  Duration handshake_duration_{};
};

}  // namespace eagerpipe
