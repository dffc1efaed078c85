#include "tests/tap/in_place_model.h"

#include <functional>
#include <future>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr uint64_t kSeedCount = 60;

/// The scenarios run concurrently, because a followed directory is listed only every 100 ms. No packet may repeat.
void check_scenarios(const std::function<void(InPlaceScenario& scenario)>& restrict_scenario,
                     const std::function<void(const InPlaceOutcome& outcome)>& check_outcome) {
  std::vector<std::pair<InPlaceScenario, std::future<InPlaceOutcome>>> runs;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    InPlaceScenario scenario = InPlaceScenario::generate(seed);
    scenario.pauses_after_cycles = true;
    scenario.starts_within_cycle = false;
    restrict_scenario(scenario);
    runs.emplace_back(scenario, std::async(std::launch::async, run_in_place_scenario, scenario));
  }
  for (auto& [scenario, future] : runs) {
    SCOPED_TRACE(scenario.describe());
    const InPlaceOutcome outcome = future.get();
    EXPECT_EQ(outcome.repeated_count, 0);
    check_outcome(outcome);
  }
}

void expect_reported_losses(const InPlaceOutcome& outcome) {
  EXPECT_EQ(outcome.torn_count, 0);
  EXPECT_TRUE(outcome.missing_count == 0 || outcome.dropped_count > 0) << outcome.missing_count;
}

TEST(InPlaceModel, WriterThatTruncatesAfterEachCycleLosesNothing) {
  check_scenarios(
      [](InPlaceScenario& scenario) {
        scenario.truncates = true;
        // A last pcap packet that ends in a preallocation's zeros counts as incomplete.
        scenario.is_preallocated &= scenario.is_pcapng || scenario.packet_end != InPlaceScenario::PacketEnd::kZeros;
      },
      [](const InPlaceOutcome& outcome) {
        EXPECT_EQ(std::tuple(outcome.missing_count, outcome.torn_count, outcome.dropped_count), std::tuple(0, 0, 0));
      });
}

TEST(InPlaceModel, WriterThatNeverTruncatesLosesNothingSilently) {
  check_scenarios([](InPlaceScenario& scenario) { scenario.truncates = false; }, expect_reported_losses);
}

TEST(InPlaceModel, WrapWithoutAPauseLosesNothingSilently) {
  check_scenarios(
      [](InPlaceScenario& scenario) {
        scenario.pauses_after_cycles = scenario.pauses_within_records = false;
        scenario.pauses_in_each_cycle = scenario.is_pcapng = scenario.truncates = true;
      },
      expect_reported_losses);
}

TEST(InPlaceModel, FirstReadWithinACycleRepeatsAndLosesNothing) {
  check_scenarios(
      [](InPlaceScenario& scenario) {
        scenario.starts_within_cycle = scenario.truncates = true;
        // Where two captures meet off a record's boundary, only pcapng lets a first read tell which packets are intact.
        scenario.has_one_packet_size |= !scenario.is_pcapng;
        scenario.header_change = InPlaceScenario::HeaderChange::kNone;
      },
      [](const InPlaceOutcome& outcome) {
        // That read can mix two packets into one, which then stands for the new one.
        EXPECT_LE(outcome.missing_count, outcome.dropped_count + outcome.torn_count);
      });
}

}  // namespace
}  // namespace eagerpipe
