#pragma once

#include <array>

#include "runtime/event_loop.h"
#include "transport/link.h"

namespace eagerpipe::transport {

/// Decides how much latency a shard spends to save wake-ups and TCP messages: nothing while it is lightly loaded, a
/// third of `transport.max_batch_interval_ms` per link while it is busy, and all of it near saturation. See
/// journal/event-batching.md.
class BatchPolicy {
 public:
  /// The links of one service and direction, among which the shard's output of one kind is divided.
  struct LinkGroup {
    Service service;
    bool is_accepted;
  };

  BatchPolicy(EventLoop& loop, Duration max_interval) : loop_(loop), max_interval_(max_interval) {}
  ~BatchPolicy() {
    expedite_input();
    loop_.set_write_interval({});
  }

  void record_readable_channel() { ++readable_channel_count_; }
  void record_received_bytes(size_t bytes) { received_bytes_ += bytes; }
  /// Counts a link that has sent since the last update.
  void record_active_link(LinkGroup group) { ++groups_[get_index(group)].link_count; }
  /// Adapts the intervals to what was recorded since the last call.
  void update();
  /// Until the next update, the loop reads input at once, because a transfer's speed depends on its round trips.
  void expedite_input() { loop_.set_input_interval({}); }

  /// A link sends small output at most once per this interval.
  Duration get_send_interval(LinkGroup group) const { return groups_[get_index(group)].send_interval; }
  /// From 0 for a shard whose CPU time is worth less than latency, to 1.
  double get_pressure() const { return pressure_; }

 private:
  struct GroupState {
    size_t link_count = 0;
    Duration send_interval{};
  };

  static constexpr size_t kGroupCount = 32;
  static size_t get_index(LinkGroup group) {
    return (static_cast<size_t>(group.service) * 2 + (group.is_accepted ? 1 : 0)) % kGroupCount;
  }

  EventLoop& loop_;
  Duration max_interval_;
  size_t readable_channel_count_ = 0;
  size_t received_bytes_ = 0;
  TimePoint update_time_;
  /// Moving averages per second. A channel becomes readable about once per small chunk.
  double chunk_rate_ = 0;
  double byte_rate_ = 0;
  double pressure_ = 0;
  std::array<GroupState, kGroupCount> groups_;
};

}  // namespace eagerpipe::transport
