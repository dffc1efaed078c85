#include "ingress/replay_budget.h"

#include <vector>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

struct ModelStream {
  double byte_rate = 0;
  uint64_t checkpoint_bytes = 0;
  Duration age{};
  size_t checkpoint_count = 0;
};

/// Runs `streams` for ten minutes. Returns the mean input that a replay would need, in seconds of all streams.
double measure_replay_s(std::vector<ModelStream>& streams) {
  constexpr Duration kStep = 10ms;
  ReplayBudget budget;
  double replay_byte_sum = 0;
  double byte_rate_sum = 0;
  for (TimePoint now; now < TimePoint(600s); now += kStep) {
    for (ModelStream& stream : streams) {
      stream.age += kStep;
      const double input_bytes = stream.byte_rate * to_seconds(stream.age);
      const ReplayBudget::Interval interval{stream.age, static_cast<uint64_t>(input_bytes), stream.checkpoint_bytes};
      replay_byte_sum += input_bytes;
      byte_rate_sum += stream.byte_rate;
      if (budget.is_checkpoint_due(interval)) {
        budget.record_checkpoint(interval, now);
        stream.age = {};
        ++stream.checkpoint_count;
      }
    }
  }
  return replay_byte_sum / byte_rate_sum;
}

TEST(ReplayBudgetTest, ReplayMatchesTheBudgetWhateverTheRatesAndSizes) {
  for (const double scale : {0.01, 1.0, 100.0}) {
    std::vector<ModelStream> streams{{20e6 * scale, 800'000}};
    for (uint64_t index = 1; index <= 100; ++index) {
      streams.push_back({1e4 * static_cast<double>(index) * scale, 1000 * (index % 7)});
    }
    EXPECT_NEAR(measure_replay_s(streams), ReplayBudget::kBudgetS, ReplayBudget::kBudgetS / 10) << scale;
  }
}

TEST(ReplayBudgetTest, IntervalFollowsTheSquareRootOfCostOverRate) {
  std::vector<ModelStream> streams(50, {1e6, 1'000'000});
  streams.push_back({4e6, 1'000'000});
  streams.push_back({1e6, 4'000'000});
  measure_replay_s(streams);
  const auto usual_count = static_cast<double>(streams.front().checkpoint_count);
  EXPECT_NEAR(static_cast<double>(streams[50].checkpoint_count) / usual_count, 2, 0.1);
  EXPECT_NEAR(static_cast<double>(streams[51].checkpoint_count) / usual_count, 0.5, 0.05);
}

TEST(ReplayBudgetTest, StreamWithoutInputIsNeverDue) {
  EXPECT_FALSE(ReplayBudget().is_checkpoint_due({.duration = 1h}));
}

}  // namespace
}  // namespace eagerpipe
