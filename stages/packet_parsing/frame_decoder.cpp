// The frames and tags between a capture's link header, or a tunnel's header, and IP.
#include "stages/packet_parsing/packet_layers.h"

namespace eagerpipe::packet_layers {
namespace {

enum TagType : uint16_t {
  kMaxIeee8023Length = 1500,
  kEtherTrill = 0x22f3,
  kEtherMplsMulticast = 0x8848,
  kEtherJumboLlc = 0x8870,
  kEtherServiceVlan = 0x88a8,
  kEtherMacsec = 0x88e5,
  kEtherBackboneBridge = 0x88e7,
  kEtherFabricPath = 0x8903,
  kEtherCiscoMetadata = 0x8909,
  kEtherVnTag = 0x8926,
  kEtherHsr = 0x892f,
  kEtherPortExtender = 0x893f,
  kEtherCiscoTimestamp = 0x8988,
  kEtherQinq9100 = 0x9100,
  kEtherQinq9200 = 0x9200,
  kEtherQinq9300 = 0x9300,
  kEtherAristaTimestamp = 0xd28b,
  kEtherRedundancyTag = 0xf1c1,
};

/// The parsers below may read this many bytes unchecked. Every header has at least an IP header after it.
constexpr size_t kMinLayerBytes = 14;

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

bool is_vlan_tag(uint16_t type) {
  return type == kEtherVlan || type == kEtherServiceVlan || type == kEtherQinq9100 || type == kEtherQinq9200 ||
         type == kEtherQinq9300;
}

NextLayer parse_header(uint16_t type, PacketBytes bytes);

/// Weighs the evidence that `bytes` are an IP packet; 0 if there is none.
int score_ip_packet(PacketBytes bytes) {
  const int version = has_bytes(bytes, 20) ? bytes[0] >> 4 : 0;
  if (version != 6 && (version != 4 || bytes[0] < 0x45)) {
    return 0;
  }
  const size_t total_bytes = get_ip_packet_size(bytes);
  const uint8_t protocol = bytes[version == 4 ? 9 : 6];
  uint32_t sum = 0;
  for (size_t index = 0; version == 4 && index < size_t{4} * (bytes[0] & 0x0f) && has_bytes(bytes, index + 2);
       index += 2) {
    sum += load16(bytes, index);
  }
  return (protocol == kTcp || protocol == kUdp ? 1 : 0) + (bytes.get_size() - total_bytes <= kMaxTrailerBytes ? 1 : 0) +
         (bytes.get_size() == total_bytes ? 1 : 0) + (sum > 0 && sum % 0xffff == 0 ? 3 : 0);
}

int score_ethernet_frame(PacketBytes bytes) {
  constexpr uint16_t kEtherArp = 0x0806;
  constexpr int kKnownTypeScore = 2;
  size_t index = 12;
  while (has_bytes(bytes, index + 2) && is_vlan_tag(load16(bytes, index))) {
    index += 4;
  }
  if (!has_bytes(bytes, index + 2 + kMinLayerBytes)) {
    return 0;
  }
  const uint16_t type = load16(bytes, index);
  const PacketBytes payload = bytes.skip(index + 2);
  if (type == kEtherIpv4 || type == kEtherIpv6) {
    return payload[0] >> 4 == (type == kEtherIpv4 ? 4 : 6) ? kKnownTypeScore + score_ip_packet(payload) : 0;
  }
  const bool is_known = type == kEtherArp || type == kEtherPppoe || type == kEtherMpls || type == kEtherMplsMulticast ||
                        parse_header(type, payload).header_bytes > 0;
  return is_known ? kKnownTypeScore : 0;
}

/// MPLS does not name its payload, and an Ethernet address can start like an IP header or a pseudowire's control word
/// (RFC 8469).
NextLayer parse_mpls(PacketBytes bytes) {
  if ((bytes[2] & 1) == 0) {
    return {kEtherMpls, 4};
  }
  const PacketBytes payload = bytes.skip(4);
  const int ip_score = score_ip_packet(payload);
  const int frame_score = score_ethernet_frame(payload);
  const int control_word_score = payload[0] >> 4 == 0 ? score_ethernet_frame(payload.skip(4)) : 0;
  if (ip_score > 0 && ip_score >= frame_score) {
    return {kEtherIpv4, 4};
  }
  const bool has_control_word =
      control_word_score == frame_score ? load16(payload, 0) == 0 : control_word_score > frame_score;
  return {kEtherBridged, has_control_word ? 8U : 4U};
}

NextLayer parse_llc(PacketBytes bytes) {
  if (load32(bytes, 0) == 0xaaaa0300 && load32(bytes, 4) == 0x80c20007) {  // Bridged Ethernet (RFC 2684).
    return {kEtherBridged, 10};
  }
  const bool is_snap = load32(bytes, 0) == 0xaaaa0300 && (load16(bytes, 4) == 0 || load16(bytes, 4) == 0xf8);
  return is_snap ? NextLayer{load16(bytes, 6), 8} : NextLayer{};
}

/// A tag of `size` bytes that the next EtherType follows.
NextLayer skip_tag(PacketBytes bytes, size_t size) {
  return {has_bytes(bytes, size + 2) ? load16(bytes, size) : uint16_t{kEtherUnknown}, size + 2};
}

/// Cisco's Inter-Switch Link puts a 26-byte header, with a fixed multicast address, before the frame.
bool is_isl_header(PacketBytes bytes) {
  return (load32(bytes, 0) & ~0x02000000U) == 0x01000c00 && bytes[4] == 0 && bytes[5] >> 4 == 0 &&
         has_bytes(bytes, 40) && load16(bytes, 14) == 0xaaaa;
}

NextLayer parse_header(uint16_t type, PacketBytes bytes) {
  switch (type) {
    case kEtherMpls:
    case kEtherMplsMulticast:
      return parse_mpls(bytes);
    case kEtherPpp:
      return parse_ppp(bytes);
    case kEtherVnTag:
    case kEtherHsr:
    case kEtherRedundancyTag:
      return skip_tag(bytes, 4);
    case kEtherPortExtender:
    case kEtherCiscoTimestamp:
      return skip_tag(bytes, 6);
    case kEtherCiscoMetadata:
      return skip_tag(bytes, 2 + 4 * std::max<size_t>(bytes[1], 1));
    case kEtherAristaTimestamp:  // The version tells a 48-bit time from a 64-bit one.
      return skip_tag(bytes, bytes[3] >> 4 == 2 ? 10 : 12);
    case kEtherMacsec:  // The contents are readable unless they are encrypted or changed.
      return (bytes[0] & 0x0c) == 0 ? skip_tag(bytes, (bytes[0] & 0x20) != 0 ? 14 : 6) : NextLayer{};
    case kEtherFabricPath:
      return {kEtherBridged, 2};
    case kEtherBackboneBridge:
      return {kEtherBridged, 4};
    case kEtherTrill:
      return {kEtherBridged, 6 + 4 * size_t{load16(bytes, 0) >> 6U & 0x1fU}};
    case kEtherNsh:
      return {convert_next_protocol(bytes[3]), 4 * size_t{bytes[1] & 0x3fU}};
    default:
      return type <= kMaxIeee8023Length || type == kEtherJumboLlc ? parse_llc(bytes) : NextLayer{};
  }
}

}  // namespace

DecodeStatus decode_ether_type(uint16_t type, PacketBytes bytes, DecodedPacket& packet) {
  size_t vlan_count = 0;
  size_t max_bytes = SIZE_MAX;
  const auto add_vlan = [&](uint16_t id) {
    if (vlan_count < packet.vlan_ids.size()) {
      packet.vlan_ids[vlan_count++] = id & 0x0fff;
    }
  };
  const auto get_short_frame_status = [&] {
    return bytes.get_missing_bytes() > 0 || type == kEtherBridged ? DecodeStatus::kTruncatedHeader
                                                                  : DecodeStatus::kNotIp;
  };
  while (type != kEtherIpv4 && type != kEtherIpv6) {
    if (!has_bytes(bytes, kMinLayerBytes)) {
      return get_short_frame_status();
    }
    NextLayer next;
    if (type == kEtherBridged) {
      packet.vlan_ids = {};
      vlan_count = 0;
      next = {load16(bytes, 12), 14};
      if (is_isl_header(bytes)) [[unlikely]] {
        add_vlan(load16(bytes, 20) >> 1);
        next = {load16(bytes, 38), 40};
      }
    } else if (is_vlan_tag(type)) {
      add_vlan(load16(bytes, 0));
      next = {load16(bytes, 2), 4};
    } else if (type == kEtherWireless) {
      return decode_wireless(bytes, packet);
    } else if (type == kEtherPppoe) {
      next = {kEtherPpp, 6};
      max_bytes = load16(bytes, 4) == 0 ? SIZE_MAX : 6 + load16(bytes, 4);
    } else {
      next = parse_header(type, bytes);
    }
    if (next.header_bytes == 0) {
      return DecodeStatus::kNotIp;
    }
    if (!has_bytes(bytes, next.header_bytes)) {
      return get_short_frame_status();
    }
    type = next.ether_type;
    bytes = bytes.skip(next.header_bytes);
    max_bytes -= next.header_bytes;
  }
  return decode_ip(bytes, packet, max_bytes);
}

}  // namespace eagerpipe::packet_layers
