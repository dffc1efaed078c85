#include "sim/runtime/simulation.h"

#include <gmock/gmock.h>

#include "tests/runtime/test_peer.h"

namespace eagerpipe {
namespace {

constexpr SimulatedPort kPort{.rate_mbit_s = 100, .delay = 2ms};

struct Connection {
  explicit Connection(uint64_t seed = 1) : simulation(seed) {
    client.attach(client_process.connect(0, address));
    simulation.run_for(10ms);
  }

  Duration measure_transfer(size_t size) {
    const TimePoint start = simulation.get_time();
    client.send(size);
    EXPECT_TRUE(simulation.run_until([&] { return server.received_bytes == client.requested_bytes; }));
    EXPECT_EQ(server.wrong_byte_count, 0);
    return simulation.get_time() - start;
  }

  Simulation simulation;
  SimulatedProcess& client_process = simulation.add_process("client", 1, kPort);
  SimulatedProcess& server_process = simulation.add_process("server", 1, kPort);
  Address address = server_process.get_endpoint(1)[0];
  TestPeer client;
  TestPeer server;
  std::unique_ptr<Listener> listener = server_process.listen(0, address, server.create_accept_handler());
};

class SimulationTest : public testing::Test, protected Connection {};

TEST_F(SimulationTest, AppliesRateAndDelay) {
  EXPECT_NEAR(to_seconds(measure_transfer(1)), 0.004, 0.0001);
  EXPECT_NEAR(to_seconds(measure_transfer(12'500'000)), 1.004, 0.005);
}

TEST_F(SimulationTest, SeedDeterminesTheRun) {
  EXPECT_EQ(Connection(7).measure_transfer(1'000'000), Connection(7).measure_transfer(1'000'000));
  EXPECT_NE(Connection(7).measure_transfer(1'000'000), Connection(8).measure_transfer(1'000'000));
}

TEST_F(SimulationTest, PausedReceiverBlocksTheSenderAtTheBufferSize) {
  server_process.pause();
  client.send(2'000'000);
  simulation.run_for(1s);
  EXPECT_LE(client.sent_bytes, SimulatedNetworkOptions().socket_buffer_bytes);
  EXPECT_EQ(server.received_bytes, 0);
  server_process.resume();
  measure_transfer(0);
}

TEST_F(SimulationTest, BlockedDirectionStallsAndContinues) {
  simulation.get_fabric().set_blocked("client", "server", true);
  client.send(100);
  server.send(100);
  simulation.run_for(1s);
  EXPECT_EQ(server.received_bytes, 0);
  EXPECT_EQ(client.received_bytes, 100);
  simulation.get_fabric().heal();
  measure_transfer(0);
}

TEST_F(SimulationTest, KillClosesConnectionsAndRefusesNewOnes) {
  server_process.kill();
  TestPeer second_client;
  second_client.attach(client_process.connect(0, address));
  simulation.run_for(10ms);
  EXPECT_EQ(client.close_reason, "Connection reset by peer");
  EXPECT_EQ(second_client.close_reason, "Connection refused");
}

TEST_F(SimulationTest, CrashIsSilentUntilBytesReachTheRestartedHost) {
  server_process.crash();
  server.socket.reset();
  client.send(1);
  simulation.run_for(10s);
  EXPECT_FALSE(client.close_reason.has_value());
  simulation.add_process("server");
  simulation.run_for(10ms);
  EXPECT_EQ(client.close_reason, "Connection reset by peer");
}

TEST_F(SimulationTest, OrderlyCloseFollowsTheBytesAndResetDoesNot) {
  client.send(100'000);
  simulation.run_until([&] { return client.sent_bytes == 100'000; });
  client.socket.reset();
  EXPECT_TRUE(simulation.run_until([&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.received_bytes, 100'000);

  Connection other;
  other.client.send(100'000);
  other.simulation.get_fabric().reset_connections("server");
  other.simulation.run_for(1s);
  EXPECT_TRUE(other.client.close_reason.has_value() && other.server.close_reason.has_value());
  EXPECT_EQ(other.server.received_bytes, 0);
}

}  // namespace
}  // namespace eagerpipe
