#include <gtest/gtest.h>

#include "client/result_reader.h"
#include "routing/map_server.h"
#include "tests/runtime/real_loop.h"

namespace eagerpipe {
namespace {

/// A node that serves `map` on loopback, and confirms it if it has a leader.
struct MapSource {
  MapSource(EpollLoop& loop, const Address& address, const ClusterMap& map, bool has_leader)
      : network(loop),
        transport(loop, network, pool, {}, "credential"),
        confirmation_timer(loop, [this] { server.confirm_map(); }) {
    view.update(std::make_shared<ClusterMap>(map));
    transport.listen({address}, [](Service, const std::string&) { return PeerIdentity{}; });
    if (has_leader) {
      confirmation_timer.start_periodic(50ms);
    }
  }

  TcpNetwork network;
  BufferPool pool{16U << 20, false};
  Transport transport;
  MapView view;
  MapServer server{transport, view};
  Timer confirmation_timer;
};

class CurrentMapTest : public testing::Test {
 protected:
  ClusterMap make_map(uint64_t version) const {
    return {.version = version,
            .nodes = {{.role = std::string(kSinkRole), .state = NodeState::kUp, .shards = {{sink_.address}}}}};
  }

  const ReservedAddress seed_;
  const ReservedAddress sink_;
  ClusterConnection connection_{{.seeds = {{seed_.address}}, .credentials = {{CredentialKind::kAdmin, "credential"}}},
                                CredentialKind::kAdmin,
                                60s};
  MapSource stale_seed_{connection_.get_loop(), seed_.address, make_map(1), false};
};

TEST_F(CurrentMapTest, IsNotThatOfASeedWithoutALeader) {
  MapSource sink(connection_.get_loop(), sink_.address, make_map(2), true);
  EXPECT_EQ(wait_for_current_map(connection_, 1min).version, 2);
}

TEST_F(CurrentMapTest, ClusterWithoutALeaderGivesItsNewestMap) {
  EXPECT_EQ(wait_for_current_map(connection_, 100ms).version, 1);
}

}  // namespace
}  // namespace eagerpipe
