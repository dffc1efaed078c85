#pragma once

#include <string>

#include "client/cluster_connection.h"

namespace eagerpipe {

/// Tells the user on stderr what a command is waiting for, and fails its run if that lasts too long.
class StallMonitor {
 public:
  /// A `timeout` of 0 waits without limit.
  StallMonitor(ClusterConnection& connection, Duration timeout) : connection_(connection), timeout_(timeout) {}

  /// Call it a few times per second. `reason` is empty if there was progress. Time counts toward the timeout only while
  /// `may_time_out`.
  void update(const std::string& reason, bool may_time_out);

 private:
  ClusterConnection& connection_;
  Duration timeout_;
  TimePoint next_report_time_;
  TimePoint deadline_;
  bool is_waiting_ = false;
};

}  // namespace eagerpipe
