#include "ingress/grant_queue.h"

#include <deque>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr uint64_t kChunkBytes = 100'000;
constexpr Duration kStep = 10ms;
/// The shard accepts a chunk per step.
constexpr double kByteRate = kChunkBytes * (1s / kStep);

/// Always has the same backlog.
struct Stream final : GrantQueue::Waiter {
  Stream(GrantQueue& queue, uint64_t backlog_bytes, uint64_t& tenant_bytes)
      : Waiter(queue), request{kChunkBytes, backlog_bytes, &tenant_bytes} {}
  void on_turn(uint64_t byte_count) override { granted_bytes += byte_count; }

  GrantQueue::Request request;
  uint64_t granted_bytes = 0;
  bool is_stopped = false;
};

class GrantQueueTest : public testing::Test {
 protected:
  GrantQueueTest() { queue.set_window(kChunkBytes, kByteRate); }

  Stream& add_stream(uint64_t chunk_count, size_t tenant = 0) {
    return streams.emplace_back(queue, chunk_count * kChunkBytes, tenant_bytes.at(tenant));
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += kStep) {
      for (Stream& stream : streams) {
        if (!stream.is_waiting() && !(stream.is_stopped && stream.granted_bytes > 0)) {
          stream.limit_charge(0);
          queue.push(stream, stream.request, now);
        }
      }
      queue.serve_waiters(now);
    }
  }

  TimePoint now{1h};
  GrantQueue queue;
  std::array<uint64_t, 2> tenant_bytes{};
  std::deque<Stream> streams;
};

TEST_F(GrantQueueTest, SharesFollowTheBacklogsAndTheWindowIsAlwaysUsed) {
  const Stream& light = add_stream(1000);
  const Stream& heavy = add_stream(4000);
  run_for(10s);
  EXPECT_NEAR(1.0 * heavy.granted_bytes / light.granted_bytes, 4, 0.2);
  EXPECT_EQ(heavy.granted_bytes + light.granted_bytes, 10 * kByteRate);
}

TEST_F(GrantQueueTest, TenantsGetEqualSharesWhateverTheyAnnounce) {
  const Stream& alone = add_stream(10, 1);
  for (int index = 0; index < 20; ++index) {
    add_stream(100'000);
  }
  run_for(10s);
  EXPECT_NEAR(alone.granted_bytes / (10 * kByteRate), 0.5, 0.05);
}

TEST_F(GrantQueueTest, NegligibleBacklogStillGetsItsChunk) {
  add_stream(500'000);
  const Stream& light = add_stream(1);
  run_for(GrantQueue::kMaxFairWait + 100ms);
  EXPECT_EQ(light.granted_bytes, kChunkBytes);
}

TEST_F(GrantQueueTest, StoppedTapLeavesTheWindow) {
  add_stream(1).is_stopped = true;
  run_for(kStep);
  const Stream& other = add_stream(1);
  run_for(GrantQueue::kChargePeriod);
  EXPECT_EQ(other.granted_bytes, 0);
  run_for(GrantQueue::kChargePeriod + 100ms);
  EXPECT_GT(other.granted_bytes, kChunkBytes);
}

}  // namespace
}  // namespace eagerpipe
