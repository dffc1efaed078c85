#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include <sys/uio.h>

#include "runtime/epoll_loop.h"

struct io_uring;

namespace eagerpipe {

/// Performs one durable write at a time through io_uring, so that it needs no worker thread.
class WriteRing {
 public:
  /// `on_complete` gets the number of bytes written, or a negated errno. Throws std::system_error if the kernel
  /// lacks or forbids io_uring.
  WriteRing(EpollLoop& loop, std::function<void(int)> on_complete);
  WriteRing(const WriteRing&) = delete;
  WriteRing& operator=(const WriteRing&) = delete;
  ~WriteRing();

  void submit_write(int descriptor, std::span<const iovec> vectors, uint64_t offset);
  /// Waits for the outstanding write, and drops its result. Any thread may call it once the loop has stopped.
  void cancel_write();

 private:
  struct RingDeleter {
    void operator()(io_uring* ring) const;
  };

  void submit_queued_write();
  /// Waits for the completion of the submitted write.
  int take_result();
  void handle_event();

  const std::function<void(int)> on_complete_;
  std::unique_ptr<io_uring, RingDeleter> ring_;
  std::optional<EpollLoop::Watch> watch_;
  Timer retry_timer_;
  bool is_submitted_ = false;
};

}  // namespace eagerpipe
