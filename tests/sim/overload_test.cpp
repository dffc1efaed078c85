// A surge gets busy replies, whichever resource it exceeds, and starves no stream.
#include <gtest/gtest.h>

#include "bench/check/report.h"
#include "bench/check/run_analysis.h"
#include "sim/scenario/simulated_scenario.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

using nlohmann::json;

/// A second tenant adds 160 Mb/s for 24 s to the 12 Mb/s of the first. `patch` limits a resource.
json create_surge_scenario(std::string_view patch) {
  json scenario =
      json::parse(bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/crash_node.json", {}));
  for (json& role : scenario["nodes"]) {
    role["port_rates_mbit_s"] = {500};
  }
  scenario.merge_patch(json::parse(R"({
    "duration_s": 32, "drain_timeout_s": 60, "partition_count": 256, "faults": [],
    "nodes": {"ingress": {"count": 3, "log_limit_bytes": 1073741824}},
    "stream_classes": [
      {"name": "steady", "tenant": "steady", "count": 48, "total_mbit_s": 12, "max_chunk_bytes": 100000,
       "flush_interval_ms": 1000},
      {"name": "surge", "tenant": "surge", "count": 24, "total_mbit_s": 160, "max_chunk_bytes": 100000,
       "flush_interval_ms": 1000, "active_interval_s": [7, 31]}]})"));
  scenario.merge_patch(json::parse(patch));
  return scenario;
}

bench::Report measure_groups(const json& scenario) {
  return bench::create_report(simulate_scenario(scenario.dump()))["metrics"]["groups"];
}

TEST(OverloadTest, SurgeBeyondStagePortsIsRefusedAndDelaysNoOtherTenant) {
  const bench::Report groups =
      measure_groups(create_surge_scenario(R"({"nodes": {"feature_extraction": {"port_rates_mbit_s": [30]}}})"));
  EXPECT_GT(groups["surge"]["busy_reply_count"], 0);
  EXPECT_EQ(groups["steady"]["busy_reply_count"], 0);
  EXPECT_LT(groups["steady"]["p90_latency_ms"].get<double>(), 500);
}

/// Returns the longest stall of the first tenant.
double measure_stall_beyond_sink_ports_s(double port_rate_mbit_s, int seed_offset) {
  json scenario = create_surge_scenario(R"({"stages": {"costs": {"classification": {"result_bytes": 10000}}}})");
  scenario["nodes"]["sink"]["port_rates_mbit_s"] = {port_rate_mbit_s};
  scenario["seed"] = scenario["seed"].get<int>() + seed_offset;
  const bench::Report groups = measure_groups(scenario);
  EXPECT_GT(groups["surge"]["busy_reply_count"], 0);
  return groups["steady"]["max_stall_s"];
}

using SinkPortOverloadTest = testing::TestWithParam<int>;

TEST_P(SinkPortOverloadTest, SurgeBeyondSinkPortsIsRefusedAndStallsNoOtherTenant) {
  EXPECT_LT(measure_stall_beyond_sink_ports_s(5, GetParam()), 10);
}

INSTANTIATE_TEST_SUITE_P(SeedOffsets, SinkPortOverloadTest, testing::Range(0, 40));

// The first tenant alone takes over 80% of these ports.
TEST(OverloadKnownIssue, SurgeBeyondVerySlowSinkPortsStallsNoOtherTenant) {
  const double stall_s = measure_stall_beyond_sink_ports_s(3, 0);
  expect_timing_dependent_failure([&] { EXPECT_LT(stall_s, 10); });
}

TEST(OverloadTest, SurgeOfLargeChunksBeyondStageCpuStarvesNoStream) {
  json scenario = create_surge_scenario(R"({"stages": {"costs": {"decode": {"ns_per_byte": 250}}}})");
  scenario["stream_classes"][1]["max_chunk_bytes"] = 1'000'000;
  // With one partition the controller has nothing to balance.
  scenario["partition_count"] = 1;
  EXPECT_LT(measure_groups(scenario)["surge"]["max_stall_s"].get<double>(), 10);
}

TEST(OverloadTest, SurgeBeyondSlowIngressPortsIsRefused) {
  const bench::Report groups =
      measure_groups(create_surge_scenario(R"({"nodes": {"ingress": {"count": 2, "port_rates_mbit_s": [60]}}})"));
  EXPECT_GT(groups["surge"]["busy_reply_count"], 0);
}

TEST(OverloadTest, BusyIngressKeepsTheBacklogOfItsRoutesAtTheTaps) {
  json scenario = create_surge_scenario(R"({
    "duration_s": 12,
    "nodes": {"ingress": {"transfer_buffer_limit_bytes": 8388608}, "reassembly": {"port_rates_mbit_s": [40]}},
    "faults": [{"at_s": 1, "action": "slow_cpu", "cost_factor": 18,
                "target": {"roles": ["ingress"], "nodes_per_role": 3}}]})");
  scenario["stream_classes"][1]["active_interval_s"] = {7, 12};
  const bench::History history = simulate_scenario(scenario.dump());
  const bench::RunAnalysis run(history);
  // The bytes of the surge that are in the logs, and so could be read back, 3 s after its start.
  uint64_t pending_bytes = 0;
  bench::Selection(run, "surge", std::nullopt).visit_chunks([&](const bench::ChunkRecord& chunk, double delivered_s) {
    pending_bytes += chunk.accepted_s < 10 && delivered_s > 10 ? chunk.byte_count : 0;
  });
  // Result windows alone leave about a second of the routes' rate, which is 15 MB.
  EXPECT_LT(pending_bytes, 12'000'000);
}

/// Ingress has the CPU time for about 1,000 Mb/s, and `reassembly` for 1,300. All streams are new when `faults` begin.
bench::Report measure_cold_start(double load_mbit_s, std::string_view faults) {
  json scenario =
      json::parse(bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/ingress_overload.json", {}));
  for (json& role : scenario["nodes"]) {
    role.merge_patch({{"count", 2}, {"port_rates_mbit_s", {10'000}}});
  }
  scenario.merge_patch(json::parse(R"({
    "duration_s": 10, "warmup_s": 0, "partition_count": 256, "pass_criteria": [],
    "nodes": {"ingress": {"count": 3}},
    "stages": {"mode": "synthetic_cpu", "costs": {"reassembly": {"ns_per_byte": 12, "output_ratio": 0.02}}}})"));
  scenario["stream_classes"].erase(2);
  scenario["stream_classes"][0].merge_patch({{"count", 800}, {"total_mbit_s", 0.7 * load_mbit_s}});
  scenario["stream_classes"][1].merge_patch({{"count", 11}, {"total_mbit_s", 0.3 * load_mbit_s}});
  scenario["faults"] = json::parse(faults);
  return bench::create_report(simulate_scenario(scenario.dump()));
}

void expect_recovery_without_refusal(const bench::Report& report) {
  const bench::Report& p99_latencies_ms = report["series"]["p99_latency_ms"];
  EXPECT_GT(p99_latencies_ms[3].get<double>(), 1000);
  EXPECT_LT(p99_latencies_ms[9].get<double>(), 250);
  EXPECT_EQ(report["metrics"]["busy_reply_count"], 0);
}

TEST(OverloadTest, BriefLossOfIngressCpuRefusesNoNewStream) {
  expect_recovery_without_refusal(measure_cold_start(780, R"([
    {"at_s": 0, "duration_s": 2.49, "action": "slow_cpu", "cost_factor": 10,
     "target": {"roles": ["ingress"], "nodes_per_role": 3}},
    {"at_s": 2.5, "duration_s": 1.49, "action": "slow_cpu", "cost_factor": 25,
     "target": {"roles": ["ingress"], "nodes_per_role": 3}},
    {"at_s": 4, "action": "slow_cpu", "cost_factor": 10, "target": {"roles": ["ingress"], "nodes_per_role": 3}}])"));
}

TEST(OverloadTest, BriefLossOfStageCpuRefusesNoNewStream) {
  expect_recovery_without_refusal(measure_cold_start(780, R"([
    {"at_s": 2.5, "duration_s": 1.5, "action": "slow_cpu", "cost_factor": 6,
     "target": {"roles": ["reassembly"], "nodes_per_role": 2}}])"));
}

}  // namespace
}  // namespace eagerpipe::sim
