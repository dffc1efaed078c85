#pragma once

#include <utility>

#include "base/ring_queue.h"
#include "transport/link.h"

namespace eagerpipe::transport {

/// A channel's received items. Most channels have one at a time, so the first needs no allocation.
class ItemQueue {
 public:
  bool empty() const { return !has_first_; }
  size_t size() const { return has_first_ ? 1 + later_items_.size() : 0; }
  ChannelItem& front() { return first_; }
  const ChannelItem& operator[](size_t index) const { return index == 0 ? first_ : later_items_[index - 1]; }

  void push_back(ChannelItem item) {
    if (std::exchange(has_first_, true)) {
      later_items_.push_back(std::move(item));
    } else {
      first_ = std::move(item);
    }
  }

  void pop_front() {
    has_first_ = !later_items_.empty();
    first_ = has_first_ ? later_items_.pop_front() : ChannelItem{};
  }

  void clear() { *this = {}; }

 private:
  ChannelItem first_;
  RingQueue<ChannelItem, 0> later_items_;
  bool has_first_ = false;
};

}  // namespace eagerpipe::transport
