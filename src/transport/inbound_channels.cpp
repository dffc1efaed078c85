#include "transport/inbound_channels.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/prefetch.h"
#include "transport/item_queue.h"

namespace eagerpipe::transport {
namespace {

/// A window shrinks while its queue takes longer than this to consume.
constexpr Duration kMaxQueueDuration = 20ms;

}  // namespace

class InboundChannels::Channel final : public ChannelReceiver, private DeferredRequest {
 public:
  Channel(InboundChannels& owner, uint32_t id) : owner_(&owner), id_(id) {
    owner.pending_channels_.set_amount(owner.pending_channels_.get_amount() + 1);
  }

  ~Channel() override {
    if (owner_ != nullptr) {
      reset();
      detach();
    }
  }

  void set_handler(ReceiverHandler& handler) override {
    handler_ = &handler;
    if (!items_.empty()) {
      mark_readable();
      owner_->notify_task_.schedule();
    }
  }

  const ChannelItem* peek() override { return items_.empty() ? nullptr : &items_.front(); }
  const ChannelItem* peek_ahead(size_t count) const override {
    return count < items_.size() ? &items_[count] : nullptr;
  }
  size_t get_queued_bytes() const override { return queued_bytes_; }
  std::string get_peer_name() const override { return owner_ == nullptr ? "" : owner_->peer_name_; }

  void consume(size_t size) override {
    if (!items_.empty()) {
      size = get_consumed_size(size);
      items_.front().bytes.remove_prefix(size);
      record_consumed(size);
    }
  }

  Slice take(size_t size) override {
    Slice bytes = items_.front().bytes.take_prefix(get_consumed_size(size));
    record_consumed(bytes.size());
    return bytes;
  }

  void send_reply(MessageType type, ByteView body) override {
    if (owner_ != nullptr && !is_reset_) {
      owner_->control_.append(RecordKind::kReply, id_, type, body);
      if (std::exchange(is_reply_charged_, false)) {
        owner_->pending_channels_.get_account()->charge_reply(body.size());
      }
    }
  }

  void expedite_replies() override {
    if (owner_ != nullptr) {
      owner_->control_.expedite_flush();
    }
  }

  void mark_admitted() override {
    if (owner_ != nullptr && std::exchange(is_pending_, false)) {
      owner_->pending_channels_.set_amount(owner_->pending_channels_.get_amount() - 1);
    }
  }

  bool begin_request() override {
    TenantAccount* account = owner_ == nullptr ? nullptr : owner_->pending_channels_.get_account();
    is_reply_charged_ = account != nullptr;
    return account == nullptr || account->begin_request(*this);
  }

  void push(const RecordHeader& header, const Slice& bytes) {
    if (is_reset_) {
      return;
    }
    if (items_.empty()) {
      progress_time_ = period_start_time_ = owner_->context_.loop.get_time();
    }
    items_.push_back({header.type, owner_->context_.pool.retain(owner_->reserve_.get_reserve(), bytes),
                      owner_->context_.loop.get_time()});
    queued_bytes_ += bytes.size();
    owner_->queued_bytes_ += bytes.size();
    is_sender_limited_ = is_sender_limited_ || header.is_window_low != 0;
    mark_readable();
  }

  const ReceiverHandler* get_handler() const { return handler_; }

  void notify_readable() {
    is_readable_listed_ = false;
    if (handler_ != nullptr && !items_.empty()) {
      handler_->on_readable();
    }
  }

  bool is_report_due() const { return consumed_charge_ - reported_charge_ >= get_window_bytes() / 8; }

  /// Lists the channel for a report, which is urgent if the sender is near the end of its window.
  void review_report() {
    const bool should_grow =
        is_sender_limited_ && items_.empty() && window_factor_ < owner_->reserve_.get_max_window_factor();
    if (!should_grow && !is_report_due()) {
      return;
    }
    if (!std::exchange(is_report_listed_, true)) {
      owner_->report_ids_.push_back(id_);
      owner_->context_.request_tick();
    }
    if (should_grow || (is_sender_limited_ && consumed_charge_ - reported_charge_ >= get_window_bytes() / 4)) {
      owner_->has_urgent_reports_ = true;
      owner_->flush_task_.schedule();
    }
  }

  /// The window grows if it made the consumer wait, and shrinks if it only holds a queue.
  void write_report() {
    is_report_listed_ = false;
    const TimePoint now = owner_->context_.loop.get_time();
    const double period_seconds = to_seconds(now - std::exchange(period_start_time_, now));
    const double consumed_bytes = static_cast<double>(consumed_charge_ - reported_charge_);
    if (is_sender_limited_ && items_.empty()) {
      window_factor_ = std::min(window_factor_ * 4, owner_->reserve_.get_max_window_factor());
      is_sender_limited_ = false;
    } else if (static_cast<double>(queued_bytes_) * period_seconds > consumed_bytes * to_seconds(kMaxQueueDuration)) {
      window_factor_ = std::max<uint64_t>(window_factor_ / 4, 1);
    }
    reported_charge_ = consumed_charge_;
    owner_->control_.append(RecordKind::kStreamCredit, id_, 0,
                            view_object(StreamCredit{consumed_charge_, window_factor_}));
  }

  bool is_blocked_since(TimePoint threshold) const { return !items_.empty() && progress_time_ < threshold; }

  /// Drops the items, and tells the sender that the channel is closed.
  void reset() {
    drop_items();
    if (!std::exchange(is_reset_, true)) {
      owner_->control_.append(RecordKind::kCloseReceiver, id_);
    }
  }

  ReceiverHandler* detach() {
    mark_admitted();
    unlink();
    drop_items();
    std::exchange(owner_, nullptr)->channels_.erase(id_);
    return handler_;
  }

 private:
  void resume_request() override {
    mark_readable();
    owner_->notify_task_.schedule();
  }

  uint64_t get_window_bytes() const { return owner_->credit_.get_stream_window_bytes() * window_factor_; }

  size_t get_consumed_size(size_t size) const {
    const ChannelItem& item = items_[0];
    EAGERPIPE_CHECK(size <= item.bytes.size());
    return item.type == kDataType ? size : item.bytes.size();
  }

  void record_consumed(size_t size) {
    queued_bytes_ -= size;
    owner_->queued_bytes_ -= size;
    consumed_charge_ += size;
    if (items_.front().bytes.empty()) {
      items_.pop_front();
      consumed_charge_ += kRecordChargeBytes;
    }
    progress_time_ = owner_->context_.loop.get_time();
    review_report();
  }

  void mark_readable() {
    if (!std::exchange(is_readable_listed_, true)) {
      owner_->readable_ids_.push_back(id_);
      owner_->context_.batch_policy.record_readable_channel();
    }
  }

  void drop_items() {
    items_.clear();
    owner_->queued_bytes_ -= std::exchange(queued_bytes_, 0);
  }

  InboundChannels* owner_;
  ReceiverHandler* handler_ = nullptr;
  ItemQueue items_;
  size_t queued_bytes_ = 0;
  uint64_t consumed_charge_ = 0;
  uint64_t reported_charge_ = 0;
  uint64_t window_factor_ = 1;
  TimePoint progress_time_;
  /// The last report, or the later time at which the queue became non-empty.
  TimePoint period_start_time_;
  uint32_t id_;
  bool is_readable_listed_ = false;
  bool is_report_listed_ = false;
  /// The sender has used most of its window since the window last grew.
  bool is_sender_limited_ = false;
  bool is_reset_ = false;
  bool is_pending_ = true;
  /// The next reply answers a request that begin_request has counted.
  bool is_reply_charged_ = false;
};

InboundChannels::InboundChannels(TransportContext& context, InputReserve& reserve, const InputCredit& credit,
                                 TenantAccount* account, ControlQueue& control, Task& flush_task, Task& notify_task,
                                 const std::string& peer_name)
    : context_(context),
      reserve_(reserve),
      credit_(credit),
      pending_channels_(account, Resource::kPendingChannels),
      control_(control),
      flush_task_(flush_task),
      notify_task_(notify_task),
      peer_name_(peer_name) {}

InboundChannels::~InboundChannels() {
  for (const uint32_t id : channels_.get_ids()) {
    channels_.find(id)->detach();
  }
}

std::unique_ptr<ChannelReceiver> InboundChannels::open(uint32_t id) {
  // A link between nodes can have a channel for each stream of a shard, and admission limits those.
  if (pending_channels_.get_account() != nullptr && channels_.size() >= context_.settings.max_channels_per_link) {
    throw FormatError(fmt::format("the link exceeds transport.max_channels_per_link = {}", channels_.size()));
  }
  if (channels_.find(id) != nullptr) {
    throw FormatError(fmt::format("channel {} is already open", id));
  }
  if (TenantAccount* account = pending_channels_.get_account();
      account != nullptr && !account->can_add_pending_channel()) {
    throw FormatError(account->report_limit(Resource::kPendingChannels));
  }
  auto channel = std::make_unique<Channel>(*this, id);
  channels_.insert(id, *channel);
  return channel;
}

void InboundChannels::deliver_frame(const DataFrame& frame) {
  static_assert(sizeof(Channel) <= kChannelBytes);
  for (std::span rest(frame.items); !rest.empty();) {
    const std::span items = take_prefetch_group(rest);
    for (const DataFrame::Item& item : items) {
      channels_.prefetch(item.header.channel_id);
    }
    std::array<Channel*, kPrefetchGroupSize> channels;
    for (size_t i = 0; i < items.size(); ++i) {
      channels[i] = channels_.find(items[i].header.channel_id);
      prefetch_object(channels[i]);
    }
    for (size_t i = 0; i < items.size(); ++i) {
      // An unknown channel was closed while the item was in flight.
      if (channels[i] != nullptr) {
        channels[i]->push(items[i].header, frame.get_item_bytes(items[i]));
      }
    }
  }
}

void InboundChannels::close(uint32_t id, bool is_link_lost) {
  if (Channel* channel = channels_.find(id)) {
    if (ReceiverHandler* handler = channel->detach()) {
      handler->on_receiver_closed(is_link_lost);
    }
  }
}

void InboundChannels::close_all() {
  for (const uint32_t id : channels_.get_ids()) {
    close(id, true);
  }
}

void InboundChannels::notify_handlers() {
  while (!evicted_ids_.empty()) {
    close(evicted_ids_.pop_front(), false);
  }
  for (size_t index = 0, count = readable_ids_.size(); index < count; ++index) {
    if (index % kPrefetchGroupSize == 0) {
      prefetch_handlers(std::min(count - index, kPrefetchGroupSize));
    }
    if (Channel* channel = channels_.find(readable_ids_.pop_front())) {
      channel->notify_readable();
    }
  }
}

void InboundChannels::prefetch_handlers(size_t count) const {
  absl::InlinedVector<const ReceiverHandler*, kPrefetchGroupSize> handlers;
  for (size_t i = 0; i < count; ++i) {
    if (const Channel* channel = channels_.find(readable_ids_[i]);
        channel != nullptr && channel->get_handler() != nullptr) {
      prefetch_bytes(handlers.emplace_back(channel->get_handler()), kHandlerPrefetchBytes);
    }
  }
  prefetch_group(handlers, kHandlerPrefetchDepthCount,
                 [](const ReceiverHandler* handler, size_t depth) { handler->prefetch_for_input(depth); });
}

void InboundChannels::write_reports() {
  for (const uint32_t id : report_ids_) {
    if (Channel* channel = channels_.find(id)) {
      channel->write_report();
    }
  }
  report_ids_.clear();
  has_urgent_reports_ = false;
}

void InboundChannels::review_reports() {
  for (const uint32_t id : channels_.select_ids(std::mem_fn(&Channel::is_report_due))) {
    channels_.find(id)->review_report();
  }
}

void InboundChannels::evict_blocked(TimePoint threshold) {
  if (queued_bytes_ == 0 || !reserve_.is_exhausted()) {
    return;
  }
  for (const uint32_t id :
       channels_.select_ids([&](const Channel& channel) { return channel.is_blocked_since(threshold); })) {
    if (reserve_.is_exhausted()) {
      channels_.find(id)->reset();
      evicted_ids_.push_back(id);
      ++context_.evicted_channel_count;
      notify_task_.schedule();
    }
  }
}

}  // namespace eagerpipe::transport
