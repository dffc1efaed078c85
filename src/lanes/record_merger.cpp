#include "lanes/record_merger.h"

#include <ranges>

#include <fmt/core.h>

#include "base/object_bytes.h"
#include "eagerpipe/analysis_records.h"

namespace eagerpipe {
namespace {

/// The body of each of these starts with its time. Any other record directly follows its predecessor.
bool has_time(RecordType type) {
  return type != GapRecord::kType && type != CaptureDropsRecord::kType && type < RecordType::kFirstPluginType;
}

/// The offset of `flow_index` in a record's body.
std::optional<size_t> find_flow_index(RecordType type) {
  static_assert(offsetof(FlowStartRecord, flow_index) == 8 && offsetof(PayloadRecord, flow_index) == 8 &&
                offsetof(GapRecord, flow_index) == 8 && offsetof(FlowSummary, flow_index) == 8);
  if (type == FlowStartRecord::kType || type == PayloadRecord::kType || type == GapRecord::kType ||
      type == DecodedFlowRecord::kType) {
    return 8;
  }
  return type == TcpPositionRecord::kType ? std::optional(offsetof(TcpPositionRecord, flow_index)) : std::nullopt;
}

template <class Body>
void append_record(Bytes& output, const Body& body, ByteView tail) {
  const RecordHeader header{static_cast<uint32_t>(sizeof header + sizeof body + tail.size()), Body::kType};
  append_bytes(output, view_object(header));
  append_bytes(output, view_object(body));
  append_bytes(output, tail);
}

}  // namespace

RecordMerger::RecordMerger(const ChunkInfo& round, const std::vector<uint64_t>& offsets) : round_(round) {
  for (const uint64_t offset : offsets) {
    unread_lane_indexes_.push_back(lanes_.size());
    lanes_.push_back({.offset = offset});
  }
}

std::optional<size_t> RecordMerger::merge_records() {
  for (;;) {
    for (; !unread_lane_indexes_.empty(); unread_lane_indexes_.pop_back()) {
      if (!read_head(unread_lane_indexes_.back())) {
        return unread_lane_indexes_.back();
      }
    }
    if (heads_.empty() || output_.size() >= kChunkBytes) {
      return std::nullopt;
    }
    std::ranges::pop_heap(heads_, std::greater());
    const auto [time_ns, lane_index] = heads_.back();
    heads_.pop_back();
    time_ns_ = std::max(time_ns_, time_ns);
    move_record(lane_index);
    unread_lane_indexes_.push_back(lane_index);
  }
}

bool RecordMerger::read_head(size_t lane_index) {
  Lane& lane = lanes_[lane_index];
  const ByteView bytes = ByteView(lane.buffer).subspan(lane.start);
  if (bytes.size() < sizeof(RecordHeader)) {
    return lane.has_ended;
  }
  const auto header = read_object<RecordHeader>(bytes);
  const bool is_summary = header.type == ChunkSummaryRecord::kType;
  const std::optional<size_t> index_offset = find_flow_index(header.type);
  const size_t min_body_bytes = is_summary     ? sizeof(ChunkSummaryRecord)
                                : index_offset ? *index_offset + sizeof(uint32_t)
                                               : sizeof(int64_t) * (has_time(header.type) ? 1 : 0);
  if (header.size < sizeof header + min_body_bytes || header.size > kMaxRecordBytes) {
    // Only a plugin can write such a record.
    lane.start = lane.buffer.size();
    lane.offset += bytes.size();
    lane.has_ended = true;
    add_error(fmt::format("lane {} has a malformed record of {} bytes, and loses the rest of its chunk", lane_index,
                          header.size));
    return true;
  }
  if (bytes.size() < header.size) {
    return lane.has_ended;
  }
  if (is_summary) {
    lane.summary = read_object<ChunkSummaryRecord>(bytes.subspan(sizeof header));
    return lane.has_ended;
  }
  heads_.emplace_back(has_time(header.type) ? read_object<int64_t>(bytes.subspan(sizeof header)) : INT64_MIN,
                      lane_index);
  std::ranges::push_heap(heads_, std::greater());
  return true;
}

void RecordMerger::move_record(size_t lane_index) {
  Lane& lane = lanes_[lane_index];
  const ByteView bytes = ByteView(lane.buffer).subspan(lane.start);
  const auto header = read_object<RecordHeader>(bytes);
  append_bytes(output_, bytes.first(header.size));
  if (const std::optional<size_t> offset = find_flow_index(header.type)) {
    // Each lane's indexes are dense from 0, so they are interleaved.
    const auto flow_index = static_cast<uint32_t>(
        read_object<uint32_t>(bytes.subspan(sizeof header + *offset)) * lanes_.size() + lane_index);
    std::memcpy(&output_[output_.size() - header.size + sizeof header + *offset], &flow_index, sizeof flow_index);
  }
  lane.start += header.size;
  lane.offset += header.size;
}

void RecordMerger::add_input(size_t lane_index, ByteView bytes) {
  Lane& lane = lanes_[lane_index];
  lane.buffer.erase(lane.buffer.begin(), lane.buffer.begin() + static_cast<ptrdiff_t>(std::exchange(lane.start, 0)));
  append_bytes(lane.buffer, bytes);
}

void RecordMerger::restart_input(size_t lane_index) {
  lanes_[lane_index] = {};
  if (std::erase_if(heads_, [&](const Head& head) { return head.second == lane_index; }) > 0) {
    std::ranges::make_heap(heads_, std::greater());
  }
  std::erase(unread_lane_indexes_, lane_index);
  unread_lane_indexes_.push_back(lane_index);
}

void RecordMerger::add_error(std::string_view message) {
  append_record(output_, ErrorRecord{time_ns_}, to_bytes(message));
}

RecordMerger::Chunk RecordMerger::take_chunk(uint64_t sequence, uint64_t offset) {
  const bool ends_round = heads_.empty();
  ChunkInfo info = ends_round ? round_ : ChunkInfo{};
  ChunkSummaryRecord summary{ends_round ? 0 : time_ns_};
  for (const Lane& lane : std::span(lanes_).first(ends_round ? lanes_.size() : 0)) {
    summary.time_ns = std::max(summary.time_ns, lane.summary.time_ns);
    summary.packet_count += lane.summary.packet_count;
    summary.undecoded_packet_count += lane.summary.undecoded_packet_count;
  }
  append_record(output_, summary, view_object(InputRange{round_.offset, info.byte_count}));
  info.sequence = sequence;
  info.offset = offset;
  info.byte_count = output_.size();
  time_ns_ = 0;
  return {info, std::exchange(output_, {}), ends_round};
}

uint64_t RecordMerger::get_input_bytes(size_t lane_index) const {
  const Lane& lane = lanes_[lane_index];
  return lane.offset + lane.buffer.size() - lane.start;
}

std::vector<uint64_t> RecordMerger::get_offsets() const {
  const auto offsets = std::views::transform(lanes_, &Lane::offset);
  return {offsets.begin(), offsets.end()};
}

}  // namespace eagerpipe
