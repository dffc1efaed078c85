#include "stages/reassembly/parallel_connection.h"

#include <algorithm>

#include "stages/reassembly/tcp_connection.h"
#include "stages/reassembly/tcp_reassembler.h"

namespace eagerpipe {
namespace {

enum class Membership : uint8_t { kNeither, kCurrent, kParallel };

/// `packet` is the decoded `segment`.
Membership find_membership(const Flow& flow, const CandidateSegment& segment, const DecodedPacket& packet) {
  const uint64_t current_distance =
      TcpReassembler::get_sequence_distance(flow, flow.get_direction(segment.source_index), packet);
  const uint64_t held_distance = get_held_distance(flow, segment.source_index, packet);
  // If the two connections' numbers are near each other, as on reused ports, only an exact match decides.
  const CandidateSegment& first = flow.extension->held_segments.front();
  const uint64_t max_distance = has_distant_number(flow, flow.get_direction(first.source_index), first.decode_segment())
                                    ? kMaxSequenceDistance
                                    : 0;
  const bool is_current = current_distance <= max_distance;
  return is_current == (held_distance <= max_distance) ? Membership::kNeither
         : is_current                                  ? Membership::kCurrent
                                                       : Membership::kParallel;
}

bool have_equal_contents(const DecodedPacket& left, const DecodedPacket& right) {
  return left.tcp_flags == right.tcp_flags && left.payload.get_size() == right.payload.get_size() &&
         std::ranges::equal(left.payload.get_captured(), right.payload.get_captured());
}

bool is_during_flow(const Flow& flow, int64_t time_ns) {
  return time_ns >= flow.counters.start_ns && time_ns < flow.counters.end_ns;
}

}  // namespace

bool may_start_parallel_connection(const Flow& flow, Direction direction, const DecodedPacket& packet,
                                   int64_t time_ns) {
  const bool is_other_syn = (packet.tcp_flags & kSyn) != 0 && flow.tcp[direction].is_started != 0 &&
                            flow.tcp[direction].base_sequence != get_data_sequence(packet);
  return (is_other_syn || has_distant_number(flow, direction, packet)) && (packet.tcp_flags & kRst) == 0 &&
         !flow.has_waiting_segments() &&
         (is_during_flow(flow, time_ns) ||
          (!flow.is_closed() && std::abs(time_ns - flow.counters.end_ns) < kMaxCopyDelayNs));
}

uint64_t get_held_distance(const Flow& flow, uint8_t source_index, const DecodedPacket& packet) {
  const CandidateSegment& first = flow.extension->held_segments.front();
  const DecodedPacket held = first.decode_segment();
  const auto get_numbers = [](const DecodedPacket& segment) {
    return std::array<std::optional<uint32_t>, 2>{
        get_data_sequence(segment),
        (segment.tcp_flags & kAck) != 0 ? std::optional(segment.acknowledgment_number) : std::nullopt};
  };
  const auto held_numbers = get_numbers(held);
  const auto numbers = get_numbers(packet);
  std::optional<uint64_t> distance;
  for (const size_t index : {0, 1}) {
    if (const auto held_number = held_numbers[index ^ source_index ^ first.source_index];
        held_number && numbers[index]) {
      const int64_t difference = static_cast<int32_t>(*numbers[index] - *held_number);
      distance = std::max<uint64_t>(distance.value_or(0), std::abs(difference));
    }
  }
  return distance.value_or(UINT32_MAX);
}

bool has_parallel_connection(const Flow& flow) {
  const CandidateSegment& last = flow.extension->held_segments.back();
  const DecodedPacket last_packet = last.decode_segment();
  const Membership last_membership = find_membership(flow, last, last_packet);
  if (last_membership == Membership::kNeither) {
    return false;
  }
  // A capture of several interfaces has their packets in batches, so only the timestamps show the overlap.
  const bool is_last_overlapping = last_membership == Membership::kParallel && is_during_flow(flow, last.time_ns);
  bool has_parallel_peer = false;
  bool has_copy = false;
  // Counts the runs of equal membership in the direction of `last`. Reused ports give at most one of each connection.
  size_t run_count = 0;
  Membership run_membership = Membership::kNeither;
  for (const CandidateSegment& segment : flow.extension->held_segments) {
    const DecodedPacket packet = segment.decode_segment();
    const Membership membership = find_membership(flow, segment, packet);
    if (segment.source_index != last.source_index) {
      if (membership == Membership::kParallel && is_last_overlapping && is_during_flow(flow, segment.time_ns)) {
        return true;
      }
      has_parallel_peer |= membership == Membership::kParallel;
    } else if (membership != Membership::kNeither) {
      run_count += std::exchange(run_membership, membership) != membership ? 1 : 0;
      has_copy |= membership != last_membership && have_equal_contents(packet, last_packet);
    }
  }
  return has_copy && (run_count >= 3 || (last_membership == Membership::kCurrent && has_parallel_peer));
}

uint32_t get_original_sequence_number(const Flow& flow, Direction direction) {
  if (flow.extension && flow.extension->original_sequence_number) {
    return *flow.extension->original_sequence_number;
  }
  const Direction syn_direction = (flow.counters.directions[kToServer].tcp_flags & kSyn) != 0 ? kToServer : kToClient;
  return flow.is_midstream != 0 ? flow.tcp[direction].base_sequence : flow.tcp[syn_direction].base_sequence - 1;
}

}  // namespace eagerpipe
