#include "controller/holder_health.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each node is the primary of 10 partitions with 1 MB/s each, and replicates to every other node without delay.
class HolderHealthTest : public RoleFixture {
 protected:
  HolderHealthTest() { holder_count = 2; }

  void start_role(size_t node_count) {
    start(node_count, 10 * node_count);
    load.partition_bytes_per_s = 1e6;
    for (size_t primary = 0; primary < node_count; ++primary) {
      for (size_t follower = 0; follower < node_count; ++follower) {
        if (primary != follower) {
          reports[primary][0].follower_delays.push_back(
              {{static_cast<NodeId>(follower), 0}, nodes[follower].incarnation});
        }
      }
    }
  }

  /// Sets the delay of both directions between `node` and `peer`, or all other nodes.
  void set_link_delay(NodeId node, Duration delay, NodeId peer = kNoNode) {
    for (size_t primary = 0; primary < nodes.size(); ++primary) {
      for (FollowerDelay& follower : reports[primary][0].follower_delays) {
        if ((primary == node || follower.shard.node == node) &&
            (peer == kNoNode || primary == peer || follower.shard.node == peer)) {
          follower.delay = delay;
        }
      }
    }
  }

  void set_served_share(NodeId node, double share) {
    load.recent.resize(partitions.size(), 1);
    for (size_t id = 0; id < partitions.size(); ++id) {
      load.recent[id] = partitions[id].lists_copy({node, 0}) ? share : load.recent[id];
    }
  }

  /// Returns the view of the last update.
  RoleView run_for(Duration duration) {
    const ProbeStarter start_probe = [this](ShardId shard, const ProbeRequest& /*request*/) {
      ++probe_count;
      const double bytes_per_s = spare_rates.contains(shard.node) ? spare_rates.at(shard.node) : 1e9;
      return std::make_shared<std::optional<ProbeResult>>(ProbeResult{bytes_per_s, "it is slow"});
    };
    for (const Duration end_time = now + duration;; now += 50ms) {
      RoleView view = make_view();
      view.observations[0].has_no_copies = now > 0s;
      health.update(view, partitions, now, start_probe);
      if (now >= end_time) {
        return view;
      }
    }
  }

  std::vector<NodeId> list_impaired_nodes_after(Duration duration) {
    const RoleView view = run_for(duration);
    std::vector<NodeId> impaired;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (view.observations[node].is_impaired) {
        impaired.push_back(node);
      }
    }
    return impaired;
  }

  /// Node 0 of three is a spare for over 20 s more.
  void start_role_with_spare() {
    start_role(3);
    for (int failure_count = 0; failure_count < 3; ++failure_count) {
      stop_node(0);
      run_for(1s);
      nodes[0].state = NodeState::kUp;
      run_for(1s);
    }
    ASSERT_THAT(list_impaired_nodes_after(15s), ElementsAre(0));
  }

  HolderHealth health;
  /// What the probes of a node measure, if it is limited.
  std::map<NodeId, double> spare_rates;
  int probe_count = 0;
  Duration now{};
};

TEST_F(HolderHealthTest, WeightFallsBelowTheServedShareAndRisesWithoutAProbe) {
  start_role(3);
  set_link_delay(1, 60ms);
  set_served_share(1, 0.5);
  ASSERT_EQ(run_for(14s).sum_weights(), 3);
  const RoleView view = run_for(1s);
  EXPECT_DOUBLE_EQ(view.get_weight({1, 0}), 0.4);
  EXPECT_DOUBLE_EQ(view.sum_weights(), 2.4);
  EXPECT_THAT(view.congested_shards, ElementsAre(ShardId{1, 0}));
  set_link_delay(1, 1ms);
  probe_count = 0;
  EXPECT_DOUBLE_EQ(run_for(25s).get_weight({1, 0}), 0.4);
  EXPECT_DOUBLE_EQ(run_for(10s).get_weight({1, 0}), 0.65);
  EXPECT_EQ(run_for(20s).sum_weights(), 3);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(HolderHealthTest, LateStreamsLeaveTheHoldersTimeForAHandover) {
  holder_count = 3;
  start_role(8);
  set_link_delay(1, 30ms);
  reports[1][0].partition_loads = {{.bytes_per_s = 1'000'000, .lag = PartitionLag::kReplication}};
  EXPECT_EQ(run_for(2500ms).sum_weights(), 8);
  EXPECT_LT(run_for(1s).get_weight({1, 0}), 1);
}

TEST_F(HolderHealthTest, SlowWritesForATenthOfTheTimeLowerNoWeight) {
  start_role(8);
  for (int episode = 0; episode < 10; ++episode) {
    reports[1][0].write_delay = 80ms;
    ASSERT_EQ(run_for(5s).sum_weights(), 8);
    reports[1][0].write_delay = 1ms;
    run_for(45s);
  }
}

TEST_F(HolderHealthTest, ImpairmentDoesNotClaimThatARecoveredDiskFails) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  run_for(1s);
  reports[0][0].disk_error.clear();
  ASSERT_THAT(list_impaired_nodes_after(5s), ElementsAre(0));
  EXPECT_EQ(health.describe_impairment(0), "its disk had an error: no space");
}

TEST_F(HolderHealthTest, IgnoresABriefDelayAndAShardThatServesMoreThanItsShare) {
  start_role(8);
  set_link_delay(1, 500ms);
  run_for(800ms);
  set_link_delay(1, 1ms);
  set_link_delay(2, 60ms);
  set_served_share(2, 1.5);
  const RoleView view = run_for(10s);
  EXPECT_EQ(view.sum_weights(), 8);
  EXPECT_THAT(view.slow_pairs, IsEmpty());
}

TEST_F(HolderHealthTest, LowersManyWeightsAtOnceButImpairsAtMostHalfOfTheNodes) {
  start_role(10);
  for (NodeId node = 0; node < 6; ++node) {
    reports[node][0].write_delay = 100ms;
    spare_rates[node] = 1;
  }
  const RoleView view = run_for(28s);
  EXPECT_EQ(std::ranges::count_if(view.observations, &NodeObservation::is_impaired), 5);
  EXPECT_NEAR(view.sum_weights(), 4, 0.1);
}

TEST_F(HolderHealthTest, SpareReplacesASlowNodeBeforeItsExclusionEnds) {
  start_role_with_spare();
  reports[1][0].write_delay = 400ms;
  EXPECT_THAT(list_impaired_nodes_after(3s), ElementsAre(1));
}

TEST_F(HolderHealthTest, SpareReturnsWhenTheOtherTwoNodesCannotReplicate) {
  start_role_with_spare();
  set_link_delay(1, 2s, 2);
  EXPECT_FALSE(run_for(1s).observations[0].is_impaired);
}

TEST_F(HolderHealthTest, DrainDoesNotReturnASlowSpare) {
  start_role_with_spare();
  spare_rates[0] = 1e6;
  nodes[2].state = NodeState::kDraining;
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes_after(10s), ElementsAre(0));
}

using HolderHealthKnownIssue = HolderHealthTest;

// The saturated peer limits the probe, which still exceeds the 20 MB/s that each of the three nodes has served.
TEST_F(HolderHealthKnownIssue, HealthySpareReturnsWhenADrainLeavesOneOtherNode) {
  start_role_with_spare();
  spare_rates[0] = 21e6;
  nodes[2].state = NodeState::kDraining;
  const std::vector<NodeId> impaired_nodes = list_impaired_nodes_after(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(impaired_nodes, IsEmpty()), "impaired_nodes");
}

TEST_F(HolderHealthTest, DrainDoesNotReturnANodeWhoseDiskFails) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  ASSERT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  nodes[2].state = NodeState::kDraining;
  for (int update_count = 0; update_count < 4; ++update_count) {
    EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  }
}

TEST_F(HolderHealthTest, ImpairsNoNodeWhenEachIsAnOutlierInTurn) {
  start_role(3);
  spare_rates = {{0, 1}, {1, 1}, {2, 1}};
  for (int turn = 0; turn < 30; ++turn) {
    set_link_delay(turn % 3, 60ms);
    ASSERT_THAT(list_impaired_nodes_after(1s), IsEmpty());
    set_link_delay(turn % 3, 0s);
  }
  EXPECT_GE(run_for(0s).sum_weights(), 1 + 2 * kLoadControl.holder_utilization);
}

TEST_F(HolderHealthTest, BlamesNoNodeForADelayOfTheWholeRole) {
  start_role(6);
  for (NodeId node = 0; node < 6; ++node) {
    set_link_delay(node, 2s + node * 200ms);
  }
  const RoleView view = run_for(10s);
  EXPECT_TRUE(view.is_overloaded);
  EXPECT_EQ(view.sum_weights(), 6);
}

TEST_F(HolderHealthTest, BlamesNoNodeWhileTheDelayOfTheOthersFluctuates) {
  start_role(6);
  for (int round = 0; round < 10; ++round) {
    for (const auto& [delay, duration] : {std::pair(300ms, 200ms), std::pair(10ms, 1500ms)}) {
      for (NodeId node = 0; node < 6; ++node) {
        reports[node][0].write_delay = node == 1 ? 400ms : delay;
      }
      ASSERT_EQ(run_for(duration).sum_weights(), 6);
    }
  }
}

TEST_F(HolderHealthTest, BlamesTheCutOffNodeAndNotThoseItReports) {
  start_role(3);
  set_link_delay(1, 2s);
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(1));
  EXPECT_THAT(list_impaired_nodes_after(5s), ElementsAre(1));
}

TEST_F(HolderHealthTest, BlamesTwoSlowNodesOfFourAndNotTheirPeers) {
  start_role(4);
  set_link_delay(1, 2s);
  set_link_delay(2, 2s);
  EXPECT_THAT(list_impaired_nodes_after(100ms), ElementsAre(1, 2));
}

TEST_F(HolderHealthTest, SeparatesASlowPairUntilItsPathPassesAProbe) {
  start_role(4);
  set_link_delay(1, 100ms, 2);
  ASSERT_THAT(run_for(60s).slow_pairs, IsEmpty());
  set_link_delay(1, 300ms, 2);
  const RoleView view = run_for(6s);
  EXPECT_EQ(view.sum_weights(), 4);
  EXPECT_THAT(view.slow_pairs, ElementsAre(std::pair(NodePair(1, 2), PairState::kSlow)));
  set_link_delay(1, 2s, 2);
  EXPECT_EQ(run_for(0s).get_pair_state(2, 1), PairState::kStalled);
  set_link_delay(1, 0s, 2);
  spare_rates[1] = spare_rates[2] = 0;
  EXPECT_EQ(run_for(60s).get_pair_state(2, 1), PairState::kStalled);
  spare_rates.clear();
  EXPECT_THAT(run_for(6s).slow_pairs, IsEmpty());
}

TEST_F(HolderHealthTest, NodeWithARoleErrorReplicatesUntilItDelaysAPrimary) {
  start_role(3);
  reports[1][0].role_error = "it cannot reach a sink";
  EXPECT_TRUE(run_for(1s).observations[1].still_replicates);
  set_link_delay(1, 1s, 0);
  EXPECT_FALSE(run_for(1s).observations[1].still_replicates);
  set_link_delay(1, 0s);
  EXPECT_FALSE(run_for(1s).observations[1].still_replicates);
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(1));
}

TEST_F(HolderHealthTest, ExcludesOneOfThreeNodesAtMostAndLongerWhenTheFaultRecurs) {
  start_role(3);
  reports[0][0].role_error = reports[1][0].disk_error = "a fault";
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes_after(11s), ElementsAre(0));
  reports[0][0] = reports[1][0] = {};
  EXPECT_THAT(list_impaired_nodes_after(18s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes_after(2s), ElementsAre());
}

TEST_F(HolderHealthTest, KeepsNodeThatFailsItsProbesUntilAnotherNodeStops) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  run_for(1s);
  reports[0][0] = {};
  spare_rates[0] = 1e6;
  for (int count = 0; count < 500; ++count) {
    ASSERT_THAT(list_impaired_nodes_after(1s), ElementsAre(0));
  }
  EXPECT_EQ(health.describe_impairment(0), "a probe shows that it is slow");
  stop_node(0);
  run_for(1s);
  nodes[0].state = NodeState::kUp;
  nodes[1].state = NodeState::kDraining;
  EXPECT_THAT(list_impaired_nodes_after(1s), ElementsAre(0));
  stop_node(1);
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre());
}

TEST_F(HolderHealthTest, SecondFailureEndsAnImpairmentBeforeItsFirstProbe) {
  start_role(3);
  reports[0][0].role_error = "a fault";
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  stop_node(1);
  EXPECT_THAT(list_impaired_nodes_after(1s), ElementsAre());
}

TEST_F(HolderHealthTest, ImpairsANodeWithLongWritesAlthoughItServesMoreThanItsShare) {
  start_role(8);
  reports[2][0].write_delay = 850ms;
  set_served_share(2, 1.5);
  EXPECT_THAT(list_impaired_nodes_after(2s), ElementsAre(2));
}

TEST_F(HolderHealthTest, ShortDelayLowersAWeightButImpairsNoNode) {
  start_role(8);
  reports[2][0].write_delay = 40ms;
  const RoleView view = run_for(70s);
  EXPECT_FALSE(view.observations[2].is_impaired);
  EXPECT_LT(view.get_weight({2, 0}), kLoadControl.min_holder_weight);
  reports[2][0].write_delay = 400ms;
  EXPECT_THAT(list_impaired_nodes_after(2s), ElementsAre(2));
}

TEST_F(HolderHealthTest, SpareReturnsWhenAnotherNodeRefusesInputForLackOfItsOwnCapacity) {
  start_role(3);
  stop_node(0);
  run_for(1s);
  nodes[0].state = NodeState::kUp;
  reports[1][0].overload = Overload::kDownstream;
  EXPECT_THAT(list_impaired_nodes_after(1s), ElementsAre(0));
  reports[1][0].overload = Overload::kIngress;
  EXPECT_THAT(list_impaired_nodes_after(200ms), IsEmpty());
}

TEST_F(HolderHealthTest, ForgetsARemovedNode) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  nodes[0].state = NodeState::kRemoved;
  run_for(0s);
  EXPECT_EQ(health.describe_impairment(0), "");
}

TEST_F(HolderHealthTest, OverloadedRoleGetsFillerOnlyForALinkThatHasStalled) {
  start_role(4);
  for (NodeId node = 0; node < 4; ++node) {
    set_link_delay(node, 300ms);
  }
  set_link_delay(1, 1500ms, 2);
  run_for(10s);
  EXPECT_EQ(probe_count, 0);
  set_link_delay(1, 3s, 2);
  EXPECT_EQ(run_for(2s).get_pair_state(1, 2), PairState::kStalled);
}

}  // namespace
}  // namespace eagerpipe
