#pragma once

#include <functional>
#include <memory>

#include "protocol/route_messages.h"
#include "transport/link.h"

namespace eagerpipe {

/// Asks a partition's ingress primary which of the sink's idle streams will never get a route again.
class FinishedStreamQuery final : SenderHandler {
 public:
  /// Gets null if ingress has not answered. It is called once, and destroys the query.
  using Handler = std::function<void(const FinishedStreams* finished)>;

  FinishedStreamQuery(Link& link, const FinishedStreamsQuery& query, Handler handler)
      : handler_(std::move(handler)), channel_(link.open_channel(query.partition, *this)) {
    channel_->send(query);
  }

 private:
  void on_writable() override {}

  void on_reply(MessageType type, ByteView body) override {
    if (type != FinishedStreams::kType) {
      throw FormatError("a query for finished streams got a reply of type " + std::to_string(type));
    }
    const auto finished = decode<FinishedStreams>(body);
    std::exchange(handler_, nullptr)(&finished);
  }

  void on_sender_closed(bool /*is_link_lost*/) override { std::exchange(handler_, nullptr)(nullptr); }

  Handler handler_;
  std::unique_ptr<ChannelSender> channel_;
};

}  // namespace eagerpipe
