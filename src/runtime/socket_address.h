#pragma once

#include <string>
#include <vector>

#include <sys/socket.h>

#include "base/identifiers.h"

namespace eagerpipe {

/// An IPv4 or IPv6 address with a TCP port, or the reason why there is none.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;
  const char* error = nullptr;
  /// The name service did not answer, so a later attempt may succeed.
  bool is_error_temporary = false;
  /// From resolve_address: the numeric form of each address of the name.
  std::vector<std::string> all_hosts;

  int get_family() const { return storage.ss_family; }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  Address to_address() const;
  void set_tcp_port(uint16_t tcp_port);
};

/// Accepts only numeric hosts, so it never blocks.
SocketAddress parse_address(const Address& address);
/// May block. Prefers IPv4, so that both ends choose the same address of a name.
SocketAddress resolve_address(const Address& address);

/// These take numeric hosts.
inline bool is_loopback_host(const std::string& host) {
  return host.starts_with("127.") || host == "::1";
}

inline bool is_wildcard_host(const std::string& host) {
  return host == "0.0.0.0" || host == "::";
}

}  // namespace eagerpipe
