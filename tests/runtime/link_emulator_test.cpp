#include <deque>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "runtime/emulated_network.h"
#include "runtime/tcp_network.h"
#include "sim/runtime/simulation.h"
#include "tests/base/temporary_directory.h"
#include "tests/runtime/real_loop.h"
#include "tests/runtime/test_peer.h"

namespace eagerpipe {
namespace {

constexpr SimulatedPort kIdealPort{.rate_mbit_s = 0, .delay = {}};
constexpr size_t kEndlessBytes = 1U << 30;
constexpr double kBytesPerSecond = 12'500'000;

/// An emulated node with two shards, and peers without an emulator.
class LinkEmulatorTest : public testing::Test {
 protected:
  struct Shard {
    SimulatedProcess& process;
    LinkEmulator& emulator;
    EmulatedNetwork network{process, process, emulator};
  };

  struct Pair {
    TestPeer local;
    TestPeer remote;
    std::unique_ptr<Listener> listener;
  };

  LinkEmulatorTest() {
    for (int index = 0; index < 2; ++index) {
      shards.emplace_back(simulation.add_process("node", 1, kIdealPort), emulator);
    }
  }

  Pair& add_pair() {
    Pair& pair = pairs.emplace_back();
    const Address address = remote_process.get_endpoint(pairs.size())[0];
    pair.listener = remote_process.listen(0, address, pair.remote.create_accept_handler());
    pair.local.attach(shards[pairs.size() % 2].network.connect(0, address));
    simulation.run_for(1ms);
    return pair;
  }

  double measure_delay_ms(TestPeer& sender, TestPeer& receiver, size_t size = 1) {
    simulation.run_for(100ms);
    const TimePoint start = simulation.get_time();
    sender.send(size);
    EXPECT_TRUE(simulation.run_until([&] { return receiver.received_bytes == sender.requested_bytes; }));
    EXPECT_EQ(receiver.wrong_byte_count, 0);
    return to_seconds(simulation.get_time() - start) * 1000;
  }

  Simulation simulation{1, {.short_transfer_percent = 0, .jitter = {}}};
  LinkEmulator emulator{{.port_rates_mbit_s = {100}, .port_delay = 50us}};
  SimulatedProcess& remote_process = simulation.add_process("remote", 1, kIdealPort);
  std::deque<Shard> shards;
  std::deque<Pair> pairs;
};

TEST_F(LinkEmulatorTest, SharesEachDirectionFairlyAcrossShards) {
  for (int index = 0; index < 5; ++index) {
    add_pair();
  }
  for (Pair& pair : pairs) {
    pair.local.send(kEndlessBytes);
    pair.remote.send(kEndlessBytes);
  }
  simulation.run_for(1s);
  for (const Pair& pair : pairs) {
    EXPECT_NEAR(pair.local.received_bytes, kBytesPerSecond / 5, kBytesPerSecond / 100);
    EXPECT_NEAR(pair.remote.received_bytes, kBytesPerSecond / 5, kBytesPerSecond / 100);
  }
  EXPECT_NEAR(emulator.get_sent_bytes(0), kBytesPerSecond, kBytesPerSecond / 100);
  EXPECT_NEAR(emulator.get_received_bytes(0), kBytesPerSecond, kBytesPerSecond / 100);
}

TEST_F(LinkEmulatorTest, EmulatorsWithOnePortFileShareTheRate) {
  const TemporaryDirectory directory;
  const EmulatorSettings settings{.port_rates_mbit_s = {100}, .port_file = directory.get_path() / "ports"};
  std::array<LinkEmulator, 2> emulators{LinkEmulator(settings), LinkEmulator(settings)};
  shards.clear();
  for (LinkEmulator& node_emulator : emulators) {
    shards.emplace_back(simulation.add_process("node"), node_emulator);
  }
  add_pair();
  add_pair();
  for (Pair& pair : pairs) {
    pair.local.send(kEndlessBytes);
  }
  simulation.run_for(1s);
  for (const Pair& pair : pairs) {
    EXPECT_NEAR(pair.remote.received_bytes, kBytesPerSecond / 2, kBytesPerSecond / 100);
  }
  pairs.clear();
  shards.clear();
}

TEST_F(LinkEmulatorTest, HoldsTheRateWhenTheThreadIsLate) {
  Pair& pair = add_pair();
  pair.local.send(kEndlessBytes);
  pair.remote.send(kEndlessBytes);
  SimulatedProcess& process = shards[1].process;
  Timer timer(process, [&] { process.spin_for(8ms); });
  timer.start_periodic(10ms);
  simulation.run_for(1s);
  EXPECT_NEAR(pair.local.received_bytes, kBytesPerSecond, kBytesPerSecond / 50);
  EXPECT_NEAR(pair.remote.received_bytes, kBytesPerSecond, kBytesPerSecond / 50);
}

TEST_F(LinkEmulatorTest, IdleTimeGivesNoBurst) {
  Pair& pair = add_pair();
  EXPECT_NEAR(measure_delay_ms(pair.remote, pair.local, 125'000), 10.1, 0.05);
  EXPECT_NEAR(measure_delay_ms(pair.local, pair.remote, 125'000), 9.3, 0.8);
}

TEST_F(LinkEmulatorTest, AppliesShortAndLongDelays) {
  Pair& pair = add_pair();
  EXPECT_NEAR(measure_delay_ms(pair.local, pair.remote) + measure_delay_ms(pair.remote, pair.local), 0.1, 0.01);
  emulator.apply_port_fault({{"delay_ms", 20}});
  EXPECT_NEAR(measure_delay_ms(pair.local, pair.remote), 20, 0.01);
  EXPECT_NEAR(measure_delay_ms(pair.remote, pair.local), 20, 0.01);
  EXPECT_NEAR(measure_delay_ms(pair.local, pair.remote, 1'250'000), 120, 2);
  EXPECT_NEAR(measure_delay_ms(pair.remote, pair.local, 1'250'000), 120, 2);
}

TEST_F(LinkEmulatorTest, DroppedBytesAndCloseStallAndContinue) {
  Pair& pair = add_pair();
  emulator.apply_port_fault({{"port_index", 0}, {"drop_transmit", true}});
  measure_delay_ms(pair.remote, pair.local);
  pair.local.send(1000);
  pair.local.socket.reset();
  simulation.run_for(1s);
  EXPECT_EQ(pair.remote.received_bytes, 0);
  EXPECT_FALSE(pair.remote.close_reason.has_value());
  emulator.apply_port_fault({{"drop_transmit", false}});
  simulation.run_for(1s);
  EXPECT_EQ(pair.remote.received_bytes, 1000);
  EXPECT_TRUE(pair.remote.close_reason.has_value());
}

TEST_F(LinkEmulatorTest, BlocksOnePeerOnly) {
  Pair& blocked = add_pair();
  Pair& other = add_pair();
  emulator.set_blocked_addresses({remote_process.get_endpoint(1)[0]});
  measure_delay_ms(other.local, other.remote);
  blocked.local.send(2'000'000);
  blocked.remote.send(2'000'000);
  measure_delay_ms(other.remote, other.local);
  EXPECT_EQ(blocked.local.received_bytes + blocked.remote.received_bytes, 0);
  emulator.set_blocked_addresses({});
  measure_delay_ms(blocked.local, blocked.remote);
  measure_delay_ms(blocked.remote, blocked.local);
}

TEST_F(LinkEmulatorTest, ResetsExistingConnectionsOnly) {
  Pair& pair = add_pair();
  pair.remote.send(kEndlessBytes);
  simulation.run_for(10ms);
  emulator.reset_connections();
  simulation.run_for(10ms);
  EXPECT_TRUE(pair.local.close_reason.has_value() && pair.remote.close_reason.has_value());
  Pair& next = add_pair();
  measure_delay_ms(next.local, next.remote);
}

TEST_F(LinkEmulatorTest, RefusesAWrongRequestAndChangesNothing) {
  for (const char* text : {R"([])", R"({"port_index": 1})", R"({"rate_mbit_s": -1})", R"({"delay_ms": "1"})",
                           R"({"drop_receive": 1})", R"({"delay_ms": 5, "speed": 1})"}) {
    EXPECT_THROW(emulator.apply_port_fault(nlohmann::json::parse(text)), Error) << text;
  }
  EXPECT_EQ(emulator.get_port(0).delay, 50us);
}

TEST(EmulatedTcpTest, LimitsTheRateAndDeliversAllBytesBeforeTheClose) {
  EpollLoop loop;
  TcpNetwork tcp(loop);
  LinkEmulator emulator({.port_rates_mbit_s = {400}, .port_delay = 50us});
  EmulatedNetwork network(loop, tcp, emulator);
  const ReservedAddress reserved;
  TestPeer client;
  TestPeer server;
  const auto listener = network.listen(0, reserved.address, server.create_accept_handler());
  const TimePoint start = loop.refresh_time();
  client.send(5'000'000);
  client.attach(tcp.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.sent_bytes == 5'000'000; }));
  client.socket.reset();
  ASSERT_TRUE(run_until(loop, [&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.received_bytes, 5'000'000);
  EXPECT_EQ(server.wrong_byte_count, 0);
  EXPECT_GE(loop.get_time() - start, 100ms);
}

}  // namespace
}  // namespace eagerpipe
