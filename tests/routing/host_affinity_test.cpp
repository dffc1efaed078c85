#include "routing/host_affinity.h"

#include <deque>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

/// Four shards with a capacity of 1000 on different hosts. That of node 0 is local, and the most loaded.
class HostAffinityTest : public testing::Test {
 protected:
  HostAffinityTest() {
    for (NodeId node = 0; node < 4; ++node) {
      loads_.push_back({.shard = {node, 0},
                        .report = {.run_queue = {.capacity = 1000}, .demand = 300, .stream_count = 50},
                        .is_local = node == 0,
                        .has_local_producer = true});
      peers_.push_back(&loads_.back());
    }
    get_local().report.demand = 600;
  }

  PeerLoad& get_local() { return loads_.front(); }

  bool is_placed_locally(RouteOpen route = {}) {
    route.stream_id = ++stream_id_;
    route.byte_rate = 10;
    route.hops.resize(1);
    assign_weights(peers_);
    return choose_shard(peers_, route, 0, RoutingSettings::NodePolicy::kBoundedLoad).is_local;
  }

  std::deque<PeerLoad> loads_;
  std::vector<PeerLoad*> peers_;
  uint64_t stream_id_ = 0;
};

TEST_F(HostAffinityTest, LocalShardTakesStreamsUpToItsMarginAndOthersTakeTheRest) {
  get_local().report.demand = 595;
  for (int index = 0; index < 30; ++index) {
    EXPECT_EQ(is_placed_locally(), index < 20) << index;
  }
}

TEST_F(HostAffinityTest, LocalShardOfANearlySaturatedStageTakesItsShare) {
  for (PeerLoad& peer : loads_) {
    peer.report.demand = peer.is_local ? 850 : 900;
  }
  EXPECT_TRUE(is_placed_locally({.hops = {loads_[1].shard}}));
}

TEST_F(HostAffinityTest, StandingDelayCausesAnOverflowEvenFromTheLeastLoadedShard) {
  get_local().report.demand = 100;
  get_local().report.run_queue.standing_delay_s = 0.05;
  EXPECT_FALSE(is_placed_locally());
  EXPECT_FALSE(keeps_local_streams(get_local()));
  EXPECT_TRUE(LocalRoom(peers_).is_empty());
}

TEST_F(HostAffinityTest, ExcludedLocalShardGetsNoStream) {
  EXPECT_FALSE(is_placed_locally({.suspects = {get_local().shard}}));
  for (bool* flag :
       {&get_local().is_healthy, &get_local().report.has_room_for_state, &get_local().report.has_next_hop}) {
    *flag = false;
    EXPECT_FALSE(is_placed_locally());
    *flag = true;
  }
  get_local().is_draining = true;
  EXPECT_FALSE(is_placed_locally());
}

TEST_F(HostAffinityTest, NewPrimaryTakesAStreamToItsHostUnlessTheFormerHopMayHangInIt) {
  EXPECT_TRUE(is_placed_locally({.hops = {loads_[1].shard}}));
  EXPECT_FALSE(is_placed_locally({.hops = {loads_[1].shard}, .keeps_healthy_hops = true}));
}

TEST_F(HostAffinityTest, StreamsNeitherLeaveNorReturnBetweenTheTwoThresholds) {
  get_local().report.demand = 850;
  EXPECT_TRUE(is_placed_locally({.hops = {get_local().shard}}));
  EXPECT_FALSE(is_placed_locally({.hops = {loads_[1].shard}}));
  EXPECT_TRUE(keeps_local_streams(get_local()));
  EXPECT_TRUE(LocalRoom(peers_).is_empty());
  get_local().report.demand = 950;
  EXPECT_FALSE(keeps_local_streams(get_local()));
}

TEST_F(HostAffinityTest, RoomIsReservedOnce) {
  assign_weights(peers_);
  LocalRoom room(peers_);
  EXPECT_FALSE(room.try_reserve(250));
  EXPECT_TRUE(room.try_reserve(150));
  EXPECT_FALSE(room.try_reserve(150));
}

}  // namespace
}  // namespace eagerpipe
