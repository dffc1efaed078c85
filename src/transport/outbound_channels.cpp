#include "transport/outbound_channels.h"

#include <fmt/format.h>

namespace eagerpipe::transport {
namespace {

/// What a channel may queue. More would only wait here instead of with its producer.
constexpr size_t kMaxChannelQueueBytes = 1U << 20;
constexpr size_t kMinChannelQueueBytes = 64U << 10;
/// A channel's bytes per turn while others wait.
constexpr size_t kQuantumBytes = 128U << 10;
/// From this size, the cost of a write is mostly that of its bytes.
constexpr size_t kBatchBytes = 192U << 10;
/// A lagging shard sends this much at once, because the rest of its iteration would evict it from the cache.
constexpr size_t kImmediateBytes = 128U << 10;
/// Smaller items are copied into the frame: that is cheaper than a write segment, and frees their buffers.
constexpr size_t kMaxCopiedItemBytes = kMaxChannelMessageBytes;
/// The room that each woken channel is expected to use.
constexpr size_t kWakeBytes = 16U << 10;
/// Less room than this counts as none, so that a producer does not send its data in tiny pieces.
constexpr size_t kMinRoomBytes = 4U << 10;
/// The receiver reports each eighth of a window, so a channel needs at least two of them.
constexpr uint64_t kExcessWindowDivisor = 4;
constexpr size_t kItemChargeBytes = sizeof(RecordHeader) + kRecordChargeBytes;

size_t compute_room(size_t limit_bytes, size_t used_bytes) {
  return limit_bytes >= used_bytes + kMinRoomBytes ? limit_bytes - used_bytes : 0;
}

}  // namespace

/// Collects records in the shard's scratch buffer, with references to the large items between them.
class OutboundChannels::FrameBuilder {
 public:
  FrameBuilder(TransportContext& context, size_t max_body_bytes, size_t max_charge)
      : context_(context), max_body_bytes_(max_body_bytes), max_charge_(max_charge) {
    context_.frame_scratch.clear();
    frame.queue_time = context.loop.get_time();
  }

  /// The size of the largest item that fits.
  size_t get_room_bytes() const {
    const size_t body_bytes = frame.body_bytes + sizeof(RecordHeader);
    const size_t charge = frame.get_charge() + kItemChargeBytes;
    return body_bytes >= max_body_bytes_ || charge >= max_charge_
               ? 0
               : std::min(max_body_bytes_ - body_bytes, max_charge_ - charge);
  }

  /// Moves the first `size` bytes of `item` to the frame, whose checksum is combined from the carried ones (I17).
  void append(uint32_t channel_id, ChannelItem& item, size_t size, bool is_window_low) {
    Bytes& scratch = context_.frame_scratch;
    const RecordHeader header{static_cast<uint32_t>(size), channel_id, RecordKind::kItem, item.type, is_window_low};
    Slice bytes = item.bytes.take_prefix(size);
    frame.body_checksum = append_record_checksum(frame.body_checksum, header, bytes.get_checksum());
    append_bytes(scratch, view_object(header));
    if (size <= kMaxCopiedItemBytes) {
      append_bytes(scratch, bytes.get_bytes());
    } else {
      references_.emplace_back(scratch.size(), std::move(bytes));
    }
    frame.body_bytes += sizeof(RecordHeader) + size;
    ++frame.record_count;
  }

  OutgoingFrame finish() {
    if (context_.frame_scratch.empty()) {
      return std::move(frame);
    }
    const Slice copied = context_.pool.copy(Reserve::kOutput, context_.frame_scratch);
    size_t offset = 0;
    for (auto& [end_offset, reference] : references_) {
      frame.data_body.push_back(copied.get_subslice(offset, end_offset - offset));
      frame.data_body.push_back(std::move(reference));
      offset = end_offset;
    }
    if (offset < copied.size()) {
      frame.data_body.push_back(copied.get_subslice(offset, copied.size() - offset));
    }
    return std::move(frame);
  }

  OutgoingFrame frame;

 private:
  TransportContext& context_;
  size_t max_body_bytes_;
  size_t max_charge_;
  /// Each large item, and the scratch bytes before it.
  absl::InlinedVector<std::pair<size_t, Slice>, 16> references_;
};

class OutboundChannels::Channel final : public ChannelSender, public FairFlow {
 public:
  Channel(OutboundChannels& owner, uint32_t id, uint64_t key, SenderHandler& handler)
      : owner_(&owner), handler_(handler), key_(key), id_(id) {}

  ~Channel() override {
    if (owner_ != nullptr) {
      owner_->control_.append(RecordKind::kCloseSender, id_);
      detach();
    }
  }

  size_t get_writable_bytes() override {
    if (owner_ == nullptr) {
      return 0;
    }
    const size_t bytes =
        std::min(get_queue_room_bytes(), owner_->get_room_bytes(get_share().get_class(), get_granted_bytes()));
    if (bytes == 0) {
      is_notification_due_ = true;
      review_notification();
      const bool has_unsent_items = is_queued() || batch_end_ > owner_->batch_.get_removed_count();
      if (has_unsent_items && !std::exchange(owner_->has_waiting_producer_, true)) {
        owner_->flush_task_.schedule();
      }
    }
    return bytes;
  }

  void set_reserved_bytes(size_t bytes) override {
    if (owner_ == nullptr) {
      return;
    }
    const size_t previous_bytes = std::exchange(reserved_bytes_, bytes);
    owner_->reservation_.set_bytes(owner_->reservation_.get_bytes() - previous_bytes + bytes);
    owner_->update_tenant_charge();
    review_notification();
  }

  void send_data(const Slice& data) override {
    if (owner_ == nullptr || data.empty()) {
      return;
    }
    if (can_batch(data.size())) {
      append_to_batch(kDataType, {}, data);
    } else if (!items_.empty() && items_.back().type == kDataType && items_.back().bytes.try_merge(data)) {
      add_queued_charge(data.size());
    } else if (data.size() <= kMaxCopiedItemBytes && owner_->tenant_charge_.get_account() != nullptr) {
      // Many readers share a result, and each frame copies it. The copies must be charged while there is room for them.
      push({kDataType, owner_->context_.pool.concatenate(Reserve::kOutput, {}, data)});
    } else {
      push({kDataType, owner_->context_.pool.retain(Reserve::kOutput, data)});
    }
  }

  void send_message(MessageType type, ByteView body) override { send_with_payload(type, body, {}); }

  void send_with_payload(MessageType type, ByteView header, const Slice& payload) override {
    EAGERPIPE_CHECK(type != kDataType && header.size() + payload.size() <= kMaxChannelMessageBytes);
    if (owner_ == nullptr) {
      return;
    }
    if (can_batch(header.size() + payload.size())) {
      append_to_batch(type, header, payload);
    } else {
      push({type, owner_->context_.pool.concatenate(Reserve::kOutput, header, payload)});
    }
  }

  void expedite_output() override {
    if (owner_ != nullptr) {
      owner_->control_.expedite_flush();
    }
  }

  void set_share(TrafficShare share) override { FairFlow::set_share(share); }

  bool is_in_transit() const override {
    return owner_ != nullptr &&
           (is_queued() || batch_end_ > owner_->delivered_batch_end_ || frame_end_ > owner_->delivered_frame_count_);
  }

  uint64_t get_key() const { return key_; }
  TimePoint get_queue_time() const { return queue_time_; }
  SenderHandler& get_handler() const { return handler_; }
  bool is_blocked() const {
    return (is_notification_due_ && !is_waiting_for_room()) || (!items_.empty() && !is_queued());
  }

  void apply_credit(const StreamCredit& credit) {
    if (credit.consumed_charge > sent_charge_ || credit.window_factor == 0 || credit.window_factor > kMaxWindowFactor) {
      throw FormatError(fmt::format("channel {} has invalid stream credit", id_));
    }
    consumed_charge_ = credit.consumed_charge;
    window_factor_ = credit.window_factor;
    resume();
  }

  /// Lists the channel for whatever its state now allows.
  void resume() {
    request_turn();
    review_notification();
  }

  /// Moves up to `max_bytes` to the frame. Returns false if the next item does not fit in the frame.
  bool fill(FrameBuilder& builder, size_t max_bytes) {
    while (!items_.empty() && max_bytes > 0 && get_credit_bytes() > 0) {
      ChannelItem& item = items_.front();
      const size_t room_bytes = builder.get_room_bytes();
      const size_t size = item.type == kDataType
                              ? std::min({item.bytes.size(), max_bytes, room_bytes, get_credit_bytes()})
                              : item.bytes.size();
      if (room_bytes == 0 || size > room_bytes) {
        return false;
      }
      builder.append(id_, item, size, get_credit_bytes() < queued_charge_ + get_window_bytes() / 4);
      frame_end_ = owner_->built_frame_count_ + 1;
      sent_charge_ += size + kRecordChargeBytes;
      max_bytes -= std::min(max_bytes, size);
      remove_queued_charge(size);
      if (item.bytes.empty()) {
        items_.pop_front();
        remove_queued_charge(kItemChargeBytes);
      } else {
        // The rest costs another record, which must not strand the last admitted bytes.
        admitted_end_ += kRecordChargeBytes;
      }
    }
    return true;
  }

  void end_turn() {
    owner_->ready_count_ -= is_queued() ? 1 : 0;
    dequeue();
  }

  void notify_writable() {
    room_request_->dequeue();
    if (get_queue_room_bytes() > 0) {
      is_notification_due_ = false;
      grant_room();
      handler_.on_writable();
    }
  }

  void detach() {
    set_reserved_bytes(0);
    end_turn();
    room_request_.reset();
    items_.clear();
    remove_queued_charge(queued_charge_);
    owner_->review_waiting_channels();
    std::exchange(owner_, nullptr)->channels_.erase(id_);
  }

 private:
  bool is_waiting_for_room() const { return room_request_ != nullptr && room_request_->is_queued(); }

  size_t get_granted_bytes() const {
    return room_request_ != nullptr && room_request_->grant_period == owner_->grant_period_
               ? room_request_->granted_bytes
               : 0;
  }

  void set_granted_bytes(size_t bytes) {
    owner_->granted_bytes_ += bytes - get_granted_bytes();
    room_request_->granted_bytes = bytes;
    room_request_->grant_period = owner_->grant_period_;
  }

  /// The round ends before the producer has run and waits again, so one grant is a whole round's bytes.
  void grant_room() {
    const size_t bytes = std::max(FairScheduler<RoomRequest>::get_round_bytes(get_share().weight), kWakeBytes);
    set_granted_bytes(get_share().is_excess ? std::min(bytes, get_queue_room_bytes()) : 0);
  }

  uint64_t get_window_bytes() const {
    const uint64_t bytes = owner_->stream_window_bytes_ * window_factor_;
    // Excess data that only waits at the receiver would take a congested port from the live traffic of other links.
    return get_share().is_excess && get_share().is_paced_by_receiver && owner_->is_congested_
               ? std::max<uint64_t>(bytes / kExcessWindowDivisor, kMinStreamWindowBytes)
               : bytes;
  }

  uint64_t get_window_end() const { return consumed_charge_ + get_window_bytes(); }

  /// Queued items keep the window that admitted them. Otherwise a blocked stream would hold the link's room.
  size_t get_credit_bytes() const { return std::max({get_window_end(), admitted_end_, sent_charge_}) - sent_charge_; }

  size_t get_queue_room_bytes() const {
    const uint64_t end = std::min(get_window_end(), sent_charge_ + owner_->get_channel_queue_limit());
    return compute_room(end, sent_charge_ + queued_charge_ + reserved_bytes_);
  }

  bool can_batch(size_t size) const {
    // `static_hash` chooses a path for each channel.
    return size <= kMaxCopiedItemBytes && items_.empty() && !get_share().is_excess && !owner_->has_backlog_ &&
           sent_charge_ + size < get_window_end() && owner_->batch_.get_charge() < kMaxDataFrameBytes &&
           owner_->context_.settings.port_policy != TransportSettings::PortPolicy::kStaticHash;
  }

  void append_to_batch(MessageType type, ByteView prefix, const Slice& payload) {
    const size_t size = prefix.size() + payload.size();
    const bool is_window_low = get_window_end() < sent_charge_ + size + kItemChargeBytes + get_window_bytes() / 4;
    owner_->batch_.append({static_cast<uint32_t>(size), id_, RecordKind::kItem, type, is_window_low}, prefix, payload,
                          key_, owner_->context_.loop.get_time());
    owner_->update_tenant_charge();
    batch_end_ = owner_->batch_.get_appended_count();
    sent_charge_ += size + kRecordChargeBytes;
    owner_->context_.recovery_pacer.record_sent(TrafficClass::kLive, sizeof(RecordHeader) + size);
    owner_->review_immediate_flush();
    owner_->flush_task_.schedule();
  }

  void push(ChannelItem item) {
    add_queued_charge(item.bytes.size() + kItemChargeBytes);
    items_.push_back(std::move(item));
    request_turn();
  }

  void add_queued_charge(size_t charge) {
    admitted_end_ = std::max(queued_charge_ > 0 ? admitted_end_ : 0, get_window_end());
    queued_charge_ += charge;
    owner_->queued_charge_ += charge;
    owner_->update_tenant_charge();
    owner_->review_immediate_flush();
    if (room_request_ != nullptr) {
      owner_->room_requests_.reset_if_uncontended(*room_request_);
      owner_->room_requests_.charge(*room_request_, charge);
      set_granted_bytes(get_granted_bytes() - std::min(get_granted_bytes(), charge));
    }
    if (is_queued()) {
      owner_->flush_task_.schedule();
    }
  }

  void remove_queued_charge(size_t charge) {
    queued_charge_ -= charge;
    owner_->queued_charge_ -= charge;
    owner_->update_tenant_charge();
  }

  void request_turn() {
    if (!is_queued() && !items_.empty() && get_credit_bytes() > 0) {
      queue_time_ = owner_->context_.loop.get_time();
      owner_->turns_.push(*this);
      ++owner_->ready_count_;
      if (!owner_->is_building_frame_) {
        owner_->flush_task_.schedule();
      }
    }
  }

  void review_notification() {
    if (is_notification_due_ && !is_waiting_for_room() && get_queue_room_bytes() > 0) {
      if (room_request_ == nullptr) {
        room_request_ = std::make_unique<RoomRequest>(*this);
      }
      room_request_->set_share(get_share());
      owner_->room_requests_.push(*room_request_);
      owner_->review_waiting_channels();
    }
  }

  OutboundChannels* owner_;
  SenderHandler& handler_;
  RingQueue<ChannelItem, 0> items_;
  uint64_t key_;
  size_t queued_charge_ = 0;
  uint64_t sent_charge_ = 0;
  uint64_t consumed_charge_ = 0;
  uint64_t admitted_end_ = 0;
  uint64_t window_factor_ = 1;
  /// RecordBatch::get_appended_count after this channel's last record.
  uint64_t batch_end_ = 0;
  /// The count of built frames after the one that took this channel's last queued item.
  uint64_t frame_end_ = 0;
  TimePoint queue_time_;
  /// Null until the channel first waits, which most never do.
  std::unique_ptr<RoomRequest> room_request_;
  uint32_t id_;
  uint32_t reserved_bytes_ = 0;
  bool is_notification_due_ = false;
};

OutboundChannels::OutboundChannels(TransportContext& context, TenantAccount* account, ControlQueue& control,
                                   Task& flush_task, Task& immediate_flush_task, Task& notify_task)
    : context_(context),
      tenant_charge_(account, Resource::kOutputBytes),
      reservation_(context.pool, Reserve::kOutput),
      control_(control),
      flush_task_(flush_task),
      immediate_flush_task_(immediate_flush_task),
      notify_task_(notify_task),
      room_requests_(context.settings.recovery_min_percent),
      batch_(context.pool),
      turns_(context.settings.recovery_min_percent) {}

OutboundChannels::~OutboundChannels() {
  for (const uint32_t id : channels_.get_ids()) {
    channels_.find(id)->detach();
  }
}

std::unique_ptr<ChannelSender> OutboundChannels::open(uint64_t key, SenderHandler& handler) {
  while (channels_.find(++next_id_) != nullptr) {
  }
  auto channel = std::make_unique<Channel>(*this, next_id_, key, handler);
  channels_.insert(next_id_, *channel);
  control_.append(RecordKind::kOpenChannel, next_id_);
  return channel;
}

void OutboundChannels::prefetch_for_records(std::span<const Record> records) const {
  static_assert(sizeof(Channel) <= kChannelBytes);
  absl::InlinedVector<const Channel*, kPrefetchGroupSize> replied_channels;
  prefetch_group(records, 2, [&](const Record& record, size_t depth) {
    const RecordHeader& header = record.header;
    if (header.kind != RecordKind::kReply && header.kind != RecordKind::kStreamCredit) {
      return;
    }
    if (depth == 0) {
      channels_.prefetch(header.channel_id);
    } else if (const Channel* channel = channels_.find(header.channel_id)) {
      prefetch_object(channel);
      if (header.kind == RecordKind::kReply) {
        replied_channels.push_back(channel);
      }
    }
  });
  prefetch_group(replied_channels, 1 + kHandlerPrefetchDepthCount, [](const Channel* channel, size_t depth) {
    if (depth == 0) {
      prefetch_bytes(&channel->get_handler(), kHandlerPrefetchBytes);
    } else {
      channel->get_handler().prefetch_for_reply(depth - 1);
    }
  });
}

void OutboundChannels::deliver_reply(uint32_t id, MessageType type, ByteView body) {
  if (Channel* channel = channels_.find(id)) {
    channel->get_handler().on_reply(type, body);
  }
}

void OutboundChannels::close(uint32_t id, bool is_link_lost) {
  if (Channel* channel = channels_.find(id)) {
    channel->detach();
    channel->get_handler().on_sender_closed(is_link_lost);
  }
}

void OutboundChannels::close_all() {
  batch_.clear();
  for (const uint32_t id : channels_.get_ids()) {
    close(id, true);
  }
}

void OutboundChannels::apply_stream_credit(uint32_t id, const StreamCredit& credit) {
  if (Channel* channel = channels_.find(id)) {
    channel->apply_credit(credit);
  }
}

void OutboundChannels::set_stream_window(uint64_t window_bytes) {
  window_bytes = std::clamp<uint64_t>(window_bytes, kMinStreamWindowBytes, uint64_t{1} << 48);
  if (std::exchange(stream_window_bytes_, window_bytes) < window_bytes) {
    for (const uint32_t id : channels_.select_ids(std::mem_fn(&Channel::is_blocked))) {
      channels_.find(id)->resume();
    }
  }
}

/// A link may hold half of what is free, so a dead peer's link leaves two thirds of it to the others (I3). Excess
/// traffic stops at half of that, which leaves room for live channels.
size_t OutboundChannels::get_room_bytes(TrafficClass traffic_class, size_t own_bytes) const {
  const size_t limit =
      context_.pool.get_available_bytes(Reserve::kOutput) / (traffic_class == TrafficClass::kLive ? 2 : 4);
  size_t room_bytes = compute_room(limit, get_held_bytes());
  if (traffic_class == TrafficClass::kExcess && granted_bytes_ > 0) {
    // Unused grants must not leave the link idle, and used ones must leave room for live channels.
    room_bytes = std::max(compute_room(limit, get_held_bytes() + std::min(granted_bytes_, limit / 2)),
                          std::min(own_bytes, compute_room(limit + limit / 2, get_held_bytes())));
  }
  // A client's link may hold as much as its tenant has left.
  if (const TenantAccount* account = tenant_charge_.get_account()) {
    room_bytes =
        std::min(room_bytes, compute_room(account->get_output_room_bytes(context_.pool) / 2, get_held_bytes() / 2));
  }
  // A live backlog must not keep excess traffic from its minimum share.
  const bool is_excess_starved =
      traffic_class == TrafficClass::kExcess && turns_.is_excess_due() && turns_.peek(traffic_class) == nullptr;
  return is_excess_starved ? get_room_bytes(TrafficClass::kLive) : room_bytes;
}

/// The channels with a backlog share a part of the link's room, so that a newly active channel finds some.
/// On a slow link a long queue would hold seconds of a channel that many streams share, in the order of arrival.
size_t OutboundChannels::get_channel_queue_limit() const {
  const size_t share_bytes = context_.pool.get_share_bytes(Reserve::kOutput) / 8;
  return std::clamp(std::min(share_bytes / (1 + ready_count_), drain_meter_.get_bytes()), kMinChannelQueueBytes,
                    static_cast<size_t>(kMaxChannelQueueBytes * context_.get_lag_factor()));
}

bool OutboundChannels::is_memory_low() const {
  return get_room_bytes(TrafficClass::kExcess) < frame_bytes_ ||
         context_.pool.get_available_bytes(Reserve::kOutput) < context_.pool.get_share_bytes(Reserve::kOutput) / 3 * 2;
}

void OutboundChannels::review_waiting_channels() {
  for (const TrafficClass traffic_class : {TrafficClass::kLive, TrafficClass::kExcess}) {
    if (room_requests_.peek(traffic_class) == nullptr) {
      continue;
    }
    if (get_room_bytes(traffic_class) > 0) {
      notify_task_.schedule();
    } else {
      context_.wait_for_release(Reserve::kOutput);
    }
  }
}

Duration OutboundChannels::tick(Duration elapsed) {
  // A tenant's room also grows when another link drops its reference to a shared buffer, which the pool does not
  // report.
  review_waiting_channels();
  return blocked_duration_ = get_queued_charge() + frame_bytes_ > 0 ? blocked_duration_ + elapsed : Duration::zero();
}

void OutboundChannels::notify_handlers() {
  if (context_.loop.get_time() >= grant_expiry_time_) {
    grant_expiry_time_ = context_.loop.get_time() + kTickInterval;
    ++grant_period_;
    granted_bytes_ = 0;
  }
  // Excess first: it has room only while the live channels have much.
  for (const TrafficClass traffic_class : {TrafficClass::kExcess, TrafficClass::kLive}) {
    for (size_t count = get_room_bytes(traffic_class) / kWakeBytes + 1; count > 0; --count) {
      const RoomRequest* request = room_requests_.peek(traffic_class);
      if (request == nullptr || get_room_bytes(traffic_class) == 0) {
        break;
      }
      request->channel.notify_writable();
    }
  }
  review_waiting_channels();
}

OutboundChannels::Channel* OutboundChannels::find_next_channel() const {
  // This link's spare capacity may be a port's that another link's live traffic needs.
  const bool may_send_excess = context_.recovery_pacer.can_send() && !is_excess_paused_;
  return may_send_excess || turns_.peek(TrafficClass::kLive) != nullptr ? turns_.peek() : nullptr;
}

void OutboundChannels::review_immediate_flush() {
  if (get_queued_charge() >= kImmediateBytes && context_.is_lagging()) {
    immediate_flush_task_.schedule();
  }
}

std::optional<uint64_t> OutboundChannels::find_next_key() {
  if (!batch_.empty()) {
    return batch_.get_key();
  }
  const Channel* channel = find_next_channel();
  return channel == nullptr ? std::nullopt : std::optional(channel->get_key());
}

OutgoingFrame OutboundChannels::build_frame(size_t max_body_bytes, size_t max_charge, KeyFilter filter) {
  FrameBuilder builder(context_, max_body_bytes, max_charge);
  OutgoingFrame& frame = builder.frame;
  is_building_frame_ = true;
  has_waiting_producer_ = false;
  absl::InlinedVector<Channel*, 8> skipped_channels;
  batch_.fill_frame(frame, max_body_bytes, max_charge);
  for (bool has_room = batch_.empty(); has_room && builder.get_room_bytes() > 0;) {
    Channel* channel = find_next_channel();
    if (channel == nullptr) {
      break;
    }
    const TrafficClass traffic_class = channel->get_turn_class();
    if (!filter(channel->get_key())) {
      channel->dequeue();
      skipped_channels.push_back(channel);
      continue;
    }
    const size_t previous_bytes = frame.body_bytes;
    has_room = channel->fill(builder, ready_count_ > 1 ? kQuantumBytes : max_body_bytes);
    const size_t bytes = frame.body_bytes - previous_bytes;
    if (bytes > 0 && traffic_class == TrafficClass::kLive) {
      frame.has_live_items = true;
      frame.queue_time = std::min(frame.queue_time, channel->get_queue_time());
    }
    frame.has_excess_items |= bytes > 0 && traffic_class == TrafficClass::kExcess;
    turns_.charge(*channel, bytes);
    context_.recovery_pacer.record_sent(traffic_class, bytes);
    // A channel that got only the end of the frame also starts the next one.
    if (has_room || previous_bytes == 0) {
      channel->end_turn();
      channel->resume();
    }
  }
  for (Channel* channel : skipped_channels) {
    turns_.push(*channel);
  }
  is_building_frame_ = false;
  has_backlog_ = ready_count_ > 0 || !batch_.empty();
  drain_meter_.record_frame(frame.body_bytes, has_backlog_, context_.loop.get_time());
  frame_bytes_ += frame.body_bytes;
  update_tenant_charge();
  frame.batch_end = batch_.get_removed_count();
  built_frame_count_ += frame.record_count > 0 ? 1 : 0;
  return builder.finish();
}

size_t OutboundChannels::get_backlog_charge() const {
  const size_t charge = ready_count_ == 0 ? batch_.get_charge() : get_queued_charge();
  return charge == 0 ? 0 : charge + kFrameChargeBytes + 1;
}

bool OutboundChannels::has_full_batch() const {
  return has_waiting_producer_ || get_backlog_charge() >= kBatchBytes;
}

TimePoint OutboundChannels::get_oldest_queue_time() const {
  if (!batch_.empty()) {
    return batch_.get_queue_time();
  }
  const Channel* channel = turns_.peek(TrafficClass::kLive);
  return channel == nullptr ? context_.loop.get_time() : channel->get_queue_time();
}

}  // namespace eagerpipe::transport
