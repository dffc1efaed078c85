#include "runtime/basic_socket.h"

#include <utility>

namespace eagerpipe {

BasicSocket::BasicSocket(EventLoop& loop)
    : dispatch_task_(
          loop, [this] { dispatch_events(); }, Task::Phase::kEvents) {}

BasicSocket::~BasicSocket() {
  if (is_destroyed_ != nullptr) {
    *is_destroyed_ = true;
  }
}

void BasicSocket::set_handler(SocketHandler& handler) {
  handler_ = &handler;
  if (is_readable_ || is_writable_ || is_closed()) {
    dispatch_task_.schedule();
  }
}

void BasicSocket::set_readable(bool is_readable) {
  is_readable_ = is_readable;
  if (is_readable_ || is_closed()) {
    dispatch_task_.schedule();
  } else if (!is_writable_) {
    dispatch_task_.cancel();
  }
}

void BasicSocket::report_writable() {
  is_writable_ = true;
  dispatch_task_.schedule();
}

void BasicSocket::report_closed(std::string reason) {
  if (!is_closed()) {
    close_reason_ = std::move(reason);
    dispatch_task_.schedule();
  }
}

void BasicSocket::dispatch_events() {
  if (handler_ == nullptr) {
    return;
  }
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  try {
    if (std::exchange(is_writable_, false)) {
      handler_->on_writable();
    }
    if (!is_destroyed && is_readable_) {
      handler_->on_readable();
    }
  } catch (...) {
    if (!is_destroyed) {
      is_destroyed_ = nullptr;
    }
    throw;
  }
  if (is_destroyed) {
    return;
  }
  is_destroyed_ = nullptr;
  set_readable(is_readable_);
  if (is_closed() && !is_readable_) {
    const std::string reason = *close_reason_;
    std::exchange(handler_, nullptr)->on_closed(reason);
  }
}

}  // namespace eagerpipe
