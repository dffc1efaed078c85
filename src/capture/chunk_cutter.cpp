#include "capture/chunk_cutter.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {

MutableByteView ChunkCutter::get_space(size_t size) {
  if (start_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + start_, end_ - start_);
    boundary_ -= start_;
    end_ -= start_;
    start_ = 0;
  }
  buffer_.resize(std::max(buffer_.size(), end_ + size));
  return MutableByteView(buffer_).subspan(end_, size);
}

void ChunkCutter::append(ByteView bytes) {
  std::ranges::copy(bytes, get_space(bytes.size()).begin());
  commit(bytes.size());
}

Bytes ChunkCutter::extract_bytes(const Chunk& chunk) {
  if (chunk.bytes.data() != buffer_.data() || chunk.bytes.size() <= buffer_.capacity() / 4 * 3) {
    return {chunk.bytes.begin(), chunk.bytes.end()};
  }
  Bytes bytes = std::exchange(buffer_, {});
  buffer_.reserve(bytes.capacity());
  buffer_.assign(bytes.data() + start_, bytes.data() + end_);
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

bool ChunkCutter::scan_records() {
  while (!is_damaged_ && end_ - boundary_ >= CaptureFramer::kPrefixBytes) {
    const uint8_t* const prefix = &buffer_[boundary_];
    const CaptureFramer::Record record = framer_.measure(prefix);
    if (record.kind == CaptureFramer::Kind::kInvalid) {
      is_damaged_ = true;
    } else if (const size_t size = taken_bytes_ + boundary_ - start_; size > 0 && size + record.size > chunk_bytes_) {
      return true;
    } else if (record.size > end_ - boundary_) {
      break;
    } else {
      framer_.advance(record, prefix);
      boundary_ += record.size;
    }
  }
  is_damaged_ |= is_finished_;
  if (is_damaged_) {  // What follows is not whole records, so any cut will do.
    boundary_ =
        std::max(boundary_, std::min(end_, start_ + chunk_bytes_ - std::min<size_t>(taken_bytes_, chunk_bytes_)));
    return boundary_ < end_;
  }
  return false;
}

ChunkCutter::Chunk ChunkCutter::cut(bool is_last) {
  const Chunk chunk{ByteView(buffer_).subspan(start_, boundary_ - start_), offset_, is_last};
  offset_ += chunk.bytes.size();
  start_ = boundary_;
  taken_bytes_ = 0;
  has_returned_last_ = is_last;
  return chunk;
}

std::optional<ChunkCutter::Chunk> ChunkCutter::take_chunk() {
  if (scan_records()) {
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
  if (boundary_ == start_) {
    return std::nullopt;
  }
  const size_t taken_bytes = taken_bytes_ + boundary_ - start_;
  const Chunk part = cut(false);
  taken_bytes_ = taken_bytes;
  return part;
}

}  // namespace eagerpipe
