#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "export/export_target.h"
#include "export/line_keys.h"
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

TEST_F(DirectoryTargetTest, StateOfAnEarlierReleaseRaisesEventIndexesOnlyAfterARollback) {
  const auto get_offset = [&](PartitionId partition, bool is_rolled_back) {
    PartitionProgress progress = open_target()->get_initial_state().partitions.at(partition);
    if (is_rolled_back) {
      record_rollback(progress.key_history, {});
    }
    const ResultHeader header{.stream = {"acme", "eth0"}, .stream_id = 8, .origin_id = 1};
    progress.add_result(header, 1);
    return reserve_event_index_offset(header, progress, {});
  };
  open_target();
  const Bytes first_fields = encode(uint64_t{1}, uint64_t{0}, std::string(), std::map<PartitionId, uint64_t>{{3, 7}});
  for (const uint32_t format_version : {1, 2}) {
    std::string state = std::string(to_text(encode(format_version))).append(to_text(first_fields));
    if (format_version == 2) {
      // No positions, no open batches and no source.
      state.append(to_text(encode(uint32_t{0}, uint32_t{0}, true)));
    }
    state.append(to_text(encode(compute_crc32c(to_bytes(state)))));
    write_private_file(directory / ".eagerpipe-archive/state", state);
    // This stores the current format, with a partition that the earlier release has not read.
    open_target()->create_writer({})->commit({{4, {7}}}, BatchEnd::kComplete);
    EXPECT_EQ(get_offset(3, false), 0);
    EXPECT_EQ(get_offset(3, true), 10'000'000);
    EXPECT_EQ(get_offset(4, true), 0);
  }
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

TEST_F(DirectoryTargetTest, EveryCommitAfterAFailureReportsItsCause) {
  const auto target = open_target();
  write_private_file(first_file, "another program's file");
  for (const PartitionId partition : {0, 1}) {
    const auto writer = target->create_writer({});
    writer->append({}, to_bytes("a\n"));
    EXPECT_THAT(
        [&] {
          writer->commit({{partition, {7}}}, BatchEnd::kComplete);
        },
        testing::ThrowsMessage<Error>(testing::HasSubstr("000001.jsonl exists and is not from this export")));
  }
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
