#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "routing/cluster_map.h"
#include "sim/cluster/violation_log.h"

namespace eagerpipe::sim {

/// Checks each stored map against its predecessor (I6 and I7), and records the losses that the maps announce.
class MapAudit {
 public:
  explicit MapAudit(ViolationLog& violations) : violations_(violations) {}

  /// The faults of `role` have exceeded the failure budget. Until then an announced loss is a violation.
  void permit_loss(std::string_view role) { roles_beyond_budget_.emplace(role); }
  /// The request was answered with success, and nothing deletes the consumer.
  void record_created_consumer(const std::string& name);
  void record_stored_map(const ClusterMap& map, TimePoint now);

  const ClusterMap& get_map() const { return map_; }
  /// Whether a map has shown the partition of `role` as lost, or has given it a new history.
  bool has_loss(std::string_view role, PartitionId partition) const {
    return lost_partitions_.contains({role, partition});
  }
  /// When a map last did so in either role, or ended such a state.
  std::optional<TimePoint> get_loss_time(PartitionId partition) const;

 private:
  void check_consumers();
  void check_partition(const ClusterMap& map, std::string_view role, PartitionId id, TimePoint now);

  ViolationLog& violations_;
  ClusterMap map_;
  std::vector<std::string> consumer_names_;
  std::set<std::string, std::less<>> roles_beyond_budget_;
  /// The roles are kIngressRole and kSinkRole, which are static.
  std::set<std::pair<std::string_view, PartitionId>> lost_partitions_;
  std::map<PartitionId, TimePoint> loss_times_;
};

std::string describe_partition(const ClusterMap& map, const PartitionInfo& partition);

/// `role` is kIngressRole or kSinkRole.
inline const std::vector<PartitionInfo>& get_partitions(const ClusterMap& map, std::string_view role) {
  return role == kIngressRole ? map.ingress_partitions : map.sink_partitions;
}

}  // namespace eagerpipe::sim
