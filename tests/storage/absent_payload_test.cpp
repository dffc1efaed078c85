#include "storage/scrubber.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AbsentPayloadTest : public LogStoreTest {
 protected:
  static constexpr uint32_t kPayloadBytes = 5000;

  EntryPointer insert_absent_entry(const EntryHeader& header = {}, uint32_t payload_bytes = kPayloadBytes) {
    Entry entry;
    entry.fields.payload_bytes = payload_bytes;
    entry.set_header(0, get_header().last_index + 1, 1, header);
    const ByteView fields = view_object(entry.fields);
    Bytes descriptor(fields.begin(), fields.end());
    descriptor.insert(descriptor.end(), entry.tail.begin(), entry.tail.end());
    return store_->insert_absent_entry(descriptor);
  }

  bool supply_payload(const EntryPointer& entry) {
    PayloadWriter writer(*store_);
    append_payload(writer, entry->fields.index, entry->fields.payload_bytes);
    return writer.supply_payload(entry);
  }

  std::vector<EntryIndex> list_absent_indexes() {
    const PartitionCopy& copy = store_->get_partition(0);
    std::vector<EntryIndex> indexes;
    for (auto entry = copy.find_next_absent_entry(0); entry; entry = copy.find_next_absent_entry(indexes.back())) {
      indexes.push_back(entry->fields.index);
    }
    EXPECT_EQ(copy.get_absent_count(), indexes.size());
    return indexes;
  }

  void free_segment(LogPosition position) {
    while (store_->get_segments().get_head_sequence() <= get_sequence(position)) {
      write_garbage(1);
    }
  }
};

TEST_F(AbsentPayloadTest, SurvivesCompactionScrubbingAndRestartsWithoutBeingAHole) {
  insert_absent_entry({.metadata = to_bytes("metadata")});
  EXPECT_EQ(store_->get_used_bytes(), kEntryChargeBytes + 8);
  write_entry(100);
  EXPECT_FALSE(insert_absent_entry({}, 0)->is_absent);
  commit_all();
  for (int start = 0; start < 2; ++start) {
    write_garbage(2 * kLimitBytes);
    EXPECT_FALSE(has_payload(1, 1, kPayloadBytes));
    simulation_.run_for(3 * Scrubber::kPassInterval);
    const uint64_t used_bytes = store_->get_used_bytes();
    restart();
    EXPECT_EQ(store_->get_used_bytes(), used_bytes);
    EXPECT_THAT(list_absent_indexes(), ElementsAre(1));
    EXPECT_EQ(store_->get_partition(0).find_entry(1)->fields.payload_bytes, kPayloadBytes);
    EXPECT_FALSE(store_->get_partition(0).has_holes());
  }
}

TEST_F(AbsentPayloadTest, ListFollowsReleasesDropsAndSuppliedPayloads) {
  // The first entries are in the trees, and the others are recent.
  for (uint64_t key = 1; key <= 8; ++key) {
    insert_absent_entry({.key = key % 4});
    if (key == 4) {
      ASSERT_EQ(get_indexes().size(), 4U);
    }
  }
  EXPECT_TRUE(supply_payload(store_->get_partition(0).find_entry(2)));
  EXPECT_TRUE(supply_payload(store_->get_partition(0).find_entry(6)));
  write_entry(0, {.releases = {{1, 9}}});
  commit_all();
  EXPECT_THAT(list_absent_indexes(), ElementsAre(3, 4, 7, 8));
  store_->drop_entries(0, 4, 8);
  EXPECT_THAT(list_absent_indexes(), ElementsAre(3, 8));
}

TEST_F(AbsentPayloadTest, PowerLossLeavesTheDescriptorWithOrWithoutThePayload) {
  size_t absent_count = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const EntryIndex index = insert_absent_entry()->fields.index;
    commit_all();
    ASSERT_TRUE(wait_until_durable());
    ASSERT_TRUE(supply_payload(store_->get_partition(0).find_entry(index)));
    simulation_.run_for(50us * seed);
    stop();
    image_.lose_power(seed);
    restart();
    const EntryPointer entry = store_->get_partition(0).find_entry(index);
    ASSERT_NE(entry, nullptr);
    ASSERT_TRUE(entry->is_absent || has_payload(index, index, kPayloadBytes));
    absent_count += entry->is_absent ? 1 : 0;
  }
  EXPECT_GT(absent_count, 0U);
  EXPECT_LT(absent_count, 40U);
}

TEST_F(AbsentPayloadTest, DiscardedPayloadFreesItsChargeAndEndsItsReads) {
  const EntryPointer entry = write_entry(kPayloadBytes);
  commit_all();
  ASSERT_TRUE(wait_until_durable());
  image_.are_reads_blocked = true;
  std::optional<Slice> data;
  const PayloadRead read(store_->get_reader(), entry, 0, kPayloadBytes,
                         [&](Slice result) { data = std::move(result); });
  simulation_.run_for(1ms);
  store_->discard_payload(entry);
  {
    PayloadWriter writer(*store_);
    append_payload(writer, 1, kPayloadBytes, 2000);
    ASSERT_TRUE(writer.supply_payload(entry));
  }
  image_.are_reads_blocked = false;
  ASSERT_TRUE(simulation_.run_until([&] { return data.has_value(); }));
  EXPECT_TRUE(data->empty());
  EXPECT_TRUE(has_payload(1, 1, kPayloadBytes));

  store_->discard_payload(entry);
  EXPECT_EQ(store_->get_used_bytes(), kEntryChargeBytes);
  ASSERT_TRUE(wait_until_durable());
  restart();
  EXPECT_THAT(list_absent_indexes(), ElementsAre(1));
}

TEST_F(AbsentPayloadTest, PayloadOfAReleasedEntryIsAbandoned) {
  const EntryPointer entry = insert_absent_entry({.key = 1});
  write_entry(0, {.key = 1, .releases = {{1, 3}}});
  commit_all();
  EXPECT_FALSE(supply_payload(entry));
  EXPECT_EQ(store_->get_used_bytes(), 0U);
}

TEST_F(AbsentPayloadTest, PayloadIsSuppliedWhileTheCompactorReadsIt) {
  const EntryPointer entry = insert_absent_entry({}, 1100);
  PayloadWriter writer(*store_);
  append_payload(writer, 1, 1100);
  image_.are_reads_blocked = true;
  while (store_->get_copied_bytes() == 0) {
    write_garbage(1);
  }
  ASSERT_TRUE(writer.supply_payload(entry));
  image_.are_reads_blocked = false;
  write_garbage(2 * kLimitBytes);
  EXPECT_TRUE(has_payload(1, 1, 1100));
}

TEST_F(AbsentPayloadTest, EntryThatWasCopiedPastItsReleaseDoesNotReappear) {
  const LogPosition position = insert_absent_entry({.key = 1})->record_position;
  commit_all();
  write_garbage(600'000);
  const LogPosition release_position = write_entry(0, {.key = 1, .releases = {{1, 3}}})->record_position;
  free_segment(position);
  commit_all();
  free_segment(release_position);
  restart();
  EXPECT_THAT(get_indexes(), IsEmpty());
}

/// Entry 2 is committed and releases entry 1, which arrives after it, as in a restore.
class LateEntryTest : public AbsentPayloadTest {
 protected:
  void SetUp() override {
    store_->set_header(0, {.epoch = 1, .last_index = 1, .committed_index = 2});
    write_entry(0, {.key = 2, .releases = {{1, 2}}});
  }

  void insert_late_entry() {
    const EntryFields fields{.index = 1, .key = 1, .epoch = 1, .payload_bytes = kPayloadBytes};
    store_->insert_absent_entry(view_object(fields));
  }

  void release_second_entry() {
    write_entry(0, {.key = 3, .releases = {{2, 3}}});
    commit_all();
    write_entry(0, {.key = 4});  // Its record logs the commit.
    ASSERT_TRUE(wait_until_durable());
  }
};

TEST_F(LateEntryTest, DoesNotReappearFromTheSegmentOfItsRelease) {
  insert_late_entry();
  store_->apply_releases(store_->get_partition(0).find_entry(2));
  release_second_entry();
  restart();
  EXPECT_THAT(get_indexes(), ElementsAre(3, 4));
}

TEST_F(LateEntryTest, DoesNotReappearAfterAStartHasReleasedIt) {
  insert_late_entry();
  ASSERT_TRUE(wait_until_durable());
  restart();
  ASSERT_THAT(get_indexes(), ElementsAre(2));
  release_second_entry();
  restart();
  EXPECT_THAT(get_indexes(), ElementsAre(3, 4));
}

}  // namespace
}  // namespace eagerpipe
