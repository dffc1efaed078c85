#include "access/proxy_network.h"

#include <algorithm>
#include <list>
#include <set>
#include <utility>

#include <fmt/format.h>

#include "access/proxy_names.h"

namespace eagerpipe {
namespace {

/// Between overlapping attempts; the value that RFC 8305 recommends.
constexpr Duration kAttemptInterval = 250ms;
/// A slow network extends that interval by up to this much, because further handshakes add to its congestion.
constexpr Duration kMaxAttemptExtension = 2s;

}  // namespace

class ProxyNetwork::ProxySocket final : public Socket {
 public:
  ProxySocket(ProxyNetwork& network, size_t port_index, Address destination)
      : network_(network),
        port_index_(port_index),
        destination_(std::move(destination)),
        attempt_timer_(network.loop_, [this] { start_next_attempt(); }) {}

  void set_handler(SocketHandler& handler) override {
    const bool is_first_handler = std::exchange(handler_, &handler) == nullptr;
    if (socket_ != nullptr) {
      socket_->set_handler(handler);
    } else if (is_first_handler) {
      start_connecting();
    }
  }

  size_t read(std::span<const MutableByteView> buffers) override { return socket_ ? socket_->read(buffers) : 0; }
  size_t write(std::span<const ByteView> buffers) override { return socket_ ? socket_->write(buffers) : 0; }
  TimePoint get_arrival_time() const override { return socket_ ? socket_->get_arrival_time() : TimePoint::max(); }
  bool has_partial_input() const override { return socket_ == nullptr || socket_->has_partial_input(); }
  std::string describe_peer() const override { return format_address(destination_) + " behind the proxy"; }

 private:
  /// One handshake through one proxy.
  struct Attempt final : SocketHandler {
    Attempt(ProxySocket& owner, Address proxy)
        : owner(owner),
          proxy(std::move(proxy)),
          start_time(owner.network_.loop_.get_time()),
          socket(owner.network_.inner_.connect_with_server_name(owner.port_index_, this->proxy,
                                                                get_proxy_server_name(owner.destination_))) {
      socket->set_handler(*this);
    }

    void on_readable() override {
      // The handshake has advanced. This call repeats until a read has returned nothing.
      uint8_t byte = 0;
      socket->read(std::array{MutableByteView(&byte, 1)});
      if (socket->has_partial_input()) {
        owner.handler_->on_readable();
      }
    }
    void on_writable() override { owner.complete_attempt(*this); }
    void on_closed(const std::string& reason) override { owner.fail_attempt(*this, reason); }

    ProxySocket& owner;
    Address proxy;
    TimePoint start_time;
    std::unique_ptr<Socket> socket;
  };

  void start_connecting() {
    if (network_.preferred_proxy_) {
      add_proxy(*network_.preferred_proxy_);
      start_next_attempt();
    } else {
      attempt_timer_.start_after(0s);
    }
    for (const Address& proxy : network_.proxies_) {
      if (const SocketAddress numeric = parse_address(proxy); numeric.error == nullptr) {
        add_proxy(numeric.to_address());
      } else {
        ++pending_lookup_count_;
        lookups_.emplace_back(network_.resolver_, proxy, std::bind_front(&ProxySocket::complete_lookup, this, proxy));
      }
    }
  }

  void add_proxy(const Address& proxy) {
    if (known_proxies_.insert(proxy).second) {
      untried_proxies_.push_back(proxy);
    }
  }

  void complete_lookup(const Address& proxy, const SocketAddress& result) {
    --pending_lookup_count_;
    if (result.error != nullptr) {
      failures_.push_back(fmt::format("cannot resolve the proxy {}: {}", proxy.host, result.error));
    }
    for (const std::string& host : result.all_hosts) {
      add_proxy({host, proxy.tcp_port});
    }
    if (attempts_.empty() || is_attempt_due_) {
      attempt_timer_.start_after(0s);
    }
  }

  /// The random order spreads clients over the proxies.
  void start_next_attempt() {
    is_attempt_due_ = untried_proxies_.empty();
    if (!is_attempt_due_) {
      const auto proxy = untried_proxies_.begin() + network_.loop_.generate_random() % untried_proxies_.size();
      attempts_.emplace_back(*this, *proxy);
      untried_proxies_.erase(proxy);
      attempt_timer_.start_after(kAttemptInterval + std::min(network_.handshake_duration_, kMaxAttemptExtension));
    } else if (attempts_.empty() && pending_lookup_count_ == 0) {
      handler_->on_closed(fmt::format("{}", fmt::join(failures_, "; ")));
    }
  }

  void complete_attempt(Attempt& attempt) {
    network_.preferred_proxy_ = attempt.proxy;
    network_.handshake_duration_ = network_.loop_.get_time() - attempt.start_time;
    socket_ = std::move(attempt.socket);
    socket_->set_handler(*handler_);
    attempt_timer_.cancel();
    lookups_.clear();
    attempts_.clear();
    handler_->on_writable();
  }

  void fail_attempt(const Attempt& failed, const std::string& reason) {
    failures_.push_back(fmt::format("proxy {}: {}", format_address(failed.proxy), reason));
    attempts_.remove_if([&](const Attempt& attempt) { return &attempt == &failed; });
    attempt_timer_.start_after(0s);
  }

  ProxyNetwork& network_;
  size_t port_index_;
  Address destination_;
  SocketHandler* handler_ = nullptr;
  std::list<HostResolver::Request> lookups_;
  size_t pending_lookup_count_ = 0;
  std::set<Address> known_proxies_;
  std::vector<Address> untried_proxies_;
  std::list<Attempt> attempts_;
  std::vector<std::string> failures_;
  Timer attempt_timer_;
  /// The timer has found no untried address.
  bool is_attempt_due_ = false;
  /// That of the winning attempt.
  std::unique_ptr<Socket> socket_;
};

std::unique_ptr<Socket> ProxyNetwork::connect(size_t port_index, const Address& address) {
  return std::make_unique<ProxySocket>(*this, port_index, address);
}

}  // namespace eagerpipe
