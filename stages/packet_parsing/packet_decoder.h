// Decodes link layers, tunnels and IP down to the innermost transport header. Stateless.
#pragma once

#include <array>
#include <cstdint>

#include "eagerpipe/records.h"
#include "stages/packet_parsing/byte_order.h"

namespace eagerpipe {

/// The captured part of a header's payload, and the size that it had before the snapshot length cut it.
/// It fits two registers: passed through memory, it stalled store forwarding in every layer.
class PacketBytes {
 public:
  PacketBytes() = default;
  PacketBytes(ByteView captured, size_t size) : data_(captured.data()), sizes_(captured.size() | size << 32) {}

  ByteView get_captured() const { return {data_, static_cast<uint32_t>(sizes_)}; }
  size_t get_size() const { return sizes_ >> 32; }
  size_t get_missing_bytes() const { return get_size() - get_captured().size(); }
  uint8_t operator[](size_t index) const { return data_[index]; }

  /// Drops a prefix of `size` <= get_size() bytes.
  PacketBytes skip(size_t size) const {
    return {get_captured().subspan(std::min(size, get_captured().size())), get_size() - size};
  }

  /// Applies a header's length field: drops padding, or notes missing bytes.
  PacketBytes resize(size_t size) const { return {get_captured().first(std::min(size, get_captured().size())), size}; }

 private:
  const uint8_t* data_ = nullptr;
  /// The captured size in the low half, and the whole size in the high half.
  uint64_t sizes_ = 0;
};

/// The layer that has split a packet. Snapshots store these values.
enum class FragmentKind : uint8_t {
  kIp,
  /// CAPWAP with an Ethernet frame, and with an IEEE 802.11 frame. `fragment_id` includes the source port.
  kCapwapEthernet,
  kCapwapWireless,
  /// IEEE 802.11 itself. `addresses` include the transmitter's, and `fragment_offset` is the fragment's index.
  kWireless,
};

struct DecodedPacket {
  /// What a minimal Ethernet frame has after the IPv4 and TCP headers.
  static constexpr size_t kMaxPaddingBytes = 6;

  /// 4 or 16 bytes in the captured packet: the source address, followed by the destination address.
  const uint8_t* addresses = nullptr;
  const uint8_t* tcp_header = nullptr;
  PacketBytes payload;
  std::array<uint16_t, 2> vlan_ids{};
  uint32_t tunnel_id = 0;
  TunnelType tunnel_type = TunnelType::kNone;
  uint8_t ip_version = 0;
  uint8_t protocol = 0;
  uint8_t tcp_flags = 0;
  /// The type and the code for ICMP.
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t sequence_number = 0;
  uint32_t acknowledgment_number = 0;
  uint32_t fragment_id = 0;
  uint16_t fragment_offset = 0;
  bool has_more_fragments = false;
  uint8_t tunnel_depth = 0;
  /// The low 8 bits of tunnel_id are NVGRE's FlowID, which each sender chooses (RFC 7637, section 3.2).
  bool has_tunnel_entropy = false;
  /// The radio padded the IEEE 802.11 header to a multiple of 4 bytes.
  bool has_padded_wireless_header = false;
  FragmentKind fragment_kind = FragmentKind::kIp;

  /// 0 for IPv6. `addresses` must point into the IP header.
  uint16_t get_ip_identification() const { return ip_version == 4 ? load_big_endian<uint16_t>(addresses - 8) : 0; }

  /// Whether the payload, which is not empty, may be Ethernet padding that some equipment adds to the IPv4 length.
  bool may_have_padding_only() const {
    return payload.get_size() <= kMaxPaddingBytes && protocol == kTcp && (tcp_flags & kPsh) == 0 &&
           static_cast<size_t>(std::ranges::count(payload.get_captured(), 0)) == payload.get_size();
  }
};

enum class DecodeStatus : uint8_t {
  kDecoded,
  /// `payload` is a fragment's data, and the fields from `tcp_flags` to `acknowledgment_number` are not set.
  kFragment,
  /// `payload` has the subframes of an IEEE 802.11 A-MSDU, for decode_subframe.
  kAggregate,
  kUnsupportedLinkType,
  kNotIp,
  kTruncatedHeader,
  kInvalidHeader,
};

/// `packet` starts out default-constructed. A tunnel whose contents cannot be decoded is itself the innermost packet.
DecodeStatus decode_packet(uint16_t link_type, PacketBytes frame, DecodedPacket& packet);

/// Continues with the reassembled payload of the datagram that the fragment in `packet` completed.
DecodeStatus decode_reassembled(PacketBytes datagram, DecodedPacket& packet);

/// Removes the first of `subframes`, and decodes it. `packet` starts out as a copy of the aggregate.
DecodeStatus decode_subframe(PacketBytes& subframes, DecodedPacket& packet);

/// `segment` is the TCP or UDP header and payload of a datagram with the addresses and the protocol of `packet`.
bool has_valid_checksum(const DecodedPacket& packet, ByteView segment);

/// `packet` is a TCP segment. The result is false if it is truncated.
inline bool has_valid_tcp_checksum(const DecodedPacket& packet) {
  return has_valid_checksum(packet, {packet.tcp_header, std::to_address(packet.payload.get_captured().end())});
}

}  // namespace eagerpipe
