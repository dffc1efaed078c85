#include "routing/store_and_forward.h"

#include <algorithm>

#include "base/ring_queue.h"
#include "protocol/route_messages.h"

namespace eagerpipe {
namespace {

/// A queue that shows only complete sections.
class SectionQueue {
 public:
  explicit SectionQueue(BufferPool& pool) : pool_(pool) {}

  bool is_full() const { return section_count_ >= 2; }
  const ChannelItem* peek() const { return section_count_ > 0 ? &items_.front() : nullptr; }

  void push(MessageType type, const Slice& bytes, TimePoint arrival_time = {}) {
    items_.push_back({type, pool_.retain(Reserve::kForward, bytes), arrival_time});
    section_count_ += is_section_end(type) ? 1 : 0;
  }

  void consume(size_t size) {
    items_.front().bytes.remove_prefix(size);
    if (items_.front().bytes.empty()) {
      section_count_ -= is_section_end(items_.front().type) ? 1 : 0;
      items_.pop_front();
    }
  }

 private:
  static bool is_section_end(MessageType type) {
    return type == SectionEnd::kType || type == RouteOpen::kType || type == WholeChunk::kType || type == Barrier::kType;
  }

  BufferPool& pool_;
  RingQueue<ChannelItem> items_;
  size_t section_count_ = 0;
};

class StoringSender final : public ChannelSender, SenderHandler {
 public:
  StoringSender(BufferPool& pool, Link& link, uint64_t stream_id, SenderHandler& handler)
      : pool_(pool), queue_(pool), handler_(handler), channel_(link.open_channel(stream_id, *this)) {}

  size_t get_writable_bytes() override { return queue_.is_full() ? 0 : BufferPool::kMaxBufferBytes; }
  void send_data(const Slice& data) override { queue_.push(kDataType, data); }
  void set_share(TrafficShare share) override { channel_->set_share(share); }

  void send_message(MessageType type, ByteView body) override {
    queue_.push(type, pool_.copy(Reserve::kForward, body));
    send_sections();
  }

  void send_with_payload(MessageType type, ByteView header, const Slice& payload) override {
    queue_.push(type, pool_.concatenate(Reserve::kForward, header, payload));
    send_sections();
  }

 private:
  void send_sections() {
    while (const ChannelItem* item = queue_.peek()) {
      size_t size = channel_->get_writable_bytes();
      if (size == 0) {
        return;
      }
      if (item->type == kDataType) {
        size = std::min(size, item->bytes.size());
        channel_->send_data(item->bytes.get_subslice(0, size));
      } else {
        size = item->bytes.size();
        channel_->send_message(item->type, item->bytes.get_bytes());
      }
      queue_.consume(size);
    }
  }

  void on_writable() override {
    send_sections();
    handler_.on_writable();
  }
  void on_reply(MessageType type, ByteView body) override { handler_.on_reply(type, body); }
  void on_sender_closed(bool is_link_lost) override { handler_.on_sender_closed(is_link_lost); }

  BufferPool& pool_;
  SectionQueue queue_;
  SenderHandler& handler_;
  std::unique_ptr<ChannelSender> channel_;
};

class StoringReceiver final : public ChannelReceiver, ReceiverHandler {
 public:
  StoringReceiver(BufferPool& pool, std::unique_ptr<ChannelReceiver> channel)
      : queue_(pool), channel_(std::move(channel)) {
    channel_->set_handler(*this);
  }

  void set_handler(ReceiverHandler& handler) override { handler_ = &handler; }
  size_t get_queued_bytes() const override { return channel_->get_queued_bytes(); }
  void send_reply(MessageType type, ByteView body) override { channel_->send_reply(type, body); }
  const ChannelItem* peek() override { return queue_.peek(); }

  void consume(size_t size) override {
    queue_.consume(size);
    receive_sections();
  }

 private:
  void receive_sections() {
    for (const ChannelItem* item = nullptr; !queue_.is_full() && (item = channel_->peek()) != nullptr;) {
      queue_.push(item->type, item->bytes, item->arrival_time);
      channel_->consume(item->bytes.size());
    }
  }

  void on_readable() override {
    receive_sections();
    handler_->on_readable();
  }
  void on_receiver_closed(bool is_link_lost) override { handler_->on_receiver_closed(is_link_lost); }

  SectionQueue queue_;
  ReceiverHandler* handler_ = nullptr;
  std::unique_ptr<ChannelReceiver> channel_;
};

bool is_eager(const ShardContext& context) {
  return context.transport.get_settings().transfer_mode == TransportSettings::TransferMode::kEager;
}

}  // namespace

std::unique_ptr<ChannelSender> open_route_channel(const ShardContext& context, Link& link, uint64_t stream_id,
                                                  SenderHandler& handler) {
  if (is_eager(context)) {
    return link.open_channel(stream_id, handler);
  }
  return std::make_unique<StoringSender>(context.pool, link, stream_id, handler);
}

std::unique_ptr<ChannelReceiver> accept_route_channel(const ShardContext& context,
                                                      std::unique_ptr<ChannelReceiver> channel) {
  if (is_eager(context)) {
    return channel;
  }
  return std::make_unique<StoringReceiver>(context.pool, std::move(channel));
}

}  // namespace eagerpipe
