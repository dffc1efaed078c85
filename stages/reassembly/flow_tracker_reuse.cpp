// The methods with which FlowTracker tells consecutive connections with the same endpoints apart.
#include <algorithm>
#include <functional>

#include "stages/reassembly/flow_tracker.h"

namespace eagerpipe {
namespace {

/// With so many segments that contradict a connection and none that continues it, it has ended.
constexpr size_t kMaxCandidateCount = 16;
/// Bounds the time for each early segment.
constexpr size_t kMaxEarlySegmentCount = 1024;

/// Removes the segments for which `is_taken(segment)` from `segments`, and returns them.
template <class Predicate>
std::vector<CandidateSegment> take_segments_if(std::vector<CandidateSegment>& segments, Predicate is_taken) {
  const auto taken = std::ranges::stable_partition(segments, std::not_fn(is_taken));
  std::vector<CandidateSegment> result(std::move_iterator(taken.begin()), std::move_iterator(taken.end()));
  segments.erase(taken.begin(), taken.end());
  return result;
}

}  // namespace

template <class Predicate>
void FlowTracker::resolve_candidates(Flow& flow, Predicate is_accepted) {
  const std::vector<CandidateSegment> candidates = std::exchange(flow.ensure_extension().candidates, {});
  // The predicate sees the flow as the candidates found it.
  std::vector<bool> verdicts;
  std::ranges::transform(candidates, std::back_inserter(verdicts), is_accepted);
  bool has_next_connection = false;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const CandidateSegment& candidate = candidates[index];
    const DecodedPacket packet = candidate.decode_segment();
    if (has_next_connection) {
      add_disputed_segment(flow, candidate.source_index, packet, candidate.origin, candidate.time_ns);
      continue;
    }
    const Direction direction = flow.get_direction(candidate.source_index);
    if (classify_segment(flow, direction, packet) != SegmentClass::kCurrentConnection) {
      if (!verdicts[index]) {
        count_packet(flow, direction, packet, candidate.origin, candidate.time_ns);
        tcp_.count_stray_segment(packet);
        continue;
      }
      // A server may answer a repeated SYN with a new number.
      if (answers_own_syn(flow, direction, packet) && !flow.has_received_data(direction) && !flow.is_closed()) {
        flow.tcp[direction].is_started = 0;
      } else {
        flow.ensure_extension().early_segments.push_back(candidate);
        has_next_connection = true;
        continue;
      }
    }
    track_packet(flow, candidate.source_index, packet, candidate.origin, candidate.time_ns);
  }
}

void FlowTracker::add_disputed_segment(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                                       const PacketOrigin& origin, int64_t time_ns) {
  if (add_beside_early_segments(flow, source_index, packet, origin, time_ns)) {
    return;
  }
  if (flow.has_candidates() && starts_missing_direction(flow, flow.get_direction(source_index), packet)) {
    const auto is_earlier = [&](const CandidateSegment& candidate) {
      return candidate.source_index == source_index && is_failed_attempt(flow, candidate);
    };
    resolve_earlier_segments(flow, take_segments_if(flow.extension->candidates, is_earlier), packet);
  }
  const auto get_verdict = [&](const CandidateSegment& candidate) {
    return judge_candidate(flow, candidate, flow.get_direction(source_index), packet, time_ns);
  };
  CandidateVerdict verdict = CandidateVerdict::kUndecided;
  for (const CandidateSegment& candidate : flow.ensure_extension().candidates) {
    verdict = std::max(verdict, get_verdict(candidate));
  }
  if (verdict == CandidateVerdict::kRejected) {
    // The other direction may be a connection ahead.
    std::vector<CandidateSegment> undecided =
        take_segments_if(flow.extension->candidates, [&](const CandidateSegment& candidate) {
          return candidate.source_index != source_index && get_verdict(candidate) == CandidateVerdict::kUndecided;
        });
    resolve_candidates(flow, [](const CandidateSegment&) { return false; });
    flow.extension->candidates = std::move(undecided);
  } else if (verdict == CandidateVerdict::kConfirmed) {
    resolve_candidates(flow, [&](const CandidateSegment& candidate) {
      return get_verdict(candidate) == CandidateVerdict::kConfirmed || may_start_connection(flow, candidate);
    });
    if (flow.has_waiting_segments()) {
      return add_disputed_segment(flow, source_index, packet, origin, time_ns);
    }
  }
  const SegmentClass segment_class = classify_segment(flow, flow.get_direction(source_index), packet);
  if (segment_class != SegmentClass::kCurrentConnection) {
    flow.last_packet_clock_ns = context_.get_clock_ns();
  }
  if (segment_class == SegmentClass::kCandidate) {
    flow.ensure_extension().candidates.push_back(CandidateSegment::copy_packet(packet, source_index, origin, time_ns));
    if (flow.extension->candidates.size() >= kMaxCandidateCount) {
      resolve_candidates(flow, [](const CandidateSegment&) { return true; });
    }
    return;
  }
  if (segment_class == SegmentClass::kNewConnection) {
    resolve_candidates(flow, [&](const CandidateSegment& candidate) { return may_start_connection(flow, candidate); });
    if (flow.has_waiting_segments()) {
      return add_disputed_segment(flow, source_index, packet, origin, time_ns);
    }
    flow.ensure_extension().early_segments.push_back(
        CandidateSegment::copy_packet(packet, source_index, origin, time_ns));
    return;
  }
  track_packet(flow, source_index, packet, origin, time_ns);
}

bool FlowTracker::add_beside_early_segments(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                                            const PacketOrigin& origin, int64_t time_ns) {
  const auto is_own = [&](const CandidateSegment& segment) { return segment.source_index == source_index; };
  while (flow.has_early_segments()) {
    std::vector<CandidateSegment>& segments = flow.extension->early_segments;
    if (std::abs(time_ns - segments.front().time_ns) >= kMaxDirectionLagNs ||
        segments.size() >= kMaxEarlySegmentCount ||
        flow.get_extension_bytes() > context_.get_settings().get_max_held_bytes()) {
      release_early_segments(flow);
      continue;
    }
    switch (judge_beside_early_segments(flow, source_index, packet)) {
      case EarlyVerdict::kOfWaitingConnection:
        release_early_segments(flow, source_index ^ 1);
        continue;
      case EarlyVerdict::kOfCurrentConnection:
        resolve_earlier_segments(flow, take_segments_if(segments, is_own), packet);
        track_packet(flow, source_index, packet, origin, time_ns);
        return true;
      case EarlyVerdict::kOfOtherConnection:
        flow.last_packet_clock_ns = context_.get_clock_ns();
        segments.push_back(CandidateSegment::copy_packet(packet, source_index, origin, time_ns));
        return true;
    }
  }
  return false;
}

void FlowTracker::release_early_segments(Flow& flow, std::optional<uint8_t> source_index) {
  std::vector<CandidateSegment> segments = std::exchange(flow.extension->early_segments, {});
  const auto first = std::ranges::find(segments, source_index.value_or(segments.front().source_index),
                                       &CandidateSegment::source_index);
  const uint8_t released_index = first->source_index;
  const uint64_t last_packet_clock_ns = flow.last_packet_clock_ns;
  resolve_candidates(flow, [](const CandidateSegment&) { return false; });
  restart_flow(flow, released_index, first->decode_segment(), first->time_ns);
  track_packet(flow, released_index, first->decode_segment(), first->origin, first->time_ns);
  // The other direction's segments go on waiting, before `kept_end`.
  auto kept_end = first;
  auto next = first + 1;
  for (; next != segments.end() && !flow.has_early_segments(); ++next) {
    if (next->source_index == released_index) {
      add_disputed_segment(flow, released_index, next->decode_segment(), next->origin, next->time_ns);
    } else {
      *kept_end++ = std::move(*next);
    }
  }
  if (kept_end != segments.begin()) {
    resolve_candidates(flow, [&](const CandidateSegment& candidate) { return may_start_connection(flow, candidate); });
  }
  // These, and those from `next` on, belong to yet other connections. They are among the replayed ones, so they fit.
  std::vector<CandidateSegment>& waiting = flow.ensure_extension().early_segments;
  segments.erase(std::ranges::move(waiting, kept_end).out, next);
  waiting = std::move(segments);
  flow.last_packet_clock_ns = flow.last_update_clock_ns = last_packet_clock_ns;
}

void FlowTracker::resolve_earlier_segments(Flow& flow, const std::vector<CandidateSegment>& segments,
                                           const DecodedPacket& packet) {
  auto own_start = segments.end();
  while (own_start != segments.begin() &&
         continues_segment(own_start[-1].decode_segment(),
                           own_start == segments.end() ? packet : own_start->decode_segment())) {
    --own_start;
  }
  if (own_start != segments.begin()) {
    const CandidateSegment& first = segments.front();
    // No flow has this index, even while one is outside the heap.
    const auto index = static_cast<uint32_t>(timers_.size() + free_indexes_.size() + 1);
    Flow earlier{
        {.key = {flow.key.addresses, flow.key.transport, get_key_network(first.decode_segment())}, .index = index}};
    start_flow(earlier, first.source_index, first.decode_segment(), first.time_ns,
               first.decode_segment().sequence_number);
    for (const CandidateSegment& segment : std::span(segments.begin(), own_start)) {
      add_disputed_segment(earlier, segment.source_index, segment.decode_segment(), segment.origin, segment.time_ns);
    }
    resolve_waiting_segments(earlier);
    emit_flow_end(earlier, FlowEndReason::kTcpReuse);
  }
  for (const CandidateSegment& segment : std::span(own_start, segments.end())) {
    track_packet(flow, segment.source_index, segment.decode_segment(), segment.origin, segment.time_ns);
  }
}

void FlowTracker::resolve_waiting_segments(Flow& flow) {
  const uint64_t last_packet_clock_ns = flow.last_packet_clock_ns;
  while (flow.has_waiting_segments()) {
    if (flow.has_early_segments()) {
      release_early_segments(flow);
    } else {
      resolve_candidates(flow,
                         [&](const CandidateSegment& candidate) { return starts_last_connection(flow, candidate); });
    }
    flow.last_packet_clock_ns = last_packet_clock_ns;
  }
}

void FlowTracker::limit_early_segments() {
  const ReassemblySettings& settings = context_.get_settings();
  while (!waiting_flows_.empty()) {
    const auto [key, flow] = *waiting_flows_.begin();
    const bool has_waited = std::abs(context_.get_time_ns() - key.first) >= kCaptureReorderingNs;
    // The next flow must evict none.
    const bool is_full = get_flow_bytes() + kFlowStateBytes > settings.max_flow_bytes;
    if (!is_full && !(has_waited && extension_bytes_ >= settings.get_max_extension_bytes())) {
      return;
    }
    change_flow(*flow, [this, waiting_flow = flow] { release_early_segments(*waiting_flow); });
  }
}

void FlowTracker::restart_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns) {
  emit_flow_end(flow, FlowEndReason::kTcpReuse);
  const FlowKey key{flow.key.addresses, flow.key.transport, get_key_network(packet)};
  flow = Flow{{.key = key, .index = flow.index, .is_outside_group = flow.is_outside_group}, flow.next_in_group};
  start_flow(flow, source_index, packet, time_ns, packet.sequence_number);
}

}  // namespace eagerpipe
