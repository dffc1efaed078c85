#pragma once

#include "runtime/disk.h"
#include "storage/recovery.h"

namespace eagerpipe {

/// An empty file which records that the log was found wiped or damaged, so that it may once have had a partition that
/// it does not know. Without it, a restart before the controller has learned of the loss would conceal the loss.
class LossMarker {
 public:
  /// It is constructed before any other file is created, because a log with files does not look wiped.
  LossMarker(Disk& disk, const RecoveredLog& log);

  bool is_set() const { return is_set_; }
  void clear();

 private:
  Disk& disk_;
  bool is_set_;
};

}  // namespace eagerpipe
