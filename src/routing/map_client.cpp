#include "routing/map_client.h"

#include <algorithm>

#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// A node that is cut off from the controllers keeps its links, but its map is old. The timeout is half of the time in
/// which the controllers detect a silent failure, so the client has a working source when the resulting map appears.
constexpr Duration kConfirmationTimeout = 700ms;
constexpr Duration kFirstMessageTimeout = 2s;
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

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, SourceSelector select_source,
                     ErrorHandler handle_error)
    : transport_(transport),
      view_(view),
      select_source_(std::move(select_source)),
      handle_error_(std::move(handle_error)),
      reconnect_timer_(loop, [this] { connect(); }) {
  connect();
}

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, std::vector<Endpoint> seeds,
                     ErrorHandler handle_error)
    : MapClient(
          loop, transport, view,
          [seeds = std::move(seeds), &view, attempt_index = loop.generate_random() >> 32]() mutable {
            return select_client_source(seeds, view.get(), ++attempt_index);
          },
          std::move(handle_error)) {}

void MapClient::connect() {
  link_ = transport_.connect(select_source_(), Service::kMap, *this);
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
