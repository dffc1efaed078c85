#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/time.h"

namespace eagerpipe::replication {

/// The holders that a lagging stream has left, and the rate that it had with each. Only a trial shows the rate between
/// two machines, or that the stream's source is the limit. A handover passes this record on.
class HolderTrials {
 public:
  /// The wait doubles once every holder has been tried, because the stream may lag with any of them.
  bool is_move_due() const {
    const uint32_t exponent = std::clamp(move_count_, kFreeMoveCount, kFreeMoveCount + kMaxExponent) - kFreeMoveCount;
    return move_count_ == 0 || time_since_move_ >= kMeasurementTime * (1U << exponent);
  }

  /// Whether `shard` has carried the stream clearly faster than `byte_rate`. Null if it has not been tried recently.
  std::optional<bool> was_faster(ShardId shard, double byte_rate) const {
    const auto trial = std::ranges::find(trials_, shard, &Trial::shard);
    return trial == trials_.end() ? std::nullopt : std::optional(trial->byte_rate > kMinRateRatio * byte_rate);
  }

  void record_move(ShardId left_shard, double byte_rate) {
    std::erase_if(trials_, [left_shard](const Trial& trial) { return trial.shard == left_shard; });
    trials_.push_back({left_shard, byte_rate});
    ++move_count_;
    time_since_move_ = {};
  }

  void advance_time(Duration elapsed, bool is_lagging) {
    time_since_move_ += elapsed;
    time_since_lag_ = is_lagging ? 0s : time_since_lag_ + elapsed;
    move_count_ = time_since_lag_ < kLifetime ? move_count_ : 0;
    if (time_since_move_ >= kLifetime) {
      trials_.clear();
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(trials_, move_count_, time_since_move_, time_since_lag_);
  }

 private:
  static constexpr Duration kMeasurementTime = 1s;
  static constexpr uint32_t kFreeMoveCount = 2;
  static constexpr uint32_t kMaxExponent = 7;
  /// The rate of a machine that is short of CPU time varies by less from one second to the next.
  static constexpr double kMinRateRatio = 1.5;
  static constexpr Duration kLifetime = 30s;

  struct Trial {
    ShardId shard;
    double byte_rate = 0;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(shard, byte_rate);
    }
  };

  std::vector<Trial> trials_;
  uint32_t move_count_ = 0;
  Duration time_since_move_{};
  Duration time_since_lag_{};
};

}  // namespace eagerpipe::replication
