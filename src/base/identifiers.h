#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

namespace eagerpipe {

/// Index into ClusterMap::nodes. A node keeps it for life, and it is never reused.
using NodeId = uint16_t;
using PartitionId = uint16_t;

inline constexpr NodeId kNoNode = 0xffff;

struct ShardId {
  NodeId node = kNoNode;
  uint16_t index = 0;

  bool is_valid() const { return node != kNoNode; }
  uint32_t to_number() const { return uint32_t{node} << 16 | index; }
  auto operator<=>(const ShardId&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const ShardId& id) {
    return Hash::combine(std::move(hash), id.to_number());
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(node, index);
  }
};

struct Address {
  std::string host;
  uint16_t tcp_port = 0;

  auto operator<=>(const Address&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(host, tcp_port);
  }
};

/// HOST:PORT, with an IPv6 host in brackets.
inline std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return (is_ipv6 ? '[' + address.host + ']' : address.host) + ':' + std::to_string(address.tcp_port);
}

/// Where a shard listens: one address per network port of its node.
using Endpoint = std::vector<Address>;

}  // namespace eagerpipe
