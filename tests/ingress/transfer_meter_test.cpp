#include "ingress/transfer_meter.h"

#include <gmock/gmock.h>

namespace eagerpipe {
namespace {

class TransferMeterTest : public testing::Test {
 protected:
  /// Returns the lag after the last chunk.
  PartitionLag transfer_chunks(int count, Duration duration, Duration pause, Duration log_wait = 0s) {
    PartitionLag lag = PartitionLag::kNone;
    for (; count > 0; --count) {
      meter_.begin_chunk(now_ += pause, kChunkBytes, backlog_bytes_ += backlog_change_);
      meter_.record_log_wait(log_wait);
      lag = meter_.end_chunk(now_ += duration);
    }
    return lag;
  }

  static constexpr int64_t kChunkBytes = 1'000'000;

  TransferMeter meter_;
  int64_t backlog_bytes_ = 0;
  /// Per chunk.
  int64_t backlog_change_ = 0;
  TimePoint now_;
};

TEST_F(TransferMeterTest, ReportsChunksThatArriveWithoutAPauseForASecond) {
  EXPECT_EQ(transfer_chunks(1000, 85ms, 15ms), PartitionLag::kNone);
  EXPECT_EQ(transfer_chunks(8, 100ms, 0ms), PartitionLag::kNone);
  EXPECT_EQ(transfer_chunks(3, 100ms, 0ms), PartitionLag::kInput);
  EXPECT_EQ(transfer_chunks(1000, 100ms, 0ms, 90ms), PartitionLag::kReplication);
  EXPECT_NEAR(meter_.get_byte_rate(), 10 * kChunkBytes, 1);
  EXPECT_EQ(transfer_chunks(1, 50ms, 60ms), PartitionLag::kNone);
}

TEST_F(TransferMeterTest, StreamCatchesUpOnlyWhileItsBacklogFallsQuickly) {
  // The source produces a chunk every 100 ms.
  backlog_change_ = kChunkBytes;
  EXPECT_EQ(transfer_chunks(50, 200ms, 0ms), PartitionLag::kInput);
  backlog_change_ = -kChunkBytes / 10;
  EXPECT_EQ(transfer_chunks(10, 90ms, 0ms), PartitionLag::kInput);
  backlog_change_ = -kChunkBytes / 4;
  EXPECT_EQ(transfer_chunks(14, 75ms, 0ms), PartitionLag::kCatchUp);
}

TEST_F(TransferMeterTest, ChunksThatTheTapSendsInBurstsAreNoCatchUp) {
  // The tap sends four chunks at once, so each of the last three announces a smaller backlog than its predecessor.
  for (int count = 0; count < 100; ++count) {
    backlog_change_ = count % 4 == 0 ? 7 * kChunkBytes : -kChunkBytes;
    const PartitionLag lag = transfer_chunks(1, 200ms, 0ms);
    EXPECT_TRUE(count < 12 || lag == PartitionLag::kInput) << count;
  }
}

TEST_F(TransferMeterTest, OneLongPauseIsNoLag) {
  EXPECT_EQ(transfer_chunks(10, 50ms, 50ms), PartitionLag::kNone);
  EXPECT_EQ(transfer_chunks(1, 2s, 50ms), PartitionLag::kNone);
  backlog_bytes_ = 20 * kChunkBytes;
  backlog_change_ = -kChunkBytes / 2;
  for (int count = 0; count < 40; ++count) {
    EXPECT_THAT(transfer_chunks(1, 50ms, 0ms), testing::AnyOf(PartitionLag::kNone, PartitionLag::kCatchUp));
  }
}

}  // namespace
}  // namespace eagerpipe
