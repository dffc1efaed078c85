#pragma once

#include <map>
#include <string>
#include <vector>

#include "access/admin_client.h"
#include "base/error.h"

namespace eagerpipe {

/// What the nodes say at one time.
struct ClusterSnapshot {
  /// `GET /summary`, fetched again if a status shows a newer map.
  nlohmann::json summary;
  /// `GET /status` by node name, of the nodes that are listed as running and have answered.
  std::map<std::string, nlohmann::json> statuses;
  /// By admin URL, why the other running nodes have not answered.
  std::map<std::string, std::string> errors;

  const nlohmann::json* find_status(const std::string& name) const;
  /// The sum of `shards[].GROUP.FIELD` over the nodes of `role`.
  double sum_shards(const std::string& role, const std::string& group, const std::string& field) const;
};

/// The sum of `shards[].GROUP.FIELD` in one node's status.
double sum_node_shards(const nlohmann::json& status, const std::string& group, const std::string& field);

/// Needs no controller. Throws Error (kUnreachable or kAccessDenied) if no node gives its map.
nlohmann::json fetch_map_summary(const AdminClient& client);
ClusterSnapshot fetch_cluster_snapshot(const AdminClient& client);
/// One line for each role and cause in `summary`.
std::vector<std::string> describe_unavailable_partitions(const nlohmann::json& summary);

struct ClusterHealth {
  /// kSuccess, kDegraded or kUnavailable.
  ExitCode status = ExitCode::kSuccess;
  std::vector<std::string> problems;
  /// What an operator should know, although the cluster works as it was set up. They do not change `status`.
  std::vector<std::string> warnings;
};

/// Also asks the controllers about etcd and impaired nodes.
ClusterHealth check_health(const AdminClient& client, const ClusterSnapshot& snapshot);

}  // namespace eagerpipe
