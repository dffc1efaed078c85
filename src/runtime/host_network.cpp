#include "runtime/host_network.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/un.h>

#include "base/error.h"
#include "runtime/ring_socket.h"
#include "runtime/socket_listener.h"

namespace eagerpipe {
namespace {

struct ListenerPair final : Listener {
  std::unique_ptr<Listener> remote;
  std::unique_ptr<Listener> local;
};

FileDescriptor create_unix_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

/// An abstract name needs no directory, and ends with its process. It is a digest because it has at most 107 bytes.
SocketAddress create_unix_address(const std::string& group, const Address& address) {
  const Bytes key = encode(group, address);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(key.data(), key.size(), digest.data());
  const std::string name = fmt::format("eagerpipe-{:02x}", fmt::join(digest, ""));
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  name.copy(&unix_address.sun_path[1], name.size());
  SocketAddress result{.size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name.size())};
  std::memcpy(&result.storage, &unix_address, sizeof unix_address);
  return result;
}

/// Any user can bind an abstract name or connect to it.
bool has_own_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

}  // namespace

HostNetwork::HostNetwork(EpollLoop& loop, Network& inner, std::string group, Endpoint advertised_addresses)
    : loop_(loop), inner_(inner), group_(std::move(group)), advertised_addresses_(std::move(advertised_addresses)) {}

std::unique_ptr<Listener> HostNetwork::listen(size_t port_index, const Address& address, AcceptHandler handler) {
  auto listeners = std::make_unique<ListenerPair>();
  listeners->remote = inner_.listen(port_index, address, handler);
  const Address& advertised = advertised_addresses_.at(port_index);
  const SocketAddress local = create_unix_address(group_, advertised);
  FileDescriptor descriptor = create_unix_socket();
  if (!descriptor.is_valid() || bind(descriptor.get(), local.get(), local.size) != 0 ||
      ::listen(descriptor.get(), SOMAXCONN) != 0) {
    const char* reason = std::strerror(errno);
    throw Error(ExitCode::kFailure,
                fmt::format("cannot listen for the nodes of node.host as {}: {}", format_address(advertised), reason));
  }
  listeners->local = std::make_unique<SocketListener>(
      loop_, std::move(descriptor), [this, handler](FileDescriptor accepted, const SocketAddress& /*peer*/) {
        if (has_own_user(accepted)) {
          handler(std::make_unique<RingSocket>(loop_, std::move(accepted), RingSocket::Side::kAccepting,
                                               "a node of this host"));
        }
      });
  return listeners;
}

std::unique_ptr<Socket> HostNetwork::connect(size_t port_index, const Address& address) {
  const SocketAddress local = create_unix_address(group_, address);
  FileDescriptor descriptor = create_unix_socket();
  if (::connect(descriptor.get(), local.get(), local.size) != 0 || !has_own_user(descriptor)) {
    return inner_.connect(port_index, address);
  }
  return std::make_unique<RingSocket>(loop_, std::move(descriptor), RingSocket::Side::kConnecting,
                                      format_address(address));
}

}  // namespace eagerpipe
