#include "packets/lane_source.h"

#include <algorithm>

#include "archive/lane_packets.h"
#include "base/object_bytes.h"
#include "packets/chunk_fetcher.h"

namespace eagerpipe {
namespace {

bool may_have_packets(const LocatedChunk& chunk) {
  const CaptureSummary& summary = chunk.descriptor.summary;
  return !summary.times.is_empty() && (chunk.may_have_flow || summary.has_fragments);
}

/// Appends the packets of a lane's chunk. `time_ns` is the lane's latest time, and `copies` keeps the records that span
/// two of the chunk's parts.
void parse_packets(const FetchedChunk& chunk, uint64_t sequence, int64_t& time_ns, std::vector<ArchivedPacket>& packets,
                   std::deque<Bytes>& copies) {
  LaneRecordReader reader;
  for (const ByteView part : chunk.parts) {
    reader.read_records(part, [&](const LaneRecord& record, ByteView tail) {
      if (reinterpret_cast<uintptr_t>(tail.data()) - reinterpret_cast<uintptr_t>(part.data()) >= part.size()) {
        tail = copies.emplace_back(tail.begin(), tail.end());
      }
      const CapturedPacket packet = record.make_packet(tail);
      if (record.kind == LaneRecord::Kind::kPacket || record.kind == LaneRecord::Kind::kTime) {
        time_ns = std::max(time_ns, packet.time_ns);
      }
      if (record.kind == LaneRecord::Kind::kPacket) {
        packets.push_back(
            {packet, packet.time_ns == CapturedPacket::kNoTime ? time_ns : packet.time_ns, record.offset, sequence});
      }
    });
  }
}

}  // namespace

LaneSource::LaneSource(const ReadContext& context, const StreamKey& rounds, const ShardListings& listings)
    : context_(context), rounds_(context.caller, rounds, listings) {
  auto streams = list_streams(context.caller, context.caller.list_shards(), {rounds.tenant, rounds.name});
  StreamKey key = rounds;
  for (key.lane = 0; key.lane < rounds.lane_count; ++key.lane) {
    ChunkLocator& lane = lanes_.emplace_back(context.caller, key, streams[key]);
    lane_spans_.insert(lane_spans_.end(), lane.get_spans().begin(), lane.get_spans().end());
    std::ranges::transform(lane.list_gaps(), std::back_inserter(lane_spans_), &ChunkLocation::span);
    lane_spans_.push_back(lane.locate_chunk(lane.get_end_sequence()).span);
  }
  std::ranges::sort(lane_spans_, {}, &ChunkSpan::first_sequence);
  // The spans are sorted, so those of the lanes that have ended can be forgotten.
  std::vector<ChunkSpan> open_spans;
  auto next = lane_spans_.begin();
  for (ChunkSpan span : rounds_.get_spans()) {
    for (; next != lane_spans_.end() && next->first_sequence < span.end_sequence; ++next) {
      open_spans.push_back(*next);
    }
    std::erase_if(open_spans, [&](const ChunkSpan& other) { return other.end_sequence <= span.first_sequence; });
    spans_.push_back(add_times(span, open_spans));
  }
}

ChunkSpan LaneSource::add_times(ChunkSpan span, const std::vector<ChunkSpan>& lane_spans) {
  span.times = {};
  for (const ChunkSpan& other : lane_spans) {
    if (other.first_sequence < span.end_sequence && span.first_sequence < other.end_sequence) {
      span.times.extend(other.times);
    }
  }
  return span;
}

std::vector<ChunkLocation> LaneSource::list_gaps() const {
  std::vector<ChunkLocation> gaps = rounds_.list_gaps();
  for (ChunkLocation& gap : gaps) {
    gap.span = add_times(gap.span, lane_spans_);
  }
  return gaps;
}

void LaneSource::set_flow_hashes(const std::vector<uint64_t>& hashes) {
  for (ChunkLocator& lane : lanes_) {
    lane.set_flow_hashes(hashes);
  }
}

void LaneSource::prefetch_chunks(uint64_t first_sequence, uint64_t end_sequence) {
  rounds_.prefetch_chunks(first_sequence, end_sequence);
  for (ChunkLocator& lane : lanes_) {
    lane.prefetch_chunks(first_sequence, end_sequence);
  }
}

ChunkLocation LaneSource::locate_chunk(uint64_t sequence) {
  prefetch_chunks(sequence, sequence + 1);
  ChunkLocation location = rounds_.locate_chunk(sequence);
  if (location.chunk == nullptr) {
    location.span = add_times(location.span, lane_spans_);
    return location;
  }
  LocatedChunk round{location.chunk->descriptor};
  CaptureSummary& summary = round.descriptor.summary = {.times = {}};
  for (auto lane = lanes_.begin(); lane != lanes_.end() && round.descriptor.byte_count > 0; ++lane) {
    const auto [span, chunk, has_expired] = lane->locate_chunk(sequence);
    summary.times.extend(span.times);
    summary.has_fragments |= chunk && chunk->descriptor.summary.has_fragments;
    round.may_have_flow |= !chunk || (chunk->may_have_flow && !span.times.is_empty());
    round.descriptor.dropped_packet_count += chunk ? chunk->descriptor.dropped_packet_count : 0;
  }
  return {ChunkSpan::from_chunk(round.descriptor), std::make_shared<LocatedChunk>(std::move(round))};
}

void LaneSource::read_packets(const std::vector<uint64_t>& sequences, PacketVisitor visitor,
                              MissingHandler on_missing) {
  std::vector<std::vector<ChunkPointer>> lane_chunks(lanes_.size());
  // Each round with the lanes that it needs.
  std::vector<std::pair<ChunkSpan, std::vector<size_t>>> rounds;
  for (const uint64_t sequence : sequences) {
    const ChunkLocation round = locate_chunk(sequence);
    if (round.chunk == nullptr) {
      on_missing(MissingRange::from_location(round));
      continue;
    }
    std::vector<size_t>& lane_indexes = rounds.emplace_back(round.span, std::vector<size_t>()).second;
    for (size_t index = 0; index < lanes_.size() && round.chunk->descriptor.byte_count > 0; ++index) {
      const auto [span, chunk, has_expired] = lanes_[index].locate_chunk(sequence);
      if (chunk == nullptr) {
        on_missing(MissingRange::from_location({round.span, nullptr, has_expired}));
      } else if (may_have_packets(*chunk)) {
        lane_indexes.push_back(index);
        lane_chunks[index].push_back(chunk);
      }
    }
  }
  std::deque<ChunkFetcher> fetchers;
  for (size_t index = 0; index < lanes_.size(); ++index) {
    fetchers.emplace_back(context_.caller, lanes_[index].get_stream(), std::move(lane_chunks[index]), context_.purpose);
  }
  std::vector<ArchivedPacket> packets;
  std::vector<int64_t> times_ns(lanes_.size());
  for (const auto& [span, lane_indexes] : rounds) {
    std::vector<FetchedChunk> chunks;
    std::deque<Bytes> copies;
    packets.clear();
    for (const size_t index : lane_indexes) {
      const FetchedChunk& chunk = chunks.emplace_back(fetchers[index].take_next_chunk());
      if (chunk.state != PayloadState::kPresent) {
        on_missing(MissingRange::from_location({span, nullptr, chunk.state == PayloadState::kExpired}));
      }
      parse_packets(chunk, span.first_sequence, times_ns[index], packets, copies);
      context_.on_progress(get_total_size(chunk.parts));
    }
    std::ranges::stable_sort(packets, {}, &ArchivedPacket::offset);
    std::ranges::for_each(packets, visitor);
  }
}

}  // namespace eagerpipe
