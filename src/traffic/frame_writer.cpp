#include "traffic/frame_writer.h"

#include <bit>

#include "traffic/messages.h"
#include "traffic/payload_pool.h"
#include "traffic/quic_packet.h"

namespace eagerpipe::traffic {
namespace {

using namespace std::string_view_literals;

constexpr size_t kEthernetHeaderBytes = 14;

void write_first_message_part(MutableByteView payload, const Flow& flow, const Packet& packet) {
  std::array<uint8_t, kMaxFirstMessageBytes> message;
  WireWriter writer(message.data());
  write_first_message(writer, flow, packet.is_from_server);
  const uint8_t* const part = message.data() + packet.message_offset;
  if (flow.application == Application::kQuic) {
    write_quic_initial(payload, flow, packet, {part, packet.message_bytes});
  } else {
    std::memcpy(payload.data(), part, payload.size());
  }
}

/// Overwrites the start of a random payload with what its protocol has in clear text.
void write_payload_header(MutableByteView payload, const Flow& flow, const Packet& packet) {
  WireWriter writer(payload.data());
  if (flow.application == Application::kTls && packet.message_offset == 0) {
    const std::string_view start =
        packet.content == Content::kHandshake ? "\x14\x03\x03\x00\x01\x01\x17\x03\x03"sv : "\x17\x03\x03"sv;
    writer.write_text(start);
    writer.write_u16(packet.message_bytes - start.size() - 2);
  } else if (flow.application == Application::kQuic) {
    write_quic_header(payload, flow, packet);
  } else if (flow.application == Application::kMedia) {
    writer.write_u16(0x8060);  // RTP.
    writer.write_u16(packet.sequence);
    writer.write_u32(packet.sequence * 160);
    writer.write_u32(flow.id >> (packet.is_from_server ? 32 : 0));
  } else if (flow.application == Application::kNtp) {
    writer.write_u32(packet.is_from_server ? 0x240206e9 : 0x230006e9);
  }
}

void write_payload(WireWriter& writer, const Flow& flow, const Packet& packet) {
  if (flow.application == Application::kDns) {
    write_dns_message(writer, flow, packet.is_from_server);
    return;
  }
  const MutableByteView payload = writer.skip(packet.payload_bytes);
  // A retransmission has the same key, and an echo reply that of its request.
  const uint64_t key = flow.application == Application::kPing
                           ? flow.id
                           : flow.hash(uint64_t{packet.sequence} << 32 | uint64_t{packet.is_from_server} << 31);
  if (packet.content == Content::kFirstMessage && flow.application <= Application::kQuic) {
    write_first_message_part(payload, flow, packet);
  } else if (has_text_body(flow)) {
    fill_text(payload, key);
  } else {
    fill_random(payload, key);
    write_payload_header(payload, flow, packet);
  }
}

void write_ports(WireWriter& writer, const Flow& flow, const Packet& packet) {
  writer.write_u16(packet.is_from_server ? flow.server_port : flow.client_port);
  writer.write_u16(packet.is_from_server ? flow.client_port : flow.server_port);
}

void write_tcp_header(WireWriter& writer, const Flow& flow, const Packet& packet, uint32_t time_ms) {
  const bool is_syn = (packet.tcp_flags & kTcpSyn) != 0;
  // The halves of the identifier are the initial sequence numbers.
  const uint64_t initial_sequences = std::rotl(flow.id, packet.is_from_server ? 32 : 0);
  write_ports(writer, flow, packet);
  writer.write_u32(initial_sequences + packet.sequence);
  writer.write_u32((packet.tcp_flags & kTcpAck) != 0 ? (initial_sequences >> 32) + packet.acknowledgment : 0);
  writer.write_u16((is_syn ? 0xa000 : 0x8000) | packet.tcp_flags);
  writer.write_u16(is_syn ? 64240 : 2048);
  writer.write_u32(0);
  if (is_syn) {
    writer.write_u64(0x020405b4'01030307);  // MSS 1460 and window scale 7.
  }
  writer.write_u32(is_syn ? 0x0402080a : 0x0101080a);  // SACK permitted or padding, then timestamps.
  writer.write_u32(time_ms);
  writer.write_u32(packet.tcp_flags == kTcpSyn ? 0 : time_ms - 1);
}

/// Writes everything after the IP header, and returns the IP protocol number.
uint8_t write_transport(WireWriter& writer, const Flow& flow, const Packet& packet, uint32_t time_ms) {
  if (flow.is_tcp()) {
    write_tcp_header(writer, flow, packet, time_ms);
    if (packet.content != Content::kNone) {
      write_payload(writer, flow, packet);
    }
    return 6;
  }
  WireWriter header(writer.skip(8).data());
  const uint8_t* const start = header.get_position();
  write_payload(writer, flow, packet);
  if (flow.application == Application::kPing) {
    const uint8_t type = flow.is_ipv6 ? 128 + packet.is_from_server : packet.is_from_server ? 0 : 8;
    header.write_u32(uint32_t{type} << 24);
    header.write_u32(uint32_t{flow.client_port} << 16 | 1);
    return flow.is_ipv6 ? 58 : 1;
  }
  write_ports(header, flow, packet);
  header.write_u32((writer.get_position() - start) << 16);
  return 17;
}

void write_address(WireWriter& writer, const Flow& flow, bool is_server) {
  if (is_server) {
    // Every query goes to one of two resolvers.
    const uint32_t index = flow.application == Application::kDns ? 1 + flow.client_index % 2 : flow.server_index;
    write_server_address(writer, get_server_address(index), flow.is_ipv6);
    return;
  }
  if (flow.is_ipv6) {
    writer.write_u64(0xfd00'0000'0000'0001);
    writer.write_u32(0);
  }
  writer.write_u32(0x0a000002 + flow.client_index);
}

}  // namespace

size_t write_frame(uint8_t* destination, const Flow& flow, const Packet& packet, uint32_t time_ms) {
  uint8_t* const transport_start = destination + kEthernetHeaderBytes + (flow.is_ipv6 ? 40 : 20);
  WireWriter body(transport_start);
  const uint8_t protocol = write_transport(body, flow, packet, time_ms);
  const uint32_t transport_bytes = body.get_position() - transport_start;

  WireWriter header(destination);
  const uint8_t hop_limit = packet.is_from_server ? 52 : 64;
  header.write_u64(packet.is_from_server ? 0x020000000001'0200 : 0x020000000002'0200);
  header.write_u32(packet.is_from_server ? 2 : 1);
  if (flow.is_ipv6) {
    header.write_u16(0x86dd);
    header.write_u32(0x60000000 | (flow.id & 0xfffff));
    header.write_u32(transport_bytes << 16 | protocol << 8 | hop_limit);
  } else {
    header.write_u16(0x0800);
    header.write_u32(0x45000000 | (20 + transport_bytes));
    header.write_u32(packet.sequence << 16 | 0x4000);
    header.write_u32(hop_limit << 24 | protocol << 16);
  }
  write_address(header, flow, packet.is_from_server);
  write_address(header, flow, !packet.is_from_server);
  return body.get_position() - destination;
}

}  // namespace eagerpipe::traffic
