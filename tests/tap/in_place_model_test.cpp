#include "tests/tap/in_place_model.h"

#include <functional>
#include <future>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

using HeaderChange = InPlaceScenario::HeaderChange;

constexpr uint64_t kSeedCount = 60;

/// The scenarios run concurrently, because a followed directory is listed only every 100 ms.
void check_scenarios(const std::function<void(InPlaceScenario& scenario)>& restrict_scenario) {
  std::vector<std::pair<InPlaceScenario, std::future<InPlaceOutcome>>> runs;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    InPlaceScenario scenario = InPlaceScenario::generate(seed);
    scenario.time_order = InPlaceScenario::TimeOrder::kMonotonic;
    scenario.pauses_after_cycles = true;
    scenario.starts_within_cycle = false;
    restrict_scenario(scenario);
    runs.emplace_back(scenario, std::async(std::launch::async, run_in_place_scenario, scenario));
  }
  for (auto& [scenario, future] : runs) {
    const InPlaceOutcome outcome = future.get();
    EXPECT_EQ(outcome.repeated_count, 0) << scenario.describe();
    EXPECT_EQ(outcome.count_silent_losses(), 0) << scenario.describe();
  }
}

TEST(InPlaceModel, PreallocatedFileRepeatsAndLosesNothing) {
  check_scenarios([](InPlaceScenario& scenario) {
    scenario.is_preallocated = true;
    scenario.header_change = HeaderChange::kNone;
  });
}

TEST(InPlaceModel, ChangingHeaderRepeatsAndLosesNothing) {
  check_scenarios([](InPlaceScenario& scenario) {
    scenario.header_change = scenario.seed % 2 == 0 ? HeaderChange::kContent : HeaderChange::kLength;
  });
}

// Where two captures meet off a record's boundary, only pcapng lets a first read tell how many packets are intact.

TEST(InPlaceModel, FirstReadWithinACycleRepeatsAndLosesNothing) {
  check_scenarios([](InPlaceScenario& scenario) {
    scenario.starts_within_cycle = true;
    scenario.has_one_packet_size |= !scenario.is_pcapng;
    scenario.header_change = HeaderChange::kNone;
  });
}

TEST(InPlaceModel, WrapWithoutAPauseRepeatsAndLosesNothing) {
  check_scenarios([](InPlaceScenario& scenario) {
    scenario.pauses_after_cycles = scenario.pauses_within_records = false;
    scenario.pauses_in_each_cycle = scenario.is_pcapng = scenario.truncates = true;
    scenario.header_change = HeaderChange::kNone;
  });
}

TEST(KnownIssue, RingAfterAReleasedLedgerRepeatsNothing) {
  uint64_t repeated_count = 0;
  for (uint64_t seed = 0; seed < 5; ++seed) {
    InPlaceScenario scenario{.seed = seed, .pauses_in_each_cycle = true};
    EXPECT_EQ(run_in_place_scenario(scenario).repeated_count, 0);
    scenario.has_released_ledger = true;
    repeated_count += run_in_place_scenario(scenario).repeated_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeated_count, 0), "repeated_count");
}

}  // namespace
}  // namespace eagerpipe
