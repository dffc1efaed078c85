#pragma once

#include <algorithm>
#include <cstring>

#include "stages/reassembly/packet_decoder.h"

namespace eagerpipe {

/// Has no implicit padding, so it is hashed and compared as bytes.
struct FlowKey {
  std::array<IpAddress, 2> addresses{};
  std::array<uint16_t, 2> ports{};
  std::array<uint16_t, 2> vlan_ids{};
  uint32_t tunnel_id = 0;
  uint16_t ip_version = 0;
  uint16_t protocol = 0;

  bool operator==(const FlowKey& other) const { return std::memcmp(this, &other, sizeof other) == 0; }
};

/// Returns a key without ports, whose element `source_index` is the packet's source.
inline FlowKey make_address_key(const DecodedPacket& packet, size_t source_index) {
  // The two directions of a GTP-U tunnel have different TEIDs.
  FlowKey key{.vlan_ids = packet.vlan_ids,
              .tunnel_id = packet.tunnel_type == TunnelType::kGtpu ? 0 : packet.tunnel_id,
              .ip_version = packet.ip_version,
              .protocol = packet.protocol};
  if (packet.ip_version == 4) {
    std::memcpy(key.addresses[source_index].data(), packet.addresses, 4);
    std::memcpy(key.addresses[source_index ^ 1].data(), packet.addresses + 4, 4);
  } else {
    std::memcpy(key.addresses[source_index].data(), packet.addresses, 16);
    std::memcpy(key.addresses[source_index ^ 1].data(), packet.addresses + 16, 16);
  }
  return key;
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
