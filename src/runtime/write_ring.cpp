#include "runtime/write_ring.h"

#include <system_error>
#include <utility>

#include <liburing.h>
#include <sys/epoll.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

/// The kernel is short of memory or was interrupted, and has left the request in the queue.
bool is_temporary_failure(int submit_result) {
  return submit_result == 0 || submit_result == -EAGAIN || submit_result == -ENOMEM || submit_result == -EINTR;
}

}  // namespace

void WriteRing::RingDeleter::operator()(io_uring* ring) const {
  io_uring_queue_exit(ring);
  delete ring;
}

WriteRing::WriteRing(EpollLoop& loop, std::function<void(int)> on_complete)
    : on_complete_(std::move(on_complete)), retry_timer_(loop, [this] { submit_queued_write(); }) {
  // IORING_SETUP_DEFER_TASKRUN would need an eventfd, whose only signal can precede the completion. It would also keep
  // other threads from cancelling a write. See journal/log-storage.md.
  auto ring = std::make_unique<io_uring>();
  if (const int result = io_uring_queue_init(1, ring.get(), 0); result < 0) {
    throw std::system_error(-result, std::generic_category(), "io_uring_setup");
  }
  ring_.reset(ring.release());
  // A seccomp filter may allow the setup and forbid submissions.
  if (const int result = io_uring_get_events(ring_.get()); result < 0) {
    throw std::system_error(-result, std::generic_category(), "io_uring_enter");
  }
  // The watch is level-triggered, so it fires for as long as a completion is queued.
  watch_.emplace(loop, ring_->ring_fd, EPOLLIN, [this](uint32_t /*events*/) { handle_event(); });
}

WriteRing::~WriteRing() {
  cancel_write();
}

void WriteRing::cancel_write() {
  while (retry_timer_.is_active()) {
    retry_timer_.cancel();
    submit_queued_write();
  }
  if (is_submitted_) {
    take_result();
  }
}

void WriteRing::submit_write(int descriptor, std::span<const iovec> vectors, uint64_t offset) {
  io_uring_sqe* request = io_uring_get_sqe(ring_.get());
  EAGERPIPE_CHECK(request != nullptr && !is_submitted_);
  io_uring_prep_writev2(request, descriptor, vectors.data(), vectors.size(), offset, RWF_DSYNC);
  submit_queued_write();
}

void WriteRing::submit_queued_write() {
  const int result = io_uring_submit(ring_.get());
  is_submitted_ = result == 1;
  if (!is_submitted_) {
    EAGERPIPE_CHECK(is_temporary_failure(result));
    retry_timer_.start_after(1ms);
  }
}

int WriteRing::take_result() {
  io_uring_cqe* completion = nullptr;
  int wait_result = 0;
  do {
    wait_result = io_uring_wait_cqe(ring_.get(), &completion);
  } while (wait_result == -EINTR);
  // The caller is about to free the buffers.
  EAGERPIPE_CHECK(wait_result == 0);
  const int result = completion->res;
  io_uring_cqe_seen(ring_.get(), completion);
  is_submitted_ = false;
  return result;
}

void WriteRing::handle_event() {
  if (io_uring_cq_ready(ring_.get()) > 0) {
    on_complete_(take_result());
  }
}

}  // namespace eagerpipe
