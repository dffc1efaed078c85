#include "runtime/host_network.h"

#include <random>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/ring_socket.h"
#include "runtime/tcp_network.h"
#include "tests/runtime/real_loop.h"
#include "tests/runtime/test_peer.h"

namespace eagerpipe {
namespace {

constexpr size_t kRingBytes = SharedRing::kCapacityBytes;

class HostNetworkTest : public testing::Test {
 protected:
  EpollLoop loop;
  TcpNetwork tcp_network{loop};
  ReservedAddress reserved;
  HostNetwork network{loop, tcp_network, "first", {reserved.address}};
  TestPeer client;
  TestPeer server;
  std::unique_ptr<Listener> listener = network.listen(0, reserved.address, server.create_accept_handler());
};

TEST_F(HostNetworkTest, TransfersInBothDirectionsWithoutAPort) {
  client.send(10 * kRingBytes);
  server.send(3 * kRingBytes);
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return server.received_bytes + client.received_bytes == 13 * kRingBytes; }));
  EXPECT_EQ(server.wrong_byte_count + client.wrong_byte_count, 0);
  EXPECT_FALSE(client.socket->uses_port());
  EXPECT_FALSE(server.socket->uses_port());
}

TEST_F(HostNetworkTest, LosesNoWakeUpBetweenThreads) {
  constexpr size_t kRoundCount = 3000;
  const auto get_round_bytes = [](size_t round) {
    return round % 500 == 0 ? 2 * kRingBytes : 1 + mix_bits(round) % 300;
  };
  size_t total_bytes = 0;
  for (size_t round = 0; round < kRoundCount; ++round) {
    total_bytes += get_round_bytes(round);
  }
  EpollLoop client_loop;
  HostNetwork client_network(client_loop, tcp_network, "first", {});
  TestPeer sender;
  std::jthread thread([&] {
    sender.attach(client_network.connect(0, reserved.address));
    size_t round = 0;
    Timer timer(client_loop, [&] { sender.send(round < kRoundCount ? get_round_bytes(round++) : 0); });
    timer.start_periodic(10us);
    run_until(client_loop, [&] { return sender.sent_bytes == total_bytes; });
  });
  EXPECT_TRUE(run_until(loop, [&] { return server.received_bytes == total_bytes; }));
  EXPECT_EQ(server.wrong_byte_count, 0);
}

TEST_F(HostNetworkTest, DeliversAllBytesBeforeTheClose) {
  server.read_size = 100;
  client.send(10'000);
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.sent_bytes == 10'000; }));
  client.socket.reset();
  ASSERT_TRUE(run_until(loop, [&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.received_bytes, 10'000);
}

TEST_F(HostNetworkTest, WritingToAClosedPeerEndsTheSocket) {
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.is_connected; }));
  server.socket.reset();
  client.send(2 * kRingBytes);
  EXPECT_TRUE(run_until(loop, [&] { return client.close_reason.has_value(); }));
}

TEST_F(HostNetworkTest, ReportsAListenerThatEndsBeforeItAccepts) {
  client.attach(network.connect(0, reserved.address));
  listener.reset();
  ASSERT_TRUE(run_until(loop, [&] { return client.close_reason.has_value(); }));
  EXPECT_FALSE(client.is_connected);
}

TEST_F(HostNetworkTest, UsesAPortForAnotherGroup) {
  HostNetwork other_network(loop, tcp_network, "second", {});
  client.send(1000);
  client.attach(other_network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return server.received_bytes == 1000; }));
  EXPECT_TRUE(client.socket->uses_port());
}

TEST_F(HostNetworkTest, UsesAPortForAPeerWhoseUnixSocketIsOnAnotherMachine) {
  listener.reset();
  listener = tcp_network.listen(0, reserved.address, server.create_accept_handler());
  client.send(1000);
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return server.received_bytes == 1000; }));
  EXPECT_TRUE(client.socket->uses_port());
}

TEST(RingSocketTest, RefusesAPeerThatSendsNoMemory) {
  EpollLoop loop;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const FileDescriptor peer(descriptors[1]);
  ASSERT_EQ(write(peer.get(), "", 1), 1);
  TestPeer client;
  client.attach(std::make_unique<RingSocket>(loop, FileDescriptor(descriptors[0]), RingSocket::Side::kConnecting, ""));
  ASSERT_TRUE(run_until(loop, [&] { return client.close_reason.has_value(); }));
  EXPECT_THAT(*client.close_reason, testing::HasSubstr("no sealed shared memory"));
}

TEST(SharedRingTest, StaysWithinItsBoundsWhateverThePeerStores) {
  // An access beyond the first ring changes or returns the zeros of the second.
  const auto rings = std::make_unique<std::array<SharedRing, 2>>();
  SharedRing& ring = rings->front();
  ring.bytes.fill(1);
  RingWriter writer(ring);
  RingReader reader(ring);
  const Bytes input(kRingBytes + 1000, 1);
  Bytes output(input.size());
  std::mt19937_64 random(mix_bits(1));
  for (int round = 0; round < 200; ++round) {
    const auto draw_position = [&](uint64_t position) {
      return round % 2 == 0 ? random() : position - random() % kRingBytes;
    };
    ring.read_position = draw_position(ring.write_position);
    EXPECT_LE(writer.write(std::array{ByteView(input)}, {}), kRingBytes);
    ring.write_position = draw_position(ring.write_position);
    ring.origin_position = random();
    const size_t size = reader.read(std::array{MutableByteView(output)});
    ASSERT_LE(size, kRingBytes);
    ASSERT_TRUE(std::equal(output.begin(), output.begin() + size, input.begin()));
  }
  EXPECT_EQ(rings->back().write_position, 0);
}

}  // namespace
}  // namespace eagerpipe
