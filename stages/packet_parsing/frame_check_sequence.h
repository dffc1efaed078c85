// IP lengths exclude a frame check sequence, unless a packet broker has cut the frame and appended a new one.
#pragma once

#include "stages/packet_parsing/capture_parser.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {

/// Whether `captured` is a whole Ethernet frame that ends with its CRC-32.
bool ends_with_frame_check_sequence(const CapturedPacket& captured);

/// Like decode_packet, but no payload includes a frame check sequence that is declared or valid.
[[gnu::always_inline]] inline DecodeStatus decode_captured_packet(const CapturedPacket& captured,
                                                                  DecodedPacket& packet) {
  const auto decode_without = [&](uint32_t fcs_bytes) {
    const PacketBytes frame(captured.bytes, captured.wire_bytes);
    return decode_packet(captured.link_type, frame.resize(frame.get_size() - std::min(fcs_bytes, captured.wire_bytes)),
                         packet);
  };
  const DecodeStatus status = decode_without(captured.fcs_bytes);
  if (packet.payload.get_missing_bytes() > 0 && captured.fcs_bytes == 0 && ends_with_frame_check_sequence(captured))
      [[unlikely]] {
    packet = {};
    return decode_without(4);
  }
  return status;
}

}  // namespace eagerpipe
