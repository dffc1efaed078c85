// Each hop sends its snapshot straight to the ingress primary. All times are virtual.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

constexpr uint32_t kLargeSnapshotBytes = 2'000'000;

class SnapshotPathTest : public IngressFixture {
 protected:
  /// The stream lasts 30 s. Its stages have snapshots of these sizes, and three nodes each.
  void start_stream(std::initializer_list<uint32_t> snapshot_sizes) {
    schedule_.roles = {{"controller", 2}, {"ingress", 3}};
    schedule_.stages.clear();
    for (const uint32_t size : snapshot_sizes) {
      schedule_.roles.push_back({"stage" + std::to_string(schedule_.stages.size()), 3});
      schedule_.stages.push_back({.snapshot_bytes = size});
    }
    schedule_.roles.push_back({"sink", 3});
    schedule_.shard_log_limit_bytes = 256U << 20;
    add_stream(300, 400'000, 100ms);
    start_cluster();
    cluster_->start_load();
  }

  [[nodiscard]] bool wait_for_next_checkpoint() {
    const nlohmann::json sequence = describe_stream()["checkpoint_count"];
    return poll_until([&] { return describe_stream()["checkpoint_count"] > sequence; }, 20s);
  }

  /// Returns when the hop has taken a snapshot, of which ingress can have only a part.
  [[nodiscard]] bool wait_for_next_snapshot(const std::string& role) {
    const uint64_t byte_count = sum_status_field(role, "snapshot_bytes");
    return poll_until([&] { return sum_status_field(role, "snapshot_bytes") > byte_count; });
  }
};

TEST_F(SnapshotPathTest, LaterStageReceivesNoSnapshot) {
  start_stream({kLargeSnapshotBytes, 100});
  ASSERT_TRUE(wait_for_all_results(60s));
  ASSERT_GT(sum_status_field("ingress", "checkpoint_bytes"), 2 * kLargeSnapshotBytes);
  EXPECT_LT(sum_status_field("stage1", "input_bytes"), kLargeSnapshotBytes / 10);
}

TEST_F(SnapshotPathTest, SmallAndLargePartsAreRestoredInTheOrderOfTheStages) {
  start_stream({100, kLargeSnapshotBytes, 100, 50'000});
  simulation_.run_for(1s);
  ASSERT_TRUE(wait_for_next_checkpoint());
  // The History compares each later result with one that is computed from all earlier input.
  restart_node(get_hop(0));
  EXPECT_TRUE(wait_for_all_results(60s));
}

TEST_F(SnapshotPathTest, HopThatCrashesWithinItsSnapshotLosesNoResult) {
  schedule_.port.rate_mbit_s = 200;
  start_stream({100, kLargeSnapshotBytes});
  simulation_.run_for(1s);
  ASSERT_TRUE(wait_for_next_snapshot("stage1"));
  const nlohmann::json sequence = describe_stream()["checkpoint_count"];
  simulation_.run_for(30ms);
  ASSERT_EQ(describe_stream()["checkpoint_count"], sequence);
  get_hop(1).stop(true);
  EXPECT_TRUE(wait_for_next_checkpoint());
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(SnapshotPathTest, StreamLeavesAHopThatCannotReachIngress) {
  start_stream({100, 100});
  simulation_.run_for(1s);
  SimulatedNode& hop = get_hop(1);
  simulation_.get_fabric().set_blocked(hop.get_name(), get_holder(kIngressRole, 0).get_name(), true);
  ASSERT_TRUE(poll_until([&] { return &get_hop(1) != &hop; }, 10s));
  EXPECT_TRUE(wait_for_next_checkpoint());
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 1);
}

TEST_F(SnapshotPathTest, StreamLeavesAHopWithAVerySlowPathToIngress) {
  start_stream({100, kLargeSnapshotBytes});
  simulation_.run_for(1s);
  simulation_.get_fabric().set_pair_rate(get_hop(1).get_name(), get_holder(kIngressRole, 0).get_name(), 0.5);
  simulation_.run_for(1s);
  EXPECT_TRUE(wait_for_next_checkpoint());
  ASSERT_TRUE(wait_for_all_results(300s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(SnapshotPathTest, DrainOfAHopWithAVerySlowPathToIngressStallsNoStream) {
  start_stream({100, kLargeSnapshotBytes});
  simulation_.run_for(1s);
  simulation_.get_fabric().set_pair_rate(get_hop(1).get_name(), get_holder(kIngressRole, 0).get_name(), 0.5);
  ASSERT_EQ(execute_request("drain_node", {{"name", get_hop(0).get_name()}}).status, ExitCode::kSuccess);
  ASSERT_TRUE(wait_for_all_results(300s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

TEST_F(SnapshotPathTest, StateThatIsSlowOnEveryPathGetsItsCheckpoint) {
  start_stream({100, kLargeSnapshotBytes});
  simulation_.run_for(1s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_role() == "stage1") {
      simulation_.get_fabric().set_pair_rate(node.get_name(), get_holder(kIngressRole, 0).get_name(), 1.5);
    }
  }
  simulation_.run_for(1s);
  EXPECT_TRUE(wait_for_next_checkpoint());
  EXPECT_TRUE(wait_for_all_results(60s));
}

TEST_F(SnapshotPathTest, PrimaryThatAWholeStageCannotReachIsReplaced) {
  start_stream({100, 100});
  simulation_.run_for(1s);
  const std::string primary = get_holder(kIngressRole, 0).get_name();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (node.get_role() == "stage1") {
      simulation_.get_fabric().set_partitioned(node.get_name(), primary, true);
    }
  }
  ASSERT_TRUE(wait_until([&] { return get_holder(kIngressRole, 0).get_name() != primary; }, 20s));
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_LT(to_seconds(history_->get_max_stall()), 10);
}

}  // namespace
}  // namespace eagerpipe::sim
