#include "routing/map_client.h"

#include <algorithm>

#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// A node that is cut off from the controllers keeps its links, but its map is old.
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kRetryDelayStep = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

}  // namespace

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, std::vector<Endpoint> seeds,
                     ErrorHandler handle_error)
    : transport_(transport),
      view_(view),
      seeds_(std::move(seeds)),
      handle_error_(std::move(handle_error)),
      source_index_(loop.generate_random() >> 32),
      reconnect_timer_(loop, [this] { connect(); }) {
  connect();
}

void MapClient::connect() {
  std::vector<const Endpoint*> sources;
  sources.reserve(seeds_.size() + view_.get().nodes.size());
  for (const Endpoint& seed : seeds_) {
    sources.push_back(&seed);
  }
  // A tap outside the cluster's network can reach only these roles.
  for (const NodeInfo& node : view_.get().nodes) {
    if (node.is_running() && (node.role == kIngressRole || node.role == kSinkRole)) {
      sources.push_back(&node.shards.at(source_index_ % node.shards.size()));
    }
  }
  link_ = transport_.connect(*sources[++source_index_ % sources.size()], Service::kMap, *this);
  assembler_ = {};
  link_->send(FollowMap{view_.get().version});
  reconnect_timer_.start_after(kConfirmationTimeout);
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
