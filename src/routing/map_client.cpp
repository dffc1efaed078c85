#include "routing/map_client.h"

#include <algorithm>
#include <array>
#include <utility>

#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// A node that is cut off from the controllers keeps its links, but its map is old. The timeout is half of the time in
/// which the controllers detect a silent failure, so the client has a working source when the resulting map appears.
constexpr Duration kConfirmationTimeout = 700ms;
/// After kMaxShortWaitCount new sources without a confirmation, the cluster probably has no leader or is overloaded,
/// and each further source gets this time for its first message.
constexpr Duration kFirstMessageTimeout = 2s;
constexpr size_t kMaxShortWaitCount = 8;
/// While nobody requests an update, that time doubles with each source, up to this often.
constexpr size_t kMaxBackoffCount = 5;
/// The link closes after a whole such period without a request.
constexpr Duration kQuietPeriod = 2s;
/// On a slower network the link stays, because a new one would add seconds to a failover.
constexpr Duration kMaxSuspendedDelay = 500ms;
/// The most that a slow network adds to both timeouts. A source that has failed must be replaced within P3's limit.
constexpr Duration kMaxTimeoutExtension = 3s;
/// Between overlapping attempts; the value that RFC 8305 recommends.
constexpr Duration kAttemptInterval = 250ms;
/// Handshakes must not add much to the congestion that has delayed the source.
constexpr Duration kMaxAttemptExtension = 2s;
constexpr Duration kRetryDelayStep = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

/// A tap may reach only ingress nodes, and a consumer only sinks. So a source that does not answer is followed by one
/// of another group, instead of by every node of its role (journal/scale.md).
class ClientSourceSelector {
 public:
  ClientSourceSelector(std::vector<Endpoint> seeds, const MapView& view, uint32_t first_index)
      : seeds_(std::move(seeds)), view_(view), indexes_{first_index, first_index, first_index} {}

  Endpoint operator()(bool has_answered) {
    group_ += has_answered ? 0 : 1;
    for (size_t count = 0; count < indexes_.size(); ++count, ++group_) {
      group_ %= indexes_.size();
      const std::vector<Endpoint> sources = list_sources();
      for (size_t step = 0; step < sources.size(); ++step) {
        if (const Endpoint& source = sources[++indexes_[group_] % sources.size()]; source != previous_source_) {
          return previous_source_ = source;
        }
      }
    }
    return previous_source_;
  }

 private:
  /// The last group is the seeds.
  static constexpr std::array kRoles = {kIngressRole, kSinkRole};

  std::vector<Endpoint> list_sources() const {
    if (group_ == kRoles.size()) {
      return seeds_;
    }
    std::vector<Endpoint> sources;
    for (const NodeInfo& node : view_.get().nodes) {
      if (node.is_running() && node.role == kRoles[group_]) {
        sources.push_back(node.shards.at(indexes_[group_] % node.shards.size()));
      }
    }
    return sources;
  }

  std::vector<Endpoint> seeds_;
  const MapView& view_;
  std::array<size_t, kRoles.size() + 1> indexes_;
  size_t group_ = 0;
  Endpoint previous_source_;
};

}  // namespace

/// A link whose handshake is not answered yet.
class MapClient::Attempt final : LinkHandler {
 public:
  Attempt(MapClient& client, Endpoint endpoint)
      : client_(client),
        endpoint_(std::move(endpoint)),
        link_(client.transport_.connect(endpoint_, Service::kMap, *this)) {
    link_->adapt_timeouts();
  }

  const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  void on_connected() override { client_.follow_source(std::move(link_)); }

  void on_link_closed(const LinkError& error) override {
    client_.handle_failure(error);
    client_.attempts_.remove_if([this](const Attempt& attempt) { return &attempt == this; });
  }

  MapClient& client_;
  const Endpoint endpoint_;
  std::unique_ptr<Link> link_;
};

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, SourceSelector select_source,
                     ErrorHandler handle_error, size_t client_count)
    : loop_(loop),
      transport_(transport),
      view_(view),
      select_source_(std::move(select_source)),
      handle_error_(std::move(handle_error)),
      max_short_wait_count_((kMaxShortWaitCount + client_count - 1) / client_count),
      reconnect_timer_(loop, [this] { check_source(); }),
      quiet_timer_(loop, [this] { try_suspend(); }),
      request_subscription_(
          view, [this] { handle_request(); }, MapView::Event::kRequest) {
  quiet_timer_.start_periodic(kQuietPeriod);
  start_attempt();
}

MapClient::MapClient(EventLoop& loop, Transport& transport, MapView& view, std::vector<Endpoint> seeds,
                     ErrorHandler handle_error)
    : MapClient(loop, transport, view, ClientSourceSelector(std::move(seeds), view, loop.generate_random() >> 32),
                std::move(handle_error)) {}

MapClient::~MapClient() = default;

Duration MapClient::get_first_message_timeout() const {
  // Any source has a first map, so a late one is only slow.
  if (view_.get().version == 0) {
    return kFirstMessageTimeout;
  }
  if (unconfirmed_source_count_ <= max_short_wait_count_) {
    return kConfirmationTimeout;
  }
  return kFirstMessageTimeout * (1 << std::min(backoff_count_, kMaxBackoffCount));
}

void MapClient::handle_request() {
  is_update_requested_ = true;
  if (std::exchange(is_suspended_, false)) {
    quiet_timer_.start_periodic(kQuietPeriod);
    reconnect_timer_.start_after(0s);
  } else if (std::exchange(backoff_count_, 0) > 0) {
    reconnect_timer_.start_after(0s);
  }
}

void MapClient::try_suspend() {
  if (std::exchange(is_update_requested_, false) || view_.get().version == 0 || is_cluster_empty_ ||
      transport_.get_answer_delay() > kMaxSuspendedDelay) {
    return;
  }
  if (view_.notify_subscribers(MapView::Event::kQuiet) && !std::exchange(is_update_requested_, false)) {
    is_suspended_ = true;
    unconfirmed_source_count_ = backoff_count_ = 0;
    attempts_.clear();
    link_.reset();
    reconnect_timer_.cancel();
    quiet_timer_.cancel();
  }
}

void MapClient::check_source() {
  if (link_ != nullptr) {
    const TimePoint input_time = link_->get_input_time();
    const bool is_new_source = input_time < connect_time_;
    // A new source's handshake has just measured the network. An older delay would add up over all stale sources.
    const Duration answer_delay = is_new_source ? link_->get_answer_delay() : transport_.get_answer_delay();
    const TimePoint deadline =
        (is_new_source ? connect_time_ + get_first_message_timeout() : input_time + kConfirmationTimeout) +
        std::min(2 * answer_delay, kMaxTimeoutExtension);
    if (loop_.get_time() < deadline) {
      attempts_.clear();
      reconnect_timer_.start_at(deadline);
      return;
    }
    backoff_count_ += unconfirmed_source_count_ > max_short_wait_count_ ? 1 : 0;
  }
  start_attempt();
}

void MapClient::start_attempt() {
  if (Endpoint endpoint = select_source_(std::exchange(has_answered_, false));
      std::ranges::count(attempts_, endpoint, &Attempt::get_endpoint) == 0) {
    attempts_.emplace_back(*this, std::move(endpoint));
  }
  reconnect_timer_.start_after(kAttemptInterval + std::min(transport_.get_answer_delay(), kMaxAttemptExtension));
}

void MapClient::follow_source(std::unique_ptr<Link> link) {
  link_ = std::move(link);
  link_->set_handler(*this);
  connect_time_ = loop_.get_time();
  attempts_.clear();
  assembler_ = {};
  source_map_ = view_.get_shared();
  link_->send(FollowMap{source_map_->version});
  ++unconfirmed_source_count_;
  reconnect_timer_.start_after(get_first_message_timeout());
}

void MapClient::on_message(MessageType type, ByteView body) {
  failure_count_ = 0;
  has_answered_ = true;
  attempts_.clear();
  reconnect_timer_.start_after(kConfirmationTimeout);
  if (type == kMapUpdateType) {
    if (const auto update = assembler_.add_fragment(body)) {
      source_map_ = apply_map_update(*source_map_, *update);
      view_.update(source_map_);
    }
  } else if (type != kMapIsCurrentType) {
    LinkHandler::on_message(type, body);
  } else {
    unconfirmed_source_count_ = backoff_count_ = 0;
    if (!body.empty()) {
      view_.set_confirmation_time(loop_.get_time());
      check_lineage(decode<ConfirmedLineage>(body));
    }
  }
}

void MapClient::check_lineage(const ConfirmedLineage& confirmed) {
  // The source has sent any map that the view can follow before this confirmation.
  const bool is_other_lineage = view_.get().version > 0 && confirmed.lineage != view_.get().lineage;
  is_cluster_empty_ = is_other_lineage && !confirmed.has_data;
  if (is_other_lineage && confirmed.has_data) {
    is_lineage_replaced_ = true;
    if (handle_error_) {
      handle_error_(
          {.message = "the cluster now has a map of another lineage, as after a start with other data directories"});
    }
  }
}

void MapClient::on_link_closed(const LinkError& error) {
  handle_failure(error);
  link_.reset();
}

void MapClient::handle_failure(const LinkError& error) {
  reconnect_timer_.start_after(std::min<Duration>(kRetryDelayStep * failure_count_++, kMaxRetryDelay));
  if (handle_error_) {
    handle_error_(error);
  }
}

}  // namespace eagerpipe
