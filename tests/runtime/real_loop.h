#pragma once

#include <netinet/in.h>

#include "base/error.h"
#include "runtime/epoll_loop.h"
#include "runtime/socket_address.h"

namespace eagerpipe {

/// Returns false if `condition` is still false after 20 s.
inline bool run_until(EpollLoop& loop, const std::function<bool()>& condition) {
  const TimePoint deadline = loop.refresh_time() + 20s;
  Timer timer(loop, [&] { loop.stop(); });
  while (!condition() && loop.get_time() < deadline) {
    timer.start_after(1ms);
    loop.run();
  }
  return condition();
}

/// A free loopback address. While this exists, only a socket with SO_REUSEADDR can listen on it.
struct ReservedAddress {
  ReservedAddress() {
    const int enabled = 1;
    setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    SocketAddress local = parse_address({"127.0.0.1", 0});
    EAGERPIPE_CHECK(bind(descriptor.get(), local.get(), local.size) == 0);
    getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&local.storage), &local.size);
    address = local.to_address();
  }

  FileDescriptor descriptor{socket(AF_INET, SOCK_STREAM, 0)};
  Address address;
};

}  // namespace eagerpipe
