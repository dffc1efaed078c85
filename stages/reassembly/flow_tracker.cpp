#include "stages/reassembly/flow_tracker.h"

#include <algorithm>
#include <functional>

#include <xxhash.h>

#include "stages/reassembly/parallel_connection.h"
#include "stages/reassembly/server_ports.h"
#include "stages/reassembly/tcp_connection.h"

namespace eagerpipe {
namespace {

constexpr uint64_t kUpdateIntervalNs = 60 * kSecondNs;
/// A flood begins when the unanswered flows exceed the settings' rate by this many seconds of it.
constexpr uint64_t kFloodBurstSecondCount = 4;
/// After this much input without a packet of its own, a flow has probably left the L2 cache.
constexpr uint64_t kColdFlowInputBytes = 512U << 10;

/// Each of up to 64 lanes has its own range of the 51 bits.
uint64_t compute_first_flow_id(const StreamInfo& stream) {
  const Bytes identity = encode(stream);
  return XXH3_64bits(identity.data(), identity.size()) + (uint64_t{stream.lane_index} << 45);
}

}  // namespace

FlowTracker::FlowTracker(const StreamInfo& stream, StreamContext& context)
    : context_(context), tcp_(context), first_flow_id_(compute_first_flow_id(stream)) {}

void FlowTracker::add_packet(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns) {
  // Its flow may have been reported as idle.
  if (context_.get_time_ns() - time_ns >= kCaptureReorderingNs && timeout_clock_ns_ > 0 &&
      time_ns < context_.convert_clock_to_time(timeout_clock_ns_)) [[unlikely]] {
    context_.count_anomaly(Anomaly::kLatePacket);
  }
  dispatch_packet(packet, origin, time_ns, true);
  limit_early_segments();
  while (get_flow_bytes() > context_.get_settings().max_flow_bytes) [[unlikely]] {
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

void FlowTracker::emit_probe(std::span<const WaitingPacket* const> packets) {
  Flow flow;
  for (const WaitingPacket* const waiting : packets) {
    const DecodedPacket packet = waiting->get_packet();
    const auto ports = get_key_ports(packet);
    const uint8_t source_index = get_source_index(packet, ports);
    if (waiting == packets.front()) {
      flow.key = make_flow_key(packet, ports, source_index);
      describe_flow(flow, source_index, packet, waiting->time_ns);
    }
    const Direction direction = flow.get_direction(source_index);
    count_packet(flow, direction, packet, waiting->origin, waiting->time_ns);
    flow.counters.directions[direction].payload_bytes += packet.payload.get_size();
  }
  context_.emit(SummarizedFlowRecord{summarize(flow, FlowEndReason::kForced),
                                     packets.front()->get_packet().has_tunnel_entropy ? uint8_t{1} : uint8_t{0}});
}

void FlowTracker::expire_waiting_packets(bool is_final) {
  if (!flood_->expire_packets(
          {std::bind_front(&FlowTracker::track_without_wait, this), std::bind_front(&FlowTracker::emit_probe, this)},
          is_final)) {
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
    flood_->add_packet(
        key, packet, origin, time_ns,
        {std::bind_front(&FlowTracker::track_without_wait, this), std::bind_front(&FlowTracker::emit_probe, this)});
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
  while (get_flow_bytes() + kFlowStateBytes > context_.get_settings().max_flow_bytes) {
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
  describe_flow(flow, source_index, packet, time_ns);
  context_.emit(FlowStartRecord{time_ns, flow.index, first_sequence_number, flow.get_identity(first_flow_id_)},
                to_bytes(packet.has_tunnel_entropy ? "\1" : ""));
}

void FlowTracker::describe_flow(Flow& flow, uint8_t source_index, const DecodedPacket& packet, int64_t time_ns) {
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

}  // namespace eagerpipe
