#include "sandbox/call_clock.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

class CallClockTest : public testing::Test {
 protected:
  CallClockTest() { clock.add_sample({.cpu_time = cpu_time}, now); }

  void add_samples(int count, Duration interval, Duration cpu_time_per_interval, bool is_sleeping) {
    for (int index = 0; index < count; ++index) {
      clock.add_sample({cpu_time += cpu_time_per_interval, is_sleeping}, now += interval);
    }
  }

  CallClock clock;
  TimePoint now;
  Duration cpu_time = 1h;
};

TEST_F(CallClockTest, CountsComputingAndSleeping) {
  add_samples(10, 100ms, 100ms, false);
  add_samples(10, 100ms, 0ms, true);
  EXPECT_EQ(clock.get_call_time(), 2s);
}

TEST_F(CallClockTest, CountsOnlyCpuTimeOfStarvedThread) {
  add_samples(100, 100ms, 10ms, false);
  EXPECT_EQ(clock.get_call_time(), 1s);
  EXPECT_EQ(clock.get_stopped_time(), 0s);
  add_samples(30, 100ms, 0ms, false);
  EXPECT_EQ(clock.get_call_time(), 1s);
  EXPECT_EQ(clock.get_stopped_time(), 3s);
}

TEST_F(CallClockTest, DoesNotCountPauseOfProcessOrMachine) {
  add_samples(1, 60s, 0s, true);
  add_samples(1, 60s, 60s, false);
  add_samples(1, 60s, 0s, false);
  EXPECT_LT(clock.get_call_time(), 500ms);
  EXPECT_LT(clock.get_stopped_time(), 500ms);
}

}  // namespace
}  // namespace eagerpipe
