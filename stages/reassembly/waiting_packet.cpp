#include "stages/reassembly/waiting_packet.h"

#include "stages/packet_parsing/capture_parser.h"
#include "stages/reassembly/flow_extension.h"

namespace eagerpipe {
namespace {

/// See DecodedPacket::get_ip_identification.
size_t get_address_offset(const DecodedPacket& packet) {
  return packet.ip_version == 4 ? 8 : 0;
}

size_t get_transport_offset(const DecodedPacket& packet) {
  return packet.ip_version == 4 ? 16 : 32;
}

template <class Archive, class Packet>
void serialize_fields(Archive& archive, Packet& packet) {
  archive(packet.vlan_ids[0], packet.vlan_ids[1], packet.tunnel_id, packet.tunnel_type, packet.ip_version,
          packet.protocol, packet.tcp_flags, packet.source_port, packet.destination_port, packet.sequence_number,
          packet.acknowledgment_number, packet.has_tunnel_entropy);
}

}  // namespace

WaitingPacket::WaitingPacket(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns)
    : origin(origin), time_ns(time_ns), packet_(packet) {
  const ByteView payload = packet.payload.get_captured();
  tcp_header_bytes_ = packet.protocol == kTcp ? payload.data() - packet.tcp_header : 0;
  bytes_.resize(get_transport_offset(packet) + tcp_header_bytes_ + payload.size());
  uint8_t* const transport =
      std::copy_n(packet.addresses - get_address_offset(packet), get_transport_offset(packet), bytes_.data());
  std::copy_n(payload.data() - tcp_header_bytes_, tcp_header_bytes_ + payload.size(), transport);
}

DecodedPacket WaitingPacket::get_packet() const {
  DecodedPacket packet = packet_;
  const ByteView transport = ByteView(bytes_).subspan(get_transport_offset(packet));
  packet.addresses = bytes_.data() + get_address_offset(packet);
  packet.tcp_header = packet.protocol == kTcp ? transport.data() : nullptr;
  packet.payload = {transport.subspan(tcp_header_bytes_), packet_.payload.get_size()};
  return packet;
}

void WaitingPacket::save(ByteWriter& writer) const {
  serialize_fields(writer, packet_);
  writer(origin, time_ns, tcp_header_bytes_, static_cast<uint32_t>(packet_.payload.get_size()),
         static_cast<uint32_t>(bytes_.size()));
  writer.write(bytes_.data(), bytes_.size());
}

void WaitingPacket::load(ByteReader& reader) {
  constexpr size_t kDataOffsetEnd = 13;
  uint32_t payload_bytes = 0;
  uint32_t size = 0;
  serialize_fields(reader, packet_);
  reader(origin, time_ns, tcp_header_bytes_, payload_bytes, size);
  reader.require(size);
  bytes_.resize(size);
  reader.read(bytes_.data(), size);
  packet_.payload = {{}, payload_bytes};
  const size_t header_bytes = get_transport_offset(packet_) + tcp_header_bytes_;
  if (size < header_bytes || size - header_bytes > payload_bytes || time_ns < 0 || time_ns > kMaxTimeNs ||
      (packet_.ip_version != 4 && packet_.ip_version != 6) ||
      static_cast<size_t>(packet_.tunnel_type) >= kTunnelTypeNames.size() ||
      (packet_.protocol == kTcp && tcp_header_bytes_ < kDataOffsetEnd)) {
    throw FormatError("a waiting packet's size, time, IP version or tunnel type is out of range");
  }
  if (packet_.protocol == kTcp) {
    // It throws unless the header is valid.
    CandidateSegment::copy_packet(get_packet(), 0, origin, time_ns).decode_segment();
  }
}

}  // namespace eagerpipe
