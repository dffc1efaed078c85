#include "ingress/transfer_meter.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

class TransferMeterTest : public testing::Test {
 protected:
  /// Returns the lag after the last chunk.
  PartitionLag transfer_chunks(int count, Duration duration, Duration pause, Duration log_wait = 0s) {
    PartitionLag lag = PartitionLag::kNone;
    for (; count > 0; --count) {
      meter_.begin_chunk(now_ += pause);
      meter_.record_log_wait(log_wait);
      lag = meter_.end_chunk(now_ += duration);
    }
    return lag;
  }

 private:
  TransferMeter meter_;
  TimePoint now_;
};

TEST_F(TransferMeterTest, ReportsChunksThatArriveWithoutAPauseForASecond) {
  EXPECT_EQ(transfer_chunks(1000, 85ms, 15ms), PartitionLag::kNone);
  EXPECT_EQ(transfer_chunks(8, 100ms, 0ms), PartitionLag::kNone);
  EXPECT_EQ(transfer_chunks(3, 100ms, 0ms), PartitionLag::kInput);
  EXPECT_EQ(transfer_chunks(1000, 100ms, 0ms, 90ms), PartitionLag::kReplication);
  EXPECT_EQ(transfer_chunks(1, 50ms, 20ms), PartitionLag::kNone);
}

}  // namespace
}  // namespace eagerpipe
