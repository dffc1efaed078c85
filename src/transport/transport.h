#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/settings.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "transport/link.h"

namespace eagerpipe {

struct TransportSettings {
  enum class TransferMode : uint8_t { kEager, kStoreAndForward };

  /// kStoreAndForward is a baseline that the roles implement: a node passes a chunk on only when it has all of it.
  /// It gains nothing; see journal/eager-push.md.
  TransferMode transfer_mode = TransferMode::kEager;
  /// A link closes when its peer is silent for this long while an answer is due.
  Duration link_timeout = 1500ms;

  void visit_settings(SettingVisitor& visitor);
};

struct PortStatus {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

/// One shard's or client's links, which share its ports and its pool's input and output reserves. It outlives them.
class Transport {
 public:
  /// Returns the identity of a credential that may use the service, or throws Error(kAccessDenied).
  using Authenticator = std::function<PeerIdentity(Service, const std::string& credential)>;
  /// Takes an accepted link and sets its handler.
  using LinkAcceptor = std::function<void(std::unique_ptr<Link>)>;

  /// `credential` is presented on outgoing links.
  Transport(EventLoop& loop, Network& network, BufferPool& pool, TransportSettings settings, std::string credential);
  ~Transport();

  /// Throws Error if an address cannot be bound.
  void listen(const Endpoint& bind_addresses, Authenticator authenticator);
  void register_service(Service service, LinkAcceptor acceptor);
  std::unique_ptr<Link> connect(const Endpoint& endpoint, Service service, LinkHandler& handler);
  /// Closes the accepted links whose credential the authenticator now refuses.
  void revalidate_credentials();

  const TransportSettings& get_settings() const;
  std::vector<PortStatus> get_port_statuses() const;
};

}  // namespace eagerpipe
