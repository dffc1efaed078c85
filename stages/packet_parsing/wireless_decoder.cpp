// Unencrypted IEEE 802.11 data frames: whole ones, fragments and aggregates.
#include <optional>

#include "stages/packet_parsing/packet_layers.h"

namespace eagerpipe::packet_layers {
namespace {

constexpr uint16_t kLlcStart = 0xaaaa;

struct DataHeader {
  size_t size = 0;
  bool has_more_fragments = false;
  /// The first byte of the QoS control field, or 0.
  uint8_t qos_control = 0;

  bool has_llc_header(PacketBytes frame, size_t index) const {
    return has_bytes(frame, size + index + 2) && load16(frame, size + index) == kLlcStart;
  }
  /// A driver that splits an A-MSDU can leave the flag in each part.
  bool is_aggregate(PacketBytes frame) const {
    return (qos_control & 0x80) != 0 && !has_llc_header(frame, 0) && has_llc_header(frame, 14);
  }
};

/// `type` and `flags` are the bytes of the frame control field. Returns nothing unless the frame has readable data.
std::optional<DataHeader> parse_data_header(uint8_t type, uint8_t flags, PacketBytes frame, bool is_padded) {
  const bool has_qos = (type & 0x80) != 0;
  const size_t qos_index = (flags & 3) == 3 ? 30 : 24;
  const size_t size = qos_index + (has_qos ? 2 : 0) + (has_qos && (flags & 0x80) != 0 ? 4 : 0);
  if ((type & 0x4f) != 0x08 || (flags & 0x40) != 0) {
    return std::nullopt;
  }
  return DataHeader{is_padded ? round_up_to_word(size) : size, (flags & 4) != 0,
                    has_qos && has_bytes(frame, size) ? frame[qos_index] : uint8_t{0}};
}

}  // namespace

DecodeStatus decode_wireless(PacketBytes frame, DecodedPacket& packet) {
  std::optional<DataHeader> header = parse_data_header(frame[0], frame[1], frame, packet.has_padded_wireless_header);
  // An access point reassembles fragments itself. Cisco's CAPWAP swaps the bytes of the frame control field.
  const bool is_capwap = packet.tunnel_type == TunnelType::kCapwap;
  if (is_capwap && !(header && (header->has_llc_header(frame, 0) || header->is_aggregate(frame)))) {
    header = parse_data_header(frame[1], frame[0], frame, false);
  }
  if (!header) {
    return DecodeStatus::kNotIp;
  }
  if (!has_bytes(frame, header->size)) {
    return frame.get_missing_bytes() > 0 ? DecodeStatus::kTruncatedHeader : DecodeStatus::kNotIp;
  }
  const PacketBytes body = frame.skip(header->size);
  const auto sequence_control = load_native<uint16_t>(&frame.get_captured()[22]);
  const uint8_t fragment_index = sequence_control & 0x0f;
  if (!is_capwap && (header->has_more_fragments || (fragment_index > 0 && !header->has_llc_header(frame, 0)))) {
    packet.fragment_kind = FragmentKind::kWireless;
    packet.ip_version = 4;
    packet.protocol = 0;
    packet.addresses = &frame.get_captured()[8];
    packet.fragment_id = uint32_t{header->qos_control & 0x0fU} << 16 | sequence_control >> 4;
    packet.fragment_offset = fragment_index;
    packet.has_more_fragments = header->has_more_fragments;
    packet.payload = body;
    return DecodeStatus::kFragment;
  }
  if (header->is_aggregate(frame)) {
    packet.payload = body;
    return DecodeStatus::kAggregate;
  }
  // The depth bounds the recursion, because an LLC header can announce another frame.
  return ++packet.tunnel_depth > kMaxTunnelDepth ? DecodeStatus::kInvalidHeader
                                                 : decode_ether_type(kEtherLlc, body, packet);
}

}  // namespace eagerpipe::packet_layers
