#pragma once

#include <memory>
#include <optional>

#include "client/tap_client.h"
#include "routing/shard_link.h"

namespace eagerpipe {

/// A tap's link to one ingress shard. Only TapClient and TapStream use it.
class TapClient::IngressLink final : public LinkHandler {
 public:
  IngressLink(TapClient& client, ShardId shard)
      : incarnation(client.map_.get().nodes[shard.node].incarnation),
        link(connect_to_shard(client.transport_, client.map_.get(), shard, Service::kTap, *this)),
        client_(client),
        shard_(shard) {}

  ~IngressLink() override { client_.map_follower_.forget_link(link.get()); }

  void on_message(MessageType type, ByteView body) override { client_.map_follower_.handle_message(*link, type, body); }
  void on_connected() override { is_connected_ = true; }

  void on_peer_silent() override {
    // A handshake may be waiting behind those of thousands of taps, and a search would triple their number.
    is_connected_ ? client_.primaries_.search_successors(shard_) : client_.map_.request_update();
  }

  void on_link_closed(const LinkError& link_error) override {
    error = link_error;
    retry_time = client_.loop_.get_time() + client_.settings_.initial_reconnect_delay;
    client_.map_follower_.forget_link(link.get());
    link.reset();
  }

  /// Returns whether the peer has received more bytes since the last call. `has_acknowledgment` is for whole frames.
  bool take_progress(bool has_acknowledgment) {
    const TimePoint now = client_.loop_.get_time();
    const bool has_partial_delivery = link != nullptr && link->take_partial_delivery();
    if (has_acknowledgment) {
      partial_delivery_time_.reset();
    } else if (has_partial_delivery && !partial_delivery_time_) {
      partial_delivery_time_ = now;
    }
    return has_acknowledgment || (has_partial_delivery && now < *partial_delivery_time_ + kMaxPartialDeliveryTime);
  }

  uint64_t incarnation;
  /// Null once it has closed with `error`. It is replaced no earlier than `retry_time`, however many streams ask.
  std::unique_ptr<Link> link;
  LinkError error;
  TimePoint retry_time;
  /// At the last close_unused_links.
  bool was_unused = false;

 private:
  /// A new connection starts its frame again, so parts that never complete one must stop being progress.
  static constexpr Duration kMaxPartialDeliveryTime = 240s;

  TapClient& client_;
  ShardId shard_;
  bool is_connected_ = false;
  /// Of the first since the last acknowledgment.
  std::optional<TimePoint> partial_delivery_time_;
};

}  // namespace eagerpipe
