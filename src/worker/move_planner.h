#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/load_messages.h"

namespace eagerpipe {

/// Returns the notice on which at least half of a shard's `producer_count` producers agree. A notice from fewer is
/// about their own links, and moving the streams of the others would not help.
OverloadNotice combine_notices(std::span<const OverloadNotice> notices, size_t producer_count);

/// Decides when a stage shard moves streams to other shards, and which. The shard decides instead of its producers,
/// because only it knows all its streams, and each producer would move the same excess.
class StreamMovePlanner {
 public:
  /// Called every interval with the combined notice. Returns whether select_streams should be called now.
  bool end_interval(const OverloadNotice& notice);

  /// Returns the indexes of the streams to move. `fractions` has each movable stream's fraction of the shard's demand,
  /// in roughly descending order. Streams with `leaving_fraction` of the demand were already asked to move.
  std::vector<size_t> select_streams(std::span<const double> fractions, double leaving_fraction);

 private:
  bool must_empty_shard() const { return notice_.excess_fraction >= 1 && notice_.is_urgent; }

  OverloadNotice notice_;
  /// The length of the present excess, and the integral of its square over time.
  Duration excess_time_{};
  double excess_s_ = 0;
  /// The fractions of the shard's demand that may move without urgency, and with it. Each move loads its target, so
  /// without a limit shards would pass a delay to each other indefinitely. Emptying the shard uses neither.
  double budget_ = 1;
  double urgent_budget_ = 1;
};

}  // namespace eagerpipe
