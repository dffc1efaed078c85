// Tunnels over IP and UDP. Each decoder returns kDecoded, with `packet` unchanged, for contents that it cannot decode.
#include "stages/packet_parsing/packet_layers.h"

namespace eagerpipe::packet_layers {
namespace {

using enum DecodeStatus;

enum GreType : uint16_t { kEtherErspan3 = 0x22eb, kEtherMikrotik = 0x6400, kEtherWccp = 0x883e, kEtherErspan = 0x88be };

enum TunnelProtocol : uint8_t {
  kIpv4InIp = 4,
  kIpv6InIp = 41,
  kGre = 47,
  kEtherIp = 97,
  kL2tpv3 = 115,
  kMplsInIp = 137,
  kEthernetInIp = 143,
};

enum UdpPort : uint16_t {
  kL2tpPort = 1701,
  kGtpuPort = 2152,
  kTeredoPort = 3544,
  kLispPort = 4341,
  kGrePort = 4754,
  kVxlanPort = 4789,
  kVxlanGpePort = 4790,
  kCapwapPort = 5247,
  kGenevePort = 6081,
  kMplsPort = 6635,
  kHpErmPort = 7932,
  kLinuxVxlanPort = 8472,
  kJuniperMirrorPort = 30030,
  kTzspPort = 37008,
  kCiscoVxlanPort = 48879,
};

/// Lower ports are the system ports of RFC 6335.
constexpr uint16_t kMinUserPort = 1024;

/// The decoders below may read this many bytes unchecked. Every tunnel header has at least an IP header after it.
constexpr size_t kMinTunnelBytes = 16;

/// Replaces `packet` by the inner packet, which follows `header_bytes` of `contents`, if that can be decoded.
DecodeStatus enter_tunnel(TunnelType tunnel_type, uint32_t tunnel_id, uint16_t ether_type, PacketBytes contents,
                          size_t header_bytes, DecodedPacket& packet) {
  if (packet.tunnel_depth >= kMaxTunnelDepth || !has_bytes(contents, header_bytes)) {
    return kDecoded;
  }
  DecodedPacket inner{.vlan_ids = packet.vlan_ids,
                      .tunnel_id = tunnel_id,
                      .tunnel_type = tunnel_type,
                      .tunnel_depth = static_cast<uint8_t>(packet.tunnel_depth + 1)};
  const DecodeStatus status = decode_ether_type(ether_type, contents.skip(header_bytes), inner);
  if (status != kDecoded && status != kFragment && status != kAggregate) {
    return kDecoded;
  }
  packet = inner;
  return status;
}

DecodeStatus decode_erspan(uint16_t type, bool has_sequence, PacketBytes bytes, DecodedPacket& packet) {
  if (type == kEtherErspan && !has_sequence) {  // Type I has no header.
    return enter_tunnel(TunnelType::kErspan, 0, kEtherBridged, bytes, 0, packet);
  }
  if (!has_bytes(bytes, 20)) {
    return kDecoded;
  }
  const uint32_t session_id = load16(bytes, 2) & 0x3ff;
  if (type == kEtherErspan) {
    return enter_tunnel(TunnelType::kErspan, session_id, kEtherBridged, bytes, 8, packet);
  }
  const bool has_subheader = (bytes[11] & 1) != 0;
  const bool is_ip_frame = (bytes[10] >> 2 & 0x1f) == 2;
  return enter_tunnel(TunnelType::kErspan, session_id, is_ip_frame ? kEtherIpv4 : kEtherBridged, bytes,
                      has_subheader ? 20 : 12, packet);
}

/// Aruba's access points number their tunnels in the type. They carry IEEE 802.11 frames, or Ethernet frames if the
/// access point decrypts.
bool is_aruba_type(uint16_t type) {
  return (type >= 0x8200 && type <= 0x8370 && type % 0x10 == 0) || type == 0x9000;
}

DecodeStatus decode_aruba(uint32_t key, PacketBytes bytes, size_t header_bytes, DecodedPacket& packet) {
  DecodedPacket inner = packet;
  const DecodeStatus status = enter_tunnel(TunnelType::kGre, key, kEtherBridged, bytes, header_bytes, inner);
  // The transmitter's address can have the bytes of an EtherType, but no IP header follows it.
  if (inner.tunnel_depth == packet.tunnel_depth) {
    return enter_tunnel(TunnelType::kGre, key, kEtherWireless, bytes, header_bytes, packet);
  }
  packet = inner;
  return status;
}

DecodeStatus decode_gre(PacketBytes bytes, DecodedPacket& packet) {
  const uint16_t flags = load16(bytes, 0);
  const uint16_t type = load16(bytes, 2);
  const bool has_key = (flags & 0x2000) != 0;
  const bool has_sequence = (flags & 0x1000) != 0;
  const bool is_pptp = (flags & 7) == 1;
  const size_t key_index = (flags & 0xc000) != 0 ? 8 : 4;
  const size_t header_bytes = key_index + 4 * (has_key + has_sequence + (is_pptp && (flags & 0x80) != 0));
  if (!has_bytes(bytes, header_bytes)) {
    return kDecoded;
  }
  if (type == kEtherErspan || type == kEtherErspan3) {
    return decode_erspan(type, has_sequence, bytes.skip(header_bytes), packet);
  }
  // PPTP's key is a length and a call identifier that differs by direction.
  const uint32_t key = has_key && !is_pptp ? load32(bytes, key_index) : 0;
  if (type == kEtherMikrotik && has_key) {  // EoIP's key is a length and a little-endian tunnel identifier.
    return enter_tunnel(TunnelType::kGre, __builtin_bswap16(load16(bytes, key_index + 2)), kEtherBridged, bytes,
                        header_bytes, packet);
  }
  if (is_aruba_type(type)) {
    return decode_aruba(key, bytes, header_bytes, packet);
  }
  if (type == kEtherWccp) {  // Version 2 adds a redirect header, which cannot start like an IP header.
    const bool is_ip_next = has_bytes(bytes, header_bytes + 1) && bytes[header_bytes] >> 4 == 4;
    return enter_tunnel(TunnelType::kGre, key, kEtherIpv4, bytes, header_bytes + (is_ip_next ? 0 : 4), packet);
  }
  const uint8_t inner_depth = packet.tunnel_depth + 1;
  const DecodeStatus status = enter_tunnel(TunnelType::kGre, key, type, bytes, header_bytes, packet);
  // NVGRE reserves the subnet identifiers below 0x1000, so a smaller key is an ordinary one.
  packet.has_tunnel_entropy |=
      packet.tunnel_depth == inner_depth && flags == 0x2000 && type == kEtherBridged && key >> 8 >= 0x1000;
  return status;
}

DecodeStatus decode_gtpu(PacketBytes bytes, DecodedPacket& packet) {
  const uint8_t flags = bytes[0];
  if ((flags & 0xf0) != 0x30 || bytes[1] != 0xff) {  // Only version 1 G-PDUs carry packets.
    return kDecoded;
  }
  size_t header_bytes = (flags & 7) != 0 ? 12 : 8;
  // The last byte of each header is the next extension's type; the first of an extension is its length.
  while ((flags & 4) != 0 && has_bytes(bytes, header_bytes + 1) && bytes[header_bytes - 1] != 0) {
    if (bytes[header_bytes] == 0) {
      return kDecoded;
    }
    header_bytes += 4 * size_t{bytes[header_bytes]};
  }
  return enter_tunnel(TunnelType::kGtpu, load32(bytes, 4), kEtherIpv4, bytes, header_bytes, packet);
}

DecodeStatus decode_vxlan(PacketBytes bytes, DecodedPacket& packet) {
  if ((bytes[0] & 0x08) == 0) {
    return kDecoded;
  }
  // The port may be a client's by chance. Without an EtherType, only the reserved bytes show that it is not.
  const bool has_next_protocol = packet.destination_port == kVxlanGpePort && load16(bytes, 1) == 0 && bytes[3] != 0;
  const uint16_t type = has_next_protocol ? convert_next_protocol(bytes[3]) : uint16_t{kEtherBridged};
  return enter_tunnel(TunnelType::kVxlan, load32(bytes, 4) >> 8, type, bytes, 8, packet);
}

DecodeStatus decode_geneve(PacketBytes bytes, DecodedPacket& packet) {
  return bytes[0] < 0x40 ? enter_tunnel(TunnelType::kGeneve, load32(bytes, 4) >> 8, load16(bytes, 2), bytes,
                                        8 + 4 * bytes[0], packet)
                         : kDecoded;
}

DecodeStatus decode_tzsp(PacketBytes bytes, DecodedPacket& packet) {
  constexpr uint8_t kPaddingTag = 0;
  constexpr uint8_t kEndTag = 1;
  const uint16_t encapsulation = load16(bytes, 2);
  // Only the types "received" and "for transmit" carry a frame.
  if (bytes[0] != 1 || bytes[1] > 1 || (encapsulation != 1 && encapsulation != 18)) {
    return kDecoded;
  }
  size_t index = 4;
  while (has_bytes(bytes, index + 2) && bytes[index] != kEndTag) {
    index += bytes[index] == kPaddingTag ? 1 : 2 + bytes[index + 1];
  }
  return enter_tunnel(TunnelType::kTzsp, 0, encapsulation == 1 ? kEtherBridged : kEtherWireless, bytes, index + 1,
                      packet);
}

/// Only the control connection tells the sizes of the cookie and the sublayer, so each total is tried. At a wrong one,
/// the EtherType would be part of a cookie or of an Ethernet address.
DecodeStatus decode_l2tpv3_session(PacketBytes bytes, DecodedPacket& packet) {
  const uint32_t session_id = load32(bytes, 0);
  for (size_t header_bytes = 4; session_id != 0 && header_bytes <= 16 && has_bytes(bytes, header_bytes + 15);
       header_bytes += 4) {
    const uint16_t type = load16(bytes, header_bytes + 12);
    const int version = bytes[header_bytes + 14] >> 4;
    if ((type == kEtherIpv4 && version == 4) || (type == kEtherIpv6 && version == 6) || type == kEtherVlan) {
      return enter_tunnel(TunnelType::kL2tp, session_id, kEtherBridged, bytes, header_bytes, packet);
    }
  }
  return kDecoded;
}

DecodeStatus decode_l2tp(PacketBytes bytes, DecodedPacket& packet) {
  const uint16_t flags = load16(bytes, 0);
  const uint16_t type_and_version = flags & 0x800f;
  if (type_and_version != 2) {
    return type_and_version == 3 ? decode_l2tpv3_session(bytes.skip(4), packet) : kDecoded;
  }
  const bool has_length = (flags & 0x4000) != 0;
  // QUIC always has that flag. The tolerance is for a sender that omits the header from the length.
  if (has_length && std::abs(load16(bytes, 2) - static_cast<int64_t>(bytes.get_size())) > int64_t{kMaxTrailerBytes}) {
    return kDecoded;
  }
  const size_t ids_index = has_length ? 4 : 2;
  size_t header_bytes = ids_index + ((flags & 0x0800) != 0 ? 8 : 4);
  header_bytes += (flags & 0x0200) != 0 ? 2 + load16(bytes, header_bytes) : 0;
  return enter_tunnel(TunnelType::kL2tp, load32(bytes, ids_index), kEtherPpp, bytes, header_bytes, packet);
}

DecodeStatus decode_capwap(PacketBytes bytes, DecodedPacket& packet) {
  const bool is_encrypted_or_keep_alive = bytes[0] != 0 || (bytes[3] & 0x08) != 0;
  const size_t header_bytes = 4 * size_t{bytes[1] / 8U};
  if (is_encrypted_or_keep_alive || !has_bytes(bytes, header_bytes)) {
    return kDecoded;
  }
  const bool is_wireless = (bytes[2] & 1) != 0;
  if ((bytes[3] & 0x80) == 0) {
    return decode_capwap_frame(is_wireless, bytes.skip(header_bytes), packet);
  }
  // A fragment has no inner header to confirm it, so the IEEE 802.11 binding and the reserved bits must.
  if (header_bytes < 8 || (bytes[2] & 0x3e) != 2 || ((bytes[3] | bytes[7]) & 7) != 0) {
    return kDecoded;
  }
  packet.fragment_kind = is_wireless ? FragmentKind::kCapwapWireless : FragmentKind::kCapwapEthernet;
  packet.fragment_id = uint32_t{packet.source_port} << 16 | load16(bytes, 4);
  packet.fragment_offset = load16(bytes, 6);
  packet.has_more_fragments = (bytes[3] & 0x40) == 0;
  packet.payload = bytes.skip(header_bytes);
  return kFragment;
}

/// For a header without fixed bits, whose port may be a client's by chance. The inner packet must have a common
/// protocol and a length that fits the datagram.
DecodeStatus enter_unmarked_tunnel(TunnelType tunnel_type, uint32_t tunnel_id, uint16_t ether_type, PacketBytes bytes,
                                   size_t header_bytes, DecodedPacket& packet) {
  DecodedPacket inner = packet;
  const DecodeStatus status = enter_tunnel(tunnel_type, tunnel_id, ether_type, bytes, header_bytes, inner);
  const bool has_common_protocol =
      inner.protocol == kTcp || inner.protocol == kUdp || inner.protocol == kIcmp || inner.protocol == kIcmpv6;
  if (inner.tunnel_depth == packet.tunnel_depth || !has_common_protocol) {
    return kDecoded;
  }
  const uint8_t* ip_header = inner.addresses - (inner.ip_version == 4 ? 12 : 8);
  const PacketBytes ip_bytes = bytes.skip(ip_header - bytes.get_captured().data());
  // Encrypted bytes fit each permitted size by chance. An EtherType is evidence enough, and a server's port is against
  // it.
  const bool has_server_port = std::min(packet.source_port, packet.destination_port) < kMinUserPort;
  const size_t max_trailer_bytes = ether_type == kEtherBridged ? SIZE_MAX : has_server_port ? 0 : kMaxTrailerBytes;
  // Segmentation offload leaves the length 0. A little-endian counter, as in WireGuard, also has zeros in the
  // identification and flags, or in the hop limit.
  const bool is_offloaded = load16(ip_bytes, inner.ip_version == 4 ? 2 : 4) == 0 && load32(ip_bytes, 4) != 0;
  if (const size_t size = is_offloaded ? ip_bytes.get_size() : get_ip_packet_size(ip_bytes);
      size > ip_bytes.get_size() || ip_bytes.get_size() - size > max_trailer_bytes) {
    return kDecoded;
  }
  packet = inner;
  return status;
}

/// An authentication header and an origin indication may come first (RFC 4380, section 5.1.1).
DecodeStatus decode_teredo(PacketBytes bytes, DecodedPacket& packet) {
  size_t header_bytes = load16(bytes, 0) == 1 ? 13 + bytes[2] + bytes[3] : 0;
  header_bytes += has_bytes(bytes, header_bytes + 2) && load16(bytes, header_bytes) == 0 ? 8 : 0;
  return enter_unmarked_tunnel(TunnelType::kTeredo, 0, kEtherIpv6, bytes, header_bytes, packet);
}

/// VXLAN, GENEVE and GTP-U are often moved to another port. There, all reserved bits of their headers must be 0.
DecodeStatus decode_tunnel_on_any_port(PacketBytes bytes, DecodedPacket& packet) {
  constexpr uint16_t kDnsPort = 53;
  const uint32_t first_word = load32(bytes, 0);
  const bool is_gtpu = first_word >> 28 == 3 && (first_word & 0xffffff) == 0xff0000 + bytes.get_size() - 8;
  // A DNS header can look like these, and a message must not hide behind one.
  if ((bytes[7] != 0 && !is_gtpu) || packet.source_port == kDnsPort || packet.destination_port == kDnsPort) [[likely]] {
    return kDecoded;
  }
  if (is_gtpu) {
    return decode_gtpu(bytes, packet);
  }
  const auto enter = [&](TunnelType tunnel_type, uint16_t type, size_t header_bytes) {
    const auto enter_with_evidence = type == kEtherBridged ? enter_tunnel : enter_unmarked_tunnel;
    return enter_with_evidence(tunnel_type, load32(bytes, 4) >> 8, type, bytes, header_bytes, packet);
  };
  const bool has_group_policy = (first_word & 0xffb70000) == 0x88000000;
  if (first_word == 0x08000000 || has_group_policy) {
    return enter(TunnelType::kVxlan, kEtherBridged, 8);
  }
  if (first_word >> 8 == 0x0c0000) {
    return enter(TunnelType::kVxlan, convert_next_protocol(bytes[3]), 8);
  }
  const auto type = static_cast<uint16_t>(first_word);
  if ((first_word & 0xc03f0000) == 0 && (type == kEtherBridged || type == kEtherIpv4 || type == kEtherIpv6)) {
    return enter(TunnelType::kGeneve, type, 8 + 4 * size_t{bytes[0]});
  }
  return kDecoded;
}

/// For the tunnels whose replies come from their port.
DecodeStatus decode_two_way_tunnel(uint16_t port, PacketBytes bytes, DecodedPacket& packet) {
  switch (port) {
    case kGtpuPort:
      return decode_gtpu(bytes, packet);
    case kL2tpPort:
      return decode_l2tp(bytes, packet);
    case kCapwapPort:
      return decode_capwap(bytes, packet);
    case kTeredoPort:
      return decode_teredo(bytes, packet);
    default:
      return decode_tunnel_on_any_port(bytes, packet);
  }
}

}  // namespace

DecodeStatus decode_capwap_frame(bool is_wireless, PacketBytes frame, DecodedPacket& packet) {
  return enter_tunnel(TunnelType::kCapwap, 0, is_wireless ? kEtherWireless : kEtherBridged, frame, 0, packet);
}

DecodeStatus decode_ip_tunnel(PacketBytes bytes, DecodedPacket& packet) {
  if (!has_bytes(bytes, kMinTunnelBytes)) {
    return kDecoded;
  }
  switch (packet.protocol) {
    case kGre:
      return decode_gre(bytes, packet);
    case kIpv4InIp:
    case kIpv6InIp:
      return enter_tunnel(TunnelType::kIpInIp, 0, kEtherIpv4, bytes, 0, packet);
    case kEtherIp:
      return enter_tunnel(TunnelType::kEtherIp, 0, kEtherBridged, bytes, 2, packet);
    case kEthernetInIp:
      return enter_tunnel(TunnelType::kEtherIp, 0, kEtherBridged, bytes, 0, packet);
    case kMplsInIp:
      return enter_tunnel(TunnelType::kMpls, 0, kEtherMpls, bytes, 0, packet);
    case kL2tpv3:
      return decode_l2tpv3_session(bytes, packet);
    default:
      return kDecoded;
  }
}

DecodeStatus decode_udp_tunnel(PacketBytes bytes, DecodedPacket& packet) {
  if (!has_bytes(bytes, kMinTunnelBytes)) {
    // The last CAPWAP fragment of a frame can have a single byte after its header.
    const bool is_capwap = packet.destination_port == kCapwapPort || packet.source_port == kCapwapPort;
    return is_capwap && has_bytes(bytes, 9) ? decode_capwap(bytes, packet) : kDecoded;
  }
  switch (const uint16_t port = packet.destination_port) {
    case kVxlanPort:
    case kVxlanGpePort:
    case kLinuxVxlanPort:
    case kCiscoVxlanPort:
      return decode_vxlan(bytes, packet);
    case kGenevePort:
      return decode_geneve(bytes, packet);
    case kTzspPort:
      return decode_tzsp(bytes, packet);
    case kGrePort:
      return decode_gre(bytes, packet);
    case kMplsPort:
      return enter_unmarked_tunnel(TunnelType::kMpls, 0, kEtherMpls, bytes, 0, packet);
    case kLispPort:
      return enter_unmarked_tunnel(TunnelType::kLisp, (bytes[0] & 0x08) != 0 ? load32(bytes, 4) >> 8 : 0, kEtherIpv4,
                                   bytes, 8, packet);
    case kHpErmPort:
      return enter_unmarked_tunnel(TunnelType::kHpErm, 0, kEtherBridged, bytes, 12, packet);
    case kJuniperMirrorPort:
      return enter_unmarked_tunnel(TunnelType::kJuniperMirror, load32(bytes, 4),
                                   load16(bytes, 8) == 0xff03 ? kEtherPpp : kEtherIpv4, bytes, 8, packet);
    case kGtpuPort:
    case kL2tpPort:
    case kCapwapPort:
    case kTeredoPort:
      return decode_two_way_tunnel(port, bytes, packet);
    default:
      return decode_two_way_tunnel(packet.source_port, bytes, packet);
  }
}

}  // namespace eagerpipe::packet_layers
