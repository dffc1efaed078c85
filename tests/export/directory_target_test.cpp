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
    const auto writer = target->create_writer({});
    writer->append({}, to_bytes("a\n"));
    writer->commit({{3, {7}}}, BatchEnd::kComplete);
    writer->append({}, to_bytes("b\n"));
  }
  const ProgressMap partitions = open_target()->get_initial_state().partitions;
  ASSERT_EQ(partitions.size(), 1);
  EXPECT_EQ(partitions.at(3).index, 7);
  EXPECT_EQ(read_file(first_file), "a\n");
  // The file, the state directory and the state.
  EXPECT_EQ(std::distance(fs::recursive_directory_iterator(directory), {}), 3);
}

TEST_F(DirectoryTargetTest, CommitFailsAfterARestoreOfTheState) {
  const fs::path state_path = directory / ".eagerpipe-archive/state";
  {
    const auto target = open_target();
    const auto writer = target->create_writer({});
    writer->commit({{3, {7}}}, BatchEnd::kComplete);
    const std::string backup = read_file(state_path);
    writer->commit({{3, {8}}}, BatchEnd::kComplete);
    write_private_file(state_path, backup);
    EXPECT_THROW(writer->commit({{3, {9}}}, BatchEnd::kComplete), Error);
  }
  EXPECT_EQ(open_target()->get_initial_state().partitions.at(3).index, 7);
}

TEST_F(DirectoryTargetTest, CommitFailsAfterARestoreOfTheOpenBatch) {
  const auto target = open_target();
  const auto writer = target->create_writer({});
  writer->append({}, to_bytes("a\n"));
  const fs::path batch_path = *fs::directory_iterator(directory / ".eagerpipe-archive");
  writer->commit({{3, {7}}}, BatchEnd::kOpen);
  write_private_file(batch_path, "a\n");
  writer->append({}, to_bytes("b\n"));
  EXPECT_THROW(writer->commit({{3, {8}}}, BatchEnd::kComplete), Error);
}

TEST_F(DirectoryTargetTest, DeletesUncommittedBatchesBeforeItNeedsSpace) {
  const fs::path state_directory = directory / ".eagerpipe-archive";
  {
    const auto target = open_target();
    const auto writer = target->create_writer({});
    writer->append({}, to_bytes("a\n"));
    writer->commit({{3, {7}}}, BatchEnd::kOpen);
  }
  write_private_file(state_directory / "uncommitted.batch", "b\n");
  fs::create_symlink("/dev/full", state_directory / "state.new");
  EXPECT_ANY_THROW(open_target());
  EXPECT_FALSE(fs::exists(state_directory / "uncommitted.batch"));
}

TEST_F(DirectoryTargetTest, CompletesTheCommittedPartOfEachOpenBatch) {
  {
    const auto target = open_target();
    target->store_source({5, "acme"});
    const std::array writers{target->create_writer({}), target->create_writer({})};
    for (const PartitionId partition : {0, 1}) {
      writers.at(partition)->append({}, to_bytes("a\n"));
      writers.at(partition)->commit({{partition, {7, {{.stream_id = 8, .byte_count = 2}}}}}, BatchEnd::kOpen);
      writers.at(partition)->append({}, to_bytes("b\n"));
    }
    EXPECT_FALSE(fs::exists(first_file));
  }
  open_target();
  const ExportState state = open_target()->get_initial_state();
  EXPECT_EQ(state.source.value_or(ExportSource{}).tenant, "acme");
  EXPECT_EQ(state.partitions.at(1).streams.at(0).byte_count, 2);
  EXPECT_EQ(read_file(first_file), "a\n");
  EXPECT_EQ(read_file(directory / "archive-000000000002.jsonl"), "a\n");
  EXPECT_EQ(std::distance(fs::recursive_directory_iterator(directory), {}), 4);
}

TEST_F(DirectoryTargetTest, CommitsCursorsWithoutAnEmptyFile) {
  open_target()->create_writer({})->commit({{3, {7}}}, BatchEnd::kComplete);
  EXPECT_EQ(open_target()->get_initial_state().partitions.at(3).index, 7);
  EXPECT_FALSE(fs::exists(first_file));
}

TEST_F(DirectoryTargetTest, PublishesCommittedBatchAfterFailure) {
  {
    const auto target = open_target();
    const auto writer = target->create_writer({});
    write_private_file(first_file, "another program's file");
    writer->append({}, to_bytes("a\n"));
    EXPECT_THROW(writer->commit({{3, {7}}}, BatchEnd::kComplete), Error);
  }
  EXPECT_EQ(read_file(first_file), "another program's file");
  fs::remove(first_file);
  EXPECT_EQ(open_target()->get_initial_state().partitions.size(), 1);
  EXPECT_EQ(read_file(first_file), "a\n");
}

TEST_F(DirectoryTargetTest, BatchWithBothNamesAfterAPowerLossIsPublishedOnce) {
  {
    const auto target = open_target();
    const auto writer = target->create_writer({});
    writer->append({}, to_bytes("a\n"));
    const fs::path batch_path = *fs::directory_iterator(directory / ".eagerpipe-archive");
    writer->commit({{3, {7}}}, BatchEnd::kComplete);
    fs::create_hard_link(first_file, batch_path);
  }
  open_target();
  EXPECT_EQ(read_file(first_file), "a\n");
  fs::remove(first_file);
  open_target();
  EXPECT_FALSE(fs::exists(first_file));
}

TEST_F(DirectoryTargetTest, RefusesSecondExporterOtherClusterAndCorruptState) {
  {
    const auto target = open_target();
    EXPECT_THROW(open_target(), Error);
    const auto writer = target->create_writer({});
    writer->append({}, to_bytes("a\n"));
    writer->commit({{3, {7}}}, BatchEnd::kComplete);
  }
  EXPECT_THROW(open_target(2), Error);
  const fs::path state_path = directory / ".eagerpipe-archive/state";
  fs::resize_file(state_path, fs::file_size(state_path) - 1);
  EXPECT_THROW(open_target(), Error);
}

}  // namespace
}  // namespace eagerpipe
