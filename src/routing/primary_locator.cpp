#include "routing/primary_locator.h"

#include <algorithm>
#include <span>

#include "routing/epoch.h"
#include "routing/shard_link.h"

namespace eagerpipe {
namespace {

/// A partition's search is renewed no sooner than this, which also replaces a lost link.
constexpr Duration kSearchInterval = 1s;
/// It outlasts an election, and the longest delay between a client's attempts.
constexpr Duration kWatchLifetime = 5s;

}  // namespace

class PrimaryLocator::HolderLink final : public LinkHandler {
 public:
  HolderLink(PrimaryLocator& locator, ShardId shard)
      : locator_(locator),
        shard_(shard),
        link_(connect_to_shard(locator.transport_, locator.map_.get(), shard, Service::kLocator, *this)) {
    link_->adapt_timeouts();
  }

  TimePoint get_request_time() const { return request_time_; }

  /// Makes the next watch_partitions ask again.
  void forget_partition(PartitionId partition) { watched_partitions_.erase(partition); }

  void watch_partitions(std::vector<PartitionId> partitions) {
    request_time_ = locator_.loop_.get_time();
    std::erase_if(partitions, [this](PartitionId partition) { return !watched_partitions_.insert(partition).second; });
    for (size_t start = 0; start < partitions.size(); start += kMaxHintsPerMessage) {
      const auto part = std::span(partitions).subspan(start, std::min(kMaxHintsPerMessage, partitions.size() - start));
      link_->send(WatchPrimaries{{part.begin(), part.end()}});
    }
  }

 private:
  void on_message(MessageType type, ByteView body) override {
    if (type != PrimaryHints::kType) {
      return LinkHandler::on_message(type, body);
    }
    for (const PrimaryHint& hint : decode<PrimaryHints>(body).hints) {
      if (locator_.is_usable(hint) && hint.term > locator_.get_hint(hint.partition).term) {
        locator_.set_hint(hint);
      }
    }
  }

  void on_link_closed(const LinkError& /*error*/) override { locator_.links_.erase(ShardId{shard_}); }

  PrimaryLocator& locator_;
  const ShardId shard_;
  const std::unique_ptr<Link> link_;
  std::set<PartitionId> watched_partitions_;
  TimePoint request_time_;
};

PrimaryLocator::PrimaryLocator(EventLoop& loop, Transport& transport, MapView& map, PartitionTable table,
                               std::function<void()> on_changed)
    : loop_(loop),
      transport_(transport),
      map_(map),
      table_(table),
      request_task_(loop, [this] { send_requests(); }),
      change_task_(loop, std::move(on_changed)),
      expiry_timer_(loop, [this] { close_unused_links(); }) {}

PrimaryLocator::~PrimaryLocator() = default;

ShardId PrimaryLocator::get_primary(PartitionId partition) {
  partitions_.try_emplace(partition);
  const ShardId primary = get_hint(partition).shard;
  // The map shows a failure before it names the successor, and no link to a node that is down reports a fault.
  if (map_.get().find_endpoint(primary) != nullptr && !map_.get().nodes[primary.node].is_running()) {
    search_partition(partition);
  }
  return primary;
}

PrimaryHint PrimaryLocator::get_hint(PartitionId partition) const {
  const PrimaryHint& hint = partitions_.at(partition).hint;
  const PartitionInfo& assignment = get_assignment(partition);
  return is_usable(hint) ? hint : PrimaryHint{partition, assignment.epoch, assignment.get_primary()};
}

bool PrimaryLocator::is_usable(const PrimaryHint& hint) const {
  if (map_.get().find_endpoint(hint.shard) == nullptr || !map_.get().nodes[hint.shard.node].is_running() ||
      !partitions_.contains(hint.partition)) {
    return false;
  }
  const PartitionInfo& assignment = get_assignment(hint.partition);
  return assignment.state == PartitionState::kActive && is_term_of_epoch(hint.term, assignment.epoch);
}

void PrimaryLocator::set_hint(const PrimaryHint& hint) {
  if (hint.shard != get_hint(hint.partition).shard) {
    change_task_.schedule();
  }
  partitions_.at(hint.partition).hint = hint;
}

void PrimaryLocator::follow_redirect(const PrimaryHint& hint) {
  if (is_usable(hint)) {
    set_hint(hint);
    for (const auto& [shard, link] : links_) {
      link->forget_partition(hint.partition);
    }
  }
}

void PrimaryLocator::search_partition(PartitionId partition) {
  map_.request_update();
  if (TimePoint& time = partitions_[partition].next_search_time; time <= loop_.get_time()) {
    time = loop_.get_time() + kSearchInterval;
    unsent_searches_.insert(partition);
    request_task_.schedule();
  }
}

void PrimaryLocator::search_successors(ShardId shard) {
  // Many streams report one failure, and a partition may get its first stream during it.
  if (TimePoint& time = next_search_times_[shard]; time <= loop_.get_time()) {
    time = loop_.get_time() + kSearchInterval / 10;
    for (const auto& [partition, state] : partitions_) {
      if (get_hint(partition).shard == shard) {
        search_partition(partition);
      }
    }
  }
}

void PrimaryLocator::send_requests() {
  const ClusterMap& map = map_.get();
  std::map<ShardId, std::vector<PartitionId>> requests;
  for (const PartitionId partition : std::exchange(unsent_searches_, {})) {
    const PartitionInfo& assignment = get_assignment(partition);
    // Without a standby, no holder can succeed a failed primary unless the map says so.
    if (assignment.state != PartitionState::kActive || assignment.standbys.empty()) {
      continue;
    }
    const ShardId primary = get_hint(partition).shard;
    for (const Holder& holder : assignment.list_holders()) {
      if (holder.shard != primary && map.find_endpoint(holder.shard) != nullptr &&
          map.is_incarnation_running(holder.shard.node, holder.incarnation)) {
        requests[holder.shard].push_back(partition);
      }
    }
  }
  for (auto& [shard, partitions] : requests) {
    std::unique_ptr<HolderLink>& link = links_[shard];
    link = link != nullptr ? std::move(link) : std::make_unique<HolderLink>(*this, shard);
    link->watch_partitions(std::move(partitions));
  }
  if (!expiry_timer_.is_active()) {
    expiry_timer_.start_after(kWatchLifetime);
  }
}

void PrimaryLocator::close_unused_links() {
  std::erase_if(links_, [this](const auto& entry) {
    return entry.second->get_request_time() + kWatchLifetime <= loop_.get_time();
  });
  if (!links_.empty()) {
    expiry_timer_.start_after(kSearchInterval);
  }
}

}  // namespace eagerpipe
