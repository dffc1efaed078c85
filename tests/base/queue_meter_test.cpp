#include "base/queue_meter.h"

#include <gmock/gmock.h>

#include "base/peer_health.h"

namespace eagerpipe {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

TEST(QueueMeter, StandingDelayIsTheMinimumSojournOrTheAgeOfAStuckItem) {
  QueueMeter meter;
  meter.record_sojourn(80ms);
  meter.record_sojourn(1ms);
  EXPECT_FLOAT_EQ(meter.end_interval(TimePoint(100ms), 50ms).standing_delay_s, 0.001F);
  EXPECT_FLOAT_EQ(meter.end_interval(TimePoint(200ms), 150ms).standing_delay_s, 0.15F);
  EXPECT_EQ(meter.end_interval(TimePoint(300ms)).standing_delay_s, 0);
}

TEST(QueueMeter, CapacityCountsOnlyBackloggedTimeHoldsWhileIdleAndExpires) {
  QueueMeter meter;
  meter.set_backlogged(true, TimePoint(10ms));
  meter.record_served_bytes(1000);
  meter.set_backlogged(false, TimePoint(20ms));
  const QueueSignal signal = meter.end_interval(TimePoint(100ms));
  EXPECT_FLOAT_EQ(signal.capacity, 100'000);
  EXPECT_FLOAT_EQ(signal.served_rate, 10'000);
  EXPECT_FLOAT_EQ(meter.end_interval(TimePoint(10s)).capacity, 100'000);
  EXPECT_EQ(meter.end_interval(TimePoint(1s + kLoadControl.estimate_lifetime)).capacity, 0);
}

TEST(QueueMeter, QueuesInSeriesHaveTheLowerKnownCapacity) {
  EXPECT_EQ(combine_in_series({1, 5, 20}, {2, 3, 10}), (QueueSignal{3, 3, 10}));
  EXPECT_EQ(combine_in_series({1, 5, 20}, {2, 3, 0}), (QueueSignal{3, 5, 20}));
}

void expect_weights(const std::vector<QueueSignal>& peers, const std::vector<double>& expected) {
  EXPECT_THAT(compute_weights(peers), Pointwise(DoubleNear(0.01), expected));
}

TEST(Weights, SlowPeersGetLoadOnlyWhenTheOthersNeedThem) {
  expect_weights({{0, 50, 100}, {0, 0, 1}, {0, 0, 10}, {0, 0, 5}}, {1, 0, 0, 0});
  expect_weights({{0, 100, 100}, {0, 10, 20}}, {95.0 / 110, 15.0 / 110});
}

TEST(Weights, UnknownCapacityCountsAsTheMedian) {
  expect_weights({{}, {}}, {0.5, 0.5});
  expect_weights({{0, 10, 100}, {}}, {0.5, 0.5});
}

TEST(Weights, OnlyADelayBeyondTheMedianReducesAWeight) {
  expect_weights({{1, 50, 100}, {1, 50, 100}}, {0.5, 0.5});
  expect_weights({{0, 30, 100}, {0, 30, 100}, {1, 30, 100}}, {0.5, 0.5, 0});
}

/// Returns the time from an ejection at `now` until the readmission of a peer whose signal is good.
Duration measure_ejection(PeerHealth& health, TimePoint& now) {
  const TimePoint start = now;
  for (health.eject(now); !health.is_healthy(); health.update(now, true)) {
    now += kLoadControl.interval;
  }
  return now - start;
}

TEST(PeerHealth, EjectionDoublesWithEachRelapseAndIsForgotten) {
  PeerHealth health;
  TimePoint now;
  EXPECT_EQ(measure_ejection(health, now), 2 * kLoadControl.ejection_time);
  EXPECT_EQ(measure_ejection(health, now), 3 * kLoadControl.ejection_time);
  EXPECT_EQ(measure_ejection(health, now), 5 * kLoadControl.ejection_time);
  now += kLoadControl.estimate_lifetime;
  EXPECT_EQ(measure_ejection(health, now), 2 * kLoadControl.ejection_time);
}

TEST(PeerHealth, PeerWithAnIntermittentSignalIsNotReadmitted) {
  PeerHealth health;
  health.eject(TimePoint());
  for (int index = 1; index < 100; ++index) {
    health.update(TimePoint(index * kLoadControl.interval), index % 5 != 0);
  }
  EXPECT_EQ(health.get_state(), PeerHealth::State::kProbing);
}

}  // namespace
}  // namespace eagerpipe
