#include "packets/flow_assigner.h"

#include <algorithm>

#include "archive/flow_filter.h"
#include "base/object_bytes.h"
#include "stages/packet_parsing/frame_check_sequence.h"
#include "stages/packet_parsing/lane_records.h"

namespace eagerpipe {
namespace {

/// The events have shown which flows exist, so none may be summarized as part of a flood.
ReassemblySettings disable_summaries(ReassemblySettings settings) {
  settings.max_unanswered_flows_per_s = UINT32_MAX;
  return settings;
}

}  // namespace

FlowAssigner::FlowAssigner(const ReassemblySettings& settings)
    : settings_(settings),
      context_(settings, hasher_),
      observer_(std::bind_front(&FlowAssigner::assign_packet, this)),
      stage_(create_observed_reassembly_stage(disable_summaries(settings), observer_)),
      processor_(stage_->create_processor({.lane_count = 2}, 1, {})) {
  context_.begin_call({}, output_);
  processor_->begin_chunk({}, output_);
}

bool FlowAssigner::add_packet(const ArchivedPacket& packet) {
  const CapturedPacket& captured = packet.captured;
  DecodedPacket decoded;
  const DecodeStatus status = decode_captured_packet(captured, decoded);
  if (status != DecodeStatus::kDecoded && !has_fragments_) {
    bool is_selected = false;
    const RecordKind kind = visit_innermost_packets(
        captured, [&](const DecodedPacket& first) { is_selected |= endpoints_.contains(hash_endpoints(first)); });
    has_fragments_ = kind == RecordKind::kOpaqueFragment || (kind == RecordKind::kFragment && is_selected);
  }
  const TimedRecord record{{packet.offset, packet.sequence}, packet.time_ns};
  const size_t unassigned_count = unassigned_packets_.size();
  const bool is_selected =
      add_decoded(status, decoded, {packet.offset, packet.offset, 1, captured.wire_bytes}, {&record, 1});
  if (needs_stage_) {
    run_stage(packet,
              unassigned_packets_.size() > unassigned_count || (is_selected && status != DecodeStatus::kDecoded));
  }
  return is_selected;
}

void FlowAssigner::run_stage(const ArchivedPacket& packet, bool is_selected) {
  if (!time_sampler_.sample_time(packet.time_ns, is_selected)) {
    return;
  }
  const CapturedPacket& captured = packet.captured;
  const ByteView tail = is_selected ? captured.bytes : ByteView();
  const LaneRecord record{packet.time_ns,      packet.offset,
                          captured.wire_bytes, captured.link_type,
                          captured.fcs_bytes,  is_selected ? LaneRecord::Kind::kPacket : LaneRecord::Kind::kTime};
  const RecordHeader header{static_cast<uint32_t>(sizeof header + sizeof record + tail.size()), LaneRecord::kType};
  stage_input_.clear();
  for (const ByteView part : {view_object(header), view_object(record), tail}) {
    append_bytes(stage_input_, part);
  }
  processor_->process(stage_input_, output_);
}

bool FlowAssigner::add_decoded(DecodeStatus status, DecodedPacket& packet, const PacketOrigin& origin,
                               std::span<const TimedRecord> records) {
  if (!settings_.uses_network_ids) {
    packet.vlan_ids = {};
    packet.tunnel_id = 0;
  }
  if (status == DecodeStatus::kFragment) {
    add_fragment(packet, origin, records);
    return true;
  }
  if (status == DecodeStatus::kAggregate) {
    bool is_selected = false;
    for (PacketBytes subframes = packet.payload; !subframes.get_captured().empty();) {
      DecodedPacket subframe = packet;
      is_selected |= add_decoded(decode_subframe(subframes, subframe), subframe, origin, records);
    }
    return is_selected;
  }
  const auto found = status == DecodeStatus::kDecoded ? endpoints_.find(hash_endpoints(packet)) : endpoints_.end();
  if (found == endpoints_.end()) {
    return false;
  }
  std::ranges::transform(records, std::back_inserter(found->second.records), &TimedRecord::position);
  if (found->second.needs_flows) {
    unassigned_packets_.emplace(origin.last_offset, std::pair(found->first, Records(records.begin(), records.end())));
  }
  return true;
}

void FlowAssigner::add_fragment(DecodedPacket& packet, const PacketOrigin& origin,
                                std::span<const TimedRecord> records) {
  context_.observe_time(records.back().time_ns);
  fragments_.expire(context_.get_clock_ns(), context_);
  if (fragments_.get_state_bytes() == 0) {
    fragment_records_.clear();
  }
  const auto key = std::bit_cast<std::array<uint64_t, 6>>(FragmentTable::make_key(packet));
  Records& stored = fragment_records_[key];
  stored.insert(stored.end(), records.begin(), records.end());
  if (const auto datagram = fragments_.add(packet, origin, context_)) {
    // The table may have dropped earlier fragments with this key.
    const Records all = std::move(fragment_records_.extract(key).mapped());
    add_decoded(decode_reassembled({datagram->captured, datagram->size}, packet), packet, datagram->origin,
                std::span(all).last(std::min<size_t>(all.size(), datagram->origin.record_count)));
  }
}

void FlowAssigner::assign_packet(const Flow& flow, const PacketOrigin& origin) {
  const uint64_t hash = hash_flow_key(flow.key);
  // An aggregate has several packets at one offset.
  const auto [begin, end] = unassigned_packets_.equal_range(origin.last_offset);
  const auto packet = std::find_if(begin, end, [hash](const auto& other) { return other.second.first == hash; });
  if (packet == end) {
    return;
  }
  AssignedFlow& assigned = endpoints_.at(hash).flows[flow.serial_number];
  assigned.records.insert(assigned.records.end(), packet->second.second.begin(), packet->second.second.end());
  assigned.vlan_ids = {flow.key.get_vlan_id(0), flow.key.get_vlan_id(1)};
  assigned.tunnel_id = flow.tunnel_id;
  assigned.starts_with_syn = flow.key.get_protocol() == kTcp && flow.is_midstream == 0;
  assigned.is_closed = flow.key.get_protocol() == kTcp && flow.is_closed();
  unassigned_packets_.erase(packet);
}

void FlowAssigner::finish() {
  processor_->finish_chunk({.is_last = true}, output_);
  for (auto& [hash, endpoints] : endpoints_) {
    std::ranges::sort(endpoints.records);
    endpoints.records.erase(std::unique(endpoints.records.begin(), endpoints.records.end()), endpoints.records.end());
    for (auto& [serial_number, flow] : endpoints.flows) {
      std::ranges::sort(flow.records, {}, &TimedRecord::position);
    }
  }
}

}  // namespace eagerpipe
