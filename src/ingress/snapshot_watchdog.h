#pragma once

#include <algorithm>

#include "base/load_control.h"
#include "ingress/checkpoint_assembler.h"

namespace eagerpipe {

/// Finds a hop whose path to ingress is far too slow for its snapshot. Such a path carries no chunk, so no other load
/// signal shows it, but the stream gets no checkpoint, and a planned move stalls it.
class SnapshotWatchdog {
 public:
  /// `usual_duration` is how long the stream's previous checkpoint took to transfer.
  SnapshotWatchdog(Duration usual_duration, TimePoint now)
      : timeout_(std::max(kLoadControl.route_stall_timeout,
                          from_seconds(kLoadControl.outlier_ratio * to_seconds(usual_duration)))),
        progress_time_(now) {}

  /// Returns whether the missing bytes of `part` have not halved within the timeout. That runs only while `is_due`.
  bool is_part_late(CheckpointAssembler::MissingPart part, bool is_due, TimePoint now) {
    if (!is_due || part.hop_index != part_.hop_index || part.byte_count <= part_.byte_count / 2) {
      part_ = part;
      progress_time_ = now;
    }
    return now - progress_time_ > timeout_;
  }

 private:
  Duration timeout_;
  /// As of `progress_time_`.
  CheckpointAssembler::MissingPart part_;
  TimePoint progress_time_;
};

}  // namespace eagerpipe
