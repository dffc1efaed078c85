// The framing of Service::kArchive, which is the same in both directions.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "transport/link.h"

namespace eagerpipe {

struct Blob {
  uint8_t type = 0;
  Bytes bytes;
};

/// Sends blobs as excess traffic, and a bounded amount per iteration of the loop.
class BlobSender final : private SenderHandler {
 public:
  /// `on_sent` runs when a blob has left the queue, and `on_closed` when the channel has closed. Only `on_closed` may
  /// destroy the sender.
  BlobSender(EventLoop& loop, BufferPool& pool, Link& link, std::function<void()> on_sent,
             std::function<void()> on_closed);

  void send_blob(Blob blob);
  size_t get_queued_count() const { return blobs_.size(); }

 private:
  void on_writable() override { task_.schedule(); }
  void on_reply(MessageType /*type*/, ByteView /*body*/) override { throw FormatError("unexpected reply"); }
  void on_sender_closed(bool /*is_link_lost*/) override;
  void send_queued_bytes();

  BufferPool& pool_;
  const std::function<void()> on_sent_;
  std::function<void()> on_closed_;
  std::unique_ptr<ChannelSender> channel_;
  std::deque<Blob> blobs_;
  /// Of the first blob; null before its header.
  std::optional<size_t> sent_bytes_;
  Task task_;
};

class BlobReceiver final : private ReceiverHandler {
 public:
  /// `on_readable` runs when take_blob may succeed. Either handler may destroy the receiver.
  BlobReceiver(std::unique_ptr<ChannelReceiver> channel, size_t max_blob_bytes, std::function<void()> on_readable,
               std::function<void()> on_closed);

  /// Consumes input up to the end of the next blob. Throws FormatError.
  std::optional<Blob> take_blob();

 private:
  void on_readable() override { std::function<void()>{on_readable_}(); }
  void on_receiver_closed(bool /*is_link_lost*/) override { std::function<void()>{on_closed_}(); }

  std::unique_ptr<ChannelReceiver> channel_;
  const size_t max_blob_bytes_;
  const std::function<void()> on_readable_;
  const std::function<void()> on_closed_;
  std::optional<Blob> blob_;
  size_t blob_bytes_ = 0;
};

}  // namespace eagerpipe
