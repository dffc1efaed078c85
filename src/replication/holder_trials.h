#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/time.h"

namespace eagerpipe::replication {

/// The primaries and backups that a lagging stream has left, and the rate that it had with each. Only a trial shows the
/// rate between two machines, or that the stream's source is the limit. A handover passes this record on.
class HolderTrials {
 public:
  enum class Duty : uint8_t { kPrimary, kBackup };

  /// Whether the present holders have carried the stream for long enough to be judged.
  bool is_measured() const { return time_since_change_ >= kMeasurementTime; }

  /// The wait doubles once every holder has been the primary, because the stream may lag with any of them.
  bool is_handover_due() const {
    const uint32_t exponent =
        std::clamp(handover_count_, kFreeHandoverCount, kFreeHandoverCount + kMaxExponent) - kFreeHandoverCount;
    return handover_count_ == 0 || time_since_handover_ >= kMeasurementTime * (1U << exponent);
  }

  /// If so many backups were too slow, the primary's own ports probably are.
  bool has_exhausted_backups() const {
    return std::ranges::count(trials_, Duty::kBackup, &Trial::duty) >= kMaxBackupCount;
  }

  /// Whether the stream was clearly faster than `byte_rate` while `shard` had `duty`. Null without a recent trial.
  std::optional<bool> was_faster(ShardId shard, Duty duty, double byte_rate) const {
    const auto trial = std::ranges::find_if(trials_, [&](const Trial& other) { return other.is_of(shard, duty); });
    return trial == trials_.end() ? std::nullopt : std::optional(trial->byte_rate > kMinRateRatio * byte_rate);
  }

  /// `shard` loses `duty`. The trials of backups say nothing about their paths from another primary.
  void record_trial(ShardId shard, Duty duty, double byte_rate) {
    std::erase_if(trials_, [&](const Trial& trial) {
      return trial.is_of(shard, duty) || (duty == Duty::kPrimary && trial.duty == Duty::kBackup);
    });
    trials_.push_back({shard, duty, byte_rate});
    time_since_change_ = {};
    if (duty == Duty::kPrimary) {
      ++handover_count_;
      time_since_handover_ = {};
    }
  }

  void advance_time(Duration elapsed, bool is_lagging) {
    time_since_change_ += elapsed;
    time_since_handover_ += elapsed;
    time_since_lag_ = is_lagging ? 0s : time_since_lag_ + elapsed;
    handover_count_ = time_since_lag_ < kLifetime ? handover_count_ : 0;
    if (time_since_change_ >= kLifetime) {
      trials_.clear();
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(trials_, handover_count_, time_since_change_, time_since_handover_, time_since_lag_);
  }

 private:
  static constexpr Duration kMeasurementTime = 1s;
  static constexpr uint32_t kFreeHandoverCount = 2;
  static constexpr uint32_t kMaxExponent = 7;
  static constexpr ptrdiff_t kMaxBackupCount = 2;
  /// The rate of a machine that is short of CPU time varies by less from one second to the next.
  static constexpr double kMinRateRatio = 1.5;
  static constexpr Duration kLifetime = 30s;

  struct Trial {
    ShardId shard;
    Duty duty = Duty::kPrimary;
    double byte_rate = 0;

    bool is_of(ShardId other_shard, Duty other_duty) const { return shard == other_shard && duty == other_duty; }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(shard, duty, byte_rate);
    }
  };

  std::vector<Trial> trials_;
  uint32_t handover_count_ = 0;
  Duration time_since_change_ = kMeasurementTime;
  Duration time_since_handover_{};
  Duration time_since_lag_{};
};

}  // namespace eagerpipe::replication
