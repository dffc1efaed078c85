// Load control leaves a brief shortage or a pause alone, because its remedies would cost more than they save.
#include <gtest/gtest.h>

#include "bench/check/report.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

using nlohmann::json;

/// A cluster whose first stage has four nodes that are 70% busy.
class RemedyCostTest : public testing::Test {
 protected:
  /// Keeps the criteria that check the results.
  void replace_criteria(const json& new_criteria) {
    auto& criteria = scenario_["pass_criteria"].get_ref<json::array_t&>();
    std::erase_if(criteria, [](const json& criterion) { return criterion.contains("interval_s"); });
    criteria.insert(criteria.end(), new_criteria.begin(), new_criteria.end());
  }

  void add_stream_class(const json& patch) {
    json stream_class = scenario_["stream_classes"].front();
    stream_class.merge_patch(patch);
    scenario_["stream_classes"].push_back(stream_class);
  }

  void expect_criteria_hold() const {
    const bench::Report report = bench::create_report(simulate_scenario(scenario_.dump()));
    EXPECT_TRUE(report["passed"]) << bench::format_report(report);
  }

  json scenario_ = json::parse(
      bench::read_scenario_text(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios/balancing/cold_start.json", {}));
};

TEST_F(RemedyCostTest, BriefOverloadWhileStreamsOpenCausesNoBusyReply) {
  expect_criteria_hold();
}

TEST_F(RemedyCostTest, StreamsOpenWithoutHeadroomAndYieldAfterAFailure) {
  scenario_.merge_patch(json::parse(R"({"duration_s": 30, "drain_timeout_s": 30,
    "faults": [{"at_s": 18, "action": "kill_node", "target": {"roles": ["reassembly"]}}]})"));
  scenario_["stages"]["costs"]["reassembly"]["ns_per_byte"] = 50;
  // The stage is then 58% busy, and these raise that to 80% and 88%. Three nodes carry 75%.
  add_stream_class({{"name", "second"}, {"count", 150}, {"total_mbit_s", 140}, {"active_interval_s", {6, 30}}});
  add_stream_class({{"name", "third"}, {"count", 60}, {"total_mbit_s", 50}, {"active_interval_s", {10, 30}}});
  replace_criteria(json::parse(R"([
    {"metric": "busy_reply_count", "interval_s": [0, 18], "max": 0},
    {"metric": "busy_fraction", "group": "third", "interval_s": [0, 30], "min": 0.01},
    {"metric": "busy_fraction", "group": "small", "max": 0.01},
    {"metric": "busy_fraction", "group": "elephant", "max": 0.01},
    {"metric": "max_stall_s", "max": 10}])"));
  expect_criteria_hold();
}

TEST_F(RemedyCostTest, PausesOfStageNodesMoveFewStreams) {
  scenario_.merge_patch({{"duration_s", 20}, {"warmup_s", 10}, {"faults", json::array()}});
  scenario_["stages"]["costs"]["reassembly"]["ns_per_byte"] = 20;
  for (int index = 0; index < 8; ++index) {
    scenario_["faults"].push_back({{"at_s", 10 + 1.13 * index},
                                   {"duration_s", 0.1 + 0.05 * index},
                                   {"action", "pause_node"},
                                   {"target", {{"roles", {"reassembly"}}}}});
  }
  replace_criteria(json::parse(R"([
    {"metric": "stream_move_count", "max": 30}, {"metric": "max_latency_ms", "max": 700}])"));
  expect_criteria_hold();
}

}  // namespace
}  // namespace eagerpipe::sim
