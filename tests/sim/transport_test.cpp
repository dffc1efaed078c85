
#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"
#include "tests/sim/scripted_cluster.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

/// The parameter is the host that listens at the address which the map lists for node stage0-0.
class WrongAddressTest : public ScriptedClusterTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Listeners, WrongAddressTest, testing::Values("stage1-0.0", "sink-0.0"));

TEST_P(WrongAddressTest, NoRouteSkipsAStage) {
  schedule_.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 2}, {"stage1", 1}, {"sink", 2}};
  schedule_.stages = {{.forwards_input = true}, {}};
  for (int index = 0; index < 20; ++index) {
    add_stream(3, 1000, 100ms);
  }
  start_cluster([](NodeConfig& config) {
    if (config.name == "stage0-0") {
      config.advertised_addresses.front().host = GetParam();
    }
  });
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(10s));
}

using ReplayMemoryTest = ScriptedClusterTest;

TEST_F(ReplayMemoryTest, ManyStreamsThatReadTheLogAtOnceStayWithinTheBufferLimit) {
  schedule_.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 1}, {"sink", 2}};
  schedule_.stages = {{}};
  schedule_.shard_log_limit_bytes = 256U << 20;
  for (int index = 0; index < 200; ++index) {
    add_stream(1, 250'000);
  }
  start_cluster([](NodeConfig& config) {
    config.transfer_buffer_limit_bytes = config.role == kIngressRole ? BufferPool::kMinLimitBytes : 256U << 20;
  });
  cluster_->get_node("stage0-0").stop(false);
  cluster_->start_load();
  simulation_.run_for(3s);
  cluster_->get_node("stage0-0").start();
  simulation_.get_fabric().set_port("stage0-0", 0, {.rate_mbit_s = 100});
  EXPECT_TRUE(wait_for_all_results());
  EXPECT_FALSE(get_holder(kIngressRole, 0).has_exceeded_buffer_limit());
}

/// One of three ingress nodes with four 8 Mb/s ports pauses for 3 s. The others' ports are then 65% utilized.
bench::Report simulate_pause_with_slow_ports(int seed) {
  auto scenario = nlohmann::json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/pause_node.json", {}));
  scenario.merge_patch(nlohmann::json::parse(R"({
    "duration_s": 30, "partition_count": 128,
    "nodes": {"ingress": {"count": 3, "port_rates_mbit_s": [8, 8, 8, 8], "worker_count": 2}},
    "taps": {"site_count": 4, "max_catch_up_factor": 6},
    "stream_classes": [{"name": "small", "count": 100, "total_mbit_s": 20, "max_chunk_bytes": 128000,
                        "flush_interval_ms": 1000}],
    "faults": [{"action": "pause_node", "at_s": 7, "duration_s": 3,
                "target": {"roles": ["ingress"], "select": "busiest"}}],
    "pass_criteria": [{"metric": "lost_chunk_count", "max": 0}, {"metric": "max_stall_s", "max": 10}]})"));
  scenario["seed"] = seed;
  return bench::create_report(simulate_scenario(scenario.dump()));
}

TEST(SlowPortsTest, QueuesOfAFailoverCauseNoLastingStall) {
  for (int seed = 1; seed <= 3; ++seed) {
    const bench::Report report = simulate_pause_with_slow_ports(seed);
    EXPECT_TRUE(report["passed"]) << bench::format_report(report);
  }
}

TEST(KnownIssue, BacklogOfAFailoverOnSlowPortsDelaysUnaffectedStreams) {
  const double min_ratio = simulate_pause_with_slow_ports(1)["metrics"]["min_unaffected_throughput_ratio"];
  expect_timing_dependent_failure([&] { EXPECT_GE(min_ratio, 0.8); });
}

}  // namespace
}  // namespace eagerpipe::sim
