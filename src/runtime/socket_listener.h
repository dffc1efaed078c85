#pragma once

#include <cstring>

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "runtime/epoll_loop.h"
#include "runtime/network.h"
#include "runtime/socket_address.h"

namespace eagerpipe {

/// Accepts the connections of a listening socket of any family, as non-blocking descriptors.
class SocketListener final : public Listener {
 public:
  using Handler = std::function<void(FileDescriptor, const SocketAddress& peer)>;

  SocketListener(EpollLoop& loop, FileDescriptor descriptor, Handler handler)
      : descriptor_(std::move(descriptor)),
        handler_(std::move(handler)),
        retry_timer_(loop, [this] { accept_connection(); }),
        watch_(loop, descriptor_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { accept_connection(); }) {}

 private:
  static constexpr Duration kRetryDelay = 100ms;

  /// Takes one connection per call, so that the handler may destroy the listener.
  void accept_connection() {
    SocketAddress peer{.size = sizeof(peer.storage)};
    FileDescriptor descriptor(accept4(descriptor_.get(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size,
                                      SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (descriptor.is_valid()) {
      is_failing_ = false;
      retry_timer_.start_after({});
      handler_(std::move(descriptor), peer);
    } else if (errno != EAGAIN) {
      // Without file descriptors or memory, connections wait in the backlog.
      if (!std::exchange(is_failing_, true)) {
        spdlog::warn("cannot accept a connection: {}", std::strerror(errno));
      }
      retry_timer_.start_after(kRetryDelay);
    }
  }

  FileDescriptor descriptor_;
  Handler handler_;
  Timer retry_timer_;
  EpollLoop::Watch watch_;
  bool is_failing_ = false;
};

}  // namespace eagerpipe
