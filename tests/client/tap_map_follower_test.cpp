#include "client/tap_map_follower.h"

#include "routing/link_cache.h"
#include "routing/map_client.h"
#include "routing/map_server.h"
#include "tests/client/client_fixture.h"

namespace eagerpipe {
namespace {

constexpr PartitionId kOwnPartition = 7;

/// One node without a leader, and a tap whose stream is on kOwnPartition. Node 1 holds that, and node 0 the others.
class TapMapFollowerTest : public testing::Test, LinkHandler {
 protected:
  TapMapFollowerTest() {
    const Endpoint endpoint = node.process.get_endpoint(1);
    node.transport.listen(endpoint, [this](Service service, const std::string&) {
      map_link_count += service == Service::kMap ? 1 : 0;
      return PeerIdentity{.kind = CredentialKind::kTap};
    });
    publish_map([&](ClusterMap& next) {
      next.nodes.assign(2, {.state = NodeState::kUp, .shards = {endpoint}});
      for (PartitionId partition = 0; partition < 4096; ++partition) {
        const Holder holder{{NodeId(partition == kOwnPartition ? 1 : 0), 0}, simulation.generate_random(UINT64_MAX)};
        next.ingress_partitions.push_back({1, PartitionState::kActive, {holder}});
      }
      next.sink_partitions = next.ingress_partitions;
    });
    map_client.emplace(tap.process, tap.transport, tap_map, std::vector<Endpoint>{endpoint});
    link = tap.transport.connect(endpoint, Service::kTap, *this);
    follower.add_partition(kOwnPartition);
    simulation.run_for(3s);
  }

  void publish_map(const std::function<void(ClusterMap&)>& edit) {
    auto next = std::make_shared<ClusterMap>(node_map.get());
    ++next->version;
    edit(*next);
    node_map.update(std::move(next));
    simulation.run_for(100ms);
  }

  void move_partition(PartitionId partition) {
    publish_map([&](ClusterMap& next) { ++next.ingress_partitions[partition].epoch; });
  }

  bool is_tap_current() const {
    const ClusterMap& expected = node_map.get();
    const ClusterMap& actual = tap_map.get();
    return actual.version == expected.version && actual.nodes == expected.nodes &&
           actual.ingress_partitions == expected.ingress_partitions &&
           actual.sink_partitions == expected.sink_partitions;
  }

  uint64_t count_received_bytes() const { return tap.transport.get_port_statuses().front().received_bytes; }

  void on_message(MessageType type, ByteView body) override { follower.handle_message(*link, type, body); }
  void on_link_closed(const LinkError& error) override { ADD_FAILURE() << error.message; }

  Simulation simulation{1};
  TestProcess node{simulation, "node"};
  MapView node_map;
  MapServer server{node.transport, node_map};
  AcceptedLinks tap_links{node.transport, Service::kTap, {.map_publisher = server.get_publisher().get()}};
  size_t map_link_count = 0;

  TestProcess tap{simulation, "tap"};
  MapView tap_map;
  std::optional<MapClient> map_client;
  std::unique_ptr<Link> link;
  bool is_stream_connected = true;
  TapMapFollower follower{tap.process, tap_map, [this] { return is_stream_connected ? link.get() : nullptr; }};
};

TEST_F(TapMapFollowerTest, KeepsOneLinkForFiveMinutesWithoutALeader) {
  map_link_count = 0;
  simulation.run_for(300s);
  EXPECT_EQ(map_link_count, 0);
  EXPECT_EQ(tap.transport.get_status().link_count, 1);
}

TEST_F(TapMapFollowerTest, GetsSkippedChangesWithTheFirstThatConcernsIt) {
  move_partition(100);
  publish_map([](ClusterMap& next) { ++next.sink_partitions[kOwnPartition].epoch; });
  publish_map([](ClusterMap& next) { next.nodes[0].state = NodeState::kDraining; });
  publish_map([](ClusterMap& next) { next.nodes.push_back({.name = "new"}); });
  EXPECT_EQ(tap_map.get().version, 1);
  const uint64_t start_bytes = count_received_bytes();
  move_partition(kOwnPartition);
  EXPECT_TRUE(is_tap_current());
  EXPECT_LT(count_received_bytes() - start_bytes, 1000);
  publish_map([](ClusterMap& next) { next.nodes[1].state = NodeState::kDown; });
  EXPECT_TRUE(is_tap_current());
}

TEST_F(TapMapFollowerTest, NeverFallsBehindTheChangeLog) {
  for (size_t partition = 100; partition < 100 + 2 * MapChangeLog::kMaxVersionCount; ++partition) {
    move_partition(partition);
    ASSERT_LT(node_map.get().version - tap_map.get().version, MapPublisher::kMaxSkippedVersionCount);
  }
}

TEST_F(TapMapFollowerTest, NewPartitionBringsThePresentMap) {
  move_partition(100);
  follower.add_partition(100);
  simulation.run_for(100ms);
  EXPECT_TRUE(is_tap_current());
  move_partition(100);
  EXPECT_TRUE(is_tap_current());
}

TEST_F(TapMapFollowerTest, LearnsThatAnyLostPartitionIsRecovered) {
  publish_map([](ClusterMap& next) { next.ingress_partitions[100].state = PartitionState::kLost; });
  move_partition(kOwnPartition);
  publish_map([](ClusterMap& next) { next.ingress_partitions[100].state = PartitionState::kActive; });
  EXPECT_TRUE(is_tap_current());
}

TEST_F(TapMapFollowerTest, FailureOpensAMapLinkUntilTheStreamIsConnected) {
  move_partition(100);
  move_partition(101);
  const uint64_t start_bytes = count_received_bytes();
  is_stream_connected = false;
  tap_map.request_update();
  simulation.run_for(100ms);
  EXPECT_TRUE(is_tap_current());
  EXPECT_LT(count_received_bytes() - start_bytes, 2000);
  simulation.run_for(10s);
  move_partition(102);
  move_partition(kOwnPartition);
  move_partition(103);
  EXPECT_TRUE(is_tap_current());
  is_stream_connected = true;
  simulation.run_for(5s);
  EXPECT_EQ(tap.transport.get_status().link_count, 1);
}

}  // namespace
}  // namespace eagerpipe
