#include "runtime/tcp_network.h"

#include <filesystem>

#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include "tests/runtime/real_loop.h"
#include "tests/runtime/test_peer.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;

class TcpNetworkTest : public testing::Test {
 protected:
  EpollLoop loop;
  TcpNetwork network{loop, {"", "127.0.0.9"}};
  ReservedAddress reserved;
  TestPeer client;
  TestPeer server;
  std::unique_ptr<Listener> listener = network.listen(0, reserved.address, server.create_accept_handler());
};

TEST_F(TcpNetworkTest, TransfersInBothDirectionsFromThePortsAddress) {
  client.send(20'000'000);
  server.send(10'000'000);
  client.attach(network.connect(1, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return server.received_bytes + client.received_bytes == 30'000'000; }));
  EXPECT_EQ(server.wrong_byte_count + client.wrong_byte_count, 0);
  EXPECT_THAT(server.socket->describe_peer(), HasSubstr("127.0.0.9:"));
}

TEST_F(TcpNetworkTest, DeliversAllBytesBeforeTheClose) {
  server.read_size = 100;
  client.send(10'000);
  client.attach(network.connect(0, {"localhost", reserved.address.tcp_port}));
  ASSERT_TRUE(run_until(loop, [&] { return client.sent_bytes == 10'000; }));
  client.socket.reset();
  ASSERT_TRUE(run_until(loop, [&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.received_bytes, 10'000);
}

TEST_F(TcpNetworkTest, ReportsARefusedConnection) {
  listener.reset();
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.close_reason.has_value(); }));
  EXPECT_THAT(*client.close_reason, HasSubstr("refused"));
  EXPECT_FALSE(client.is_connected);
}

TEST_F(TcpNetworkTest, PeerHostRespondsUntilThePeerCloses) {
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.is_connected && server.socket != nullptr; }));
  EXPECT_EQ(client.socket->get_peer_host_state(), PeerHostState::kCaughtUp);
  server.socket.reset();
  EXPECT_TRUE(run_until(loop, [&] {
    return client.socket == nullptr || client.socket->get_peer_host_state() == PeerHostState::kUnknown;
  }));
}

TEST_F(TcpNetworkTest, WritingToAClosedPeerEndsTheSocketWithoutASignal) {
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.is_connected && server.socket != nullptr; }));
  server.socket.reset();
  client.send(10'000'000);
  EXPECT_TRUE(run_until(loop, [&] { return client.close_reason.has_value(); }));
}

TEST_F(TcpNetworkTest, BothEndsUseTheirNetworksCongestionControl) {
  const auto count_reno_sockets = [] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
      std::array<char, 16> name{};
      socklen_t size = name.size();
      getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
      return std::string_view(name.data()) == "reno";
    });
  };
  TcpNetwork reno_network(loop, {""}, "reno");
  listener.reset();
  listener = reno_network.listen(0, reserved.address, server.create_accept_handler());
  const auto initial_count = count_reno_sockets();
  client.attach(reno_network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return server.socket != nullptr; }));
  EXPECT_EQ(count_reno_sockets(), initial_count + 2);
}

TEST(CongestionControlTest, ReportsAnAlgorithmThatTheKernelLacks) {
  EXPECT_EQ(find_congestion_control_problem("reno"), "");
  EXPECT_EQ(find_congestion_control_problem("no-such-name"), "the kernel does not have it");
}

TEST_F(TcpNetworkTest, WriteByReferenceContinuesAfterAFullSocket) {
  loop.enable_splicing();
  client.attach(network.connect(0, reserved.address));
  ASSERT_TRUE(run_until(loop, [&] { return client.is_connected; }));
  Bytes bytes(30'000'000);
  std::ranges::generate(bytes, [offset = size_t{0}]() mutable { return mix_bits(offset++); });
  ByteView rest(bytes);
  size_t short_write_count = 0;
  ASSERT_TRUE(run_until(loop, [&] {
    // Small and large buffers alternate, and exceed both the pipe and the copy area.
    std::vector<ByteView> buffers;
    for (ByteView tail = rest; !tail.empty(); tail = tail.subspan(buffers.back().size())) {
      buffers.push_back(tail.first(std::min<size_t>(tail.size(), buffers.size() % 2 == 0 ? 9000 : 50'000)));
    }
    rest = rest.subspan(rest.empty() ? 0 : client.socket->write_by_reference(buffers));
    short_write_count += rest.empty() ? 0 : 1;
    return server.received_bytes == bytes.size();
  }));
  EXPECT_GT(short_write_count, 0);
  EXPECT_EQ(server.wrong_byte_count, 0);
}

TEST_F(TcpNetworkTest, RefusesAnAddressThatIsInUse) {
  EXPECT_THROW(network.listen(0, reserved.address, {}), Error);
}

TEST_F(TcpNetworkTest, AcceptsOnceFileDescriptorsAreAvailableAgain) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer needs file descriptors for its own checks";
#endif
  client.attach(network.connect(0, reserved.address));
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit exhausted{0, original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted);
  run_until(loop, [&] { return client.is_connected; });
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_EQ(server.socket, nullptr);
  EXPECT_TRUE(run_until(loop, [&] { return server.socket != nullptr; }));
}

}  // namespace
}  // namespace eagerpipe
