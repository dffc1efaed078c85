// A start loads the snapshot of a long log, and replays only the records from there on.
#include <random>

#include <fmt/format.h>

#include "storage/snapshot_part.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

class SnapshotTest : public LogStoreTest {
 protected:
  static constexpr size_t kEntryBytes = 3000;

  void SetUp() override { read_indexes_at_start(); }

  /// Adds committed entries to partition 0, and leaves the log time for its snapshots.
  void write_backlog(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      write_entry(kEntryBytes, {.key = i % 4});
      commit_all();
      simulation_.run_for(100us);
    }
    simulation_.run_for(2s);
  }

  RecoveredLog recover_image(uint64_t verified_bytes = 0) {
    SimulatedDisk disk(loop_, image_);
    return recover_log(disk, {}, verified_bytes);
  }

  static std::string describe_entries(const PartitionCopy& copy) {
    std::string text = fmt::format("{} {} {} {} {}\n", copy.header.epoch, copy.header.last_index, copy.has_holes(),
                                   copy.used_bytes, copy.get_absent_count());
    for (const auto& [index, entry] : copy.get_entries()) {
      text += fmt::format("{} {} {} {} {} {}", index, entry->fields.key, entry->record_position, entry->payload_id,
                          entry->is_absent, to_text(entry->tail));
      for (const Extent& extent : entry->extents) {
        text += fmt::format(" {}+{}:{}", extent.position, extent.size, extent.crc);
      }
    }
    return text;
  }

  /// Makes one change of a random kind. Few keys are released, so most entries are packed.
  void change_log(std::mt19937_64& random) {
    const auto partition = static_cast<PartitionId>(random() % 8 == 0 ? 1 : 0);
    const EntryIndex last_index = get_header(partition).last_index;
    const EntryPointer entry = store_->get_partition(partition).find_next_entry(random() % (last_index + 1));
    const uint64_t action = random() % 64;
    if (!store_->has_space(100'000, SpaceLimit::kData) || (action == 0 && random() % 8 == 0)) {
      // Each of these also releases its predecessor.
      write_entry(
          0, {.key = 9, .releases = {{random() % 8, last_index - random() % (last_index / 64 + 1)}, {9, last_index}}},
          partition);
      commit_all(partition);
    } else if (action == 1) {
      store_->drop_entries(partition, std::max(get_header(partition).committed_index + 1, last_index), UINT64_MAX);
    } else if (action == 2 && entry) {
      store_->discard_payload(entry);
    } else if (action < 20) {
      commit_all(partition);
    } else {
      write_entry(random() % (2 * kEntryBytes),
                  {.key = random() % 8, .metadata = generate_payload(random() % 3, 0, 40)}, partition);
    }
    simulation_.run_for(20us);
  }
};

TEST_F(SnapshotTest, StartReplaysOnlyTheNewestRecords) {
  write_backlog(1400);
  stop();
  EXPECT_LT(recover_image().replayed_entry_count, 1400U / 3);
  EXPECT_EQ(recover_image(UINT64_MAX).replayed_entry_count, 1400U);
  // A start keeps the snapshot for the next one.
  restart();
  write_backlog(1);
  stop();
  EXPECT_TRUE(recover_image().has_snapshot());
  restart();
  for (EntryIndex index = 1; index <= 1401; ++index) {
    ASSERT_TRUE(has_payload(index, index, kEntryBytes));
  }
}

TEST_F(SnapshotTest, LogThatWouldOverwriteASnapshotBeforeTheNextWritesNone) {
  // These stay uncommitted and so unpacked, which makes a snapshot over a sixteenth of the free space.
  for (int index = 0; index < 4000; ++index) {
    write_entry(0, {.key = 1}, 1);
  }
  for (int step = 0; step < 8000; ++step) {
    write_entry(kEntryBytes, {.key = 1, .releases = {{1, get_header(0).last_index}}});
    commit_all();
    simulation_.run_for(100us);
    // The snapshots from while the log had few entries are overwritten by then.
    if (step >= 3000 && step % 100 == 0) {
      ASSERT_TRUE(wait_until_durable());
      ASSERT_FALSE(recover_image().has_snapshot()) << step;
    }
  }
}

TEST_F(SnapshotTest, StartRestoresExactlyTheLiveEntriesWhileTheLogWraps) {
  std::mt19937_64 random(1);
  size_t snapshot_count = 0;
  size_t retention_count = 0;
  for (int round = 0; round < 60; ++round) {
    for (int step = 0; step < 500; ++step) {
      change_log(random);
    }
    for (const PartitionId partition : {0, 1}) {
      store_->set_header(partition, get_header(partition));
    }
    simulation_.run_for(100ms);
    ASSERT_TRUE(wait_until_durable());
    const std::array expected{describe_entries(store_->get_partition(0)), describe_entries(store_->get_partition(1))};
    const size_t retained_count = store_->get_segments().get_retained_segments().size();
    stop();
    if (const RecoveredLog log = recover_image(); log.has_snapshot()) {
      ++snapshot_count;
      retention_count += retained_count > 0 ? 1 : 0;
      ASSERT_TRUE(describe_entries(log.partitions[0]) == expected[0]) << round;
      ASSERT_TRUE(describe_entries(log.partitions[1]) == expected[1]) << round;
      ASSERT_EQ(log.layout.retained_segments.size(), retained_count) << round;
    }
    restart();
  }
  EXPECT_GT(snapshot_count, 50U);
  EXPECT_GT(retention_count, 0U);
}

TEST_F(SnapshotTest, SnapshotGivesTheSameLogAsAFullScanAfterEachPowerLoss) {
  std::mt19937_64 random(2);
  size_t snapshot_count = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    for (uint64_t step = 0, step_count = 300 + random() % 300; step < step_count; ++step) {
      change_log(random);
    }
    stop();
    image_.lose_power(seed);
    const RecoveredLog log = recover_image();
    const RecoveredLog scanned_log = recover_image(UINT64_MAX);
    snapshot_count += log.has_snapshot() ? 1 : 0;
    for (const PartitionId partition : {0, 1}) {
      ASSERT_EQ(log.partitions[partition].header, scanned_log.partitions[partition].header) << seed;
      ASSERT_TRUE(describe_entries(log.partitions[partition]) == describe_entries(scanned_log.partitions[partition]))
          << seed;
    }
    restart();
  }
  EXPECT_GT(snapshot_count, 50U);
}

TEST_F(SnapshotTest, ReleaseBetweenTwoPartsOfAPartitionIsKept) {
  verified_bytes_ = UINT64_MAX;
  restart(8 * kLimitBytes);
  write_backlog(10'000);
  // This entry precedes the snapshot, and is committed and released while that is written.
  write_entry(0, {.key = 9, .releases = {{0, 100}}});
  write_entry(0, {.key = 9, .releases = {{9, 10'002}}});
  write_garbage(kLimitBytes / 4);
  verified_bytes_ = 0;
  restart(8 * kLimitBytes);
  const SegmentLog& segments = store_->get_segments();
  store_->set_header(1, get_header(1));
  ASSERT_TRUE(simulation_.run_until([&] { return segments.get_written_bytes() > 30'000; }));
  commit_all();
  simulation_.run_for(1s);
  write_garbage(kLimitBytes / 4);
  const std::string expected = describe_entries(store_->get_partition(0));
  stop();
  const RecoveredLog log = recover_image();
  ASSERT_TRUE(log.has_snapshot());
  EXPECT_EQ(log.partitions[0].find_entry(1), nullptr);
  EXPECT_TRUE(describe_entries(log.partitions[0]) == expected);
}

TEST_F(SnapshotTest, EntryThatWasUnfinishedDuringTheSnapshotKeepsItsPayload) {
  write_backlog(400);
  PayloadWriter writer(*store_);
  append_payload(writer, 1201, 5000);
  write_backlog(800);
  finish(writer, {});
  write_backlog(1);
  SimulatedDisk disk(loop_, image_);
  const RecoveredLog log = recover_log(disk, {}, 0);
  EXPECT_TRUE(log.has_snapshot());
  EXPECT_TRUE(describe_entries(log.partitions[0]) == describe_entries(store_->get_partition(0)));
}

TEST_F(SnapshotTest, DamagedPartCostsNoEntry) {
  write_backlog(1400);
  const std::string expected = describe_entries(store_->get_partition(0));
  stop();
  const SnapshotLocation snapshot = recover_image().layout.label.snapshot;
  // The last part is that of the empty partition 1, so this is a part of partition 0.
  flip_byte(snapshot.end_position - 1000);
  const RecoveredLog log = recover_image();
  EXPECT_FALSE(log.has_snapshot());
  EXPECT_TRUE(describe_entries(log.partitions[0]) == expected);
}

TEST_F(SnapshotTest, MissingOrTruncatedSegmentBeforeTheSnapshotIsFoundAtStart) {
  write_backlog(1400);
  const LogPosition position = store_->get_partition(0).find_entry(200)->record_position;
  stop();
  for (const size_t size : {10'000, 0}) {
    get_file(position).resize(size);
    EXPECT_TRUE(recover_image().partitions[0].header.gap.is_unbounded()) << size;
  }
}

TEST_F(SnapshotTest, ScrubberFindsDamageBeforeTheSnapshot) {
  write_backlog(1400);
  flip_byte(store_->get_partition(0).find_entry(20)->extents[0].position);
  restart();
  simulation_.run_for(200ms);
  EXPECT_THAT(store_->get_partition(0).get_corrupt_indexes(), testing::ElementsAre(20));
  restart();
  EXPECT_THAT(store_->get_partition(0).get_corrupt_indexes(), testing::ElementsAre(20));
}

TEST_F(SnapshotTest, PartHasNoMetadataOfAReleasedEntry) {
  for (uint64_t i = 0; i < 200; ++i) {
    write_entry(10, {.key = i % 2, .metadata = to_bytes(i % 2 == 0 ? "deleted tenant" : "another name")});
    commit_all();
  }
  write_entry(0, {.key = 9, .releases = {{0, 201}}});
  commit_all();
  Bytes payload;
  EXPECT_EQ(encode_snapshot_part(store_->get_partition(0), 0, SIZE_MAX, payload), UINT64_MAX);
  EXPECT_THAT(std::string(to_text(payload)),
              testing::AllOf(testing::HasSubstr("another name"), testing::Not(testing::HasSubstr("deleted tenant"))));
}

}  // namespace
}  // namespace eagerpipe
