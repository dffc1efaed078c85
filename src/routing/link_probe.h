#pragma once

#include <algorithm>
#include <memory>

#include "base/load_control.h"
#include "transport/link.h"

namespace eagerpipe {

/// Tests a route link with bursts of filler, so that no stream has to. The consumer discards the data of a channel that
/// has no RouteOpen. One burst is in flight at a time, so a slow port is not flooded.
class LinkProbe final : SenderHandler {
 public:
  LinkProbe(BufferPool& pool, Link& link) : pool_(pool), channel_(link.open_channel(0, *this)) {
    channel_->set_share({.is_excess = true});
  }

  /// Called every interval with the bytes that the peer has acknowledged in it. Returns whether the link keeps up with
  /// at least half of `byte_rate`; the other half allows for the round trip and delayed acknowledgments.
  bool end_interval(uint64_t acknowledged_bytes, double byte_rate) {
    unacknowledged_bytes_ -= std::min(unacknowledged_bytes_, acknowledged_bytes);
    if (unacknowledged_bytes_ > 0) {
      pause_duration_ = is_burst_late_ ? kLoadControl.ejection_time : 0s;
      return !std::exchange(is_burst_late_, true);
    }
    is_burst_late_ = false;
    // Filler that saturates a slow peer would take that much of the producer's ports for as long as the fault lasts.
    if (pause_duration_ > 0s) {
      pause_duration_ -= kLoadControl.interval;
      return false;
    }
    unacknowledged_bytes_ = unsent_bytes_ =
        std::max(static_cast<uint64_t>(byte_rate * to_seconds(kLoadControl.interval)), kSliceBytes);
    on_writable();
    return true;
  }

  bool is_closed() const { return is_closed_; }

 private:
  static constexpr uint64_t kSliceBytes = 16U << 10;

  void on_writable() override {
    while (const size_t size = std::min({unsent_bytes_, kSliceBytes, channel_->get_writable_bytes()})) {
      Slice filler = pool_.allocate(Reserve::kOutput, size);
      std::ranges::fill(filler.get_mutable_bytes(), 0);
      channel_->send_data(filler);
      unsent_bytes_ -= size;
    }
  }
  void on_reply(MessageType /*type*/, ByteView /*body*/) override {}
  void on_sender_closed(bool /*is_link_lost*/) override { is_closed_ = true; }

  BufferPool& pool_;
  std::unique_ptr<ChannelSender> channel_;
  uint64_t unsent_bytes_ = 0;
  uint64_t unacknowledged_bytes_ = 0;
  bool is_burst_late_ = false;
  Duration pause_duration_{};
  bool is_closed_ = false;
};

}  // namespace eagerpipe
