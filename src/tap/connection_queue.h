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
  /// The stream's sender had no further connection until `time`.
  void set_idle_time(TimePoint time);
  /// No further connection comes.
  void close();
  /// The stream has ended. This resets the queued connections.
  void abandon();

  /// Spools the connections in order, until the queue is closed and empty.
  void read_connections(const LiveContext& context);

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::shared_ptr<SenderConnection>> connections_;
  TimePoint idle_time_;
  bool is_closed_ = false;
};

}  // namespace eagerpipe
