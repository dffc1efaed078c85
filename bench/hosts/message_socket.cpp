#include "bench/hosts/message_socket.h"

#include <thread>

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "bench/hosts/interruption.h"
#include "eagerpipe/serialization.h"
#include "runtime/socket_address.h"
#include "runtime/socket_options.h"

namespace eagerpipe::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kConnectTimeout = 10s;

/// Accepted sockets inherit the options. Keepalives end a connection to a machine that has vanished.
FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  constexpr std::array<int, 3> kOptions[] = {{SOL_SOCKET, SO_REUSEADDR, 1},   {SOL_SOCKET, SO_KEEPALIVE, 1},
                                             {IPPROTO_TCP, TCP_NODELAY, 1},   {IPPROTO_TCP, TCP_KEEPIDLE, 10},
                                             {IPPROTO_TCP, TCP_KEEPINTVL, 5}, {IPPROTO_TCP, TCP_SYNCNT, 3}};
  for (const auto& [level, name, value] : kOptions) {
    set_socket_option(descriptor, level, name, value);
  }
  return descriptor;
}

/// Waits briefly. Throws Interruption.
bool poll_readable(const FileDescriptor& descriptor) {
  constexpr int kTimeoutMs = 100;
  throw_if_interrupted();
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return poll(&request, 1, kTimeoutMs) > 0;
}

}  // namespace

MessageSocket MessageSocket::connect_to(const Address& address) {
  const SocketAddress peer = parse_address(address);
  for (const TimePoint deadline = Clock::now() + kConnectTimeout;; std::this_thread::sleep_for(100ms)) {
    throw_if_interrupted();
    MessageSocket connection(create_socket(peer), "host " + format_address(address));
    if (connect(connection.socket_.get(), peer.get(), peer.size) == 0) {
      return connection;
    }
    if (Clock::now() > deadline) {
      connection.throw_socket_error();
    }
  }
}

void MessageSocket::send_message(ByteView message) {
  send_bytes(encode(uint64_t{message.size()}), MSG_MORE);
  send_bytes(message, 0);
}

std::optional<Bytes> MessageSocket::receive_message(uint64_t max_bytes, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  Bytes bytes(sizeof(uint64_t));
  if (!receive_bytes(bytes, deadline)) {
    return std::nullopt;
  }
  const auto size = decode<uint64_t>(bytes);
  if (size > max_bytes) {
    throw Error(ExitCode::kBadInput, fmt::format("{} sent {} bytes; the limit is {}", peer_name_, size, max_bytes));
  }
  bytes.resize(size);
  return receive_bytes(bytes, deadline) ? std::optional(std::move(bytes)) : std::nullopt;
}

void MessageSocket::send_bytes(ByteView bytes, int flags) {
  while (!bytes.empty()) {
    const ssize_t size = send(socket_.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL);
    if (size < 0) {
      throw_socket_error();
    }
    bytes = bytes.subspan(size);
  }
}

bool MessageSocket::receive_bytes(MutableByteView bytes, TimePoint deadline) {
  while (!bytes.empty()) {
    if (Clock::now() > deadline) {
      throw Error(ExitCode::kUnreachable, fmt::format("{} did not send its message in time", peer_name_));
    }
    if (!poll_readable(socket_)) {
      continue;
    }
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) {
      throw_socket_error();
    }
    if (size == 0) {
      return false;
    }
    bytes = bytes.subspan(size);
  }
  return true;
}

void MessageSocket::throw_socket_error() const {
  throw Error(ExitCode::kUnreachable, fmt::format("the connection to {} failed: {}", peer_name_, std::strerror(errno)));
}

MessageListener::MessageListener(const Address& address) {
  const SocketAddress local = resolve_address(address);
  socket_ = create_socket(local);
  if (local.error != nullptr || bind(socket_.get(), local.get(), local.size) != 0 || listen(socket_.get(), 4) != 0) {
    throw Error(ExitCode::kUsage, fmt::format("cannot listen at {}: {}", format_address(address),
                                              local.error != nullptr ? local.error : std::strerror(errno)));
  }
}

MessageSocket MessageListener::accept_connection() const {
  FileDescriptor connection;
  while (!connection.is_valid()) {
    connection = FileDescriptor(poll_readable(socket_) ? accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1);
  }
  return {std::move(connection), "the runner"};
}

}  // namespace eagerpipe::bench
