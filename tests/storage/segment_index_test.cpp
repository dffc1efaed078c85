// A start reads the indexes of sealed segments instead of their payloads.
#include <random>

#include <fmt/format.h>

#include "storage/scrubber.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;

/// The log has committed entries in about 30 segments.
class SegmentIndexTest : public LogStoreTest {
 protected:
  static constexpr size_t kEntryBytes = 20'000;
  static constexpr EntryIndex kEntryCount = 180;

  void SetUp() override {
    read_indexes_at_start();
    for (EntryIndex index = 1; index <= kEntryCount; ++index) {
      write_entry(kEntryBytes, {.key = index % 4});
    }
    commit_all();
    simulation_.run_for(2s);
  }

  EntryPointer find_entry(EntryIndex index) { return store_->get_partition(0).find_entry(index); }

  /// Returns the pages that a restart reads.
  size_t count_restart_pages() {
    size_t page_count = 0;
    image_.is_page_unreadable = [&](FileId /*file*/, uint64_t /*offset*/) {
      ++page_count;
      return false;
    };
    restart();
    image_.is_page_unreadable = nullptr;
    return page_count;
  }

  /// Returns the position of each block of the index of the segment at `position`.
  std::vector<LogPosition> find_index_blocks(LogPosition position) {
    const Bytes& bytes = get_file(position);
    const uint64_t salt = parse_segment_header(bytes)->salt;
    std::vector<LogPosition> positions;
    size_t offset = 0;
    while (const auto record = parse_record(bytes, salt, offset)) {
      if (record->type == LogRecordType::kIndex) {
        positions.push_back(make_position(get_sequence(position), offset));
      }
      offset += record->get_size();
    }
    return positions;
  }

  std::string describe_recovered_log(uint64_t verified_bytes) {
    SimulatedDisk disk(loop_, image_);
    const RecoveredLog log = recover_log(disk, {}, verified_bytes);
    EXPECT_EQ(log.unverified_sequence > 0, verified_bytes == 0);
    std::string text = fmt::format("{} {}\n", log.damaged_sequence, log.layout.retained_segments.size());
    for (const PartitionCopy& copy : log.partitions) {
      text += fmt::format("{} {} {} {} {}\n", copy.header.epoch, copy.header.last_index, copy.header.committed_index,
                          copy.has_holes(), copy.record_position);
      for (const auto& [index, entry] : copy.get_entries()) {
        text += fmt::format("{} {} {} {}", index, entry->record_position, entry->is_absent, to_text(entry->tail));
        for (const Extent& extent : entry->extents) {
          text += fmt::format(" {}+{}:{}", extent.position, extent.size, extent.crc);
        }
      }
    }
    return text;
  }
};

TEST_F(SegmentIndexTest, StartReadsFewOfThePages) {
  constexpr size_t kPageCount = kEntryCount * kEntryBytes / 4096;
  EXPECT_LT(count_restart_pages(), kPageCount / 6);
  verified_bytes_ = kEntryCount * kEntryBytes / 2;
  EXPECT_THAT(count_restart_pages(), testing::AllOf(testing::Gt(kPageCount / 2), testing::Lt(kPageCount * 2 / 3)));
  for (EntryIndex index = 1; index <= kEntryCount; ++index) {
    ASSERT_TRUE(has_payload(index, index, kEntryBytes));
  }
}

TEST_F(SegmentIndexTest, IndexesGiveTheSameLogAsAFullScanAfterEachPowerLoss) {
  std::mt19937_64 random(1);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    for (int step = 0; step < 60; ++step) {
      const EntryIndex last_index = get_header().last_index;
      const EntryPointer entry = find_entry(1 + random() % last_index);
      const uint64_t action = random() % 16;
      if (action == 0 || !store_->has_space(100'000, SpaceLimit::kData)) {
        write_entry(0, {.releases = {{random() % 4, last_index - random() % 100}}});
        commit_all();
      } else if (action == 1) {
        store_->drop_entries(0, last_index - random() % 3, UINT64_MAX);
      } else if (action == 2) {
        store_->set_header(0, get_header());
      } else if (action == 3 && entry) {
        store_->discard_payload(entry);
      } else {
        write_entry(random() % 30'000, {.key = random() % 4, .metadata = generate_payload(seed, 0, random() % 600)});
      }
    }
    simulation_.run_for(100us * (seed % 30));
    stop();
    image_.lose_power(seed);
    ASSERT_TRUE(describe_recovered_log(0) == describe_recovered_log(UINT64_MAX)) << seed;
    restart();
    ASSERT_FALSE(store_->get_partition(0).has_holes()) << seed;
  }
}

TEST_F(SegmentIndexTest, DamagedBlockCostsNoEntry) {
  restart(16 * kLimitBytes);
  const Bytes metadata(1000);
  const LogPosition position = write_entry(0)->record_position;
  while (get_sequence(write_entry(10'000, {.metadata = metadata})->record_position) == get_sequence(position)) {
  }
  simulation_.run_for(2s);
  const std::vector<EntryIndex> indexes = get_indexes();
  const std::vector<LogPosition> blocks = find_index_blocks(position);
  ASSERT_GE(blocks.size(), 2U);
  stop();
  const DiskImage intact_image = image_;
  // The record and the payload of the first and the last block.
  for (const LogPosition damage : {blocks.front(), blocks.front() + 100, blocks.back(), blocks.back() + 100}) {
    stop();
    image_ = intact_image;
    flip_byte(damage);
    restart(16 * kLimitBytes);
    EXPECT_EQ(get_indexes(), indexes);
    EXPECT_FALSE(store_->get_partition(0).has_holes());
    simulation_.run_for(2s);
    EXPECT_FALSE(store_->get_segments().has_segment(get_sequence(position)));
  }
}

TEST_F(SegmentIndexTest, UnverifiedDamageIsNeverReadAndIsFoundAtOnce) {
  flip_byte(find_entry(20)->extents[0].position);
  flip_byte(find_entry(100)->extents[0].position);
  restart();
  EXPECT_FALSE(has_payload(100, 100, kEntryBytes));
  simulation_.run_for(200ms);
  EXPECT_THAT(store_->get_partition(0).get_corrupt_indexes(), ElementsAre(20, 100));
  // The repair copies the damaged segments, and not all before them.
  EXPECT_LE(store_->get_copied_bytes(), 2 * store_->get_segments().get_segment_bytes());
}

TEST_F(SegmentIndexTest, DamagedEntryRecordIsRestoredFromTheIndex) {
  flip_byte(find_entry(20)->record_position + 10);
  restart();
  simulation_.run_for(1s);
  verified_bytes_ = UINT64_MAX;
  restart();
  EXPECT_FALSE(store_->get_partition(0).has_holes());
  EXPECT_TRUE(has_payload(20, 20, kEntryBytes));
}

TEST_F(SegmentIndexTest, TruncatedSegmentIsFoundAtStart) {
  get_file(find_entry(20)->record_position).resize(10'000);
  restart();
  EXPECT_TRUE(store_->get_partition(0).header.gap.is_unbounded());
}

TEST_F(SegmentIndexTest, SegmentOfTinyEntriesHasNoIndex) {
  restart();
  const LogPosition position = write_entry(0)->record_position;
  while (get_sequence(write_entry(10)->record_position) == get_sequence(position)) {
  }
  ASSERT_TRUE(wait_until_durable());
  EXPECT_THAT(find_index_blocks(position), ElementsAre());
}

TEST(ScrubberTest, RateFollowsTheSizeOfTheLog) {
  constexpr uint64_t kPartBytes = 200'000;
  const auto compute_pass_duration = [](uint64_t log_bytes) {
    return (1ms + Scrubber::compute_pause(log_bytes, kPartBytes, 1ms, false)) * (log_bytes / kPartBytes);
  };
  EXPECT_THAT(compute_pass_duration(4'000'000'000'000), testing::AllOf(testing::Gt(12h), testing::Lt(24h)));
  EXPECT_THAT(compute_pass_duration(1'000'000'000), testing::AllOf(testing::Gt(3min), testing::Lt(6min)));
}

TEST_F(LogStoreTest, IdleEntryKeepsNoDeadSegmentsInTheLog) {
  restart(8 * kLimitBytes);
  write_entry(500'000);
  write_garbage(5 * kLimitBytes);
  EXPECT_LT(store_->get_segments().get_segment_count(), 14U);
  restart(8 * kLimitBytes);
  EXPECT_TRUE(has_payload(1, 1, 500'000));
}

}  // namespace
}  // namespace eagerpipe
