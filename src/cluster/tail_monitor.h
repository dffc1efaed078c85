#pragma once

#include "cluster/cluster_status.h"
#include "tracing/tail_analysis.h"

namespace eagerpipe {

/// Follows the trace events of a running cluster. It compares the times of different machines by their wall clocks.
class TailMonitor {
 public:
  static constexpr auto kWindow = 10s;

  /// `summary` is an answer to `GET /summary`.
  explicit TailMonitor(const nlohmann::json& summary) : traces_(summary.at("roles").get<std::vector<std::string>>()) {}

  /// Fetches new events from the nodes that have answered `snapshot`, and describes the slowest chunks of kWindow.
  nlohmann::json fetch_tail(const AdminClient& client, const ClusterSnapshot& snapshot);

 private:
  TraceSet traces_;
  /// By node name.
  std::map<std::string, TraceCursor> cursors_;
};

}  // namespace eagerpipe
