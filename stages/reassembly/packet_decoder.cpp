#include "stages/reassembly/packet_decoder.h"

#include "stages/reassembly/byte_order.h"

namespace eagerpipe {
namespace {

using enum DecodeStatus;

/// Bounds the recursion. Real mirrors nest two or three tunnels.
constexpr uint8_t kMaxTunnelDepth = 16;

enum LinkType : uint16_t {
  kLinkNull = 0,
  kLinkEthernet = 1,
  kLinkPpp = 9,
  kLinkRawBsd = 12,
  kLinkRawOpenBsd = 14,
  kLinkPppHdlc = 50,
  kLinkPppoe = 51,
  kLinkRaw = 101,
  kLinkCiscoHdlc = 104,
  kLinkLoop = 108,
  kLinkSll = 113,
  kLinkIpv4 = 228,
  kLinkIpv6 = 229,
  kLinkSll2 = 276,
};

enum EtherType : uint16_t {
  kMaxIeee8023Length = 1500,
  kEtherIpv4 = 0x0800,
  kEtherErspan3 = 0x22eb,
  kEtherBridged = 0x6558,
  kEtherVlan = 0x8100,
  kEtherIpv6 = 0x86dd,
  kEtherPpp = 0x880b,
  kEtherMpls = 0x8847,
  kEtherMplsMulticast = 0x8848,
  kEtherPppoe = 0x8864,
  kEtherServiceVlan = 0x88a8,
  kEtherErspan = 0x88be,
  kEtherLegacyQinq = 0x9100,
};

enum NextHeader : uint8_t {
  kHopByHop = 0,
  kIpv4InIp = 4,
  kIpv6InIp = 41,
  kRouting = 43,
  kIpv6Fragment = 44,
  kGre = 47,
  kAuthentication = 51,
  kDestinationOptions = 60,
};

enum UdpPort : uint16_t {
  kGtpuPort = 2152,
  kVxlanPort = 4789,
  kVxlanGpePort = 4790,
  kGenevePort = 6081,
  kLinuxVxlanPort = 8472
};

bool has_bytes(PacketBytes bytes, size_t size) {
  return bytes.get_captured().size() >= size;
}
uint16_t load16(PacketBytes bytes, size_t index) {
  return load_big_endian<uint16_t>(&bytes.get_captured()[index]);
}
uint32_t load32(PacketBytes bytes, size_t index) {
  return load_big_endian<uint32_t>(&bytes.get_captured()[index]);
}

DecodeStatus decode_ether_type(uint16_t type, PacketBytes bytes, DecodedPacket& packet);
DecodeStatus decode_ip_payload(PacketBytes bytes, DecodedPacket& packet);

/// Replaces `packet` by the tunnel's inner packet if that can be decoded.
DecodeStatus enter_tunnel(TunnelType tunnel_type, uint32_t tunnel_id, uint16_t ether_type, PacketBytes contents,
                          DecodedPacket& packet) {
  if (packet.tunnel_depth >= kMaxTunnelDepth) {
    return kDecoded;
  }
  DecodedPacket inner{.vlan_ids = packet.vlan_ids,
                      .tunnel_id = tunnel_id,
                      .tunnel_type = tunnel_type,
                      .tunnel_depth = static_cast<uint8_t>(packet.tunnel_depth + 1)};
  const DecodeStatus status = decode_ether_type(ether_type, contents, inner);
  if (status != kDecoded && status != kFragment) {
    return kDecoded;
  }
  packet = inner;
  return status;
}

DecodeStatus decode_erspan(uint16_t type, bool has_sequence, PacketBytes bytes, DecodedPacket& packet) {
  if (type == kEtherErspan && !has_sequence) {  // Type I has no header.
    return enter_tunnel(TunnelType::kErspan, 0, kEtherBridged, bytes, packet);
  }
  if (!has_bytes(bytes, 20)) {
    return kDecoded;
  }
  const uint32_t session_id = load16(bytes, 2) & 0x3ff;
  if (type == kEtherErspan) {
    return enter_tunnel(TunnelType::kErspan, session_id, kEtherBridged, bytes.skip(8), packet);
  }
  const bool has_subheader = (bytes[11] & 1) != 0;
  const bool is_ip_frame = (bytes[10] >> 2 & 0x1f) == 2;
  return enter_tunnel(TunnelType::kErspan, session_id, is_ip_frame ? kEtherIpv4 : kEtherBridged,
                      bytes.skip(has_subheader ? 20 : 12), packet);
}

DecodeStatus decode_gre(PacketBytes bytes, DecodedPacket& packet) {
  if (!has_bytes(bytes, 4)) {
    return kDecoded;
  }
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
  return enter_tunnel(TunnelType::kGre, key, type, bytes.skip(header_bytes), packet);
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
  if (!has_bytes(bytes, header_bytes)) {
    return kDecoded;
  }
  return enter_tunnel(TunnelType::kGtpu, load32(bytes, 4), kEtherIpv4, bytes.skip(header_bytes), packet);
}

DecodeStatus decode_udp(PacketBytes bytes, DecodedPacket& packet) {
  if (!has_bytes(bytes, 8)) {
    return kTruncatedHeader;
  }
  packet.source_port = load16(bytes, 0);
  const uint16_t port = packet.destination_port = load16(bytes, 2);
  // Offloaded and jumbo datagrams have length 0.
  const size_t length = load16(bytes, 4);
  const PacketBytes payload = (length >= 8 && length < bytes.get_size() ? bytes.resize(length) : bytes).skip(8);
  packet.payload = payload;
  if (!has_bytes(payload, 8)) {
    return kDecoded;
  }
  const uint8_t first_byte = payload[0];
  if ((port == kVxlanPort || port == kVxlanGpePort || port == kLinuxVxlanPort) && (first_byte & 0x08) != 0) {
    const bool is_ip = port == kVxlanGpePort && (payload[3] == 1 || payload[3] == 2);
    return enter_tunnel(TunnelType::kVxlan, load32(payload, 4) >> 8, is_ip ? kEtherIpv4 : kEtherBridged,
                        payload.skip(8), packet);
  }
  if (const size_t header_bytes = 8 + 4 * first_byte;
      port == kGenevePort && first_byte < 0x40 && has_bytes(payload, header_bytes)) {
    return enter_tunnel(TunnelType::kGeneve, load32(payload, 4) >> 8, load16(payload, 2), payload.skip(header_bytes),
                        packet);
  }
  return port == kGtpuPort || packet.source_port == kGtpuPort ? decode_gtpu(payload, packet) : kDecoded;
}

DecodeStatus decode_tcp(PacketBytes bytes, DecodedPacket& packet) {
  if (!has_bytes(bytes, 14)) {  // The fields after the flags are not used.
    return kTruncatedHeader;
  }
  const size_t header_bytes = 4 * (bytes[12] >> 4);
  if (header_bytes < 20 || header_bytes > bytes.get_size()) {
    return kInvalidHeader;
  }
  packet.source_port = load16(bytes, 0);
  packet.destination_port = load16(bytes, 2);
  packet.sequence_number = load32(bytes, 4);
  packet.acknowledgment_number = load32(bytes, 8);
  packet.tcp_flags = bytes[13];
  packet.payload = bytes.skip(header_bytes);
  return kDecoded;
}

DecodeStatus decode_other_transport(PacketBytes bytes, DecodedPacket& packet) {
  packet.payload = {};
  switch (packet.protocol) {
    case kIcmp:
    case kIcmpv6:
    case kSctp: {
      if (!has_bytes(bytes, 4)) {
        return kTruncatedHeader;
      }
      const bool has_ports = packet.protocol == kSctp;
      packet.source_port = has_ports ? load16(bytes, 0) : bytes[0];
      packet.destination_port = has_ports ? load16(bytes, 2) : bytes[1];
      return kDecoded;
    }
    case kGre:
      return decode_gre(bytes, packet);
    case kIpv4InIp:
    case kIpv6InIp:
      return enter_tunnel(TunnelType::kIpInIp, 0, kEtherIpv4, bytes, packet);
    default:
      return kDecoded;
  }
}

bool is_extension_header(const DecodedPacket& packet) {
  const uint8_t type = packet.protocol;
  return type == kAuthentication || (packet.ip_version == 6 && (type == kHopByHop || type == kRouting ||
                                                                type == kIpv6Fragment || type == kDestinationOptions));
}

DecodeStatus decode_ip_payload(PacketBytes bytes, DecodedPacket& packet) {
  while (true) {
    if (packet.protocol == kTcp) [[likely]] {
      return decode_tcp(bytes, packet);
    }
    if (packet.protocol == kUdp) {
      return decode_udp(bytes, packet);
    }
    if (!is_extension_header(packet)) {
      return decode_other_transport(bytes, packet);
    }
    if (!has_bytes(bytes, 8)) {
      return kTruncatedHeader;
    }
    const uint8_t type = packet.protocol;
    packet.protocol = bytes[0];
    if (type == kIpv6Fragment && (load16(bytes, 2) & 0xfff9) != 0) {
      packet.fragment_offset = load16(bytes, 2) & 0xfff8;
      packet.has_more_fragments = (bytes[3] & 1) != 0;
      packet.fragment_id = load32(bytes, 4);
      packet.payload = bytes.skip(8);
      return kFragment;
    }
    const size_t length_unit = type == kIpv6Fragment ? 0 : type == kAuthentication ? 4 : 8;
    const size_t header_bytes = 8 + length_unit * bytes[1];
    if (!has_bytes(bytes, header_bytes)) {
      return kTruncatedHeader;
    }
    bytes = bytes.skip(header_bytes);
  }
}

DecodeStatus decode_ipv4(PacketBytes bytes, size_t max_bytes, DecodedPacket& packet) {
  const size_t header_bytes = 4 * (bytes[0] & 0x0f);
  // Segmentation offload leaves the length 0.
  const size_t total_bytes = std::min<size_t>(load16(bytes, 2) == 0 ? bytes.get_size() : load16(bytes, 2), max_bytes);
  if (header_bytes < 20 || header_bytes > total_bytes) {
    return kInvalidHeader;
  }
  packet.ip_version = 4;
  packet.protocol = bytes[9];
  packet.addresses = &bytes.get_captured()[12];
  const PacketBytes payload = bytes.resize(total_bytes).skip(header_bytes);
  if (const uint16_t fragment_field = load16(bytes, 6); (fragment_field & 0x3fff) != 0) [[unlikely]] {
    packet.fragment_offset = (fragment_field & 0x1fff) * 8;
    packet.has_more_fragments = (fragment_field & 0x2000) != 0;
    packet.fragment_id = load16(bytes, 4);
    packet.payload = payload;
    return kFragment;
  }
  return decode_ip_payload(payload, packet);
}

/// The version field decides, whichever version the link layer announced. `max_bytes` is the link layer's length,
/// which excludes padding that some equipment adds to the IPv4 length.
DecodeStatus decode_ip(PacketBytes bytes, DecodedPacket& packet, size_t max_bytes = SIZE_MAX) {
  if (!has_bytes(bytes, 20)) {
    return kTruncatedHeader;
  }
  const int version = bytes[0] >> 4;
  if (version == 4) {
    return decode_ipv4(bytes, max_bytes, packet);
  }
  if (version != 6) {
    return kInvalidHeader;
  }
  if (!has_bytes(bytes, 40)) {
    return kTruncatedHeader;
  }
  packet.ip_version = 6;
  packet.protocol = bytes[6];
  packet.addresses = &bytes.get_captured()[8];
  // Segmentation offload and jumbograms leave the length 0.
  const size_t payload_bytes = load16(bytes, 4);
  return decode_ip_payload(payload_bytes == 0 ? bytes.skip(40) : bytes.skip(40).resize(payload_bytes), packet);
}

/// What follows a link-layer header. A `header_bytes` of 0 means that it is nothing that we decode.
struct NextLayer {
  uint16_t ether_type = 0;
  size_t header_bytes = 0;
};

NextLayer parse_ppp(PacketBytes bytes) {
  const size_t protocol_index = load16(bytes, 0) == 0xff03 ? 2 : 0;
  const bool is_compressed = (bytes[protocol_index] & 1) != 0;
  const uint16_t protocol = is_compressed ? bytes[protocol_index] : load16(bytes, protocol_index);
  const size_t header_bytes = protocol_index + (is_compressed ? 1 : 2);
  if (protocol == 0x21 || protocol == 0x57) {
    return {kEtherIpv4, header_bytes};
  }
  return protocol == 0x281 ? NextLayer{kEtherMpls, header_bytes} : NextLayer{};
}

/// MPLS does not name its payload, so the first nibble decides (RFC 4928). A pseudowire's control word starts with 0.
NextLayer parse_mpls(PacketBytes bytes) {
  if ((bytes[2] & 1) == 0) {
    return {kEtherMpls, 4};
  }
  const int nibble = bytes[4] >> 4;
  if (nibble == 4 || nibble == 6) {
    return {kEtherIpv4, 4};
  }
  return {kEtherBridged, load16(bytes, 4) == 0 ? 8U : 4U};
}

NextLayer parse_llc(PacketBytes bytes) {
  const bool is_snap = load32(bytes, 0) == 0xaaaa0300 && (load16(bytes, 4) == 0 || load16(bytes, 4) == 0xf8);
  return is_snap ? NextLayer{load16(bytes, 6), 8} : NextLayer{};
}

DecodeStatus decode_ether_type(uint16_t type, PacketBytes bytes, DecodedPacket& packet) {
  size_t vlan_count = 0;
  size_t max_bytes = SIZE_MAX;
  while (type != kEtherIpv4 && type != kEtherIpv6) {
    // No header below is longer, and each has at least an IP header after it.
    if (!has_bytes(bytes, 14)) {
      return bytes.get_missing_bytes() > 0 || type == kEtherBridged ? kTruncatedHeader : kNotIp;
    }
    NextLayer next;
    if (type == kEtherBridged) {
      next = {load16(bytes, 12), 14};
      packet.vlan_ids = {};
      vlan_count = 0;
    } else if (type == kEtherVlan || type == kEtherServiceVlan || type == kEtherLegacyQinq) {
      next = {load16(bytes, 2), 4};
      if (vlan_count < packet.vlan_ids.size()) {
        packet.vlan_ids[vlan_count++] = load16(bytes, 0) & 0x0fff;
      }
    } else if (type == kEtherMpls || type == kEtherMplsMulticast) {
      next = parse_mpls(bytes);
    } else if (type == kEtherPppoe) {
      next = {kEtherPpp, 6};
      max_bytes = load16(bytes, 4) == 0 ? SIZE_MAX : 6 + load16(bytes, 4);
    } else if (type == kEtherPpp) {
      next = parse_ppp(bytes);
    } else if (type <= kMaxIeee8023Length) {
      next = parse_llc(bytes);
    }
    if (next.header_bytes == 0) {
      return kNotIp;
    }
    type = next.ether_type;
    bytes = bytes.skip(next.header_bytes);
    max_bytes -= next.header_bytes;
  }
  return decode_ip(bytes, packet, max_bytes);
}

DecodeStatus decode_link_header(size_t header_bytes, size_t type_index, PacketBytes frame, DecodedPacket& packet) {
  if (!has_bytes(frame, header_bytes)) {
    return kTruncatedHeader;
  }
  return decode_ether_type(load16(frame, type_index), frame.skip(header_bytes), packet);
}

}  // namespace

DecodeStatus decode_packet(uint16_t link_type, PacketBytes frame, DecodedPacket& packet) {
  switch (link_type) {
    case kLinkEthernet:
      return decode_link_header(14, 12, frame, packet);
    case kLinkSll:
      return decode_link_header(16, 14, frame, packet);
    case kLinkSll2:
      return decode_link_header(20, 0, frame, packet);
    case kLinkCiscoHdlc:
      return decode_link_header(4, 2, frame, packet);
    case kLinkNull:
    case kLinkLoop:  // The address family's value and byte order depend on the capturing system.
      return has_bytes(frame, 4) ? decode_ip(frame.skip(4), packet) : kTruncatedHeader;
    case kLinkPpp:
    case kLinkPppHdlc:
      return decode_ether_type(kEtherPpp, frame, packet);
    case kLinkPppoe:
      return decode_ether_type(kEtherPppoe, frame, packet);
    case kLinkRaw:
    case kLinkRawBsd:
    case kLinkRawOpenBsd:
    case kLinkIpv4:
    case kLinkIpv6:
      return decode_ip(frame, packet);
    default:
      return kUnsupportedLinkType;
  }
}

DecodeStatus decode_reassembled(PacketBytes datagram, DecodedPacket& packet) {
  // Fragments can nest as tunnels do.
  return ++packet.tunnel_depth > kMaxTunnelDepth ? kInvalidHeader : decode_ip_payload(datagram, packet);
}

}  // namespace eagerpipe
