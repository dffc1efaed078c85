#pragma once

#include <deque>

#include "runtime/event_loop.h"

namespace eagerpipe {

/// Gives the senders turns to read their sources, so that the loop stays responsive and their memory is bounded.
class ReadScheduler {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    /// Returns the number of bytes that it has read.
    virtual size_t run_turn() = 0;

   private:
    friend class ReadScheduler;
    bool is_queued_ = false;
  };

  struct Counters {
    /// Changes with any progress.
    uint64_t activity_count = 0;
    uint64_t busy_reply_count = 0;
    bool has_reached_quota = false;
    uint64_t accepted_bytes = 0;
  };

  explicit ReadScheduler(EventLoop& loop) : loop_(loop), task_(loop, [this] { run_turns(); }) {}

  EventLoop& get_loop() const { return loop_; }
  void request_turn(Reader& reader);
  void cancel_turn(Reader& reader);
  /// Counts the memory of chunks that are not accepted. No reader gets a turn while that is at its limit.
  void add_buffered_bytes(size_t byte_count) { buffered_bytes_ += byte_count; }
  void remove_buffered_bytes(size_t byte_count);

  Counters counters;

 private:
  void run_turns();

  EventLoop& loop_;
  std::deque<Reader*> queue_;
  uint64_t buffered_bytes_ = 0;
  Task task_;
};

}  // namespace eagerpipe
