#pragma once

#include <mutex>
#include <optional>
#include <random>

#include "base/containers.h"
#include "base/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/poll_batcher.h"
#include "runtime/splice_writer.h"

namespace eagerpipe {

/// The real event loop. It may be created on one thread and run on another.
class EpollLoop final : public EventLoop {
 public:
  /// Reports the epoll events of a file descriptor, which must stay open while the watch exists. The handler may
  /// destroy the watch.
  class Watch : public WaitListHook<> {
   public:
    /// `events` is a mask such as EPOLLIN. Throws Error if epoll refuses `descriptor`, as it does a regular file.
    Watch(EpollLoop& loop, int descriptor, uint32_t events, std::function<void(uint32_t events)> handler);
    ~Watch();

   private:
    friend class EpollLoop;

    EpollLoop& loop_;
    int descriptor_;
    uint32_t ready_events_ = 0;
    Task task_;
  };

  EpollLoop();

  /// Runs until stop is called, and may then be called again. Exceptions of handlers propagate.
  void run();
  /// Thread-safe. Ends the current or the next run, after the functions that were posted before.
  void stop();

  /// In a forked process: drops the epoll instance and the watched descriptors, which the parent still uses. Each watch
  /// gets EPOLLHUP in the next run, and its descriptor is no longer a socket.
  void release_inherited_descriptors() noexcept;
  /// Lets the loop run again after that. Throws Error.
  void open_descriptors();

  /// Lets the TCP sockets that this loop gets from now on write by reference. A library must not call it, because the
  /// process then ignores SIGPIPE.
  void enable_splicing() { splice_writer_.emplace(); }
  /// Null without enable_splicing.
  SpliceWriter* get_splice_writer() { return splice_writer_ ? &*splice_writer_ : nullptr; }

  TimePoint refresh_time() override { return time_ = std::chrono::steady_clock::now(); }
  int64_t get_wall_time_s() const override;
  uint64_t generate_random() override { return random_(); }
  void post(std::function<void()> function) override;
  Duration get_idle_time() const override { return idle_time_; }
  Duration get_cpu_time() const override;
  void spin_for(Duration duration) override;

 private:
  void wait_for_events();
  void poll_events(TimePoint deadline);
  void run_posted_functions();

  WaitList<Watch> watches_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::optional<Watch> wake_watch_;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_functions_;
  std::mt19937_64 random_;
  Duration idle_time_{};
  bool is_stopping_ = false;
  PollBatcher batcher_;
  std::optional<SpliceWriter> splice_writer_;
};

}  // namespace eagerpipe
