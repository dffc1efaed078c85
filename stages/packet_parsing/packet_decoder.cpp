#include "stages/packet_parsing/packet_decoder.h"

#include <utility>

#include "stages/packet_parsing/packet_layers.h"

namespace eagerpipe {
namespace packet_layers {
namespace {

using enum DecodeStatus;

enum NextHeader : uint8_t {
  kHopByHop = 0,
  kRouting = 43,
  kIpv6Fragment = 44,
  kAuthentication = 51,
  kDestinationOptions = 60,
};

DecodeStatus decode_udp(PacketBytes bytes, DecodedPacket& packet) {
  if (!has_bytes(bytes, 8)) {
    return kTruncatedHeader;
  }
  packet.source_port = load16(bytes, 0);
  packet.destination_port = load16(bytes, 2);
  // Offloaded and jumbo datagrams have length 0.
  const size_t length = load16(bytes, 4);
  const PacketBytes payload = (length >= 8 && length < bytes.get_size() ? bytes.resize(length) : bytes).skip(8);
  packet.payload = payload;
  return decode_udp_tunnel(payload, packet);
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
  packet.tcp_header = bytes.get_captured().data();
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
    default:
      return decode_ip_tunnel(bytes, packet);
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

}  // namespace

DecodeStatus decode_ip(PacketBytes bytes, DecodedPacket& packet, size_t max_bytes) {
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

}  // namespace packet_layers

using namespace packet_layers;

DecodeStatus decode_packet(uint16_t link_type, PacketBytes frame, DecodedPacket& packet) {
  if (link_type == kLinkEthernet && has_bytes(frame, 14) &&
      (load16(frame, 12) == kEtherIpv4 || load16(frame, 12) == kEtherIpv6)) [[likely]] {
    return decode_ip(frame.skip(14), packet);
  }
  return decode_link_type(link_type, frame, packet);
}

DecodeStatus decode_reassembled(PacketBytes datagram, DecodedPacket& packet) {
  // Fragments can nest as tunnels do.
  if (++packet.tunnel_depth > kMaxTunnelDepth) {
    return DecodeStatus::kInvalidHeader;
  }
  const FragmentKind kind = std::exchange(packet.fragment_kind, FragmentKind::kIp);
  if (kind == FragmentKind::kIp) {
    return decode_ip_payload(datagram, packet);
  }
  if (kind == FragmentKind::kWireless) {
    return decode_ether_type(kEtherLlc, datagram, packet);
  }
  packet.payload = datagram;
  return decode_capwap_frame(kind == FragmentKind::kCapwapWireless, datagram, packet);
}

DecodeStatus decode_subframe(PacketBytes& subframes, DecodedPacket& packet) {
  // Two addresses and the length precede the contents. Each subframe but the last is padded to 4 bytes.
  constexpr size_t kHeaderBytes = 14;
  const PacketBytes bytes = std::exchange(subframes, {});
  if (!has_bytes(bytes, kHeaderBytes)) {
    return DecodeStatus::kTruncatedHeader;
  }
  const size_t size = std::min<size_t>(kHeaderBytes + load16(bytes, 12), bytes.get_size());
  subframes = bytes.skip(std::min(round_up_to_word(size), bytes.get_size()));
  return ++packet.tunnel_depth > kMaxTunnelDepth
             ? DecodeStatus::kInvalidHeader
             : decode_ether_type(kEtherLlc, bytes.resize(size).skip(kHeaderBytes), packet);
}

}  // namespace eagerpipe
