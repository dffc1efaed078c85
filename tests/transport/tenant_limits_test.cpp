// The clients of one tenant take all they can get, and another tenant's must still be served.

#include <gmock/gmock.h>

#include "tests/transport/raw_client.h"
#include "tests/transport/test_node.h"

namespace eagerpipe::transport {
namespace {

using testing::HasSubstr;

class TenantLimitsTest : public testing::Test {
 protected:
  TestNode& add_client(const std::string& tenant) {
    return clients.emplace_back(
        simulation, "client" + std::to_string(clients.size()),
        NodeOptions{.port_count = 1, .credential = "secret" + (tenant.empty() ? "" : "/" + tenant)});
  }

  /// Links of tenant "acme" that answer pings, but grant no credit and use none.
  void add_inactive_links(size_t count, Service service) {
    for (size_t index = 1; index <= count; ++index) {
      raw_clients.emplace_back(raw_process, server.process.get_endpoint(kTestTcpPort)[0])
          .send_hello({.link_id = index}, service, "secret/acme");
    }
    pong_timer.start_periodic(40ms);
    simulation.run_for(300ms);
  }

  void send_on_inactive_links(FrameHeader header, ByteView body = {}) {
    header.body_bytes = body.size();
    header.stream_window_bytes = uint64_t{1} << 40;
    for (RawClient& client : raw_clients) {
      header.acknowledged_control_count = client.count_control_frames();
      client.send(view_object(header));
      client.send(body);
    }
  }

  void expect_reached_limit(const std::string& description) const {
    EXPECT_THAT(server.transport.get_status().reached_limits,
                testing::ElementsAre(testing::FieldsAre("acme", HasSubstr(description))));
  }

  Simulation simulation{7};
  TestNode server{simulation,
                  "server",
                  {.port_count = 1,
                   .pool_bytes = 32U << 20,
                   .has_log = true,
                   .services = {Service::kRoute, Service::kTap, Service::kConsumer}}};
  std::list<TestNode> clients;
  SimulatedProcess& raw_process = simulation.add_process("raw");
  std::list<RawClient> raw_clients;
  Timer pong_timer{raw_process, [this] { send_on_inactive_links({.flags = kPong}); }};
};

TEST_F(TenantLimitsTest, PausedReadersLeaveOutputMemoryToOthersAndAreClosed) {
  add_inactive_links(300, Service::kConsumer);
  for (TestLink& link : server.links) {
    link.open(0, kEndless);
  }
  for (const auto& [tenant, service] : {std::pair("other", Service::kConsumer), std::pair("", Service::kRoute)}) {
    TestNode& client = add_client(tenant);
    client.connect(server, service);
    simulation.run_for(10ms);
    server.links.back().open(1, 10'000'000);
    EXPECT_TRUE(simulation.run_until([&] { return client.received_bytes == 10'000'000; }, 200ms)) << tenant;
  }
  simulation.run_for(4s);
  ASSERT_TRUE(server.links.front().error.has_value());
  expect_reached_limit("unread results");
}

TEST_F(TenantLimitsTest, OnePausedReaderKeepsItsLink) {
  add_inactive_links(1, Service::kConsumer);
  server.links.front().open(0, kEndless);
  simulation.run_for(60s);
  EXPECT_FALSE(server.links.front().error.has_value());
}

TEST_F(TenantLimitsTest, ReaderThatIsSilentFor20SecondsKeepsItsLink) {
  TestNode& reader = add_client("acme");
  reader.connect(server, Service::kConsumer);
  simulation.run_for(1s);
  reader.process.pause();
  server.links.front().open(1, 10'000'000);
  simulation.run_for(20s);
  ASSERT_FALSE(server.links.front().error.has_value());
  reader.process.resume();
  EXPECT_TRUE(simulation.run_until([&] { return reader.received_bytes == 10'000'000; }, 10s));
}

TEST_F(TenantLimitsTest, UnusedCreditLeavesInputMemoryToOthersAndIsTakenBack) {
  add_inactive_links(120, Service::kTap);
  send_on_inactive_links({.kind = FrameKind::kControl}, view_object(RecordHeader{0, 1, RecordKind::kOpenChannel}));
  send_on_inactive_links({.credit_request = 4'000'000});
  simulation.run_for(500ms);
  add_client("other").connect(server, Service::kTap).open(1, 1'000'000);
  add_client("").connect(server, Service::kRoute).open(2, 1'000'000);
  EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == 2'000'000; }, 1s));
  add_client("acme").connect(server, Service::kTap).open(3, 1'000'000);
  EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == 3'000'000; }, 10s));
  expect_reached_limit("unused link credit");
}

TEST_F(TenantLimitsTest, PendingChannelsAreLimitedOverAllLinks) {
  add_inactive_links(3, Service::kTap);
  constexpr uint32_t kChannelsPerFrame = 5000;
  for (uint32_t sequence = 0; sequence < 10; ++sequence) {
    Bytes body;
    for (uint32_t index = 0; index < kChannelsPerFrame; ++index) {
      append_bytes(body, view_object(RecordHeader{0, sequence * kChannelsPerFrame + index, RecordKind::kOpenChannel}));
    }
    send_on_inactive_links({.kind = FrameKind::kControl, .sequence = sequence}, body);
    simulation.run_for(50ms);
    EXPECT_EQ(server.transport.get_status().link_count, sequence < 8 ? 3 : 2);
  }
  expect_reached_limit("channels without an open stream");
}

TEST_F(TenantLimitsTest, AdmittedChannelsAreNotPending) {
  TestNode& client = add_client("acme");
  for (int index = 0; index < 3; ++index) {
    TestLink& link = client.connect(server, Service::kTap);
    constexpr size_t kChannelCount = 50'000;
    for (size_t key = 0; key < kChannelCount; ++key) {
      link.open(0);
    }
    simulation.run_for(1s);
    ASSERT_FALSE(link.error.has_value());
    ASSERT_EQ(server.links.back().receivers.size(), kChannelCount);
    for (const TestReceiver& receiver : server.links.back().receivers) {
      receiver.channel->mark_admitted();
    }
  }
}

/// Answers each item after 1 ms of work.
struct SlowRequestHandler final : ReceiverHandler {
  SlowRequestHandler(EventLoop& loop, ChannelReceiver& channel) : loop(loop), channel(channel) {
    channel.set_handler(*this);
  }

  void on_readable() override {
    while (channel.peek() != nullptr && channel.begin_request()) {
      loop.spin_for(1ms);
      channel.send_reply(1, {});
      channel.consume(0);
    }
  }
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  EventLoop& loop;
  ChannelReceiver& channel;
};

TEST_F(TenantLimitsTest, QueuedRequestsYieldTheLoopAndAreAllAnswered) {
  TestSender& sender = add_client("acme").connect(server, Service::kTap).open(1);
  simulation.run_for(100ms);
  SlowRequestHandler handler(server.process, *server.receivers.at(1)->channel);
  constexpr size_t kRequestCount = 1000;
  for (size_t index = 0; index < kRequestCount; ++index) {
    sender.channel->send_message(1, {});
  }
  TimePoint tick_time = simulation.get_time();
  Duration max_interval{};
  Timer timer(server.process, [&] {
    const TimePoint now = server.process.refresh_time();
    max_interval = std::max<Duration>(max_interval, now - std::exchange(tick_time, now));
  });
  timer.start_periodic(1ms);
  simulation.run_for(2s);
  EXPECT_EQ(sender.replies.size(), kRequestCount);
  EXPECT_LT(max_interval, 50ms);
}

TEST_F(TenantLimitsTest, UnreadControlMessagesAreLimitedOverAllLinks) {
  add_inactive_links(8, Service::kTap);
  for (const TestLink& link : server.links) {
    for (int index = 0; index < 200; ++index) {
      link.link->send_message(1, Bytes(kMaxControlMessageBytes));
    }
    simulation.run_for(10ms);
  }
  EXPECT_EQ(server.transport.get_status().link_count, 5);
  expect_reached_limit("unread control messages");
}

TEST_F(TenantLimitsTest, ReservationsOfAllChannelsFitInTheOutputReserve) {
  TestLink& link = server.connect(add_client(""));
  size_t total_bytes = 0;
  for (uint64_t key = 0; key < 2000; ++key) {
    ChannelSender& channel = *link.open(key).channel;
    const size_t size = channel.get_writable_bytes();
    channel.set_reserved_bytes(size);
    total_bytes += size;
  }
  EXPECT_LT(total_bytes, server.pool.get_share_bytes(Reserve::kOutput) / 2);
  link.open(2000, 100'000);
  for (const TestSender& sender : link.senders) {
    sender.channel->set_reserved_bytes(0);
  }
  EXPECT_TRUE(simulation.run_until([&] { return clients.back().received_bytes == 100'000; }, 1s));
}

}  // namespace
}  // namespace eagerpipe::transport
