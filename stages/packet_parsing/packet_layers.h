// What the decoders of link layers, IP and tunnels share. They call each other, because tunnels nest the layers.
#pragma once

#include "stages/packet_parsing/byte_order.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe::packet_layers {

/// Bounds the recursion. Real mirrors nest two or three tunnels.
inline constexpr uint8_t kMaxTunnelDepth = 16;

/// After an IP packet: padding, a frame check sequence, or a tap's trailer.
inline constexpr size_t kMaxTrailerBytes = 32;

inline constexpr uint16_t kLinkEthernet = 1;

/// The kinds of payload that more than one layer can announce.
enum EtherType : uint16_t {
  /// Any IEEE 802.3 length announces an LLC header.
  kEtherLlc = 0,
  /// Stands for either IP version, because the version field decides.
  kEtherIpv4 = 0x0800,
  /// An IEEE 802.11 frame. Some Intel drivers deliver frames with this type.
  kEtherWireless = 0x2452,
  kEtherBridged = 0x6558,
  kEtherVlan = 0x8100,
  kEtherIpv6 = 0x86dd,
  kEtherPpp = 0x880b,
  kEtherMpls = 0x8847,
  kEtherPppoe = 0x8864,
  kEtherNsh = 0x894f,
  /// Reserved by IEEE; stands for a payload that is not decoded.
  kEtherUnknown = 0xffff,
};

inline bool has_bytes(PacketBytes bytes, size_t size) {
  return bytes.get_captured().size() >= size;
}
inline uint16_t load16(PacketBytes bytes, size_t index) {
  return load_big_endian<uint16_t>(&bytes.get_captured()[index]);
}
inline uint32_t load32(PacketBytes bytes, size_t index) {
  return load_big_endian<uint32_t>(&bytes.get_captured()[index]);
}

/// The size that the IPv4 or IPv6 header at the start of `bytes` declares.
inline size_t get_ip_packet_size(PacketBytes bytes) {
  return bytes[0] >> 4 == 4 ? load16(bytes, 2) : 40 + load16(bytes, 4);
}

/// Maps the next protocol field that VXLAN-GPE and NSH share.
inline uint16_t convert_next_protocol(uint8_t next_protocol) {
  constexpr std::array<uint16_t, 6> kTypes{kEtherUnknown, kEtherIpv4, kEtherIpv6, kEtherBridged, kEtherNsh, kEtherMpls};
  return next_protocol < kTypes.size() ? kTypes[next_protocol] : kTypes[0];
}

/// The header that a capture's `link_type` puts before each packet.
DecodeStatus decode_link_type(uint16_t link_type, PacketBytes frame, DecodedPacket& packet);

/// Frames and tags, down to IP.
DecodeStatus decode_ether_type(uint16_t type, PacketBytes bytes, DecodedPacket& packet);

/// The version field decides, whichever version the link layer announced. `max_bytes` is the link layer's length,
/// which excludes padding that some equipment adds to the IPv4 length.
DecodeStatus decode_ip(PacketBytes bytes, DecodedPacket& packet, size_t max_bytes = SIZE_MAX);

/// Both replace `packet` by the packet in its payload `bytes`, if it is a tunnel whose contents can be decoded.
DecodeStatus decode_ip_tunnel(PacketBytes bytes, DecodedPacket& packet);
DecodeStatus decode_udp_tunnel(PacketBytes bytes, DecodedPacket& packet);

/// The same for the whole `frame` after a CAPWAP header.
DecodeStatus decode_capwap_frame(bool is_wireless, PacketBytes frame, DecodedPacket& packet);

/// An IEEE 802.11 frame.
DecodeStatus decode_wireless(PacketBytes frame, DecodedPacket& packet);

}  // namespace eagerpipe::packet_layers
