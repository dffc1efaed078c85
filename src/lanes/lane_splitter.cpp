#include "lanes/lane_splitter.h"

#include <ranges>

#include "base/hash.h"
#include "base/prefetch.h"
#include "capture/input_prefetch.h"
#include "stages/packet_parsing/frame_check_sequence.h"
#include "stages/reassembly/time_jump_buffer.h"

namespace eagerpipe {
namespace {

using Kind = LaneRecord::Kind;

/// It is far below a jump, so the pauses of a sparse lane never look like one.
constexpr int64_t kTimeIntervalNs = kSecondNs;
/// `reassembly` judges a jump of the timestamps by up to 256 packets, so every lane gets their times.
constexpr uint32_t kJumpPacketCount = 300;
/// Only incomplete datagrams accumulate, so forgetting all of them costs just those that are in progress.
constexpr size_t kMaxDatagramCount = 1U << 18;
constexpr size_t kMaxTailBytes = kMaxRecordBytes - sizeof(RecordHeader) - sizeof(LaneRecord);
constexpr size_t kPrefetchEntryCount = 3;
constexpr size_t kMaxPrefetchBytes = 1536;

/// `index` is 0 for the source, and 1 for the destination.
uint64_t hash_address(const DecodedPacket& packet, size_t index) {
  if (packet.ip_version == 4) {
    return mix_bits(load_native<uint32_t>(packet.addresses + 4 * index));
  }
  const uint8_t* const address = packet.addresses + 16 * index;
  return mix_bits(load_native<uint64_t>(address) + mix_bits(load_native<uint64_t>(address + 8)));
}

/// Returns `bytes`, or a copy that lasts as long as `round`.
ByteView retain_bytes(ByteView bytes, Round& round) {
  if (reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(round.bytes.data()) < round.bytes.size())
      [[likely]] {
    return bytes;
  }
  return round.copied_tails.emplace_back(bytes.begin(), bytes.end());
}

void add_to_other_lanes(const LaneRecord& record, std::optional<size_t> excluded_lane_index, Round& round) {
  for (size_t index = 0; index < round.lanes.size(); ++index) {
    if (index != excluded_lane_index) {
      round.lanes[index].add_record(record);
    }
  }
}

}  // namespace

size_t LaneChunk::Reader::read_bytes(MutableByteView destination) {
  MutableByteView rest = destination;
  while (!rest.empty() && !entries_.empty()) {
    const Entry& entry = entries_.front();
    const Entry& later = entries_[std::min(kPrefetchEntryCount, entries_.size() - 1)];
    prefetch_bytes(later.tail, std::min(later.header.size - kHeadBytes, kMaxPrefetchBytes));
    size_t size = entry.header.size;
    if (offset_ == 0 && size <= rest.size()) [[likely]] {
      std::memcpy(rest.data(), &entry, kHeadBytes);
      std::copy_n(entry.tail, size - kHeadBytes, rest.data() + kHeadBytes);
    } else {
      const ByteView part = offset_ < kHeadBytes
                                ? ByteView(reinterpret_cast<const uint8_t*>(&entry), kHeadBytes).subspan(offset_)
                                : ByteView(entry.tail, size - kHeadBytes).subspan(offset_ - kHeadBytes);
      size = std::min(part.size(), rest.size());
      std::copy_n(part.data(), size, rest.data());
    }
    rest = rest.subspan(size);
    offset_ += size;
    if (offset_ == entry.header.size) {
      entries_ = entries_.subspan(1);
      offset_ = 0;
    }
  }
  return destination.size() - rest.size();
}

ChunkInfo Round::describe_lane_chunk(size_t lane_index, uint64_t offset) const {
  return {.sequence = chunk.sequence,
          .offset = offset,
          .byte_count = lanes[lane_index].get_byte_count(),
          .time_ns = chunk.time_ns,
          .is_last = chunk.is_last};
}

void LaneSplitter::split_round(Round& round) {
  round.lanes.resize(lane_count_);
  for (LaneChunk& lane : round.lanes) {
    lane.reserve_records(max_record_count_);
  }
  if (reader_.get_input_bytes() != round.chunk.offset) {
    reader_.skip_to(round.chunk.offset);
  }
  // No whole record waits for the next round, because the tap forgets a round once it is accepted.
  const auto state = round.chunk.is_last ? CaptureReader::InputState::kEnded : CaptureReader::InputState::kPaused;
  ByteView input = round.bytes;
  for (CaptureReader::Item item; reader_.read_item(input, state, item);) {
    prefetch_input(input, item.bytes.size());
    add_item(item, round);
  }
  flush_early_fragments(round);
  if (max_time_ns_ > shared_time_ns_) {
    shared_time_ns_ = max_time_ns_;
    add_to_other_lanes({.time_ns = max_time_ns_, .kind = Kind::kTime}, std::nullopt, round);
  }
  if (const uint64_t count = reader_.take_dropped_packet_count(); count > 0) {
    round.lanes[0].add_record({.offset = count, .kind = Kind::kDrops});
  }
  if (round.chunk.is_input_damaged && !reader_.is_within_damage()) {
    round.lanes[0].add_record({.kind = Kind::kDamage},
                              retain_bytes(to_bytes(reader_.describe_unreadable_rest()), round));
  }
  max_record_count_ = std::ranges::max(std::views::transform(round.lanes, &LaneChunk::get_record_count));
}

void LaneSplitter::add_item(const CaptureReader::Item& item, Round& round) {
  if (item.outcome == CaptureParser::Outcome::kPacket) [[likely]] {
    add_packet(item, round);
  } else if (item.outcome == CaptureParser::Outcome::kUnknownInterface) {
    round.lanes[0].add_record({.kind = Kind::kUnknownInterface});
  } else if (item.outcome && item.record.kind != CaptureFramer::Kind::kPcapngBlock) {
    add_to_other_lanes({.kind = Kind::kFileStart}, std::nullopt, round);
    shared_packet_count_ = std::max(shared_packet_count_, 2U);
  }
  if (item.may_be_cut) [[unlikely]] {
    round.lanes[0].add_record({.kind = Kind::kPossibleCut});
  }
  if (!item.damage.empty()) [[unlikely]] {
    round.lanes[0].add_record({.kind = Kind::kDamage}, retain_bytes(to_bytes(item.damage), round));
  }
}

void LaneSplitter::add_packet(const CaptureReader::Item& item, Round& round) {
  const CapturedPacket& captured = item.packet;
  const LaneRecord record{captured.time_ns, item.offset, captured.wire_bytes, captured.link_type, captured.fcs_bytes};
  const ByteView tail = retain_bytes(captured.bytes.first(std::min(captured.bytes.size(), kMaxTailBytes)), round);
  DecodedPacket packet;
  DecodeStatus status = decode_captured_packet(captured, packet);
  if (status == DecodeStatus::kAggregate) [[unlikely]] {
    PacketBytes subframes = packet.payload;
    status = subframes.get_captured().empty() ? DecodeStatus::kNotIp : decode_subframe(subframes, packet);
  }
  std::optional<size_t> lane_index;
  if (status == DecodeStatus::kDecoded) [[likely]] {
    lane_index = select_lane(packet);
    if (captured.time_ns < first_flow_time_ns_ && captured.time_ns != CapturedPacket::kNoTime) [[unlikely]] {
      first_flow_time_ns_ = captured.time_ns;
      add_to_other_lanes({.time_ns = captured.time_ns, .kind = Kind::kFirstFlow}, lane_index, round);
    }
  } else if (status == DecodeStatus::kFragment) {
    lane_index = route_fragment(packet, record, tail, round);
  } else {
    // Such a packet is only counted.
    lane_index = 0;
  }
  if (lane_index) [[likely]] {
    round.lanes[*lane_index].add_record(record, tail);
  }
  if (captured.time_ns != CapturedPacket::kNoTime) [[likely]] {
    share_time(captured.time_ns, lane_index, round);
  }
}

std::optional<size_t> LaneSplitter::route_fragment(DecodedPacket& fragment, const LaneRecord& record, ByteView tail,
                                                   Round& round) {
  const size_t outer_lane_index = select_lane(fragment);
  if (fragment.fragment_kind == FragmentKind::kIp && fragment.protocol == kTcp) {
    return outer_lane_index;
  }
  if (datagrams_.size() >= kMaxDatagramCount) {
    datagrams_.clear();
  }
  const uint64_t key = mix_bits(hash_address(fragment, 0) + fragment.fragment_id) ^ hash_address(fragment, 1);
  Datagram& datagram = datagrams_[key];
  const auto early_fragments = early_fragments_.find(key);
  if (fragment.fragment_offset == 0 && datagram.lane_index) {
    // The identification is reused.
    datagram = {};
  }
  datagram.received_bytes += fragment.payload.get_size();
  if (!fragment.has_more_fragments) {
    datagram.total_bytes = fragment.fragment_offset + fragment.payload.get_size();
  }
  if (fragment.fragment_offset == 0) {
    const DecodeStatus status = decode_reassembled({fragment.payload.get_captured(), UINT16_MAX}, fragment);
    const bool has_addresses = status == DecodeStatus::kDecoded || status == DecodeStatus::kFragment;
    datagram.lane_index = has_addresses ? select_lane(fragment) : outer_lane_index;
  }
  const std::optional<size_t> lane_index = datagram.lane_index;
  if (!lane_index) {
    early_fragments_[key].push_back({record, tail, outer_lane_index});
    return std::nullopt;
  }
  if (early_fragments != early_fragments_.end()) {
    for (const EarlyFragment& early : early_fragments->second) {
      round.lanes[*lane_index].add_record(early.record, early.tail);
    }
    early_fragments_.erase(early_fragments);
  }
  if (datagram.total_bytes > 0 && datagram.received_bytes >= datagram.total_bytes) {
    datagrams_.erase(key);
  }
  return lane_index;
}

void LaneSplitter::flush_early_fragments(Round& round) {
  std::vector<EarlyFragment> fragments;
  for (const auto& [key, datagram_fragments] : early_fragments_) {
    fragments.insert(fragments.end(), datagram_fragments.begin(), datagram_fragments.end());
    datagrams_.erase(key);
  }
  early_fragments_.clear();
  std::ranges::sort(fragments, {}, [](const EarlyFragment& fragment) { return fragment.record.offset; });
  for (const EarlyFragment& fragment : fragments) {
    round.lanes[fragment.outer_lane_index].add_record(fragment.record, fragment.tail);
  }
}

void LaneSplitter::share_time(int64_t time_ns, std::optional<size_t> lane_index, Round& round) {
  if (std::abs(time_ns - std::exchange(previous_time_ns_, time_ns)) >= TimeJumpBuffer::kMinJumpNs) [[unlikely]] {
    shared_packet_count_ = kJumpPacketCount;
  }
  max_time_ns_ = std::max(max_time_ns_, time_ns);
  if (shared_packet_count_ > 0 || time_ns - shared_time_ns_ >= kTimeIntervalNs) [[unlikely]] {
    shared_packet_count_ -= shared_packet_count_ > 0 ? 1 : 0;
    max_time_ns_ = shared_time_ns_ = time_ns;
    add_to_other_lanes({.time_ns = time_ns, .kind = Kind::kTime}, lane_index, round);
  }
}

size_t LaneSplitter::select_lane(const DecodedPacket& packet) const {
  return ((hash_address(packet, 0) + hash_address(packet, 1)) >> 32) * lane_count_ >> 32;
}

}  // namespace eagerpipe
