#include "capture/chunk_cutter.h"

#include <algorithm>
#include <utility>

#include "capture/chunk_buffers.h"
#include "capture/input_prefetch.h"

namespace eagerpipe {
namespace {

/// Of the reads that pass the end of a chunk.
constexpr size_t kMaxReadBytes = 256U << 10;

}  // namespace

MutableByteView ChunkCutter::get_space(size_t size) {
  if (start_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + start_, end_ - start_);
    boundary_ -= start_;
    end_ -= start_;
    start_ = 0;
  }
  if (end_ + size > std::max<size_t>(buffer_.capacity(), chunk_bytes_ / 2) && end_ <= chunk_bytes_) {
    // Doubling would leave a chunk too small a part of the buffer for extract_bytes.
    buffer_.reserve(chunk_bytes_ + 2 * std::min(size, kMaxReadBytes));
  }
  buffer_.resize(std::max(buffer_.size(), end_ + size));
  return MutableByteView(buffer_).subspan(end_, size);
}

void ChunkCutter::append(ByteView bytes) {
  std::copy_n(bytes.data(), bytes.size(), get_space(bytes.size()).data());
  commit(bytes.size());
}

Bytes ChunkCutter::extract_bytes(const Chunk& chunk) {
  if (chunk.bytes.data() != buffer_.data() || chunk.bytes.size() <= buffer_.capacity() / 4 * 3) {
    return {chunk.bytes.begin(), chunk.bytes.end()};
  }
  Bytes bytes = std::exchange(buffer_, {});
  buffer_ = take_chunk_buffer(bytes.capacity());
  buffer_.resize(std::max(buffer_.size(), end_ - start_));
  std::copy_n(bytes.data() + start_, end_ - start_, buffer_.data());
  bytes.resize(start_);
  boundary_ -= start_;
  end_ -= std::exchange(start_, 0);
  return bytes;
}

void ChunkCutter::release_memory() {
  get_space(0);
  buffer_.resize(end_);
  buffer_.shrink_to_fit();
}

bool ChunkCutter::scan_records(CaptureReader::InputState open_state) {
  ByteView input = peek_buffered_bytes().subspan(reader_.get_input_bytes() - offset_);
  for (CaptureReader::Item item;; next_extent_.reset()) {
    if (!next_extent_) {
      if (!reader_.read_item(input, is_finished_ ? CaptureReader::InputState::kEnded : open_state, item)) {
        return false;
      }
      next_extent_ = Extent{item.get_end_offset(), std::max(item.record.size, 1U), item.outcome.has_value(),
                            item.outcome == CaptureParser::Outcome::kPacket &&
                                item.record.kind == CaptureFramer::Kind::kPcapPacket && item.damage.empty()};
      prefetch_input(input, item.bytes.size());
    }
    if (next_extent_->end_offset <= offset_ + boundary_ - start_) {
      has_other_items_ = true;
      continue;
    }
    const size_t size = taken_bytes_ + boundary_ - start_;
    if (size > 0 && size + next_extent_->required_bytes > chunk_bytes_) {
      return true;
    }
    const size_t end = start_ + next_extent_->end_offset - offset_;
    boundary_ = next_extent_->is_record ? end : std::min(end, boundary_ + chunk_bytes_ - size);
    ++plain_packet_count_;
    last_record_bytes_ = next_extent_->required_bytes;
    has_other_items_ |= !next_extent_->is_plain_packet;
    if (boundary_ < end) {
      return true;
    }
  }
}

ChunkCutter::Chunk ChunkCutter::cut(bool is_last) {
  const Chunk chunk{ByteView(buffer_).subspan(start_, boundary_ - start_), offset_, is_last,
                    has_other_items_ ? 0 : plain_packet_count_, last_record_bytes_};
  plain_packet_count_ = 0;
  has_other_items_ = false;
  offset_ += chunk.bytes.size();
  start_ = boundary_;
  taken_bytes_ = 0;
  has_returned_last_ = is_last;
  return chunk;
}

std::optional<ChunkCutter::Chunk> ChunkCutter::take_chunk() {
  if (scan_records(CaptureReader::InputState::kOpen)) {
    return cut(false);
  }
  if (is_finished_ && !has_returned_last_) {
    return cut(true);
  }
  return std::nullopt;
}

std::optional<ChunkCutter::Chunk> ChunkCutter::take_part() {
  if (auto chunk = take_chunk()) {
    return chunk;
  }
  if (scan_records(CaptureReader::InputState::kPaused)) {
    return cut(false);
  }
  if (boundary_ == start_) {
    return std::nullopt;
  }
  const size_t taken_bytes = taken_bytes_ + boundary_ - start_;
  const Chunk part = cut(false);
  taken_bytes_ = taken_bytes;
  return part;
}

}  // namespace eagerpipe
