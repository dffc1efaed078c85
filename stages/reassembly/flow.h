#pragma once

#include <memory>

#include "stages/reassembly/flow_extension.h"
#include "stages/reassembly/payload_hasher.h"
#include "stages/reassembly/segment_buffer.h"
#include "stages/reassembly/stream_context.h"
#include "stages/reassembly/tcp_direction.h"

namespace eagerpipe {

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
  /// Another flow has had this connection with other sequence numbers; see parallel_connection.h.
  uint8_t has_parallel_flow = 0;
  uint8_t first_payload_count = 0;
  /// See FlowTable.
  uint8_t is_outside_group = 0;
  /// No packet shows that the endpoints ignored the last RST.
  uint8_t is_reset = 0;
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
  std::unique_ptr<FlowExtension> extension;
  std::array<Sha256State, 2> hashes;

  /// The offset of the next byte in sequence order.
  uint64_t get_next_offset(Direction direction) const {
    return counters.directions[direction].payload_bytes + counters.directions[direction].gap_bytes;
  }

  bool has_packets(Direction direction) const { return counters.directions[direction].packet_count > 0; }

  bool has_received_data(Direction direction) const {
    return get_next_offset(direction) > 0 || out_of_order[direction];
  }

  Direction get_direction(uint8_t source_index) const { return static_cast<Direction>(source_index ^ client_index); }

  bool is_closed() const { return is_reset != 0 || (tcp[kToServer].is_finished() && tcp[kToClient].is_finished()); }

  bool has_candidates() const { return extension && !extension->candidates.empty(); }
  bool has_early_segments() const { return extension && !extension->early_segments.empty(); }
  bool has_waiting_segments() const { return has_candidates() || has_early_segments(); }
  bool has_held_segments() const { return extension && !extension->held_segments.empty(); }
  size_t get_extension_bytes() const { return extension ? extension->get_state_bytes() : 0; }

  FlowExtension& ensure_extension() {
    if (!extension) {
      extension = std::make_unique<FlowExtension>();
    }
    return *extension;
  }

  /// The tail of the flow's FlowUpdateRecord and FlowEndRecord.
  ByteView get_record_tail() const;

  /// Counts a packet with payload that no earlier one had.
  void count_payload_size(Direction direction, size_t size);

  /// Updates the counters, except those of the reassembled payload.
  void count_packet(Direction direction, const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns);

  /// Counts and hashes the direction's next captured bytes, which are not empty.
  void count_payload(Direction direction, ByteView bytes, StreamContext& context);

  /// Must precede each use of `entropy_millibits`, also by save().
  void complete_entropy();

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

[[gnu::always_inline]] inline void prefetch_extension(const Flow& flow) {
  if (flow.extension) {
#pragma GCC unroll 4
    for (size_t offset = 0; offset < sizeof(FlowExtension); offset += 64) {
      __builtin_prefetch(reinterpret_cast<const char*>(flow.extension.get()) + offset);
    }
  }
}

inline Direction get_opposite(Direction direction) {
  return direction == kToServer ? kToClient : kToServer;
}

}  // namespace eagerpipe
