#include "runtime/write_ring.h"

#include <system_error>

#include <liburing.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/error.h"

namespace eagerpipe {

WriteRing::WriteRing(EpollLoop& loop, std::function<void(int)> on_complete)
    : on_complete_(std::move(on_complete)),
      event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      ring_(std::make_unique<io_uring>()),
      retry_timer_(loop, [this] { submit_queued_write(); }) {
  // With these flags a completion does not interrupt the thread, which sees it at its next poll.
  if (const int result = io_uring_queue_init(1, ring_.get(), IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
      result < 0) {
    throw std::system_error(-result, std::generic_category(), "io_uring_setup");
  }
  if (const int result = io_uring_register_eventfd(ring_.get(), event_.get()); result < 0) {
    io_uring_queue_exit(ring_.get());
    throw std::system_error(-result, std::generic_category(), "io_uring_register");
  }
  watch_.emplace(loop, event_.get(), EPOLLIN | EPOLLET, [this](uint32_t /*events*/) { handle_event(); });
}

WriteRing::~WriteRing() {
  cancel_write();
  io_uring_queue_exit(ring_.get());
}

void WriteRing::cancel_write() {
  while (retry_timer_.is_active()) {
    retry_timer_.cancel();
    submit_queued_write();
  }
  io_uring_cqe* completion = nullptr;
  while (is_submitted_ && io_uring_wait_cqe(ring_.get(), &completion) == -EINTR) {
  }
  // The caller is about to free the buffers.
  EAGERPIPE_CHECK(!is_submitted_ || completion != nullptr);
  io_uring_cqe_seen(ring_.get(), completion);
  is_submitted_ = false;
}

void WriteRing::submit_write(int descriptor, std::span<const iovec> vectors, uint64_t offset) {
  io_uring_prep_writev2(io_uring_get_sqe(ring_.get()), descriptor, vectors.data(), vectors.size(), offset, RWF_DSYNC);
  submit_queued_write();
}

void WriteRing::submit_queued_write() {
  // A kernel that is short of memory leaves the request in the queue.
  is_submitted_ = io_uring_submit(ring_.get()) == 1;
  if (!is_submitted_) {
    retry_timer_.start_after(1ms);
  }
}

void WriteRing::handle_event() {
  io_uring_cqe* completion = nullptr;
  if (is_submitted_ && io_uring_get_events(ring_.get()) >= 0 && io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    const int result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    is_submitted_ = false;
    on_complete_(result);
  }
}

}  // namespace eagerpipe
