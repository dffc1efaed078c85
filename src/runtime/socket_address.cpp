#include "runtime/socket_address.h"

#include <array>
#include <cstddef>
#include <cstring>

#include <netdb.h>
#include <netinet/in.h>

namespace eagerpipe {
namespace {

SocketAddress look_up_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status = getaddrinfo(address.host.c_str(), std::to_string(address.tcp_port).c_str(), &hints, &entries);
  if (status != 0) {
    return {.error = gai_strerror(status), .is_error_temporary = status == EAI_AGAIN};
  }
  SocketAddress result;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress candidate{.size = entry->ai_addrlen};
    std::memcpy(&candidate.storage, entry->ai_addr, candidate.size);
    if (entry == entries || (entry->ai_family == AF_INET && result.get_family() != AF_INET)) {
      result.size = candidate.size;
      result.storage = candidate.storage;
    }
    if ((flags & AI_NUMERICHOST) == 0) {
      result.all_hosts.push_back(candidate.to_address().host);
    }
  }
  freeaddrinfo(entries);
  return result;
}

}  // namespace

Address SocketAddress::to_address() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(std::atoi(port.data()))};
}

void SocketAddress::set_tcp_port(uint16_t tcp_port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  const in_port_t value = htons(tcp_port);
  std::memcpy(reinterpret_cast<char*>(&storage) + offsetof(sockaddr_in, sin_port), &value, sizeof value);
}

SocketAddress parse_address(const Address& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

SocketAddress resolve_address(const Address& address) {
  return look_up_address(address, 0);
}

}  // namespace eagerpipe
