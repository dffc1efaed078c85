#include "runtime/host_resolver.h"

#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

namespace eagerpipe {
namespace {

/// A working name service answers sooner, so a changed address takes effect at once.
constexpr Duration kRefreshTimeout = 100ms;

}  // namespace

/// Shared with the lookup threads, which may outlive the resolver and its loop.
struct HostResolver::Owner {
  std::mutex mutex;
  HostResolver* resolver = nullptr;
};

HostResolver::Request::Request(HostResolver& resolver, const Address& address, Handler handler)
    : tcp_port_(address.tcp_port), handler_(std::move(handler)) {
  Host& host = resolver.hosts_[address.host];
  host.requests.push(*this);
  if (host.result && host.result->error == nullptr) {
    previous_address_timer_.emplace(resolver.loop_, [this, previous = *host.result] { complete(previous); })
        .start_after(kRefreshTimeout);
  }
  if (!std::exchange(host.is_lookup_running, true)) {
    resolver.first_lookup_count_ += host.result ? 0 : 1;
    resolver.start_lookup(address.host);
  }
}

void HostResolver::Request::complete(SocketAddress address) {
  unlink();
  if (previous_address_timer_) {
    previous_address_timer_->cancel();
  }
  address.set_tcp_port(tcp_port_);
  std::exchange(handler_, nullptr)(address);
}

HostResolver::HostResolver(EventLoop& loop, Lookup lookup)
    : loop_(loop), lookup_(std::move(lookup)), owner_(std::make_shared<Owner>()) {
  owner_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(owner_->mutex);
  owner_->resolver = nullptr;
}

void HostResolver::restart_lookups() {
  owner_->resolver = nullptr;
  owner_ = std::make_shared<Owner>();
  owner_->resolver = this;
  for (const auto& [name, host] : hosts_) {
    if (host.is_lookup_running) {
      start_lookup(name);
    }
  }
}

void HostResolver::start_lookup(const std::string& name) {
  const auto post_result = [owner = owner_, name](const SocketAddress& result) {
    const std::lock_guard lock(owner->mutex);
    if (owner->resolver != nullptr) {
      owner->resolver->loop_.post([owner, name, result] {
        if (owner->resolver != nullptr) {
          owner->resolver->complete_lookup(name, result);
        }
      });
    }
  };
  try {
    std::thread([post_result, lookup = lookup_, name] { post_result(lookup({name, 0})); }).detach();
  } catch (const std::system_error&) {
    post_result({.error = "cannot start a thread for the lookup", .is_error_temporary = true});
  }
}

void HostResolver::complete_lookup(const std::string& name, const SocketAddress& result) {
  Host& host = hosts_.at(name);
  host.is_lookup_running = false;
  if (!host.result) {
    --first_lookup_count_;
    first_lookup_time_ = loop_.get_time();
  }
  const bool keeps_address = result.is_error_temporary && host.result && host.result->error == nullptr;
  const SocketAddress address = keeps_address ? *host.result : host.result.emplace(result);
  host.requests.drain([&](Request& request) { request.complete(address); });
}

}  // namespace eagerpipe
