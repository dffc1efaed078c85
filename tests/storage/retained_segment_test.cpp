#include "storage/scrubber.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

/// The first half of the log is committed entries that stay live.
class RetainedSegmentTest : public LogStoreTest {
 protected:
  static constexpr size_t kEntryBytes = 20'000;
  static constexpr EntryIndex kEntryCount = kLimitBytes / 2 / kEntryBytes;

  void SetUp() override {
    read_indexes_at_start();
    for (EntryIndex index = 1; index <= kEntryCount; ++index) {
      write_entry(kEntryBytes, {.key = index % 4});
    }
    commit_all();
    ASSERT_TRUE(wait_until_durable());
  }

  size_t count_intact_entries() {
    return std::ranges::count_if(get_indexes(),
                                 [this](EntryIndex index) { return has_payload(index, index, kEntryBytes); });
  }

  LogPosition get_payload_position(EntryIndex index) {
    return store_->get_partition(0).find_entry(index)->extents[0].position;
  }
};

TEST_F(RetainedSegmentTest, LogWrapsWithoutCopyingFullSegments) {
  for (int round = 0; round < 2; ++round) {
    write_garbage(2 * kLimitBytes);
    EXPECT_LT(store_->get_copied_bytes(), kLimitBytes / 16);
    restart();
  }
  EXPECT_LE(image_.get_total_bytes(), kLimitBytes);
  EXPECT_EQ(count_intact_entries(), kEntryCount);
}

TEST_F(LogStoreTest, FullSegmentsAreRetainedAfterTheWritersHaveUsedAllFreeSegments) {
  // These first segments are a third live, so the compactor reads them.
  for (uint64_t bytes = 0; bytes < kLimitBytes / 64; bytes += 60'000) {
    write_entry(20'000);
    write_entry(40'000, {.releases = {{0, get_header(1).last_index + 1}}}, 1);
    commit_all(1);
  }
  for (uint64_t bytes = 0; bytes < kLimitBytes / 2; bytes += 20'000) {
    write_entry(20'000);
  }
  commit_all();
  image_.are_reads_blocked = true;
  while (wait_until_durable() && store_->is_writable()) {
    write_entry(20'000, {.releases = {{0, get_header(1).last_index + 1}}}, 1);
    commit_all(1);
  }
  image_.are_reads_blocked = false;
  write_garbage(kLimitBytes);
  EXPECT_LT(store_->get_copied_bytes(), kLimitBytes / 8);
  EXPECT_LE(image_.get_total_bytes(), kLimitBytes);
}

TEST_F(RetainedSegmentTest, SpaceOfReleasedEntriesIsReused) {
  write_garbage(kLimitBytes);
  write_entry(kEntryBytes, {.releases = {{1, kEntryCount}, {2, kEntryCount}}});
  commit_all();
  while (store_->has_space(450'000, SpaceLimit::kPhysical)) {
    write_entry(kEntryBytes);
  }
  write_garbage(kLimitBytes);
  const size_t entry_count = get_indexes().size();
  restart();
  EXPECT_LE(image_.get_total_bytes(), kLimitBytes);
  EXPECT_EQ(count_intact_entries(), entry_count);
}

TEST_F(RetainedSegmentTest, PowerLossAtAnyWriteLosesNothing) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    write_entry(50'000, {.releases = {{0, get_header(1).last_index + 1}}}, 1);
    commit_all(1);
    simulation_.run_for(100us * (seed % 30));
    stop();
    image_.lose_power(seed);
    SimulatedDisk disk(loop_, image_);
    ASSERT_EQ(recover_log(disk).damaged_sequence, 0U) << seed;
    restart();
    ASSERT_EQ(get_indexes().size(), kEntryCount) << seed;
  }
  EXPECT_EQ(count_intact_entries(), kEntryCount);
}

TEST_F(RetainedSegmentTest, EntriesOfAMissingFileAreCorruptAndNotReleased) {
  write_garbage(kLimitBytes);
  get_file(get_payload_position(20)).clear();
  restart();
  EXPECT_THAT(store_->get_partition(0).get_corrupt_indexes(), testing::Contains(20));
  EXPECT_EQ(get_indexes().size(), kEntryCount);
}

TEST_F(RetainedSegmentTest, DamagedRetentionRecordCostsNoPayload) {
  write_garbage(kLimitBytes);
  const uint64_t sequence = get_sequence(get_payload_position(20));
  flip_byte(store_->get_segments().get_retained_segments().at(sequence).retention_position);
  restart();
  EXPECT_TRUE(has_payload(20, 20, kEntryBytes));
}

TEST_F(RetainedSegmentTest, IsScrubbed) {
  write_garbage(kLimitBytes);
  flip_byte(get_payload_position(20));
  simulation_.run_for(3 * Scrubber::kPassInterval);
  EXPECT_THAT(store_->get_partition(0).get_corrupt_indexes(), testing::ElementsAre(20));
  EXPECT_EQ(count_intact_entries(), kEntryCount - 1);
}

}  // namespace
}  // namespace eagerpipe
