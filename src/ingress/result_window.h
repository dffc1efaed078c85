#pragma once

#include <cstdint>

#include "base/rate_meter.h"

namespace eagerpipe {

/// Limits the bytes without a result of a stream whose results are late, to those that it gets results for in a second.
/// The stages and the sink then always have a backlog to work on, and their schedulers decide which streams wait.
class ResultWindow {
 public:
  bool is_active(TimePoint now) const { return now < end_time_; }
  /// It stays active while it holds the tap back, because the tap's whole backlog would otherwise enter the log.
  void activate(TimePoint now) { end_time_ = now + kLifetime; }
  void deactivate() { end_time_ = {}; }

  void record_results(uint64_t byte_count, TimePoint now) { result_rate_.add(static_cast<double>(byte_count), now); }
  /// It is never 0, so a stream without a pending chunk may send one.
  uint64_t get_bytes(TimePoint now) const { return static_cast<uint64_t>(result_rate_.get_rate(now)) + 1; }

 private:
  static constexpr Duration kLifetime = 4s;

  TimePoint end_time_;
  RateMeter<1000> result_rate_;
};

}  // namespace eagerpipe
