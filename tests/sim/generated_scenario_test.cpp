#include <set>

#include <gmock/gmock.h>

#include "bench/scenario/scenario_scaling.h"
#include "sim/scenario/scenario_cluster.h"
#include "sim/scenario/scenario_judge.h"
#include "sim/scenario/simulated_scenario.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

using nlohmann::json;

bench::Report simulate_document(const json& document) {
  return bench::create_report(simulate_scenario(document.dump(), {}, spdlog::level::off));
}

/// A light load on one node per stage, so that no stream can avoid a fault.
json create_single_path_scenario() {
  json document =
      json::parse(bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/slow_pair.json", {}));
  for (const char* role : {"reassembly", "decode", "feature_extraction", "classification"}) {
    document["nodes"][role]["count"] = 1;
  }
  document["faults"] = json::array();
  document["duration_s"] = 3;
  return document;
}

double measure_metric(const json& document, const char* name) {
  return simulate_document(document)["metrics"][name];
}

TEST(ScenarioGeneratorTest, SeedDeterminesAValidScenarioAndSeedsCoverTheRanges) {
  std::set<size_t> node_counts;
  std::set<size_t> shard_counts;
  std::set<std::string_view> actions;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    const GeneratedScenario generated = generate_scenario(seed);
    ASSERT_EQ(generated.scenario, generate_scenario(seed).scenario);
    EXPECT_EQ(generated.scenario["stream_classes"], generated.reference["stream_classes"]);
    EXPECT_THAT(bench::parse_scenario(generated.reference.dump()).faults, testing::IsEmpty());
    const bench::Scenario scenario = bench::parse_scenario(generated.scenario.dump());
    check_simulated_scenario(scenario);
    for (const auto& [name, role] : scenario.cluster.roles) {
      node_counts.insert(role.node_count);
      shard_counts.insert(role.shard_count);
    }
    for (const bench::Fault& fault : scenario.faults) {
      actions.insert(bench::get_action_name(fault.action));
    }
  }
  EXPECT_THAT(std::ranges::minmax(node_counts), testing::FieldsAre(2, 40));
  EXPECT_THAT(std::ranges::minmax(shard_counts), testing::FieldsAre(1, 8));
  EXPECT_THAT(actions, testing::ElementsAre("crash_node", "kill_node", "pause_node", "set_port_rate", "slow_cpu",
                                            "slow_disk", "slow_pair"));
}

TEST(GeneratedScenarioTest, SampleDeliversEveryResultOnceWithinItsBufferLimits) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const bench::Report report = simulate_document(generate_scenario(seed).scenario);
    EXPECT_TRUE(has_kept_promises(report)) << "seed " << seed << ": " << report["criteria"];
    const bench::Report& metrics = report["metrics"];
    EXPECT_LE(metrics["max_stall_s"].get<double>(), 10) << "seed " << seed;
    for (const char* name : {"lost_chunk_count", "duplicate_result_count", "order_violation_count",
                             "incorrect_result_count", "unanswered_chunk_count", "buffer_limit_violation_count"}) {
      EXPECT_EQ(metrics[name], 0) << name << " of seed " << seed;
    }
  }
}

// An ingress node and one of two decoders pause, while the feature_extraction ports are 84% busy. Most runs miss.
TEST(KnownIssue, FailureBesideNearlyFullStagePortsKeepsTheStallLimit) {
  const double stall_s = measure_metric(generate_scenario(9'400'031).scenario, "max_stall_s");
  expect_timing_dependent_failure([&] { EXPECT_LE(stall_s, 10); });
}

// Two of four ingress nodes get 1 to 2% of their port rate.
TEST(KnownIssue, TwoHoldersWithVerySlowPortsKeepTheStallLimit) {
  const double stall_s = measure_metric(generate_scenario(41'000'203).scenario, "max_stall_s");
  expect_timing_dependent_failure([&] { EXPECT_LE(stall_s, 10); });
}

TEST(ScenarioJudgeTest, TellsHighLatencyFromABrokenPromise) {
  GeneratedScenario generated;
  generated.scenario = generated.reference = create_single_path_scenario();
  add_latency_criteria(generated);
  const auto judge_faults = [&](const char* faults) {
    generated.scenario["faults"] = json::parse(faults);
    const bench::Report report = simulate_document(generated.scenario);
    return std::pair(has_kept_promises(report), has_met_latency_limits(report));
  };
  EXPECT_EQ(judge_faults("[]"), std::pair(true, true));
  EXPECT_EQ(judge_faults(R"([{"at_s": 0, "action": "slow_disk", "delay_ms": 50,
                              "target": {"roles": ["sink"], "nodes_per_role": 4}}])"),
            std::pair(true, false));
  EXPECT_EQ(judge_faults(R"([{"at_s": 2, "action": "pause_node", "duration_s": 11, "target": {"roles": ["decode"]}}])"),
            std::pair(false, false));
}

TEST(ScenarioJudgeTest, ThroughputMayLackSamplesOnlyIfEveryStreamWasAffected) {
  auto report = bench::Report::parse(R"({"invalid_reasons": [], "failure_reasons": [],
      "faults": [{"spared_stream_count": 5}, {"spared_stream_count": 0}],
      "criteria": [{"metric": "min_spared_throughput_ratio", "passed": false, "has_samples": false}]})");
  EXPECT_TRUE(has_kept_promises(report));
  report["faults"][1]["spared_stream_count"] = 1;
  EXPECT_FALSE(has_kept_promises(report));
}

TEST(SimulatedFaultTest, SlowPairLimitsTheRateBetweenItsNodes) {
  json document = create_single_path_scenario();
  document["faults"] = json::parse(R"([{"at_s": 0, "duration_s": 3, "action": "slow_pair", "rate_mbit_s": 10,
                                        "target": {"roles": ["reassembly", "decode"]}}])");
  document["stream_classes"].erase(1);
  EXPECT_THAT(measure_metric(document, "delivered_mbit_s"), testing::AllOf(testing::Gt(3), testing::Lt(10.5)));
}

TEST(SimulatedFaultTest, SlowCpuDelaysEveryRole) {
  const double healthy_ms = measure_metric(create_single_path_scenario(), "p50_latency_ms");
  for (const char* role : {"ingress", "decode", "sink"}) {
    json document = create_single_path_scenario();
    document["faults"].push_back(
        {{"at_s", 0},
         {"action", "slow_cpu"},
         {"cost_factor", 30},
         {"target", {{"roles", {role}}, {"nodes_per_role", document["nodes"][role]["count"]}}}});
    EXPECT_GT(measure_metric(document, "p50_latency_ms"), 1.2 * healthy_ms) << role;
  }
}

TEST(ScenarioScalingTest, ScalesEveryPortOfANode) {
  json document = create_single_path_scenario();
  document["nodes"]["ingress"]["port_rates_mbit_s"] = {100, 40};
  bench::scale_scenario_bytes(document, 0.5);
  EXPECT_EQ(document["nodes"]["ingress"]["port_rates_mbit_s"], json({50, 20}));
}

TEST(ScenarioScalingTest, FewerBytesKeepThePortUtilization) {
  json document = create_single_path_scenario();
  // How a light link divides its bytes between two ports varies by more than the tolerance.
  for (json& role : document["nodes"]) {
    role["port_rates_mbit_s"] = {100};
  }
  // The replay of a moved partition would add to the stages' ports.
  const auto measure_metrics = [&] {
    return bench::create_report(
        simulate_scenario(document.dump(), {"routing.node_policy=static_hash"}, spdlog::level::off))["metrics"];
  };
  const bench::Report original = measure_metrics();
  bench::scale_scenario_bytes(document, 0.5);
  const bench::Report scaled = measure_metrics();
  EXPECT_NEAR(scaled["delivered_mbit_s"], original["delivered_mbit_s"].get<double>() / 2, 1);
  // Headers and control messages keep their size.
  EXPECT_NEAR(scaled["max_port_utilization"], original["max_port_utilization"], 0.05);
}

}  // namespace
}  // namespace eagerpipe::sim
