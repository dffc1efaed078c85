#include "ingress/lane_acceptor.h"

#include "ingress/ingress.h"
#include "routing/store_and_forward.h"

namespace eagerpipe {
namespace {

constexpr Duration kAttachTimeout = 3s;
constexpr Duration kRetryInterval = 5ms;

}  // namespace

/// Holds a route until this shard leads the merged stream, and has a link for the feedback channel.
class LaneAcceptor::PendingRoute final : ReceiverHandler {
 public:
  PendingRoute(LaneAcceptor& acceptor, uint64_t id, std::unique_ptr<ChannelReceiver> channel)
      : acceptor_(acceptor),
        ingress_(acceptor.ingress_),
        id_(id),
        channel_(std::move(channel)),
        deadline_(ingress_.get_context().loop.get_time() + kAttachTimeout),
        retry_timer_(ingress_.get_context().loop, [this] { advance(); }) {
    channel_->set_handler(*this);
  }

 private:
  void on_readable() override {
    if (const ChannelItem* item = open_ ? nullptr : channel_->peek()) {
      open_ = decode<RouteOpen>(item->bytes.get_bytes());
      if (item->type != RouteOpen::kType || !open_->lanes.is_lane()) {
        throw FormatError("a route to ingress must start with the RouteOpen of a lane");
      }
      channel_->consume(item->bytes.size());
      advance();
    }
  }

  void on_receiver_closed(bool /*is_link_lost*/) override { acceptor_.routes_.erase(uint64_t{id_}); }

  void advance() {
    if (const char* const reason = attach_route()) {
      if (ingress_.get_context().loop.get_time() < deadline_) {
        retry_timer_.start_after(kRetryInterval);
        return;
      }
      channel_->reply(RouteReset{.message = reason});
    }
    on_receiver_closed(false);
  }

  /// Returns why it must wait, or null if it has attached or answered the route.
  const char* attach_route() {
    const ShardContext& context = ingress_.get_context();
    const PartitionId partition = context.map.get().get_partition(open_->stream.tenant, open_->stream.name);
    // A replaced primary may never have had the stream.
    if (!ingress_.is_primary(partition) ||
        ingress_.get_log().get_epoch(partition) < open_->lanes.epoch.partition_epoch) {
      const PrimaryHint hint = ingress_.get_log().get_primary_hint(partition);
      if (context.map.get().version < open_->map_version || hint.shard == context.id) {
        return "the merged stream's partition has no primary yet";
      }
      if (!open_->hops.empty()) {
        channel_->reply(hint);
      }
      channel_->reply(RouteReset{.message = "the merged stream's partition has moved"});
      return nullptr;
    }
    IngressStream* const stream = ingress_.find_stream(open_->lanes.stream_id);
    if (stream != nullptr && !stream->get_log().is_committed()) {
      return "the merged stream's log entries do not commit";
    }
    if (stream == nullptr || !is_lane_of(*stream) || stream->get_log().get_accepted_position().is_closed ||
        stream->get_log().get_record().is_aborted) {
      channel_->reply(LaneEnd{.is_discarded = true});
      return nullptr;
    }
    if (open_->hops.empty()) {
      // The lane is aborted, or has lost data. It is discarded once that is committed here.
      stream->abort();
      return "the merged stream has all its rounds, and waits for the last to commit";
    }
    if (context.map.get().pipelines.back().version < open_->pipeline_version) {
      return "the merged stream's primary lacks the lane's pipeline version";
    }
    if (!acceptor_.feedback_links_) {
      acceptor_.feedback_links_.emplace(context, Service::kFeedback, [] {});
    }
    Link* const link = acceptor_.feedback_links_->request_link(open_->ingress);
    if (link == nullptr) {
      return "the merged stream's primary cannot reach that of the lane";
    }
    stream->get_merge()->attach_lane(*open_, std::move(channel_), *link);
    return nullptr;
  }

  /// A tap has chosen the values in the RouteOpen, apart from the tenant.
  bool is_lane_of(const IngressStream& stream) const {
    const StreamRecord& record = stream.get_log().get_record();
    return stream.get_merge() != nullptr && record.info.tenant == open_->stream.tenant &&
           record.info.name == open_->stream.name && record.lanes.count == open_->lanes.count;
  }

  LaneAcceptor& acceptor_;
  Ingress& ingress_;
  uint64_t id_;
  std::unique_ptr<ChannelReceiver> channel_;
  std::optional<RouteOpen> open_;
  TimePoint deadline_;
  Timer retry_timer_;
};

LaneAcceptor::LaneAcceptor(Ingress& ingress)
    : ingress_(ingress),
      route_links_(ingress.get_context().transport, Service::kRoute,
                   {.on_channel = [this](std::unique_ptr<ChannelReceiver> channel, const PeerIdentity& /*peer*/) {
                     const uint64_t id = next_id_++;
                     routes_[id] = std::make_unique<PendingRoute>(
                         *this, id, accept_route_channel(ingress_.get_context(), std::move(channel)));
                   }}) {}

LaneAcceptor::~LaneAcceptor() = default;

}  // namespace eagerpipe
