#include "controller/impairment_tracker.h"

#include <gmock/gmock.h>

#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;

class ImpairmentTest : public RoleFixture {
 protected:
  void SetUp() override { start(3, 1); }

  void report_follower_fault(NodeId reporter, NodeId node, FollowerFault::Cause cause = {}) {
    reports[reporter][0].follower_faults.push_back({{node, 0}, nodes[node].incarnation, cause});
  }

  std::vector<NodeId> list_impaired_nodes(Duration now) {
    RoleView view = make_view();
    for (NodeObservation& observation : view.observations) {
      observation.probe_errors = probe_errors;
    }
    tracker.update(view, now);
    for (const auto& [node, request] : tracker.take_due_probes(view)) {
      last_request = request;
    }
    std::vector<NodeId> impaired;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (view.observations[node].is_impaired) {
        impaired.push_back(node);
      }
    }
    return impaired;
  }

  ImpairmentTracker tracker;
  /// The answers to each probe.
  std::vector<std::string> probe_errors = {""};
  ProbeRequest last_request;
};

TEST_F(ImpairmentTest, NodeWithARoleErrorReplicatesUntilAPrimaryReportsIt) {
  const auto still_replicates = [this](Duration now) {
    RoleView view = make_view();
    tracker.update(view, now);
    EXPECT_TRUE(view.observations[1].is_impaired);
    return view.observations[1].still_replicates;
  };
  reports[1][0].role_error = "it cannot reach a sink";
  EXPECT_TRUE(still_replicates(0s));
  EXPECT_TRUE(still_replicates(1s));
  report_follower_fault(0, 1);
  EXPECT_FALSE(still_replicates(2s));
  reports[0][0] = {};
  EXPECT_FALSE(still_replicates(3s));
}

class LargeRoleImpairmentTest : public ImpairmentTest {
 protected:
  void SetUp() override { start(12, 1); }
};

TEST_F(LargeRoleImpairmentTest, RemovesOneSlowNodeAtMost) {
  report_follower_fault(0, 1, FollowerFault::Cause::kSlow);
  report_follower_fault(0, 2, FollowerFault::Cause::kSlow);
  for (Duration now = 0s; now < 3s; now += 500ms) {
    list_impaired_nodes(now);
  }
  EXPECT_THAT(list_impaired_nodes(3s), ElementsAre(1));
  report_follower_fault(0, 3, FollowerFault::Cause::kUnreachable);
  list_impaired_nodes(4s);
  EXPECT_THAT(list_impaired_nodes(5s), ElementsAre(1, 3));
}

/// Each node has proven 100 MB/s, and then reports the given loads for 3 s.
class SlowNodeTest : public ImpairmentTest {
 protected:
  static constexpr ResourceLoad kHealthy{30'000'000, 100'000'000, false};
  static constexpr ResourceLoad kSlow{5'000'000, 5'000'000, true};

  std::vector<NodeId> report_loads(ResourceLoad LogReport::*resource, const std::vector<ResourceLoad>& loads) {
    for (const Duration end_time = now + 3s; now < end_time; now += 200ms) {
      for (size_t node = 0; node < loads.size(); ++node) {
        reports[node][0].*resource = now == 0s ? kHealthy : loads[node];
      }
      list_impaired_nodes(now);
    }
    return list_impaired_nodes(now);
  }

  Duration now{};
};

TEST_F(SlowNodeTest, RemovesNodeWithBacklogAtFractionOfItsPeersRate) {
  EXPECT_THAT(report_loads(&LogReport::disk_load, {kHealthy, kSlow, kHealthy}), ElementsAre(1));
}

TEST_F(SlowNodeTest, ProbeRequiresShareOfLoadAndAtFirstTwiceTheSlowRate) {
  constexpr ResourceLoad kLight{3'000'000, 100'000'000, false};
  probe_errors = {"its disk is slow"};
  const auto get_required_rate = [this](const ResourceLoad& peer_load, Duration time) {
    while (now < time) {
      report_loads(&LogReport::disk_load, {peer_load, kSlow, peer_load});
    }
    return last_request.disk_bytes_per_s;
  };
  EXPECT_EQ(get_required_rate(kHealthy, 20s), 20'000'000);
  EXPECT_EQ(get_required_rate(kLight, 30s), 10'000'000);
  EXPECT_EQ(get_required_rate({3'000'000, 100'000'000, true}, 40s), 2'000'000);
  EXPECT_EQ(get_required_rate(kLight, 620s), 2'000'000);
}

TEST_F(SlowNodeTest, KeepsNodeWithBacklogAtFullRateAndSlowNodeWithoutBacklog) {
  EXPECT_THAT(report_loads(&LogReport::port_load, {{90'000'000, 10'000'000, true}, {1000, 1000, false}, kHealthy}),
              ElementsAre());
}

TEST_F(SlowNodeTest, RemovesLessSlowNodeOnlyIfItAloneHasALastingBacklogAndItsLoadFits) {
  constexpr ResourceLoad kStraggler{40'000'000, 100'000'000, true};
  constexpr ResourceLoad kBusy{50'000'000, 100'000'000, false};
  constexpr ResourceLoad kFull{80'000'000, 100'000'000, false};
  const auto report_for_6_s = [this](const std::vector<ResourceLoad>& loads) {
    EXPECT_THAT(report_loads(&LogReport::port_load, loads), ElementsAre());
    return report_loads(&LogReport::port_load, loads);
  };
  EXPECT_THAT(report_for_6_s({kStraggler, kHealthy, kHealthy}), ElementsAre());
  EXPECT_THAT(report_for_6_s({kStraggler, kFull, kFull}), ElementsAre());
  EXPECT_THAT(report_for_6_s({kStraggler, kFull, {80'000'000, 250'000'000, false}}), ElementsAre());
  EXPECT_THAT(report_for_6_s({kBusy, kBusy, kBusy}), ElementsAre());
  EXPECT_THAT(report_for_6_s({kStraggler, kStraggler, kBusy}), ElementsAre());
  EXPECT_THAT(report_for_6_s({kBusy, kBusy, kBusy}), ElementsAre());
  EXPECT_THAT(report_for_6_s({kStraggler, kBusy, kBusy}), ElementsAre(0));
}

TEST_F(SlowNodeTest, KeepsAllNodesWhenMostAreSlow) {
  EXPECT_THAT(report_loads(&LogReport::disk_load, {kSlow, kSlow, kHealthy}), ElementsAre());
}

TEST_F(SlowNodeTest, RemovesSoleFollowerOfPrimaryWhoseOtherFramesAreFast) {
  reports[0][0].sole_follower = 2;
  EXPECT_THAT(report_loads(&LogReport::port_load, {{10'000'000, 90'000'000, true}, kHealthy, {5'000'000, 0, false}}),
              ElementsAre(2));
}

TEST_F(SlowNodeTest, CorrectsWrongEndOfSlowLinkOnce) {
  reports[0][0].sole_follower = 1;
  reports[1][0].sole_follower = 2;
  EXPECT_THAT(report_loads(&LogReport::port_load, {kSlow, {}, kHealthy}), ElementsAre(0));
  EXPECT_THAT(report_loads(&LogReport::port_load, {{}, kSlow, {}}), ElementsAre(1));
  EXPECT_THAT(report_loads(&LogReport::port_load, {{}, {}, kSlow}), ElementsAre(1));
}

TEST_F(ImpairmentTest, BlamesTheCutOffNodeAndNotThoseItReports) {
  report_follower_fault(1, 0);
  report_follower_fault(1, 2);
  EXPECT_THAT(list_impaired_nodes(0s), ElementsAre());
  report_follower_fault(0, 1);
  report_follower_fault(2, 1);
  EXPECT_THAT(list_impaired_nodes(1s), ElementsAre(1));
  EXPECT_THAT(list_impaired_nodes(5s), ElementsAre(1));
}

TEST_F(ImpairmentTest, ExcludesOneOfThreeNodesAtMostAndLongerWhenTheFaultRecurs) {
  reports[0][0].role_error = reports[1][0].disk_error = "a fault";
  EXPECT_THAT(list_impaired_nodes(0s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes(10s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes(11s), ElementsAre(0));
  reports[0][0] = reports[1][0] = {};
  EXPECT_THAT(list_impaired_nodes(30s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes(31s), ElementsAre(0));
  EXPECT_THAT(list_impaired_nodes(32s), ElementsAre());
}

TEST_F(ImpairmentTest, KeepsNodeThatFailsItsProbesUntilAnotherNodeStops) {
  reports[0][0].disk_error = "no space";
  probe_errors.clear();
  for (Duration now = 0s; now < 1000s; now += 1s) {
    ASSERT_THAT(list_impaired_nodes(now), ElementsAre(0));
    probe_errors.assign(now < 500s ? 0 : 1, "its disk is slow");
  }
  EXPECT_EQ(tracker.find_impairment(0)->reason, "a probe shows that its disk is slow");
  stop_node(0);
  list_impaired_nodes(1000s);
  nodes[0].state = NodeState::kUp;
  nodes[1].state = NodeState::kDraining;
  EXPECT_THAT(list_impaired_nodes(1001s), ElementsAre(0));
  stop_node(1);
  EXPECT_THAT(list_impaired_nodes(1002s), ElementsAre());
}

TEST_F(ImpairmentTest, SecondFailureEndsAnImpairmentBeforeItsFirstProbe) {
  reports[0][0].role_error = "a fault";
  EXPECT_THAT(list_impaired_nodes(0s), ElementsAre(0));
  stop_node(1);
  EXPECT_THAT(list_impaired_nodes(1s), ElementsAre());
}

TEST_F(ImpairmentTest, ForgetsARemovedNode) {
  reports[0][0].disk_error = "no space";
  EXPECT_THAT(list_impaired_nodes(0s), ElementsAre(0));
  nodes[0].state = NodeState::kRemoved;
  list_impaired_nodes(1s);
  EXPECT_EQ(tracker.find_impairment(0), nullptr);
}

TEST_F(ImpairmentTest, BlamesThePeerThatFailsTheProbeOnceAnotherNodeReportsIt) {
  report_follower_fault(1, 0);
  probe_errors = {"it cannot reach node-1"};
  list_impaired_nodes(0s);
  EXPECT_THAT(list_impaired_nodes(1s), ElementsAre(0));
  report_follower_fault(0, 1);
  report_follower_fault(2, 1);
  for (Duration now = 1s; now < 12s; now += 200ms) {
    list_impaired_nodes(now);
  }
  EXPECT_THAT(list_impaired_nodes(12s), ElementsAre(1));
}

}  // namespace
}  // namespace eagerpipe
