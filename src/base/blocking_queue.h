#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

namespace eagerpipe {

/// A bounded queue from one thread to another. If it is never full, it may have any number of either.
template <class Element>
class BlockingQueue {
 public:
  explicit BlockingQueue(size_t max_size) : max_size_(max_size) {}

  /// Waits for space. Returns false if the queue is closed.
  bool push(Element element) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_closed_ || elements_.size() < max_size_; });
    if (is_closed_) {
      return false;
    }
    elements_.push_back(std::move(element));
    lock.unlock();
    changed_.notify_one();
    return true;
  }

  /// Waits for an element. Returns false if the queue is closed.
  bool pop(Element& element) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_closed_ || !elements_.empty(); });
    if (is_closed_) {
      return false;
    }
    element = std::move(elements_.front());
    elements_.pop_front();
    lock.unlock();
    changed_.notify_one();
    return true;
  }

  /// Ends all present and later waits. The remaining elements are not returned.
  void close() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
  }

 private:
  size_t max_size_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Element> elements_;
  bool is_closed_ = false;
};

}  // namespace eagerpipe
