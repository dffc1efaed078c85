#pragma once

#include "base/error.h"
#include "base/ring_queue.h"
#include "runtime/event_loop.h"
#include "transport/wire_format.h"

namespace eagerpipe::transport {

/// A link's unsent control records, as frame bodies. They are not in the pool, so they never wait for data (I2).
class ControlQueue {
 public:
  explicit ControlQueue(Task& flush_task) : flush_task_(flush_task) {}

  void append(RecordKind kind, uint32_t channel_id, MessageType type = 0, ByteView body = {}) {
    EAGERPIPE_CHECK(body.size() <= kMaxControlMessageBytes);
    const RecordHeader header{static_cast<uint32_t>(body.size()), channel_id, kind, type};
    if (bodies_.empty() || bodies_.back().size() + sizeof header + body.size() > kMaxControlFrameBytes) {
      bodies_.push_back({});
      bodies_.back().reserve(kInitialBodyBytes);
      flush_task_.schedule();
    }
    append_bytes(bodies_.back(), view_object(header));
    append_bytes(bodies_.back(), body);
  }

  /// Makes the link's next flush immediate.
  void expedite_flush() {
    is_expedited_ = true;
    flush_task_.schedule();
  }
  bool take_expedited() { return std::exchange(is_expedited_, false); }

  bool empty() const { return bodies_.empty(); }
  size_t get_frame_count() const { return bodies_.size(); }
  Bytes take_frame_body() { return bodies_.pop_front(); }
  void clear() { bodies_.clear(); }

 private:
  static constexpr size_t kInitialBodyBytes = 256;

  Task& flush_task_;
  RingQueue<Bytes> bodies_;
  bool is_expedited_ = false;
};

}  // namespace eagerpipe::transport
