#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <utility>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// A FIFO of bytes in linked blocks. All queues reuse the block that was freed last, which is still in cache.
class BlockQueue {
  struct Block {
    Block* next = nullptr;
    std::array<uint8_t, 16376> bytes;
  };

 public:
  /// Outlives its queues.
  struct Pool {
    std::deque<Block> blocks;
    Block* first_free = nullptr;
  };

  explicit BlockQueue(Pool& pool) : pool_(pool) {}
  BlockQueue(const BlockQueue&) = delete;
  BlockQueue& operator=(const BlockQueue&) = delete;
  ~BlockQueue() {
    while (front_ != nullptr) {
      release_front();
    }
  }

  void append_bytes(ByteView bytes) {
    while (!bytes.empty()) {
      if (front_ == nullptr || write_offset_ == back_->bytes.size()) {
        add_block();
      }
      const size_t size = std::min(bytes.size(), back_->bytes.size() - write_offset_);
      std::memmove(&back_->bytes[write_offset_], bytes.data(), size);
      write_offset_ += size;
      bytes = bytes.subspan(size);
    }
  }

  /// The queue holds at least as many bytes as `destination`.
  void take_bytes(MutableByteView destination) {
    while (!destination.empty()) {
      const size_t end_offset = front_ == back_ ? write_offset_ : front_->bytes.size();
      const size_t size = std::min(destination.size(), end_offset - read_offset_);
      std::memmove(destination.data(), &front_->bytes[read_offset_], size);
      read_offset_ += size;
      destination = destination.subspan(size);
      if (read_offset_ == end_offset) {
        release_front();
      }
    }
  }

 private:
  void add_block() {
    Block* block = pool_.first_free == nullptr ? &pool_.blocks.emplace_back() : pool_.first_free;
    pool_.first_free = std::exchange(block->next, nullptr);
    (front_ == nullptr ? front_ : back_->next) = block;
    back_ = block;
    write_offset_ = 0;
  }

  void release_front() {
    Block* block = front_;
    front_ = std::exchange(block->next, pool_.first_free);
    pool_.first_free = block;
    read_offset_ = 0;
  }

  Pool& pool_;
  /// Null if the queue is empty; `back_` is then stale.
  Block* front_ = nullptr;
  Block* back_ = nullptr;
  size_t read_offset_ = 0;
  size_t write_offset_ = 0;
};

}  // namespace eagerpipe
