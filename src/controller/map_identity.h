#pragma once

#include "routing/cluster_map.h"

namespace eagerpipe {

/// What decides which of two maps may replace the other (I15). The fields are those of ClusterMap.
struct MapIdentity {
  uint64_t lineage = 0;
  uint64_t version = 0;
  uint64_t ballot = 0;
  /// A node also sets it if its log has entries, even without a map.
  bool has_data = false;

  /// Whether a leader that has `base` must continue from this map instead. A version depends on a clock, and a ballot
  /// on the holders' disks, so both must agree.
  bool supersedes(const MapIdentity& base) const {
    if (version == 0 || base.version == 0) {
      return version > base.version;
    }
    return lineage == base.lineage ? version > base.version && ballot >= base.ballot : has_data && !base.has_data;
  }

  /// Whether the disk of a node with this identity fits `map`. Log entries cannot precede the first data of their map.
  bool can_join(const MapIdentity& map) const {
    return version == 0 ? !has_data || map.has_data : lineage == map.lineage;
  }

  bool can_advance_to(const MapIdentity& map) const { return can_join(map) && map.supersedes(*this); }
  bool operator==(const MapIdentity&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(lineage, version, ballot, has_data);
  }
};

inline MapIdentity get_identity(const ClusterMap& map) {
  return {map.lineage, map.version, map.ballot, map.has_data};
}

}  // namespace eagerpipe
