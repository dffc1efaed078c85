#include "routing/placement.h"

#include <deque>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

/// Four shards on different nodes, each with half of its capacity in use by 50 streams.
class StagePlacementTest : public testing::Test {
 protected:
  StagePlacementTest() {
    for (NodeId node = 0; node < 4; ++node) {
      loads_.push_back(
          {.shard = {node, 0}, .report = {.run_queue = {.capacity = 1000}, .demand = 500, .stream_count = 50}});
      peers_.push_back(&loads_.back());
    }
    assign_weights(peers_);
  }

  NodeId place_stream(double byte_rate, ShardId previous_hop = {}) {
    const RouteOpen route{.stream_id = ++stream_id_, .byte_rate = byte_rate, .hops = {previous_hop}};
    return choose_shard(peers_, route, 0, RoutingSettings::NodePolicy::kBoundedLoad).shard.node;
  }

  /// The link delivers a tenth of the others' load, and its frames wait a hundred times as long.
  void make_link_slow(PeerLoad& peer) {
    for (PeerLoad& other : loads_) {
      other.link.served_rate = 100;
      other.network_delay_s = 0.002;
    }
    peer.backlogged_rate = 10;
    peer.network_delay_s = 0.2;
  }

  std::deque<PeerLoad> loads_;
  std::vector<PeerLoad*> peers_;
  uint64_t stream_id_ = 0;
};

TEST_F(StagePlacementTest, WeightsIgnoreNoiseAndFollowComputeAndPortCapacity) {
  loads_[1].report.run_queue.capacity = 1100;
  loads_[2].report.port_capacity = 400;
  assign_weights(peers_);
  EXPECT_DOUBLE_EQ(loads_[0].weight, loads_[1].weight);
  EXPECT_GT(loads_[2].weight, 0);
  EXPECT_LT(loads_[2].weight * 2000, 400 * 0.8);
}

TEST_F(StagePlacementTest, NewShardHasADemandBeforeItKnowsItsInputRatio) {
  LoadReport& report = loads_[3].report;
  report.demand = 2000;
  LoadReport first_report = report;
  convert_unmeasured_demand(peers_, first_report);
  EXPECT_EQ(first_report.demand, 0);
  EXPECT_EQ(first_report.new_stream_count, 50);

  loads_[0].report.input_ratio = 0.25;
  convert_unmeasured_demand(peers_, report);
  EXPECT_EQ(report.demand, 500);
  EXPECT_EQ(report.new_stream_count, 0);
}

TEST_F(StagePlacementTest, VerySlowMajorityGetsNoStreamEvenAsThePreviousHop) {
  for (const size_t index : {1, 2, 3}) {
    loads_[index].report = {.run_queue = {.capacity = 10}, .demand = 10};
  }
  assign_weights(peers_);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(place_stream(0, loads_[1].shard), 0);
  }
  EXPECT_EQ(compute_excess(peers_, loads_[1]).excess_fraction, 1);
}

TEST_F(StagePlacementTest, HeavyStreamThatFillsThePortsOfOneShardMakesItsExcessUrgent) {
  loads_[0].report.demand = 800;
  loads_[0].report.heavy_demand = 300;
  assign_weights(peers_);
  EXPECT_GT(compute_excess(peers_, loads_[0]).excess_fraction, 0);
  EXPECT_FALSE(compute_excess(peers_, loads_[0]).is_urgent);
  loads_[0].report.input_delay_s = 0.015;
  EXPECT_TRUE(compute_excess(peers_, loads_[0]).is_urgent);
  for (PeerLoad& load : loads_) {
    load.report.input_delay_s = 0.015;
  }
  EXPECT_FALSE(compute_excess(peers_, loads_[0]).is_urgent);
}

TEST_F(StagePlacementTest, IdleShardIsJudgedByItsFiller) {
  loads_[0].report = {.filler_speed = 0.01};
  assign_weights(peers_);
  EXPECT_EQ(loads_[0].weight, 0);
  loads_[0].report.filler_speed = 1;
  assign_weights(peers_);
  EXPECT_NEAR(loads_[0].weight, 0.25, 1e-6);
}

TEST_F(StagePlacementTest, HeavyStreamAvoidsASlowLinkAndOtherHeavyStreams) {
  loads_[0].link.capacity = 300;
  loads_[1].report.heavy_demand = loads_[2].report.heavy_demand = 400;
  loads_[3].report.demand = 600;
  EXPECT_EQ(place_stream(400), 3);
}

TEST_F(StagePlacementTest, ProducerFillsOnlyItsPartOfAnEmptyShard) {
  loads_[0].report = {.producer_count = 10};
  int count = 0;
  while (place_stream(10) == 0) {
    ++count;
  }
  EXPECT_NEAR(count, 5, 1);
}

TEST_F(StagePlacementTest, EjectionTimeoutAdaptsToThePeersAndToTheProducersTimers) {
  make_link_slow(loads_[0]);
  loads_[0].link.standing_delay_s = 0.6;
  EXPECT_TRUE(should_eject(peers_, loads_[0], 0s));
  EXPECT_FALSE(should_eject(peers_, loads_[0], 300ms));
  loads_[1].link.standing_delay_s = loads_[2].link.standing_delay_s = 0.1;
  EXPECT_FALSE(should_eject(peers_, loads_[0], 0s));
}

TEST_F(StagePlacementTest, BusyLinkWithALongQueueIsNeitherSlowNorEjected) {
  make_link_slow(loads_[0]);
  loads_[0].link.standing_delay_s = 2;
  loads_[0].backlogged_rate = 200;
  EXPECT_FALSE(should_eject(peers_, loads_[0], 0s));
  EXPECT_FALSE(is_link_slow(peers_, loads_[0], 150));
  EXPECT_TRUE(is_link_slow(peers_, loads_[0], 250));
}

TEST_F(StagePlacementTest, DelayThatOtherProducersShareIsNotDueToTheLink) {
  make_link_slow(loads_[0]);
  EXPECT_TRUE(is_link_slow(peers_, loads_[0], 50));
  loads_[0].report.input_delay_s = 0.1;
  EXPECT_FALSE(is_link_slow(peers_, loads_[0], 50));
}

TEST_F(StagePlacementTest, SlowCpuKeepsItsShareWherePortsAreTheLimit) {
  for (PeerLoad& peer : loads_) {
    peer.report.run_queue.capacity = 10'000;
  }
  loads_[0].report.run_queue.capacity = 5000;
  loads_[1].report.port_capacity = 400;
  assign_weights(peers_);
  EXPECT_DOUBLE_EQ(loads_[0].weight, loads_[2].weight);
}

TEST_F(StagePlacementTest, SlowCpuWithAmpleCapacityGetsItsShareIfFlowControlKeepsFullPortsQueuesShort) {
  for (PeerLoad& peer : loads_) {
    peer.report.run_queue.capacity = 10'000;
  }
  loads_[0].report.run_queue.capacity = 3900;
  assign_weights(peers_);
  EXPECT_LT(loads_[0].weight, loads_[1].weight / 4);
  for (PeerLoad& peer : loads_) {
    peer.report.input_delay_s = 0.014;
  }
  assign_weights(peers_);
  EXPECT_DOUBLE_EQ(loads_[0].weight, loads_[1].weight);
}

TEST_F(StagePlacementTest, VerySlowCpuGetsLoadIfAllPortsAreFull) {
  for (PeerLoad& peer : loads_) {
    peer.report.run_queue.capacity = 4000;
  }
  loads_[0].report = {.run_queue = {.capacity = 400}};
  assign_weights(peers_);
  EXPECT_EQ(loads_[0].weight, 0);
  loads_[1].report.input_delay_s = loads_[2].report.input_delay_s = loads_[3].report.input_delay_s = 0.2;
  assign_weights(peers_);
  EXPECT_GT(loads_[0].weight, 0.1);
}

TEST_F(StagePlacementTest, VerySlowShardIsWorseThanASuspectAndIsEjectedWithoutAStandingDelay) {
  for (const size_t index : {1, 2, 3}) {
    loads_[index].report = {.run_queue = {.capacity = 10}, .filler_speed = 0.01, .demand = 50};
  }
  assign_weights(peers_);
  const RouteOpen route{.hops = {ShardId{}}, .suspects = {loads_[0].shard}};
  EXPECT_EQ(choose_shard(peers_, route, 0, RoutingSettings::NodePolicy::kBoundedLoad).shard, loads_[0].shard);
  EXPECT_TRUE(should_eject(peers_, loads_[1], 0s));
}

TEST_F(StagePlacementTest, RepeatedFailuresAvoidEveryShardOfTheLatestSuspectsNode) {
  for (const uint16_t index : {0, 1, 2}) {
    loads_[index].shard = {0, index};
    loads_[index].report.demand = 0;
  }
  const auto choose_node = [&](std::vector<ShardId> suspects) {
    const RouteOpen route{.hops = {ShardId{}}, .suspects = std::move(suspects)};
    return choose_shard(peers_, route, 0, RoutingSettings::NodePolicy::kBoundedLoad).shard.node;
  };
  EXPECT_EQ(choose_node({{0, 0}}), 0);
  EXPECT_EQ(choose_node({{0, 1}, {0, 0}}), 3);
  EXPECT_EQ(choose_node({{0, 1}, {3, 0}}), 3);
  EXPECT_EQ(choose_node({{3, 0}, {0, 1}}), 0);
}

TEST_F(StagePlacementTest, OtherShardsOfANodeMakeRoomForAStreamAboveTheShare) {
  loads_[1].shard = {0, 1};
  loads_[0].report.demand = loads_[0].report.heavy_demand = 900;
  assign_weights(peers_);
  EXPECT_NEAR(loads_[1].weight * 2400, 300, 1);
  EXPECT_NEAR(loads_[2].weight * 2400, 600, 1);
}

TEST_F(StagePlacementTest, CapacityLostToASlowCpuCountsAgainstTheHeadroomForAFailure) {
  loads_[0].report.run_queue.capacity = 500;
  loads_[0].report.filler_speed = 0.5;
  assign_weights(peers_);
  EXPECT_FLOAT_EQ(summarize_pipeline(peers_, 4, false).survivor_utilization, 2.0F / 3);
}

TEST_F(StagePlacementTest, NodeWithMoreShardsInASubsetNeedsNoMoreHeadroom) {
  loads_[3].shard = {0, 1};
  for (PeerLoad& load : loads_) {
    load.node_shard_count = 2;
  }
  EXPECT_FLOAT_EQ(summarize_pipeline(peers_, 3, false).survivor_utilization, 0.75);
  loads_[1].node_shard_count = 4;
  EXPECT_FLOAT_EQ(summarize_pipeline(peers_, 3, false).survivor_utilization, 1);
}

TEST_F(StagePlacementTest, SilentShardHasTimeToReportASlowCall) {
  loads_[0].silent_time = 700ms;
  loads_[0].link.standing_delay_s = 0.7;
  EXPECT_FALSE(should_eject(peers_, loads_[0], 0s));
  loads_[0].link.standing_delay_s = 0.9;
  EXPECT_TRUE(should_eject(peers_, loads_[0], 0s));
}

TEST_F(StagePlacementTest, UnusableNodeCountsAsTheFailureThatAdmissionPlansFor) {
  EXPECT_FLOAT_EQ(summarize_pipeline(peers_, 4, false).survivor_utilization, 2.0F / 3);
  loads_[0].is_healthy = false;
  assign_weights(peers_);
  const StageSummary summary = summarize_pipeline(peers_, 4, false);
  EXPECT_FLOAT_EQ(summary.utilization, 2.0F / 3);
  EXPECT_FLOAT_EQ(summary.survivor_utilization, 2.0F / 3);
}

}  // namespace
}  // namespace eagerpipe
