#include "stages/reassembly/tcp_connection.h"

#include <algorithm>

namespace eagerpipe {
namespace {

using Evidence = PositionClaim::Evidence;

/// The largest window that window scaling allows (RFC 7323), and the largest without it.
constexpr int64_t kMaxWindowBytes = int64_t{1} << 30;
constexpr int64_t kUnscaledWindowBytes = 65'535;
/// Bounds the data that was in flight when the capture of a direction began.
constexpr int64_t kMaxEarlyBytes = int64_t{1} << 28;

/// How far `sequence_number` is from the nearest position that the direction is known to have.
int64_t get_deviation(const Flow& flow, Direction direction, uint32_t sequence_number) {
  const TcpDirection& tcp = flow.tcp[direction];
  const int64_t distance = get_unwrapped_distance(flow, direction, sequence_number);
  return std::min({std::abs(distance), std::abs(distance - tcp.sent.get_believed_bytes()),
                   std::abs(distance - tcp.acknowledged.get_believed_bytes())});
}

bool has_position(const Flow& flow, Direction direction) {
  return flow.tcp[direction].is_started != 0 || flow.tcp[direction].base_sequence != 0;
}

std::optional<uint32_t> get_syn_acknowledgment_number(const Flow& flow) {
  return flow.extension ? flow.extension->syn_acknowledgment_number : std::nullopt;
}

bool has_sent_flag(const Flow& flow, Direction direction, uint8_t flag) {
  return (flow.counters.directions[direction].tcp_flags & flag) != 0;
}

/// The sequence number after `packet`.
uint32_t get_end_sequence(const DecodedPacket& packet) {
  return get_data_sequence(packet) + packet.payload.get_size() + ((packet.tcp_flags & kFin) != 0 ? 1 : 0);
}

/// Whether `packet` has the form of the answer to a SYN for a closed port (RFC 9293, section 3.10.7.1).
bool is_refusal(const DecodedPacket& packet) {
  return (packet.tcp_flags & (kSyn | kRst | kAck)) == (kRst | kAck) && packet.sequence_number == 0 &&
         packet.acknowledgment_number != 0;
}

bool has_finished_direction(const Flow& flow) {
  return flow.tcp[kToServer].is_finished() || flow.tcp[kToClient].is_finished();
}

/// Whether a FIN or a RST has ended a direction, whose numbers then cannot advance.
bool has_ended_direction(const Flow& flow) {
  const auto ignores_own_reset = [&](Direction direction) {
    return flow.tcp[direction].has_data_after_reset != 0 && has_sent_flag(flow, direction, kRst);
  };
  return has_finished_direction(flow) ||
         (flow.is_reset != 0 && !ignores_own_reset(kToServer) && !ignores_own_reset(kToClient));
}

/// Whether `sequence_number` is shortly before the SYN that a SYN-ACK acknowledges with `acknowledgment_number`.
bool precedes_acknowledged_syn(std::optional<uint32_t> acknowledgment_number, uint32_t sequence_number) {
  return acknowledgment_number && *acknowledgment_number - sequence_number - 2 < kMaxSequenceDistance;
}

/// Whether `sequence_number` precedes the SYN of the direction, which the capture has or a SYN-ACK acknowledges.
bool precedes_syn(const Flow& flow, Direction direction, uint32_t sequence_number) {
  if (flow.tcp[direction].is_started == 0) {
    const std::optional<uint32_t> number = get_syn_acknowledgment_number(flow);
    return number && direction == kToServer && static_cast<int32_t>(sequence_number - *number) < -1;
  }
  return has_sent_flag(flow, direction, kSyn) &&
         get_distance(flow, direction, sequence_number) + static_cast<int64_t>(flow.get_next_offset(direction)) < -1;
}

/// Whether the direction has a position, and `sequence_number` is none that it is known to have had.
bool is_out_of_range(const Flow& flow, Direction direction, uint32_t sequence_number) {
  const TcpDirection& tcp = flow.tcp[direction];
  const int64_t lead_bytes = std::max<int64_t>(tcp.sent.lead_bytes, tcp.acknowledged.lead_bytes);
  return has_position(flow, direction) && (get_unwrapped_distance(flow, direction, sequence_number) > lead_bytes + 1 ||
                                           precedes_syn(flow, direction, sequence_number));
}

/// Whether the capture has only what precedes the client's acknowledgment of a SYN-ACK, or a refusal.
bool has_only_handshake(const Flow& flow) {
  const uint8_t client_flags = flow.counters.directions[kToServer].tcp_flags;
  const bool has_start = flow.has_packets(kToServer) ? (client_flags & (kSyn | kAck)) == kSyn
                                                     : get_syn_acknowledgment_number(flow).has_value();
  return has_start && !flow.has_received_data(kToClient) && flow.tcp[kToServer].acknowledged.lead_bytes == 0;
}

/// Whether the numbers of `packet`, which has the ACK flag, contradict the start or the end of the connection. Loss
/// explains that less well than it does a deviation in between.
bool contradicts_start_or_end(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const Direction opposite = get_opposite(direction);
  // A lagging direction's earlier connection has the numbers before those of the handshake.
  if (flow.tcp[direction].is_started == 0 &&
      (precedes_syn(flow, opposite, packet.acknowledgment_number) ||
       precedes_acknowledged_syn(get_syn_acknowledgment_number(flow), packet.sequence_number))) {
    return true;
  }
  const bool has_ended = has_ended_direction(flow);
  const bool is_attempt = has_only_handshake(flow);
  if (!has_ended && !is_attempt) [[likely]] {
    return false;
  }
  // A proxy's FIN can be a segment behind, data can be in flight beside a RST, and an attempt may have succeeded.
  constexpr int64_t kSegmentBytes = 1460;
  const int64_t max_lost_bytes = has_finished_direction(flow) ? kSegmentBytes
                                 : has_ended                  ? kUnscaledWindowBytes
                                                              : kMaxSequenceDistance;
  const auto is_foreign = [&](Direction sender, uint32_t number) {
    return has_position(flow, sender)
               ? is_out_of_range(flow, sender, number) && get_deviation(flow, sender, number) > max_lost_bytes
               : is_attempt && sender == kToClient;
  };
  // A fast sender's next connection can start within the numbers that it has had.
  const bool has_earlier_acknowledgment =
      flow.tcp[direction].is_finished() && get_distance(flow, opposite, packet.acknowledgment_number) < -kSegmentBytes;
  return is_foreign(direction, packet.sequence_number) &&
         (has_earlier_acknowledgment || is_foreign(opposite, packet.acknowledgment_number));
}

/// Whether `packet` has the SYN flag and would start its direction, but is not of one handshake with the peer's.
bool contradicts_handshake(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  if ((packet.tcp_flags & kSyn) == 0 || flow.tcp[direction].is_started != 0) {
    return false;
  }
  if ((packet.tcp_flags & kAck) != 0) {
    return has_sent_flag(flow, get_opposite(direction), kSyn) && !answers_own_syn(flow, direction, packet);
  }
  const std::optional<uint32_t> number = get_syn_acknowledgment_number(flow);
  return number && *number - get_data_sequence(packet) > packet.payload.get_size();
}

/// Whether the SYN `packet` starts a direction that lags in the capture, and that the other one has acknowledged.
bool is_acknowledged_syn(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const TcpDirection& tcp = flow.tcp[direction];
  const DirectionCounters& sent = flow.counters.directions[direction];
  if (sent.packet_count == 0) {
    return has_position(flow, direction) && tcp.base_sequence - get_data_sequence(packet) <= kMaxSequenceDistance &&
           !contradicts_handshake(flow, direction, packet);
  }
  // It is a copy of the first SYN, and what the peer has acknowledged or answered is still to come.
  return (sent.tcp_flags & kAck) == 0 && tcp.base_sequence == get_data_sequence(packet) &&
         (tcp.acknowledged.lead_bytes > 0 || flow.has_received_data(get_opposite(direction)));
}

/// Whether a buffered segment starts at most kMaxSequenceDistance after `distance` from the direction's next byte.
bool precedes_buffered_segment(const Flow& flow, Direction direction, int64_t distance) {
  if (!flow.out_of_order[direction]) {
    return false;
  }
  const uint64_t offset = flow.get_next_offset(direction) + std::max<int64_t>(distance, 0);
  const auto& segments = flow.out_of_order[direction]->get_segments();
  const auto next = segments.lower_bound(offset);
  return next != segments.end() && next->first - offset <= kMaxSequenceDistance;
}

/// Whether one of two segments of opposite directions acknowledges a number of the other.
bool are_of_one_connection(const DecodedPacket& left, const DecodedPacket& right) {
  const auto acknowledges = [](const DecodedPacket& packet, const DecodedPacket& other) {
    return (packet.tcp_flags & kAck) != 0 && !is_refusal(other) &&
           (packet.acknowledgment_number == get_data_sequence(other) ||
            packet.acknowledgment_number == get_end_sequence(other));
  };
  return acknowledges(left, right) || acknowledges(right, left);
}

/// Whether `packet` fits the next connection of `flow`, whose other endpoint has sent `first`, better than the current
/// one.
bool answers_next_connection(const Flow& flow, const CandidateSegment& first, const DecodedPacket& packet) {
  const Direction leading_direction = flow.get_direction(first.source_index);
  const DecodedPacket leading = first.decode_segment();
  const bool has_acknowledgment = (packet.tcp_flags & kAck) != 0;
  const int64_t distance = static_cast<int32_t>(packet.acknowledgment_number - get_data_sequence(leading));
  // If both connections have the same numbers, the order in the capture decides.
  const Direction direction = get_opposite(leading_direction);
  if ((packet.tcp_flags & kSyn) != 0) {
    const bool repeats_syn = !has_acknowledgment && flow.tcp[direction].is_started != 0 &&
                             leading.acknowledgment_number != get_data_sequence(packet);
    return (has_acknowledgment && distance == 0) ||
           classify_segment(flow, direction, packet) != SegmentClass::kCurrentConnection ||
           !(repeats_syn || answers_own_syn(flow, direction, packet) || is_acknowledged_syn(flow, direction, packet));
  }
  // A fast sender's next connection can start within the numbers that this one still acknowledges.
  const bool continues_direction =
      flow.tcp[direction].is_started != 0 && get_deviation(flow, direction, packet.sequence_number) == 0;
  const bool precedes_handshake = (leading.tcp_flags & (kSyn | kAck)) == (kSyn | kAck) &&
                                  precedes_acknowledged_syn(leading.acknowledgment_number, packet.sequence_number);
  return has_acknowledgment && !continues_direction && !precedes_handshake &&
         std::abs(distance) <= get_deviation(flow, leading_direction, packet.acknowledgment_number);
}

}  // namespace

int64_t get_unwrapped_distance(const Flow& flow, Direction direction, uint32_t sequence_number) {
  const int64_t distance = get_distance(flow, direction, sequence_number);
  const bool has_wrapped =
      distance < -kMaxEarlyBytes &&
      (distance <= -kMaxWindowBytes || std::cmp_greater(-distance - kMaxEarlyBytes, flow.get_next_offset(direction)));
  return has_wrapped ? distance + (int64_t{1} << 32) : distance;
}

bool has_distant_number(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const auto is_distant = [&](Direction sender, uint32_t number) {
    return has_position(flow, sender) && get_deviation(flow, sender, number) > kMaxSequenceDistance;
  };
  return is_distant(direction, packet.sequence_number) ||
         ((packet.tcp_flags & kAck) != 0 && is_distant(get_opposite(direction), packet.acknowledgment_number));
}

bool answers_own_syn(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const TcpDirection& client = flow.tcp[get_opposite(direction)];
  const uint32_t acknowledged_bytes = packet.acknowledgment_number - client.base_sequence;
  return (packet.tcp_flags & (kSyn | kAck)) == (kSyn | kAck) &&
         acknowledged_bytes <= std::min<uint64_t>(flow.get_next_offset(get_opposite(direction)), kUnscaledWindowBytes);
}

bool is_earlier_copy_of_syn(const Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns) {
  return (packet.tcp_flags & flow.counters.directions[direction].tcp_flags & kSyn) != 0 &&
         flow.tcp[direction].base_sequence == get_data_sequence(packet) && time_ns < flow.counters.end_ns &&
         flow.counters.start_ns - time_ns < kCaptureReorderingNs;
}

SegmentClass classify_segment(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  using enum SegmentClass;
  const uint8_t flags = packet.tcp_flags & (kSyn | kRst | kAck);
  if (flags == kAck) [[likely]] {
    // A capture can miss much of one direction, but not this much of both. The handshake may be what it missed.
    const Direction opposite = get_opposite(direction);
    const bool is_foreign =
        get_deviation(flow, direction, packet.sequence_number) > kMaxSequenceDistance &&
        get_deviation(flow, opposite, packet.acknowledgment_number) > kMaxSequenceDistance &&
        has_position(flow, direction) && has_position(flow, opposite) &&
        std::max<uint32_t>(get_distance(flow, direction, packet.sequence_number),
                           get_distance(flow, opposite, packet.acknowledgment_number)) >= kMaxWindowBytes;
    return is_foreign || contradicts_start_or_end(flow, direction, packet) ? kCandidate : kCurrentConnection;
  }
  const TcpDirection& tcp = flow.tcp[direction];
  if ((flags & (kSyn | kRst)) != kSyn) {
    const bool has_only_refused = flow.is_reset != 0 && flow.counters.directions[direction].tcp_flags == (kRst | kAck);
    const bool refuses_another_syn = flags == (kRst | kAck) && has_only_refused &&
                                     flow.get_next_offset(get_opposite(direction)) == 0 &&
                                     get_deviation(flow, get_opposite(direction), packet.acknowledgment_number) > 1;
    if (refuses_another_syn) {
      return kNewConnection;
    }
    // A client can abort its connection with a RST of that form.
    const bool has_sent_syn = direction == kToServer && has_sent_flag(flow, direction, kSyn);
    const bool is_foreign = is_refusal(packet) && !has_sent_syn &&
                            (tcp.is_started == 0 || get_deviation(flow, direction, 0) > 0) &&
                            is_out_of_range(flow, get_opposite(direction), packet.acknowledgment_number);
    return is_foreign ? kCandidate : kCurrentConnection;
  }
  const bool has_other_start = tcp.is_started != 0 && tcp.base_sequence != get_data_sequence(packet);
  if (flow.is_closed() &&
      (flags == kSyn ? !is_acknowledged_syn(flow, direction, packet)
                     : (has_other_start || tcp.is_started == 0) && !answers_own_syn(flow, direction, packet))) {
    return kNewConnection;
  }
  return has_other_start || contradicts_handshake(flow, direction, packet) ? kCandidate : kCurrentConnection;
}

CandidateVerdict judge_candidate(const Flow& flow, const CandidateSegment& candidate, Direction direction,
                                 const DecodedPacket& packet, int64_t time_ns) {
  using enum CandidateVerdict;
  const DecodedPacket held = candidate.decode_segment();
  const Direction held_direction = flow.get_direction(candidate.source_index);
  const bool is_reply = direction != held_direction;
  const bool is_current = classify_segment(flow, direction, packet) == SegmentClass::kCurrentConnection;
  if (is_reply && !is_current && (packet.tcp_flags & (kSyn | kAck)) == kSyn &&
      ((held.tcp_flags & (kSyn | kAck)) == (kSyn | kAck) || is_refusal(held)) &&
      held.acknowledgment_number == get_data_sequence(packet)) {
    return kConfirmed;
  }
  // The old connection's close can lag behind the first copy of the next SYN.
  if (!is_reply && flow.is_closed() && (packet.tcp_flags & (kSyn | kAck)) == kSyn &&
      (held.tcp_flags & (kSyn | kAck)) == kSyn && packet.sequence_number == held.sequence_number) {
    return kConfirmed;
  }
  const bool is_syn = (held.tcp_flags & kSyn) != 0;
  // The client resets what a host with an earlier connection has answered to its SYN (RFC 9293, section 3.5.1).
  if (is_reply && (packet.tcp_flags & kRst) != 0 && (held.tcp_flags & kAck) != 0 && !flow.has_packets(held_direction) &&
      packet.sequence_number == held.acknowledgment_number) {
    return kRejected;
  }
  // Stray segments come in runs, so their sender confirms them only if the flow expects none of its own.
  const bool is_direction_idle =
      has_ended_direction(flow) || has_only_handshake(flow) || !flow.has_packets(held_direction);
  if (!is_reply && !is_syn && is_direction_idle && continues_segment(held, packet) &&
      (get_end_sequence(packet) != held.sequence_number || (packet.tcp_flags & kRst) != 0)) {
    return kConfirmed;
  }
  if (is_reply ? (packet.tcp_flags & kAck) == 0 : (packet.tcp_flags & kSyn) != 0) {
    return kUndecided;
  }
  const uint32_t number = is_reply ? packet.acknowledgment_number : packet.sequence_number;
  const int64_t distance = static_cast<int32_t>(number - get_data_sequence(held));
  // A client that continues after its own SYN has taken the SYN-ACK, whatever that acknowledges.
  if (is_reply && std::abs(distance) <= 1 && (held.tcp_flags & kAck) != 0 &&
      contradicts_handshake(flow, held_direction, held) &&
      get_deviation(flow, direction, packet.sequence_number) <= 1) {
    return kRejected;
  }
  const int64_t deviation = get_deviation(flow, held_direction, number);
  if ((is_syn || (is_reply && !is_current)) && distance >= (is_reply ? 0 : -1) &&
      std::cmp_less_equal(distance, held.payload.get_size()) && (deviation > 0 || !is_current)) {
    return kConfirmed;
  }
  // The capture may lack the first segments after the SYN.
  const bool precedes_handshake = is_reply && (held.tcp_flags & kAck) != 0 &&
                                  precedes_acknowledged_syn(held.acknowledgment_number, packet.sequence_number);
  if (is_syn && !precedes_handshake && distance >= 0 && distance < std::min(deviation, kUnscaledWindowBytes)) {
    return kConfirmed;
  }
  if (deviation <= kMaxSequenceDistance) {
    const bool may_lag = is_reply &&
                         (may_start_connection(flow, candidate) || (!is_syn && has_ended_direction(flow))) &&
                         std::abs(time_ns - candidate.time_ns) < kMaxDirectionLagNs;
    return is_current && (packet.tcp_flags & kSyn) == 0 && !may_lag ? kRejected : kUndecided;
  }
  return std::abs(distance) <= kMaxSequenceDistance && (is_syn || (is_reply && !is_current)) ? kConfirmed : kUndecided;
}

bool may_start_connection(const Flow& flow, const CandidateSegment& candidate) {
  const DecodedPacket packet = candidate.decode_segment();
  if ((packet.tcp_flags & kSyn) != 0) {
    return !answers_own_syn(flow, flow.get_direction(candidate.source_index), packet);
  }
  return is_refusal(packet) || (packet.payload.get_size() > 0 && has_ended_direction(flow));
}

bool starts_last_connection(const Flow& flow, const CandidateSegment& candidate) {
  return may_start_connection(flow, candidate) &&
         (has_ended_direction(flow) || flow.counters.last_offset < candidate.origin.last_offset ||
          is_refusal(candidate.decode_segment()));
}

bool is_failed_attempt(const Flow& flow, const CandidateSegment& candidate) {
  const DecodedPacket packet = candidate.decode_segment();
  return flow.get_direction(candidate.source_index) == kToServer ? (packet.tcp_flags & (kSyn | kAck)) == kSyn
                                                                 : is_refusal(packet);
}

bool continues_segment(const DecodedPacket& previous, const DecodedPacket& packet) {
  if ((packet.tcp_flags & kSyn) != 0) {
    return (previous.tcp_flags & kSyn) != 0 && previous.sequence_number == packet.sequence_number;
  }
  return (previous.tcp_flags & kRst) == 0 && packet.sequence_number == get_end_sequence(previous);
}

bool starts_missing_direction(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  const Direction opposite = get_opposite(direction);
  if (flow.has_packets(direction) || classify_segment(flow, direction, packet) != SegmentClass::kCurrentConnection) {
    return false;
  }
  if ((packet.tcp_flags & kSyn) != 0) {
    return (packet.tcp_flags & kAck) != 0 ? answers_own_syn(flow, direction, packet)
                                          : is_acknowledged_syn(flow, direction, packet);
  }
  return (packet.tcp_flags & kAck) != 0 && flow.tcp[opposite].is_started != 0 &&
         !is_out_of_range(flow, opposite, packet.acknowledgment_number);
}

EarlyVerdict judge_beside_early_segments(const Flow& flow, uint8_t source_index, const DecodedPacket& packet) {
  using enum EarlyVerdict;
  const std::vector<CandidateSegment>& segments = flow.extension->early_segments;
  const Direction direction = flow.get_direction(source_index);
  const auto first = std::ranges::find(segments, source_index ^ 1, &CandidateSegment::source_index);
  const bool is_next = first != segments.end() && answers_next_connection(flow, *first, packet);
  const bool has_own_segments =
      std::ranges::find(segments, source_index, &CandidateSegment::source_index) != segments.end();
  const bool may_be_current =
      !is_next && (has_own_segments ? starts_missing_direction(flow, direction, packet)
                                    : classify_segment(flow, direction, packet) == SegmentClass::kCurrentConnection);
  const bool has_acknowledgment = (packet.tcp_flags & kAck) != 0;
  if (may_be_current &&
      !(has_acknowledgment && is_out_of_range(flow, get_opposite(direction), packet.acknowledgment_number))) {
    return kOfCurrentConnection;
  }
  // The capture may lack the segments that it acknowledges.
  if (is_next && !has_own_segments && (packet.tcp_flags & (kSyn | kRst)) == 0 &&
      packet.acknowledgment_number - get_data_sequence(first->decode_segment()) <= kMaxSequenceDistance) {
    return kOfWaitingConnection;
  }
  if (std::any_of(first, segments.end(), [&](const CandidateSegment& segment) {
        return segment.source_index != source_index && are_of_one_connection(segment.decode_segment(), packet);
      })) {
    return kOfWaitingConnection;
  }
  return may_be_current ? kOfCurrentConnection : kOfOtherConnection;
}

/// A SYN fixes the start. Without a SYN, the start is the first segment's, unless that segment was reordered, was a
/// keep-alive, which is one byte early, or belonged to another connection.
bool choose_start(Flow& flow, Direction direction, const DecodedPacket& packet) {
  TcpDirection& tcp = flow.tcp[direction];
  const size_t size = packet.payload.get_size();
  const bool has_seen_syn = (flow.counters.directions[direction].tcp_flags & kSyn) != 0;
  int64_t distance = get_distance(flow, direction, get_data_sequence(packet));
  const bool is_far = std::abs(distance) > kMaxSequenceDistance;
  // Until a direction starts, its position is the peer's, which can be ahead or behind in the capture. A keep-alive's
  // byte can have any value, but one that is not 0 looks like data unless the sender itself has been past it.
  const bool is_one_byte_early = has_position(flow, direction) && distance == -1;
  const bool may_be_data =
      tcp.is_started != 0 ? tcp.may_be_padded == 0 : has_position(flow, direction) && distance == 0;
  const bool may_be_keep_alive = !has_seen_syn && (packet.tcp_flags & (kFin | kPsh)) == 0;
  if (may_be_keep_alive && size == 1 && tcp.is_started == 0 && !may_be_data) {
    flow.counters.directions[direction].has_inferred_first_byte = 1;
  }
  const bool has_no_data =
      may_be_keep_alive && (packet.may_have_padding_only() ? is_one_byte_early || (size == 1 && !may_be_data)
                                                           : size == 1 && is_one_byte_early && tcp.is_started != 0);
  const uint32_t skipped_bytes = has_no_data && (is_one_byte_early || size == 1) ? 1 : 0;
  distance += skipped_bytes;
  // The first segment may have been a keep-alive, or zeros that were no padding.
  const int64_t max_distance = tcp.may_be_padded != 0 ? DecodedPacket::kMaxPaddingBytes : 1;
  const bool is_better_start =
      is_far ? tcp.is_confirmed == 0 : distance <= max_distance && (size > 0 || (distance > 0 && tcp.has_fin == 0));
  if (tcp.is_started != 0 && (has_seen_syn || !is_better_start)) {
    return !has_no_data;
  }
  if (flow.extension && flow.tcp[get_opposite(direction)].is_started != 0) {
    flow.extension->syn_acknowledgment_number.reset();
  }
  if (tcp.is_started == 0 || is_far) {
    tcp.is_confirmed = !is_far && has_position(flow, direction) ? 1 : 0;
    tcp.has_fin = 0;
    tcp.acknowledged = tcp.sent = {};
  }
  tcp.shift_claims(distance);
  tcp.is_started = 1;
  tcp.base_sequence = get_data_sequence(packet) + skipped_bytes;
  return !has_no_data;
}

void record_reset(Flow& flow, Direction direction, const DecodedPacket& packet) {
  const TcpDirection& tcp = flow.tcp[direction];
  // A RST that answers a segment has that segment's acknowledgment number, which can be a window behind.
  const int64_t distance = get_unwrapped_distance(flow, direction, packet.sequence_number);
  const int64_t lead_bytes = std::max<int64_t>(tcp.sent.lead_bytes, tcp.acknowledged.lead_bytes);
  const bool is_in_window = distance >= -kMaxSequenceDistance && distance <= lead_bytes + kUnscaledWindowBytes;
  // A connecting client resets the segments of an earlier connection on its ports (RFC 9293, section 3.5.1).
  const bool may_be_connecting = direction == kToServer && flow.tcp[kToClient].is_started == 0 &&
                                 (flow.counters.directions[direction].tcp_flags & (kSyn | kPsh | kFin)) == kSyn;
  if (may_be_connecting && tcp.is_started != 0 &&
      (!is_in_window || precedes_syn(flow, direction, packet.sequence_number))) {
    return;
  }
  if (TcpDirection& peer = flow.tcp[get_opposite(direction)]; peer.is_started == 0 && (packet.tcp_flags & kAck) != 0) {
    peer.base_sequence = packet.acknowledgment_number;
    if (tcp.is_started == 0 && is_refusal(packet)) {
      flow.ensure_extension().syn_acknowledgment_number = packet.acknowledgment_number;
    }
  }
  if (tcp.is_started == 0 || flow.tcp[get_opposite(direction)].is_started == 0 || is_in_window) {
    flow.is_reset = 1;
    flow.tcp[kToServer].has_data_after_reset = flow.tcp[kToClient].has_data_after_reset = 0;
  }
}

bool record_acknowledgment(Flow& flow, Direction sender, const DecodedPacket& packet) {
  const Direction direction = get_opposite(sender);
  TcpDirection& tcp = flow.tcp[direction];
  if (tcp.is_started == 0) [[unlikely]] {
    tcp.base_sequence = packet.acknowledgment_number;
    if ((packet.tcp_flags & kSyn) != 0) {
      flow.ensure_extension().syn_acknowledgment_number = packet.acknowledgment_number;
    }
    return true;
  }
  const int64_t distance = get_unwrapped_distance(flow, direction, packet.acknowledgment_number);
  const bool is_near = std::abs(distance) <= kMaxSequenceDistance;
  const bool has_data = packet.payload.get_size() > 0 && !packet.may_have_padding_only();
  const bool is_syn = (packet.tcp_flags & kSyn) != 0;
  // A host that still has an earlier connection answers a SYN with that one's numbers (RFC 9293, section 3.5.1).
  if ((flow.counters.directions[direction].tcp_flags & (kSyn | kPsh | kAck)) == kSyn && tcp.is_confirmed == 0 &&
      tcp.sent.lead_bytes == 0 && distance != 0 && packet.acknowledgment_number != tcp.base_sequence) [[unlikely]] {
    return is_syn || (is_near && has_data);
  }
  tcp.is_confirmed |= is_near ? 1 : 0;
  if (distance > 0 || tcp.acknowledged.lead_bytes > 0) [[unlikely]] {
    const bool is_newest =
        has_data && get_distance(flow, sender, packet.sequence_number) == flow.tcp[sender].sent.lead_bytes;
    tcp.acknowledged.record_position(distance,
                                     is_syn      ? Evidence::kWeak
                                     : is_newest ? Evidence::kConclusive
                                                 : Evidence::kStrong,
                                     tcp.sent);
  }
  if (tcp.has_data_after_reset != 0 && distance >= 0 && is_near) [[unlikely]] {  // Both endpoints ignored the RST.
    flow.is_reset = 0;
  }
  return true;
}

void record_sent_position(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t data_bytes) {
  TcpDirection& tcp = flow.tcp[direction];
  const bool is_fin = (packet.tcp_flags & kFin) != 0;
  const int64_t end =
      get_unwrapped_distance(flow, direction, get_data_sequence(packet)) + data_bytes + (is_fin ? 1 : 0);
  if (flow.is_reset != 0 && data_bytes > 0 && end > 0) {
    tcp.has_data_after_reset = 1;
  }
  const uint32_t lead_bytes = tcp.sent.lead_bytes;
  const bool has_fin_position = tcp.is_finished() && lead_bytes > 0;
  if ((has_fin_position &&
       (tcp.acknowledged.lead_bytes == lead_bytes || end > lead_bytes + (is_fin ? kMaxSequenceDistance : 0))) ||
      (is_fin && end < -kUnscaledWindowBytes)) {
    return;
  }
  // The retransmission for a hole can be a whole window behind the claim, and does not dispute it.
  if (data_bytes > 0 && !is_fin && end + kMaxSequenceDistance < lead_bytes && tcp.sent.is_doubtful == 0 &&
      precedes_buffered_segment(flow, direction, end)) [[unlikely]] {
    return;
  }
  const bool may_be_repeated = data_bytes > 0 || (packet.tcp_flags & kSyn) != 0;
  tcp.sent.record_position(end,
                           is_fin            ? Evidence::kConclusive
                           : may_be_repeated ? Evidence::kWeak
                                             : Evidence::kStrong,
                           tcp.acknowledged);
  if (is_fin || tcp.sent.lead_bytes != lead_bytes) {
    tcp.has_fin = is_fin ? 1 : 0;
  }
}

}  // namespace eagerpipe
