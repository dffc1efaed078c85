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

  /// Removes and returns up to `max_size` bytes at `offset`, after dropping earlier ones. Empty if they are missing.
  Slice take(uint64_t offset, size_t max_size) {
    // The checksums of a piece's parts prove it intact only together, so one route takes all of them or none (I17).
    while (!pieces_.empty() &&
           (pieces_.front().offset < offset || (pieces_.front().offset > offset && pieces_.front().is_split))) {
      take_prefix(SIZE_MAX);
    }
    return pieces_.empty() || pieces_.front().offset != offset ? Slice() : take_prefix(max_size);
  }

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
    bool is_split = false;
  };

  Slice take_prefix(uint64_t max_size) {
    Piece& piece = pieces_.front();
    Slice prefix = piece.bytes.take_prefix(std::min<uint64_t>(max_size, piece.bytes.size()));
    piece.offset += prefix.size();
    piece.is_split = true;
    byte_count_ -= prefix.size();
    if (piece.bytes.empty()) {
      pieces_.pop_front();
    }
    return prefix;
  }

  RingQueue<Piece> pieces_;
  size_t byte_count_ = 0;
};

}  // namespace eagerpipe
