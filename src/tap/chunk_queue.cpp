#include "tap/chunk_queue.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {
namespace {

/// For each lane, within the two counts below. A round is accepted only after its lanes' stages, and a distant stream
/// has over 20 MB in flight.
constexpr size_t kMaxBytes = 32U << 20;
constexpr uint16_t kMinWindowCount = 2;
constexpr uint16_t kMaxWindowCount = 16;
/// A stream reads ahead of its sending by this many chunks, or by one if its pending bytes exceed the threshold.
constexpr uint64_t kMaxReadAheadCount = 64;
constexpr size_t kReadAheadThresholdBytes = 256U << 10;

}  // namespace

void ChunkQueue::reset(const StreamPosition& position) {
  chunks_.clear();
  scheduler_.remove_buffered_bytes(std::exchange(byte_count_, 0));
  position_ = position;
  accepted_checksum_ = position.stream_checksum;
  unstarted_sequence_ = position.next_sequence;
}

bool ChunkQueue::needs_chunk() const {
  const uint64_t read_ahead_count = position_.next_sequence - unstarted_sequence_;
  return byte_count_ < kMaxBytes * std::clamp(lane_count_, kMinWindowCount, kMaxWindowCount) &&
         read_ahead_count < (byte_count_ < kReadAheadThresholdBytes ? kMaxReadAheadCount : 1);
}

ChunkQueue::Chunk& ChunkQueue::push_chunk(InputChunk chunk, bool is_source_exhausted) {
  if (chunk.is_gap) {
    // The gap may have had a file header.
    chunk.bytes = std::move(chunk.preamble);
    needs_preamble_ = chunk.bytes.empty();
    // A generation with only this count needs a file header, which no later input may continue.
    if (needs_preamble_ && position_.byte_count == 0 && is_source_exhausted) {
      chunk.bytes.assign(kEmptyCapture.begin(), kEmptyCapture.end());
      chunk.is_last = true;
    }
  } else if ((std::exchange(needs_preamble_, false) || position_.byte_count == 0) && !chunk.preamble.empty()) {
    // It releases nothing, because chunk.start may be inside a fragment.
    append_chunk({.bytes = std::move(chunk.preamble), .end = {.checksum = chunk.start.checksum}});
  }
  return append_chunk(std::move(chunk));
}

ChunkQueue::Chunk& ChunkQueue::append_chunk(InputChunk chunk) {
  unsent_dropped_count_ += chunk.dropped_packet_count;
  const ChunkInfo info{
      .sequence = position_.next_sequence,
      .offset = position_.byte_count,
      .byte_count = static_cast<uint32_t>(chunk.bytes.size()),
      .dropped_packet_count = static_cast<uint32_t>(std::min<uint64_t>(unsent_dropped_count_, UINT32_MAX)),
      .time_ns = chunk.time_ns,
      .is_last = chunk.is_last,
      .is_input_damaged = chunk.is_input_damaged};
  unsent_dropped_count_ -= info.dropped_packet_count;
  position_ = {.next_sequence = info.sequence + 1,
               .byte_count = info.offset + info.byte_count,
               .stream_checksum = chunk.end.checksum,
               .is_closed = info.is_last};
  byte_count_ += info.byte_count;
  scheduler_.add_buffered_bytes(info.byte_count);
  return chunks_.emplace_back(Chunk{{info, position_.stream_checksum}, std::move(chunk.bytes), chunk.end});
}

const ChunkQueue::Chunk* ChunkQueue::start_chunk(uint64_t sequence) {
  if (sequence >= position_.next_sequence) {
    return nullptr;
  }
  unstarted_sequence_ = std::max(unstarted_sequence_, sequence + 1);
  return &get_chunk(sequence);
}

bool ChunkQueue::is_own_position(const StreamPosition& position) const {
  const auto last = std::ranges::find(chunks_, position.next_sequence - 1,
                                      [](const Chunk& chunk) { return chunk.header.chunk.sequence; });
  return position.stream_checksum == (last == chunks_.end() ? accepted_checksum_ : last->header.stream_checksum);
}

std::optional<ChunkQueue::Chunk> ChunkQueue::pop_accepted_chunk(uint64_t next_sequence) {
  if (chunks_.empty() || chunks_.front().header.chunk.sequence >= next_sequence) {
    return std::nullopt;
  }
  Chunk chunk = std::move(chunks_.front());
  chunks_.pop_front();
  byte_count_ -= chunk.header.chunk.byte_count;
  scheduler_.remove_buffered_bytes(chunk.header.chunk.byte_count);
  accepted_checksum_ = chunk.header.stream_checksum;
  return chunk;
}

}  // namespace eagerpipe
