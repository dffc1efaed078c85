#include "routing/map_publisher.h"

#include <algorithm>
#include <utility>

#include "routing/consumer_access.h"

namespace eagerpipe {

MapPublisher::Follower::Follower(MapPublisher& publisher, Link& link, uint64_t version)
    : publisher_(publisher),
      link_(link),
      sender_(publisher.get_sender(link.get_peer())),
      version_(version),
      position_(publisher.followers_.insert(publisher.followers_.end(), this)) {}

void MapPublisher::Follower::follow_partitions(std::vector<PartitionId> ingress_partitions) {
  partitions_ = std::move(ingress_partitions);
  send_update();
}

bool MapPublisher::Follower::is_affected(const ClusterMap& map, const MapChanges& changes) const {
  const auto has_node_changed = [&](const Holder& holder) {
    return std::ranges::binary_search(changes.nodes, uint32_t{holder.shard.node});
  };
  return partitions_.empty() || std::ranges::any_of(partitions_, [&](PartitionId partition) {
           return std::ranges::binary_search(changes.ingress_partitions, uint32_t{partition}) ||
                  (!changes.nodes.empty() && partition < map.ingress_partitions.size() &&
                   std::ranges::any_of(map.ingress_partitions[partition].list_holders(), has_node_changed));
         });
}

void MapPublisher::Follower::send_update() {
  skipped_version_count_ = 0;
  sender_->send_update(link_, version_, &publisher_.change_log_);
}

MapPublisher::MapPublisher(MapView& view)
    : map_(view.get_shared()), subscription_(view, [this, &view] { publish_map(view.get_shared()); }) {}

std::shared_ptr<MapSender> MapPublisher::get_sender(const PeerIdentity& peer) {
  const bool is_reader = peer.kind == CredentialKind::kConsumer;
  std::shared_ptr<MapSender>& sender =
      senders_[{peer.kind, is_reader ? peer.tenant : "", is_administrator_reader(peer)}];
  if (sender == nullptr) {
    sender = std::make_shared<MapSender>(peer);
    sender->set_map(map_);
  }
  return sender;
}

void MapPublisher::publish_map(std::shared_ptr<const ClusterMap> map) {
  const std::shared_ptr<const ClusterMap> previous_map = std::exchange(map_, std::move(map));
  change_log_.add_version(*previous_map, *map_);
  std::erase_if(senders_, [](const auto& entry) { return entry.second.use_count() == 1; });
  for (const auto& [key, sender] : senders_) {
    sender->set_map(map_);
  }
  const std::optional<MapChanges> changes = change_log_.collect_changes(previous_map->version);
  // A tap gives up a new stream if its map says that the partition is lost.
  const bool concerns_all = !changes || std::ranges::any_of(changes->ingress_partitions, [&](uint32_t partition) {
    return partition < previous_map->ingress_partitions.size() &&
           previous_map->ingress_partitions[partition].state == PartitionState::kLost;
  });
  for (Follower* follower : followers_) {
    if (concerns_all || follower->is_affected(*map_, *changes) ||
        ++follower->skipped_version_count_ >= kMaxSkippedVersionCount) {
      follower->send_update();
    }
  }
}

}  // namespace eagerpipe
