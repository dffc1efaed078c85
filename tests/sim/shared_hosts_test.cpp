#include <gmock/gmock.h>

#include "base/error.h"
#include "bench/check/metrics.h"
#include "bench/check/report.h"
#include "bench/check/run_analysis.h"
#include "bench/scenario/scenario_scaling.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

using nlohmann::json;
using testing::ElementsAre;

/// Four hosts run ingress and reassembly, at 10 Mb/s in total.
class SharedHostsTest : public testing::Test {
 protected:
  void run_scenario(const std::string& patch, double byte_scale = 0.25) {
    scenario["partition_count"] = 256;
    scenario.merge_patch(json::parse(patch));
    bench::scale_scenario_bytes(scenario, byte_scale);
    history = simulate_scenario(scenario.dump(), {}, spdlog::level::off);
    const bench::Report report = bench::create_report(history);
    EXPECT_TRUE(report["passed"]) << bench::format_report(report);
  }

  /// The part of the load that reaches reassembly through ports. Decode's acknowledgments add about 0.02.
  double compute_remote_fraction(bench::Range interval_s) const {
    double byte_count = 0;
    for (const bench::NodeRecord& node : history.nodes) {
      if (node.role == "reassembly") {
        const std::vector<uint64_t>& first = node.find_status(interval_s.begin)->port_bytes;
        const std::vector<uint64_t>& last = node.find_status(interval_s.end)->port_bytes;
        for (size_t index = 1; index < last.size(); index += 2) {
          byte_count += static_cast<double>(last[index] - first[index]);
        }
      }
    }
    return byte_count * 8e-6 / interval_s.get_length() / history.offered_mbit_s;
  }

  double count_moves(bench::Range interval_s) const {
    const bench::RunAnalysis run(history);
    return bench::compute_metric("stream_move_count", {run, "", interval_s}).value();
  }

  /// Without faults, there is no unaffected throughput to measure.
  void remove_throughput_criterion() { scenario["pass_criteria"].erase(scenario["pass_criteria"].size() - 1); }

  json scenario = json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/faults/crash_shared_host.json", {}));
  bench::History history;
};

constexpr double kLocalLimit = 0.08;

TEST_F(SharedHostsTest, LargeStageKeepsEveryStreamOnItsPrimarysHost) {
  remove_throughput_criterion();
  // The acknowledgments and reports for 20 shards are 1 Mb/s at any load, so only the whole load shows a remote stream.
  run_scenario(R"({"duration_s": 12, "faults": [],
                   "nodes": {"ingress": {"count": 10}, "reassembly": {"count": 10, "worker_count": 2}}})",
               1);
  // Partitions move in the first seconds, and a stream with a pending chunk follows its new primary only later.
  EXPECT_LT(compute_remote_fraction({8, 12}), kLocalLimit / 2);
}

TEST_F(SharedHostsTest, StreamsOverflowFromASlowNodeWithoutOscillationAndReturn) {
  run_scenario(
      R"({"duration_s": 50, "faults": [{"at_s": 3, "duration_s": 25, "action": "slow_stage", "cost_factor": 200,
                                                 "target": {"roles": ["reassembly"], "select": "busiest"}}]})");
  EXPECT_GT(compute_remote_fraction({10, 28}), 0.15);
  EXPECT_LT(count_moves({10, 28}), 10);
  EXPECT_LT(compute_remote_fraction({45, 50}), kLocalLimit);
}

TEST_F(SharedHostsTest, StreamsReturnToARestartedNode) {
  run_scenario(
      R"({"duration_s": 16, "faults": [{"at_s": 2, "action": "kill_node", "restart_after_s": 4, "disk": "empty",
                                                 "target": {"roles": ["reassembly"], "select": "first"}}]})");
  EXPECT_THAT(history.faults.front().target_nodes, ElementsAre("reassembly-0"));
  EXPECT_LT(compute_remote_fraction({13, 16}), kLocalLimit);
}

TEST_F(SharedHostsTest, StreamsFollowTheirNewPrimaries) {
  run_scenario(R"({"duration_s": 16, "faults": [{"at_s": 2, "action": "kill_node",
                                                 "target": {"roles": ["ingress"], "select": "first"}}]})");
  EXPECT_LT(compute_remote_fraction({12, 16}), kLocalLimit);
}

TEST_F(SharedHostsTest, CrashThatNamesBothRolesTakesOneHost) {
  run_scenario(R"({"nodes": {"reassembly": {"count": 12}},
                   "faults": [{"at_s": 2, "action": "crash_node", "target": {"roles": ["reassembly", "ingress"]}}]})");
  const std::vector<std::string>& targets = history.faults.front().target_nodes;
  ASSERT_EQ(targets.size(), 2);
  EXPECT_EQ(targets[0], std::string("ingress-") + targets[1].back());
}

TEST_F(SharedHostsTest, NetworkFaultsHitBothNodesOfAHost) {
  remove_throughput_criterion();
  run_scenario(R"({"duration_s": 16, "faults": [
    {"at_s": 2, "duration_s": 2, "action": "partition_pair", "target": {"roles": ["ingress", "reassembly"], "select": "first"}},
    {"at_s": 12, "duration_s": 3, "action": "drop_port_traffic", "target": {"roles": ["reassembly"], "select": "first"}}]})");
  EXPECT_THAT(history.faults[0].target_nodes, ElementsAre("ingress-0", "ingress-1", "reassembly-0", "reassembly-1"));
  EXPECT_THAT(history.faults[1].target_nodes, ElementsAre("ingress-0", "reassembly-0"));
}

TEST_F(SharedHostsTest, RefusesARoleWithoutOwnHosts) {
  for (const char* owner : {"reassembly", "decode", "coordinator", "unknown"}) {
    scenario["nodes"]["decode"]["shares_hosts_with"] = owner;
    EXPECT_THAT([&] { bench::parse_scenario(scenario.dump()); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("nodes.decode.shares_hosts_with")));
  }
}

}  // namespace
}  // namespace eagerpipe::sim
