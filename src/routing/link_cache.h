#pragma once

#include <functional>
#include <map>
#include <memory>

#include "routing/role.h"

namespace eagerpipe {

/// One service's outgoing links to other shards. A link opens on demand, reopens with a backoff, and is dropped when
/// the map says that its peer has stopped, or when it has had no channel and no request for 10 to 20 s. One that keeps
/// failing is listed in ShardContext::unreachable_nodes, and is retried without demand until it connects.
/// One whose path is very slow is listed in ShardContext::slow_nodes, and gets filler until the path carries that.
class LinkCache {
 public:
  using MessageHandler = std::function<void(ShardId, MessageType, ByteView)>;

  /// `on_connected` runs whenever a link becomes usable.
  LinkCache(const ShardContext& context, Service service, std::function<void()> on_connected,
            MessageHandler on_message = nullptr);
  ~LinkCache();

  /// `handler` runs when a link has failed, and repeatedly while its peer is silent.
  void set_fault_handler(std::function<void(ShardId)> handler) { on_fault_ = std::move(handler); }
  /// Returns the link if it is connected. Otherwise returns null, and connects unless an attempt has just failed.
  Link* request_link(ShardId shard);

 private:
  class Peer;

  /// If all links lead to `node`, opens one to another node of its role, to show which end of a failed link is faulty.
  void request_second_node(NodeId node);
  void drop_stopped_peers();
  void drop_unused_peers();

  const ShardContext& context_;
  Service service_;
  std::function<void()> on_connected_;
  MessageHandler on_message_;
  std::function<void(ShardId)> on_fault_ = [](ShardId /*shard*/) {};
  std::map<ShardId, std::unique_ptr<Peer>> peers_;
  MapView::Subscription map_subscription_;
  Timer expiry_timer_;
  Timer progress_timer_;
};

/// One service's accepted links.
class AcceptedLinks {
 public:
  using ChannelHandler = std::function<void(std::unique_ptr<ChannelReceiver>, const PeerIdentity&)>;

  struct Handlers {
    ChannelHandler on_channel;
    std::function<void(Link&)> on_accepted;
    std::function<void(MessageType, ByteView)> on_message;
    /// If set, it answers FollowPartitions, and there is no other control message.
    MapPublisher* map_publisher = nullptr;
  };

  AcceptedLinks(Transport& transport, Service service, Handlers handlers);
  ~AcceptedLinks();

  size_t get_link_count() const { return entries_.size(); }
  void visit_links(const std::function<void(Link&)>& visitor);

 private:
  class Entry;

  Handlers handlers_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Entry>> entries_;
};

}  // namespace eagerpipe
