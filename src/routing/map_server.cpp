#include "routing/map_server.h"

#include <utility>

namespace eagerpipe {

class MapServer::Session : public LinkHandler {
 public:
  Session(MapServer& server, std::unique_ptr<Link> link) : server_(server), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  /// Confirmations must not queue up on a slow link, where they would arrive stale and delay the next update.
  void confirm_map() {
    if (!std::exchange(skips_confirmation_, false) && !link_->has_unacknowledged_messages()) {
      skips_confirmation_ = link_->get_answer_delay() > kSlowLinkDelay;
      const ClusterMap& map = server_.publisher_->get_map();
      link_->send_message(kMapIsCurrentType, !follower_ || map.version == 0
                                                 ? Bytes()
                                                 : encode(ConfirmedLineage{map.lineage, map.has_data}));
    }
  }

 private:
  /// Beyond it, a link gets every second confirmation. Those of 20 clients would take 70% of 256 kb/s.
  static constexpr Duration kSlowLinkDelay = 200ms;

  void on_message(MessageType type, ByteView body) override {
    if (type != FollowMap::kType || follower_) {
      LinkHandler::on_message(type, body);
    }
    follower_.emplace(*server_.publisher_, *link_, decode<FollowMap>(body).version).follow_partitions({});
  }

  void on_link_closed(const LinkError& /*error*/) override {
    server_.sessions_.remove_if([this](const Session& session) { return &session == this; });
  }

  MapServer& server_;
  std::unique_ptr<Link> link_;
  std::optional<MapPublisher::Follower> follower_;
  bool skips_confirmation_ = false;
};

MapServer::MapServer(Transport& transport, MapView& view) : publisher_(std::make_shared<MapPublisher>(view)) {
  transport.register_service(Service::kMap,
                             [this](std::unique_ptr<Link> link) { sessions_.emplace_back(*this, std::move(link)); });
}

MapServer::~MapServer() = default;

void MapServer::confirm_map() {
  for (Session& session : sessions_) {
    session.confirm_map();
  }
}

}  // namespace eagerpipe
