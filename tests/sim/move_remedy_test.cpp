#include <gtest/gtest.h>

#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"
#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

void expect_patched_scenario_passes(std::string_view patch) {
  auto scenario = nlohmann::json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/slow_pair.json", {}));
  scenario.merge_patch(nlohmann::json::parse(patch));
  const bench::Report report = bench::create_report(simulate_scenario(scenario.dump()));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
}

TEST(MoveRemedyTest, StreamsLeaveALastStageNodeWhoseLinkToASinkKeepsTimingOut) {
  expect_patched_scenario_passes(R"({
    "duration_s": 14, "partition_count": 64, "stages": {"costs": {"classification": {"result_bytes": 512}}},
    "nodes": {"classification": {"count": 2, "port_rates_mbit_s": [200]},
              "sink": {"count": 3, "port_rates_mbit_s": [200]}},
    "stream_classes": [{"name": "small", "count": 1500, "total_mbit_s": 3, "max_chunk_bytes": 400000,
                        "flush_interval_ms": 1000}],
    "faults": [{"at_s": 2, "action": "slow_pair", "rate_mbit_s": 0.1,
                "target": {"roles": ["classification", "sink"], "select": "busiest"}}]})");
}

TEST(MoveRemedyTest, BalancingPausesWhileAStageIsOverloaded) {
  expect_patched_scenario_passes(R"({
    "duration_s": 20, "drain_timeout_s": 60, "partition_count": 128, "faults": [],
    "stages": {"costs": {"decode": {"ns_per_byte": 400}}},
    "stream_classes": [{"name": "small", "count": 60, "total_mbit_s": 12, "max_chunk_bytes": 400000,
                        "flush_interval_ms": 1000},
                       {"name": "surge", "count": 20, "total_mbit_s": 110, "max_chunk_bytes": 4000000,
                        "flush_interval_ms": 1000, "tenant": "surge", "active_interval_s": [3, 20]}],
    "pass_criteria": [{"metric": "partition_move_count", "interval_s": [8, 20], "max": 0}]})");
}

using SinkMoveTest = ScriptedClusterTest;

TEST_F(SinkMoveTest, StreamLeavesAFormerPrimaryThatDoesNotCloseItsRoute) {
  add_stream(200, 1000, 50ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(1s);
  SimulatedNode& former_primary = get_holder(kSinkRole, 0);
  ASSERT_EQ(execute_request("drain_node", {{"name", former_primary.get_name()}}).status, ExitCode::kSuccess);
  ASSERT_TRUE(wait_until([&] { return &get_holder(kSinkRole, 0) != &former_primary; }));
  // It does not learn of the new map, and no link to it times out in this time.
  former_primary.set_paused(true);
  simulation_.run_for(600ms);
  EXPECT_GT(get_holder(kSinkRole, 0).send_role_request("status", {}).front()["result_count"], 5);
}

}  // namespace
}  // namespace eagerpipe::sim
