#include "client/tap_client.h"

#include <algorithm>
#include <set>
#include <utility>

#include "client/ingress_link.h"
#include "client/tap_stream.h"

namespace eagerpipe {
namespace {

/// A link closes if it has no stream at two checks in a row.
constexpr Duration kLinkExpiryInterval = 5s;
constexpr int kMaxProgressAttemptCount = 4;

}  // namespace

TapClient::TapClient(EventLoop& loop, BufferPool& pool, Transport& transport, MapView& map, TapSettings settings)
    : loop_(loop),
      pool_(pool),
      transport_(transport),
      map_(map),
      settings_(settings),
      map_follower_(loop, map, [this] { return select_map_link(); }),
      primaries_(loop, transport, map, &ClusterMap::ingress_partitions, [this] { follow_map(); }),
      expiry_timer_(loop, [this] { close_unused_links(); }),
      subscription_(map, [this] { follow_map(); }) {}

TapClient::~TapClient() = default;

bool TapClient::has_stream(absl::FunctionRef<bool(const TapStream&)> is_selected) const {
  return std::ranges::any_of(groups_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.streams, [&](const TapStream* stream) { return is_selected(*stream); });
  });
}

bool TapClient::take_transfer_progress() {
  std::set<ShardId> progressing_shards;
  for (const auto& [shard, link] : links_) {
    if (const uint64_t bytes = count_acknowledged_bytes(shard);
        link->take_progress(std::exchange(reported_bytes_[shard], bytes) < bytes)) {
      progressing_shards.insert(shard);
    }
  }
  return !progressing_shards.empty() && has_stream([&](const TapStream& stream) {
    return stream.state_ == TapStream::State::kSending &&
           ((stream.unsent_bytes_ && !stream.header_) || stream.channel_->is_in_transit()) &&
           stream.attempt_count_ <= kMaxProgressAttemptCount && progressing_shards.contains(stream.primary_);
  });
}

uint64_t TapClient::count_acknowledged_bytes(ShardId shard) {
  const auto entry = links_.find(shard);
  const bool has_link = entry != links_.end() && entry->second->link != nullptr;
  return acknowledged_bytes_[shard] += has_link ? entry->second->link->take_acknowledged_bytes() : 0;
}

TransferWindow& TapClient::get_window(ShardId shard) {
  return windows_.try_emplace(shard, loop_, [this, shard] { return count_acknowledged_bytes(shard); }).first->second;
}

void TapClient::reset_links(Duration spread) {
  links_.clear();
  for (const auto& [id, group] : groups_) {
    for (TapStream* stream : group.streams) {
      if (stream->state_ != TapStream::State::kEnded) {
        stream->disconnect(spread);
      }
    }
  }
}

TapClient::IngressLink& TapClient::get_link(ShardId shard) {
  std::unique_ptr<IngressLink>& entry = links_[shard];
  if (entry == nullptr || (entry->link == nullptr && loop_.get_time() >= entry->retry_time)) {
    entry = std::make_unique<IngressLink>(*this, shard);
    if (!expiry_timer_.is_active()) {
      expiry_timer_.start_periodic(kLinkExpiryInterval);
    }
  }
  entry->was_unused = false;
  return *entry;
}

void TapClient::close_unused_links() {
  // The last link stays for the tap's next stream, and for its map.
  for (auto entry = links_.begin(); entry != links_.end() && links_.size() > 1;) {
    IngressLink& ingress = *entry->second;
    const bool is_unused = ingress.link == nullptr || ingress.link->get_sender_count() == 0;
    if (std::exchange(ingress.was_unused, is_unused) && is_unused) {
      count_acknowledged_bytes(entry->first);
      map_follower_.replace_link(ingress.link.get());
      entry = links_.erase(entry);
    } else {
      ++entry;
    }
  }
  if (links_.size() <= 1) {
    expiry_timer_.cancel();
  }
}

void TapClient::follow_map() {
  std::erase_if(links_, [this](const auto& entry) {
    return !map_.get().is_incarnation_running(entry.first.node, entry.second->incarnation);
  });
  for (auto& [id, group] : groups_) {
    if (id < map_.get().ingress_partitions.size()) {
      const PartitionInfo& partition = map_.get().ingress_partitions[id];
      const PartitionStatus status{partition.epoch, partition.state, partition.has_complete_backup(),
                                   primaries_.get_primary(id)};
      if (std::exchange(group.followed_status, status) == status) {
        continue;
      }
    }
    std::ranges::for_each(group.streams, &TapStream::follow_map);
  }
}

Link* TapClient::select_map_link() const {
  Link* link = nullptr;
  const bool is_searching = has_stream([&](const TapStream& stream) {
    if (link == nullptr && stream.state_ == TapStream::State::kSending && links_.contains(stream.primary_)) {
      link = links_.at(stream.primary_)->link.get();
    }
    return stream.state_ == TapStream::State::kDisconnected;
  });
  return is_searching ? nullptr : link;
}

}  // namespace eagerpipe
