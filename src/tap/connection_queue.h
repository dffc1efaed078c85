#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "tap/live_input.h"
#include "tap/sender_connection.h"

namespace eagerpipe {

/// Passes connections from a ConnectionRouter's thread to that of the stream that reads them.
class ConnectionQueue {
 public:
  /// Returns false if the stream has failed.
  bool push_connection(std::shared_ptr<SenderConnection> connection);
  /// No further connection comes. If the stream `has_ended`, this resets the queued ones.
  void close(bool has_ended);

  /// Spools the connections in order, until the queue is closed and empty.
  void read_connections(const LiveContext& context);

  /// The stream's sender had no further connection until this time. It is set after the earlier ones are pushed.
  std::atomic<TimePoint> idle_time;

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::shared_ptr<SenderConnection>> connections_;
  bool is_closed_ = false;
};

}  // namespace eagerpipe
