// The headers of https://www.tcpdump.org/linktypes.html.
#include "stages/packet_parsing/packet_layers.h"

namespace eagerpipe::packet_layers {
namespace {

using enum DecodeStatus;

enum LinkType : uint16_t {
  kLinkNull = 0,
  kLinkPpp = 9,
  kLinkFddi = 10,
  kLinkRawBsd = 12,
  kLinkRawOpenBsd = 14,
  kLinkPppHdlc = 50,
  kLinkPppoe = 51,
  kLinkAtmLlc = 100,
  kLinkRaw = 101,
  kLinkCiscoHdlc = 104,
  kLinkWireless = 105,
  kLinkLoop = 108,
  kLinkIpsecEnc = 109,
  kLinkSll = 113,
  kLinkPflog = 117,
  kLinkPrism = 119,
  kLinkRadiotap = 127,
  kLinkAvs = 163,
  kLinkJuniperEthernet = 178,
  kLinkPpi = 192,
  kLinkErf = 197,
  kLinkPppWithDirection = 204,
  kLinkMpls = 219,
  kLinkIpnet = 226,
  kLinkIpv4 = 228,
  kLinkIpv6 = 229,
  kLinkNflog = 239,
  kLinkNetAnalyzer = 240,
  kLinkNetAnalyzerTransparent = 241,
  kLinkPktap = 258,
  kLinkEthernetWithPreamble = 274,
  kLinkSll2 = 276,
  kLinkBroadcomTag = 281,
  kLinkBroadcomTagPrepended = 282,
  kLinkMarvellTag = 284,
  kLinkMarvellEtherTypeTag = 285,
};

/// Every header whose size varies has its length fields within this many bytes, and is followed by an IP header.
constexpr size_t kMinVariableFrameBytes = 20;

template <class Integer>
Integer load_little_endian(PacketBytes bytes, size_t index) {
  return load_native<Integer>(&bytes.get_captured()[index]);
}

DecodeStatus decode_after(size_t header_bytes, uint16_t ether_type, PacketBytes frame, DecodedPacket& packet) {
  return has_bytes(frame, header_bytes) ? decode_ether_type(ether_type, frame.skip(header_bytes), packet)
                                        : kTruncatedHeader;
}

DecodeStatus decode_typed_header(size_t header_bytes, size_t type_index, PacketBytes frame, DecodedPacket& packet) {
  return has_bytes(frame, header_bytes) ? decode_after(header_bytes, load16(frame, type_index), frame, packet)
                                        : kTruncatedHeader;
}

/// For a header that names the link type of the rest.
DecodeStatus decode_nested(size_t header_bytes, uint32_t link_type, PacketBytes frame, DecodedPacket& packet) {
  if (++packet.tunnel_depth > kMaxTunnelDepth || link_type > UINT16_MAX) {
    return kInvalidHeader;
  }
  return has_bytes(frame, header_bytes) ? decode_link_type(link_type, frame.skip(header_bytes), packet)
                                        : kTruncatedHeader;
}

DecodeStatus decode_nflog(PacketBytes frame, DecodedPacket& packet) {
  constexpr uint16_t kPayloadAttribute = 9;
  // Attributes have the capturing host's byte order. The first one's type is below 256, which shows that order.
  const bool is_big_endian = frame[6] == 0;
  const auto load = [&](size_t index) {
    return is_big_endian ? load16(frame, index) : load_little_endian<uint16_t>(frame, index);
  };
  for (size_t index = 4; has_bytes(frame, index + 4); index += round_up_to_word(load(index))) {
    if (load(index) < 4) {
      return kInvalidHeader;
    }
    if (load(index + 2) == kPayloadAttribute) {
      return decode_ip(frame.skip(index + 4), packet);
    }
  }
  return frame.get_missing_bytes() > 0 ? kTruncatedHeader : kNotIp;
}

DecodeStatus decode_radiotap(PacketBytes frame, DecodedPacket& packet) {
  constexpr uint8_t kHasChecksum = 0x10;
  constexpr uint8_t kHasPaddedHeader = 0x20;
  constexpr uint8_t kHasBadChecksum = 0x40;
  const size_t header_bytes = load_little_endian<uint16_t>(frame, 2);
  if (!has_bytes(frame, header_bytes + kMinVariableFrameBytes)) {
    return kNotIp;
  }
  // The flags follow the presence bitmaps and an aligned timer value, each if present.
  size_t flags_index = 8;
  while (flags_index < header_bytes && (frame[flags_index - 1] & 0x80) != 0) {
    flags_index += 4;
  }
  flags_index = (frame[4] & 1) != 0 ? (flags_index + 7) / 8 * 8 + 8 : flags_index;
  const uint8_t flags = (frame[4] & 2) != 0 && flags_index < header_bytes ? frame[flags_index] : 0;
  packet.has_padded_wireless_header = (flags & kHasPaddedHeader) != 0;
  if ((flags & kHasChecksum) != 0) {
    frame = frame.resize(frame.get_size() - 4);
  }
  return (flags & kHasBadChecksum) != 0 ? kInvalidHeader : decode_after(header_bytes, kEtherWireless, frame, packet);
}

DecodeStatus decode_erf(PacketBytes frame, DecodedPacket& packet) {
  size_t header_bytes = 16;
  // The high bit of the type, and of each extension header's first byte, announces another extension header.
  for (size_t index = 8; has_bytes(frame, index + 1) && (frame[index] & 0x80) != 0; header_bytes += 8) {
    index = header_bytes;
  }
  switch (frame[8] & 0x7f) {
    case 1:
      return decode_nested(header_bytes, kLinkPppHdlc, frame, packet);
    case 2:
    case 11:
    case 16:
    case 20:
      return decode_after(header_bytes + 2, kEtherBridged, frame, packet);
    case 22:
    case 23:
      return decode_after(header_bytes, kEtherIpv4, frame, packet);
    default:
      return kNotIp;
  }
}

DecodeStatus decode_juniper_ethernet(PacketBytes frame, DecodedPacket& packet) {
  const size_t header_bytes = (frame[3] & 0x80) != 0 ? 6 + load16(frame, 4) : 4;
  const bool has_only_protocol_word = (frame[3] & 2) != 0;
  return has_only_protocol_word ? decode_after(header_bytes + 4, kEtherIpv4, frame, packet)
                                : decode_after(header_bytes, kEtherBridged, frame, packet);
}

/// It can also have Cisco's framing.
DecodeStatus decode_ppp_hdlc(PacketBytes frame, DecodedPacket& packet) {
  return has_bytes(frame, 1) && (frame[0] & 0x7f) == 0x0f ? decode_typed_header(4, 2, frame, packet)
                                                          : decode_ether_type(kEtherPpp, frame, packet);
}

DecodeStatus decode_pflog(PacketBytes frame, DecodedPacket& packet) {
  return decode_after(round_up_to_word(frame[0]), kEtherIpv4, frame, packet);
}

/// A file of the Prism link type can hold either header.
DecodeStatus decode_prism_or_avs(PacketBytes frame, DecodedPacket& packet) {
  const bool is_avs = load32(frame, 0) >> 4 == 0x8021100;
  return decode_after(is_avs ? load32(frame, 4) : 144, kEtherWireless, frame, packet);
}

DecodeStatus decode_ppi(PacketBytes frame, DecodedPacket& packet) {
  return decode_nested(load_little_endian<uint16_t>(frame, 2), load_little_endian<uint32_t>(frame, 4), frame, packet);
}

DecodeStatus decode_pktap(PacketBytes frame, DecodedPacket& packet) {
  return decode_nested(load_little_endian<uint32_t>(frame, 0), load_little_endian<uint32_t>(frame, 8), frame, packet);
}

DecodeStatus decode_variable_header(uint16_t link_type, PacketBytes frame, DecodedPacket& packet) {
  using Decoder = DecodeStatus (*)(PacketBytes, DecodedPacket&);
  static constexpr auto kDecoders = std::to_array<std::pair<LinkType, Decoder>>({
      {kLinkNflog, decode_nflog},
      {kLinkErf, decode_erf},
      {kLinkRadiotap, decode_radiotap},
      {kLinkPppHdlc, decode_ppp_hdlc},
      {kLinkPflog, decode_pflog},
      {kLinkPrism, decode_prism_or_avs},
      {kLinkAvs, decode_prism_or_avs},
      {kLinkPpi, decode_ppi},
      {kLinkPktap, decode_pktap},
      {kLinkJuniperEthernet, decode_juniper_ethernet},
  });
  for (const auto& [type, decode] : kDecoders) {
    if (type == link_type) {
      return has_bytes(frame, kMinVariableFrameBytes) ? decode(frame, packet) : kTruncatedHeader;
    }
  }
  return kUnsupportedLinkType;
}

}  // namespace

DecodeStatus decode_link_type(uint16_t link_type, PacketBytes frame, DecodedPacket& packet) {
  switch (link_type) {
    case kLinkEthernet:
      return decode_ether_type(kEtherBridged, frame, packet);
    case kLinkSll:
      return decode_typed_header(16, 14, frame, packet);
    case kLinkSll2:
      return decode_typed_header(20, 0, frame, packet);
    case kLinkCiscoHdlc:
      return decode_typed_header(4, 2, frame, packet);
    case kLinkBroadcomTag:
    case kLinkMarvellTag:
      return decode_typed_header(18, 16, frame, packet);
    case kLinkMarvellEtherTypeTag:
      return decode_typed_header(22, 20, frame, packet);
    case kLinkNull:
    case kLinkLoop:  // The address family's value and byte order depend on the capturing system.
      return decode_after(4, kEtherIpv4, frame, packet);
    case kLinkIpsecEnc:
      return decode_after(12, kEtherIpv4, frame, packet);
    case kLinkIpnet:
      return decode_after(24, kEtherIpv4, frame, packet);
    case kLinkNetAnalyzer:
    case kLinkBroadcomTagPrepended:
      return decode_after(4, kEtherBridged, frame, packet);
    case kLinkEthernetWithPreamble:
      return decode_after(8, kEtherBridged, frame, packet);
    case kLinkNetAnalyzerTransparent:
      return decode_after(12, kEtherBridged, frame, packet);
    case kLinkFddi:
      return decode_after(13, kEtherLlc, frame, packet);
    case kLinkAtmLlc:
      return decode_ether_type(kEtherLlc, frame, packet);
    case kLinkWireless:
      return decode_ether_type(kEtherWireless, frame, packet);
    case kLinkMpls:
      return decode_ether_type(kEtherMpls, frame, packet);
    case kLinkPpp:
      return decode_ppp_hdlc(frame, packet);
    case kLinkPppWithDirection:
      return has_bytes(frame, 1) ? decode_ppp_hdlc(frame.skip(1), packet) : kTruncatedHeader;
    case kLinkPppoe:
      return decode_ether_type(kEtherPppoe, frame, packet);
    case kLinkRaw:
    case kLinkRawBsd:
    case kLinkRawOpenBsd:
    case kLinkIpv4:
    case kLinkIpv6:
      return decode_ip(frame, packet);
    default:
      return decode_variable_header(link_type, frame, packet);
  }
}

}  // namespace eagerpipe::packet_layers
