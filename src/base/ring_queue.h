#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/prefetch.h"

namespace eagerpipe {

/// A FIFO queue that, unlike std::deque, allocates nothing until it is used and stays small while it is empty.
/// It frees its storage when it becomes empty with more than `kMaxIdleCapacity` slots.
template <class T, uint32_t kMaxIdleCapacity = 256>
class RingQueue {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  T& operator[](size_t index) { return items_[(head_ + index) & (capacity_ - 1)]; }
  const T& operator[](size_t index) const { return items_[(head_ + index) & (capacity_ - 1)]; }
  T& front() { return items_[head_]; }
  const T& front() const { return items_[head_]; }
  T& back() { return (*this)[size_ - 1]; }

  /// Starts loading the slot at `index`, which may be the free one after the last item.
  void prefetch_slot(size_t index) const { prefetch_object(capacity_ == 0 ? nullptr : &(*this)[index]); }

  void push_back(T item) {
    if (size_ == capacity_) {
      grow();
    }
    (*this)[size_++] = std::move(item);
  }

  T pop_front() {
    T item = std::exchange(items_[head_], T{});
    head_ = (head_ + 1) & (capacity_ - 1);
    decrement_size();
    return item;
  }

  void pop_back() {
    back() = T{};
    decrement_size();
  }

  void clear() { *this = {}; }

 private:
  static constexpr uint32_t kMinCapacity = 4;

  void decrement_size() {
    if (--size_ == 0 && capacity_ > kMaxIdleCapacity) {
      clear();
    }
  }

  void grow() {
    const uint32_t capacity = capacity_ == 0 ? kMinCapacity : capacity_ * 2;
    auto items = std::make_unique<T[]>(capacity);
    for (uint32_t i = 0; i < size_; ++i) {
      items[i] = std::move((*this)[i]);
    }
    items_ = std::move(items);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<T[]> items_;
  uint32_t capacity_ = 0;
  uint32_t head_ = 0;
  uint32_t size_ = 0;
};

}  // namespace eagerpipe
