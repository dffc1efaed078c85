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
  enum class PortPolicy : uint8_t { kLoadAdjustedHash, kStaticHash, kFrameHash, kLeastQueue };
  enum class CreditSizing : uint8_t { kDemandDriven, kFixed };

  /// kStoreAndForward is a baseline that the roles implement: a node passes a chunk on only when it has all of it.
  /// It gains nothing; see journal/eager-push.md.
  TransferMode transfer_mode = TransferMode::kEager;
  /// A link closes when its peer is silent for this long while an answer is due.
  Duration link_timeout = 1500ms;
  /// While a shard is busy, small output waits up to this long for more on its link; see journal/event-batching.md.
  Duration max_batch_interval = 12ms;
  /// The other policies are baselines that gain nothing: select one only to compare. See journal/multi-port-hashing.md.
  PortPolicy port_policy = PortPolicy::kLoadAdjustedHash;
  /// False is a baseline in which a slow receiver's memory is unbounded. See journal/credit-flow-control.md.
  bool has_credits = true;
  /// kFixed is a baseline that gives every peer an equal grant, which limits one heavy peer among many light ones.
  /// See journal/credit-flow-control.md.
  CreditSizing credit_sizing = CreditSizing::kDemandDriven;
  /// Recovery traffic gets at least this share of a link that also has a live backlog.
  uint64_t recovery_min_percent = 20;
  /// Recovery traffic gets at most this share of a shard's bytes while live traffic is delayed.
  uint64_t recovery_max_percent = 45;
  /// A peer that opens more channels loses its link.
  uint64_t max_channels_per_link = 100'000;
  /// Shifts the transport's periodic work. It is no setting of a node: a load generator emulates separate clocks with
  /// it.
  Duration tick_offset{};

  void visit_settings(SettingVisitor& visitor);
};

struct PortStatus {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

struct TenantLimit {
  /// Empty for the administrators.
  std::string tenant;
  /// Completes "the tenant has".
  std::string description;
};

struct TransportStatus {
  size_t link_count = 0;
  size_t connection_count = 0;
  /// Link credit that peers hold, and that this transport holds. At rest, the sums over all transports are equal.
  uint64_t granted_credit_bytes = 0;
  uint64_t held_credit_bytes = 0;
  uint64_t resent_frame_count = 0;
  /// Channels that were closed because their unconsumed items had exhausted the input reserve.
  uint64_t evicted_channel_count = 0;
  /// The limits at which links were refused or closed in the last minute.
  std::vector<TenantLimit> reached_limits;
};

/// One shard of one start of a node. The default names none in particular.
struct ShardIdentity {
  uint64_t incarnation = 0;
  uint16_t shard_index = 0;

  bool operator==(const ShardIdentity&) const = default;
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

  /// Refuses connections that expect another shard than `identity`. Throws Error if an address cannot be bound.
  void listen(const Endpoint& bind_addresses, Authenticator authenticator, ShardIdentity identity = {});
  void register_service(Service service, LinkAcceptor acceptor);
  /// A shard of the map is reached through connect_to_shard, which sets `expected_shard`.
  std::unique_ptr<Link> connect(const Endpoint& endpoint, Service service, LinkHandler& handler,
                                ShardIdentity expected_shard = {});
  /// Presents `credential` from now on, also on the open links. It has the identity of the previous one.
  void renew_credential(const std::string& credential);
  /// Closes the accepted links whose credential the authenticator now refuses.
  void revalidate_credentials();

  const TransportSettings& get_settings() const;
  std::vector<PortStatus> get_port_statuses() const;
  TransportStatus get_status() const;
  /// The highest Link::get_answer_delay of the links that it has opened, including closed ones.
  Duration get_answer_delay() const;
  /// The shard's thread has no idle time left, and received data queues up for it.
  bool is_saturated() const;
  /// Returns and clears the highest ratio of a data frame's bytes to its round trip in seconds. Some port is that fast.
  double take_max_frame_rate();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace eagerpipe
