// Slow, distant and congested networks, in virtual time.

#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

class SlowNetworkTest : public testing::Test {
 protected:
  TestNode& add_node(NodeOptions options = {}) {
    options.services = {Service::kRoute, Service::kTap};
    return nodes.emplace_back(simulation, "node" + std::to_string(nodes.size()), options);
  }

  TestNode& add_client(double rate_mbit_s, Duration delay = 1ms) {
    return add_node({.port_count = 1, .port = {.rate_mbit_s = rate_mbit_s, .delay = delay}});
  }

  void expect_no_link_error() const {
    for (const TestNode& node : nodes) {
      for (const TestLink& link : node.links) {
        EXPECT_EQ(link.error.value_or(LinkError{}).message, "");
      }
    }
  }

  Simulation simulation{6, {.max_segment_bytes = 1500}};
  std::list<TestNode> nodes;
};

class SlowLinkTest : public SlowNetworkTest, public testing::WithParamInterface<Service> {};

INSTANTIATE_TEST_SUITE_P(Services, SlowLinkTest, testing::Values(Service::kTap, Service::kRoute));

TEST_P(SlowLinkTest, UploadAt256KbitKeepsItsLink) {
  TestNode& server = add_node();
  add_client(0.256).connect(server, GetParam()).open(1, 1'500'000);
  EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == 1'500'000; }, 60s));
  expect_no_link_error();
}

TEST_P(SlowLinkTest, ManyDownloadsShare5Mbit) {
  TestNode& server = add_node({.pool_bytes = 256U << 20});
  TestNode& client = add_client(5);
  constexpr uint64_t kLinkCount = 24;
  for (uint64_t key = 0; key < kLinkCount; ++key) {
    client.connect(server, GetParam());
  }
  simulation.run_for(1s);
  for (uint64_t key = 0; TestLink & link : server.links) {
    link.open(key++, 600'000);
  }
  EXPECT_TRUE(simulation.run_until([&] { return client.received_bytes == kLinkCount * 600'000; }, 30s));
  expect_no_link_error();
}

TEST_F(SlowNetworkTest, TapAfterASlowHandshakeStartsWithOneSmallFrame) {
  TestNode& server = add_node({.port_count = 1});
  TestNode& client = add_client(100, 600ms);
  client.connect(server, Service::kTap);
  simulation.run_for(5s);
  client.connect(server, Service::kTap).open(1, 1'000'000);
  ASSERT_TRUE(simulation.run_until([&] { return server.received_bytes > 0; }, 10s));
  simulation.run_for(200ms);
  EXPECT_LE(server.received_bytes, kMaxChannelMessageBytes);
  EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == 1'000'000; }, 30s));
}

TEST_F(SlowNetworkTest, ControlMessageWaitsLittleBehindAnUpload) {
  TestNode& server = add_node({.port_count = 1});
  TestLink& link = add_client(0.256).connect(server, Service::kTap);
  link.open(1, kEndless);
  for (size_t count = 1; count <= 5; ++count) {
    simulation.run_for(2s);
    link.link->send_message(1, {});
    ASSERT_TRUE(simulation.run_until([&] { return server.links.front().messages.size() == count; }, 2s));
  }
}

TEST_F(SlowNetworkTest, ClientWithTwoSecondRoundTripConnectsAndSends) {
  TestNode& server = add_node();
  add_client(100, 1s).connect(server, Service::kTap).open(1, 1'000'000);
  EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == 1'000'000; }, 30s));
  simulation.run_for(300s);
  expect_no_link_error();
}

TEST_F(SlowNetworkTest, TapOnAFastNetworkNoticesADeadNodeWithinTwoSeconds) {
  TestNode& server = add_node();
  TestLink& link = add_client(100).connect(server, Service::kTap);
  link.open(1, kEndless);
  simulation.run_for(2s);
  server.process.crash();
  EXPECT_TRUE(simulation.run_until([&] { return link.error.has_value(); }, 2s));
}

TEST_F(SlowNetworkTest, TimeoutsOfSimultaneouslyLostLinksDoNotCompound) {
  TestNode& server = add_node();
  TestNode& client = add_client(100);
  for (uint64_t key = 0; key < 8; ++key) {
    client.connect(server, Service::kTap).open(key, kEndless);
  }
  simulation.run_for(1s);
  simulation.get_fabric().set_partitioned(client.name, server.name, true);
  const auto has_error = [](const TestLink& link) { return link.error.has_value(); };
  EXPECT_TRUE(simulation.run_until([&] { return std::ranges::all_of(client.links, has_error); }, 5s));
}

/// The parameter is the server's port count.
class OutageTest : public SlowNetworkTest, public testing::WithParamInterface<size_t> {
 protected:
  /// An answer after a pause gives both ends long timeouts.
  void SetUp() override {
    client.connect(server, Service::kTap).open(1, kEndless);
    simulation.run_for(2s);
    for (const Duration pause : {1s, 5s}) {
      simulation.get_fabric().set_partitioned(client.name, server.name, true);
      simulation.run_for(pause);
      simulation.get_fabric().set_partitioned(client.name, server.name, false);
      simulation.run_for(1s);
    }
  }

  bool wait_for_upload(Duration timeout) {
    const uint64_t expected_bytes = server.received_bytes + 5'000'000;
    return simulation.run_until([&] { return server.received_bytes > expected_bytes; }, timeout);
  }

  TestNode& server = add_node({.port_count = GetParam()});
  TestNode& client = add_client(100);
};

INSTANTIATE_TEST_SUITE_P(Ports, OutageTest, testing::Values(1, 4));

TEST_P(OutageTest, LinkContinuesSoonAfterAFirewallDropsItsConnections) {
  for (int count = 0; count < 3; ++count) {
    simulation.get_fabric().silence_connections(client.name);
    ASSERT_TRUE(wait_for_upload(5s));
  }
  expect_no_link_error();
}

// TCP's backoff keeps the connections and handshakes of the outage silent after it.
TEST_P(OutageTest, LinkContinuesSoonAfterALongOutage) {
  simulation.get_fabric().set_partitioned(client.name, server.name, true);
  simulation.run_for(15s);
  simulation.get_fabric().silence_connections(client.name);
  simulation.get_fabric().set_partitioned(client.name, server.name, false);
  EXPECT_TRUE(wait_for_upload(5s));
  expect_no_link_error();
}

TEST_F(SlowNetworkTest, BothEndsOfASlowLinkNoticeAPartition) {
  TestNode& server = add_node();
  TestNode& client = add_client(0.256, 300ms);
  TestLink& link = client.connect(server, Service::kTap);
  link.open(1, kEndless);
  simulation.run_for(20s);
  expect_no_link_error();
  simulation.get_fabric().set_partitioned(client.name, server.name, true);
  EXPECT_TRUE(simulation.run_until([&] { return link.error && server.links.front().error; }, 35s));
}

TEST_F(SlowNetworkTest, EquallyCongestedPortsCarryNoDuplicates) {
  const NodeOptions options{.port = {.rate_mbit_s = 8}};
  TestNode& sender = add_node(options);
  TestNode& receiver = add_node(options);
  for (uint64_t key = 0; key < 12; ++key) {
    sender.connect(receiver).open(key, kEndless);
  }
  simulation.run_for(10s);
  EXPECT_GT(measure_mbit_s(simulation, 20s, [&] { return receiver.received_bytes; }), 0.9 * 32);
  EXPECT_LT(sender.transport.get_status().resent_frame_count, 50);
  expect_no_link_error();
}

TEST_F(SlowNetworkTest, ExcessTrafficUsesASlowPortButKeepsItsQueueShort) {
  TestNode& receiver = add_client(8);
  for (uint64_t key = 0; key < 3; ++key) {
    TestSender& sender = add_node({.port_count = 1}).connect(receiver).open(key);
    sender.channel->set_share({.is_excess = true});
    sender.send(kEndless);
  }
  simulation.run_for(5s);
  EXPECT_GT(measure_mbit_s(simulation, 10s, [&] { return receiver.received_bytes; }), 0.9 * 8);
  EXPECT_LT(to_seconds(nodes.back().links.front().link->get_network_delay()), 0.2);
}

TEST_F(SlowNetworkTest, ExcessTrafficContinuesAfterTheRoundTripHasRisen) {
  const auto measure_rate_mbit_s = [&](bool is_excess) {
    TestNode& receiver = add_client(100);
    TestSender& sender = add_node({.port_count = 1}).connect(receiver).open(0);
    sender.channel->set_share({.is_excess = is_excess});
    sender.send(kEndless);
    simulation.run_for(2s);
    simulation.get_fabric().set_port(receiver.name, 0, {.rate_mbit_s = 100, .delay = 70ms});
    simulation.run_for(15s);
    return measure_mbit_s(simulation, 10s, [&] { return receiver.received_bytes; });
  };
  const double live_rate_mbit_s = measure_rate_mbit_s(false);
  EXPECT_GT(measure_rate_mbit_s(true), 0.8 * live_rate_mbit_s);
}

TEST_F(SlowNetworkTest, RoundTripThatRisesUnderLoadGivesTheRateOfANewLink) {
  const auto measure_rate_mbit_s = [&](Duration initial_delay, Duration delay) {
    TestNode& receiver = add_client(100, initial_delay);
    add_node({.port_count = 1}).connect(receiver).open(0, kEndless);
    simulation.run_for(2s);
    simulation.get_fabric().set_port(receiver.name, 0, {.rate_mbit_s = 100, .delay = delay});
    simulation.run_for(8s);
    return measure_mbit_s(simulation, 3s, [&] { return receiver.received_bytes; });
  };
  for (const Duration delay : {7ms, 20ms, 70ms}) {
    EXPECT_GT(measure_rate_mbit_s(1ms, delay), 0.9 * measure_rate_mbit_s(delay, delay)) << delay / 1ms << " ms";
  }
}

TEST_F(SlowNetworkTest, ConstantQueueAtAPortIsNotTakenForDistance) {
  TestNode& receiver = add_client(20);
  std::vector<const Link*> links;
  for (int index = 0; index < 4; ++index) {
    TestLink& link = add_node({.port_count = 1}).connect(receiver);
    link.open(0, kEndless);
    links.push_back(link.link.get());
  }
  simulation.run_for(30s);
  for (const Link* link : links) {
    EXPECT_GT(link->get_network_delay(), 100ms);
    EXPECT_LT(link->get_base_round_trip(), 10ms);
  }
}

TEST_F(SlowNetworkTest, BlockedExcessChannelTakesLittleOfACongestedPort) {
  TestNode& receiver = add_client(5);
  receiver.is_blocked = [](uint64_t key) { return key > 0; };
  TestLink& link = add_node({.port_count = 1}).connect(receiver);
  link.open(0, kEndless);
  simulation.run_for(3s);
  const TestSender& live_sender = link.open(2, kEndless);
  TestSender& excess_sender = link.open(1);
  excess_sender.channel->set_share({.is_excess = true, .is_paced_by_receiver = true});
  excess_sender.send(kEndless);
  simulation.run_for(10s);
  EXPECT_LT(excess_sender.sent_bytes, live_sender.sent_bytes / 3);

  receiver.resume_receivers();
  simulation.run_for(10s);
  EXPECT_GT(receiver.get_received_bytes(1), 1'000'000);
}

TEST_F(SlowNetworkTest, ChannelQueuesLittleMoreThanASlowLinkSendsInASecond) {
  TestNode& receiver = add_client(2);
  TestSender& sender = add_node({.port_count = 1}).connect(receiver).open(0, kEndless);
  simulation.run_for(10s);
  EXPECT_GT(receiver.received_bytes, 2'000'000);
  EXPECT_LT(sender.sent_bytes - receiver.received_bytes, 300'000);
}

}  // namespace
}  // namespace eagerpipe
