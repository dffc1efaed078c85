#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include <sys/uio.h>

#include "runtime/epoll_loop.h"

struct io_uring;

namespace eagerpipe {

/// Performs one durable write at a time through io_uring, so that no thread sleeps or wakes for it. Only the thread
/// that has created it may use it.
class WriteRing {
 public:
  /// `on_complete` gets the number of bytes written, or a negated errno. Throws std::system_error if the kernel is
  /// older than 6.1 or forbids io_uring.
  WriteRing(EpollLoop& loop, std::function<void(int)> on_complete);
  WriteRing(const WriteRing&) = delete;
  WriteRing& operator=(const WriteRing&) = delete;
  ~WriteRing();

  void submit_write(int descriptor, std::span<const iovec> vectors, uint64_t offset);
  /// Waits for the outstanding write, and drops its result.
  void cancel_write();

 private:
  void submit_queued_write();
  void handle_event();

  const std::function<void(int)> on_complete_;
  const FileDescriptor event_;
  const std::unique_ptr<io_uring> ring_;
  std::optional<EpollLoop::Watch> watch_;
  Timer retry_timer_;
  bool is_submitted_ = false;
};

}  // namespace eagerpipe
