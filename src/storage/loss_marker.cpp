#include "storage/loss_marker.h"

namespace eagerpipe {

LossMarker::LossMarker(Disk& disk, const RecoveredLog& log) : disk_(disk) {
  const bool is_lost = (log.layout.segments.empty() && log.layout.free_files.empty()) || log.has_lost_records;
  is_set_ = is_lost || log.has_loss_marker;
  if (is_lost) {
    disk_.create_file(kLossMarkerFile, 0);
  }
}

void LossMarker::clear() {
  is_set_ = false;
  // A marker that stays only makes the next process more cautious.
  disk_.start_removal(kLossMarkerFile);
}

}  // namespace eagerpipe
