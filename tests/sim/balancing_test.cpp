#include <gtest/gtest.h>

#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

nlohmann::json read_scenario(const std::string& name) {
  return nlohmann::json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/balancing/" + name + ".json", {}));
}

/// Divides a scenario's rates and stream counts by 4, which keeps its utilizations and makes it quick to simulate. Its
/// latencies grow, so their criteria are removed.
std::string read_reduced_scenario(const std::string& name) {
  constexpr int kDivisor = 4;
  nlohmann::json scenario = read_scenario(name);
  for (nlohmann::json& role : scenario["nodes"]) {
    for (nlohmann::json& rate : role["port_rates_mbit_s"]) {
      rate = rate.get<double>() / kDivisor;
    }
  }
  for (nlohmann::json& cost : scenario["stages"]["costs"]) {
    cost["ns_per_byte"] = cost["ns_per_byte"].get<double>() * kDivisor;
  }
  for (nlohmann::json& stream_class : scenario["stream_classes"]) {
    stream_class["total_mbit_s"] = stream_class["total_mbit_s"].get<double>() / kDivisor;
    stream_class["count"] = stream_class["count"].get<int>() / (stream_class["name"] == "small" ? kDivisor : 1);
  }
  scenario["duration_s"] = 13;
  scenario["warmup_s"] = 8;
  scenario["taps"]["site_count"] = 2;
  std::erase_if(scenario["pass_criteria"].get_ref<nlohmann::json::array_t&>(), [](const nlohmann::json& criterion) {
    return criterion["metric"].get<std::string>().ends_with("latency_ms");
  });
  return scenario.dump();
}

TEST(BalancingTest, StageNodesWithSlowPortsAreNotSaturated) {
  const bench::Report report = bench::create_report(simulate_scenario(read_reduced_scenario("unequal_nodes")));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
  EXPECT_LT(report["metrics"]["max_port_utilization"], 0.9);
}

TEST(BalancingTest, MovesForSuccessiveElephantsDoNotRaiseTheTolerance) {
  constexpr int kDurationS = 22;
  nlohmann::json scenario = read_scenario("new_elephants");
  scenario.merge_patch(nlohmann::json::parse(R"({
    "seed": 3, "taps": {"site_count": 2},
    "stream_classes": [{"name": "small", "count": 1000, "total_mbit_s": 200, "max_chunk_bytes": 100000,
                        "flush_interval_ms": 500}],
    "pass_criteria": [{"metric": "max_node_imbalance", "interval_s": [20, 22], "max": 1.1}]})"));
  scenario["duration_s"] = kDurationS;
  for (const auto& role : scenario["nodes"].items()) {
    // The metric ignores a role whose ports are nearly idle.
    role.value().merge_patch({{"count", 3}, {"port_rates_mbit_s", {role.key() == "ingress" ? 10'000 : 500}}});
  }
  for (nlohmann::json& cost : scenario["stages"]["costs"]) {
    cost["ns_per_byte"] = 15;
  }
  for (int index = 1; index <= 5; ++index) {
    nlohmann::json elephant = scenario["stream_classes"].front();
    elephant.merge_patch({{"name", "e" + std::to_string(index)},
                          {"count", 1},
                          {"total_mbit_s", 14},
                          {"active_interval_s", {3 * index, kDurationS}}});
    scenario["stream_classes"].push_back(elephant);
  }
  const bench::Report report = bench::create_report(simulate_scenario(scenario.dump()));
  EXPECT_TRUE(report["passed"]) << bench::format_report(report);
}

}  // namespace
}  // namespace eagerpipe::sim
