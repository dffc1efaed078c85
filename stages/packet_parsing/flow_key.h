#pragma once

#include <bit>

#include "stages/packet_parsing/byte_order.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {

/// Whole words, which are built in registers: reading back narrower stores would stall every packet.
struct FlowKey {
  using Address = std::array<uint64_t, 2>;

  /// The bytes of each endpoint's IpAddress.
  std::array<Address, 2> addresses{};
  /// From the low bits: each endpoint's port, the protocol and the IP version, 16 bits each.
  uint64_t transport = 0;
  /// From the low bits: two VLAN identifiers of 16 bits, and the tunnel identifier.
  uint64_t network = 0;

  uint16_t get_port(size_t index) const { return transport >> (16 * index); }
  uint8_t get_protocol() const { return transport >> 32; }
  uint8_t get_ip_version() const { return transport >> 48; }
  uint16_t get_vlan_id(size_t index) const { return network >> (16 * index); }

  bool has_same_endpoints(const FlowKey& other) const {
    return ((addresses[0][0] ^ other.addresses[0][0]) | (addresses[0][1] ^ other.addresses[0][1]) |
            (addresses[1][0] ^ other.addresses[1][0]) | (addresses[1][1] ^ other.addresses[1][1]) |
            (transport ^ other.transport)) == 0;
  }
};

inline uint64_t get_key_network(const DecodedPacket& packet) {
  // The two directions of a GTP-U tunnel have different TEIDs.
  const uint64_t tunnel_id = packet.tunnel_type == TunnelType::kGtpu ? 0 : packet.tunnel_id;
  return std::bit_cast<uint32_t>(packet.vlan_ids) | tunnel_id << 32;
}

/// An ICMP request and its reply get mirrored ports, so they form one flow. Other messages are one-way.
inline std::array<uint16_t, 2> get_key_ports(const DecodedPacket& packet) {
  if (packet.protocol != kIcmp && packet.protocol != kIcmpv6) [[likely]] {
    return {packet.source_port, packet.destination_port};
  }
  const auto counterpart = get_icmp_counterpart_type(packet.protocol, packet.source_port);
  return {packet.source_port, static_cast<uint16_t>(counterpart ? *counterpart : 256 + packet.destination_port)};
}

/// Orders the endpoints, so that both directions have one key. Any fixed order does.
inline uint8_t get_source_index(const DecodedPacket& packet, std::array<uint16_t, 2> ports) {
  if (ports[0] != ports[1]) [[likely]] {
    return ports[0] > ports[1] ? 1 : 0;
  }
  const size_t address_bytes = packet.ip_version == 4 ? 4 : 16;
  return std::memcmp(packet.addresses, packet.addresses + address_bytes, address_bytes) > 0 ? 1 : 0;
}

/// Endpoint `source_index` of the key is the packet's source. `ports` are the source's and the destination's.
[[gnu::always_inline]] inline FlowKey make_flow_key(const DecodedPacket& packet, std::array<uint16_t, 2> ports,
                                                    size_t source_index) {
  const auto load_address = [&](size_t index) {
    if (packet.ip_version == 4) {
      return FlowKey::Address{load_native<uint32_t>(packet.addresses + 4 * index), 0};
    }
    const uint8_t* const address = packet.addresses + 16 * index;
    return FlowKey::Address{load_native<uint64_t>(address), load_native<uint64_t>(address + 8)};
  };
  const uint32_t port_pair = std::rotl(ports[0] | uint32_t{ports[1]} << 16, static_cast<int>(16 * source_index));
  return {{load_address(source_index), load_address(source_index ^ 1)},
          port_pair | uint64_t{packet.protocol} << 32 | uint64_t{packet.ip_version} << 48,
          get_key_network(packet)};
}

/// The capture records that one decoded packet came from: several if it was fragmented.
struct PacketOrigin {
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  uint64_t record_count = 0;
  uint64_t wire_bytes = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(first_offset, last_offset, record_count, wire_bytes);
  }
};

}  // namespace eagerpipe
