#include "transport/transport.h"

#include <map>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/error.h"
#include "transport/handshake_acceptor.h"
#include "transport/peer_link.h"

namespace eagerpipe {

using transport::Connection;
using transport::Hello;
using transport::kIdleTickInterval;
using transport::kTickInterval;
using transport::PeerLink;
using transport::Welcome;

namespace {

constexpr double kSaturatedUtilization = 0.9;
/// A loop without idle time may still keep up, with larger batches.
constexpr Duration kSaturatedReadDelay = 20ms;

}  // namespace

void TransportSettings::visit_settings(SettingVisitor& visitor) {
  visitor.visit_enum("transport.transfer_mode", transfer_mode, {"eager", "store_and_forward"});
  visitor.visit("transport.link_timeout_ms", link_timeout);
  visitor.visit("transport.max_batch_interval_ms", max_batch_interval);
  visitor.visit_enum("transport.port_policy", port_policy,
                     {"load_adjusted_hash", "static_hash", "frame_hash", "least_queue"});
  visitor.visit("transport.credits", has_credits);
  visitor.visit_enum("transport.credit_sizing", credit_sizing, {"demand_driven", "fixed"});
  visitor.visit("transport.recovery_min_percent", recovery_min_percent, 1, 90);
  visitor.visit("transport.recovery_max_percent", recovery_max_percent, 1, 90);
  visitor.visit("transport.max_channels_per_link", max_channels_per_link, 1, 10'000'000);
}

class Transport::Implementation {
 public:
  Implementation(EventLoop& loop, Network& network, BufferPool& pool, TransportSettings settings,
                 std::string credential)
      : context(loop, network, pool, settings, std::move(credential),
                {.tick = [this] { tick(); },
                 .serve_waiting_links = [this] { serve_waiting_links(); },
                 .collect_garbage = [this] { collect_garbage(); }}),
        handshakes(context, [this](std::unique_ptr<Connection>& connection, size_t port_index, const Hello& hello) {
          return accept_hello(connection, port_index, hello);
        }) {}

  /// Writes what the links still have for their peers, such as their last control messages.
  ~Implementation() {
    for (const auto& link : links) {
      link->flush();
    }
  }

  transport::TransportContext context;
  transport::HandshakeAcceptor handshakes;
  std::vector<std::unique_ptr<PeerLink>> links;
  std::vector<std::unique_ptr<Listener>> listeners;
  Authenticator authenticator;
  ShardIdentity identity;
  std::map<Service, LinkAcceptor> acceptors;

 private:
  std::optional<Welcome> accept_hello(std::unique_ptr<Connection>& connection, size_t port_index, const Hello& hello) {
    // This precedes the credential, whose refusal is final: the address may now be another cluster's.
    if (hello.incarnation != 0 && identity.incarnation != 0 &&
        identity != ShardIdentity{hello.incarnation, hello.shard_index}) {
      return Welcome{.status = Welcome::Status::kUnavailable,
                     .message = "another process or shard listens at this address"};
    }
    PeerIdentity peer;
    try {
      peer = authenticator(hello.service, hello.credential);
    } catch (const Error& error) {
      const bool is_denied = error.get_exit_code() == ExitCode::kAccessDenied;
      return Welcome{.status = is_denied ? Welcome::Status::kRefused : Welcome::Status::kUnavailable,
                     .message = error.what()};
    }
    std::shared_ptr<transport::TenantAccount> account = context.tenant_accounts.get_account(peer);
    if (account != nullptr && !account->can_add_connection(connection->get_descriptor_usage())) {
      return Welcome{.status = Welcome::Status::kUnavailable,
                     .message = account->report_limit(transport::Resource::kConnections)};
    }
    const auto existing = accepted_links_.find(hello.link_id);
    if (existing != accepted_links_.end() && existing->second->accepts(hello, peer)) {
      existing->second->add_connection(std::move(connection), port_index, hello);
      return std::nullopt;
    }
    if (existing != accepted_links_.end() || hello.link_token != 0) {
      return Welcome{.status = Welcome::Status::kUnavailable, .message = "the link was lost"};
    }
    const auto acceptor = acceptors.find(hello.service);
    if (acceptor == acceptors.end()) {
      return Welcome{.status = Welcome::Status::kUnavailable,
                     .message = fmt::format("this node is still starting, or its role has no service {}",
                                            static_cast<int>(hello.service))};
    }
    PeerLink& link =
        *links.emplace_back(std::make_unique<PeerLink>(context, hello, std::move(peer), std::move(account)));
    accepted_links_.emplace(hello.link_id, &link);
    link.add_connection(std::move(connection), port_index, hello);
    acceptor->second(link.create_handle());
    return std::nullopt;
  }

  void tick() {
    // Timeouts count only the time in which this process ran, so after a pause it reads before it blames its peers.
    const TimePoint now = context.loop.get_time();
    const Duration elapsed = std::min<Duration>(now - std::exchange(last_tick_time_, now), 2 * kTickInterval);
    const Duration delay = now - std::min(now, std::exchange(context.next_tick_time, TimePoint::max()));
    const bool is_loop_saturated = context.loop.measure_utilization() > kSaturatedUtilization;
    context.tick_delay = is_loop_saturated ? (context.tick_delay + delay) / 2 : 0s;
    context.send_loads.update(context.port_statuses, &PortStatus::sent_bytes);
    context.receive_loads.update(context.port_statuses, &PortStatus::received_bytes);
    context.input_reserve.update_stream_window();
    if (context.replication_reserve) {
      context.replication_reserve->update_stream_window();
    }
    context.recovery_pacer.tick();
    context.batch_policy.update();
    context.access_network_delay.tick(elapsed);
    context.tenant_accounts.tick();
    handshakes.tick(elapsed);
    bool is_busy = handshakes.get_connection_count() > 0;
    // Only a tick reclaims the credit of a dormant link.
    const bool is_credit_scarce = context.input_reserve.has_waiting_links();
    for (size_t i = 0; i < links.size(); ++i) {
      is_busy = ((is_credit_scarce || context.dormancy_end_times[i] <= now) && links[i]->tick(elapsed)) || is_busy;
    }
    if (is_busy || !links.empty()) {
      context.request_tick(is_busy ? kTickInterval : kIdleTickInterval);
    }
  }

  /// Starts at a random link, so that none is always last when memory is scarce.
  void serve_waiting_links() {
    const size_t offset = links.empty() ? 0 : context.loop.generate_random() % links.size();
    for (size_t i = 0; i < links.size(); ++i) {
      links[(offset + i) % links.size()]->serve_waiting();
    }
  }

  void collect_garbage() {
    context.discarded_connections.clear();
    handshakes.collect_garbage();
    size_t kept_count = 0;
    for (size_t i = 0; i < links.size(); ++i) {
      if (!links[i]->is_destroyable()) {
        links[i]->set_index(kept_count);
        std::swap(links[i], links[kept_count++]);
        continue;
      }
      if (links[i]->is_accepted()) {
        accepted_links_.erase(links[i]->get_hello().link_id);
      }
      links[i].reset();
    }
    links.resize(kept_count);
    context.dormancy_end_times.resize(kept_count);
  }

  absl::flat_hash_map<uint64_t, PeerLink*> accepted_links_;
  TimePoint last_tick_time_;
};

Transport::Transport(EventLoop& loop, Network& network, BufferPool& pool, TransportSettings settings,
                     std::string credential)
    : implementation_(std::make_unique<Implementation>(loop, network, pool, settings, std::move(credential))) {}

Transport::~Transport() = default;

void Transport::listen(const Endpoint& bind_addresses, Authenticator authenticator, ShardIdentity identity) {
  Implementation& self = *implementation_;
  EAGERPIPE_CHECK(bind_addresses.size() <= self.context.port_statuses.size());
  self.identity = identity;
  self.authenticator = std::move(authenticator);
  for (size_t i = 0; i < bind_addresses.size(); ++i) {
    self.listeners.push_back(self.context.network.listen(
        i, bind_addresses[i],
        [&self, i](std::unique_ptr<Socket> socket) { self.handshakes.add_socket(std::move(socket), i); }));
  }
}

void Transport::register_service(Service service, LinkAcceptor acceptor) {
  implementation_->acceptors[service] = std::move(acceptor);
}

std::unique_ptr<Link> Transport::connect(const Endpoint& endpoint, Service service, LinkHandler& handler,
                                         ShardIdentity expected_shard) {
  Implementation& self = *implementation_;
  return self.links.emplace_back(std::make_unique<PeerLink>(self.context, endpoint, service, handler, expected_shard))
      ->create_handle();
}

void Transport::renew_credential(const std::string& credential) {
  if (std::exchange(implementation_->context.credential, credential) != credential) {
    for (const auto& link : implementation_->links) {
      link->renew_credential();
    }
  }
}

void Transport::revalidate_credentials() {
  for (const auto& link : implementation_->links) {
    try {
      if (link->is_accepted() &&
          implementation_->authenticator(link->get_hello().service, link->get_hello().credential) != link->get_peer()) {
        throw Error(ExitCode::kAccessDenied, "the link's renewed credential has another kind, tenant or identifier");
      }
    } catch (const Error& error) {
      link->close({.is_refused = error.get_exit_code() == ExitCode::kAccessDenied, .message = error.what()});
    }
  }
}

const TransportSettings& Transport::get_settings() const {
  return implementation_->context.settings;
}

std::vector<PortStatus> Transport::get_port_statuses() const {
  return implementation_->context.port_statuses;
}

Duration Transport::get_answer_delay() const {
  return implementation_->context.access_network_delay.get();
}

bool Transport::is_saturated() const {
  const transport::TransportContext& context = implementation_->context;
  return context.loop.measure_utilization() > kSaturatedUtilization &&
         (context.read_delay > kSaturatedReadDelay ||
          context.pool.get_used_bytes(Reserve::kInput) > context.pool.get_share_bytes(Reserve::kInput) / 4);
}

double Transport::take_max_frame_rate() {
  return std::exchange(implementation_->context.max_frame_rate, 0);
}

TransportStatus Transport::get_status() const {
  const transport::TransportContext& context = implementation_->context;
  TransportStatus status{
      .connection_count = implementation_->handshakes.get_connection_count(),
      .granted_credit_bytes = context.input_reserve.get_promised_bytes() +
                              (context.replication_reserve ? context.replication_reserve->get_promised_bytes() : 0),
      .resent_frame_count = context.resent_frame_count,
      .evicted_channel_count = context.evicted_channel_count,
      .reached_limits = context.tenant_accounts.list_reached_limits()};
  for (const auto& link : implementation_->links) {
    link->add_status(status);
  }
  return status;
}

}  // namespace eagerpipe
