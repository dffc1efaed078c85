#include "ingress/stream_rate.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

class StreamRateTest : public testing::Test {
 protected:
  static constexpr uint64_t kChunkBytes = 1000;

  /// Returns the number of chunks that the established rate covered.
  int send_chunks(int chunk_count, Duration interval, bool is_capacity_short) {
    int covered_count = 0;
    for (int i = 0; i < chunk_count; ++i) {
      now += interval;
      covered_count += rate.covers_arrival(kChunkBytes, now) ? 1 : 0;
      rate.record_arrival(kChunkBytes, now);
      rate.record_prompt_chunk(is_capacity_short, now);
    }
    return covered_count;
  }

  TimePoint now = TimePoint() + 1h;
  StreamRate rate{now};
};

TEST_F(StreamRateTest, SteadyStreamStaysEstablishedThroughAShortageAndAStall) {
  send_chunks(50, 100ms, false);
  EXPECT_EQ(send_chunks(1000, 100ms, true), 1000);
  now += 3s;
  EXPECT_EQ(send_chunks(30, 1ms, true), 30);
}

TEST_F(StreamRateTest, YoungStreamStaysEstablishedThroughAShortage) {
  send_chunks(15, 100ms, false);
  EXPECT_EQ(send_chunks(1000, 100ms, true), 1000);
}

TEST_F(StreamRateTest, StreamThatStartsInAShortageEstablishesNothing) {
  EXPECT_EQ(send_chunks(100, 100ms, true), 0);
}

TEST_F(StreamRateTest, SurgeInAShortageIsExcess) {
  send_chunks(100, 100ms, false);
  // The tolerance covers 125 chunks in these 10 s, and 25 that the stream has not used before.
  EXPECT_NEAR(send_chunks(1000, 10ms, true), 150, 5);
  EXPECT_NEAR(rate.get_established_rate(), 10'000, 500);
}

TEST_F(StreamRateTest, BacklogIsLiveAsFarAsItArrivedAtTheEstablishedRate) {
  send_chunks(100, 100ms, false);
  now += 2s;
  int live_count = 0;
  for (int i = 0; i < 1000; ++i) {
    live_count += rate.take_live_bytes(kChunkBytes, now) ? 1 : 0;
  }
  EXPECT_NEAR(live_count, 20 * kLoadControl.established_rate_tolerance, 1);
  live_count = 0;
  for (int i = 0; i < 1000; ++i, now += 1ms) {
    live_count += rate.take_live_bytes(kChunkBytes, now) ? 1 : 0;
  }
  EXPECT_NEAR(live_count, 12.5, 1);
}

}  // namespace
}  // namespace eagerpipe
