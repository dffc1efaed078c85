#pragma once

#include <functional>
#include <memory>

#include "protocol/route_messages.h"
#include "transport/link.h"

namespace eagerpipe {

/// Sends one hop's part of a checkpoint to the ingress primary, on a channel of its own, while the route continues. The
/// snapshot is stage state, and enters the pool only as far as the channel has credit (I1).
class SnapshotSender final : SenderHandler {
 public:
  /// The part is `prefix` and then `snapshot`; the constructor sets `offer.byte_count`. `on_closed` may destroy this
  /// object. If the link was lost, ingress may never learn of the part, so the caller must end the route.
  SnapshotSender(BufferPool& pool, const SnapshotOffer& offer, Bytes prefix, Bytes snapshot,
                 std::function<void(bool is_link_lost)> on_closed);

  /// Opens the channel on `link`, which leads to the route's ingress shard.
  void start_transfer(Link& link);
  bool has_started() const { return channel_ != nullptr; }
  size_t get_state_bytes() const { return snapshot_.size(); }

 private:
  void on_writable() override;
  void on_reply(MessageType type, ByteView body) override;
  void on_sender_closed(bool is_link_lost) override;

  Slice copy_range(size_t offset, size_t size) const;

  BufferPool& pool_;
  SnapshotOffer offer_;
  Bytes prefix_;
  Bytes snapshot_;
  std::function<void(bool)> on_closed_;
  std::unique_ptr<ChannelSender> channel_;
  size_t sent_bytes_ = 0;
  bool is_offered_ = false;
  bool is_requested_ = false;
};

}  // namespace eagerpipe
