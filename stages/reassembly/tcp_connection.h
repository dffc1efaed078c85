// Judges a segment's numbers and flags: which connection it belongs to, and how far that one has got.
#pragma once

#include "stages/reassembly/flow.h"

namespace eagerpipe {

/// A tap with several queues can record one direction later than the other, but not by this much.
inline constexpr int64_t kCaptureReorderingNs = kSecondNs;
/// If each direction comes from another tap, their clocks can differ by seconds. A closed flow waits as long.
inline constexpr int64_t kMaxDirectionLagNs = 30 * kSecondNs;

inline uint32_t get_data_sequence(const DecodedPacket& packet) {
  return packet.sequence_number + ((packet.tcp_flags & kSyn) != 0 ? 1 : 0);
}

/// How far `sequence_number` is after the direction's next byte, from -2^31 to 2^31.
inline int64_t get_distance(const Flow& flow, Direction direction, uint32_t sequence_number) {
  return static_cast<int32_t>(sequence_number - flow.tcp[direction].base_sequence -
                              static_cast<uint32_t>(flow.get_next_offset(direction)));
}

/// The quick test for the usual segment: it has no SYN, and both numbers are near the directions' next bytes.
inline bool is_ordinary_segment(const Flow& flow, Direction direction, const DecodedPacket& packet) {
  return (packet.tcp_flags & kSyn) == 0 &&
         std::abs(get_distance(flow, direction, packet.sequence_number)) <= kMaxSequenceDistance &&
         std::abs(get_distance(flow, get_opposite(direction), packet.acknowledgment_number)) <= kMaxSequenceDistance;
}

/// Like get_distance, but a number that is too far behind for a retransmission has wrapped, and is ahead.
int64_t get_unwrapped_distance(const Flow& flow, Direction direction, uint32_t sequence_number);

/// Whether a number of `packet` is over kMaxSequenceDistance from every position that its direction is known to have.
bool has_distant_number(const Flow& flow, Direction direction, const DecodedPacket& packet);

enum class SegmentClass : uint8_t {
  kCurrentConnection,
  /// It contradicts the flow's numbers, and only later packets show whether an endpoint accepts it.
  kCandidate,
  kNewConnection,
};

SegmentClass classify_segment(const Flow& flow, Direction direction, const DecodedPacket& packet);

/// Whether `packet` is the SYN of `flow` again, with a time within the flow's. A capture of several interfaces has
/// their packets in batches, so that copy can follow the close.
bool is_earlier_copy_of_syn(const Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns);

/// Whether `packet` is a SYN-ACK for the SYN of `flow`.
bool answers_own_syn(const Flow& flow, Direction direction, const DecodedPacket& packet);

enum class CandidateVerdict : uint8_t { kUndecided, kRejected, kConfirmed };

/// What `packet`, of `direction`, shows about an earlier candidate.
CandidateVerdict judge_candidate(const Flow& flow, const CandidateSegment& candidate, Direction direction,
                                 const DecodedPacket& packet, int64_t time_ns);

/// Whether `candidate` is a connection of its own, unless that of `flow` continues.
bool may_start_connection(const Flow& flow, const CandidateSegment& candidate);

/// The same for a flow that ends.
bool starts_last_connection(const Flow& flow, const CandidateSegment& candidate);

/// Whether `candidate` is the client's SYN or the server's refusal, which need no further segment to be a connection.
bool is_failed_attempt(const Flow& flow, const CandidateSegment& candidate);

/// Whether `packet` directly follows `previous`, of the same direction, or repeats its SYN.
bool continues_segment(const DecodedPacket& previous, const DecodedPacket& packet);

/// Whether `packet` is the first of its direction in `flow`, and fits the numbers of the other direction.
bool starts_missing_direction(const Flow& flow, Direction direction, const DecodedPacket& packet);

enum class EarlyVerdict : uint8_t {
  kOfCurrentConnection,
  /// The other direction's early segments have reached its connection.
  kOfWaitingConnection,
  /// The other direction has skipped its connection, or has yet to reach it.
  kOfOtherConnection,
};

/// `flow` has early segments, and its endpoint `source_index` has sent `packet`.
EarlyVerdict judge_beside_early_segments(const Flow& flow, uint8_t source_index, const DecodedPacket& packet);

/// Until the direction has data, sets the sequence number of its offset 0. Returns false for a keep-alive
/// before that.
bool choose_start(Flow& flow, Direction direction, const DecodedPacket& packet);

/// `packet` has the RST flag.
void record_reset(Flow& flow, Direction direction, const DecodedPacket& packet);

/// `packet` has the ACK flag. Returns false if its receiver discards it.
bool record_acknowledgment(Flow& flow, Direction sender, const DecodedPacket& packet);

/// `data_bytes` excludes possible padding.
void record_sent_position(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t data_bytes);

}  // namespace eagerpipe
