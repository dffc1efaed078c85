#pragma once

#include "stages/reassembly/flow.h"
#include "stages/reassembly/stream_context.h"

namespace eagerpipe {

/// Orders the segments of a stream's TCP flows, and emits their PayloadRecords and GapRecords.
class TcpReassembler {
 public:
  explicit TcpReassembler(StreamContext& context) : context_(context) {}

  /// How far the numbers of `packet` are from those that `flow` expects; above 2^31 if they cannot be compared or if
  /// a SYN contradicts them.
  static uint64_t get_sequence_distance(const Flow& flow, Direction direction, const DecodedPacket& packet);

  /// Whether `packet` repeats unacknowledged bytes of `flow` with other values.
  static bool has_conflicting_payload(const Flow& flow, Direction direction, const DecodedPacket& packet);

  /// Call it after Flow::count_packet. `idle_ns` is the time since the flow's previous packet.
  void add_segment(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns, int64_t idle_ns);

  /// For a segment that does not fit its flow's sequence numbers.
  void count_stray_segment(const DecodedPacket& packet);

  /// Delivered bytes are kept until their acknowledgment, to detect a retransmission that differs. Sets their limit
  /// from the memory of the extensions: that of all flows, and that of the flow to be changed.
  void limit_unacknowledged_bytes(size_t extension_bytes, size_t own_extension_bytes);

  /// Skips the holes that the receiver acknowledged and that the capture has not filled in time.
  void skip_lost_bytes(Flow& flow) {
    if (flow.out_of_order[kToServer] || flow.out_of_order[kToClient]) [[unlikely]] {
      release_segments(flow, kToServer, false);
      release_segments(flow, kToClient, false);
    }
  }

  /// Delivers everything that is buffered.
  void finish_flow(Flow& flow);

  /// Accounts for the buffers of a flow that was loaded from a snapshot.
  void add_restored_flow(const Flow& flow);

  size_t get_state_bytes() const { return buffered_bytes_; }

 private:
  /// Adds a short segment as its data and its possible padding. Returns false, for the caller to add it, unless it has
  /// both.
  bool add_padded_segment(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns);
  /// Returns whether some of `bytes` are new.
  bool buffer_segment(Flow& flow, Direction direction, uint64_t offset, PacketBytes bytes,
                      const SegmentBuffer::Arrival& arrival);

  /// Delivers buffered segments up to the first hole that can still be filled.
  void release_segments(Flow& flow, Direction direction, bool is_final);

  SegmentBuffer::Segment take_first_segment(SegmentBuffer& buffer);

  /// Delivers the direction's next bytes. `get_arrival()` is called only if some of them are forwarded.
  template <class GetArrival>
  void deliver(Flow& flow, Direction direction, PacketBytes bytes, int64_t idle_ns, GetArrival get_arrival);

  StreamContext& context_;
  uint32_t buffered_bytes_ = 0;
  /// For one direction.
  uint32_t max_unacknowledged_bytes_ = 0;
};

/// Emits `bytes` as one PayloadRecord or, above the size of the largest IP datagram, as several. In a TCP flow, they
/// continue the preceding TcpPositionRecord.
void emit_payload(const PayloadRecord& body, ByteView bytes, StreamContext& context);

}  // namespace eagerpipe
