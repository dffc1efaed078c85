#pragma once

#include "stages/events/expiring_table.h"

namespace eagerpipe {

/// How long after its first packet an unanswered flow can end: a SYN's retransmissions and the default TCP timeout.
inline constexpr uint32_t kFlowDelayS = 430;

/// A Value for each key and window of packet time. Flows end in the order of their timeouts, not of their packets, so a
/// key has several open windows, and each grows in both directions until it has the full length.
template <class Value>
class WindowTable {
 public:
  explicit WindowTable(uint32_t window_s) : window_s_(window_s) {}

  /// Returns the value of the window that would count a packet of `packet_s`, or null.
  const Value* find(uint64_t key, uint32_t packet_s, uint32_t now_s) const {
    const Window* const window = select_window(key, packet_s, now_s).second;
    return window != nullptr ? &window->value : nullptr;
  }

  /// Extends or starts a window so that it includes `packet_s`. The value is valid until the next insertion.
  Value& find_or_insert(uint64_t key, uint32_t packet_s, uint32_t now_s) {
    constexpr int64_t kMaxDelayS = 3600;
    const auto [slot_key, window] = select_window(key, packet_s, now_s);
    auto& entry = windows_.find_or_insert(slot_key, now_s, 0);
    if (window == nullptr) {
      entry.value = {packet_s, packet_s};
    }
    entry.value.first_s = std::min(entry.value.first_s, packet_s);
    entry.value.last_s = std::max(entry.value.last_s, packet_s);
    entry.start_s = now_s;
    entry.lifetime_s = window_s_ + std::clamp<int64_t>(int64_t{now_s} - packet_s, kFlowDelayS, kMaxDelayS);
    return entry.value.value;
  }

  size_t enforce_limits(uint32_t now_s, size_t max_size) { return windows_.enforce_limits(now_s, max_size); }
  size_t get_state_bytes() const { return windows_.get_state_bytes(); }

  void save_state(ByteWriter& writer) const { writer(windows_); }

  /// A snapshot of `version` 1 has one window for each key.
  void load_state(ByteReader& reader, uint8_t version) {
    if (version >= 2) {
      reader(windows_);
      return;
    }
    ExpiringTable<Value> values;
    reader(values);
    values.visit_entries([this](uint64_t key, const auto& entry) {
      windows_.find_or_insert(get_slot_key(key, entry.start_s / window_s_, 0), entry.start_s, window_s_ + kFlowDelayS)
          .value = {entry.start_s, entry.start_s, entry.value};
    });
  }

 private:
  struct Window {
    uint32_t first_s = 0;
    uint32_t last_s = 0;
    Value value{};

    uint8_t get_weight() const
      requires requires(Value other) { other.get_weight(); }
    {
      return value.get_weight();
    }
  };

  static uint64_t get_slot_key(uint64_t key, uint64_t interval_index, uint64_t slot_index) {
    return key + (2 * interval_index + slot_index) * 0x9e3779b97f4a7c15;
  }

  /// Returns the key of the earliest window that can include `packet_s`, and that window; or a free key and null.
  ///
  /// A window is stored under the interval of window_s_ in which it began. If it has grown beyond that interval, it may
  /// not reach the interval's other end. The interval's second slot counts those packets, and no others.
  std::pair<uint64_t, const Window*> select_window(uint64_t key, uint32_t packet_s, uint32_t now_s) const {
    const uint64_t interval_index = packet_s / window_s_;
    bool has_first_slot = false;
    for (const uint64_t index : {interval_index - 1, interval_index, interval_index + 1}) {
      const Window* const window = windows_.find(get_slot_key(key, index, 0), now_s);
      if (window != nullptr && std::max(window->last_s, packet_s) - std::min(window->first_s, packet_s) < window_s_) {
        return {get_slot_key(key, index, 0), window};
      }
      has_first_slot |= window != nullptr && index == interval_index;
    }
    const uint64_t slot_key = get_slot_key(key, interval_index, has_first_slot ? 1 : 0);
    return {slot_key, has_first_slot ? windows_.find(slot_key, now_s) : nullptr};
  }

  uint32_t window_s_;
  ExpiringTable<Window> windows_;
};

}  // namespace eagerpipe
