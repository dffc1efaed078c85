// Encodes cluster maps, and sends them over a link as a snapshot followed by deltas.
#pragma once

#include <memory>
#include <optional>

#include "routing/cluster_map.h"
#include "transport/link.h"

namespace eagerpipe {

/// Returns the versioned, compressed difference from `base` to `map`. With an empty `base` it is a snapshot.
Bytes encode_map_update(const ClusterMap& base, const ClusterMap& map);
/// Throws FormatError if `update` is damaged, or is a delta from another version than that of `base`.
std::shared_ptr<const ClusterMap> apply_map_update(const ClusterMap& base, ByteView update);

/// Service::kMap, from the client: asks for every map that is newer than `version`.
struct FollowMap {
  static constexpr uint8_t kType = 1;

  uint64_t version = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version);
  }
};

/// Service::kMap and Service::kControl: consecutive parts of one update.
struct MapFragment {
  static constexpr uint8_t kType = 2;

  Bytes bytes;
  bool is_last = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(bytes, is_last);
  }
};

/// Service::kMap, to the client, periodically while the node hears from a leading controller. It has no fields.
inline constexpr MessageType kMapIsCurrentType = 3;

/// Encodes each map at most twice, as a delta and as a snapshot, however many links follow it.
class MapSender {
 public:
  void set_map(std::shared_ptr<const ClusterMap> map);
  /// Sends the map if it is newer than `peer_version`, and then advances that.
  void send_update(Link& link, uint64_t& peer_version);

 private:
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  std::shared_ptr<const ClusterMap> previous_map_ = map_;
  std::optional<Bytes> delta_;
  std::optional<Bytes> snapshot_;
};

/// The receiving end of one link's updates.
class MapAssembler {
 public:
  /// `base` is the map whose version the sender was told.
  explicit MapAssembler(std::shared_ptr<const ClusterMap> base) : base_(std::move(base)) {}

  /// Returns the new map after an update's last fragment, otherwise null. Throws FormatError.
  std::shared_ptr<const ClusterMap> add_fragment(const MapFragment& fragment);

 private:
  std::shared_ptr<const ClusterMap> base_;
  Bytes update_;
};

}  // namespace eagerpipe
