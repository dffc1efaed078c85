// Stalls and false busy replies under high load. The last check of each KnownIssue test is expected to fail.

#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

/// Also checks that the defect affects only timing.
bench::Report run_patched_scenario(std::string_view patch, spdlog::level::level_enum log_level = spdlog::level::off,
                                   int seed_offset = 0) {
  auto scenario = nlohmann::json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/crash_node.json", {}));
  scenario.merge_patch(nlohmann::json::parse(patch));
  scenario["seed"] = scenario["seed"].get<int>() + seed_offset;
  bench::Report report = bench::create_report(simulate_scenario(scenario.dump(), {}, log_level));
  for (const char* metric :
       {"lost_chunk_count", "duplicate_result_count", "order_violation_count", "incorrect_result_count"}) {
    EXPECT_EQ(report["metrics"][metric], 0) << metric;
  }
  return report;
}

// The surviving feature_extraction ports are 91% busy.
TEST(StallTest, FailoverOfEveryRoleUnderHighLoadKeepsTheStallLimit) {
  constexpr std::string_view kPatch = R"({
    "duration_s": 20, "ramp_s": 2, "partition_count": 256,
    "nodes": {
      "ingress": {"count": 5, "port_rates_mbit_s": [24, 24, 24, 24], "log_limit_bytes": 1073741824},
      "reassembly": {"count": 3, "port_rates_mbit_s": [140, 140]},
      "decode": {"count": 6, "port_rates_mbit_s": [100, 100]},
      "feature_extraction": {"count": 3, "port_rates_mbit_s": [70]},
      "classification": {"count": 3, "port_rates_mbit_s": [400]}},
    "stages": {
      "costs": {"reassembly": {"ns_per_byte": 44}, "decode": {"ns_per_byte": 105},
       "feature_extraction": {"ns_per_byte": 19}, "classification": {"ns_per_byte": 78}}},
    "stream_classes": [
      {"name": "small", "count": 300, "total_mbit_s": 110, "max_chunk_bytes": 128000, "flush_interval_ms": 1000},
      {"name": "elephant", "count": 3, "total_mbit_s": 18, "max_chunk_bytes": 128000, "flush_interval_ms": 1000}],
    "faults": [
      {"at_s": 7, "action": "crash_node", "restart_after_s": 4, "target": {"roles": ["ingress", "reassembly",
       "decode", "feature_extraction", "classification", "sink"], "select": "busiest_never_failed"}}]})";
  for (int seed_offset = 0; seed_offset < 8; ++seed_offset) {
    const double stall_s = run_patched_scenario(kPatch, spdlog::level::off, seed_offset)["metrics"]["max_stall_s"];
    EXPECT_LE(stall_s, 10) << "seed offset " << seed_offset;
  }
}

constexpr std::string_view kIngressCpuOverloadPatch = R"({
    "duration_s": 15, "drain_timeout_s": 60, "partition_count": 128,
    "nodes": {
      "ingress": {"count": 3, "port_rates_mbit_s": [1000], "log_limit_bytes": 1073741824}},
    "stream_classes": [
      {"name": "small", "count": 100, "total_mbit_s": 10, "max_chunk_bytes": 128000, "flush_interval_ms": 1000},
      {"name": "elephant", "count": 4, "total_mbit_s": 30, "max_chunk_bytes": 400000, "flush_interval_ms": 1000}],
    "faults": [
      {"at_s": 2, "action": "slow_cpu", "cost_factor": 300, "target": {"roles": ["ingress"], "select": "first",
       "nodes_per_role": 3}}]})";

TEST(StallTest, IngressCpuOverloadStarvesNoStream) {
  for (int seed_offset = 0; seed_offset < 3; ++seed_offset) {
    const bench::Report report = run_patched_scenario(kIngressCpuOverloadPatch, spdlog::level::off, seed_offset);
    ASSERT_GT(report["metrics"]["busy_reply_count"], 0);
    const double stall_s = report["metrics"]["max_stall_s"];
    EXPECT_LE(stall_s, 10) << "seed offset " << seed_offset;
  }
}

TEST(StallTest, StreamsCatchUpAlthoughTheSinksAreFarApart) {
  const bench::Report report = run_patched_scenario(R"({
    "duration_s": 20, "partition_count": 32, "nodes": {"sink": {"port_delay_ms": 60}},
    "stream_classes": [{"name": "small", "count": 20, "total_mbit_s": 16, "max_chunk_bytes": 20000,
                        "flush_interval_ms": 1000}],
    "faults": [{"at_s": 3, "action": "pause_node", "duration_s": 3, "target": {"roles": ["decode"], "select": "first"}}],
    "pass_criteria": [{"metric": "p99_latency_ms", "interval_s": [15, 20], "max": 1500}]})");
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
}

// The other decoders are about 90% busy, so the stage could not lose one of them too.
TEST(StallTest, NewStreamsOpenBesideAStageNodeWithSlowPorts) {
  const bench::Report report = run_patched_scenario(R"({
    "duration_s": 25, "partition_count": 128,
    "nodes": {"decode": {"count": 4, "port_rates_mbit_s": [40]}},
    "stages": {"costs": {"decode": {"ns_per_byte": 610}}},
    "stream_classes": [
      {"name": "small", "count": 200, "total_mbit_s": 40, "max_chunk_bytes": 128000, "flush_interval_ms": 1000},
      {"name": "late", "count": 4, "total_mbit_s": 0.2, "max_chunk_bytes": 128000, "flush_interval_ms": 1000,
       "mean_lifetime_s": 2}],
    "faults": [
      {"at_s": 3, "action": "set_port_rate", "rate_factor": 0.15, "target": {"roles": ["decode"], "select": "first"}}]})");
  EXPECT_LE(report["metrics"]["max_stall_s"].get<double>(), 10);
}

// The second node slows down just before the first one's streams are rerouted, so some routes open through it.
TEST(StallTest, ReroutedStreamsLeaveASlowNodeOfTheSameStage) {
  constexpr std::string_view kPatch = R"({
    "duration_s": 8, "drain_timeout_s": 60, "partition_count": 32,
    "faults": [
      {"at_s": 3, "action": "crash_node", "target": {"roles": ["decode"], "select": "first"}},
      {"at_s": 3.85, "action": "set_port_rate", "rate_factor": 0.01, "target": {"roles": ["decode"],
       "select": "busiest_never_failed"}}]})";
  for (int seed_offset = 0; seed_offset < 8; ++seed_offset) {
    const double stall_s = run_patched_scenario(kPatch, spdlog::level::off, seed_offset)["metrics"]["max_stall_s"];
    EXPECT_LE(stall_s, 10) << "seed offset " << seed_offset;
  }
}

// The streams' results take under half of the ports of two sinks. Those of the bulk streams are retained.
TEST(StallTest, BackfillOnSlowSinkPortsLetsStreamsCatchUp) {
  const bench::Report report = run_patched_scenario(R"({
    "duration_s": 70, "drain_timeout_s": 120, "partition_count": 32,
    "nodes": {"sink": {"count": 3, "port_rates_mbit_s": [2, 2]}},
    "stages": {"costs": {"classification": {"result_bytes": 1000}}},
    "stream_classes": [
      {"name": "small", "count": 30, "total_mbit_s": 24, "max_chunk_bytes": 20000, "flush_interval_ms": 1000},
      {"name": "bulk", "count": 4, "total_mbit_s": 12, "max_chunk_bytes": 20000, "flush_interval_ms": 1000,
       "active_interval_s": [0, 35]}],
    "faults": [
      {"at_s": 40, "action": "crash_node", "restart_after_s": 3, "target": {"roles": ["sink"], "select": "first"}}],
    "pass_criteria": [{"metric": "p99_latency_ms", "max": 10000}]})");
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
}

// Some partitions have their only copy behind the slow ports.
TEST(KnownIssue, CrashBesideAHolderWithVerySlowPortsKeepsTheStallLimit) {
  constexpr std::string_view kPatch = R"({
    "duration_s": 12, "drain_timeout_s": 90, "partition_count": 128,
    "faults": [
      {"at_s": 3, "action": "set_port_rate", "rate_factor": 0.01, "target": {"roles": ["ingress"], "select": "first"}},
      {"at_s": 3.5, "action": "crash_node", "target": {"roles": ["ingress"], "select": "busiest_never_failed"}}]})";
  const double stall_s = run_patched_scenario(kPatch)["metrics"]["max_stall_s"];
  expect_timing_dependent_failure([&] { EXPECT_LE(stall_s, 10); });
}

// The ingress ports are over 90% busy before the fault.
TEST(StallTest, FailoverOfOverloadedIngressPortsKeepsTheStallLimit) {
  constexpr std::string_view kPatch = R"({
    "duration_s": 20, "drain_timeout_s": 90, "partition_count": 128,
    "nodes": {"ingress": {"count": 6, "port_rates_mbit_s": [12, 12, 12, 12], "log_limit_bytes": 1073741824}},
    "stream_classes": [
      {"name": "small", "count": 300, "total_mbit_s": 140, "max_chunk_bytes": 128000, "flush_interval_ms": 1000,
       "rate_distribution": {"type": "lognormal", "sigma": 0.8}}],
    "faults": [
      {"at_s": 9, "action": "pause_node", "target": {"roles": ["ingress"], "select": "busiest_never_failed"}}]})";
  const double stall_s = run_patched_scenario(kPatch)["metrics"]["max_stall_s"];
  EXPECT_LE(stall_s, 10);
}

// Each result is one line, which exceeds a sink's log.
TEST(KnownIssue, ConcurrentLinesLargerThanTheSinkLogKeepTheStallLimit) {
  auto patch = nlohmann::json::parse(R"({
    "duration_s": 1, "ramp_s": 0, "warmup_s": 0, "drain_timeout_s": 600, "partition_count": 32, "faults": [],
    "nodes": {
      "classification": {"port_rates_mbit_s": [1000]},
      "sink": {"count": 3, "port_rates_mbit_s": [1000], "log_limit_bytes": 8388608}},
    "stages": {"costs": {"classification": {"result_bytes": 9000000}}},
    "stream_classes": [
      {"name": "small", "count": 1, "total_mbit_s": 0.64, "max_chunk_bytes": 128000, "flush_interval_ms": 1000}]})");
  ASSERT_LE(run_patched_scenario(patch.dump())["metrics"]["max_stall_s"].get<double>(), 10);
  patch["stream_classes"][0]["count"] = 12;
  const double stall_s = run_patched_scenario(patch.dump())["metrics"]["max_stall_s"];
  expect_timing_dependent_failure([&] { EXPECT_LE(stall_s, 10); });
}

// After both faults, the load is at most two thirds of each role's port capacity.
TEST(KnownIssue, SlowNodesCauseNoBusyReplyWhileCapacitySuffices) {
  const bench::Report report = run_patched_scenario(R"({
    "duration_s": 14, "ramp_s": 3, "partition_count": 128,
    "nodes": {
      "ingress": {"count": 8, "port_rates_mbit_s": [12, 12, 12, 12]},
      "reassembly": {"count": 4, "port_rates_mbit_s": [12, 12, 12, 12]},
      "decode": {"count": 4, "port_rates_mbit_s": [12, 12, 12, 12]},
      "feature_extraction": {"count": 4, "port_rates_mbit_s": [12, 12, 12, 12]},
      "classification": {"count": 4, "port_rates_mbit_s": [12, 12, 12, 12]},
      "sink": {"count": 4, "port_rates_mbit_s": [12, 12, 12, 12]}},
    "stream_classes": [
      {"name": "small", "count": 500, "total_mbit_s": 66, "max_chunk_bytes": 20000, "flush_interval_ms": 1000,
       "rate_distribution": {"type": "lognormal", "sigma": 1}},
      {"name": "elephant", "count": 8, "total_mbit_s": 30, "max_chunk_bytes": 20000, "flush_interval_ms": 1000}],
    "faults": [
      {"at_s": 5, "action": "set_port_rate", "rate_factor": 0.45, "target": {"roles": ["ingress", "reassembly",
       "decode", "feature_extraction", "classification", "sink"], "select": "busiest_never_failed"}},
      {"at_s": 6, "action": "set_port_rate", "rate_factor": 0.6, "target": {"roles": ["ingress", "reassembly",
       "decode", "feature_extraction", "classification", "sink"], "select": "busiest_never_failed"}}]})");
  const double busy_reply_count = report["metrics"]["busy_reply_count"];
  expect_timing_dependent_failure([&] { EXPECT_EQ(busy_reply_count, 0); });
}

/// `overload_fault` lasts from 2 to 8 s, and must not suppress the report of the slow ports that follow.
bench::Report check_lag_report_after_overload(std::string_view overload_fault) {
  auto patch = nlohmann::json::parse(R"({
    "duration_s": 32, "drain_timeout_s": 60, "partition_count": 8, "warmup_s": 1,
    "stream_classes": [
      {"name": "small", "count": 10, "total_mbit_s": 1, "max_chunk_bytes": 128000, "flush_interval_ms": 1000},
      {"name": "elephant", "count": 1, "total_mbit_s": 60, "max_chunk_bytes": 400000, "flush_interval_ms": 1000,
       "tenant": "heavy"}],
    "faults": [
      {"at_s": 2, "action": "slow_cpu", "duration_s": 6},
      {"at_s": 20, "action": "set_port_rate", "rate_factor": 0.25, "target": {"roles": ["ingress"],
       "select": "busiest"}}]})");
  patch["faults"][0].update(nlohmann::json::parse(overload_fault));
  testing::internal::CaptureStderr();
  bench::Report report = run_patched_scenario(patch.dump(), spdlog::level::info);
  EXPECT_NE(testing::internal::GetCapturedStderr().find(" lags at "), std::string::npos);
  return report;
}

TEST(StallTest, HeavyStreamReportsItsSlowIngressNodeAfterAnOverload) {
  check_lag_report_after_overload(
      R"({"cost_factor": 600, "target": {"roles": ["ingress"], "select": "first", "nodes_per_role": 4}})");
}

// Unlike a lack of ingress CPU time, this overload refuses the stream in every schedule.
TEST(StallTest, HeavyStreamReportsItsSlowIngressNodeAfterARefusal) {
  const bench::Report report = check_lag_report_after_overload(
      R"({"cost_factor": 100, "target": {"roles": ["decode"], "select": "first", "nodes_per_role": 3}})");
  EXPECT_GT(report["metrics"]["groups"]["elephant"]["busy_reply_count"], 0);
}

// The new stream alone takes 70% of an ingress node's port, and the light ones 50%.
TEST(KnownIssue, SuddenHeavyStreamLagsByUnder400MsWhileLightOnesMakeRoom) {
  const bench::Report report = run_patched_scenario(R"({
    "duration_s": 12, "partition_count": 256, "nodes": {"ingress": {"port_rates_mbit_s": [50]}},
    "stream_classes": [
      {"name": "small", "count": 400, "total_mbit_s": 50, "max_chunk_bytes": 50000, "flush_interval_ms": 500},
      {"name": "elephant", "count": 1, "total_mbit_s": 17.5, "max_chunk_bytes": 50000, "flush_interval_ms": 500,
       "active_interval_s": [4, 12]}],
    "faults": []})");
  const double latency_ms = report["metrics"]["groups"]["elephant"]["p50_latency_ms"];
  expect_timing_dependent_failure([&] { EXPECT_LT(latency_ms, 400); });
}

TEST(KnownIssue, HeavyStreamLeavesASlowPairBeforeItLagsBy1Second) {
  const bench::Report report = run_patched_scenario(R"({
    "duration_s": 14, "partition_count": 128,
    "stream_classes": [
      {"name": "small", "count": 50, "total_mbit_s": 5, "max_chunk_bytes": 128000, "flush_interval_ms": 1000},
      {"name": "elephant", "count": 1, "total_mbit_s": 30, "max_chunk_bytes": 400000, "flush_interval_ms": 1000}],
    "faults": [
      {"at_s": 3, "action": "slow_pair", "rate_mbit_s": 10, "target": {"roles": ["reassembly", "decode"],
       "select": "busiest_never_failed"}}]})");
  const double latency_ms = report["metrics"]["groups"]["elephant"]["max_latency_ms"];
  expect_timing_dependent_failure([&] { EXPECT_LT(latency_ms, 1000); });
}

}  // namespace
}  // namespace eagerpipe::sim
