#include <gtest/gtest.h>

#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

/// The first 20 s of a scenario in bench/scenarios/lasting.
nlohmann::json read_scenario(const std::string& name) {
  auto scenario = nlohmann::json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/lasting/" + name + ".json", {}));
  scenario["duration_s"] = 20;
  return scenario;
}

bench::Report expect_criteria_hold(const nlohmann::json& scenario) {
  bench::Report report = bench::create_report(simulate_scenario(scenario.dump()));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
  return report;
}

class LastingStageFaultTest : public testing::TestWithParam<const char*> {};

TEST_P(LastingStageFaultTest, StreamsLeaveTheNodeAndFewReturn) {
  nlohmann::json scenario = read_scenario(GetParam());
  scenario["pass_criteria"].push_back({{"metric", "p90_latency_ms"}, {"max", 200}, {"interval_s", {10, 20}}});
  expect_criteria_hold(scenario);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, LastingStageFaultTest,
                         testing::Values("slow_stage", "slow_stage_ports", "flapping_stage"));

TEST(LastingHolderFaultTest, FlappingNodesGetNoPartitionsFromANewLeader) {
  nlohmann::json scenario = read_scenario("flapping_holders");
  // The leader crashes at 20 s, and the next outage ends at 28 s.
  scenario["duration_s"] = 30;
  expect_criteria_hold(scenario);
}

TEST(SlowPortsTest, StreamLeavesASlowNodeInEveryStageBeforeItsNextResult) {
  nlohmann::json scenario = read_scenario("slow_ports_every_role");
  scenario["duration_s"] = 12;
  scenario["faults"][0]["rate_factor"] = 0.02;
  scenario["pass_criteria"].push_back({{"metric", "max_stall_s"}, {"max", 7}});
  expect_criteria_hold(scenario);
}

// Short streams open throughout the slow start, so the node gets its whole share of them with any seed.
TEST(SlowPortsTest, SlowStartGivesANodeNoMoreThanItsPortsCarry) {
  nlohmann::json scenario = read_scenario("slow_ports_every_role");
  scenario.merge_patch(nlohmann::json::parse(R"({
    "duration_s": 30,
    "stream_classes": [{"name": "brief", "count": 200, "total_mbit_s": 60, "mean_lifetime_s": 3,
                        "max_chunk_bytes": 400000, "flush_interval_ms": 500}]})"));
  scenario["faults"][0]["rate_factor"] = 0.02;
  scenario["faults"][0]["target"]["roles"] = {"decode"};
  scenario["pass_criteria"].push_back({{"metric", "p99_latency_ms"}, {"max", 100}, {"interval_s", {12, 30}}});
  expect_criteria_hold(scenario);
}

TEST(SlowPortsTest, NoStreamStallsAgainWithASlowNodeInEveryStage) {
  nlohmann::json scenario = read_scenario("slow_ports_every_role");
  scenario.merge_patch({{"seed", 3}, {"duration_s", 26}});
  scenario["faults"][0]["rate_factor"] = 0.02;
  scenario["pass_criteria"].push_back({{"metric", "max_stall_s"}, {"max", 1}, {"interval_s", {12, 26}}});
  expect_criteria_hold(scenario);
}

TEST(SlowPortsTest, NoticesOfAnIdleProducerMoveNoStreamToTheSlowOneOfTwoNodes) {
  nlohmann::json scenario = read_scenario("slow_ports_every_role");
  for (const auto& stage : scenario["stages"]["costs"].items()) {
    scenario["nodes"][stage.key()]["count"] = 2;
  }
  auto& criteria = scenario["pass_criteria"].get_ref<nlohmann::json::array_t&>();
  criteria.push_back({{"metric", "max_stall_s"}, {"max", 3.5}, {"interval_s", {12, 20}}});
  // If the slow nodes' queues count as an overload, there are hundreds.
  criteria.push_back({{"metric", "busy_reply_count"}, {"max", 100}});
  // About one stream in 50 avoids all six slow nodes, so there may be none, which would fail this criterion.
  const std::string ratio_metric = "min_unaffected_throughput_ratio";
  std::erase_if(criteria, [&](const nlohmann::json& criterion) { return criterion["metric"] == ratio_metric; });
  int ratio_count = 0;
  for (const int seed : {2, 3, 4}) {
    scenario["seed"] = seed;
    const bench::Report report = expect_criteria_hold(scenario);
    if (report["faults"][0].at("unaffected_stream_count") > 0) {
      EXPECT_GE(report["metrics"][ratio_metric].get<double>(), 0.8) << "seed " << seed;
      ++ratio_count;
    }
  }
  EXPECT_GT(ratio_count, 0);
}

TEST(StageFaultAdmissionTest, QueueAtOneOfTwoNodesCausesNoBusyReply) {
  nlohmann::json scenario = read_scenario("slow_stage");
  scenario.merge_patch(nlohmann::json::parse(R"({
    "duration_s": 9, "nodes": {"decode": {"count": 2}},
    "stream_classes": [{"name": "small", "count": 200, "total_mbit_s": 80, "max_chunk_bytes": 400000,
                        "flush_interval_ms": 500}]})"));
  scenario["pass_criteria"].push_back({{"metric", "busy_reply_count"}, {"max", 0}});
  expect_criteria_hold(scenario);
}

TEST(StageFaultAdmissionTest, StreamsOpenWhileOneOfTwoNodesIsDown) {
  nlohmann::json scenario = read_scenario("lost_stage");
  scenario["pass_criteria"].push_back({{"metric", "busy_reply_count"}, {"max", 0}, {"interval_s", {15, 20}}});
  expect_criteria_hold(scenario);
}

TEST(StageFaultAdmissionTest, ReplayAfterSigkillIsNoOverloadOfSurvivor) {
  nlohmann::json scenario = read_scenario("lost_stage");
  scenario.merge_patch(
      nlohmann::json::parse(R"({"duration_s": 12, "stages": {"costs": {"decode": {"ns_per_byte": 51}}}})"));
  scenario["faults"][0]["action"] = "kill_node";
  scenario["pass_criteria"].push_back({{"metric", "busy_reply_count"}, {"group", "small"}, {"max", 0}});
  for (const int seed : {625, 633, 638}) {
    scenario["seed"] = seed;
    expect_criteria_hold(scenario);
  }
}

// Virtual time has no I/O cost, so the stage's cost stands for both.
TEST(StageFaultAdmissionTest, BacklogsYieldAtSurvivorThatIs92PercentBusy) {
  nlohmann::json scenario = read_scenario("lost_stage");
  scenario.merge_patch(
      nlohmann::json::parse(R"({"duration_s": 25, "stages": {"costs": {"decode": {"ns_per_byte": 51}}}})"));
  scenario["pass_criteria"].push_back({{"metric", "max_stall_s"}, {"max", 6}});
  scenario["pass_criteria"].push_back(
      {{"metric", "min_unaffected_throughput_ratio"}, {"group", "elephant"}, {"min", 0.95}});
  expect_criteria_hold(scenario);
}

}  // namespace
}  // namespace eagerpipe::sim
