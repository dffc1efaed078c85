// Sends tap and consumer messages, in any order and with any fields, to the ingress and sink of a simulated cluster.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "sim/cluster/cluster.h"
#include "tests/fuzz/draw_number.h"

namespace eagerpipe::sim {
namespace {

/// A link that discards all that it receives. It is opened again after it has closed.
class Session final : private LinkHandler, private SenderHandler, private ReceiverHandler {
 public:
  Session(Simulation& simulation, ClientProcess& client, Endpoint endpoint, Service service)
      : simulation_(simulation), client_(client), endpoint_(std::move(endpoint)), service_(service) {}

  void close() {
    sender_.reset();
    receiver_.reset();
    link_.reset();
  }

  /// A tap sends on a channel, and a consumer sends control messages.
  void send(MessageType type, ByteView body) {
    if (link_ == nullptr) {
      link_ = client_.transport.connect(endpoint_, service_, *this);
      sender_ = service_ == Service::kTap ? link_->open_channel(0, *this) : nullptr;
      simulation_.run_for(1ms);  // Until the link has credit.
    }
    if (link_ != nullptr && sender_ == nullptr) {
      link_->send_message(type, body);
    } else if (link_ != nullptr && sender_->get_writable_bytes() > 0) {
      type == kDataType ? sender_->send_data(client_.pool.copy(Reserve::kOutput, body))
                        : sender_->send_message(type, body);
    }
  }

 private:
  void on_message(MessageType /*type*/, ByteView /*body*/) override {}
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    receiver_ = std::move(channel);
    receiver_->set_handler(*this);
  }
  void on_link_closed(const LinkError& /*error*/) override { close(); }
  void on_writable() override {}
  void on_reply(MessageType /*type*/, ByteView /*body*/) override {}
  void on_sender_closed(bool /*is_link_lost*/) override { close(); }
  void on_readable() override {
    while (const ChannelItem* item = receiver_->peek()) {
      receiver_->consume(item->bytes.size());
    }
  }
  void on_receiver_closed(bool /*is_link_lost*/) override { close(); }

  Simulation& simulation_;
  ClientProcess& client_;
  Endpoint endpoint_;
  Service service_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<ChannelSender> sender_;
  std::unique_ptr<ChannelReceiver> receiver_;
};

std::string draw_name(FuzzedDataProvider& input) {
  return input.ConsumeIntegral<uint8_t>() < 240 ? input.PickValueInArray({"a", "b", ""})
                                                : input.ConsumeRandomLengthString(300);
}

Bytes draw_tap_message(FuzzedDataProvider& input, MessageType type) {
  const auto draw_u32 = [&] { return static_cast<uint32_t>(draw_number(input)); };
  if (type == OpenStream::kType) {
    return encode(OpenStream{draw_name(input), draw_name(input), draw_u32() - 1, draw_number(input) + 1, draw_u32(),
                             draw_u32() == 1});
  }
  if (type == ChunkHeader::kType) {
    return encode(ChunkHeader{{draw_number(input), draw_number(input), draw_u32(), draw_u32(),
                               static_cast<int64_t>(draw_number(input)), draw_u32() == 1, draw_u32() == 1}});
  }
  if (type == GrantRequest::kType) {
    return encode(GrantRequest{{draw_number(input), draw_number(input), draw_u32()}, draw_number(input)});
  }
  return Bytes(input.ConsumeIntegralInRange(1, 5));
}

Bytes draw_consumer_message(FuzzedDataProvider& input, MessageType type, uint64_t consumer_id) {
  if (type == Subscribe::kType) {
    return encode(
        Subscribe{input.ConsumeBool() ? draw_number(input) : consumer_id, draw_name(input), draw_name(input)});
  }
  std::vector<PartitionCursor> cursors(input.ConsumeIntegralInRange(1, 3));
  for (PartitionCursor& cursor : cursors) {
    cursor = {static_cast<PartitionId>(draw_number(input)), draw_number(input)};
  }
  return encode(cursors);
}

void run_input(FuzzedDataProvider& input) {
  const Schedule schedule{
      .roles = {{"controller", 1}, {"ingress", 2}, {"stage", 1}, {"sink", 2}},
      .stages = {{.forwards_input = true}},
      .partition_count = 1,
      .port_count = 1,
  };
  Simulation simulation(1);
  History history(simulation, schedule);
  Cluster cluster(simulation, schedule, history);
  EAGERPIPE_CHECK(cluster.create_consumer());
  const ClusterMap map = cluster.get_store().get_map();
  const std::unique_ptr<ClientProcess> client = cluster.create_client("client");
  const Endpoint& ingress = *map.find_endpoint(map.ingress_partitions[0].get_primary());
  const Endpoint& sink = *map.find_endpoint(map.sink_partitions[0].get_primary());
  std::array<Session, 4> sessions{{{simulation, *client, ingress, Service::kTap},
                                   {simulation, *client, ingress, Service::kTap},
                                   {simulation, *client, sink, Service::kConsumer},
                                   {simulation, *client, sink, Service::kConsumer}}};
  while (input.remaining_bytes() > 0) {
    const auto index = input.ConsumeIntegralInRange<size_t>(0, sessions.size() - 1);
    const auto type = static_cast<MessageType>(draw_number(input));
    const auto action = input.ConsumeIntegral<uint8_t>();
    if (action < 224) {
      sessions[index].send(
          type, index < 2 ? draw_tap_message(input, type) : draw_consumer_message(input, type, map.consumers[0].id));
    } else if (action < 240) {
      sessions[index].send(type, to_bytes(input.ConsumeRandomLengthString(100) + '\0'));
    } else {
      sessions[index].close();
    }
    simulation.run_for(input.PickValueInArray<Duration>({0ms, 1ms, 20ms}));
  }
  simulation.run_for(200ms);
  for (SimulatedNode& node : cluster.get_nodes()) {
    EAGERPIPE_CHECK(!node.has_exceeded_buffer_limit());
  }
  EAGERPIPE_CHECK(history.get_violation().empty());
}

}  // namespace
}  // namespace eagerpipe::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  eagerpipe::sim::run_input(input);
  return 0;
}
