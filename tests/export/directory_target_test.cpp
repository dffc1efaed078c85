#include <gtest/gtest.h>
#include <unistd.h>

#include "base/error.h"
#include "base/files.h"
#include "export/export_target.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

class DirectoryTargetTest : public testing::Test {
 protected:
  std::unique_ptr<ExportTarget> open_target(uint64_t cluster_id = 1) const {
    return open_directory_target(directory, {cluster_id, "archive"}, {});
  }

  TemporaryDirectory temporary_directory;
  fs::path directory = temporary_directory.get_path();
  fs::path first_file = directory / "archive-000000000001.jsonl";
};

TEST_F(DirectoryTargetTest, DiscardsUncommittedBatch) {
  {
    const auto target = open_target();
    const auto writer = target->create_writer();
    writer->append({}, to_bytes("a\n"));
    writer->commit({{3, 7}});
    writer->append({}, to_bytes("b\n"));
  }
  const std::vector<PartitionCursor> cursors = open_target()->get_cursors();
  ASSERT_EQ(cursors.size(), 1);
  EXPECT_TRUE(cursors[0].partition == 3 && cursors[0].index == 7);
  EXPECT_EQ(read_file(first_file), "a\n");
  // The file, the state directory and the state.
  EXPECT_EQ(std::distance(fs::recursive_directory_iterator(directory), {}), 3);
}

TEST_F(DirectoryTargetTest, PublishesCommittedBatchAfterFailure) {
  {
    const auto target = open_target();
    const auto writer = target->create_writer();
    write_private_file(first_file, "another program's file");
    writer->append({}, to_bytes("a\n"));
    EXPECT_THROW(writer->commit({{3, 7}}), Error);
  }
  EXPECT_EQ(read_file(first_file), "another program's file");
  fs::remove(first_file);
  EXPECT_EQ(open_target()->get_cursors().size(), 1);
  EXPECT_EQ(read_file(first_file), "a\n");
}

TEST_F(DirectoryTargetTest, RefusesSecondExporterOtherClusterAndCorruptState) {
  {
    const auto target = open_target();
    EXPECT_THROW(open_target(), Error);
    const auto writer = target->create_writer();
    writer->append({}, to_bytes("a\n"));
    writer->commit({{3, 7}});
  }
  EXPECT_THROW(open_target(2), Error);
  const fs::path state_path = directory / ".eagerpipe-archive/state";
  fs::resize_file(state_path, fs::file_size(state_path) - 1);
  EXPECT_THROW(open_target(), Error);
}

}  // namespace
}  // namespace eagerpipe
