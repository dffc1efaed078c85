#include "worker/suspect_reporter.h"

#include <spdlog/spdlog.h>

#include "routing/shard_link.h"

namespace eagerpipe {
namespace {

constexpr Duration kRetryInterval = 50ms;
/// Bounds the reports that wait for a partition that is lost.
constexpr Duration kMaxDeliveryTime = 60s;

}  // namespace

class SuspectReporter::Delivery final : LinkHandler, SenderHandler {
 public:
  Delivery(SuspectReporter& reporter, SuspectCallReport report)
      : reporter_(reporter),
        report_(std::move(report)),
        deadline_(reporter.loop_.get_time() + kMaxDeliveryTime),
        retry_timer_(reporter.loop_, [this] { retry(); }) {
    retry_timer_.start_periodic(kRetryInterval);
    send_to_primary();
  }

 private:
  void retry() {
    if (reporter_.loop_.get_time() < deadline_) {
      send_to_primary();
      return;
    }
    spdlog::warn("ingress partition {} has not logged the report about stream {:016x}", report_.partition,
                 report_.stream_id);
    finish();
  }

  /// Leaves an attempt alone while its receiver is still the primary.
  void send_to_primary() {
    const std::shared_ptr<const ClusterMap> map = reporter_.get_map_();
    const ShardId primary = map->ingress_partitions.at(report_.partition).get_primary();
    const Endpoint* endpoint = primary.is_valid() ? map->find_endpoint(primary) : nullptr;
    if (endpoint == nullptr || (channel_ != nullptr && primary == primary_)) {
      return;
    }
    channel_.reset();
    if (link_ == nullptr || primary != primary_) {
      link_ = connect_to_shard(reporter_.transport_, *map, primary, Service::kFeedback, *this);
    }
    primary_ = primary;
    channel_ = link_->open_channel(report_.stream_id, *this);
    channel_->send(report_);
  }

  /// Destroys this object.
  void finish() {
    SuspectReporter& reporter = reporter_;
    reporter.deliveries_.remove_if([this](const Delivery& delivery) { return &delivery == this; });
    if (reporter.is_idle()) {
      reporter.on_idle_();
    }
  }

  void on_link_closed(const LinkError& /*error*/) override {
    channel_.reset();
    link_.reset();
  }
  void on_writable() override {}
  void on_reply(MessageType type, ByteView /*body*/) override {
    if (type == SuspectCallLogged::kType) {
      finish();
    }
  }
  void on_sender_closed(bool /*is_link_lost*/) override { channel_.reset(); }

  SuspectReporter& reporter_;
  SuspectCallReport report_;
  TimePoint deadline_;
  ShardId primary_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<ChannelSender> channel_;
  Timer retry_timer_;
};

SuspectReporter::SuspectReporter(EventLoop& loop, Transport& transport, MapSource get_map,
                                 std::function<void()> on_idle)
    : loop_(loop), transport_(transport), get_map_(std::move(get_map)), on_idle_(std::move(on_idle)) {}

SuspectReporter::~SuspectReporter() = default;

void SuspectReporter::send_report(SuspectCallReport report) {
  deliveries_.emplace_back(*this, std::move(report));
}

bool SuspectReporter::is_idle() const {
  return deliveries_.empty();
}

}  // namespace eagerpipe
