#include "routing/map_server.h"

#include <utility>

#include "routing/consumer_access.h"

namespace eagerpipe {

class MapServer::Session : public LinkHandler {
 public:
  Session(MapServer& server, std::unique_ptr<Link> link)
      : server_(server), link_(std::move(link)), sender_(server.get_sender(link_->get_peer())) {
    link_->set_handler(*this);
  }

  void send_update() { sender_->send_update(*link_, client_version_); }

  /// Confirmations must not queue up on a slow link, where they would arrive stale and delay the next update.
  void confirm_map() {
    if (!std::exchange(skips_confirmation_, false) && !link_->has_unacknowledged_messages()) {
      skips_confirmation_ = link_->get_answer_delay() > kSlowLinkDelay;
      const ClusterMap& map = server_.view_.get();
      link_->send_message(kMapIsCurrentType, client_version_ == kNotFollowing || map.version == 0
                                                 ? Bytes()
                                                 : encode(ConfirmedLineage{map.lineage, map.has_data}));
    }
  }

 private:
  static constexpr uint64_t kNotFollowing = UINT64_MAX;
  /// Beyond it, a link gets every second confirmation. Those of 20 clients would take 70% of 256 kb/s.
  static constexpr Duration kSlowLinkDelay = 200ms;

  void on_message(MessageType type, ByteView body) override {
    if (type != FollowMap::kType || client_version_ != kNotFollowing) {
      LinkHandler::on_message(type, body);
    }
    client_version_ = decode<FollowMap>(body).version;
    send_update();
  }

  void on_link_closed(const LinkError& /*error*/) override {
    server_.sessions_.remove_if([this](const Session& session) { return &session == this; });
  }

  MapServer& server_;
  std::unique_ptr<Link> link_;
  std::shared_ptr<MapSender> sender_;
  uint64_t client_version_ = kNotFollowing;
  bool skips_confirmation_ = false;
};

MapServer::MapServer(Transport& transport, MapView& view)
    : view_(view), subscription_(view, [this] { publish_map(); }) {
  transport.register_service(Service::kMap,
                             [this](std::unique_ptr<Link> link) { sessions_.emplace_back(*this, std::move(link)); });
}

MapServer::~MapServer() = default;

std::shared_ptr<MapSender> MapServer::get_sender(const PeerIdentity& peer) {
  const bool is_reader = peer.kind == CredentialKind::kConsumer;
  std::shared_ptr<MapSender>& sender =
      senders_[{peer.kind, is_reader ? peer.tenant : "", is_administrator_reader(peer)}];
  if (sender == nullptr) {
    sender = std::make_shared<MapSender>(peer);
    sender->set_map(view_.get_shared());
  }
  return sender;
}

void MapServer::publish_map() {
  std::erase_if(senders_, [](const auto& entry) { return entry.second.use_count() == 1; });
  for (const auto& [key, sender] : senders_) {
    sender->set_map(view_.get_shared());
  }
  for (Session& session : sessions_) {
    session.send_update();
  }
}

void MapServer::confirm_map() {
  for (Session& session : sessions_) {
    session.confirm_map();
  }
}

}  // namespace eagerpipe
