#pragma once

#include <list>
#include <map>
#include <tuple>

#include "routing/map_change_log.h"
#include "routing/map_transfer.h"
#include "routing/map_view.h"

namespace eagerpipe {

/// Sends the versions of one shard's map to the links that follow it, whatever their service.
class MapPublisher {
 public:
  /// A follower of some partitions gets the other changes once per this many versions.
  static constexpr size_t kMaxSkippedVersionCount = MapChangeLog::kMaxVersionCount / 4;

  /// Follows for as long as it lives. `link` and `publisher` outlive it.
  class Follower {
   public:
    /// `version` is the peer's. Nothing is sent before follow_partitions.
    Follower(MapPublisher& publisher, Link& link, uint64_t version);
    Follower(const Follower&) = delete;
    Follower& operator=(const Follower&) = delete;
    ~Follower() { publisher_.followers_.erase(position_); }

    /// Sends the present map, and then each version that changes one of `ingress_partitions` or the node of one of
    /// their holders. An empty list asks for every version.
    void follow_partitions(std::vector<PartitionId> ingress_partitions);

   private:
    friend class MapPublisher;

    bool is_affected(const ClusterMap& map, const MapChanges& changes) const;
    void send_update();

    MapPublisher& publisher_;
    Link& link_;
    std::shared_ptr<MapSender> sender_;
    uint64_t version_;
    std::vector<PartitionId> partitions_;
    size_t skipped_version_count_ = 0;
    std::list<Follower*>::iterator position_;
  };

  explicit MapPublisher(MapView& view);

  const ClusterMap& get_map() const { return *map_; }

 private:
  /// The credential's kind, the tenant of a consumer credential, and is_administrator_reader.
  using AudienceKey = std::tuple<CredentialKind, std::string, bool>;

  std::shared_ptr<MapSender> get_sender(const PeerIdentity& peer);
  void publish_map(std::shared_ptr<const ClusterMap> map);

  std::shared_ptr<const ClusterMap> map_;
  MapChangeLog change_log_;
  /// Peers that see the same map share a sender. One that no follower uses lasts until the next map.
  std::map<AudienceKey, std::shared_ptr<MapSender>> senders_;
  std::list<Follower*> followers_;
  MapView::Subscription subscription_;
};

}  // namespace eagerpipe
