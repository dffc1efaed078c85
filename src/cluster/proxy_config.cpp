#include "cluster/proxy_config.h"

#include <algorithm>
#include <map>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "access/http_client.h"
#include "access/proxy_names.h"
#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kHeader =
    R"(# Written by `eagerpipe proxy config`. TLS ends at the nodes, so the proxy has no key and sees no data.
global
  tune.bufsize 65536
)";

constexpr std::string_view kDefaults = R"(
defaults
  mode tcp
  option splice-auto
  option tcpka
  retries 0
  timeout connect 5s
  timeout client 15s
  timeout server 15s
  timeout tunnel 1h
  timeout client-fin 10s
  timeout server-fin 10s
  default-server init-addr libc,none

frontend eagerpipe
)";

constexpr std::string_view kRouting = R"(  tcp-request inspect-delay 10s
  tcp-request content accept if { req.ssl_hello_type 1 }
  tcp-request content reject
  use_backend %[req.ssl_sni,lower]
)";

std::string format_haproxy_address(const Address& address) {
  const auto is_valid = [](char letter) {
    return absl::ascii_isalnum(letter) || std::string_view(".-_:").find(letter) != std::string_view::npos;
  };
  if (!std::ranges::all_of(address.host, is_valid)) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("host {:?} is invalid for a proxy; expected an IP address or a DNS name", address.host));
  }
  return format_address(address);
}

/// By the address that a client names, the address to which the proxy connects.
std::map<Address, Address> list_routes(const ClusterMap& map) {
  std::map<Address, Address> routes;
  std::vector<const NodeInfo*> seed_nodes;
  for (const NodeInfo& node : map.nodes) {
    if (node.state == NodeState::kRemoved) {
      continue;
    }
    if (node.role == kIngressRole || node.role == kSinkRole) {
      seed_nodes.push_back(&node);
      for (const Endpoint& shard : node.shards) {
        for (const Address& address : shard) {
          routes.emplace(address, address);
        }
      }
    } else if (const auto address = parse_server_url(node.admin_url); address && node.role == kControllerRole) {
      routes.emplace(*address, *address);
    }
  }
  // Nodes that have joined one after another often share a rack, so the seeds are spread over the whole list.
  const std::vector<Endpoint> seeds = list_proxy_seeds();
  for (size_t index = 0; index < seeds.size() && !seed_nodes.empty(); ++index) {
    const Endpoint& shard = seed_nodes[index * seed_nodes.size() / seeds.size()]->shards.front();
    routes.emplace(seeds[index].front(), shard[index % shard.size()]);
  }
  return routes;
}

}  // namespace

std::string format_haproxy_config(const ClusterMap& map, const std::vector<Address>& bind_addresses, uint32_t user_id) {
  std::string text(kHeader);
  if (user_id != 0) {
    text += fmt::format("  uid {0}\n  gid {0}\n", user_id);
  }
  text += kDefaults;
  for (const Address& address : bind_addresses) {
    text += fmt::format("  bind {}\n", format_haproxy_address(address));
  }
  text += kRouting;
  for (const auto& [named_address, address] : list_routes(map)) {
    text += fmt::format("\nbackend {}\n  server node {}\n", get_proxy_server_name(named_address),
                        format_haproxy_address(address));
  }
  return text;
}

}  // namespace eagerpipe
