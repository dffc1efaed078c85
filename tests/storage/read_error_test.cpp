// A read that fails or blocks is a failing disk, and never zeros or free space.
#include "storage/scrubber.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;

/// The log has one committed entry in three segments, and no loss marker.
class ReadErrorTest : public LogStoreTest {
 protected:
  static constexpr size_t kEntryBytes = 300'000;

  void SetUp() override {
    entry_ = write_entry(kEntryBytes);
    commit_all();
    store_->clear_loss_marker();
    simulation_.run_for(2s);
  }

  void fail_all_reads() {
    image_.is_page_unreadable = [](FileId /*file*/, uint64_t /*offset*/) { return true; };
  }

  void fail_page(LogPosition position) {
    const Bytes* bytes = &get_file(position);
    const FileId failing_file =
        std::ranges::find(image_.files, bytes, [](const auto& file) { return &file.second; })->first;
    image_.is_page_unreadable = [=](FileId file, uint64_t offset) {
      return file == failing_file && offset == get_offset(position) / 4096 * 4096;
    };
  }

  void fail_newest_header() { fail_page(make_position(get_sequence(entry_->record_position), 0)); }

  bool wait_for_disk_error(Duration timeout) {
    return simulation_.run_until([this] { return !store_->describe_disk_error().empty(); }, timeout);
  }

  EntryPointer entry_;
};

TEST_F(ReadErrorTest, UnreadableHeaderOfTheNewestSegmentIsALoss) {
  fail_newest_header();
  restart();
  EXPECT_TRUE(get_header().gap.is_unbounded());
  EXPECT_TRUE(store_->get_loss_marker().is_set());
  ASSERT_TRUE(simulation_.run_until([this] { return store_->get_segments().get_sync_count() > 0; }, 1s));
  restart();
  EXPECT_TRUE(get_header().gap.is_unbounded());
}

TEST_F(ReadErrorTest, UnreadableLastPageIsNoTornWrite) {
  fail_page(store_->get_segments().get_durable_position() - 1);
  restart();
  EXPECT_TRUE(get_header().gap.is_unbounded());
}

TEST_F(ReadErrorTest, FilesThatAreReadableAgainDoNotReplaceLaterEntries) {
  const auto stale_files = image_.files;
  image_.is_page_unreadable = [](FileId /*file*/, uint64_t offset) { return offset == 0; };
  restart();
  image_.is_page_unreadable = nullptr;
  store_->set_header(0, {.epoch = 2});
  write_entry(777);
  ASSERT_TRUE(wait_until_durable());
  // As if their removal had failed.
  image_.files.insert(stale_files.begin(), stale_files.end());
  restart();
  EXPECT_EQ(get_header(), (CopyHeader{.epoch = 2, .last_index = 1}));
  EXPECT_TRUE(has_payload(1, 1, 777));
}

TEST_F(ReadErrorTest, StartDuringAnOutageIsRefusedAndLosesNothing) {
  fail_all_reads();
  EXPECT_THAT([&] { restart(); }, testing::ThrowsMessage<Error>(HasSubstr("Repair the disk and start the node again")));
  image_.is_page_unreadable = nullptr;
  restart();
  EXPECT_FALSE(store_->get_loss_marker().is_set() || store_->get_partition(0).has_holes());
  EXPECT_TRUE(has_payload(1, 1, kEntryBytes));
}

TEST_F(ReadErrorTest, OutageIsReportedThroughoutAndDiscardsNoPayload) {
  fail_all_reads();
  ASSERT_TRUE(wait_for_disk_error(2 * Scrubber::kPassInterval));
  EXPECT_THAT(store_->describe_disk_error(), HasSubstr("Input/output error"));
  Slice data;
  const PayloadRead read(store_->get_reader(), entry_, 0, 100, [&](Slice result) { data = std::move(result); });
  EXPECT_FALSE(simulation_.run_until([this] { return store_->describe_disk_error().empty(); }, 100s));
  image_.is_page_unreadable = nullptr;
  simulation_.run_for(ReadHealth::kFailureLifetime + 1s);
  EXPECT_EQ(data.size(), 100U);
  EXPECT_EQ(store_->describe_disk_error(), "");
  EXPECT_TRUE(has_payload(1, 1, kEntryBytes));
}

TEST_F(ReadErrorTest, BadSectorMakesItsEntryCorruptEvenAtTheEndOfTheLog) {
  const LogPosition position = write_entry(10)->extents[0].position;
  ASSERT_TRUE(wait_until_durable());
  fail_page(position);
  EXPECT_FALSE(has_payload(2, 2, 10));
  EXPECT_THAT(store_->get_partition(0).get_corrupt_indexes(), testing::ElementsAre(2));
  EXPECT_THAT(store_->describe_disk_error(), HasSubstr("Input/output error"));
}

TEST_F(ReadErrorTest, DiskFailsIfDamageRecursInNewData) {
  flip_byte(entry_->extents.front().position);
  flip_byte(entry_->extents.back().position);
  EXPECT_FALSE(wait_for_disk_error(3 * Scrubber::kPassInterval));
  const LogPosition position = write_entry(5000)->extents[0].position;
  ASSERT_TRUE(wait_until_durable());
  flip_byte(position);
  EXPECT_TRUE(wait_for_disk_error(3 * Scrubber::kPassInterval));
}

}  // namespace
}  // namespace eagerpipe
