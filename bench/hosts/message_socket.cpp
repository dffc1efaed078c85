#include "bench/hosts/message_socket.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "bench/hosts/interruption.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe::bench {

void MessageSocket::send_message(ByteView message) {
  send_bytes(encode(uint64_t{message.size()}), MSG_MORE);
  send_bytes(message, 0);
}

std::optional<Bytes> MessageSocket::receive_message(uint64_t max_bytes) {
  Bytes bytes(sizeof(uint64_t));
  if (!receive_bytes(bytes)) {
    return std::nullopt;
  }
  const auto size = decode<uint64_t>(bytes);
  if (size > max_bytes) {
    throw Error(ExitCode::kBadInput, fmt::format("{} sent {} bytes; the limit is {}", peer_name_, size, max_bytes));
  }
  bytes.resize(size);
  return receive_bytes(bytes) ? std::optional(std::move(bytes)) : std::nullopt;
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

bool MessageSocket::receive_bytes(MutableByteView bytes) {
  constexpr int kInterruptionCheckMs = 100;
  while (!bytes.empty()) {
    throw_if_interrupted();
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    if (poll(&request, 1, kInterruptionCheckMs) <= 0) {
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

}  // namespace eagerpipe::bench
