#pragma once

#include <memory>

#include "stages/reassembly/flow_key.h"
#include "stages/reassembly/payload_filter.h"
#include "stages/reassembly/payload_hasher.h"
#include "stages/reassembly/segment_buffer.h"
#include "stages/reassembly/stream_context.h"

namespace eagerpipe {

/// Offsets count the direction's payload and gap bytes from 0.
struct TcpDirection {
  /// The sequence number of offset 0. Until is_started, the last number that the receiver acknowledged.
  uint32_t base_sequence = 0;
  uint8_t is_started = 0;
  /// The capture has this sender's checksums, so a wrong one is not just left to offloading.
  uint8_t has_valid_checksum = 0;
  uint8_t has_lost_segment = 0;
  /// A segment of this direction had only what may be padding, so a short segment with data may end in padding too.
  uint8_t may_be_padded = 0;
  /// The highest offset that the receiver acknowledged.
  uint64_t acknowledged_offset = 0;
  /// The end of the last PayloadRecord.
  uint64_t forwarded_offset = 0;
  TcpPayloadFilter filter;
};

/// The part of a flow that a snapshot stores as words. It has no pointers and no implicit padding.
struct FlowFields {
  FlowKey key;
  /// StreamContext's clock at the last packet, and at the start or the last FlowUpdateRecord.
  uint64_t last_packet_clock_ns = 0;
  uint64_t last_update_clock_ns = 0;
  /// Counts the stream's flows from 0.
  uint64_t serial_number = 0;
  uint32_t index = 0;
  /// Unlike the key's, it can be a TEID.
  uint32_t tunnel_id = 0;
  TunnelType tunnel_type = TunnelType::kNone;
  /// Which endpoint of the key is the client.
  uint8_t client_index = 0;
  uint8_t is_midstream = 0;
  uint8_t icmp_code = 0;
  /// A packet other than the first arrived since the flow's timer was set.
  uint8_t is_recently_used = 0;
  uint8_t first_payload_count = 0;
  /// See FlowTable.
  uint8_t is_outside_group = 0;
  uint8_t reserved = 0;
  FlowCounters counters;
  std::array<TcpDirection, 2> tcp;
  /// FlowKey::network of the packets from each endpoint of the key; the key's own until that endpoint sends one.
  /// Snapshots of version 1 end before it.
  std::array<uint64_t, 2> networks{};
};

struct Flow : FlowFields {
  /// Another flow with the same endpoints; see FlowTable.
  Flow* next_in_group = nullptr;
  /// Null while empty.
  std::array<std::unique_ptr<SegmentBuffer>, 2> out_of_order;
  std::array<Sha256State, 2> hashes;

  /// The offset of the next byte in sequence order.
  uint64_t get_next_offset(Direction direction) const {
    return counters.directions[direction].payload_bytes + counters.directions[direction].gap_bytes;
  }

  Direction get_direction(uint8_t source_index) const { return static_cast<Direction>(source_index ^ client_index); }

  bool is_closed() const {
    const uint8_t client_flags = counters.directions[kToServer].tcp_flags;
    const uint8_t server_flags = counters.directions[kToClient].tcp_flags;
    return ((client_flags | server_flags) & kRst) != 0 || (client_flags & server_flags & kFin) != 0;
  }

  /// Updates the counters, except those of the reassembled payload.
  void count_packet(Direction direction, const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns);

  /// Counts and hashes the direction's next captured bytes, which are not empty.
  void count_payload(Direction direction, ByteView bytes, StreamContext& context);

  FlowIdentity get_identity(uint64_t first_flow_id) const;
  FlowState get_state() const;

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader, uint8_t version);
};

/// Starts all of a cold flow's cache misses at once.
[[gnu::always_inline]] inline void prefetch_flow(const Flow& flow) {
#pragma GCC unroll 16
  for (size_t offset = 0; offset < sizeof flow; offset += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(&flow) + offset);
  }
}

inline Direction get_opposite(Direction direction) {
  return direction == kToServer ? kToClient : kToServer;
}

}  // namespace eagerpipe
