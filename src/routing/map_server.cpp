#include "routing/map_server.h"

namespace eagerpipe {

class MapServer::Session : public LinkHandler {
 public:
  Session(MapServer& server, std::unique_ptr<Link> link) : server_(server), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  void send_update() {
    MapSender& sender = link_->get_peer().kind == CredentialKind::kNode ? server_.node_sender_ : server_.client_sender_;
    sender.send_update(*link_, client_version_);
  }

  void confirm_map() { link_->send_message(kMapIsCurrentType, {}); }

 private:
  static constexpr uint64_t kNotFollowing = UINT64_MAX;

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
  uint64_t client_version_ = kNotFollowing;
};

MapServer::MapServer(Transport& transport, MapView& view)
    : subscription_(view, [this, &view] { publish_map(view.get_shared()); }) {
  publish_map(view.get_shared());
  transport.register_service(Service::kMap,
                             [this](std::unique_ptr<Link> link) { sessions_.emplace_back(*this, std::move(link)); });
}

MapServer::~MapServer() = default;

void MapServer::publish_map(const std::shared_ptr<const ClusterMap>& map) {
  client_sender_.set_map(map);
  node_sender_.set_map(map);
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
