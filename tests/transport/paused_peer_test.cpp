#include <gtest/gtest.h>

#include "runtime/tcp_network.h"
#include "tests/runtime/real_loop.h"
#include "transport/transport.h"

namespace eagerpipe {
namespace {

struct ClosureRecorder final : LinkHandler {
  void on_link_closed(const LinkError& /*error*/) override { is_closed = true; }

  bool is_closed = false;
};

/// The kernel of a paused process accepts connections that nobody reads. Only a real one shows that.
class PausedPeerTest : public testing::Test {
 protected:
  PausedPeerTest() {
    for (const ReservedAddress& port : ports) {
      EXPECT_EQ(listen(port.descriptor.get(), SOMAXCONN), 0);
      endpoint.push_back(port.address);
    }
  }

  /// A link between nodes tries every port before it closes.
  void wait_for_link_timeout() {
    ClosureRecorder other;
    const std::unique_ptr<Link> link = transport.connect(endpoint, Service::kRoute, other);
    ASSERT_TRUE(run_until(loop, [&] { return other.is_closed; }));
  }

  EpollLoop loop;
  TcpNetwork network{loop, {""}};
  BufferPool pool{BufferPool::kMinLimitBytes, false};
  std::array<ReservedAddress, 4> ports;
  Endpoint endpoint;
  Transport transport{loop, network, pool, {.link_timeout = 300ms}, "credential"};
  ClosureRecorder handler;
};

TEST_F(PausedPeerTest, HandshakeWithAControllerOutlastsTheLinkTimeoutWhileItsHostResponds) {
  const std::unique_ptr<Link> link = transport.connect(endpoint, Service::kControl, handler);
  wait_for_link_timeout();
  wait_for_link_timeout();
  EXPECT_FALSE(handler.is_closed);

  for (ReservedAddress& port : ports) {
    port.descriptor = FileDescriptor();
  }
  EXPECT_TRUE(run_until(loop, [&] { return handler.is_closed; }));
}

TEST_F(PausedPeerTest, TapTriesNoOtherPortWhileTheHostResponds) {
  Transport tap_transport(loop, network, pool, {}, "credential");
  const std::unique_ptr<Link> link = tap_transport.connect(endpoint, Service::kTap, handler);
  wait_for_link_timeout();
  EXPECT_EQ(tap_transport.get_status().connection_count, 1);
}

}  // namespace
}  // namespace eagerpipe
