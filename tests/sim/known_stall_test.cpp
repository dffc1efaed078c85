#include <gtest/gtest-spi.h>

#include "bench/check/report.h"
#include "sim/scenario/scenario_generator.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

TEST(KnownIssue, SlowNodesDuringAFailoverOfEveryRoleKeepTheStallLimit) {
  nlohmann::json scenario = generate_scenario(99).scenario;
  scenario["duration_s"] = 22;
  const bench::Report report = bench::create_report(simulate_scenario(scenario.dump(), {}, spdlog::level::off));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(report["passed"]) << bench::summarize_report(report), "(max 10, FAILED)");
}

}  // namespace
}  // namespace eagerpipe::sim
