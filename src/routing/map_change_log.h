#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "routing/cluster_map.h"

namespace eagerpipe {

/// The indexes of the elements in which two versions of a map differ. Each list is sorted.
struct MapChanges {
  std::vector<uint32_t> nodes;
  std::vector<uint32_t> ingress_partitions;
  std::vector<uint32_t> sink_partitions;
};

/// Remembers what recent versions of a map have changed, so that a client that has skipped some needs no snapshot.
class MapChangeLog {
 public:
  static constexpr size_t kMaxVersionCount = 128;

  /// `previous` is the `map` of the last call.
  void add_version(const ClusterMap& previous, const ClusterMap& map);
  /// What has changed after `version`. Nothing unless that is one of the last kMaxVersionCount values of `previous`.
  std::optional<MapChanges> collect_changes(uint64_t version) const;

 private:
  struct Step {
    uint64_t base_version = 0;
    MapChanges changes;
  };

  std::deque<Step> steps_;
};

}  // namespace eagerpipe
