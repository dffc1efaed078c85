// A simulated client, and servers that do only what a test tells them.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include <gtest/gtest.h>

#include "routing/map_view.h"
#include "sim/runtime/simulation.h"
#include "transport/transport.h"

namespace eagerpipe {

struct TestProcess {
  TestProcess(Simulation& simulation, const std::string& name)
      : process(simulation.add_process(name)),
        pool(BufferPool::kMinLimitBytes, false),
        transport(process, process, pool, {}, "credential") {}

  SimulatedProcess& process;
  BufferPool pool;
  Transport transport;
};

struct ReceivedMessage {
  MessageType type = 0;
  Bytes body;
};

/// Records what arrives on one channel.
class RecordingChannel final : public ReceiverHandler {
 public:
  explicit RecordingChannel(std::unique_ptr<ChannelReceiver> channel) : receiver(std::move(channel)) {
    receiver->set_handler(*this);
  }

  void on_readable() override {
    while (const ChannelItem* item = receiver->peek()) {
      const ByteView bytes = item->bytes.get_bytes();
      item->type == kDataType ? append_bytes(data, bytes)
                              : messages.push_back({item->type, {bytes.begin(), bytes.end()}});
      receiver->consume(bytes.size());
    }
  }
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  std::unique_ptr<ChannelReceiver> receiver;
  std::deque<ReceivedMessage> messages;
  Bytes data;
};

class RecordingServer final : public TestProcess, public LinkHandler, public SenderHandler {
 public:
  RecordingServer(Simulation& simulation, const std::string& name, Service service) : TestProcess(simulation, name) {
    transport.listen(process.get_endpoint(1), [](Service, const std::string&) { return PeerIdentity{}; });
    transport.register_service(service, [this](std::unique_ptr<Link> accepted) {
      link = std::move(accepted);
      link->set_handler(*this);
    });
  }

  void on_message(MessageType type, ByteView body) override { messages.push_back({type, {body.begin(), body.end()}}); }
  void on_channel(std::unique_ptr<ChannelReceiver> channel) override { channels.emplace_back(std::move(channel)); }
  void on_link_closed(const LinkError& /*error*/) override {}
  void on_writable() override {}
  void on_reply(MessageType /*type*/, ByteView /*body*/) override {}
  void on_sender_closed(bool /*is_link_lost*/) override {}

  std::unique_ptr<Link> link;
  std::deque<ReceivedMessage> messages;
  std::deque<RecordingChannel> channels;
};

/// Two servers, and a map with one partition whose primary is server 0.
class ClientFixture : public testing::Test {
 protected:
  explicit ClientFixture(Service service, const SimulatedNetworkOptions& options = {}) : simulation(1, options) {
    servers.emplace_back(simulation, "server-0", service);
    servers.emplace_back(simulation, "server-1", service);
    set_primary(0);
  }

  void set_primary(NodeId node, PartitionState state = PartitionState::kActive) {
    auto next = std::make_shared<ClusterMap>();
    next->version = map.get().version + 1;
    for (const RecordingServer& server : servers) {
      next->nodes.push_back({.state = NodeState::kUp, .shards = {server.process.get_endpoint(1)}});
    }
    next->ingress_partitions = {{static_cast<uint32_t>(next->version), state, {{.shard = {node, 0}}}}};
    next->sink_partitions = next->ingress_partitions;
    map.update(std::move(next));
  }

  template <class Message>
  Message take_message(std::deque<ReceivedMessage>& messages) {
    if (!simulation.run_until([&] { return !messages.empty(); }, 10s) || messages.front().type != Message::kType) {
      throw std::runtime_error("the next message is not of type " + std::to_string(Message::kType));
    }
    auto message = decode<Message>(messages.front().body);
    messages.pop_front();
    return message;
  }

  Simulation simulation;
  std::deque<RecordingServer> servers;
  TestProcess client{simulation, "client"};
  MapView map;
};

}  // namespace eagerpipe
