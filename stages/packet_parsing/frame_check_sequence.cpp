#include "stages/packet_parsing/frame_check_sequence.h"

#include <zlib.h>

#include "stages/packet_parsing/packet_layers.h"

namespace eagerpipe {

bool ends_with_frame_check_sequence(const CapturedPacket& captured) {
  // The CRC-32 of any bytes and their own CRC-32.
  constexpr uint32_t kResidue = 0x2144df1c;
  return captured.link_type == packet_layers::kLinkEthernet && captured.bytes.size() == captured.wire_bytes &&
         crc32_z(0, captured.bytes.data(), captured.bytes.size()) == kResidue;
}

}  // namespace eagerpipe
