#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/containers.h"
#include "runtime/event_loop.h"
#include "runtime/socket_address.h"

namespace eagerpipe {

/// Resolves host names for one event loop, on other threads. A host has at most one lookup at a time, whose result
/// outlives the requests, so a name service that is slower than their timeouts delays only the first connection.
class HostResolver {
 public:
  /// May block, and may outlive the resolver.
  using Lookup = std::function<SocketAddress(const Address&)>;
  using Handler = std::function<void(const SocketAddress&)>;

  /// Destroying it cancels the call of its handler.
  class Request : public WaitListHook<> {
   public:
    /// Calls `handler` from the loop, with the result of a lookup, or with the previous address if that takes long.
    Request(HostResolver& resolver, const Address& address, Handler handler);

   private:
    friend class HostResolver;

    void complete(SocketAddress address);

    uint16_t tcp_port_;
    Handler handler_;
    std::optional<Timer> previous_address_timer_;
  };

  explicit HostResolver(EventLoop& loop, Lookup lookup = resolve_address);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  ~HostResolver();

  /// In a forked process, which has none of its parent's lookup threads.
  void restart_lookups();

  /// The last time at which the first lookup of some host was running.
  TimePoint get_first_lookup_time() const { return first_lookup_count_ > 0 ? loop_.get_time() : first_lookup_time_; }

 private:
  struct Owner;

  struct Host {
    /// The latest address, or the latest error if there is none.
    std::optional<SocketAddress> result;
    bool is_lookup_running = false;
    WaitList<Request> requests;
  };

  void start_lookup(const std::string& name);
  void complete_lookup(const std::string& name, const SocketAddress& result);

  EventLoop& loop_;
  Lookup lookup_;
  std::shared_ptr<Owner> owner_;
  std::map<std::string, Host> hosts_;
  size_t first_lookup_count_ = 0;
  TimePoint first_lookup_time_;
};

}  // namespace eagerpipe
