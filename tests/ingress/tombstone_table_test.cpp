#include "ingress/tombstone_table.h"

#include "tests/client/client_fixture.h"
#include "tests/sink/memory_log.h"

namespace eagerpipe {
namespace {

constexpr Duration kLifetime = 7 * 24h;

class TombstoneTableTest : public testing::Test, LogHandler {
 protected:
  TombstoneTableTest() {
    log_.set_handler(*this);
    log_.acquire_partition();
  }

  void store_tombstone(const std::string& name, uint32_t generation = 0, const std::string& tenant = "acme") {
    const StreamRecord record{.info = {tenant, name, generation}, .tap_id = 7, .final_position = {1, 2, 3, true}};
    ASSERT_TRUE(table_->store_tombstone(0, next_stream_id_ += kEntryKindMask + 1, record));
    advance_time(1ms);
  }

  void advance_time(Duration duration) {
    // The clock of a process advances only when it has an event.
    Timer timer(node_.process, [this] { table_->maintain_partition(0); });
    timer.start_after(duration);
    simulation_.run_for(duration + 1ms);
  }

  void change_primary() {
    log_.lose_partition();
    log_.acquire_partition();
  }

  std::optional<Tombstone> find_tombstone(const std::string& name) {
    return table_->find_latest(0, make_name_key("acme", name));
  }

  bool has_space(const std::string& tenant) {
    return table_->has_space(tenant, [] { return 1; });
  }

  Simulation simulation_{1};
  TestProcess node_{simulation_, "ingress"};
  MemoryLog log_{node_.process, node_.pool};
  std::optional<TombstoneTable> table_;

 private:
  void on_partition_acquired(PartitionId partition) override {
    table_.emplace(node_.process, log_, 1, kLifetime).add_partition(partition);
    EntryIndex index = 0;
    log_.visit_next_entries(partition, index, SIZE_MAX,
                            [&](const EntryView& entry) { table_->load_block(partition, entry); });
  }
  void on_partition_lost(PartitionId partition) override { table_->drop_partition(partition); }
  void on_committed(PartitionId /*partition*/, const EntryView& /*entry*/) override {}
  void on_log_writable() override {}

  uint64_t next_stream_id_ = 0;
};

TEST_F(TombstoneTableTest, FullLogRefusesTheLargestTenantAndForgetsNoStream) {
  const auto make_name = [](size_t index) { return std::string(200, 'n') + std::to_string(index); };
  size_t count = 0;
  for (; has_space("acme"); ++count) {
    store_tombstone(make_name(count));
    // Compact tombstones take up to 45%, and the newest with their names 7%.
    ASSERT_LT(table_->get_byte_count(), log_.capacity_bytes / 100 * 53);
  }
  EXPECT_TRUE(has_space("other"));
  change_primary();
  for (size_t index = 0; index < count; ++index) {
    const std::optional<Tombstone> tombstone = find_tombstone(make_name(index));
    ASSERT_TRUE(tombstone) << index;
    ASSERT_EQ(std::pair(tombstone->tap_id, tombstone->final_position.stream_checksum), std::pair(7UL, 3UL));
  }
  advance_time(kLifetime + 1h);
  EXPECT_TRUE(has_space("acme"));
}

// A quarantined chunk delays the tombstone of its generation until it is deleted.
TEST_F(TombstoneTableTest, LateTombstoneOfAnEarlierGenerationHidesNoLaterOne) {
  const auto get_unused_generation = [&] { return table_->get_unused_generation(0, make_name_key("acme", "site")); };
  store_tombstone("site", 1);
  advance_time(kLifetime / 2);
  store_tombstone("keeps the block");
  advance_time(kLifetime / 2 + 1h);
  store_tombstone("site", 0);
  EXPECT_EQ(get_unused_generation(), 2);
  change_primary();
  EXPECT_EQ(get_unused_generation(), 2);
  advance_time(kLifetime + 1h);
  EXPECT_EQ(get_unused_generation(), 2);
}

TEST_F(TombstoneTableTest, GenerationsOfExpiredTombstonesStayUsed) {
  constexpr uint32_t kNameCount = 500;
  for (uint32_t index = 0; index < kNameCount; ++index) {
    store_tombstone(std::to_string(index), index % 7);
  }
  advance_time(kLifetime + 1h);
  change_primary();
  EXPECT_EQ(table_->get_byte_count(), 0);
  for (uint32_t index = 0; index < kNameCount; ++index) {
    EXPECT_GT(table_->get_unused_generation(0, make_name_key("acme", std::to_string(index))), index % 7);
  }
  EXPECT_EQ(table_->get_unused_generation(0, make_name_key("other", "0")), 0);
}

TEST_F(TombstoneTableTest, LifetimeDoesNotFollowAStepOfTheWallClock) {
  store_tombstone("capture");
  // The wall clock was 8 days behind when the stream ended.
  Bytes& metadata = log_.entries.rbegin()->second.metadata;
  TombstoneBlock block = decode_tombstone_block(metadata);
  for (int64_t* time_s :
       {&block.tombstones[0].finish_time_s, &block.clock_reading.time_s, &block.clock_reading.wall_time_s}) {
    *time_s -= 8 * 24h / 1s;
  }
  metadata = encode_tombstone_block(block);
  for (Duration age{}; age < kLifetime; age += 10min) {
    change_primary();
    ASSERT_TRUE(find_tombstone("capture"));
    advance_time(10min);
  }
  advance_time(1h);
  EXPECT_FALSE(find_tombstone("capture"));
}

}  // namespace
}  // namespace eagerpipe
