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

/// Padded acknowledgments do not advance the sequence number, so a longer run of such segments is data.
constexpr size_t kMaxPaddingRunLength = 16;

using Arrival = SegmentBuffer::Arrival;
using Validity = SegmentBuffer::Validity;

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
  if (tcp.is_started == 0) [[unlikely]] {
    tcp.base_sequence = acknowledgment_number;
  } else if (distance > 0 && distance < kMaxWindowBytes) {
    tcp.acknowledged_offset = std::max(tcp.acknowledged_offset, flow.get_next_offset(direction) + distance);
  }
}

/// In the numbering of TcpPositionRecord.
int64_t extend_acknowledgment(const Flow& flow, Direction sender, const DecodedPacket& packet) {
  if ((packet.tcp_flags & kAck) == 0) {
    return TcpPositionRecord::kUnknown;
  }
  const Direction direction = get_opposite(sender);
  return static_cast<int64_t>(flow.tcp[direction].base_sequence + flow.get_next_offset(direction) +
                              get_distance(flow, direction, packet.acknowledgment_number));
}

/// For TcpPositionRecord. The silence may be the capture's if the segment acknowledges bytes that were not captured,
/// or if a direction has had no bytes to compare its numbers with.
uint16_t get_idle_ms(const Flow& flow, Direction sender, const Arrival& arrival, int64_t idle_ns) {
  const Direction receiver = get_opposite(sender);
  const uint64_t offset = flow.get_next_offset(receiver);
  const bool is_whole =
      offset > 0 && flow.get_next_offset(sender) > 0 && !flow.out_of_order[receiver] &&
      arrival.acknowledgment_number == static_cast<int64_t>(flow.tcp[receiver].base_sequence + offset);
  return is_whole ? std::clamp<int64_t>(idle_ns / 1'000'000, 0, UINT16_MAX) : 0;
}

/// The payload of `packet` is not empty.
Validity get_validity(const TcpDirection& tcp, const DecodedPacket& packet) {
  if (packet.may_have_padding_only()) [[unlikely]] {
    return Validity::kPossiblePadding;
  }
  const bool is_verified = tcp.has_valid_checksum != 0 && packet.payload.get_missing_bytes() == 0;
  return is_verified && !has_valid_tcp_checksum(packet) ? Validity::kWrongChecksum : Validity::kValid;
}

enum class PaddingVerdict : uint8_t { kUndecided, kPadding, kData };

/// The first buffered segment may be padding. It is data if the sender continued after it or the receiver took it.
PaddingVerdict judge_padding(const Flow& flow, Direction direction) {
  const auto& segments = flow.out_of_order[direction]->get_segments();
  const uint64_t fin_size = (flow.counters.directions[direction].tcp_flags & kFin) != 0 ? 1 : 0;
  uint64_t end = segments.begin()->first;
  size_t run_length = 0;
  for (const auto& [offset, segment] : segments) {
    if (offset != end) {
      return PaddingVerdict::kPadding;
    }
    end += segment.size;
    if (segment.arrival.validity != Validity::kPossiblePadding || ++run_length > kMaxPaddingRunLength ||
        flow.tcp[direction].acknowledged_offset == end + fin_size) {
      return PaddingVerdict::kData;
    }
  }
  return PaddingVerdict::kUndecided;
}

}  // namespace

void emit_payload(const Flow& flow, Direction direction, ByteView bytes, int64_t time_ns, StreamContext& context) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kMaxPayloadRecordBytes);
    context.emit(PayloadRecord{time_ns, flow.index, direction}, bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

uint64_t TcpReassembler::get_sequence_distance(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  constexpr uint64_t kUnrelated = uint64_t{1} << 32;
  const bool is_syn = (packet.tcp_flags & kSyn) != 0;
  // A SYN and its acknowledgment have the number of offset 0, or of the end of the data in the SYN.
  const auto measure = [&](Direction sender, uint32_t number) -> uint64_t {
    const int64_t distance = get_distance(flow, sender, number);
    return !is_syn ? std::abs(distance) : distance == 0 || number == flow.tcp[sender].base_sequence ? 0 : kUnrelated;
  };
  const Direction opposite = get_opposite(direction);
  const bool has_own_position =
      flow.tcp[direction].is_started != 0 || (flow.counters.directions[opposite].tcp_flags & kAck) != 0;
  const bool has_opposite_position = (packet.tcp_flags & kAck) != 0 && flow.tcp[opposite].is_started != 0;
  if (!has_own_position && !has_opposite_position) {
    return kUnrelated;
  }
  return std::max(has_own_position ? measure(direction, get_data_sequence(packet)) : 0,
                  has_opposite_position ? measure(opposite, packet.acknowledgment_number) : 0);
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

template <class GetArrival>
void TcpReassembler::deliver(Flow& flow, Direction direction, PacketBytes bytes, int64_t idle_ns,
                             GetArrival get_arrival) {
  if (!bytes.get_captured().empty()) {
    TcpDirection& tcp = flow.tcp[direction];
    const uint64_t offset = flow.get_next_offset(direction);
    // The length prefix of a DNS message can look like a TLS record header.
    const bool is_unfiltered =
        context_.get_settings().forwards_all_payload || flow.key.get_port(0) == 53 || flow.key.get_port(1) == 53;
    const ByteView selected = is_unfiltered ? bytes.get_captured() : tcp.filter.select(offset, bytes.get_captured());
    if (!selected.empty()) {
      const uint64_t selected_offset = offset + (selected.data() - bytes.get_captured().data());
      const Arrival arrival = get_arrival();
      const int64_t time_ns = arrival.time_ns < 0 ? flow.counters.end_ns : arrival.time_ns;
      const uint8_t has_syn = (flow.counters.directions[direction].tcp_flags & kSyn) != 0 ? 1 : 0;
      context_.emit(TcpPositionRecord{time_ns, static_cast<int64_t>(tcp.base_sequence + selected_offset),
                                      arrival.acknowledgment_number, flow.index, has_syn, tcp.has_lost_segment,
                                      get_idle_ms(flow, direction, arrival, idle_ns)});
      if (selected_offset > tcp.forwarded_offset) {
        context_.emit(GapRecord{selected_offset - tcp.forwarded_offset, flow.index, direction});
      }
      emit_payload(flow, direction, selected, time_ns, context_);
      tcp.forwarded_offset = selected_offset + selected.size();
    }
    flow.count_payload(direction, bytes.get_captured(), context_);
  }
  flow.counters.directions[direction].gap_bytes += bytes.get_missing_bytes();
}

void TcpReassembler::add_segment(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns,
                                 int64_t idle_ns) {
  if ((packet.tcp_flags & kRst) != 0) {  // Its payload is a diagnostic, and its numbers may be arbitrary.
    return;
  }
  TcpDirection& tcp = flow.tcp[direction];
  if (!has_received_data(flow, direction)) {
    choose_start(flow, direction, packet);
    tcp.has_valid_checksum = tcp.has_valid_checksum != 0 || has_valid_tcp_checksum(packet) ? 1 : 0;
  }
  if ((packet.tcp_flags & kAck) != 0) {
    record_acknowledgment(flow, get_opposite(direction), packet.acknowledgment_number);
  }
  const auto size = static_cast<int64_t>(packet.payload.get_size());
  if (size == 0) {
    return;
  }
  if (flow.out_of_order[get_opposite(direction)]) [[unlikely]] {  // What this segment acknowledges was sent before it.
    release_segments(flow, get_opposite(direction), false);
  }
  if (packet.payload.get_size() <= DecodedPacket::kMaxPaddingBytes &&
      add_padded_segment(flow, direction, packet, time_ns)) [[unlikely]] {
    return;
  }
  const uint64_t next_offset = flow.get_next_offset(direction);
  const int64_t distance = get_distance(flow, direction, get_data_sequence(packet));
  const int64_t repeated_bytes = std::max<int64_t>(-distance, 0);
  const uint64_t offset = next_offset + distance + repeated_bytes;
  const Validity validity = get_validity(tcp, packet);
  const auto get_arrival = [&] {
    return Arrival{context_.get_clock_ns(), time_ns, extend_acknowledgment(flow, direction, packet), validity};
  };
  if (distance == 0 && !flow.out_of_order[direction] && validity == Validity::kValid) [[likely]] {
    deliver(flow, direction, packet.payload, idle_ns, get_arrival);
    return;
  }
  // A keep-alive repeats the byte before the next one, even before offset 0.
  const bool is_before_start = static_cast<uint64_t>(repeated_bytes) > next_offset + 1;
  if (std::abs(distance) >= kMaxWindowBytes || is_before_start) {
    context_.count_anomaly(Anomaly::kTcpOutOfWindow);
  }
  if (repeated_bytes < size && distance < kMaxWindowBytes) {
    buffer_segment(flow, direction, offset, packet.payload.skip(repeated_bytes), get_arrival());
  }
}

bool TcpReassembler::add_padded_segment(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns) {
  TcpDirection& tcp = flow.tcp[direction];
  const size_t size = packet.payload.get_size();
  if (packet.may_have_padding_only()) {
    tcp.may_be_padded |= size > 1 ? 1 : 0;  // One byte is a keep-alive or a window probe.
    return false;
  }
  const size_t data_bytes = to_text(packet.payload.get_captured()).find_last_not_of('\0') + 1;
  if (tcp.may_be_padded == 0 || data_bytes == 0 || data_bytes == size || packet.payload.get_missing_bytes() > 0) {
    return false;
  }
  DecodedPacket part = packet;
  part.payload = packet.payload.resize(data_bytes);
  add_segment(flow, direction, part, time_ns, 0);
  part.payload = packet.payload.skip(data_bytes);
  part.sequence_number = get_data_sequence(packet) + data_bytes;
  part.tcp_flags &= kAck;
  add_segment(flow, direction, part, time_ns, 0);
  return true;
}

void TcpReassembler::buffer_segment(Flow& flow, Direction direction, uint64_t offset, PacketBytes bytes,
                                    const Arrival& arrival) {
  auto& buffer = flow.out_of_order[direction];
  if (!buffer) {
    buffer = std::make_unique<SegmentBuffer>();
  }
  buffered_bytes_ -= buffer->get_state_bytes();
  if (!buffer->insert(offset, bytes, arrival)) {
    context_.count_anomaly(Anomaly::kTcpConflict);
  }
  buffered_bytes_ += buffer->get_state_bytes();
  release_segments(flow, direction, false);
}

SegmentBuffer::Segment TcpReassembler::take_first_segment(SegmentBuffer& buffer) {
  buffered_bytes_ -= buffer.get_state_bytes();
  SegmentBuffer::Segment segment = buffer.take_first();
  buffered_bytes_ += buffer.get_state_bytes();
  return segment;
}

void TcpReassembler::release_segments(Flow& flow, Direction direction, bool is_final) {
  auto& buffer = flow.out_of_order[direction];
  if (!buffer) {
    return;
  }
  const uint64_t max_bytes = context_.get_settings().get_max_out_of_order_bytes();
  const uint64_t acknowledged_offset = flow.tcp[direction].acknowledged_offset;
  while (!buffer->get_segments().empty()) {
    const auto& [offset, first] = *buffer->get_segments().begin();
    const bool is_over_limit =
        buffered_bytes_ > max_bytes || buffer->get_state_bytes() > max_bytes / kDirectionShareDivisor;
    const bool can_wait = !is_final && !is_over_limit;
    const bool has_waited = context_.get_clock_ns() - first.arrival.clock_ns >= kCaptureReorderingNs;
    if (first.arrival.validity == Validity::kPossiblePadding) {
      const PaddingVerdict verdict = judge_padding(flow, direction);
      if (verdict == PaddingVerdict::kUndecided && can_wait) {
        return;
      }
      if (verdict != PaddingVerdict::kData) {
        take_first_segment(*buffer);
        continue;
      }
    } else if (first.arrival.validity == Validity::kWrongChecksum) {
      // If the receiver discards it, a retransmission replaces it before the acknowledgment.
      const bool is_one_way = flow.counters.directions[get_opposite(direction)].packet_count == 0;
      // Offloading can make every checksum wrong, and those segments must not evict the ones behind a hole.
      const bool has_space = buffered_bytes_ <= max_bytes / 2;
      if (can_wait && has_space && acknowledged_offset < offset + first.size && !(is_one_way && has_waited)) {
        return;
      }
    }
    if (const uint64_t hole_bytes = offset - flow.get_next_offset(direction); hole_bytes > 0) {
      const bool is_acknowledged = acknowledged_offset >= offset;
      if (can_wait && !(is_acknowledged && has_waited)) {
        return;
      }
      if (is_over_limit && !is_acknowledged) {
        context_.count_anomaly(Anomaly::kTcpBufferEvicted);
      }
      flow.counters.directions[direction].gap_bytes += hole_bytes;
      flow.tcp[direction].has_lost_segment = 1;
    }
    const SegmentBuffer::Segment segment = take_first_segment(*buffer);
    deliver(flow, direction, segment.get_bytes(), 0, [&] { return segment.arrival; });
  }
  buffer.reset();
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
