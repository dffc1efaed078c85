#include "export/export_progress.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr size_t kResultBytes = 100;

TEST(PartitionProgress, RecognizesResultsThatComeAgain) {
  PartitionProgress progress;
  EXPECT_EQ(progress.add_result({.sequence = 4, .stream_id = 8}, kResultBytes), 0);
  EXPECT_EQ(progress.add_result({.sequence = 5, .stream_id = 8}, kResultBytes), 0);
  EXPECT_EQ(progress.add_result({.sequence = 4, .stream_id = 8}, kResultBytes), kResultBytes);
  EXPECT_EQ(progress.add_result({.sequence = 4, .stream_id = 16}, kResultBytes), 0);
  EXPECT_EQ(progress.add_result({.sequence = 5, .stream_id = 8}, kResultBytes), kResultBytes);
  EXPECT_EQ(progress.add_result({.sequence = 9, .stream_id = 8}, kResultBytes), 0);
  EXPECT_EQ(progress.get_next_sequence(8), 10);
}

TEST(PartitionProgress, RecognizesPiecesThatComeAgainWithOtherCuts) {
  PartitionProgress progress;
  const auto add_piece = [&](uint64_t offset, size_t byte_count, bool is_partial) {
    return progress.add_result({.is_partial = is_partial, .stream_id = 8, .result_offset = offset}, byte_count);
  };
  EXPECT_EQ(add_piece(0, 40, true), 0);
  EXPECT_EQ(add_piece(40, 40, true), 0);
  EXPECT_EQ(add_piece(0, 30, true), 30);
  EXPECT_EQ(add_piece(30, 60, true), 50);
  EXPECT_EQ(progress.get_next_sequence(8), 0);
  EXPECT_EQ(add_piece(0, 100, false), 90);
  EXPECT_EQ(add_piece(0, 30, true), 30);
  EXPECT_EQ(progress.add_result({.sequence = 1, .stream_id = 8}, kResultBytes), 0);
}

TEST(PartitionProgress, KeepsOpenStreamsAndOnlyTheLatestEndedOnes) {
  PartitionProgress progress;
  progress.add_result({.stream_id = 1}, kResultBytes);
  progress.add_result({.stream_id = 2}, kResultBytes);
  for (uint64_t stream_id = 3; stream_id < 1000; ++stream_id) {
    progress.add_result({.is_last = true, .stream_id = stream_id}, kResultBytes);
  }
  progress.add_result({.sequence = 1, .is_last = true, .stream_id = 2}, kResultBytes);
  EXPECT_LT(progress.streams.size(), 10);
  EXPECT_EQ(progress.get_next_sequence(1), 1);
  EXPECT_EQ(progress.get_next_sequence(2), 2);
  EXPECT_EQ(progress.get_next_sequence(999), 1);
}

TEST(PartitionProgress, DropsNothingOfUnidentifiedStreams) {
  PartitionProgress progress;
  progress.add_result({.sequence = 5}, kResultBytes);
  EXPECT_EQ(progress.add_result({.sequence = 0}, kResultBytes), 0);
}

}  // namespace
}  // namespace eagerpipe
