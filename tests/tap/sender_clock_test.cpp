#include "tap/sender_clock.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

class SenderClockTest : public testing::Test {
 protected:
  /// Packet time advances at `speed` times the rate of the reads.
  void read_for(Duration duration, double speed, bool ends_inside_record) {
    for (const TimePoint end = now + duration; now < end;) {
      now += 100ms;
      packet_time += from_seconds(0.1 * speed);
      clock.record_read(now, packet_time, ends_inside_record);
    }
  }

  bool has_sent_recent_packets() const { return clock.has_sent_until(now - 2s); }

  SenderClock clock;
  TimePoint now{1h};
  Duration packet_time = 1'700'000'000s;
};

TEST_F(SenderClockTest, UnbufferedSenderIsSoonKnownToBeLive) {
  EXPECT_FALSE(has_sent_recent_packets());
  read_for(4s, 1, false);
  EXPECT_TRUE(has_sent_recent_packets());
  EXPECT_FALSE(clock.has_sent_until(now));
}

TEST_F(SenderClockTest, BufferingSenderNeedsALongConstantDelay) {
  read_for(20s, 1, true);
  EXPECT_FALSE(has_sent_recent_packets());
  read_for(11s, 1, true);
  EXPECT_TRUE(has_sent_recent_packets());
}

TEST_F(SenderClockTest, DriftIsNoBacklog) {
  read_for(24h, 1 - 50e-6, true);
  EXPECT_TRUE(has_sent_recent_packets());
}

TEST_F(SenderClockTest, FullQueueWithAConstantDelayIsABacklog) {
  read_for(60s, 1, false);
  read_for(10s, 0.5, true);
  read_for(24h, 1, true);
  EXPECT_FALSE(clock.has_sent_until(now - 1h));
  read_for(5s, 2, true);
  read_for(4s, 1, false);
  EXPECT_TRUE(has_sent_recent_packets());
}

TEST_F(SenderClockTest, ReplayIsABacklog) {
  for (const double speed : {0.0, 0.9, 1.1, 100.0}) {
    clock = {};
    for (const TimePoint start = now; now < start + 100s;) {
      read_for(100ms, speed, true);
      ASSERT_FALSE(clock.has_sent_until(start)) << speed;
    }
  }
}

}  // namespace
}  // namespace eagerpipe
