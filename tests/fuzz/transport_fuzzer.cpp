// Sends the input to a transport as a connection's bytes: raw, or as frames on the two connections of an open link.

#include <list>

#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "tests/fuzz/draw_number.h"
#include "tests/transport/raw_client.h"
#include "transport/transport.h"

namespace eagerpipe::transport {
namespace {

/// Returns each channel's items on a channel of its own.
class EchoChannel final : private SenderHandler, private ReceiverHandler {
 public:
  EchoChannel(Link& link, std::unique_ptr<ChannelReceiver> receiver)
      : receiver_(std::move(receiver)), sender_(link.open_channel(0, *this)) {
    receiver_->set_handler(*this);
  }

 private:
  void on_readable() override {
    while (const ChannelItem* item = sender_ && sender_->get_writable_bytes() > 0 ? receiver_->peek() : nullptr) {
      sender_->send_data(item->bytes);
      receiver_->consume(item->bytes.size());
    }
  }
  void on_writable() override { on_readable(); }
  void on_reply(MessageType type, ByteView body) override { receiver_->send_reply(type, body); }
  void on_sender_closed(bool /*is_link_lost*/) override { sender_.reset(); }
  void on_receiver_closed(bool /*is_link_lost*/) override { sender_.reset(); }

  std::unique_ptr<ChannelReceiver> receiver_;
  std::unique_ptr<ChannelSender> sender_;
};

class EchoLink final : private LinkHandler {
 public:
  explicit EchoLink(std::unique_ptr<Link> link) : link_(std::move(link)) { link_->set_handler(*this); }

 private:
  void on_message(MessageType type, ByteView body) override { link_->send_message(type, body); }
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    channels_.emplace_back(*link_, std::move(channel));
  }
  void on_link_closed(const LinkError& /*error*/) override { link_.reset(); }

  std::unique_ptr<Link> link_;
  std::list<EchoChannel> channels_;
};

void send_frame(FuzzedDataProvider& input, RawClient& client) {
  FrameHeader header{.kind = static_cast<FrameKind>(input.ConsumeIntegralInRange(0, 3)),
                     .flags = input.ConsumeIntegral<uint8_t>()};
  for (uint64_t* field : {&header.sequence, &header.control_dependency, &header.acknowledged_control_count,
                          &header.acknowledged_data_count, header.selective_acknowledgments.data()}) {
    *field = draw_number(input);
  }
  for (uint64_t* field : {&header.credit_limit, &header.credit_request, &header.stream_window_bytes}) {
    *field = draw_number(input) * 50'000;
  }
  Bytes body;
  header.record_count = input.ConsumeIntegralInRange(0, 3);
  for (size_t i = 0; i < header.record_count; ++i) {
    Bytes record_body = encode(draw_number(input), draw_number(input));
    record_body.resize(input.ConsumeBool() ? record_body.size() : input.ConsumeIntegral<uint16_t>());
    append_bytes(body, view_object(RecordHeader{static_cast<uint32_t>(record_body.size()),
                                                static_cast<uint32_t>(draw_number(input)),
                                                static_cast<RecordKind>(input.ConsumeIntegralInRange(0, 11)),
                                                static_cast<MessageType>(draw_number(input)), input.ConsumeBool()}));
    append_bytes(body, record_body);
  }
  header.body_bytes = body.size() + (input.ConsumeIntegral<uint8_t>() < 250 ? 0 : draw_number(input));
  client.send(view_object(header));
  client.send(body);
}

void run_input(FuzzedDataProvider& input) {
  Simulation simulation(1);
  SimulatedProcess& server = simulation.add_process("server", 2);
  SimulatedProcess& client_process = simulation.add_process("client");
  const Endpoint endpoint = server.get_endpoint(1);
  BufferPool pool(BufferPool::kMinLimitBytes, true);
  Transport transport(server, server, pool, {}, "");
  std::list<EchoLink> links;
  transport.listen(endpoint, [](Service, const std::string&) { return PeerIdentity{}; });
  transport.register_service(Service::kRoute, [&](std::unique_ptr<Link> link) { links.emplace_back(std::move(link)); });

  std::array clients{RawClient(client_process, endpoint[0]), RawClient(client_process, endpoint[1])};
  clients[0].send_hello({.link_id = 1, .path_count = 2});
  if (input.ConsumeBool()) {
    clients[1].send_hello({.link_id = 1, .connection_number = 2, .path_index = 1, .path_count = 2});
  }
  while (input.remaining_bytes() > 0) {
    RawClient& client = clients[input.ConsumeIntegralInRange(0, 1)];
    if (input.ConsumeIntegral<uint8_t>() < 240) {
      send_frame(input, client);
    } else {
      client.send(to_bytes(input.ConsumeRandomLengthString()));
    }
    simulation.run_for(std::array<Duration, 4>{0ms, 1ms, 1ms, 100ms}[input.ConsumeIntegralInRange(0, 3)]);
  }
  simulation.run_for(10s);
  const TransportStatus status = transport.get_status();
  EAGERPIPE_CHECK(status.connection_count == 0 && status.granted_credit_bytes == 0 && pool.get_used_bytes() == 0);
  EAGERPIPE_CHECK(pool.get_peak_bytes() <= pool.get_limit_bytes());
}

}  // namespace
}  // namespace eagerpipe::transport

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  eagerpipe::transport::run_input(input);
  return 0;
}
