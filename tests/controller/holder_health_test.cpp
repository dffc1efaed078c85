#include "controller/holder_health.h"

#include <gmock/gmock.h>

#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each node is the primary of 10 partitions, and replicates to every other node without delay.
class HolderHealthTest : public RoleFixture {
 protected:
  void start_role(size_t node_count) {
    start(node_count, 10 * node_count);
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

  void set_load(NodeId node, double level) {
    load.expected.resize(partitions.size(), 1);
    for (size_t id = 0; id < partitions.size(); ++id) {
      const bool is_held = std::ranges::count(partitions[id].holders, ShardId{node, 0}, &Holder::shard) > 0;
      load.expected[id] = is_held ? level : load.expected[id];
    }
  }

  /// Returns the view of the last update.
  RoleView run_for(Duration duration) {
    for (const Duration end_time = now + duration;; now += 50ms) {
      RoleView view = make_view();
      view.observations[1].link_error = link_error;
      view.observations[1].heartbeat_delay = heartbeat_delay;
      health.update(view, partitions, now);
      if (now >= end_time) {
        return view;
      }
    }
  }

  std::vector<NodeId> list_nodes_after(Duration duration, bool NodeObservation::*property) {
    const RoleView view = run_for(duration);
    std::vector<NodeId> ids = view.list_nodes();
    std::erase_if(ids, [&](NodeId node) { return !(view.observations[node].*property); });
    return ids;
  }

  std::vector<NodeId> list_impaired_nodes_after(Duration duration) {
    return list_nodes_after(duration, &NodeObservation::is_impaired);
  }

  std::vector<NodeId> list_avoided_nodes_after(Duration duration) {
    return list_nodes_after(duration, &NodeObservation::is_avoided);
  }

  void pause_node(NodeId node) {
    run_for(0s);
    stop_node(node);
    run_for(1s);
    nodes[node].state = NodeState::kUp;
  }

  HolderHealth health;
  /// These two are of node 1.
  std::string link_error;
  Duration heartbeat_delay{};
  Duration now{};
};

TEST_F(HolderHealthTest, SlowNodeKeepsLessThanItCarriesAndGetsTrialsEverMoreRarely) {
  start_role(3);
  set_load(1, 0.5);
  for (const Duration exclusion : {30s, 60s}) {
    set_link_delay(1, 60ms);
    ASSERT_THAT(list_avoided_nodes_after(5500ms), IsEmpty());
    const RoleView view = run_for(1s);
    EXPECT_DOUBLE_EQ(view.observations[1].max_level, 0.4);
    EXPECT_THAT(view.congested_shards, ElementsAre(ShardId{1, 0}));
    set_link_delay(1, 1ms);
    EXPECT_THAT(list_avoided_nodes_after(exclusion - 1s), ElementsAre(1));
    EXPECT_THAT(list_avoided_nodes_after(1s), IsEmpty());
  }
}

TEST_F(HolderHealthTest, BriefDelayDuringTheReliefOfASlowNodeDoesNotMakeAnotherOneSlow) {
  start_role(8);
  set_link_delay(1, 250ms);
  ASSERT_THAT(list_avoided_nodes_after(3s), ElementsAre(1));
  set_link_delay(1, 1ms);
  set_link_delay(2, 250ms);
  EXPECT_THAT(list_avoided_nodes_after(4s), ElementsAre(1));
  EXPECT_THAT(list_avoided_nodes_after(3s), ElementsAre(1, 2));
}

TEST_F(HolderHealthTest, LateStreamsShowASlowNodeDespiteItsShortQueue) {
  start_role(8);
  set_link_delay(1, 30ms);
  reports[1][0].partition_loads = {{.bytes_per_s = 1'000'000, .lag = PartitionLag::kReplication}};
  EXPECT_THAT(list_avoided_nodes_after(1500ms), ElementsAre(1));
}

TEST_F(HolderHealthTest, IgnoresSlowWritesForATenthOfTheTime) {
  start_role(8);
  for (int episode = 0; episode < 10; ++episode) {
    reports[1][0].write_delay = 80ms;
    ASSERT_THAT(list_avoided_nodes_after(5s), IsEmpty());
    reports[1][0].write_delay = 1ms;
    run_for(45s);
  }
}

TEST_F(HolderHealthTest, IgnoresABriefDelayAndAShardThatCarriesMoreThanItsShare) {
  start_role(8);
  set_link_delay(1, 500ms);
  run_for(800ms);
  set_link_delay(1, 1ms);
  set_link_delay(2, 60ms);
  set_load(2, 1.5);
  EXPECT_THAT(list_avoided_nodes_after(10s), IsEmpty());
}

TEST_F(HolderHealthTest, ImpairsANodeWithLongWritesAlthoughItCarriesMoreThanItsShare) {
  start_role(8);
  reports[2][0].write_delay = 850ms;
  set_load(2, 1.5);
  EXPECT_THAT(list_impaired_nodes_after(2s), ElementsAre(2));
}

TEST_F(HolderHealthTest, AvoidsAtMostHalfOfTheNodes) {
  start_role(10);
  for (NodeId node = 0; node < 6; ++node) {
    reports[node][0].write_delay = 100ms;
  }
  EXPECT_EQ(list_avoided_nodes_after(28s).size(), 5);
}

TEST_F(HolderHealthTest, NodeThatHasHandedItsPartitionsOverIsAvoidedForHalfAMinute) {
  start_role(12);
  const PartitionInfo& partition = partitions[0];
  LogReport& report = reports[partition.holders[1].shard.node][0];
  report.leadership_changes = {{0, partition.epoch + 1, partition.holders[0].shard, true}};
  run_for(1s);
  report.leadership_changes.clear();
  EXPECT_THAT(list_avoided_nodes_after(29s), ElementsAre(partition.holders[0].shard.node));
  EXPECT_THAT(list_avoided_nodes_after(2s), IsEmpty());
}

TEST_F(HolderHealthTest, NodeThatHasHandedOverMoreThanItsShareIsNotAvoided) {
  start_role(12);
  const PartitionInfo& partition = partitions[0];
  set_load(partition.holders[0].shard.node, 2);
  // A dominant partition would be another reason not to avoid the node.
  load.expected[0] = 0.01;
  reports[partition.holders[1].shard.node][0].leadership_changes = {
      {0, partition.epoch + 1, partition.holders[0].shard, true}};
  EXPECT_THAT(list_avoided_nodes_after(1s), IsEmpty());
}

TEST_F(HolderHealthTest, NodeIsAvoidedFromItsSecondRestartOn) {
  start_role(6);
  const auto crash_and_restart = [this] {
    run_for(0s);
    stop_node(0);
    run_for(1s);
    restart_node(0);
  };
  crash_and_restart();
  EXPECT_THAT(list_avoided_nodes_after(1s), IsEmpty());
  crash_and_restart();
  EXPECT_THAT(list_avoided_nodes_after(19s), ElementsAre(0));
  EXPECT_THAT(list_avoided_nodes_after(2s), IsEmpty());
}

TEST_F(HolderHealthTest, NewLeaderAvoidsANodeThatHoldsNothing) {
  start_role(5);
  const NodeId node = add_node();
  EXPECT_THAT(list_avoided_nodes_after(9s), ElementsAre(node));
  EXPECT_THAT(list_avoided_nodes_after(2s), IsEmpty());
}

TEST_F(HolderHealthTest, NodeThatWasSilentIsAvoidedOnlyWhileItsRoleCanDoWithoutIt) {
  start_role(3);
  pause_node(0);
  ASSERT_THAT(list_avoided_nodes_after(1s), ElementsAre(0));
  nodes[2].state = NodeState::kDraining;
  EXPECT_THAT(list_avoided_nodes_after(0s), IsEmpty());
  nodes[2].state = NodeState::kUp;
  reports[1][0].overload = Overload::kDownstream;
  EXPECT_THAT(list_avoided_nodes_after(1s), ElementsAre(0));
  reports[1][0].overload = Overload::kIngress;
  EXPECT_THAT(list_avoided_nodes_after(200ms), IsEmpty());
}

TEST_F(HolderHealthTest, NodeThatWasSlowReturnsWhenMostOthersLimitTheirInput) {
  start_role(6);
  reports[0][0].write_delay = 100ms;
  run_for(7s);
  reports[0][0].write_delay = 0s;
  reports[1][0].overload = Overload::kIngress;
  ASSERT_THAT(list_avoided_nodes_after(5s), ElementsAre(0));
  reports[2][0].overload = reports[3][0].overload = Overload::kIngress;
  EXPECT_THAT(list_avoided_nodes_after(0s), IsEmpty());
}

TEST_F(HolderHealthTest, SlowNodeIsAvoidedInPlaceOfOneThatWasSilent) {
  start_role(3);
  pause_node(0);
  reports[1][0].write_delay = 250ms;
  EXPECT_THAT(list_avoided_nodes_after(3s), ElementsAre(1));
}

TEST_F(HolderHealthTest, ImpairmentDoesNotClaimThatARecoveredDiskFails) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  run_for(1s);
  reports[0][0].disk_error.clear();
  ASSERT_THAT(list_impaired_nodes_after(5s), ElementsAre(0));
  EXPECT_EQ(health.describe_impairment(0), "its disk had an error: no space");
}

TEST_F(HolderHealthTest, DrainDoesNotReturnANodeWhoseDiskFails) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  ASSERT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  nodes[2].state = NodeState::kDraining;
  EXPECT_THAT(list_impaired_nodes_after(500s), ElementsAre(0));
}

TEST_F(HolderHealthTest, BlamesNoNodeWhenEachIsAnOutlierInTurn) {
  start_role(3);
  for (int turn = 0; turn < 30; ++turn) {
    set_link_delay(turn % 3, 60ms);
    ASSERT_THAT(list_avoided_nodes_after(1s), IsEmpty());
    set_link_delay(turn % 3, 0s);
  }
}

TEST_F(HolderHealthTest, BlamesNoNodeOrPairForADelayOfTheWholeRole) {
  start_role(6);
  for (NodeId node = 0; node < 6; ++node) {
    set_link_delay(node, 2s + int{node} * 200ms);
  }
  const RoleView view = run_for(10s);
  EXPECT_TRUE(view.is_overloaded);
  EXPECT_THAT(view.stalled_pairs, IsEmpty());
  EXPECT_THAT(list_avoided_nodes_after(0s), IsEmpty());
  EXPECT_THAT(list_impaired_nodes_after(0s), IsEmpty());
}

TEST_F(HolderHealthTest, BlamesNoNodeWhileTheDelayOfTheOthersFluctuates) {
  start_role(6);
  for (int round = 0; round < 10; ++round) {
    for (const auto& [delay, duration] : {std::pair(300ms, 200ms), std::pair(10ms, 1500ms)}) {
      for (NodeId node = 0; node < 6; ++node) {
        reports[node][0].write_delay = node == 1 ? 400ms : delay;
      }
      ASSERT_THAT(list_avoided_nodes_after(duration), IsEmpty());
    }
  }
}

TEST_F(HolderHealthTest, BlamesTheCutOffNodeAndNotThoseItReports) {
  start_role(3);
  set_link_delay(1, 2s);
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(1));
  EXPECT_THAT(list_impaired_nodes_after(5s), ElementsAre(1));
}

TEST_F(HolderHealthTest, DoesNotImpairANodeWhoseHeartbeatsAreAsLateAsItsReplication) {
  start_role(3);
  set_link_delay(1, 2s);
  heartbeat_delay = 2s;
  EXPECT_THAT(list_impaired_nodes_after(0s), IsEmpty());
}

TEST_F(HolderHealthTest, ImpairsANodeOnlyOnceItIsConfirmed) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  unconfirmed_nodes = {0};
  EXPECT_THAT(list_impaired_nodes_after(1s), IsEmpty());
  unconfirmed_nodes.clear();
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
}

TEST_F(HolderHealthTest, OverloadedRoleImpairsANodeOnlyForALongerDelay) {
  start_role(6);
  for (NodeId node = 0; node < 6; ++node) {
    set_link_delay(node, 150ms);
  }
  ASSERT_TRUE(run_for(5s).is_overloaded);
  set_link_delay(1, 2s);
  EXPECT_THAT(list_impaired_nodes_after(0s), IsEmpty());
  set_link_delay(1, 16s);
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(1));
}

TEST_F(HolderHealthTest, BlamesTwoSlowNodesOfFourAndNotTheirPeers) {
  start_role(4);
  set_link_delay(1, 2s);
  set_link_delay(2, 2s);
  EXPECT_THAT(list_impaired_nodes_after(100ms), ElementsAre(1, 2));
}

TEST_F(HolderHealthTest, SeparatesAStalledPairUntilItsNextTrial) {
  start_role(4);
  set_link_delay(1, 300ms, 2);
  ASSERT_THAT(run_for(60s).stalled_pairs, IsEmpty());
  set_link_delay(1, 4s, 2);
  EXPECT_THAT(run_for(0s).stalled_pairs, ElementsAre(NodePair(1, 2)));
  EXPECT_THAT(list_impaired_nodes_after(0s), IsEmpty());
  set_link_delay(1, 0s, 2);
  EXPECT_THAT(run_for(9s).stalled_pairs, ElementsAre(NodePair(1, 2)));
  EXPECT_THAT(run_for(2s).stalled_pairs, IsEmpty());
}

TEST_F(HolderHealthTest, ImpairsOneOfThreeNodesAtMostAndLongerWhenTheFaultRecurs) {
  start_role(3);
  for (const Duration exclusion : {10s, 20s}) {
    reports[0][0].disk_error = link_error = "a fault";
    EXPECT_THAT(list_impaired_nodes_after(1s), ElementsAre(0));
    reports[0][0].disk_error = link_error = "";
    EXPECT_THAT(list_impaired_nodes_after(exclusion - 2s), ElementsAre(0));
    EXPECT_THAT(list_impaired_nodes_after(2s), IsEmpty());
  }
}

TEST_F(HolderHealthTest, SecondFailureEndsAnImpairment) {
  start_role(3);
  link_error = "a fault";
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(1));
  stop_node(0);
  EXPECT_THAT(list_impaired_nodes_after(0s), IsEmpty());
}

TEST_F(HolderHealthTest, ForgetsARemovedNode) {
  start_role(3);
  reports[0][0].disk_error = "no space";
  EXPECT_THAT(list_impaired_nodes_after(0s), ElementsAre(0));
  nodes[0].state = NodeState::kRemoved;
  run_for(0s);
  EXPECT_EQ(health.describe_impairment(0), "");
}

}  // namespace
}  // namespace eagerpipe
