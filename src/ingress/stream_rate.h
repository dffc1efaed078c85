#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "base/load_control.h"
#include "base/rate_meter.h"

namespace eagerpipe {

/// A stream's recent byte rate, and its established one: the highest that it has lately sustained while no resource was
/// short. The established rate is the stream's weight in scheduling, and traffic above it is excess.
class StreamRate {
 public:
  explicit StreamRate(TimePoint now) : open_time_(now), arrival_time_(now), covered_time_(now) {}

  /// For a stream from another primary, whose tap may have waited for seconds.
  void restore_rate(double byte_rate, TimePoint now) {
    recent_.set_rate(byte_rate, now);
    established_byte_rate_ = byte_rate;
    open_time_ = covered_time_ = live_time_ = now - kLoadControl.established_rate_lifetime;
    update_time_ = now;
  }

  double get_recent_rate(TimePoint now) const { return recent_.get_rate(now); }
  double get_established_rate() const { return established_byte_rate_; }

  /// When the latest chunk was admitted, or the stream opened.
  TimePoint get_arrival_time() const { return arrival_time_; }

  /// Whether the established rate covers a chunk from the tap. A tap that has stalled may make up for that time.
  bool covers_arrival(uint64_t byte_count, TimePoint now) const {
    return to_seconds(now - covered_time_) * get_tolerated_rate() > static_cast<double>(byte_count);
  }

  /// The tap mostly sends a chunk when it is due, and has no other waiting.
  bool is_paced() const { return waiting_header_fraction_ < 0.5; }

  /// `is_queued` says that the chunk before `sequence` is not accepted yet. A repeated header has waited too.
  void record_header(uint64_t sequence, bool is_queued) {
    const bool is_repeated = std::exchange(header_count_, sequence + 1) > sequence;
    waiting_header_fraction_ = std::lerp(waiting_header_fraction_, is_queued || is_repeated ? 1 : 0, kHeaderWeight);
  }

  void record_arrival(uint64_t byte_count, TimePoint now) {
    recent_.add(static_cast<double>(byte_count), now);
    arrival_time_ = now;
    if (covers_arrival(byte_count, now)) {
      covered_time_ = std::max(covered_time_ + from_seconds(static_cast<double>(byte_count) / get_tolerated_rate()),
                               now - kLoadControl.established_rate_lifetime);
    }
  }

  /// A chunk is forwarded without having waited in the log. A bulk transfer always waits, so it establishes no rate.
  void record_prompt_chunk(bool is_capacity_short, TimePoint now) {
    const double decay = to_seconds(now - update_time_) / to_seconds(kLoadControl.established_rate_lifetime);
    // The meter starts at zero. Uncorrected, a shortage would fix a young stream's established rate below its real one.
    const double age = std::max(to_seconds(now - open_time_) * 1000 / kTimeConstantMs, 0.5);
    const double recent = recent_.get_rate(now) / (age < 5 ? 1 - std::exp(-age) : 1);
    established_byte_rate_ = std::max(established_byte_rate_ / (1 + decay),
                                      is_capacity_short ? std::min(recent, established_byte_rate_) : recent);
    live_time_ = update_time_ = now;
  }

  /// Returns true if the established rate since the last prompt chunk covers `byte_count` more bytes. A stream that was
  /// merely delayed thus stays live. One excess chunk would block its later ones for as long as a failure's backlog
  /// lasts.
  bool take_live_bytes(uint64_t byte_count, TimePoint now) {
    if (to_seconds(now - live_time_) * get_tolerated_rate() <= static_cast<double>(byte_count)) {
      return false;
    }
    live_time_ += from_seconds(static_cast<double>(byte_count) / get_tolerated_rate());
    return true;
  }

 private:
  static constexpr int kTimeConstantMs = 2000;
  static constexpr double kHeaderWeight = 0.1;

  double get_tolerated_rate() const { return established_byte_rate_ * kLoadControl.established_rate_tolerance; }

  RateMeter<kTimeConstantMs> recent_;
  double established_byte_rate_ = 0;
  uint64_t header_count_ = 0;
  double waiting_header_fraction_ = 0;
  TimePoint open_time_;
  TimePoint update_time_;
  TimePoint arrival_time_;
  /// The admitted chunks, and those forwarded as live traffic, have used the established rate up to these times.
  TimePoint covered_time_;
  TimePoint live_time_;
};

}  // namespace eagerpipe
