#pragma once

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/ring_queue.h"

namespace eagerpipe {

/// A stream's received bytes that its route has not sent yet, by stream offset. It saves reading them from the log, and
/// is the only source while their chunk is still arriving. Any part may be missing.
class ForwardCache {
 public:
  void push(uint64_t offset, Slice bytes) {
    byte_count_ += bytes.size();
    pieces_.push_back({offset, std::move(bytes)});
  }

  /// Returns up to `max_size` bytes at `offset`, or none if they are missing. Drops the pieces that end by then.
  Slice take(uint64_t offset, size_t max_size) {
    while (!pieces_.empty() && pieces_.front().get_end_offset() <= offset) {
      drop_oldest();
    }
    if (pieces_.empty() || pieces_.front().offset > offset) {
      return {};
    }
    // The rest of the piece may be dropped and read from the log, so each part must fail verification by itself if it
    // is corrupt (I17). Slice::take_prefix would not ensure that.
    const Piece& piece = pieces_.front();
    const size_t size = std::min<uint64_t>(max_size, piece.get_end_offset() - offset);
    Slice bytes = piece.bytes.get_checked_subslice(offset - piece.offset, size);
    if (offset + size == piece.get_end_offset()) {
      drop_oldest();
    }
    return bytes;
  }

  void prefetch_for_push() const { pieces_.prefetch_slot(pieces_.size()); }

  void drop_newest() {
    byte_count_ -= pieces_.back().bytes.size();
    pieces_.pop_back();
  }

  void clear() { *this = {}; }
  size_t get_byte_count() const { return byte_count_; }

 private:
  struct Piece {
    uint64_t offset;
    Slice bytes;

    uint64_t get_end_offset() const { return offset + bytes.size(); }
  };

  void drop_oldest() { byte_count_ -= pieces_.pop_front().bytes.size(); }

  RingQueue<Piece> pieces_;
  size_t byte_count_ = 0;
};

}  // namespace eagerpipe
