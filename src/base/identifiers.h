#pragma once

#include <compare>
#include <concepts>
#include <cstdint>
#include <string>
#include <vector>

#include <fmt/format.h>

namespace eagerpipe {

/// A 16-bit index that converts to and from integers, but not to an index with another `Tag`. It is stored and sent as
/// its number.
template <class Tag>
class Identifier {
 public:
  constexpr Identifier() = default;
  template <std::integral Number>
  constexpr Identifier(Number number) : number_(static_cast<uint16_t>(number)) {}
  template <class OtherTag>
  Identifier(Identifier<OtherTag>) = delete;

  constexpr operator uint16_t() const { return number_; }
  constexpr Identifier& operator++() {
    ++number_;
    return *this;
  }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Identifier id) {
    return Hash::combine(std::move(hash), id.number_);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(number_);
  }

  template <class Json>
  friend void to_json(Json& json, Identifier id) {
    json = id.number_;
  }

  template <class Json>
  friend void from_json(const Json& json, Identifier& id) {
    json.get_to(id.number_);
  }

 private:
  uint16_t number_ = 0;
};

/// Both operands would otherwise convert to numbers.
template <class Tag, class OtherTag>
  requires(!std::same_as<Tag, OtherTag>)
bool operator==(Identifier<Tag>, Identifier<OtherTag>) = delete;

/// Index into ClusterMap::nodes. A node keeps it for life, and it is never reused.
using NodeId = Identifier<struct NodeTag>;
using PartitionId = Identifier<struct PartitionTag>;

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

template <class Tag>
struct fmt::formatter<eagerpipe::Identifier<Tag>> : fmt::formatter<unsigned> {};
