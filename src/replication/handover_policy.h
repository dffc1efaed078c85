// When a primary gives a partition to a faster holder, or its payloads to a faster follower. See docs/replication.md.
#pragma once

#include <algorithm>
#include <optional>

#include "replication/messages.h"

namespace eagerpipe::replication {

/// Batching and the random arrival of large entries cause shorter delays on healthy machines. A chunk meets this delay
/// several times on its way through a slow one.
inline constexpr Duration kMinRemediedDelay = 12ms;
/// Of the delay that a shard tells its primaries. Each change costs them a message.
inline constexpr Duration kDelayResolution = 2ms;
/// An alternative must be this many times faster, so that the load which it gets does not make it the slower one.
inline constexpr int kMinDelayRatio = 3;
/// A round moves at most this fraction of a slow shard's or link's bytes, and at least one partition. The next round
/// sees its effect.
inline constexpr double kMaxRoundFraction = 0.25;
inline constexpr uint32_t kTicksPerRound = 5;

inline bool is_clearly_slower(Duration delay, Duration alternative_delay) {
  return delay > std::max(kMinRemediedDelay, kMinDelayRatio * alternative_delay);
}

/// How long a delay must have lasted before it repays a move of a partition with `live_bytes`, which a new backup must
/// fetch and a new primary may replay.
inline Duration get_remedy_cost(uint64_t live_bytes) {
  constexpr double kCopyBytesPerSecond = 50e6;
  return 1s + from_seconds(static_cast<double>(live_bytes) / kCopyBytesPerSecond);
}

/// The latest sample of a delay. Without samples it fades slowly, so that a link or a disk that has lost its load does
/// not look fast at once.
class FadingDelay {
 public:
  static constexpr Duration kFadingTime = 20s;

  /// Call it once per tick.
  void update(std::optional<Duration> sample) {
    is_current_ = sample.has_value();
    if (sample || delay_) {
      delay_ = sample ? *sample : *delay_ - *delay_ / (kFadingTime / kTickInterval);
    }
  }

  /// Null before the first sample.
  std::optional<Duration> get() const { return delay_; }
  /// Null unless the last tick had a sample.
  std::optional<Duration> get_current() const { return is_current_ ? delay_ : std::nullopt; }

 private:
  std::optional<Duration> delay_;
  bool is_current_ = false;
};

/// By how much the recent slow ticks outweigh the others, so that intermittent slowness counts and a single pause does
/// not. A tick counts in proportion to its delay, so a mild slowness must last longer.
class Slowness {
 public:
  /// Call it once per tick. `delay` is null without traffic, which says little.
  void update(std::optional<Duration> delay, Duration alternative_delay) {
    is_slow_ = delay && is_clearly_slower(*delay, alternative_delay);
    if (delay) {
      mean_delay_ += (std::min(*delay, kMinWeightDelay) - mean_delay_) / 5;
    }
    if (is_slow_) {
      duration_ +=
          kTickInterval * (std::clamp(*delay, kMinWeightDelay, kFullWeightDelay) / 1ms) / (kFullWeightDelay / 1ms);
    } else if (!delay) {
      duration_ -= duration_ / 20;
    } else if (!is_clearly_slower(mean_delay_, alternative_delay)) {
      duration_ -= duration_ / 5;
    }
  }

  /// Zero unless the last tick was slow.
  Duration get_duration() const { return is_slow_ ? duration_ : 0s; }

 private:
  /// About what a handover adds to the chunks that it meets.
  static constexpr Duration kFullWeightDelay = 200ms;
  /// A shorter delay counts as this one, so that it is remedied within seconds too.
  static constexpr Duration kMinWeightDelay = 40ms;

  /// The delay of a machine that is short of CPU time varies so much that its fast ticks say nothing.
  Duration mean_delay_{};
  Duration duration_{};
  bool is_slow_ = false;
};

/// Spaces the moves of one partition. The delay doubles while they recur, because the partition's own load may be what
/// makes each of its holders slow.
class MoveBackoff {
 public:
  bool is_due(TimePoint now) const { return now >= next_time_; }

  void record_move(TimePoint now) {
    delay_ = now > next_time_ + kResetTime ? kMinDelay : std::clamp(2 * delay_, kMinDelay, kMaxDelay);
    next_time_ = now + delay_;
  }

 private:
  static constexpr Duration kMinDelay = 4s;
  static constexpr Duration kMaxDelay = 128s;
  static constexpr Duration kResetTime = 30s;

  Duration delay_{};
  TimePoint next_time_;
};

}  // namespace eagerpipe::replication
