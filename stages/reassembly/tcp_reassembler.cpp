#include "stages/reassembly/tcp_reassembler.h"

#include <algorithm>

#include "stages/reassembly/tcp_connection.h"

namespace eagerpipe {
namespace {

/// One direction's share of the stream's out-of-order limit.
constexpr uint64_t kDirectionShareDivisor = 3;

constexpr size_t kMaxPayloadRecordBytes = 64U << 10;

/// Padded acknowledgments do not advance the sequence number, so a longer run of such segments is data.
constexpr size_t kMaxPaddingRunLength = 16;

/// A direction whose unacknowledged bytes exceed their limit keeps this many.
constexpr size_t kMinComparedBytes = 4096;

using Arrival = SegmentBuffer::Arrival;
using Validity = SegmentBuffer::Validity;

/// In the numbering of TcpPositionRecord.
int64_t extend_acknowledgment(const Flow& flow, Direction sender, const DecodedPacket& packet) {
  if ((packet.tcp_flags & kAck) == 0) {
    return TcpPositionRecord::kUnknown;
  }
  const Direction direction = get_opposite(sender);
  return static_cast<int64_t>(flow.tcp[direction].base_sequence + flow.get_next_offset(direction) +
                              get_unwrapped_distance(flow, direction, packet.acknowledgment_number));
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

uint64_t get_acknowledged_offset(const Flow& flow, Direction direction) {
  return flow.get_next_offset(direction) + flow.tcp[direction].acknowledged.get_believed_bytes();
}

ByteView get_unacknowledged_bytes(const Flow& flow, Direction direction) {
  return flow.extension ? ByteView(flow.extension->unacknowledged_bytes[direction]) : ByteView();
}

/// Keeps only the last `size` bytes, which are at most all.
void trim_unacknowledged_bytes(Flow& flow, Direction direction, size_t size) {
  if (size >= get_unacknowledged_bytes(flow, direction).size()) {
    return;
  }
  Bytes& kept = flow.extension->unacknowledged_bytes[direction];
  const auto start = kept.end() - static_cast<ptrdiff_t>(size);
  if (4 * size >= kept.capacity()) {
    kept.erase(kept.begin(), start);
  } else {
    kept = Bytes(start, kept.end());
  }
}

/// All but the direction's last `remaining_bytes` are acknowledged.
void acknowledge_bytes(Flow& flow, Direction direction, size_t remaining_bytes) {
  const size_t kept_bytes = get_unacknowledged_bytes(flow, direction).size();
  flow.tcp[direction].has_discarded_bytes &= remaining_bytes > kept_bytes ? 1 : 0;
  if (remaining_bytes <= kept_bytes / 2) {  // A copy at each acknowledgment would take quadratic time.
    trim_unacknowledged_bytes(flow, direction, remaining_bytes);
  }
}

/// Like trim_unacknowledged_bytes, for bytes that a retransmission can still replace.
void discard_unacknowledged_bytes(Flow& flow, Direction direction, size_t size) {
  trim_unacknowledged_bytes(flow, direction, size);
  flow.tcp[direction].has_discarded_bytes = 1;
}

void keep_unacknowledged_bytes(Flow& flow, Direction direction, ByteView bytes, size_t max_bytes) {
  if (get_unacknowledged_bytes(flow, direction).size() + bytes.size() > max_bytes) {
    bytes = bytes.last(std::min(bytes.size(), kMinComparedBytes));
    discard_unacknowledged_bytes(flow, direction, kMinComparedBytes - bytes.size());
  }
  Bytes& kept = flow.ensure_extension().unacknowledged_bytes[direction];
  if (kept.empty() && bytes.size() >= kMinComparedBytes / 4) {  // A receiver acknowledges every second full segment.
    kept.reserve(std::max(bytes.size(), kMinComparedBytes));
  }
  append_bytes(kept, bytes);
}

/// Compares `bytes`, which start `repeated_bytes` before the direction's next byte, with the unacknowledged ones.
std::optional<Anomaly> verify_retransmission(const Flow& flow, Direction direction, ByteView bytes,
                                             size_t repeated_bytes) {
  ByteView kept = get_unacknowledged_bytes(flow, direction);
  const bool is_unverified =
      flow.tcp[direction].has_discarded_bytes != 0 && repeated_bytes > kept.size() && !bytes.empty();
  kept = kept.last(std::min(kept.size(), repeated_bytes));
  bytes = bytes.subspan(std::min(bytes.size(), repeated_bytes - kept.size()));
  const size_t size = std::min(kept.size(), bytes.size());
  if (!std::ranges::equal(kept.first(size), bytes.first(size))) {
    return Anomaly::kTcpConflict;
  }
  return is_unverified ? std::optional(Anomaly::kTcpUnverified) : std::nullopt;
}

/// Whether `packet` shows that the direction's only bytes so far, which may be padding, are not at its start.
bool displaces_possible_padding(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const auto& buffer = flow.out_of_order[direction];
  if (!buffer || flow.get_next_offset(direction) > 0 || buffer->get_segments().size() != 1 ||
      (flow.counters.directions[direction].tcp_flags & kSyn) != 0) {
    return false;
  }
  const auto& [offset, segment] = *buffer->get_segments().begin();
  const int64_t distance = get_distance(flow, direction, get_data_sequence(packet));
  return offset == 0 && segment.arrival.validity == Validity::kPossiblePadding &&
         (std::abs(distance) > kMaxSequenceDistance || (distance > 0 && distance < segment.size) ||
          (distance < 0 && packet.payload.get_size() > 0));
}

/// Whether the first buffered segment, which follows an unacknowledged hole, is not the sender's.
bool is_stray_segment(const Flow& flow, Direction direction, uint64_t hole_bytes, bool is_final, bool can_wait,
                      bool has_waited) {
  const PositionClaim& sent = flow.tcp[direction].sent;
  const SegmentBuffer& buffer = *flow.out_of_order[direction];
  const bool is_contradicted = sent.lead_bytes <= hole_bytes &&
                               buffer.get_segments().begin()->second.arrival.validity != Validity::kPossiblePadding;
  if (hole_bytes <= kMaxSequenceDistance) {
    return is_contradicted && is_final;
  }
  // It must be gone before the sender gets there.
  return can_wait ? is_contradicted && has_waited && buffer.get_covered_bytes() <= kMaxPayloadRecordBytes
                  : is_contradicted || sent.is_doubtful != 0;
}

enum class PaddingVerdict : uint8_t { kUndecided, kPadding, kData };

/// The first buffered segment may be padding. It is data if the sender continued after it or the receiver took it.
PaddingVerdict judge_padding(const Flow& flow, Direction direction, uint64_t clock_ns) {
  const auto& segments = flow.out_of_order[direction]->get_segments();
  const uint64_t fin_size = (flow.counters.directions[direction].tcp_flags & kFin) != 0 ? 1 : 0;
  uint64_t end = segments.begin()->first;
  size_t run_length = 0;
  for (const auto& [offset, segment] : segments) {
    if (offset != end) {  // The segment that fills this hole decides, unless the hole is about to become a gap.
      const bool is_lost = get_acknowledged_offset(flow, direction) >= offset &&
                           clock_ns - segment.arrival.clock_ns >= kCaptureReorderingNs;
      return is_lost ? PaddingVerdict::kPadding : PaddingVerdict::kUndecided;
    }
    end += segment.size;
    if (segment.arrival.validity != Validity::kPossiblePadding || ++run_length > kMaxPaddingRunLength ||
        get_acknowledged_offset(flow, direction) == end + fin_size) {
      return PaddingVerdict::kData;
    }
  }
  return PaddingVerdict::kUndecided;
}

}  // namespace

void emit_payload(const PayloadRecord& body, ByteView bytes, StreamContext& context) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kMaxPayloadRecordBytes);
    context.emit(body, bytes.first(size));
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
  const auto has_position = [&](Direction sender) {
    return flow.tcp[sender].is_started != 0 || (flow.counters.directions[get_opposite(sender)].tcp_flags & kAck) != 0;
  };
  const bool has_own_position = has_position(direction);
  const bool has_opposite_position = (packet.tcp_flags & kAck) != 0 && has_position(opposite);
  if (!has_own_position && !has_opposite_position) {
    return kUnrelated;
  }
  return std::max(has_own_position ? measure(direction, get_data_sequence(packet)) : 0,
                  has_opposite_position ? measure(opposite, packet.acknowledgment_number) : 0);
}

bool TcpReassembler::has_conflicting_payload(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const int64_t repeated_bytes = -get_distance(flow, direction, get_data_sequence(packet));
  return repeated_bytes > 1 &&
         verify_retransmission(flow, direction, packet.payload.get_captured(), repeated_bytes) == Anomaly::kTcpConflict;
}

template <class GetArrival>
void TcpReassembler::deliver(Flow& flow, Direction direction, PacketBytes bytes, int64_t idle_ns,
                             GetArrival get_arrival) {
  TcpDirection& tcp = flow.tcp[direction];
  if (!bytes.get_captured().empty()) {
    const uint64_t offset = flow.get_next_offset(direction);
    // The length prefix of a DNS message can look like a TLS record header.
    const bool is_unfiltered =
        context_.get_settings().forwards_all_payload || flow.key.get_port(0) == 53 || flow.key.get_port(1) == 53;
    const ByteView selected =
        is_unfiltered ? bytes.get_captured()
                      : tcp.filter.select(offset, bytes.get_captured(), context_.get_settings().forwards_http_bodies);
    if (!selected.empty()) {
      const uint64_t selected_offset = offset + (selected.data() - bytes.get_captured().data());
      const Arrival arrival = get_arrival();
      const int64_t time_ns = arrival.time_ns < 0 ? flow.counters.end_ns : arrival.time_ns;
      const uint8_t has_syn = (flow.counters.directions[direction].tcp_flags & kSyn) != 0 ? 1 : 0;
      context_.emit(TcpPositionRecord{
          time_ns, static_cast<int64_t>(tcp.base_sequence + selected_offset), arrival.acknowledgment_number, flow.index,
          has_syn, static_cast<uint8_t>(tcp.has_lost_segment), get_idle_ms(flow, direction, arrival, idle_ns)});
      if (selected_offset > tcp.forwarded_offset) {
        context_.emit(GapRecord{selected_offset - tcp.forwarded_offset, flow.index, direction});
      }
      emit_payload({time_ns, flow.index, direction}, selected, context_);
      tcp.forwarded_offset = selected_offset + selected.size();
      flow.tcp[get_opposite(direction)].filter.observe_peer(selected);
    }
    flow.count_payload(direction, bytes.get_captured(), context_);
  }
  flow.counters.directions[direction].gap_bytes += bytes.get_missing_bytes();
  const bool is_acknowledged = std::cmp_greater_equal(tcp.acknowledged.get_believed_bytes(), bytes.get_size());
  tcp.shift_claims(static_cast<int64_t>(bytes.get_size()));
  tcp.has_fin &= tcp.sent.lead_bytes > 0 ? 1 : 0;
  if (is_acknowledged) {
    acknowledge_bytes(flow, direction, 0);
  } else if (bytes.get_missing_bytes() == 0 && max_unacknowledged_bytes_ > 0) {
    keep_unacknowledged_bytes(flow, direction, bytes.get_captured(), max_unacknowledged_bytes_);
  } else {
    discard_unacknowledged_bytes(flow, direction, 0);
  }
}

void TcpReassembler::limit_unacknowledged_bytes(size_t extension_bytes, size_t own_extension_bytes) {
  // They enlarge each checkpoint, and a one-way capture acknowledges nothing, so whole windows get a small share.
  const uint64_t max_state_bytes = context_.get_settings().max_state_bytes;
  const uint64_t share_bytes = max_state_bytes / 512;
  const uint64_t free_bytes = share_bytes - std::min(share_bytes, extension_bytes - own_extension_bytes);
  max_unacknowledged_bytes_ = extension_bytes < max_state_bytes / 16 ? std::max(free_bytes, 2 * kMinComparedBytes) : 0;
}

void TcpReassembler::add_segment(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns,
                                 int64_t idle_ns) {
  if ((packet.tcp_flags & kRst) != 0) {  // Its payload is a diagnostic.
    record_reset(flow, direction, packet);
    return;
  }
  const auto size = static_cast<int64_t>(packet.payload.get_size());
  if ((packet.tcp_flags & kAck) != 0) {
    if (!record_acknowledgment(flow, direction, packet)) [[unlikely]] {
      count_stray_segment(packet);
      return;
    }
    const int64_t distance = get_distance(flow, get_opposite(direction), packet.acknowledgment_number);
    acknowledge_bytes(flow, get_opposite(direction), std::max<int64_t>(-distance, 0));
  }
  TcpDirection& tcp = flow.tcp[direction];
  if (displaces_possible_padding(flow, direction, packet)) [[unlikely]] {
    take_first_segment(*flow.out_of_order[direction]);
    flow.out_of_order[direction].reset();
  }
  if (!flow.has_received_data(direction)) {
    if (!choose_start(flow, direction, packet)) {
      tcp.may_be_padded |= size > 1 ? 1 : 0;
      return;
    }
    tcp.has_valid_checksum = tcp.has_valid_checksum != 0 || has_valid_tcp_checksum(packet) ? 1 : 0;
  }
  if (size == 0) {
    record_sent_position(flow, direction, packet, 0);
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
  const int64_t distance = get_unwrapped_distance(flow, direction, get_data_sequence(packet));
  const int64_t repeated_bytes = std::max<int64_t>(-distance, 0);
  const uint64_t offset = next_offset + distance + repeated_bytes;
  const Validity validity = get_validity(tcp, packet);
  const auto get_arrival = [&] {
    return Arrival{context_.get_clock_ns(), time_ns, extend_acknowledgment(flow, direction, packet), validity};
  };
  record_sent_position(flow, direction, packet, validity == Validity::kPossiblePadding ? 0 : size);
  if (distance == 0 && !flow.out_of_order[direction] && validity == Validity::kValid) [[likely]] {
    flow.count_payload_size(direction, size);
    deliver(flow, direction, packet.payload, idle_ns, get_arrival);
    return;
  }
  // A keep-alive has any value for the byte before the next one, even before offset 0.
  const bool is_keep_alive = size == 1 && repeated_bytes == 1;
  if (static_cast<uint64_t>(repeated_bytes) > next_offset + 1) {
    count_stray_segment(packet);
  } else if (validity == Validity::kValid && !is_keep_alive) {
    if (const auto anomaly = verify_retransmission(flow, direction, packet.payload.get_captured(), repeated_bytes)) {
      context_.count_anomaly(*anomaly);
    }
  }
  if (repeated_bytes < size &&
      buffer_segment(flow, direction, offset, packet.payload.skip(repeated_bytes), get_arrival()) &&
      validity != Validity::kPossiblePadding && tcp.sent.is_doubtful == 0) {
    flow.count_payload_size(direction, size);
  }
}

void TcpReassembler::count_stray_segment(const DecodedPacket& packet) {
  if (packet.payload.get_size() > 0) {
    context_.count_anomaly(Anomaly::kTcpOutOfWindow);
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

bool TcpReassembler::buffer_segment(Flow& flow, Direction direction, uint64_t offset, PacketBytes bytes,
                                    const Arrival& arrival) {
  auto& buffer = flow.out_of_order[direction];
  if (!buffer) {
    buffer = std::make_unique<SegmentBuffer>();
  }
  buffered_bytes_ -= buffer->get_state_bytes();
  const uint64_t covered_bytes = buffer->get_covered_bytes();
  if (!buffer->insert(offset, bytes, arrival)) {
    context_.count_anomaly(Anomaly::kTcpConflict);
  }
  buffered_bytes_ += buffer->get_state_bytes();
  // Data can replace as many bytes of padding.
  const bool is_new = buffer->get_covered_bytes() > covered_bytes ||
                      (flow.tcp[direction].may_be_padded != 0 && bytes.get_size() <= DecodedPacket::kMaxPaddingBytes);
  release_segments(flow, direction, false);
  return is_new;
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
  const uint64_t acknowledged_offset = get_acknowledged_offset(flow, direction);
  while (!buffer->get_segments().empty()) {
    const auto& [offset, first] = *buffer->get_segments().begin();
    const bool is_over_limit =
        buffered_bytes_ > max_bytes || buffer->get_state_bytes() > max_bytes / kDirectionShareDivisor;
    const bool can_wait = !is_final && !is_over_limit;
    const bool has_waited = context_.get_clock_ns() - first.arrival.clock_ns >= kCaptureReorderingNs;
    if (first.arrival.validity == Validity::kPossiblePadding) {
      const PaddingVerdict verdict = judge_padding(flow, direction, context_.get_clock_ns());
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
      if (acknowledged_offset <= offset &&
          is_stray_segment(flow, direction, hole_bytes, is_final, can_wait, has_waited)) {
        context_.count_anomaly(Anomaly::kTcpOutOfWindow);
        take_first_segment(*buffer);
        continue;
      }
      // A retransmission comes long after the data behind its hole, and can still follow its own acknowledgment.
      const uint64_t acknowledged_ns = buffer->track_acknowledgment(is_acknowledged, context_.get_clock_ns());
      if (can_wait && !(has_waited && acknowledged_ns >= kCaptureReorderingNs)) {
        return;
      }
      if (is_over_limit && !is_acknowledged) {
        context_.count_anomaly(Anomaly::kTcpBufferEvicted);
      }
      flow.counters.directions[direction].gap_bytes += hole_bytes;
      flow.tcp[direction].has_lost_segment = 1;
      is_acknowledged ? acknowledge_bytes(flow, direction, 0) : discard_unacknowledged_bytes(flow, direction, 0);
      flow.tcp[direction].shift_claims(static_cast<int64_t>(hole_bytes));
    }
    const SegmentBuffer::Segment segment = take_first_segment(*buffer);
    deliver(flow, direction, segment.get_bytes(), 0, [&] { return segment.arrival; });
  }
  buffer.reset();
}

void TcpReassembler::finish_flow(Flow& flow) {
  for (const Direction direction : {kToServer, kToClient}) {
    const TcpDirection& tcp = flow.tcp[direction];
    if (!tcp.is_finished() && !flow.out_of_order[direction] &&
        (tcp.sent.is_doubtful | tcp.acknowledged.is_doubtful) != 0) {
      context_.count_anomaly(Anomaly::kTcpOutOfWindow);
    }
    release_segments(flow, direction, true);
    const int64_t sent_bytes = tcp.sent.get_believed_bytes();
    const int64_t lead_bytes =
        tcp.is_finished() && sent_bytes > 0 ? sent_bytes : std::max(sent_bytes, tcp.acknowledged.get_believed_bytes());
    // A FIN takes one sequence number, whether it was captured or not.
    if (lead_bytes > 1) {
      flow.counters.directions[direction].gap_bytes += lead_bytes - (tcp.is_finished() ? 1 : 0);
    }
  }
}

void TcpReassembler::add_restored_flow(const Flow& flow) {
  for (const auto& buffer : flow.out_of_order) {
    buffered_bytes_ += buffer ? buffer->get_state_bytes() : 0;
  }
}

}  // namespace eagerpipe
