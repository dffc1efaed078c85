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
    while (!pieces_.empty() && pieces_.front().offset < offset) {
      remove_prefix(std::min<uint64_t>(pieces_.front().bytes.size(), offset - pieces_.front().offset));
    }
    if (pieces_.empty() || pieces_.front().offset != offset) {
      return {};
    }
    Slice bytes = pieces_.front().bytes.get_subslice(0, std::min(max_size, pieces_.front().bytes.size()));
    remove_prefix(bytes.size());
    return bytes;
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
  };

  void remove_prefix(size_t size) {
    Piece& piece = pieces_.front();
    piece.offset += size;
    piece.bytes.remove_prefix(size);
    byte_count_ -= size;
    if (piece.bytes.empty()) {
      pieces_.pop_front();
    }
  }

  RingQueue<Piece> pieces_;
  size_t byte_count_ = 0;
};

}  // namespace eagerpipe
