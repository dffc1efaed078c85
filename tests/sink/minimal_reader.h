#pragma once

#include "protocol/consumer_messages.h"
#include "tests/client/client_fixture.h"

namespace eagerpipe {

/// Records the result headers of partition 0.
class MinimalReader final : LinkHandler, ReceiverHandler {
 public:
  MinimalReader(TestProcess& process, const Endpoint& sink, const Subscribe& subscription)
      : link_(process.transport.connect(sink, Service::kConsumer, *this)) {
    link_->send(subscription);
    link_->send(ReadPartitions{{{0, 0}}});
  }

  void commit_cursor(uint64_t index) { link_->send(CommitCursors{{{0, index}}}); }

  std::vector<ResultHeader> headers;
  std::string refusal;

 private:
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    channel_ = std::move(channel);
    channel_->set_handler(*this);
  }

  void on_readable() override {
    while (const ChannelItem* item = channel_->peek()) {
      if (item->type == ResultHeader::kType) {
        headers.push_back(decode<ResultHeader>(item->bytes.get_bytes()));
      }
      channel_->consume(item->bytes.size());
    }
  }

  void on_message(MessageType type, ByteView body) override {
    if (type == SubscriptionRefused::kType) {
      refusal = decode<SubscriptionRefused>(body).message;
    }
  }

  void on_link_closed(const LinkError& /*error*/) override {}
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  std::unique_ptr<Link> link_;
  std::unique_ptr<ChannelReceiver> channel_;
};

}  // namespace eagerpipe
