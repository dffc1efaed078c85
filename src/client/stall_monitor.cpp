#include "client/stall_monitor.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/diagnostics.h"

namespace eagerpipe {
namespace {

constexpr Duration kFirstReportDelay = 3s;
constexpr Duration kReportInterval = 15s;
/// Storing data there would keep the previous data directories from being used again.
constexpr std::string_view kEmptyClusterCause =
    "the cluster has started with empty data directories; start its nodes with the previous ones, or restart this "
    "client to use the empty cluster";

}  // namespace

void StallMonitor::update(const std::string& reason, bool may_time_out) {
  const TimePoint now = connection_.get_loop().get_time();
  const bool was_waiting = std::exchange(is_waiting_, !reason.empty());
  if (!is_waiting_) {
    return;
  }
  if (!was_waiting) {
    next_report_time_ = now + kFirstReportDelay;
  }
  if (!was_waiting || !may_time_out) {
    deadline_ = now + timeout_;
  }
  deadline_ = std::max(deadline_, connection_.get_reopen_time() + timeout_);
  const std::string missing_map = connection_.describe_missing_map();
  const std::string_view cause = connection_.is_cluster_empty() ? kEmptyClusterCause
                                 : missing_map.empty()          ? std::string_view(reason)
                                                                : missing_map;
  if (timeout_ > 0s && now >= deadline_) {
    connection_.fail(missing_map.empty() ? ExitCode::kUnavailable : ExitCode::kUnreachable,
                     fmt::format("no progress for {:g} s: {}", to_seconds(timeout_), cause));
  } else if (now >= next_report_time_) {
    print_diagnostic("eagerpipe: waiting: {}\n", cause);
    next_report_time_ = now + kReportInterval;
  }
}

}  // namespace eagerpipe
