// The methods with which FlowTracker holds segments until they show whether a connection has a translated copy.
#include "stages/reassembly/flow_tracker.h"
#include "stages/reassembly/parallel_connection.h"

namespace eagerpipe {
namespace {

/// Above twice the segments that a fast sender has within a firewall.
constexpr size_t kMaxHeldSegmentCount = 256;

}  // namespace

bool FlowTracker::hold_segment(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                               const PacketOrigin& origin, int64_t time_ns) {
  if (flow.has_held_segments()) {
    const std::vector<CandidateSegment>& segments = flow.extension->held_segments;
    if (std::abs(time_ns - segments.front().time_ns) >= kMaxHoldNs || segments.size() >= kMaxHeldSegmentCount ||
        !can_hold_segments(flow)) {
      release_held_segments(flow);
    }
  }
  if (!flow.has_held_segments() &&
      !(may_start_parallel_connection(flow, flow.get_direction(source_index), packet, time_ns) &&
        can_hold_segments(flow))) {
    return false;
  }
  change_flow(flow, [&] {
    flow.last_packet_clock_ns = context_.get_clock_ns();
    flow.ensure_extension().held_segments.push_back(
        CandidateSegment::copy_packet(packet, source_index, origin, time_ns));
  });
  if (has_parallel_connection(flow)) {
    start_parallel_flow(flow);
  }
  return true;
}

bool FlowTracker::can_hold_segments(const Flow& flow) const {
  const ReassemblySettings& settings = context_.get_settings();
  return flow.get_extension_bytes() <= settings.get_max_held_bytes() &&
         extension_bytes_ < settings.get_max_extension_bytes();
}

void FlowTracker::release_held_segments(Flow& flow) {
  change_flow(flow, [&] {
    const uint64_t last_packet_clock_ns = flow.last_packet_clock_ns;
    for (const CandidateSegment& segment : std::exchange(flow.extension->held_segments, {})) {
      add_to_flow(flow, segment.source_index, segment.decode_segment(), segment.origin, segment.time_ns);
    }
    flow.last_packet_clock_ns = last_packet_clock_ns;
    flow.last_update_clock_ns = std::min(flow.last_update_clock_ns, last_packet_clock_ns);
  });
}

void FlowTracker::start_parallel_flow(Flow& flow) {
  std::vector<CandidateSegment> segments;
  change_flow(flow, [&] { segments = std::exchange(flow.extension->held_segments, {}); });
  flow.has_parallel_flow = 1;
  const CandidateSegment& first = segments.front();
  const DecodedPacket packet = first.decode_segment();
  // Decode reports the events of flows with equal first numbers once.
  const uint32_t first_sequence_number =
      std::abs(first.time_ns - flow.counters.start_ns) < kMaxCopyDelayNs
          ? get_original_sequence_number(flow, flow.get_direction(first.source_index))
          : packet.sequence_number;
  // If only the server's numbers are translated, `flow` has both copies of the SYN.
  const bool shares_syn = (flow.counters.directions[kToServer].tcp_flags & kSyn) != 0 &&
                          answers_own_syn(flow, flow.get_direction(first.source_index), packet);
  const uint32_t client_base_sequence = flow.tcp[kToServer].base_sequence;
  // This can evict `flow`.
  Flow& parallel = create_flow({flow.key.addresses, flow.key.transport, get_key_network(packet)}, first.source_index,
                               packet, first.time_ns, first_sequence_number);
  parallel.has_parallel_flow = 1;
  change_flow(parallel, [&] {
    parallel.ensure_extension().original_sequence_number = first_sequence_number;
    if (shares_syn) {
      parallel.tcp[kToServer] = {.base_sequence = client_base_sequence, .is_started = 1};
      parallel.counters.directions[kToServer].tcp_flags = kSyn;
    }
    track_packet(parallel, first.source_index, packet, first.origin, first.time_ns);
  });
  for (const CandidateSegment& segment : std::span(segments).subspan(1)) {
    track_without_wait(segment.decode_segment(), segment.origin, segment.time_ns);
  }
}

}  // namespace eagerpipe
