#pragma once

#include <algorithm>
#include <utility>

#include "protocol/route_messages.h"
#include "routing/imbalance_detector.h"

namespace eagerpipe {

/// Decides from its producers' notices how much of a stage shard's input should move to other shards. See
/// journal/node-selection.md.
class LoadShedder {
 public:
  void add_notice(const OverloadNotice& notice) {
    sum_ = {sum_.load + notice.load, sum_.mean_load + notice.mean_load, sum_.tolerance + notice.tolerance};
    ++notice_count_;
  }

  /// The number of the stage's nodes that are up. A raised tolerance would keep a new one from getting its share.
  void set_node_count(size_t node_count) {
    if (std::exchange(node_count_, node_count) < node_count) {
      detector_ = {};
    }
  }

  /// The excess of this round has a known cause, so it is no noise, and does not raise the tolerance.
  void exempt_round() { is_round_pending_ = false; }

  /// Streams with `fraction` of the shard's bytes were asked to move.
  void record_move(double fraction) {
    leaving_fraction_ = std::min(leaving_fraction_ + fraction, 1.0);
    if (std::exchange(is_round_pending_, false)) {
      detector_.record_move();
    }
  }

  /// Returns the fraction of the shard's bytes that should move now, usually 0.
  double end_interval(size_t producer_count, Duration interval) {
    const size_t notice_count = std::exchange(notice_count_, 0);
    const OverloadNotice sum = std::exchange(sum_, {});
    leaving_fraction_ *= LoadReport::kDecayPerInterval;
    // A notice from few producers is about their own links, and moving the others' streams would not help.
    if (5 * notice_count < 2 * producer_count || sum.mean_load <= 0) {
      detector_.update(0, ImbalanceDetector::kTolerance, interval);
      return 0;
    }
    const double ratio = sum.load * (1 - leaving_fraction_) / sum.mean_load;
    detector_.update(ratio - 1, sum.tolerance / static_cast<double>(notice_count), interval);
    if (!detector_.is_overloaded()) {
      return 0;
    }
    is_round_pending_ = true;
    detector_.restart();
    return std::min(kExcessShare * (1 - 1 / ratio), kMaxFraction);
  }

 private:
  /// Noise and queueing overstate the excess.
  static constexpr double kExcessShare = 0.8;
  static constexpr double kMaxFraction = 0.33;

  OverloadNotice sum_;
  size_t notice_count_ = 0;
  size_t node_count_ = 0;
  /// What has moved, and the reported load still shows.
  double leaving_fraction_ = 0;
  /// No stream has moved since the last decision to shed.
  bool is_round_pending_ = false;
  ImbalanceDetector detector_;
};

}  // namespace eagerpipe
