#include "stages/reassembly/flow_tracker.h"

#include <algorithm>
#include <functional>

#include <xxhash.h>

#include "stages/reassembly/flow_eviction.h"
#include "stages/reassembly/parallel_connection.h"
#include "stages/reassembly/server_ports.h"
#include "stages/reassembly/tcp_connection.h"

namespace eagerpipe {
namespace {

constexpr uint64_t kUpdateIntervalNs = 60 * kSecondNs;
/// With so many segments that contradict a connection and none that continues it, it has ended.
constexpr size_t kMaxCandidateCount = 16;
/// Bounds the time for each early segment.
constexpr size_t kMaxEarlySegmentCount = 1024;
/// Above twice the segments that a fast sender has within a firewall.
constexpr size_t kMaxHeldSegmentCount = 256;
/// Both copies of a SYN are retransmitted within this time.
constexpr int64_t kMaxHoldNs = 5 * kSecondNs;
/// A flood begins when the unanswered flows exceed the settings' rate by this many seconds of it.
constexpr uint64_t kFloodBurstSecondCount = 4;
/// After this much input without a packet of its own, a flow has probably left the L2 cache.
constexpr uint64_t kColdFlowInputBytes = 512U << 10;

/// Removes the segments for which `is_taken(segment)` from `segments`, and returns them.
template <class Predicate>
std::vector<CandidateSegment> take_segments_if(std::vector<CandidateSegment>& segments, Predicate is_taken) {
  const auto taken = std::ranges::stable_partition(segments, std::not_fn(is_taken));
  std::vector<CandidateSegment> result(std::move_iterator(taken.begin()), std::move_iterator(taken.end()));
  segments.erase(taken.begin(), taken.end());
  return result;
}

std::pair<int64_t, uint32_t> get_waiting_key(const Flow& flow) {
  return {flow.extension->early_segments.front().time_ns, flow.index};
}

/// Each of up to 64 lanes has its own range of the 51 bits.
uint64_t compute_first_flow_id(const StreamInfo& stream) {
  const Bytes identity = encode(stream);
  return XXH3_64bits(identity.data(), identity.size()) + (uint64_t{stream.lane_index} << 45);
}

}  // namespace

FlowTracker::FlowTracker(const StreamInfo& stream, StreamContext& context, const PacketObserver* observer)
    : context_(context), observer_(observer), tcp_(context), first_flow_id_(compute_first_flow_id(stream)) {}

template <class Change>
void FlowTracker::change_flow(Flow& flow, Change change) {
  const size_t own_bytes = flow.get_extension_bytes();
  tcp_.limit_unacknowledged_bytes(extension_bytes_, own_bytes);
  extension_bytes_ -= own_bytes;
  if (flow.has_early_segments()) [[unlikely]] {
    waiting_flows_.erase(get_waiting_key(flow));
  }
  flows_.change_flow(flow, change);
  if (flow.has_early_segments()) [[unlikely]] {
    waiting_flows_.emplace(get_waiting_key(flow), &flow);
  }
  if (const size_t size = flow.get_extension_bytes(); size > 0) {
    extension_bytes_ += size;
  } else {
    flow.extension.reset();
  }
}

void FlowTracker::add_packet(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
  // Its flow may have been reported as idle.
  if (context_.get_time_ns() - time_ns >= kCaptureReorderingNs && timeout_clock_ns_ > 0 &&
      time_ns < context_.convert_clock_to_time(timeout_clock_ns_)) [[unlikely]] {
    context_.count_anomaly(Anomaly::kLatePacket);
  }
  dispatch_packet(packet, origin, time_ns, true);
  limit_early_segments();
  while (get_flow_bytes() > context_.get_settings().get_max_flow_bytes()) [[unlikely]] {
    evict_flows();
  }
}

bool FlowTracker::detect_flood() {
  if (flood_ != nullptr) {
    return true;
  }
  const uint64_t rate = context_.get_settings().max_unanswered_flows_per_s;
  const auto second = static_cast<uint32_t>(context_.get_clock_ns() / kSecondNs);
  unanswered_count_ -=
      std::min<uint64_t>(unanswered_count_, rate * (second - std::exchange(unanswered_second_, second)));
  if (++unanswered_count_ > rate * kFloodBurstSecondCount) [[unlikely]] {
    unanswered_count_ = 0;
    flood_ = std::make_unique<FloodFilter>(context_);
  }
  return flood_ != nullptr;
}

void FlowTracker::track_without_wait(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
  dispatch_packet(packet, origin, time_ns, false);
}

void FlowTracker::expire_waiting_packets(bool is_final) {
  if (!flood_->expire_packets(std::bind_front(&FlowTracker::track_without_wait, this), is_final)) {
    flood_.reset();
  }
}

void FlowTracker::dispatch_packet(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns,
                                  bool may_wait) {
  const auto ports = get_key_ports(packet);
  const uint8_t source_index = get_source_index(packet, ports);
  const FlowKey key = make_flow_key(packet, ports, source_index);
  Flow* found = flows_.find(key, source_index, packet, time_ns);
  if (found == nullptr && may_wait && detect_flood()) [[unlikely]] {
    flood_->add_packet(key, packet, origin, time_ns, std::bind_front(&FlowTracker::track_without_wait, this));
    return;
  }
  if (found != nullptr && packet.protocol == kTcp &&
      (!is_ordinary_segment(*found, found->get_direction(source_index), packet) || found->has_held_segments()))
      [[unlikely]] {
    if (hold_segment(*found, source_index, packet, origin, time_ns)) {
      return;
    }
    // Restarting one of two parallel flows would leave the next connection's copy to chance.
    if (found->has_parallel_flow != 0 && (packet.tcp_flags & (kSyn | kAck)) == kSyn && found->is_closed() &&
        !is_earlier_copy_of_syn(*found, found->get_direction(source_index), packet, time_ns)) {
      found = nullptr;
    }
  }
  Flow& flow = found == nullptr ? create_flow(key, source_index, packet, time_ns, packet.sequence_number) : *found;
  const bool is_cold = found != nullptr && origin.last_offset - flow.counters.last_offset >= kColdFlowInputBytes;
  cold_packet_permille_ += (is_cold ? 31 : 0) - cold_packet_permille_ / 32;
  const auto& [client, server] = flow.counters.directions;
  const bool was_answered = is_answered(packet.protocol, client, server);
  change_flow(flow, [&] { add_to_flow(flow, source_index, packet, origin, time_ns); });
  if (!was_answered && unanswered_count_ > 0 && is_answered(packet.protocol, client, server)) {
    --unanswered_count_;
  }
  if (flow.last_packet_clock_ns - flow.last_update_clock_ns >= kUpdateIntervalNs && !flow.is_closed() &&
      !flow.has_waiting_segments()) [[unlikely]] {
    flow.last_update_clock_ns = flow.last_packet_clock_ns;
    context_.emit(FlowUpdateRecord{summarize(flow, FlowEndReason::kNone)}, flow.get_record_tail());
  }
}

void FlowTracker::add_to_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, const PacketOrigin& origin,
                              int64_t time_ns) {
  const Direction direction = flow.get_direction(source_index);
  if ((flow.has_waiting_segments() || classify_segment(flow, direction, packet) != SegmentClass::kCurrentConnection) &&
      !is_earlier_copy_of_syn(flow, direction, packet, time_ns)) [[unlikely]] {
    add_disputed_segment(flow, source_index, packet, origin, time_ns);
  } else {
    track_packet(flow, source_index, packet, origin, time_ns);
  }
}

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
  return flow.get_extension_bytes() <= settings.get_max_held_bytes() && extension_bytes_ < settings.max_state_bytes / 8;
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

const Flow* FlowTracker::find_open_connection(const DecodedPacket& packet, Direction& direction) const {
  const auto ports = get_key_ports(packet);
  const uint8_t source_index = get_source_index(packet, ports);
  const Flow* const flow =
      flows_.find(make_flow_key(packet, ports, source_index), source_index, packet, context_.get_time_ns());
  if (flow == nullptr || packet.protocol != kTcp || flow->is_closed()) {
    return nullptr;
  }
  direction = flow->get_direction(source_index);
  return get_distance(*flow, direction, packet.sequence_number) == 0 ? flow : nullptr;
}

bool FlowTracker::continues_connection(const DecodedPacket& packet) const {
  Direction direction{};
  return packet.payload.get_size() > 0 && find_open_connection(packet, direction) != nullptr;
}

bool FlowTracker::acknowledges_recent_data(const DecodedPacket& packet) const {
  Direction direction{};
  const Flow* const flow = find_open_connection(packet, direction);
  if (flow == nullptr || !flow->extension || (packet.tcp_flags & kAck) == 0 ||
      context_.get_clock_ns() - flow->last_packet_clock_ns >= kSecondNs) {
    return false;
  }
  const Direction sender = get_opposite(direction);
  return !flow->extension->unacknowledged_bytes[sender].empty() &&
         get_distance(*flow, sender, packet.acknowledgment_number) == 0;
}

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
    const bool is_full = get_flow_bytes() + kFlowStateBytes > settings.get_max_flow_bytes();
    if (!is_full && !(has_waited && extension_bytes_ >= settings.max_state_bytes / 8)) {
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

void FlowTracker::track_packet(Flow& flow, uint8_t source_index, const DecodedPacket& packet,
                               const PacketOrigin& origin, int64_t time_ns) {
  const Direction direction = flow.get_direction(source_index);
  flow.networks[source_index] = get_key_network(packet);
  // The clock bounds what a wrong timestamp can claim.
  const int64_t idle_ns = std::min(time_ns - flow.counters.end_ns,
                                   static_cast<int64_t>(context_.get_clock_ns() - flow.last_packet_clock_ns));
  flow.last_packet_clock_ns = context_.get_clock_ns();
  count_packet(flow, direction, packet, origin, time_ns);
  if (packet.protocol == kTcp) {
    tcp_.add_segment(flow, direction, packet, time_ns, idle_ns);
    tcp_.skip_lost_bytes(flow);
  } else {
    add_datagram(flow, direction, packet, time_ns);
  }
}

Flow& FlowTracker::create_flow(const FlowKey& key, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns,
                               uint32_t first_sequence_number) {
  while (get_flow_bytes() + kFlowStateBytes > context_.get_settings().get_max_flow_bytes()) {
    evict_flows();
  }
  auto owner = std::make_unique_for_overwrite<Flow>();
  Flow& flow = *owner;
  flow.key = key;
  if (free_indexes_.empty()) {
    flow.index = timers_.size();
  } else {
    flow.index = free_indexes_.back();
    free_indexes_.pop_back();
  }
  start_flow(flow, source_index, packet, time_ns, first_sequence_number);
  flows_.insert(flow);
  set_timer(std::move(owner));
  return flow;
}

void FlowTracker::start_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns,
                             uint32_t first_sequence_number) {
  flow.last_packet_clock_ns = flow.last_update_clock_ns = context_.get_clock_ns();
  flow.serial_number = started_flow_count_++;
  flow.networks = {flow.key.network, flow.key.network};
  flow.tunnel_id = packet.tunnel_id;
  flow.tunnel_type = packet.tunnel_type;
  flow.client_index = source_index ^ (is_from_server(packet) ? 1 : 0);
  flow.is_midstream = packet.protocol == kTcp && (packet.tcp_flags & kSyn) == 0 ? 1 : 0;
  flow.icmp_code = static_cast<uint8_t>(packet.destination_port);
  flow.counters.start_ns = flow.counters.end_ns = time_ns;
  flow.counters.first_offset = UINT64_MAX;
  context_.emit(FlowStartRecord{time_ns, flow.index, first_sequence_number, flow.get_identity(first_flow_id_)},
                to_bytes(packet.has_tunnel_entropy ? "\1" : ""));
}

void FlowTracker::add_datagram(Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns) {
  const PacketBytes payload = packet.payload;
  DirectionCounters& sent = flow.counters.directions[direction];
  flow.count_payload_size(direction, payload.get_size());
  sent.gap_bytes += payload.get_missing_bytes();
  if (payload.get_captured().empty()) {
    return;
  }
  if (context_.get_settings().forwards_all_payload ||
      is_datagram_decodable(payload.get_captured(), sent.packet_count)) {
    emit_payload({time_ns, flow.index, direction, 0, packet.get_ip_identification()}, payload.get_captured(), context_);
  }
  flow.count_payload(direction, payload.get_captured(), context_);
}

FlowSummary FlowTracker::summarize(Flow& flow, FlowEndReason reason) const {
  flow.complete_entropy();
  uint64_t due_clock_ns = context_.get_clock_ns();
  if (reason == FlowEndReason::kTimeout) {
    due_clock_ns = std::min(get_deadline_ns(flow), due_clock_ns);
  } else if (reason == FlowEndReason::kTcpReuse) {
    due_clock_ns = flow.last_packet_clock_ns;
  }
  return {.time_ns = context_.convert_clock_to_time(due_clock_ns),
          .flow_index = flow.index,
          .state = flow.get_state(),
          .reason = reason,
          .identity = flow.get_identity(first_flow_id_),
          .counters = flow.counters};
}

void FlowTracker::emit_flow_end(Flow& flow, FlowEndReason reason) {
  tcp_.finish_flow(flow);
  PayloadHasher& hasher = context_.get_hasher();
  context_.emit(FlowEndRecord{summarize(flow, reason),
                              {hasher.finish(flow.hashes[kToServer]), hasher.finish(flow.hashes[kToClient])}},
                flow.get_record_tail());
}

void FlowTracker::remove_flow(std::unique_ptr<Flow> flow, FlowEndReason reason) {
  if (flow->has_held_segments()) [[unlikely]] {
    release_held_segments(*flow);
  }
  if (flow->has_waiting_segments()) [[unlikely]] {
    change_flow(*flow, [&] { resolve_waiting_segments(*flow); });
  }
  extension_bytes_ -= flow->get_extension_bytes();
  flows_.erase(*flow);
  emit_flow_end(*flow, reason);
  free_indexes_.push_back(flow->index);
  if (timers_.empty()) {  // An idle stream keeps nothing of its busiest time.
    unanswered_count_ = 0;
    flows_ = decltype(flows_)();
    timers_ = std::vector<Timer>();
    free_indexes_ = std::vector<uint32_t>();
  }
}

void FlowTracker::evict_flows() {
  constexpr size_t kPrefetchDistance = 8;
  size_t finished_count = 0;
  std::vector<std::pair<EvictionRank, uint32_t>> ranks;
  ranks.reserve(timers_.size());
  for (uint32_t index = 0; index < timers_.size(); ++index) {
    prefetch_eviction_rank(*timers_[std::min(index + kPrefetchDistance, timers_.size() - 1)].flow);
    const Flow& flow = *timers_[index].flow;
    const bool is_among_newest = started_flow_count_ - flow.serial_number <= timers_.size() / 8;
    ranks.emplace_back(get_eviction_rank(flow, context_.get_clock_ns(), is_among_newest), index);
    finished_count += std::get<EvictionCost>(ranks.back().first) == EvictionCost::kFinished ? 1 : 0;
  }
  // One scan of all flows frees a share of them, so it costs a constant time for each.
  const size_t evicted_count = std::clamp(finished_count, timers_.size() / 32 + 1, timers_.size() / 8 + 1);
  const std::span victims = std::span(ranks).first(evicted_count);
  std::ranges::nth_element(ranks, ranks.begin() + static_cast<ptrdiff_t>(evicted_count - 1));
  std::ranges::sort(victims);
  std::vector<std::unique_ptr<Flow>> flows;
  for (const auto& [rank, index] : victims) {
    flows.push_back(std::move(timers_[index].flow));
  }
  const auto kept_end = std::remove_if(timers_.begin(), timers_.end(), [](const Timer& timer) { return !timer.flow; });
  std::make_heap(timers_.begin(), kept_end, std::greater());
  context_.count_anomaly(Anomaly::kFlowEvicted, evicted_count);
  for (size_t index = 0; index < flows.size(); ++index) {
    prefetch_flow(*flows[std::min(index + kPrefetchDistance, flows.size() - 1)]);
    flows_.prefetch(*flows[std::min(index + kPrefetchDistance / 2, flows.size() - 1)]);
    timers_.pop_back();  // One at a time, because the free indexes are derived from the number of timers.
    remove_flow(std::move(flows[index]), FlowEndReason::kForced);
  }
}

bool FlowTracker::shut_down_flow() {
  if (flood_ != nullptr) {
    expire_waiting_packets(true);
  }
  if (timers_.empty()) {
    return false;
  }
  remove_flow(pop_timer(), FlowEndReason::kShutdown);
  return true;
}

uint64_t FlowTracker::get_deadline_ns(const Flow& flow) const {
  const ReassemblySettings& settings = context_.get_settings();
  if (flow.key.get_protocol() != kTcp) {
    return flow.last_packet_clock_ns + settings.other_timeout_ns;
  }
  return flow.last_packet_clock_ns +
         (flow.is_closed() ? std::min(kClosedTimeoutNs, settings.tcp_timeout_ns) : settings.tcp_timeout_ns);
}

void FlowTracker::set_timer(std::unique_ptr<Flow> flow) {
  const uint64_t clock_ns = std::min(get_deadline_ns(*flow), context_.get_clock_ns() + kClosedTimeoutNs);
  timers_.push_back({clock_ns, timer_count_++, std::move(flow)});
  std::push_heap(timers_.begin(), timers_.end(), std::greater());
}

std::unique_ptr<Flow> FlowTracker::pop_timer() {
  std::pop_heap(timers_.begin(), timers_.end(), std::greater());
  std::unique_ptr<Flow> flow = std::move(timers_.back().flow);
  timers_.pop_back();
  // Timers fire in runs. The next flow was prefetched by the previous call, and one of its children follows it.
  if (timers_.size() >= 3) {
    prefetch_flow(*timers_[1].flow);
    prefetch_flow(*timers_[2].flow);
    flows_.prefetch(*timers_[0].flow);
  }
  return flow;
}

void FlowTracker::fire_timer() {
  std::unique_ptr<Flow> flow = pop_timer();
  if (flow->has_held_segments() && context_.get_clock_ns() - flow->last_packet_clock_ns >= kMaxHoldNs) [[unlikely]] {
    release_held_segments(*flow);
  }
  while (flow->has_early_segments() &&
         context_.get_clock_ns() >= std::min(get_deadline_ns(*flow), flow->last_packet_clock_ns + kMaxDirectionLagNs))
      [[unlikely]] {
    change_flow(*flow, [&] { release_early_segments(*flow); });
  }
  if (get_deadline_ns(*flow) <= context_.get_clock_ns()) {
    timeout_clock_ns_ = get_deadline_ns(*flow);
    remove_flow(std::move(flow), FlowEndReason::kTimeout);
  } else {
    change_flow(*flow, [&] { tcp_.skip_lost_bytes(*flow); });
    set_timer(std::move(flow));
  }
}

void FlowTracker::save(ByteWriter& writer) const {
  constexpr size_t kPrefetchDistance = 6;
  for (const Timer& timer : std::span(timers_).first(std::min(timers_.size(), kPrefetchDistance))) {
    prefetch_flow(*timer.flow);
  }
  context_.get_hasher().flush(&context_);
  writer(started_flow_count_, timer_count_, free_indexes_, static_cast<uint32_t>(timers_.size()));
  for (size_t index = 0; index < timers_.size(); ++index) {
    prefetch_flow(*timers_[std::min(index + kPrefetchDistance, timers_.size() - 1)].flow);
    prefetch_extension(*timers_[std::min(index + kPrefetchDistance / 2, timers_.size() - 1)].flow);
    const Timer& timer = timers_[index];
    const std::array<uint64_t, 2> order{timer.clock_ns, timer.serial_number};
    writer.write(&order, sizeof order);
    timer.flow->complete_entropy();
    timer.flow->save(writer);
  }
  writer(timeout_clock_ns_);
}

void FlowTracker::save_flood_state(ByteWriter& writer) const {
  if (has_flows()) {
    writer(unanswered_count_, unanswered_second_, flood_ != nullptr);
  }
  if (flood_ != nullptr) {
    flood_->save(writer);
  }
}

void FlowTracker::load_flood_state(ByteReader& reader) {
  bool has_flood = false;
  if (!timers_.empty() || !reader.get_remaining().empty()) {
    reader(unanswered_count_, unanswered_second_, has_flood);
  }
  if (has_flood) {
    flood_ = std::make_unique<FloodFilter>(context_);
    flood_->load(reader);
  }
}

void FlowTracker::load(ByteReader& reader, uint8_t version) {
  uint32_t flow_count = 0;
  reader(started_flow_count_, timer_count_, free_indexes_, flow_count);
  reader.require(size_t{flow_count} * 2 * sizeof(uint64_t));
  flows_.reserve(flow_count);
  timers_.resize(flow_count);
  std::vector<bool> is_index_used(flow_count + free_indexes_.size());
  const auto claim_index = [&](uint32_t index) {
    if (index >= is_index_used.size() || is_index_used[index]) {
      throw FormatError("flow index " + std::to_string(index) + " is out of range or occurs twice");
    }
    is_index_used[index] = true;
  };
  std::ranges::for_each(free_indexes_, claim_index);
  for (Timer& timer : timers_) {
    timer.flow = std::make_unique_for_overwrite<Flow>();
    reader(timer.clock_ns, timer.serial_number);
    timer.flow->load(reader, version);
    claim_index(timer.flow->index);
    if (!flows_.insert(*timer.flow)) {
      throw FormatError("a flow's serial number occurs twice");
    }
    tcp_.add_restored_flow(*timer.flow);
    extension_bytes_ += timer.flow->get_extension_bytes();
    if (timer.flow->has_early_segments()) {
      waiting_flows_.emplace(get_waiting_key(*timer.flow), timer.flow.get());
    }
  }
  if (version >= 4) {
    reader(timeout_clock_ns_);
  }
  if (!std::is_heap(timers_.begin(), timers_.end(), std::greater())) {
    throw FormatError("the flow timers are out of order");
  }
}

}  // namespace eagerpipe
