#include "routing/link_cache.h"

#include <algorithm>
#include <optional>

#include <fmt/core.h>

#include "base/load_control.h"
#include "routing/shard_link.h"

namespace eagerpipe {
namespace {

/// Partitions and streams move, so without an expiry a shard would collect links to a whole role.
constexpr Duration kExpiryInterval = 10s;
constexpr Duration kProgressInterval = kLoadControl.heartbeat_interval;
constexpr Duration kMaxPathDelay = 2 * kLoadControl.min_hop_timeout;
/// A path that has recovered is unlisted before the controller would act on it.
constexpr Duration kMaxSlowTime = kLoadControl.ejection_time + 2 * kProgressInterval;
/// A slow path that has lost its routes gets this much filler per kProgressInterval, which is 400 kb/s.
constexpr size_t kFillerBytes = 10'000;
/// No service has a control message of this type.
constexpr MessageType kFillerType = 255;

}  // namespace

class LinkCache::Peer final : public LinkHandler {
 public:
  Peer(LinkCache& cache, ShardId shard, uint64_t incarnation)
      : cache_(cache),
        shard_(shard),
        incarnation_(incarnation),
        retry_timer_(cache.context_.loop, [this] { request_link(); }) {}
  ~Peer() override {
    set_unreachable(false);
    set_slow(false);
  }

  uint64_t get_incarnation() const { return incarnation_; }

  /// Whether the link was requested or had a channel since the previous call.
  bool take_usage() {
    const bool has_channels = link_ != nullptr && link_->get_sender_count() > 0;
    return std::exchange(is_used_, has_channels) || has_channels || is_unreachable_ || is_slow_;
  }

  /// A link on a very slow path times out and connects again, and its delay then grows from zero. Neither is progress.
  void review_progress() {
    const Duration previous_delay = std::exchange(path_delay_, is_connected_ ? link_->get_path_delay() : 0s);
    // A path can also be slow only towards this shard. It then delays no frame of its own, but the next handshake.
    const bool is_handshake_slow = link_ != nullptr && first_attempt_time_ &&
                                   cache_.context_.loop.get_time() - *first_attempt_time_ > kMaxPathDelay;
    if (is_connected_ ? path_delay_ > kMaxPathDelay : slow_time_ > 0s || is_handshake_slow) {
      slow_time_ = std::min(slow_time_ + kProgressInterval, kMaxSlowTime);
    } else if (path_delay_ < previous_delay + kProgressInterval / 2) {
      slow_time_ -= std::min(slow_time_, kProgressInterval);
    }
    update_slow_listing();
    if (is_slow_ && is_connected_ && path_delay_ == 0s && link_->get_sender_count() == 0) {
      link_->send_message(kFillerType, Bytes(kFillerBytes));
    }
  }

  Link* request_link() {
    is_used_ = true;
    if (link_ == nullptr && cache_.context_.loop.get_time() >= retry_time_) {
      first_attempt_time_ = first_attempt_time_.value_or(cache_.context_.loop.get_time());
      link_ = connect_to_shard(cache_.context_.transport, cache_.context_.map.get(), shard_, cache_.service_, *this);
    }
    return is_connected_ ? link_.get() : nullptr;
  }

 private:
  static constexpr Duration kMinBackoff = 20ms;
  static constexpr Duration kMaxBackoff = 500ms;

  void update_listing(std::multiset<NodeId>& nodes, bool& is_listed, bool has_fault) const {
    if (std::exchange(is_listed, has_fault) != has_fault) {
      has_fault ? nodes.insert(shard_.node) : nodes.erase(nodes.find(shard_.node));
    }
  }
  void set_unreachable(bool is_unreachable) {
    update_listing(*cache_.context_.unreachable_nodes, is_unreachable_, is_unreachable);
  }
  void set_slow(bool is_slow) { update_listing(*cache_.context_.slow_nodes, is_slow_, is_slow); }
  void update_slow_listing() { set_slow(slow_time_ >= kLoadControl.ejection_time && !is_unreachable_); }

  void on_connected() override {
    is_connected_ = true;
    first_attempt_time_.reset();
    set_unreachable(false);
    // A heartbeat that lists the peer as neither would restart the controller's wait.
    update_slow_listing();
    backoff_ = kMinBackoff;
    cache_.on_connected_();
  }

  void on_message(MessageType type, ByteView body) override {
    if (!cache_.on_message_) {
      LinkHandler::on_message(type, body);
    }
    cache_.on_message_(shard_, type, body);
  }

  void on_peer_silent() override { cache_.on_fault_(shard_); }

  void on_link_closed(const LinkError& /*error*/) override {
    cache_.on_fault_(shard_);
    // A failed attempt to connect has carried no data.
    link_.reset();
    is_connected_ = false;
    retry_time_ = cache_.context_.loop.get_time() + backoff_;
    if (first_attempt_time_ && cache_.context_.loop.get_time() - *first_attempt_time_ >= kMaxBackoff) {
      set_unreachable(true);
    }
    // Links that have failed together are then reported together, which shows the controller their common end.
    retry_timer_.start_after(backoff_);
    cache_.request_second_node(shard_.node);
    backoff_ = std::min(backoff_ * 2, kMaxBackoff);
  }

  LinkCache& cache_;
  ShardId shard_;
  uint64_t incarnation_;
  std::unique_ptr<Link> link_;
  bool is_connected_ = false;
  bool is_used_ = false;
  TimePoint retry_time_;
  Duration backoff_ = kMinBackoff;
  /// Of the attempts since the link was last connected.
  std::optional<TimePoint> first_attempt_time_;
  bool is_unreachable_ = false;
  bool is_slow_ = false;
  /// At the previous review.
  Duration path_delay_{};
  /// The time without progress less the time with it.
  Duration slow_time_{};
  Timer retry_timer_;
};

LinkCache::LinkCache(const ShardContext& context, Service service, std::function<void()> on_connected,
                     MessageHandler on_message)
    : context_(context),
      service_(service),
      on_connected_(std::move(on_connected)),
      on_message_(std::move(on_message)),
      map_subscription_(context.map, [this] { drop_stopped_peers(); }),
      expiry_timer_(context.loop, [this] { drop_unused_peers(); }),
      progress_timer_(context.loop, [this] {
        for (const auto& [shard, peer] : peers_) {
          peer->review_progress();
        }
      }) {
  progress_timer_.start_periodic(kLoadControl.heartbeat_interval);
  expiry_timer_.start_periodic(kExpiryInterval);
}

LinkCache::~LinkCache() = default;

Link* LinkCache::request_link(ShardId shard) {
  const ClusterMap& map = context_.map.get();
  if (map.find_endpoint(shard) == nullptr || !map.nodes[shard.node].is_running()) {
    return nullptr;
  }
  std::unique_ptr<Peer>& peer = peers_[shard];
  if (peer == nullptr) {
    peer = std::make_unique<Peer>(*this, shard, map.nodes[shard.node].incarnation);
  }
  return peer->request_link();
}

void LinkCache::request_second_node(NodeId node) {
  const std::vector<NodeInfo>& nodes = context_.map.get().nodes;
  const auto has_second_node = [&] {
    return std::ranges::any_of(peers_, [node](const auto& entry) { return entry.first.node != node; });
  };
  for (size_t offset = 1; offset < nodes.size() && !has_second_node(); ++offset) {
    if (const auto other = static_cast<NodeId>((node + offset) % nodes.size()); nodes[other].role == nodes[node].role) {
      request_link({other, 0});
    }
  }
}

void LinkCache::drop_stopped_peers() {
  std::erase_if(peers_, [this](const auto& entry) {
    const NodeInfo& node = context_.map.get().nodes[entry.first.node];
    return !node.is_running() || node.incarnation != entry.second->get_incarnation();
  });
}

void LinkCache::drop_unused_peers() {
  std::erase_if(peers_, [](const auto& entry) { return !entry.second->take_usage(); });
}

class AcceptedLinks::Entry final : public LinkHandler {
 public:
  Entry(AcceptedLinks& owner, uint64_t id, std::unique_ptr<Link> link)
      : owner_(owner), id_(id), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  Link& get_link() { return *link_; }

 private:
  void on_message(MessageType type, ByteView body) override {
    if (type == kFillerType && owner_.handlers_.map_publisher == nullptr) {
      return;
    }
    if (MapPublisher* publisher = owner_.handlers_.map_publisher;
        publisher != nullptr && type == FollowPartitions::kType) {
      return follow_partitions(*publisher, decode<FollowPartitions>(body));
    }
    if (!owner_.handlers_.on_message) {
      LinkHandler::on_message(type, body);
    }
    owner_.handlers_.on_message(type, body);
  }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    owner_.handlers_.on_channel(std::move(channel), link_->get_peer());
  }

  void on_link_closed(const LinkError& /*error*/) override { owner_.entries_.erase(uint64_t{id_}); }

  void follow_partitions(MapPublisher& publisher, FollowPartitions request) {
    if (request.partitions.size() > FollowPartitions::kMaxPartitionCount) {
      throw FormatError(fmt::format("FollowPartitions has {} partitions; the limit is {}", request.partitions.size(),
                                    FollowPartitions::kMaxPartitionCount));
    }
    if (!map_follower_) {
      map_follower_.emplace(publisher, *link_, request.version);
    }
    map_follower_->follow_partitions(std::move(request.partitions));
  }

  AcceptedLinks& owner_;
  uint64_t id_;
  std::unique_ptr<Link> link_;
  std::optional<MapPublisher::Follower> map_follower_;
};

AcceptedLinks::AcceptedLinks(Transport& transport, Service service, Handlers handlers)
    : handlers_(std::move(handlers)) {
  transport.register_service(service, [this](std::unique_ptr<Link> link) {
    const uint64_t id = next_id_++;
    Entry& entry = *(entries_[id] = std::make_unique<Entry>(*this, id, std::move(link)));
    if (handlers_.on_accepted) {
      handlers_.on_accepted(entry.get_link());
    }
  });
}

AcceptedLinks::~AcceptedLinks() = default;

void AcceptedLinks::visit_links(const std::function<void(Link&)>& visitor) {
  for (const auto& [id, entry] : entries_) {
    visitor(entry->get_link());
  }
}

}  // namespace eagerpipe
