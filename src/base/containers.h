#pragma once

#include <boost/intrusive/list.hpp>

namespace eagerpipe {

/// A base class for the elements of a WaitList. An element leaves its list when it is destroyed.
template <class Tag = void>
using WaitListHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// A queue of objects that it does not own. An object is in at most one list of a Tag.
template <class T, class Tag = void>
class WaitList {
 public:
  bool empty() const { return list_.empty(); }

  /// Does nothing if `element` is already in a list of this Tag.
  void push(T& element) {
    if (!static_cast<WaitListHook<Tag>&>(element).is_linked()) {
      list_.push_back(element);
    }
  }

  /// `element` must not be in a list of this Tag.
  void push_front(T& element) { list_.push_front(element); }

  T& pop() {
    T& element = list_.front();
    list_.pop_front();
    return element;
  }

  /// Pops each current element and calls `function`, which may push or destroy any element.
  template <class Function>
  void drain(Function function) {
    WaitList current;
    current.list_.swap(list_);
    while (!current.empty()) {
      function(current.pop());
    }
  }

  /// Like drain, but stops once `function` has returned false, for no progress, `max_retry_count` times in a row. The
  /// elements that it has not reached stay at the front, and those that made progress go last, so that none starves.
  template <class Function>
  void drain_while_ready(size_t max_retry_count, Function function) {
    WaitList current;
    current.list_.swap(list_);
    WaitList unserved;
    WaitList served;
    for (size_t retry_count = 0; !current.empty() && retry_count < max_retry_count;) {
      retry_count = function(current.pop()) ? 0 : retry_count + 1;
      (retry_count == 0 ? served : unserved).append(*this);
    }
    append(current);
    append(unserved);
    append(served);
  }

 private:
  void append(WaitList& other) { list_.splice(list_.end(), other.list_); }

  boost::intrusive::list<T, boost::intrusive::base_hook<WaitListHook<Tag>>, boost::intrusive::constant_time_size<false>>
      list_;
};

}  // namespace eagerpipe
