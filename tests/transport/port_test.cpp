// Rates in these tests are in virtual time, so they do not depend on the machine.

#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

using Rates = std::array<double, 4>;

constexpr SimulatedPort kPort{.rate_mbit_s = 250};

class PortTest : public testing::Test {
 protected:
  void set_rates(const TestNode& node, const Rates& rates) {
    for (size_t i = 0; i < rates.size(); ++i) {
      simulation.get_fabric().set_port(node.name, i, {.rate_mbit_s = rates[i]});
    }
  }

  double measure_rate(Duration duration = 1s) {
    return measure_mbit_s(simulation, duration, [&] { return receiver.received_bytes; });
  }

  /// The longest time without a received byte.
  Duration measure_max_stall(Duration duration) {
    Duration max_stall{};
    Duration stall{};
    for (Duration time{}; time < duration; time += 10ms) {
      stall = measure_rate(10ms) > 0 ? Duration::zero() : stall + 10ms;
      max_stall = std::max(max_stall, stall);
    }
    return max_stall;
  }

  size_t find_used_port(const TestNode& node) const {
    const std::vector<PortStatus> ports = node.transport.get_port_statuses();
    return std::ranges::max_element(ports, {}, &PortStatus::sent_bytes) - ports.begin();
  }

  Simulation simulation{2};
  TestNode sender{simulation, "sender", {.port = kPort}};
  TestNode receiver{simulation, "receiver", {.port = kPort}};
  TestLink& link = sender.connect(receiver);
};

TEST_F(PortTest, OneStreamFillsFourEqualPortsWithShortQueues) {
  link.open(1, kEndless);
  simulation.run_for(300ms);
  EXPECT_GT(measure_rate(2s), 970);
  EXPECT_EQ(sender.transport.get_status().connection_count, 4);
  const uint64_t size = 10'000;
  link.open(2, size);
  EXPECT_TRUE(simulation.run_until([&] { return receiver.get_received_bytes(2) == size; }, 12ms));
}

TEST_F(PortTest, OneStreamFillsUnequalPorts) {
  set_rates(sender, {500, 250, 125, 25});
  set_rates(receiver, {500, 250, 125, 25});
  link.open(1, kEndless);
  simulation.run_for(2s);
  EXPECT_GT(measure_rate(), 0.93 * 900);
  EXPECT_EQ(sender.transport.get_status().connection_count, 4);
}

TEST_F(PortTest, CrossPairsJoinTheFastPortsOfBothSides) {
  set_rates(sender, {250, 250, 250, 25});
  set_rates(receiver, {25, 250, 250, 250});
  link.open(1, kEndless);
  simulation.run_for(3s);
  EXPECT_GT(measure_rate(), 0.9 * 775);
}

TEST_F(PortTest, ClientWithOnePortStripes) {
  TestNode client(simulation, "client", {.port_count = 1, .port = {.rate_mbit_s = 0}});
  client.connect(receiver).open(1, kEndless);
  simulation.run_for(300ms);
  EXPECT_GT(measure_rate(), 950);
}

TEST_F(PortTest, SlowPortIsAvoidedAndUsedAgainAfterItRecovers) {
  link.open(1, kEndless);
  simulation.run_for(300ms);
  set_rates(receiver, {250, 12.5, 250, 250});
  simulation.run_for(500ms);
  EXPECT_GT(measure_rate(), 0.9 * 762);
  set_rates(receiver, {250, 250, 250, 250});
  simulation.run_for(2s);
  EXPECT_GT(measure_rate(), 930);
}

TEST_F(PortTest, LongRoundTripDoesNotLimitAStream) {
  TestNode client(simulation, "client", {.port_count = 1, .port = {.rate_mbit_s = 0, .delay = 5ms}});
  client.connect(receiver).open(1, kEndless);
  simulation.run_for(1s);
  EXPECT_GT(measure_rate(), 900);
}

TEST_F(PortTest, ReceiverThatIsScheduledLateGetsItsFullRate) {
  Timer busy_timer(receiver.process, [&] { receiver.process.spin_for(9ms); });
  busy_timer.start_periodic(10ms);
  link.open(1, kEndless);
  simulation.run_for(500ms);
  EXPECT_GT(measure_rate(), 850);
}

TEST(JitterTest, JitterAboveTheTargetQueueDoesNotCloseTheWindow) {
  Simulation simulation(2, {.jitter = 6ms});
  TestNode sender(simulation, "sender", {.port_count = 1, .port = {.rate_mbit_s = 500}});
  TestNode receiver(simulation, "receiver", {.port_count = 1, .port = {.rate_mbit_s = 500}});
  sender.connect(receiver).open(1, kEndless);
  simulation.run_for(2s);
  EXPECT_GT(measure_mbit_s(simulation, 3s, [&] { return receiver.received_bytes; }), 0.9 * 500);
}

TEST(JitterTest, WindowOfAFastPathCoversJitterOfManyTimesTheTargetQueue) {
  Simulation simulation(2, {.socket_buffer_bytes = 4U << 20});
  TestNode sender(simulation, "sender", {.port_count = 1, .port = {.rate_mbit_s = 1000}});
  TestNode receiver(simulation, "receiver", {.port_count = 1, .port = {.rate_mbit_s = 1000}});
  sender.connect(receiver).open(1, kEndless);
  simulation.run_for(200ms);
  const auto run_with_jitter = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 5ms) {
      const Duration delay = simulation.generate_random(4) == 0 ? 20ms : 1ms;
      simulation.get_fabric().set_port(receiver.name, 0, {.rate_mbit_s = 1000, .delay = delay});
      simulation.run_for(5ms);
    }
  };
  run_with_jitter(2s);
  const uint64_t start_bytes = receiver.received_bytes;
  run_with_jitter(2s);
  EXPECT_GT(static_cast<double>(receiver.received_bytes - start_bytes) * 8e-6 / 2, 650);
}

TEST_F(PortTest, LightLinksSpreadOverThePorts) {
  for (int i = 0; i < 7; ++i) {
    sender.connect(receiver);
  }
  simulation.run_for(100ms);
  EXPECT_EQ(sender.transport.get_status().connection_count, 8);
  const std::vector<PortStatus> ports = sender.transport.get_port_statuses();
  EXPECT_THAT(ports, testing::Each(testing::Field(&PortStatus::sent_bytes, ports[0].sent_bytes)));
}

TEST_F(PortTest, LinkReturnsToOneConnectionAfterItsTraffic) {
  link.open(1, 5'000'000);
  simulation.run_for(1s);
  EXPECT_EQ(sender.transport.get_status().connection_count, 4);
  simulation.run_for(40s);
  EXPECT_EQ(sender.transport.get_status().connection_count, 1);
  EXPECT_FALSE(link.error.has_value());
}

TEST_F(PortTest, ConnectsOverTheOnlyWorkingPort) {
  TestNode client(simulation, "client");
  for (size_t working_port = 0; working_port < 4; ++working_port) {
    for (size_t i = 0; i < 4; ++i) {
      simulation.get_fabric().set_port("receiver", i, {.drops_receive = i != working_port});
    }
    TestLink& client_link = client.connect(receiver);
    EXPECT_TRUE(simulation.run_until([&] { return client_link.is_connected; }, 600ms));
  }
}

TEST_F(PortTest, FlappingPortResetsNothing) {
  link.open(1, kEndless);
  for (int i = 0; i < 6; ++i) {
    simulation.get_fabric().set_port("receiver", 2, {.rate_mbit_s = 250, .drops_receive = i % 2 == 1});
    EXPECT_LT(measure_max_stall(500ms), 250ms);
  }
  EXPECT_FALSE(link.error.has_value());
}

TEST_F(PortTest, ResetOfOneConnectionResetsNothing) {
  link.open(1, kEndless);
  simulation.run_for(300ms);
  simulation.get_fabric().reset_connections("receiver", 1);
  EXPECT_LT(measure_max_stall(1500ms), 50ms);
  EXPECT_GT(measure_rate(), 930);
}

struct Drop {
  bool is_at_sender;
  bool is_transmit;
};

class PortDropTest : public PortTest, public testing::WithParamInterface<Drop> {
 protected:
  void drop_port(size_t port_index) {
    const auto [is_at_sender, is_transmit] = GetParam();
    simulation.get_fabric().set_port(
        is_at_sender ? "sender" : "receiver", port_index,
        {.rate_mbit_s = 250, .drops_transmit = is_transmit, .drops_receive = !is_transmit});
  }
};

TEST_P(PortDropTest, HeavyLinkContinuesOnTheOtherPorts) {
  link.open(1, kEndless);
  simulation.run_for(300ms);
  drop_port(1);
  EXPECT_LT(measure_max_stall(1s), 300ms);
  EXPECT_GT(measure_rate(4s), 0.9 * 750);
  simulation.get_fabric().heal();
  simulation.run_for(2s);
  EXPECT_GT(measure_rate(), 900);
}

TEST_P(PortDropTest, LightLinkMovesWhicheverSideSends) {
  simulation.run_for(1s);
  drop_port(find_used_port(sender));
  receiver.links.front().open(1, 1000);
  EXPECT_TRUE(simulation.run_until([&] { return sender.get_received_bytes(1) == 1000; }, 1200ms));
  simulation.run_for(10s);
  EXPECT_FALSE(link.error.has_value());
}

INSTANTIATE_TEST_SUITE_P(Directions, PortDropTest,
                         testing::Values(Drop{true, true}, Drop{true, false}, Drop{false, true}, Drop{false, false}));

TEST(PortPolicyTest, OnlyStaticHashKeepsAStreamOnOnePort) {
  using enum TransportSettings::PortPolicy;
  for (const auto policy : {kStaticHash, kFrameHash, kLeastQueue}) {
    Simulation simulation(3);
    TestNode sender(simulation, "sender", {.port = kPort, .settings = {.port_policy = policy}});
    TestNode receiver(simulation, "receiver", {.port = kPort});
    TestLink& link = sender.connect(receiver);
    link.open(0, kEndless);
    simulation.run_for(300ms);
    const double rate = measure_mbit_s(simulation, 500ms, [&] { return receiver.received_bytes; });
    EXPECT_EQ(rate < 260, policy == kStaticHash) << rate;
    for (uint64_t key = 1; key < 40; ++key) {
      link.open(key, kEndless);
    }
    EXPECT_GT(measure_mbit_s(simulation, 500ms, [&] { return receiver.received_bytes; }), 600);
  }
}

}  // namespace
}  // namespace eagerpipe
