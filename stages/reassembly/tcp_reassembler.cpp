#include "stages/reassembly/tcp_reassembler.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// The largest window that window scaling allows (RFC 7323).
constexpr int64_t kMaxWindowBytes = int64_t{1} << 30;

/// A tap with several queues can record an acknowledgment before its data, but not by this much.
constexpr uint64_t kCaptureReorderingNs = kSecondNs;

/// One direction's share of the stream's out-of-order limit.
constexpr uint64_t kDirectionShareDivisor = 3;

constexpr size_t kMaxPayloadRecordBytes = 64U << 10;

uint32_t get_data_sequence(const DecodedPacket& packet) {
  return packet.sequence_number + ((packet.tcp_flags & kSyn) != 0 ? 1 : 0);
}

/// How far `sequence_number` is after the direction's next byte.
int64_t get_distance(const Flow& flow, Direction direction, uint32_t sequence_number) {
  return static_cast<int32_t>(sequence_number - flow.tcp[direction].base_sequence -
                              static_cast<uint32_t>(flow.get_next_offset(direction)));
}

bool has_received_data(const Flow& flow, Direction direction) {
  return flow.get_next_offset(direction) > 0 || flow.out_of_order[direction];
}

/// Until the direction has data, a SYN fixes its start. Without a SYN, the start is the first segment's, unless that
/// segment was reordered or was a keep-alive, which is one byte early.
void choose_start(Flow& flow, Direction direction, const DecodedPacket& packet) {
  TcpDirection& tcp = flow.tcp[direction];
  const uint32_t sequence_number = get_data_sequence(packet);
  const bool has_seen_syn = (flow.counters.directions[direction].tcp_flags & kSyn) != 0;
  const int64_t distance = get_distance(flow, direction, sequence_number);
  const bool is_better_start =
      (packet.tcp_flags & kSyn) != 0 || (!has_seen_syn && packet.payload.get_size() > 0 && distance <= 1);
  if (tcp.is_started == 0 || (is_better_start && distance != 0)) {
    tcp.is_started = 1;
    tcp.base_sequence = sequence_number;
    tcp.acknowledged_offset = 0;
  }
}

void record_acknowledgment(Flow& flow, Direction direction, uint32_t acknowledgment_number) {
  TcpDirection& tcp = flow.tcp[direction];
  const int64_t distance = get_distance(flow, direction, acknowledgment_number);
  if (distance > 0 && distance < kMaxWindowBytes && tcp.is_started != 0) {
    tcp.acknowledged_offset = std::max(tcp.acknowledged_offset, flow.get_next_offset(direction) + distance);
  }
}

}  // namespace

void emit_payload(const Flow& flow, Direction direction, ByteView bytes, StreamContext& context) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kMaxPayloadRecordBytes);
    context.emit(PayloadRecord{flow.counters.end_ns, flow.index, direction}, bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

bool TcpReassembler::is_new_connection(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const TcpDirection& tcp = flow.tcp[direction];
  const bool has_other_start = tcp.is_started != 0 && tcp.base_sequence != get_data_sequence(packet);
  if ((packet.tcp_flags & kAck) == 0) {
    return has_other_start || flow.is_closed();
  }
  // The new connection's SYN was not captured. Before any data, a server may answer a repeated SYN with a new number.
  return has_other_start && (flow.is_closed() || has_received_data(flow, direction));
}

void TcpReassembler::add_segment(Flow& flow, Direction direction, const DecodedPacket& packet) {
  if ((packet.tcp_flags & kRst) != 0) {  // Its payload is a diagnostic, and its numbers may be arbitrary.
    return;
  }
  if (!has_received_data(flow, direction)) {
    choose_start(flow, direction, packet);
  }
  if ((packet.tcp_flags & kAck) != 0) {
    record_acknowledgment(flow, get_opposite(direction), packet.acknowledgment_number);
  }
  const auto size = static_cast<int64_t>(packet.payload.get_size());
  if (size == 0) {
    return;
  }
  const int64_t distance = get_distance(flow, direction, get_data_sequence(packet));
  if (distance == 0 && !flow.out_of_order[direction]) [[likely]] {
    deliver(flow, direction, packet.payload);
    return;
  }
  const uint64_t next_offset = flow.get_next_offset(direction);
  const int64_t repeated_bytes = std::max<int64_t>(-distance, 0);
  // A keep-alive repeats the byte before the next one, even before offset 0.
  const bool is_before_start = static_cast<uint64_t>(repeated_bytes) > next_offset + 1;
  if (std::abs(distance) >= kMaxWindowBytes || is_before_start) {
    context_.count_anomaly(Anomaly::kTcpOutOfWindow);
  }
  if (repeated_bytes < size && distance < kMaxWindowBytes) {
    buffer_segment(flow, direction, next_offset + distance + repeated_bytes, packet.payload.skip(repeated_bytes));
  }
}

void TcpReassembler::buffer_segment(Flow& flow, Direction direction, uint64_t offset, PacketBytes bytes) {
  auto& buffer = flow.out_of_order[direction];
  if (!buffer) {
    buffer = std::make_unique<SegmentBuffer>();
  }
  buffered_bytes_ -= buffer->get_state_bytes();
  if (!buffer->insert(offset, bytes, context_.get_clock_ns())) {
    context_.count_anomaly(Anomaly::kTcpConflict);
  }
  buffered_bytes_ += buffer->get_state_bytes();
  release_segments(flow, direction, false);
}

void TcpReassembler::release_segments(Flow& flow, Direction direction, bool is_final) {
  auto& buffer = flow.out_of_order[direction];
  if (!buffer) {
    return;
  }
  const uint64_t max_bytes = context_.get_settings().get_max_out_of_order_bytes();
  while (!buffer->get_segments().empty()) {
    const auto& [offset, first] = *buffer->get_segments().begin();
    if (const uint64_t hole_bytes = offset - flow.get_next_offset(direction); hole_bytes > 0) {
      const bool is_acknowledged = flow.tcp[direction].acknowledged_offset >= offset;
      const bool is_lost = is_acknowledged && context_.get_clock_ns() - first.arrival_ns >= kCaptureReorderingNs;
      const bool is_over_limit =
          buffered_bytes_ > max_bytes || buffer->get_state_bytes() > max_bytes / kDirectionShareDivisor;
      if (!is_final && !is_lost && !is_over_limit) {
        return;
      }
      if (is_over_limit && !is_acknowledged) {
        context_.count_anomaly(Anomaly::kTcpBufferEvicted);
      }
      flow.counters.directions[direction].gap_bytes += hole_bytes;
    }
    buffered_bytes_ -= buffer->get_state_bytes();
    const SegmentBuffer::Segment segment = buffer->take_first();
    buffered_bytes_ += buffer->get_state_bytes();
    deliver(flow, direction, segment.get_bytes());
  }
  buffer.reset();
}

void TcpReassembler::deliver(Flow& flow, Direction direction, PacketBytes bytes) {
  if (!bytes.get_captured().empty()) {
    TcpDirection& tcp = flow.tcp[direction];
    const uint64_t offset = flow.get_next_offset(direction);
    // The length prefix of a DNS message can look like a TLS record header.
    const bool is_unfiltered =
        context_.get_settings().forwards_all_payload || flow.key.get_port(0) == 53 || flow.key.get_port(1) == 53;
    const ByteView selected = is_unfiltered ? bytes.get_captured() : tcp.filter.select(offset, bytes.get_captured());
    if (!selected.empty()) {
      const uint64_t selected_offset = offset + (selected.data() - bytes.get_captured().data());
      if (selected_offset > tcp.forwarded_offset) {
        context_.emit(GapRecord{selected_offset - tcp.forwarded_offset, flow.index, direction});
      }
      emit_payload(flow, direction, selected, context_);
      tcp.forwarded_offset = selected_offset + selected.size();
    }
    flow.count_payload(direction, bytes.get_captured(), context_);
  }
  flow.counters.directions[direction].gap_bytes += bytes.get_missing_bytes();
}

void TcpReassembler::finish_flow(Flow& flow) {
  for (const Direction direction : {kToServer, kToClient}) {
    release_segments(flow, direction, true);
    // A FIN takes one sequence number, whether it was captured or not.
    const uint64_t acknowledged_offset = flow.tcp[direction].acknowledged_offset;
    if (const uint64_t next_offset = flow.get_next_offset(direction); acknowledged_offset > next_offset + 1) {
      DirectionCounters& sent = flow.counters.directions[direction];
      sent.gap_bytes += acknowledged_offset - next_offset - ((sent.tcp_flags & kFin) != 0 ? 1 : 0);
    }
  }
}

void TcpReassembler::add_restored_flow(const Flow& flow) {
  for (const auto& buffer : flow.out_of_order) {
    buffered_bytes_ += buffer ? buffer->get_state_bytes() : 0;
  }
}

}  // namespace eagerpipe
