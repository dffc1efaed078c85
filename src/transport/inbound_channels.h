#pragma once

#include <memory>
#include <vector>

#include "transport/channel_table.h"
#include "transport/control_queue.h"
#include "transport/transport_context.h"

namespace eagerpipe::transport {

/// The receiving ends of a link's channels, and the stream credit that they grant.
///
/// A channel's window is the shard's stream window times the channel's factor. Windows isolate streams; they promise no
/// memory, so they can shrink and are not enforced. Link credit bounds the memory.
class InboundChannels {
 public:
  InboundChannels(TransportContext& context, InputReserve& reserve, const InputCredit& credit, TenantAccount* account,
                  ControlQueue& control, Task& flush_task, Task& notify_task, const std::string& peer_name);
  ~InboundChannels();

  /// Throws FormatError.
  std::unique_ptr<ChannelReceiver> open(uint32_t id);
  void deliver_frame(const DataFrame& frame);
  /// Calls the channel's handler.
  void close(uint32_t id, bool is_link_lost);
  void close_all();
  /// Calls the handlers of the channels that have new items or were evicted.
  void notify_handlers();

  bool has_urgent_reports() const { return has_urgent_reports_; }
  /// Appends the pending stream credit to the control queue.
  void write_reports();
  /// Reports what the senders need after the shard's stream window has shrunk.
  void review_reports();
  /// Resets channels that have consumed nothing since `threshold`, for as long as the input reserve is exhausted (I3).
  void evict_blocked(TimePoint threshold);
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  class Channel;

  /// Loads the state of the first `count` readable channels' handlers.
  void prefetch_handlers(size_t count) const;

  TransportContext& context_;
  InputReserve& reserve_;
  const InputCredit& credit_;
  ResourceCharge pending_channels_;
  ControlQueue& control_;
  Task& flush_task_;
  Task& notify_task_;
  const std::string& peer_name_;
  ChannelTable<Channel> channels_;
  RingQueue<uint32_t> readable_ids_;
  RingQueue<uint32_t> evicted_ids_;
  std::vector<uint32_t> report_ids_;
  bool has_urgent_reports_ = false;
  size_t queued_bytes_ = 0;
};

}  // namespace eagerpipe::transport
