#pragma once

#include "storage/log_store.h"

namespace eagerpipe {

/// Removes every byte from the log's files that no live entry has at its start. Dead bytes cannot be attributed, since
/// they include abandoned fragments and the stale ends of recycled files. So it copies the live records of all segments
/// to new files, and removes the old ones or passes them to the archive. A crash only makes that start again.
class LogEraser {
 public:
  /// It copies at most this many bytes per second.
  static constexpr double kCopyRate = 100e6;

  LogEraser(EventLoop& loop, LogStore& store);

  bool is_done() const { return !timer_.is_active(); }

 private:
  void advance_erasure();

  EventLoop& loop_;
  LogStore& store_;
  SegmentLog& segments_;
  const uint64_t last_sequence_;
  /// The segment that the compactor was last asked to free, and the earliest time of the next request.
  uint64_t requested_sequence_ = 0;
  TimePoint request_time_;
  Timer timer_;
};

}  // namespace eagerpipe
