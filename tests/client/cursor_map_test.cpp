#include "client/cursor_map.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr PartitionId kPartition = 3;

ResultHeader make_header(uint64_t stream_id, bool is_last = false) {
  return {.sequence = 5, .is_last = is_last, .stream_id = stream_id, .origin_id = UINT64_MAX - stream_id};
}

TEST(CursorMap, HoldsOpenAndEndedStreamsInExactJsonNumbers) {
  PartitionProgress progress{.index = 77};
  CursorMap cursors;
  for (const ResultHeader& header : {make_header(8), make_header(16, true), make_header(24, true), make_header(32)}) {
    progress.add_result(header, 10);
    store_progress(kPartition, progress, cursors);
  }
  EXPECT_TRUE(std::ranges::all_of(cursors, [](const auto& entry) { return entry.second < uint64_t{1} << 53; }));
  const PartitionProgress loaded = load_progress(kPartition, cursors);
  EXPECT_EQ(loaded.index, 77);
  for (const uint64_t stream_id : {8, 16, 24, 32, 40}) {
    EXPECT_EQ(loaded.has_result(make_header(stream_id)), stream_id != 40) << stream_id;
  }
  store_progress(kPartition, {.index = 78}, cursors);
  EXPECT_EQ(cursors, (CursorMap{{kPartition, 78}}));
}

TEST(CursorMap, ResultFromBeforeManyConcurrentStreamsIsRecognized) {
  PartitionProgress progress{.index = 77};
  // Each open stream splits the range of the ended streams' origins.
  for (uint64_t stream_id = 1; stream_id < 2000; ++stream_id) {
    progress.add_result(make_header(stream_id, stream_id % 2 == 1), 10);
  }
  // The open streams then end, and a new reader takes over after each hundred.
  for (uint64_t end_id = 0; end_id <= 2000; end_id += 200) {
    CursorMap cursors;
    store_progress(kPartition, progress, cursors);
    progress = load_progress(kPartition, cursors);
    for (uint64_t stream_id = 1; stream_id <= 2000; ++stream_id) {
      ASSERT_EQ(progress.has_result(make_header(stream_id)), stream_id < 2000) << stream_id;
    }
    for (uint64_t stream_id = end_id + 2; stream_id <= std::min<uint64_t>(end_id + 200, 1998); stream_id += 2) {
      ResultHeader last = make_header(stream_id, true);
      ++last.sequence;
      progress.add_result(last, 10);
    }
  }
  EXPECT_EQ(progress.ended_origins.size(), 1);
}

TEST(CursorMap, ResultFromBeforeManyIdleStreamsIsRecognized) {
  PartitionProgress progress{.index = 77};
  // The streams with even identifiers are open and have no result, so the reader has no position of them.
  for (uint64_t stream_id = 1; stream_id < 2000; stream_id += 2) {
    progress.add_result(make_header(stream_id, true), 10);
  }
  CursorMap cursors;
  store_progress(kPartition, progress, cursors);
  progress = load_progress(kPartition, cursors);
  for (uint64_t stream_id = 1; stream_id <= 2000; ++stream_id) {
    ASSERT_EQ(progress.has_result(make_header(stream_id)), stream_id % 2 == 1) << stream_id;
  }
}

TEST(CursorMap, StreamsThatNeverArriveTakeBoundedSpace) {
  PartitionProgress progress{.index = 77};
  for (uint64_t stream_id = 1; stream_id < 6000; stream_id += 2) {
    progress.add_result(make_header(stream_id, true), 10);
  }
  CursorMap cursors;
  store_progress(kPartition, progress, cursors);
  EXPECT_LE(progress.ended_origins.size(), 64 + 2048);
  EXPECT_LE(load_progress(kPartition, cursors).ended_origins.size(), 16 + 2048);
  EXPECT_TRUE(load_progress(kPartition, cursors).has_result(make_header(5999)));
}

TEST(CursorMap, HoldsTheSkippedRangesOfManyStarts) {
  PartitionProgress progress;
  for (uint64_t start_index = 1000; start_index <= 50'000; start_index += 1000) {
    record_read_index(progress.index, progress.skipped_ranges, start_index + 1, start_index);
  }
  CursorMap cursors;
  store_progress(kPartition, progress, cursors);
  progress = load_progress(kPartition, cursors);
  for (uint64_t index = 1; index <= progress.index; ++index) {
    ASSERT_EQ(progress.has_index(index), index > 1 && index % 1000 == 1) << index;
  }
}

TEST(CursorMap, EditedCursorsHideNoResult) {
  PartitionProgress progress{.index = 77};
  progress.add_result(make_header(8), 10);
  CursorMap cursors;
  store_progress(kPartition, progress, cursors);
  for (const auto& [key, value] : cursors) {
    CursorMap edited = cursors;
    edited[key] = value ^ 1;
    EXPECT_TRUE(load_progress(kPartition, edited).streams.empty()) << key;
  }
}

}  // namespace
}  // namespace eagerpipe
