#include "ingress/capture_table.h"

#include <numeric>

#include <gmock/gmock.h>

#include "tests/client/client_fixture.h"
#include "tests/sink/memory_log.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;

constexpr Duration kLifetime = 7 * 24h;

class CaptureTableTest : public testing::Test, LogHandler {
 protected:
  CaptureTableTest() {
    log_.capacity_bytes = 10'000'000;
    log_.set_handler(*this);
    log_.acquire_partition();
  }

  /// Chunk `sequence` extends each of `keys` from the offset `sequence` to the next, which is also its checksum.
  void store_progress(const std::string& name, uint64_t sequence, const std::vector<uint64_t>& keys,
                      uint64_t result_count = 0, uint32_t generation = 0) {
    CaptureProgress progress{sequence + 1};
    for (const uint64_t key : keys) {
      progress.prefixes.push_back({key, sequence + 1, sequence + 1, sequence});
    }
    ASSERT_TRUE(table_->store_progress({0, make_name_key("acme", name), generation, sequence, result_count}, progress));
    advance_time(1ms);
  }

  void advance_time(Duration duration) {
    Timer timer(node_.process,
                [this] { table_->maintain_partition(0, [this](const NameKey&) { return generation_; }); });
    timer.start_after(duration);
    simulation_.run_for(duration + 1ms);
  }

  void change_primary() {
    log_.lose_partition();
    log_.acquire_partition();
  }

  /// Joins all pages.
  CapturePage list_records(const std::string& name) const {
    CapturePage all{.next_cursor = CapturePage::kFirstCursor};
    while (all.next_cursor != 0) {
      const CapturePage page = table_->list_records(0, make_name_key("acme", name), all.next_cursor);
      EXPECT_LE(encode(StreamOpened{.captures = page}).size(), kMaxControlMessageBytes);
      all.records.insert(all.records.end(), page.records.begin(), page.records.end());
      all.next_cursor = page.next_cursor;
      all.is_incomplete |= page.is_incomplete;
    }
    return all;
  }

  /// The key and the offset of each record.
  std::vector<std::pair<uint64_t, uint64_t>> list_prefixes(const std::string& name) const {
    std::vector<std::pair<uint64_t, uint64_t>> prefixes;
    for (const CaptureRecord& record : list_records(name).records) {
      prefixes.emplace_back(record.prefix.key, record.prefix.offset);
    }
    return prefixes;
  }

  static std::vector<uint64_t> make_keys(uint64_t first, size_t count) {
    std::vector<uint64_t> keys(count);
    std::iota(keys.begin(), keys.end(), first);
    return keys;
  }

  Simulation simulation_{1};
  TestProcess node_{simulation_, "ingress"};
  MemoryLog log_{node_.process, node_.pool};
  TombstoneTable tombstones_{node_.process, log_, 1, kLifetime};
  std::optional<CaptureTable> table_;
  /// The latest of every name.
  std::optional<uint32_t> generation_ = 0;

 private:
  void on_partition_acquired(PartitionId partition) override {
    tombstones_.add_partition(partition);
    table_.emplace(log_, tombstones_);
    EntryIndex index = 0;
    log_.visit_next_entries(partition, index, SIZE_MAX,
                            [&](const EntryView& entry) { table_->load_block(partition, entry); });
  }
  void on_partition_lost(PartitionId partition) override {
    table_->drop_partition(partition);
    tombstones_.drop_partition(partition);
  }
  void on_committed(PartitionId /*partition*/, const EntryView& /*entry*/) override {}
  void on_log_writable() override {}
};

TEST_F(CaptureTableTest, GrowingFileKeepsOnlyTheRecordsThatAnAbortCanNeed) {
  for (uint64_t sequence = 0; sequence < 500; ++sequence) {
    store_progress("ring", sequence, {7}, sequence - std::min<uint64_t>(sequence, 1));
  }
  change_primary();
  EXPECT_THAT(list_prefixes("ring"), ElementsAre(std::pair(7, 498), std::pair(7, 499), std::pair(7, 500)));
}

TEST_F(CaptureTableTest, ChunkOfAnotherSessionDeletesTheRecordsOfThoseThatNeverArrived) {
  store_progress("ring", 0, {1});
  for (uint64_t sequence = 1; sequence <= 5; ++sequence) {
    store_progress("ring", sequence, make_keys(100 * sequence, CaptureProgress::kMaxPrefixCount));
  }
  change_primary();
  store_progress("ring", 1, {});
  store_progress("ring", 2, {2});
  store_progress("ring", 2, {2});
  change_primary();
  EXPECT_THAT(list_prefixes("ring"), ElementsAre(std::pair(1, 1), std::pair(2, 3)));
}

TEST_F(CaptureTableTest, NextGenerationDeletesNoRecord) {
  store_progress("ring", 5, {1});
  store_progress("ring", 0, {2}, 0, 1);
  EXPECT_THAT(list_prefixes("ring"), ElementsAre(std::pair(1, 6), std::pair(2, 1)));
}

TEST_F(CaptureTableTest, RecordsExpireUnlessTheirGenerationIsTheLatest) {
  store_progress("ring", 0, {1});
  advance_time(2 * kLifetime);
  EXPECT_EQ(list_records("ring").records.size(), 1);
  generation_ = 1;
  advance_time(kLifetime - 1h);
  EXPECT_EQ(list_records("ring").records.size(), 1);
  advance_time(2h);
  change_primary();
  EXPECT_TRUE(list_records("ring").records.empty());
}

TEST_F(CaptureTableTest, LargeNameLosesItsOldestRecordsAndLeavesOthersTheirs) {
  store_progress("small", 0, make_keys(1, 50));
  for (uint64_t sequence = 0; sequence < 200; ++sequence) {
    store_progress("large", sequence, make_keys(100 * sequence, 100));
  }
  store_progress("new", 0, make_keys(1, 100));
  change_primary();
  EXPECT_LT(log_.get_usage(0).used_bytes, log_.capacity_bytes / 40);
  const CapturePage large = list_records("large");
  EXPECT_TRUE(large.is_incomplete);
  EXPECT_GT(large.records.size(), 2000);
  EXPECT_EQ(large.records.back().prefix.key, 19'999);
  for (const auto& [name, count] : {std::pair("small", 50), std::pair("new", 100)}) {
    EXPECT_EQ(list_records(name).records.size(), count);
    EXPECT_FALSE(list_records(name).is_incomplete);
  }
}

}  // namespace
}  // namespace eagerpipe
