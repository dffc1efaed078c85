#include "tap/connection_queue.h"

#include "tap/stream_reader.h"

namespace eagerpipe {

bool ConnectionQueue::push_connection(std::shared_ptr<SenderConnection> connection) {
  const std::scoped_lock lock(mutex_);
  if (!is_closed_) {
    connections_.push_back(std::move(connection));
    changed_.notify_one();
  }
  return !is_closed_;
}

void ConnectionQueue::close(bool has_ended) {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  connections_.resize(has_ended ? 0 : connections_.size());
  changed_.notify_one();
}

void ConnectionQueue::read_connections(const LiveContext& context) {
  StreamReader reader(context, StreamCapture::Kind::kOneOfCaptures);
  while (true) {
    const Duration timeout = context.writer.run_timers() * 1ms;
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, timeout, [this] { return is_closed_ || !connections_.empty(); })) {
      const TimePoint time = idle_time;
      lock.unlock();
      reader.advance_quiet_time(time);
    } else if (connections_.empty()) {
      return;
    } else {
      const std::shared_ptr<SenderConnection> connection = std::move(connections_.front());
      connections_.pop_front();
      lock.unlock();
      reader.read_connection(*connection);
    }
  }
}

}  // namespace eagerpipe
