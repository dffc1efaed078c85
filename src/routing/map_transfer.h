// Encodes cluster maps, and sends them over a link as a snapshot followed by deltas.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "routing/cluster_map.h"
#include "routing/map_change_log.h"
#include "transport/link.h"

namespace eagerpipe {

inline const PeerIdentity kNodeAudience{.kind = CredentialKind::kNode};
/// An update is not decoded if get_map_content_size exceeds this.
inline constexpr size_t kMaxMapContentBytes = 256U << 20;

/// Returns the versioned, compressed difference from `base` to `map`. With an empty `base` it is a snapshot.
/// An `audience` that is no node gets only the consumers that it may see, no revocations, and no pipelines, whose rules
/// and models are the operator's.
Bytes encode_map_update(const ClusterMap& base, const ClusterMap& map, const PeerIdentity& audience = kNodeAudience);
/// The size of a result of encode_map_update before its compression.
size_t get_map_content_size(ByteView update);
/// Throws FormatError if `update` is damaged, or is a delta from another version than that of `base`.
std::shared_ptr<const ClusterMap> apply_map_update(const ClusterMap& base, ByteView update);
/// The same, but returns `known_map` instead of a copy if `update` yields its version.
std::shared_ptr<const ClusterMap> apply_map_update(const ClusterMap& base, ByteView update,
                                                   std::shared_ptr<const ClusterMap> known_map);
/// The same, but returns null if `update` yields no higher version than that of `base`.
std::shared_ptr<const ClusterMap> apply_newer_map_update(const ClusterMap& base, ByteView update);

/// Service::kMap, from the client: asks for every map that is newer than `version`.
struct FollowMap {
  static constexpr uint8_t kType = 1;

  uint64_t version = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version);
  }
};

/// Service::kTap, from the tap: the same for the maps that concern `partitions`. A later request on the link replaces
/// the partitions, and its `version` is ignored.
struct FollowPartitions {
  static constexpr uint8_t kType = 1;
  static constexpr size_t kMaxPartitionCount = 256;

  uint64_t version = 0;
  /// Empty for every version.
  std::vector<PartitionId> partitions;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version, partitions);
  }
};

/// Service::kMap, Service::kTap and Service::kControl: an update, in fragments.
inline constexpr MessageType kMapUpdateType = 2;

/// Service::kMap, to the client, periodically while the node hears from a leading controller. It has a
/// ConfirmedLineage once the node has answered FollowMap, and no fields before.
inline constexpr MessageType kMapIsCurrentType = 3;

struct ConfirmedLineage {
  uint64_t lineage = 0;
  bool has_data = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(lineage, has_data);
  }
};

/// Encodes each map once per base version, however many links follow it.
class MapSender {
 public:
  explicit MapSender(PeerIdentity audience) : audience_(std::move(audience)) {}

  void set_map(std::shared_ptr<const ClusterMap> map);
  /// Sends the map if it is newer than `peer_version`, and then advances that. With the map's `change_log`, a client
  /// that has skipped versions gets a delta too.
  void send_update(Link& link, uint64_t& peer_version, const MapChangeLog* change_log = nullptr);

 private:
  const Bytes& get_update(uint64_t base_version, const MapChangeLog* change_log);

  PeerIdentity audience_;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  std::shared_ptr<const ClusterMap> previous_map_ = map_;
  /// By base version; 0 is the snapshot.
  std::map<uint64_t, Bytes> updates_;
};

}  // namespace eagerpipe
