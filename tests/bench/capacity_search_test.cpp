#include "bench/run/capacity_search.h"

#include <gtest/gtest.h>

#include "bench/run/failure_predictor.h"
#include "tests/bench/test_scenario.h"

namespace eagerpipe::bench {
namespace {

TEST(CapacitySearch, FindsTheCapacityWithinThreePercentInFewProbes) {
  for (const double capacity : {0.05, 0.4, 0.99, 1.0, 1.7, 3.3, 6.1}) {
    size_t probe_count = 0;
    const double scale = search_capacity([&](double load_scale) {
      ++probe_count;
      return ProbeOutcome{load_scale <= capacity, std::min(1.0, 1.1 * capacity / load_scale)};
    });
    EXPECT_LE(scale, capacity);
    EXPECT_GE(scale * 1.03, capacity);
    EXPECT_LE(probe_count, 10U) << capacity;
  }
}

TEST(CapacitySearch, IsZeroIfNoProbePasses) {
  EXPECT_EQ(search_capacity([](double) { return ProbeOutcome{}; }), 0);
}

/// Returns when a run of 1,000 chunks/s, whose results lag by `get_lag_s(time_s)`, is predicted to fail.
std::optional<double> find_prediction_time_s(const std::function<double(double)>& get_lag_s) {
  nlohmann::json document = make_scenario_document();
  document["pass_criteria"] = nlohmann::json::parse(R"([{"metric": "p99_latency_ms", "group": "main", "max": 100}])");
  const Scenario scenario = parse_scenario(document.dump());
  FailurePredictor predictor(scenario);
  for (int step = 1; step < 300; ++step) {
    const double time_s = step / 10.0;
    const LoadProgress::Class counts{.due_count = static_cast<uint64_t>(time_s * 1000),
                                     .delivered_count = static_cast<uint64_t>((time_s - get_lag_s(time_s)) * 1000)};
    if (predictor.find_missed_metric(time_s, {{counts}})) {
      return time_s;
    }
  }
  return std::nullopt;
}

TEST(FailurePredictor, EndsOnlyAProbeThatCannotPass) {
  EXPECT_LT(find_prediction_time_s([](double time_s) { return 0.3 * time_s; }).value(), 10);
  EXPECT_EQ(find_prediction_time_s([](double) { return 0.09; }), std::nullopt);
  EXPECT_EQ(find_prediction_time_s([](double time_s) { return time_s > 10 && time_s < 10.3 ? 0.3 : 0; }), std::nullopt);
}

}  // namespace
}  // namespace eagerpipe::bench
