#include "routing/map_client.h"

#include <algorithm>

#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// A node that is cut off from the controllers keeps its links, but its map is old. The timeout is half of the time in
/// which the controllers detect a silent failure, so the client has a working source when the resulting map appears.
constexpr Duration kConfirmationTimeout = 700ms;
constexpr Duration kFirstMessageTimeout = 2s;
/// Between overlapping attempts; the value that RFC 8305 recommends.
constexpr Duration kAttemptInterval = 250ms;
constexpr Duration kRetryDelayStep = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

Endpoint select_client_source(const std::vector<Endpoint>& seeds, const ClusterMap& map, size_t attempt_index) {
  std::vector<const Endpoint*> sources;
  sources.reserve(seeds.size() + map.nodes.size());
  for (const Endpoint& seed : seeds) {
    sources.push_back(&seed);
  }
  // A tap outside the cluster's network can reach only these roles.
  for (const NodeInfo& node : map.nodes) {
    if (node.is_running() && (node.role == kIngressRole || node.role == kSinkRole)) {
      sources.push_back(&node.shards.at(attempt_index % node.shards.size()));
    }
  }
  return *sources[attempt_index % sources.size()];
}

}  // namespace

/// A link whose handshake is not answered yet.
class MapClient::Attempt final : LinkHandler {
 public:
  Attempt(MapClient& client, Endpoint endpoint)
      : client_(client),
        endpoint_(std::move(endpoint)),
        link_(client.transport_.connect(endpoint_, Service::kMap, *this)) {}

  const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  void on_connected() override { client_.follow_source(std::move(link_)); }

  void on_link_closed(const LinkError& error) override {
    client_.on_link_closed(error);
    client_.attempts_.remove_if([this](const Attempt& attempt) { return &attempt == this; });
  }

  MapClient& client_;
  const Endpoint endpoint_;
  std::unique_ptr<Link> link_;
};

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, SourceSelector select_source,
                     ErrorHandler handle_error)
    : transport_(transport),
      view_(view),
      select_source_(std::move(select_source)),
      handle_error_(std::move(handle_error)),
      reconnect_timer_(loop, [this] { start_attempt(); }) {
  start_attempt();
}

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, std::vector<Endpoint> seeds,
                     ErrorHandler handle_error)
    : MapClient(
          loop, transport, view,
          [seeds = std::move(seeds), &view, attempt_index = loop.generate_random() >> 32]() mutable {
            return select_client_source(seeds, view.get(), ++attempt_index);
          },
          std::move(handle_error)) {}

MapClient::~MapClient() = default;

void MapClient::start_attempt() {
  link_.reset();
  if (Endpoint endpoint = select_source_(); std::ranges::count(attempts_, endpoint, &Attempt::get_endpoint) == 0) {
    attempts_.emplace_back(*this, std::move(endpoint));
  }
  reconnect_timer_.start_after(kAttemptInterval);
}

void MapClient::follow_source(std::unique_ptr<Link> link) {
  link_ = std::move(link);
  link_->set_handler(*this);
  attempts_.clear();
  assembler_ = {};
  link_->send(FollowMap{view_.get().version});
  reconnect_timer_.start_after(kFirstMessageTimeout);
}

void MapClient::on_message(MessageType type, ByteView body) {
  failure_count_ = 0;
  reconnect_timer_.start_after(kConfirmationTimeout);
  if (type == kMapUpdateType) {
    if (const auto update = assembler_.add_fragment(body)) {
      view_.update(apply_map_update(view_.get(), *update));
    }
  } else if (type != kMapIsCurrentType) {
    LinkHandler::on_message(type, body);
  }
}

void MapClient::on_link_closed(const LinkError& error) {
  reconnect_timer_.start_after(std::min<Duration>(kRetryDelayStep * failure_count_++, kMaxRetryDelay));
  if (handle_error_) {
    handle_error_(error);
  }
}

}  // namespace eagerpipe
