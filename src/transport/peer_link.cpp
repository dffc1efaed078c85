#include "transport/peer_link.h"

#include <fmt/format.h>

#include "base/prefetch.h"

namespace eagerpipe::transport {
namespace {

/// About 16 MiB. A peer that lets more control messages queue up loses its link.
constexpr size_t kMaxQueuedControlFrames = 256;
constexpr size_t kMaxCloseReasonBytes = 1024;
/// Batch times are multiples of this, so that links share wake-ups.
constexpr Duration kBatchGranularity = 1ms;
/// A frame whose items have at least this mean size is part of a large chunk.
constexpr size_t kBulkItemBytes = 64U << 10;

Hello create_hello(TransportContext& context, Service service, ShardIdentity shard) {
  return {.link_id = context.loop.generate_random(),
          .service = service,
          .credential = context.credential,
          .incarnation = shard.incarnation,
          .shard_index = shard.shard_index};
}

/// The text may reach a terminal or a log.
std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' ' || character == 0x7f; }, '?');
  return text;
}

}  // namespace

class PeerLink::Handle final : public Link {
 public:
  explicit Handle(PeerLink& link) : link_(link) { link_.has_handle_ = true; }

  ~Handle() override {
    link_.has_handle_ = false;
    link_.handler_ = nullptr;
    link_.close({.message = "the link was ended"});
    link_.context_.garbage_task.schedule();
  }

  void set_handler(LinkHandler& handler) override { link_.handler_ = &handler; }

  void send_message(MessageType type, ByteView body) override {
    if (link_.state_ < State::kClosing) {
      link_.control_.append(RecordKind::kMessage, 0, type, body);
    }
  }

  std::unique_ptr<ChannelSender> open_channel(uint64_t key, SenderHandler& handler) override {
    if (link_.state_ >= State::kClosing) {
      link_.is_close_notification_due_ = true;
      link_.notify_task_.schedule();
    }
    return link_.outbound_.open(key, handler);
  }

  const PeerIdentity& get_peer() const override { return link_.peer_; }
  Duration get_queue_delay() const override { return link_.sender_.get_queue_delay(); }
  Duration get_path_delay() const override { return link_.sender_.get_path_delay(); }
  Duration get_network_delay() const override { return link_.sender_.get_network_delay(); }
  Duration get_base_round_trip() const override { return link_.sender_.get_base_round_trip(); }
  double get_burst_rate() const override { return link_.sender_.get_burst_rate(); }
  uint64_t take_acknowledged_bytes() override { return link_.sender_.take_acknowledged_bytes(); }
  bool take_partial_delivery() override { return std::exchange(link_.has_partial_delivery_, false); }
  size_t get_sender_count() const override { return link_.outbound_.get_channel_count(); }
  void adapt_timeouts() override { link_.timeouts_.make_adaptive(&link_.context_.access_network_delay); }
  Duration get_answer_delay() const override { return link_.timeouts_.get_answer_delay(); }
  TimePoint get_input_time() const override { return link_.input_time_; }
  bool has_unacknowledged_messages() const override { return link_.sender_.has_unacknowledged_control(); }

 private:
  PeerLink& link_;
};

PeerLink::PeerLink(TransportContext& context, Hello hello, std::vector<Path> paths,
                   std::shared_ptr<TenantAccount> account)
    : context_(context),
      hello_(std::move(hello)),
      input_reserve_(context.get_input_reserve(hello_.service)),
      account_(std::move(account)),
      flush_task_(
          context.loop, [this] { flush_or_delay(); }, Task::Phase::kFlush),
      immediate_flush_task_(
          context.loop, [this] { flush(); }, Task::Phase::kImmediate),
      batch_timer_(context.loop, [this] { flush_task_.schedule(); }),
      notify_task_(context.loop, [this] { notify_handlers(); }),
      all_paths_(std::move(paths)),
      control_(flush_task_),
      outbound_(context, account_.get(), control_, flush_task_, immediate_flush_task_, notify_task_),
      credit_(input_reserve_, account_.get()),
      inbound_(context, input_reserve_, credit_, account_.get(), control_, flush_task_, notify_task_, peer_name_),
      sender_(context, paths_, hello_.has_checksums, control_, outbound_),
      last_receive_time_(context.loop.get_time()) {
  context_.dormancy_end_times.emplace_back();
  context_.request_tick();
}

PeerLink::PeerLink(TransportContext& context, const Endpoint& endpoint, Service service, LinkHandler& handler,
                   ShardIdentity expected_shard)
    : PeerLink(context, create_hello(context, service, expected_shard),
               create_paths(context.port_statuses.size(), std::min(endpoint.size(), kMaxPortCount),
                            is_client_service(service))) {
  handler_ = &handler;
  endpoint_ = endpoint;
  if (service == Service::kTap || service == Service::kConsumer || service == Service::kArchive) {
    timeouts_.make_adaptive(&context.access_network_delay);
  } else if (service == Service::kFeedback || service == Service::kSnapshot) {
    timeouts_.extend_handshake_timeout();
  }
  hello_.path_count = all_paths_.size();
  const size_t direct_count = std::max(context.port_statuses.size(), std::min(endpoint.size(), kMaxPortCount));
  opener_.emplace(all_paths_, direct_count, context.next_first_path++ % direct_count,
                  context.settings.port_policy == TransportSettings::PortPolicy::kStaticHash);
  if (endpoint.empty()) {
    abort({.message = "the peer has no address"});
    return;
  }
  peer_name_ = fmt::format("{}:{}", endpoint.front().host, endpoint.front().tcp_port);
  open_paths();
}

PeerLink::PeerLink(TransportContext& context, const Hello& hello, PeerIdentity peer,
                   std::shared_ptr<TenantAccount> account)
    : PeerLink(context, hello, std::vector<Path>(hello.path_count), std::move(account)) {
  peer_ = std::move(peer);
  if (is_client_service(hello.service)) {
    timeouts_.make_adaptive(nullptr);
  }
  if (hello.service == Service::kConsumer) {
    timeouts_.use_max_silence_timeout();
  }
  hello_.link_token = context.loop.generate_random() | 1;
  state_ = State::kOpen;
}

PeerLink::~PeerLink() = default;

std::unique_ptr<Link> PeerLink::create_handle() {
  return std::make_unique<Handle>(*this);
}

void PeerLink::add_status(TransportStatus& status) const {
  if (state_ < State::kClosing) {
    ++status.link_count;
    status.held_credit_bytes += sender_.get_credit_bytes();
  }
  status.connection_count += count_connections();
}

void PeerLink::prefetch() const {
  prefetch_bytes(this, sizeof *this);
  prefetch_bytes(paths_.data(), paths_.size_bytes());
}

// Receiving.

Slice PeerLink::on_data_header(Connection& connection, const FrameHeader& header) {
  if (state_ != State::kOpen) {
    return {};
  }
  if (receiver_.has_data_frame(header.sequence)) {
    request_acknowledgment(connection, true);
    return {};
  }
  if (header.get_charge() > credit_.get_promised_bytes()) {
    throw FormatError(fmt::format("a frame with a charge of {} bytes exceeds the link credit of {} bytes",
                                  header.get_charge(), credit_.get_promised_bytes()));
  }
  // A resent frame can be partly on two connections. Beyond that, the others are closed to bound the memory.
  size_t partial_bytes = header.body_bytes;
  for (Path& path : paths_) {
    const FrameHeader* partial = path.connection ? path.connection->get_partial_data_frame() : nullptr;
    partial_bytes += partial == nullptr ? 0 : partial->body_bytes;
    if (partial != nullptr && partial_bytes > 2 * credit_.get_promised_bytes()) {
      close_path(path);
    }
  }
  return context_.pool.allocate(input_reserve_.get_reserve(), header.body_bytes);
}

void PeerLink::on_frame(Connection& connection, const FrameHeader& header, DataFrame& data, ByteView control) {
  // The time that a frame waits for this thread says nothing about its path.
  const TimePoint arrival_time = std::min(connection.get_arrival_time(), context_.loop.get_time());
  sender_.apply_status(header, arrival_time);
  receive_ping_flags(paths_[connection.get_path_index()], header.flags);
  if (state_ != State::kOpen) {
    return;
  }
  credit_.set_request(header.credit_request);
  outbound_.set_stream_window(header.stream_window_bytes);
  if (header.kind == FrameKind::kStatus) {
    return;
  }
  request_acknowledgment(connection, (header.flags & kAcknowledgeNow) != 0);
  paths_[connection.get_path_index()].has_complete_input = true;
  input_time_ = context_.loop.get_time();
  if (header.kind == FrameKind::kData) {
    paths_[connection.get_path_index()].data_idle_duration = {};
    sender_.record_peer_path(paths_[connection.get_path_index()]);
    receive_data_frame(header, data, arrival_time);
  } else if (receiver_.accept_control_frame(header.sequence, control)) {
    deliver_control_frame(control);
  }
  deliver_kept_frames();
}

void PeerLink::request_acknowledgment(const Connection& connection, bool is_urgent) {
  status_path_index_ = connection.get_path_index();
  is_status_due_ = true;
  is_status_urgent_ = is_status_urgent_ || is_urgent;
  context_.request_tick();
}

void PeerLink::receive_data_frame(const FrameHeader& header, DataFrame& frame, TimePoint arrival_time) {
  credit_.charge(header.get_charge());
  last_data_time_ = std::max(last_data_time_, arrival_time);
  const Duration read_delay =
      std::max<Duration>(context_.loop.get_time() - arrival_time - context_.loop.get_input_interval(), 0s);
  context_.read_delay += (read_delay - context_.read_delay) / 256;
  context_.batch_policy.record_received_bytes(header.body_bytes);
  if ((header.flags & kAcknowledgeNow) != 0 || header.body_bytes >= kBulkItemBytes * header.record_count) {
    context_.batch_policy.expedite_input();
  }
  if ((header.flags & kAcknowledgeNow) != 0) {
    first_request_time_ = std::min(first_request_time_, arrival_time);
  }
  record_data_bytes(header.body_bytes);
  for (Path& path : paths_) {
    const FrameHeader* partial = path.connection ? path.connection->get_partial_data_frame() : nullptr;
    if (partial != nullptr && partial->sequence == header.sequence) {
      path.connection->skip_partial_data_frame();
    }
  }
  if (receiver_.accept_data_frame(header.sequence, frame)) {
    inbound_.deliver_frame(frame);
  }
}

void PeerLink::deliver_kept_frames() {
  while (const std::optional<Bytes> body = receiver_.take_control_frame()) {
    deliver_control_frame(*body);
  }
  while (const std::optional<DataFrame> frame = receiver_.take_data_frame()) {
    inbound_.deliver_frame(*frame);
  }
}

void PeerLink::deliver_control_frame(ByteView body) {
  while (!body.empty() && state_ == State::kOpen) {
    absl::InlinedVector<Record, kPrefetchGroupSize> records;
    while (!body.empty() && records.size() < kPrefetchGroupSize) {
      records.push_back(take_record(body));
    }
    outbound_.prefetch_for_records(records);
    for (size_t i = 0; i < records.size() && state_ == State::kOpen; ++i) {
      deliver_control_record(records[i]);
    }
  }
}

void PeerLink::deliver_control_record(const Record& record) {
  const auto& [header, body] = record;
  if (body.size() > kMaxControlMessageBytes) {
    throw FormatError(fmt::format("a control record of {} bytes exceeds {}", body.size(), kMaxControlMessageBytes));
  }
  switch (header.kind) {
    case RecordKind::kMessage:
      return handler_->on_message(header.type, body);
    case RecordKind::kOpenChannel:
      credit_.open();
      return handler_->on_channel(inbound_.open(header.channel_id));
    case RecordKind::kCloseSender:
      return inbound_.close(header.channel_id, false);
    case RecordKind::kReply:
      return outbound_.deliver_reply(header.channel_id, header.type, body);
    case RecordKind::kCloseReceiver:
      return outbound_.close(header.channel_id, false);
    case RecordKind::kStreamCredit:
      return outbound_.apply_stream_credit(header.channel_id, read_object<StreamCredit>(body));
    case RecordKind::kReclaimCredit:
      return control_.append(RecordKind::kReturnCredit, 0, 0,
                             view_object(sender_.return_credit(read_object<uint64_t>(body))));
    case RecordKind::kReturnCredit:
      context_.serve_task.schedule();
      return credit_.accept_return(read_object<uint64_t>(body));
    case RecordKind::kCloseLink:
      return abort({.is_refused = header.type != 0,
                    .message = fmt::format("{} closed the link: {}", peer_name_, to_text(body))});
    case RecordKind::kRenewCredential:
      if (!is_accepted()) {
        break;
      }
      // The previous credential holds until Transport::revalidate_credentials, which verifies this one.
      hello_.credential = to_text(body);
      return;
    case RecordKind::kItem:
      break;
  }
  throw FormatError(fmt::format("a control frame has a record of kind {}", static_cast<int>(header.kind)));
}

void PeerLink::on_read_end(Connection& connection) {
  record_input(paths_[connection.get_path_index()]);
  if (state_ == State::kOpen) {
    inbound_.notify_handlers();
  }
  if (is_status_urgent_ || is_credit_urgent() || sender_.has_backlog()) {
    flush_task_.schedule();
  }
}

void PeerLink::on_protocol_error(Connection& /*connection*/, const std::string& reason) {
  close({.message = reason});
}

void PeerLink::notify_handlers() {
  if (std::exchange(is_close_notification_due_, false)) {
    if (LinkHandler* handler = std::exchange(handler_, nullptr)) {
      handler->on_link_closed(error_);
    }
    outbound_.close_all();
    inbound_.close_all();
    context_.garbage_task.schedule();
  } else if (state_ < State::kClosing) {
    try {
      inbound_.notify_handlers();
      outbound_.notify_handlers();
      if (std::exchange(is_silence_notification_due_, false) && handler_ != nullptr) {
        handler_->on_peer_silent();
      }
    } catch (const FormatError& error) {
      close({.message = error.what()});
    }
  }
}

// Sending.

void PeerLink::on_unblocked() {
  flush_task_.schedule();
}

void PeerLink::grant_credit(bool has_priority) {
  const bool was_low = credit_.is_low();
  if (credit_.grant(inbound_.get_queued_bytes() + receiver_.get_kept_data_bytes(), has_priority)) {
    is_status_due_ = true;
    is_status_urgent_ = is_status_urgent_ || was_low;
  }
  if (credit_.is_waiting()) {
    context_.wait_for_release(input_reserve_.get_reserve());
  }
  if (credit_.is_waiting() && !has_priority) {
    context_.serve_task.schedule();
  }
}

void PeerLink::serve_waiting() {
  outbound_.review_waiting_channels();
  if (credit_.is_waiting()) {
    grant_credit(true);
    if (is_status_urgent_) {
      flush_task_.schedule();
    }
  }
}

FrameHeader PeerLink::create_status() {
  const auto delay = std::min<Duration>(context_.loop.get_time() - std::min(first_request_time_, last_data_time_), 1h);
  FrameHeader status{.flags = static_cast<uint8_t>(unbalanced_period_count_ > 1 ? kRequestCrossPaths : 0),
                     .acknowledgment_delay_us = static_cast<uint32_t>(delay / 1us),
                     .credit_limit = credit_.get_limit(),
                     .stream_window_bytes = credit_.get_stream_window_bytes(),
                     .port_loads = context_.receive_loads.get_loads()};
  receiver_.write_acknowledgments(status);
  return status;
}

bool PeerLink::has_urgent_output() const {
  return state_ != State::kOpen || is_status_urgent_ || is_credit_urgent() || inbound_.has_urgent_reports() ||
         sender_.has_urgent_output() ||
         std::ranges::any_of(paths_, [](const Path& path) { return path.due_flags != 0; });
}

Duration PeerLink::get_batch_interval() const {
  // A tap's replies delay no result, and each of its many links has few, so they may wait for the acknowledgment.
  if (is_accepted() && hello_.service == Service::kTap) {
    return from_seconds(to_seconds(kTickInterval) * context_.batch_policy.get_pressure());
  }
  // No result waits for a periodic checkpoint, which has several messages for each stage.
  if (hello_.service == Service::kSnapshot && context_.settings.max_batch_interval > 0s) {
    return kTickInterval;
  }
  return context_.batch_policy.get_send_interval(get_group());
}

bool PeerLink::delay_flush(Duration interval) {
  const TimePoint now = context_.loop.get_time();
  const Duration slack = context_.loop.get_input_interval() / 2;
  if (now < batch_time_ - slack) {
    if (!batch_timer_.is_active()) {
      batch_timer_.start_at(batch_time_);
    }
    return true;
  }
  // The rest of this wake-up's output should share the write.
  if (now < batch_time_ + slack && context_.loop.has_scheduled_tasks(Task::Phase::kCompute)) {
    flush_task_.schedule();
    return true;
  }
  batch_time_ = now + interval + kBatchGranularity / 2;
  batch_time_ -= batch_time_.time_since_epoch() % kBatchGranularity;
  return false;
}

void PeerLink::flush_or_delay() {
  end_dormancy();
  prefetch();
  const Duration interval = get_batch_interval();
  sender_.set_batch_interval(interval);
  if (!control_.take_expedited() && interval > 0s && !has_urgent_output() && delay_flush(interval)) {
    return;
  }
  // A frame that the peer needed anyway has taken the batch along.
  if (is_status_urgent_ || credit_.is_low()) {
    batch_time_ = context_.loop.get_time() + interval;
  }
  has_flushed_since_tick_ = true;
  batch_timer_.cancel();
  flush();
}

void PeerLink::flush() {
  end_dormancy();
  if (state_ == State::kClosed) {
    return control_.clear();
  }
  if (control_.get_frame_count() > kMaxQueuedControlFrames) {
    return abort({.message = fmt::format("{} does not read its control messages", peer_name_)});
  }
  if (state_ == State::kConnecting) {
    return;
  }
  context_.loop.refresh_time();
  if (credit_.is_low() || is_status_urgent_ || sender_.has_backlog()) {
    grant_credit(false);
  }
  if (inbound_.has_urgent_reports() || !control_.empty()) {
    inbound_.write_reports();
  }
  FrameHeader status = create_status();
  if (sender_.send_frames(status)) {
    record_status_sent(status);
    record_data_bytes(sender_.take_sent_bytes());
  }
  control_charge_.set_amount(std::max<size_t>(control_.get_frame_count(), 1) - 1);
  if (account_ != nullptr && control_charge_.get_amount() > 0 && account_->has_excess_control_frames()) {
    return abort({.message = account_->report_limit(Resource::kControlFrames)});
  }
  if (sender_.is_drained()) {
    ping_drained_link();
  }
  send_status_frames(status);
  for (Path& path : paths_) {
    if (path.connection) {
      path.connection->flush();
    }
  }
  if (sender_.has_backlog()) {
    context_.batch_policy.expedite_input();
  }
  if (is_status_due_ || is_awaiting_answer() || sender_.has_backlog()) {
    context_.request_tick();
  }
}

void PeerLink::send_status_frames(FrameHeader& status) {
  status.credit_request = sender_.get_credit_request();
  const bool is_request_due = sender_.is_out_of_credit() && announced_credit_request_ <= sender_.get_credit_limit();
  if (!paths_[status_path_index_].is_established()) {
    status_path_index_ = std::ranges::find_if(paths_, &Path::is_established) - paths_.begin();
  }
  const uint8_t link_flags = status.flags;
  for (size_t i = 0; i < paths_.size(); ++i) {
    Path& path = paths_[i];
    const bool is_needed = path.due_flags != 0 || (i == status_path_index_ && (is_status_urgent_ || is_request_due));
    if (!is_needed || !path.is_established() || path.connection->get_copied_bytes() > kControlWindowBytes) {
      continue;
    }
    if ((path.due_flags & kPing) != 0) {
      path.ping_time = context_.loop.get_time();
    }
    status.flags = link_flags | std::exchange(path.due_flags, 0);
    path.connection->queue_header(status, 0);
    if (i == status_path_index_) {
      record_status_sent(status);
    }
  }
}

void PeerLink::record_status_sent(const FrameHeader& status) {
  is_status_due_ = is_status_urgent_ = false;
  announced_credit_request_ = status.credit_request;
  first_request_time_ = TimePoint::max();
}

// Timers and closing.

void PeerLink::tick_credit(Duration elapsed) {
  const Duration data_idle_duration = get_data_idle_duration();
  if (const std::optional<uint64_t> keep_bytes = credit_.tick(elapsed)) {
    control_.append(RecordKind::kReclaimCredit, 0, 0, view_object(*keep_bytes));
  }
  if (std::min(credit_.get_reclaim_age(), data_idle_duration) > timeouts_.get_progress_timeout(4)) {
    return close({.message = "a request to return link credit was not answered"});
  }
  if (std::min(receiver_.tick(elapsed), data_idle_duration) > timeouts_.get_progress_timeout(4)) {
    return close({.message = "a missing frame did not arrive"});
  }
  credit_.set_round_trip(sender_.get_base_round_trip());
  const uint64_t window_bytes = credit_.get_stream_window_bytes();
  if (credit_.get_limit() > 0 && std::exchange(announced_stream_window_bytes_, window_bytes) != window_bytes) {
    inbound_.review_reports();
    is_status_due_ = true;
  }
  inbound_.write_reports();
  inbound_.evict_blocked(context_.loop.get_time() - 2 * context_.settings.link_timeout);
  grant_credit(credit_.is_waiting());
}

void PeerLink::check_tenant_limits(Duration elapsed) {
  const Duration timeout = timeouts_.get_progress_timeout(2);
  if (outbound_.tick(elapsed) > timeout && account_->is_output_exhausted(context_.pool)) {
    close({.message = account_->report_limit(Resource::kOutputBytes)});
  } else if (std::min(credit_.get_withheld_duration(), get_data_idle_duration()) > timeout) {
    close({.message = account_->report_limit(Resource::kCreditBytes)});
  }
}

bool PeerLink::tick(Duration elapsed) {
  end_dormancy();
  timeouts_.tick(elapsed);
  if (state_ == State::kOpen) {
    tick_credit(elapsed);
  }
  if (state_ == State::kOpen && account_ != nullptr) {
    check_tenant_limits(elapsed);
  }
  if (state_ != State::kClosed) {
    tick_paths(elapsed);
    check_liveness(elapsed);
  }
  if (state_ == State::kClosed) {
    return false;
  }
  sender_.tick(elapsed);
  if (std::exchange(has_flushed_since_tick_, false)) {
    context_.batch_policy.record_active_link(get_group());
  }
  is_status_urgent_ = is_status_due_;
  if (is_status_due_ || sender_.has_backlog()) {
    flush_task_.schedule();
  }
  const bool is_busy = state_ != State::kOpen || is_awaiting_answer() || credit_.is_waiting() ||
                       sender_.has_backlog() || receiver_.get_kept_data_bytes() > 0;
  if (!is_busy && is_accepted() && outbound_.is_idle()) {
    start_dormancy();
  }
  return is_busy;
}

bool PeerLink::is_light_tap_of_many() const {
  constexpr size_t kManyLinkCount = 256;
  return context_.dormancy_end_times.size() > kManyLinkCount && hello_.service == Service::kTap && is_accepted() &&
         credit_.is_light();
}

void PeerLink::start_dormancy() {
  TimePoint& end_time = context_.dormancy_end_times[index_];
  if (get_ping_backoff() > 0s) {
    end_time = compute_ping_time();
  } else if (is_light_tap_of_many() && inbound_.get_queued_bytes() == 0) {
    // The link gets as many ticks as on an idle shard.
    end_time = context_.loop.get_time() + kIdleTickInterval;
  }
  is_dormant_ = end_time != TimePoint();
}

void PeerLink::renew_credential() {
  if (!is_accepted() && (state_ == State::kConnecting || state_ == State::kOpen)) {
    hello_.credential = context_.credential;
    control_.append(RecordKind::kRenewCredential, 0, 0, to_bytes(hello_.credential));
  }
}

void PeerLink::close(LinkError error) {
  if (state_ == State::kConnecting) {
    abort(std::move(error));
  } else if (state_ == State::kOpen) {
    control_.append(RecordKind::kCloseLink, 0, error.is_refused ? 1 : 0,
                    to_bytes(std::string_view(error.message).substr(0, kMaxCloseReasonBytes)));
    begin_close(std::move(error), State::kClosing);
  }
}

void PeerLink::abort(LinkError error) {
  begin_close(std::move(error), State::kClosed);
  for (Path& path : paths_) {
    close_path(path);
  }
  sender_.clear();
  control_.clear();
  control_charge_.set_amount(0);
  context_.garbage_task.schedule();
}

void PeerLink::begin_close(LinkError error, State state) {
  if (std::exchange(state_, state) >= State::kClosing) {
    return;
  }
  error_ = {error.is_refused, replace_control_characters(std::move(error.message))};
  is_close_notification_due_ = true;
  notify_task_.schedule();
  silence_duration_ = {};
  for (Path& path : paths_) {
    if (path.connection && path.connection->get_partial_data_frame() != nullptr) {
      path.connection->skip_partial_data_frame();
    }
  }
  receiver_.drop_data_frames();
  credit_.close();
  context_.serve_task.schedule();
}

}  // namespace eagerpipe::transport
