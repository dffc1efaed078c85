#include "stages/reassembly/flow_extension.h"

#include <cereal/types/optional.hpp>

#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {
namespace {

size_t get_address_pair_bytes(uint8_t ip_version) {
  return ip_version == 4 ? 8 : 32;
}

void verify_candidate(const CandidateSegment& candidate) {
  candidate.decode_segment();
  if (candidate.source_index > 1 || candidate.time_ns < 0 || candidate.time_ns > kMaxTimeNs ||
      static_cast<size_t>(candidate.tunnel_type) >= kTunnelTypeNames.size()) {
    throw FormatError("a candidate segment's source index, time or tunnel type is out of range");
  }
}

}  // namespace

CandidateSegment CandidateSegment::copy_packet(const DecodedPacket& packet, uint8_t source_index,
                                               const PacketOrigin& origin, int64_t time_ns) {
  Bytes bytes(packet.addresses, packet.addresses + get_address_pair_bytes(packet.ip_version));
  append_bytes(bytes, {packet.tcp_header, std::to_address(packet.payload.get_captured().end())});
  const uint32_t size = size_t{4} * (packet.tcp_header[12] >> 4) + packet.payload.get_size();
  return {
      std::move(bytes),          size,         packet.vlan_ids, packet.tunnel_id, packet.tunnel_type, packet.ip_version,
      packet.has_tunnel_entropy, source_index, origin,          time_ns};
}

DecodedPacket CandidateSegment::decode_segment() const {
  DecodedPacket packet{.addresses = bytes.data(),
                       .vlan_ids = vlan_ids,
                       .tunnel_id = tunnel_id,
                       .tunnel_type = tunnel_type,
                       .ip_version = ip_version,
                       .protocol = kTcp,
                       .has_tunnel_entropy = has_tunnel_entropy};
  const size_t address_bytes = get_address_pair_bytes(ip_version);
  if (bytes.size() < address_bytes || bytes.size() - address_bytes > size ||
      decode_reassembled({ByteView(bytes).subspan(address_bytes), size}, packet) != DecodeStatus::kDecoded) {
    throw FormatError("a flow's candidate segment has no valid TCP header");
  }
  return packet;
}

size_t FlowExtension::get_state_bytes() const {
  constexpr size_t kOverheadBytes = 256;
  constexpr size_t kCandidateOverheadBytes = 128;
  size_t size = leading_bytes[0].size() + leading_bytes[1].size() + unacknowledged_bytes[0].size() +
                unacknowledged_bytes[1].size() + (large_sizes ? sizeof(LargeSizes) : 0) +
                (syn_acknowledgment_number ? sizeof(uint32_t) : 0) + (original_sequence_number ? sizeof(uint32_t) : 0);
  for (const auto* const segments : {&candidates, &early_segments, &held_segments}) {
    for (const CandidateSegment& segment : *segments) {
      size += kCandidateOverheadBytes + segment.bytes.size();
    }
  }
  return size == 0 ? 0 : kOverheadBytes + size;
}

void FlowExtension::save(ByteWriter& writer) const {
  writer(candidates, early_segments, leading_bytes[0], leading_bytes[1], unacknowledged_bytes[0],
         unacknowledged_bytes[1], syn_acknowledgment_number, large_sizes.has_value());
  if (large_sizes) {
    writer.write(&*large_sizes, sizeof(LargeSizes));
  }
  writer(held_segments, original_sequence_number);
}

void FlowExtension::load(ByteReader& reader, uint8_t version) {
  bool has_large_sizes = false;
  reader(candidates, early_segments, leading_bytes[0], leading_bytes[1], unacknowledged_bytes[0],
         unacknowledged_bytes[1], syn_acknowledgment_number, has_large_sizes);
  if (has_large_sizes) {
    reader.read(&large_sizes.emplace(), sizeof(LargeSizes));
  }
  if (version >= 5) {
    reader(held_segments, original_sequence_number);
  }
  for (const auto* const segments : {&candidates, &early_segments, &held_segments}) {
    std::ranges::for_each(*segments, verify_candidate);
  }
}

}  // namespace eagerpipe
