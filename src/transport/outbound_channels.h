#pragma once

#include <memory>
#include <optional>

#include <absl/functional/function_ref.h>

#include "base/fair_scheduler.h"
#include "transport/channel_table.h"
#include "transport/control_queue.h"
#include "transport/drain_meter.h"
#include "transport/outgoing_frame.h"
#include "transport/record_batch.h"
#include "transport/transport_context.h"

namespace eagerpipe::transport {

/// The sending ends of a link's channels: admits their items to the output reserve, and builds data frames from them in
/// the order of their shares. While the link has no backlog, that order does not matter, and small items skip it.
class OutboundChannels {
 public:
  using KeyFilter = absl::FunctionRef<bool(uint64_t key)>;

  OutboundChannels(TransportContext& context, TenantAccount* account, ControlQueue& control, Task& flush_task,
                   Task& immediate_flush_task, Task& notify_task);
  ~OutboundChannels();

  std::unique_ptr<ChannelSender> open(uint64_t key, SenderHandler& handler);
  size_t get_channel_count() const { return channels_.size(); }
  /// Loads the state that the replies and the stream credit among `records` need.
  void prefetch_for_records(std::span<const Record> records) const;
  /// These call the channel's handler.
  void deliver_reply(uint32_t id, MessageType type, ByteView body);
  void close(uint32_t id, bool is_link_lost);
  void close_all();
  /// Calls the handlers of the channels that have become writable.
  void notify_handlers();

  /// Throws FormatError.
  void apply_stream_credit(uint32_t id, const StreamCredit& credit);
  void set_stream_window(uint64_t window_bytes);

  /// While paused, excess channels get only their minimum share of the frames that live ones need.
  void set_excess_paused(bool is_paused) { is_excess_paused_ = is_paused; }
  /// While a port of the link has a queue, excess channels that their receiver paces use only a part of their stream
  /// windows.
  void set_congested(bool is_congested) { is_congested_ = is_congested; }
  /// The key of the channel whose turn it is, if any may send.
  std::optional<uint64_t> find_next_key();
  /// Takes items for a frame within both limits, from the channels that `filter` accepts. The frame may be empty.
  OutgoingFrame build_frame(size_t max_body_bytes, size_t max_charge, KeyFilter filter);
  /// Accounts for a frame of build_frame that is no longer kept.
  void release_frame(size_t body_bytes) {
    frame_bytes_ -= body_bytes;
    update_tenant_charge();
    record_progress();
  }
  /// The peer has received some bytes.
  void record_progress() { blocked_duration_ = {}; }
  /// Returns for how long the link has held output without progress.
  Duration tick(Duration elapsed);
  /// The peer has received `frame` and all frames before it.
  void record_delivery(const OutgoingFrame& frame) {
    ++delivered_frame_count_;
    delivered_batch_end_ = frame.batch_end;
  }

  /// The link credit that the queued items need, or 0 if none of them has stream credit.
  size_t get_flight_bytes() const { return frame_bytes_; }
  size_t get_backlog_charge() const;
  /// The backlog is large enough for a write of its own, or a producer waits until it is sent.
  bool has_full_batch() const;
  /// When the channel whose turn it is started to wait, or now.
  TimePoint get_oldest_queue_time() const;
  /// It holds no output, and no channel waits for room.
  bool is_idle() const {
    return get_held_bytes() == 0 && room_requests_.peek(TrafficClass::kLive) == nullptr &&
           room_requests_.peek(TrafficClass::kExcess) == nullptr;
  }
  /// Unacknowledged frames will soon keep the channels from writing.
  bool is_memory_low() const;
  /// Schedules the handlers of the channels that wait for the output reserve, if it has room.
  void review_waiting_channels();

 private:
  class Channel;
  class FrameBuilder;
  struct RoomRequest : FairFlow {
    explicit RoomRequest(Channel& channel) : channel(channel) {}
    Channel& channel;
    /// The unused part of the room that it got with its last turn. It is void after `grant_period`.
    size_t granted_bytes = 0;
    uint64_t grant_period = 0;
  };

  /// The room for a channel to which `own_bytes` of the granted room belong.
  size_t get_room_bytes(TrafficClass traffic_class, size_t own_bytes = 0) const;
  size_t get_channel_queue_limit() const;
  Channel* find_next_channel() const;
  size_t get_queued_charge() const { return queued_charge_ + batch_.get_charge(); }
  size_t get_held_bytes() const { return get_queued_charge() + frame_bytes_ + reservation_.get_bytes(); }
  void update_tenant_charge() { tenant_charge_.set_amount(get_held_bytes()); }
  void review_immediate_flush();

  TransportContext& context_;
  ResourceCharge tenant_charge_;
  /// The sum of the channels' reserved bytes.
  PoolReservation reservation_;
  ControlQueue& control_;
  Task& flush_task_;
  Task& immediate_flush_task_;
  Task& notify_task_;
  ChannelTable<Channel> channels_;
  uint32_t next_id_ = 0;
  uint64_t stream_window_bytes_ = kMinStreamWindowBytes;
  /// The number of channels in turns_.
  size_t ready_count_ = 0;
  /// The channels that have stream credit and are owed on_writable. Scarce room is shared by weight, as the link is.
  FairScheduler<RoomRequest> room_requests_;
  /// The room that is kept for woken excess channels. Otherwise it would look free until their producers have run, all
  /// waiting channels would be woken for it, and they would get equal parts whatever their weights.
  size_t granted_bytes_ = 0;
  uint64_t grant_period_ = 0;
  TimePoint grant_expiry_time_;
  /// Of the items in the channels' queues.
  size_t queued_charge_ = 0;
  size_t frame_bytes_ = 0;
  uint64_t built_frame_count_ = 0;
  uint64_t delivered_frame_count_ = 0;
  uint64_t delivered_batch_end_ = 0;
  Duration blocked_duration_{};
  DrainMeter drain_meter_;
  bool is_building_frame_ = false;
  bool is_excess_paused_ = false;
  bool is_congested_ = false;
  /// A channel was not writable since the last frame.
  bool has_waiting_producer_ = false;
  /// The last frame has left records, or items that have stream credit.
  bool has_backlog_ = false;
  /// It precedes the channels' queues.
  RecordBatch batch_;
  /// The channels that have items and stream credit.
  FairScheduler<Channel> turns_;
};

}  // namespace eagerpipe::transport
