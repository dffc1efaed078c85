// A client with a proxy names each connection's destination in the TLS server name, by which the proxy routes it.
// docs/protocol.md specifies these names for other clients.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"

namespace eagerpipe {

inline constexpr std::string_view kProxyNameSuffix = ".eagerpipe";

/// The name is a digest, so that any address gives a valid DNS name.
std::string get_proxy_server_name(const Address& destination);

/// Placeholders that the proxy routes to ingress and sink shards. A customer's file therefore lists no node.
std::vector<Endpoint> list_proxy_seeds();

}  // namespace eagerpipe
