// The methods of PeerLink that open, monitor and close its connections.

#include <fmt/format.h>

#include "transport/peer_link.h"

namespace eagerpipe::transport {
namespace {

/// Thousands of readers can wait for results that do not come, and their pings would take most of a sink's time. With
/// the longest backoff, a reader without a map still leaves a silent sink within P3's limit (journal/idle-readers.md).
constexpr Duration kPingBackoffDelay = 10s;
constexpr Duration kMaxPingBackoff = 5s;
/// A proxy may keep acknowledging a connection that leads nowhere.
constexpr Duration kMaxControlHandshakeDuration = 60s;
/// A path is stalled when an answer is this much later than its round trip. It includes the acknowledgment delay.
constexpr Duration kStallTimeout = 2 * kTickInterval - 5ms;
/// A ping that is answered this soon after its round trip shows that the peer is running.
constexpr Duration kPromptAnswerDelay = 20ms;
/// After this long, any answering path takes the frames of a stalled one.
constexpr Duration kMaxStallDuration = 400ms;
/// The most that a client's network adds to the time in which a failed port is noticed, and another is tried.
constexpr Duration kMaxStallExtension = 2s;
constexpr Duration kMaxReconnectDelay = 4s;
/// TCP's initial retransmission timeout. A longer wait on a client's network suggests lost packets.
constexpr Duration kCongestionDelay = 1s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kSlowQueueDelay = 100ms;
constexpr Duration kBalancePeriod = 500ms;

}  // namespace

bool PeerLink::has_healthy_path() const {
  return std::ranges::any_of(paths_, &Path::is_healthy);
}

bool PeerLink::is_awaiting_answer() const {
  return std::ranges::any_of(paths_, &Path::is_awaiting_answer);
}

Duration PeerLink::get_stall_timeout() const {
  const Duration congestion_delay = std::clamp<Duration>(4 * sender_.get_network_delay(), 0s, kMaxStallDuration);
  return kStallTimeout + 2 * sender_.get_base_round_trip() + congestion_delay +
         std::min(timeouts_.get_answer_delay(), kMaxStallExtension);
}

Duration PeerLink::get_data_idle_duration() const {
  return std::ranges::min_element(paths_, {}, &Path::data_idle_duration)->data_idle_duration;
}

void PeerLink::record_input(Path& path) {
  const TimePoint now = context_.loop.get_time();
  timeouts_.record_answer_delay(std::max(silence_duration_, now - path.partial_input_time.value_or(now)));
  last_receive_time_ = now;
  end_dormancy();
  has_heard_peer_ = true;
  path.partial_input_time.reset();
  if (!path.is_established()) {
    path.has_progress = true;
  } else if (path.connection->is_input_incomplete() && state_ == State::kOpen) {
    path.partial_input_time = input_time_ = now;
    path.has_partial_input = true;
    path.data_idle_duration = {};
    context_.request_tick();
  }
}

size_t PeerLink::count_connections() const {
  return std::ranges::count_if(paths_, [](const Path& path) { return path.connection != nullptr; });
}

void PeerLink::include_path(size_t index) {
  paths_ = std::span(all_paths_).first(std::max(paths_.size(), index + 1));
}

void PeerLink::open_paths() {
  // If a client's own network is congested, a connection to another port only adds to that.
  // A spare path reaches no other port, so only replace_silent_connection opens it.
  Duration min_wait_duration =
      has_spare_path() ? Duration::max() : std::min(4 * timeouts_.get_network_delay(), kMaxReconnectDelay);
  // If the port works and the process is slow, the further handshakes of thousands of clients would overload that.
  // A middlebox may answer for a failed port, so the client only waits longer.
  if (timeouts_.is_adaptive() && !has_healthy_path() && has_peer_host_state(PeerHostState::kResponsive)) {
    min_wait_duration =
        std::max(min_wait_duration, state_ == State::kOpen ? kMaxStallDuration : context_.settings.link_timeout);
  }
  while (Path* path = opener_->find_path_to_open(context_.loop.get_time(), state_ == State::kOpen, min_wait_duration)) {
    open_path(*path);
  }
}

bool PeerLink::has_peer_host_state(PeerHostState min_state) const {
  return std::ranges::any_of(
      paths_, [&](const Path& path) { return path.connection && path.connection->get_peer_host_state() >= min_state; });
}

bool PeerLink::has_spare_path() const {
  return all_paths_.size() > context_.port_statuses.size() * endpoint_.size();
}

void PeerLink::open_path(Path& path) {
  include_path(&path - all_paths_.data());
  ConnectionHandler& handler = *this;
  path.connection = std::make_unique<Connection>(context_.network.connect(path.local_port, endpoint_[path.remote_port]),
                                                 false, context_.port_statuses[path.local_port], handler);
  path.connection->attach(handler, &path - paths_.data(), hello_.has_checksums);
  path.state = Path::State::kConnecting;
  path.has_progress = true;
  path.connection_number = ++hello_.connection_number;
  hello_.path_index = &path - paths_.data();
  hello_.port_index = path.local_port;
  path.connection->queue_handshake(encode(hello_));
}

/// TCP backs off during an outage, and a firewall may drop established connections. A new connection is affected by
/// neither. The link keeps its frames, and its oldest connection in case the network is only congested.
void PeerLink::replace_silent_connection() {
  replacement_silence_duration_ = std::min(replacement_silence_duration_, silence_duration_);
  if (silence_duration_ - replacement_silence_duration_ <
      context_.settings.link_timeout + 4 * sender_.get_base_round_trip() +
          std::min(4 * timeouts_.get_answer_delay(), kMaxStallExtension)) {
    return;
  }
  replacement_silence_duration_ = silence_duration_;
  Path& replaced_path = *std::ranges::max_element(all_paths_, {}, [](const Path& path) {
    return std::tuple(path.connection == nullptr, !path.is_established(), path.connection_number);
  });
  close_path(replaced_path);
  open_path(replaced_path);
  // The new connection will bring old acknowledgments, which must not make a dropped one look healthy.
  for (Path& path : paths_) {
    path.state = path.is_healthy() ? Path::State::kStalled : path.state;
    ping(path);
  }
}

void PeerLink::record_data_bytes(size_t bytes) {
  if (opener_ && bytes > 0 && opener_->record_bytes(bytes) && state_ == State::kOpen) {
    open_paths();
  }
}

void PeerLink::on_handshake(Connection& connection, uint16_t version, ByteView body) {
  if (version != kProtocolVersion) {
    return abort(
        {.is_refused = true,
         .message = fmt::format("{} uses protocol version {}, not {}", peer_name_, version, kProtocolVersion)});
  }
  const auto welcome = decode<Welcome>(body);
  if (welcome.status == Welcome::Status::kRefused) {
    return abort({.is_refused = true, .message = fmt::format("{} refused the link: {}", peer_name_, welcome.message)});
  }
  Path& path = paths_[connection.get_path_index()];
  const bool is_accepted = welcome.status == Welcome::Status::kAccepted;
  if (!is_accepted || (hello_.link_token != 0 && hello_.link_token != welcome.link_token)) {
    close_path(path);
    if (!has_healthy_path()) {
      abort({.message = fmt::format("{}: {}", peer_name_, is_accepted ? "the link was lost" : welcome.message)});
    }
    return;
  }
  hello_.link_token = welcome.link_token;
  establish_path(path);
  if (state_ == State::kConnecting) {
    state_ = State::kOpen;
    handler_->on_connected();
  }
}

bool PeerLink::accepts(const Hello& hello, const PeerIdentity& peer) const {
  return state_ == State::kOpen && (hello.link_token == 0 || hello.link_token == hello_.link_token) &&
         hello.service == hello_.service && peer == peer_ && hello.has_checksums == hello_.has_checksums &&
         hello.path_count == hello_.path_count &&
         hello.connection_number > all_paths_[hello.path_index].connection_number;
}

void PeerLink::add_connection(std::unique_ptr<Connection> connection, size_t local_port, const Hello& hello) {
  include_path(hello.path_index);
  Path& path = paths_[hello.path_index];
  close_path(path);
  if (peer_name_.empty()) {
    peer_name_ = connection->get_peer_name();
  }
  connection->attach(*this, hello.path_index, hello.has_checksums);
  connection->queue_handshake(encode(Welcome{.link_token = hello_.link_token}));
  path.connection = std::move(connection);
  connection_charge_.set_amount(count_connections());
  path.connection_number = hello.connection_number;
  path.local_port = local_port;
  path.remote_port = hello.port_index;
  establish_path(path);
}

void PeerLink::establish_path(Path& path) {
  // A full window on a slow port would hold back the frames of all other paths.
  for (const Path& other : paths_) {
    if (other.is_established() && (other.local_port == path.local_port || other.remote_port == path.remote_port)) {
      path.estimator.limit_rate(context_.loop.get_time(), other.estimator);
    }
  }
  if (is_client_service(hello_.service) || sender_.get_queue_delay() > kStallTimeout) {
    path.estimator.start_slowly(opener_ && hello_.service == Service::kTap &&
                                timeouts_.get_network_delay() > kCongestionDelay);
  }
  // Only nodes listen.
  if (!is_accepted() || peer_.kind == CredentialKind::kNode) {
    path.connection->enable_references();
  }
  path.state = Path::State::kHealthy;
  path.wait_duration = {};
  ping(path);  // Measures the base round trip, and shows whether the path can take the frames of a stalled one.
}

void PeerLink::close_path(Path& path) {
  if (path.connection == nullptr) {
    return;
  }
  sender_.withdraw_frames(path);
  context_.discard(std::move(path.connection));
  path = {.local_port = path.local_port,
          .remote_port = path.remote_port,
          .connection_number = path.connection_number,
          .retry_time = context_.loop.get_time() + kRetryDelay};
  connection_charge_.set_amount(count_connections());
  is_status_due_ = true;  // The latest status may have been lost with the connection.
  flush_task_.schedule();
}

void PeerLink::on_connection_closed(Connection& connection, const std::string& reason) {
  close_path(paths_[connection.get_path_index()]);
  if (state_ == State::kConnecting) {
    open_paths();
    if (!is_awaiting_answer()) {
      abort({.message = fmt::format("cannot connect to {}: {}", peer_name_, reason)});
    }
  } else if (std::ranges::none_of(paths_, &Path::is_established)) {
    abort({.message = fmt::format("the connection to {} ended: {}", peer_name_, reason)});
  }
}

void PeerLink::ping(Path& path) {
  if (path.is_established() && !path.ping_time) {
    path.has_progress = path.has_progress || !path.is_awaiting_answer();
    path.ping_time = context_.loop.get_time();
    path.due_flags |= kPing;
    flush_task_.schedule();
  }
}

void PeerLink::ping_drained_link() {
  if (Path* path = sender_.select_control_path(); path != nullptr && !path->ping_time) {
    ping(*path);
    path->is_ping_after_drain = true;
  }
}

void PeerLink::receive_ping_flags(Path& path, uint8_t flags) {
  if ((flags & kPing) != 0) {
    path.due_flags |= kPong;
    flush_task_.schedule();
  }
  if ((flags & kIsReceiving) != 0) {
    path.has_progress = has_partial_delivery_ = true;
    outbound_.record_progress();
  }
  if ((flags & kPong) != 0 && path.ping_time) {
    const Duration round_trip = context_.loop.get_time() - *std::exchange(path.ping_time, std::nullopt);
    BaseRoundTrip& estimator = sender_.get_round_trip_estimator();
    if (std::exchange(path.is_ping_after_drain, false)) {
      estimator.record_drained_sample(round_trip);
    } else if (context_.loop.get_time() - last_receive_time_ > round_trip + kStallTimeout) {
      estimator.record_idle_sample(round_trip);
    } else {
      estimator.record_sample(round_trip, context_.loop.get_time());
    }
    path.has_progress = true;
    if (path.state == Path::State::kStalled) {
      path.state = Path::State::kHealthy;
      status_path_index_ = &path - paths_.data();
    }
    sender_.get_resend_backoff().record_duplicates(std::exchange(path.withdrawn_bytes, 0));
    // Nothing is resent to a peer that was merely paused.
    const bool is_prompt = round_trip < 2 * sender_.get_base_round_trip() + kPromptAnswerDelay;
    withdraw_stalled_frames((is_prompt ? kStallTimeout : kMaxStallDuration + round_trip) *
                            sender_.get_resend_backoff().get_factor());
  }
  if ((flags & kRequestCrossPaths) != 0 && opener_) {
    opener_->request_cross_paths(context_.loop.get_time());
  }
}

void PeerLink::withdraw_stalled_frames(Duration min_wait_duration) {
  for (Path& path : paths_) {
    if (path.has_stalled_frames() && !path.has_progress && path.wait_duration >= min_wait_duration) {
      path.estimator.record_delivery(context_.loop.get_time(), path.estimator.get_flight_bytes(), path.wait_duration);
      path.withdrawn_bytes += path.estimator.get_flight_bytes();
      sender_.withdraw_frames(path);
      flush_task_.schedule();
    }
  }
}

void PeerLink::tick_path(Path& path, Duration elapsed) {
  // A frame can take longer than the peer's timeouts. The acknowledgment of a complete one shows progress by itself.
  const bool has_complete_input = std::exchange(path.has_complete_input, false);
  if (std::exchange(path.has_partial_input, false) && !has_complete_input) {
    path.due_flags |= kIsReceiving;
    flush_task_.schedule();
  }
  path.data_idle_duration += elapsed;
  const bool has_progress = std::exchange(path.has_progress, false);
  if (has_progress) {
    timeouts_.record_answer_delay(path.wait_duration);
  }
  path.wait_duration = has_progress || !path.is_awaiting_answer() ? Duration::zero() : path.wait_duration + elapsed;
  if (path.state == Path::State::kDraining) {
    if (path.estimator.get_flight_bytes() == 0 || path.wait_duration > get_stall_timeout() + kMaxStallDuration) {
      close_path(path);
    }
  } else if (!path.is_healthy()) {
    if (path.get_overdue_duration() > timeouts_.get_progress_timeout(2) && has_healthy_path()) {
      close_path(path);
    }
  } else if (path.wait_duration >= get_stall_timeout()) {
    path.state = Path::State::kStalled;
    ping(path);
  }
}

void PeerLink::tick_paths(Duration elapsed) {
  double best_rate = 1;
  for (const Path& path : paths_) {
    best_rate = std::max(best_rate, path.is_healthy() ? path.estimator.get_rate() : 0);
  }
  for (Path& path : paths_) {
    if (path.connection) {
      path.estimator.tick(context_.loop.get_time(), best_rate, context_.get_lag_factor(),
                          context_.get_min_window_factor());
      tick_path(path, elapsed);
    }
  }
  // An answer on another path brings the missing acknowledgments, or shows that this path can take the frames.
  if (std::ranges::any_of(paths_, &Path::has_stalled_frames)) {
    for (Path& path : paths_) {
      ping(path);
    }
  }
  review_path_balance();
  if (opener_ && state_ < State::kClosing) {
    // A light link whose data waits may be on a slow port, unless that data has reached the peer's host.
    if (sender_.get_queue_delay() > kSlowQueueDelay &&
        !(timeouts_.is_adaptive() && has_peer_host_state(PeerHostState::kCaughtUp))) {
      opener_->mark_heavy();
    }
    opener_->tick(context_.loop.get_time(), best_rate);
    open_paths();
    if (Path* path = opener_->find_path_to_close(context_.loop.get_time())) {
      close_path(*path);
    }
  }
}

/// Cross pairs help only if the paths limit the link and one of them carries far less than another.
void PeerLink::review_path_balance() {
  const TimePoint now = context_.loop.get_time();
  if (now < balance_review_time_) {
    return;
  }
  balance_review_time_ = now + kBalancePeriod;
  size_t min_bytes = std::numeric_limits<size_t>::max();
  size_t max_bytes = 0;
  size_t total_bytes = 0;
  for (Path& path : paths_) {
    if (path.connection) {
      total_bytes += path.period_bytes;
      min_bytes = std::min(min_bytes, path.period_bytes);
      max_bytes = std::max(max_bytes, std::exchange(path.period_bytes, 0));
    }
  }
  const bool is_unbalanced = sender_.take_path_limited_duration() > kBalancePeriod / 2 && min_bytes < max_bytes / 3 &&
                             context_.settings.port_policy != TransportSettings::PortPolicy::kStaticHash;
  unbalanced_period_count_ = is_unbalanced ? unbalanced_period_count_ + 1 : 0;
  if (opener_) {
    for (Path& path : opener_->review_cross_paths(now, unbalanced_period_count_ > 1, total_bytes)) {
      if (path.is_established()) {
        path.state = Path::State::kDraining;
      } else {
        close_path(path);
      }
    }
  }
}

Duration PeerLink::get_ping_backoff() const {
  return hello_.service != Service::kConsumer || input_time_ == TimePoint()
             ? 0s
             : std::clamp<Duration>(last_receive_time_ - input_time_ - kPingBackoffDelay, 0s, kMaxPingBackoff);
}

TimePoint PeerLink::compute_ping_time() const {
  // Only the connecting side can open another path, so it must notice a dead one before the other side gives up.
  // A grant can be lost with its path, so a link without credit asks sooner.
  const Duration link_timeout = context_.settings.link_timeout;
  const Duration idle_limit =
      sender_.is_out_of_credit() ? kStallTimeout : (opener_ ? link_timeout * 2 / 5 : link_timeout) + get_ping_backoff();
  return last_receive_time_ + idle_limit + std::min(timeouts_.get_answer_delay(), kMaxStallExtension);
}

/// A paused controller answers the handshake as soon as it resumes. New attempts of all nodes would only fill its
/// accept queue with closed connections (journal/client-maps.md).
bool PeerLink::extend_control_handshake() {
  if (hello_.service != Service::kControl || state_ != State::kConnecting ||
      silence_duration_ > kMaxControlHandshakeDuration) {
    return false;
  }
  for (Path& path : paths_) {
    if (path.connection) {
      path.connection->enable_keepalive();
    }
  }
  return has_peer_host_state(PeerHostState::kResponsive);
}

void PeerLink::check_liveness(Duration elapsed) {
  const Duration timeout = state_ == State::kClosing ? timeouts_.get_progress_timeout(1)
                                                     : timeouts_.get_silence_timeout(!sender_.has_round_trip());
  const bool has_heard_peer = std::exchange(has_heard_peer_, !is_awaiting_answer()) && state_ != State::kClosing;
  silence_duration_ = has_heard_peer ? Duration::zero() : silence_duration_ + elapsed;
  // A peer that talks but never answers must not hold frames for ever.
  const Duration answer_timeout = std::max(timeout, timeouts_.get_progress_timeout(4));
  const bool is_unanswered = std::ranges::none_of(
      paths_, [&](const Path& path) { return path.connection && path.get_overdue_duration() <= answer_timeout; });
  if (silence_duration_ + 2 * kTickInterval > timeout || is_unanswered) {
    if (extend_control_handshake()) {
      return;
    }
    if (state_ == State::kOpen) {
      timeouts_.record_timeout();
    }
    return abort({.message = fmt::format("{} did not answer for {} ms", peer_name_, timeout / 1ms)});
  }
  if (silence_duration_ > timeout / 4 + 2 * sender_.get_base_round_trip()) {
    is_silence_notification_due_ = true;
    notify_task_.schedule();
  }
  if (opener_ && timeouts_.is_adaptive() && state_ < State::kClosing) {
    replace_silent_connection();
  }
  if (context_.loop.get_time() >= compute_ping_time()) {
    if (Path* path = sender_.select_control_path()) {
      ping(*path);
    }
  }
}

}  // namespace eagerpipe::transport
