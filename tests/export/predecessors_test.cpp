#include "export/predecessors.h"

#include <gtest/gtest.h>

#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

/// Returns the predecessors of a directory in which one consumer has stored `progress` for partition 0.
Predecessors store_predecessor(const TemporaryDirectory& directory, const PartitionProgress& progress) {
  const auto open_target = [&](const std::string& name) {
    return open_directory_target(directory.get_path(), {1, name}, {});
  };
  open_target("first")->create_writer({})->commit({{0, progress}}, BatchEnd::kComplete);
  return {{{"first", ExportSource{}}}, open_target};
}

TEST(Predecessors, PieceThatAPredecessorHasStoredIsRecognized) {
  PartitionProgress progress{.index = 5};
  progress.add_result({.is_partial = true, .stream_id = 8, .origin_id = 1}, 40);
  const TemporaryDirectory directory;
  const Predecessors predecessors = store_predecessor(directory, progress);
  const auto count_exported_bytes = [&](uint64_t origin_id, uint64_t result_offset, size_t byte_count) {
    return predecessors.count_exported_bytes(
        {.cursor = {0, 9}, .is_partial = true, .stream_id = 8, .result_offset = result_offset, .origin_id = origin_id},
        byte_count);
  };
  EXPECT_EQ(count_exported_bytes(1, 0, 40), 40);
  EXPECT_EQ(count_exported_bytes(1, 30, 30), 10);
  EXPECT_EQ(count_exported_bytes(1, 60, 30), 0);
  EXPECT_EQ(count_exported_bytes(2, 0, 40), 0);
}

}  // namespace
}  // namespace eagerpipe
