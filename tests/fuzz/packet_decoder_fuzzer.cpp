// A link type, a count of missing bytes and one frame. The frame ends with the input, so every over-read is detected.
#include "base/error.h"
#include "stages/packet_parsing/byte_order.h"
#include "stages/packet_parsing/packet_decoder.h"
#include "stages/reassembly/payload_filter.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  if (size < 4) {
    return 0;
  }
  DecodedPacket packet;
  DecodeStatus status = decode_packet(load_native<uint16_t>(data),
                                      {{data + 4, size - 4}, size - 4 + load_native<uint16_t>(data + 2)}, packet);
  while (status == DecodeStatus::kFragment || status == DecodeStatus::kAggregate) {
    PacketBytes rest = packet.payload;
    status = status == DecodeStatus::kFragment ? decode_reassembled(rest, packet) : decode_subframe(rest, packet);
  }
  if (const ByteView payload = packet.payload.get_captured(); status == DecodeStatus::kDecoded && !payload.empty()) {
    EAGERPIPE_CHECK(payload.data() > data && payload.data() + payload.size() <= data + size);
    is_datagram_decodable(payload, UINT64_MAX);
    TcpPayloadFilter filter;
    for (uint64_t offset = 0; offset < 3 * payload.size(); offset += payload.size()) {
      const ByteView part = filter.select(offset, payload);
      EAGERPIPE_CHECK(part.empty() || (part.data() >= payload.data() && &part.back() <= &payload.back()));
    }
  }
  return 0;
}
