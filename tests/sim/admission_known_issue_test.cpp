#include <gtest/gtest.h>

#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

TEST(AdmissionKnownIssue, UnaffectedStreamsKeepTheirThroughputWhenSurvivingIngressPortsAreFull) {
  auto scenario = nlohmann::json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/crash_node.json", {}));
  // Each chunk passes two ports, so they are 74% busy before the crash.
  scenario.merge_patch(nlohmann::json::parse(R"({
    "duration_s": 16, "drain_timeout_s": 60, "partition_count": 128,
    "nodes": {"ingress": {"count": 3, "port_rates_mbit_s": [36]}},
    "stream_classes": [{"name": "small", "count": 200, "total_mbit_s": 40, "max_chunk_bytes": 400000,
                        "flush_interval_ms": 500}],
    "faults": [{"at_s": 5, "action": "crash_node", "target": {"roles": ["ingress"], "select": "first"}}]})"));
  const double ratio =
      bench::create_report(simulate_scenario(scenario.dump()))["metrics"]["min_unaffected_throughput_ratio"];
  expect_timing_dependent_failure([&] { EXPECT_GE(ratio, 0.8); });
}

}  // namespace
}  // namespace eagerpipe::sim
