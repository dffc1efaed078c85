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
