#include "runtime/epoll_loop.h"

#include <cstring>
#include <thread>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

int check_result(int result, const char* call_name) {
  if (result < 0) {
    throw Error(ExitCode::kFailure, fmt::format("{} failed: {}", call_name, std::strerror(errno)));
  }
  return result;
}

uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

EpollLoop::Watch::Watch(EpollLoop& loop, int descriptor, uint32_t events, std::function<void(uint32_t)> handler)
    : loop_(loop),
      descriptor_(descriptor),
      task_(
          loop, [this, handler = std::move(handler)] { handler(ready_events_); }, Task::Phase::kEvents) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  check_result(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor_, &event), "epoll_ctl");
  loop_.watches_.push(*this);
}

EpollLoop::Watch::~Watch() {
  // Closing is not enough: a forked child keeps the registration alive until it calls exec.
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
}

EpollLoop::EpollLoop() {
  open_descriptors();
  refresh_time();
}

void EpollLoop::open_descriptors() {
  epoll_ = FileDescriptor(check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  // post signals only the first function of a queue, so an inherited queue needs a signal.
  wake_event_ =
      FileDescriptor(check_result(eventfd(posted_functions_.empty() ? 0 : 1, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  // Each write to an edge-triggered eventfd is an event, so the counter needs no read.
  wake_watch_.emplace(*this, wake_event_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { run_posted_functions(); });
  // Link ids must differ from those of a parent process.
  random_.seed(generate_seed());
}

void EpollLoop::release_inherited_descriptors() noexcept {
  epoll_ = FileDescriptor();
  wake_watch_.reset();
  watches_.drain([this](Watch& watch) {
    // The descriptor's owner closes its number later, so that stays in use.
    dup3(wake_event_.get(), watch.descriptor_, O_CLOEXEC);
    watch.ready_events_ = EPOLLHUP;
    watch.task_.schedule();
  });
}

void EpollLoop::run() {
  // The default slack makes every timer 50 microseconds late.
  prctl(PR_SET_TIMERSLACK, 1UL);
  while (!is_stopping_) {
    wait_for_events();
    run_iteration();
  }
  is_stopping_ = false;
}

void EpollLoop::stop() {
  post([this] { is_stopping_ = true; });
}

int64_t EpollLoop::get_wall_time_s() const {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

Duration EpollLoop::get_cpu_time() const {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

void EpollLoop::post(std::function<void()> function) {
  // The write is under the lock, so that the loop may be destroyed as soon as `function` has run.
  const std::lock_guard lock(posted_mutex_);
  posted_functions_.push_back(std::move(function));
  if (posted_functions_.size() == 1) {
    eventfd_write(wake_event_.get(), 1);
  }
}

void EpollLoop::spin_for(Duration duration) {
  const TimePoint deadline = refresh_time() + duration;
  while (refresh_time() < deadline) {
  }
}

void EpollLoop::wait_for_events() {
  const TimePoint start = refresh_time();
  const TimePoint deadline = get_next_deadline();
  const TimePoint next_poll_time = batcher_.compute_next_poll_time(*this);
  const TimePoint sleep_end_time = batcher_.compute_sleep_end_time(*this, deadline);
  if (deadline > start && sleep_end_time > start) {
    // Unlike epoll, this sleep is not ended by each packet or timer.
    std::this_thread::sleep_until(sleep_end_time);
    refresh_time();
  }
  // Polling in every iteration of a busy loop would split the next batch into many small ones.
  if (time_ >= next_poll_time) {
    poll_events(deadline);
  }
  if (deadline > start) {
    idle_time_ += time_ - start;
  }
}

void EpollLoop::poll_events(TimePoint deadline) {
  const Duration delay = std::max(deadline, time_) - time_;
  const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
  std::array<epoll_event, 256> events;
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(),
                                       deadline == TimePoint::max() ? nullptr : &timeout, nullptr);
  check_result(event_count < 0 && errno == EINTR ? 0 : event_count, "epoll_pwait2");
  batcher_.record_poll(refresh_time(), std::max(event_count, 0));
  // No handler runs here, so no watch in `events` can have been destroyed.
  for (int index = 0; index < event_count; ++index) {
    auto& watch = *static_cast<Watch*>(events[index].data.ptr);
    watch.ready_events_ = events[index].events;
    watch.task_.schedule();
  }
}

void EpollLoop::run_posted_functions() {
  std::vector<std::function<void()>> functions;
  {
    const std::lock_guard lock(posted_mutex_);
    functions.swap(posted_functions_);
  }
  for (const auto& function : functions) {
    function();
  }
}

}  // namespace eagerpipe
