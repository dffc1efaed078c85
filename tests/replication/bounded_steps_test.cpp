// I14: what a map change costs one iteration of the event loop does not grow with the stored entries.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "replication/manifest_comparison.h"
#include "replication/step_queue.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe::replication {
namespace {

using testing::ElementsAre;

constexpr size_t kMaxChangedEntryCount = StepQueue::kIterationBudget / StepQueue::kEntryChangeCost;

/// A role that counts the entries that it loads and unloads.
class CountingRole final : public LogHandler {
 public:
  explicit CountingRole(ReplicatedLog& log) : log_(log) { log.set_handler(*this); }

  bool load_partition(PartitionId partition, size_t max_count) override {
    return log_.visit_next_entries(partition, loaded_indexes_[partition], max_count,
                                   [&](const EntryView& /*entry*/) { on_committed(partition, {}); });
  }
  void cancel_loading(PartitionId partition) override { on_partition_lost(partition); }
  void on_partition_acquired(PartitionId /*partition*/) override { ++acquisition_count; }
  void on_partition_lost(PartitionId partition) override {
    entry_count -= std::exchange(counts_[partition], 0);
    loaded_indexes_.erase(partition);
  }
  void on_committed(PartitionId partition, const EntryView& /*entry*/) override {
    ++counts_[partition];
    ++entry_count;
  }
  void on_log_writable() override {}

  size_t entry_count = 0;
  size_t acquisition_count = 0;

 private:
  ReplicatedLog& log_;
  std::map<PartitionId, EntryIndex> loaded_indexes_;
  std::map<PartitionId, size_t> counts_;
};

/// Node 0 is the primary of all partitions, and node 1 their backup.
class BoundedStepsTest : public testing::Test {
 protected:
  static constexpr size_t kEntryCount = 100'000;

  void fill_partitions(size_t partition_count) {
    partition_count_ = partition_count;
    cluster_.emplace(1, 3, partition_count, 256U << 20);
    assign_all({cluster_->make_holder(0), cluster_->make_holder(1, HolderState::kBackfilling)});
    ASSERT_TRUE(cluster_->wait_until_fully_replicated());
    for (NodeId node = 0; node < 3; ++node) {
      roles_.emplace_back(get_log(node));
    }
    for (size_t i = 0; i < kEntryCount; ++i) {
      const auto partition = static_cast<PartitionId>(i % partition_count);
      ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return get_log(0).is_writable(partition); }));
      get_log(0).begin_entry(partition, 0, SpaceClass::kData)->finish({.key = i});
    }
    ASSERT_TRUE(cluster_->get_simulation().run_until([this] { return roles_[0].entry_count == kEntryCount; }));
    cluster_->get_simulation().run_for(200ms);
  }

  LogShard& get_log(NodeId node) { return *cluster_->get_process(node).log; }
  size_t count_stored_entries(NodeId node) { return get_log(node).get_used_bytes() / kEntryChargeBytes; }

  void assign_all(const Holders& holders) {
    for (size_t partition = 0; partition < partition_count_; ++partition) {
      cluster_->assign(partition, holders);
    }
    cluster_->publish_map();
  }

  /// Returns the largest change of `get_count` in one iteration, on its way to `final_count`.
  size_t measure_largest_step(const std::function<size_t()>& get_count, size_t final_count) {
    size_t count = get_count();
    size_t largest_step = 0;
    EXPECT_TRUE(cluster_->get_simulation().run_until([&] {
      const size_t previous_count = std::exchange(count, get_count());
      largest_step = std::max(largest_step, std::max(count, previous_count) - std::min(count, previous_count));
      return count == final_count;
    }));
    return largest_step;
  }

  size_t partition_count_ = 0;
  std::deque<CountingRole> roles_;
  std::optional<LogCluster> cluster_;
};

TEST_F(BoundedStepsTest, AcquiresManyPartitionsInSteps) {
  fill_partitions(1000);
  assign_all({cluster_->make_holder(1), cluster_->make_holder(0)});
  EXPECT_LE(measure_largest_step([this] { return roles_[1].entry_count; }, kEntryCount), kMaxChangedEntryCount + 100);
}

TEST_F(BoundedStepsTest, LoadsALargePartitionInStepsAcrossEpochs) {
  fill_partitions(1);
  const auto count_loaded_entries = [this] { return roles_[1].entry_count; };
  const auto assign_at_once = [this](NodeId primary, NodeId backup) {
    cluster_->assign(0, {cluster_->make_holder(primary), cluster_->make_holder(backup)});
    cluster_->deliver_map(0);
    cluster_->deliver_map(1);
  };
  assign_at_once(1, 0);
  EXPECT_LE(measure_largest_step(count_loaded_entries, 2 * kMaxChangedEntryCount), kMaxChangedEntryCount);
  assign_at_once(0, 1);
  EXPECT_EQ(count_loaded_entries(), 0U);

  assign_at_once(1, 0);
  EXPECT_LE(measure_largest_step(count_loaded_entries, 2 * kMaxChangedEntryCount), kMaxChangedEntryCount);
  assign_at_once(1, 0);
  EXPECT_EQ(count_loaded_entries(), 2 * kMaxChangedEntryCount);
  EXPECT_EQ(roles_[1].acquisition_count, 0U);
  EXPECT_LE(measure_largest_step(count_loaded_entries, kEntryCount), kMaxChangedEntryCount);
  EXPECT_EQ(roles_[1].acquisition_count, 1U);
}

TEST_F(BoundedStepsTest, LosesManyPartitionsInSteps) {
  fill_partitions(1000);
  assign_all({cluster_->make_holder(1), cluster_->make_holder(0)});
  // The iteration that gets the map also runs the first queued step.
  EXPECT_LE(measure_largest_step([this] { return roles_[0].entry_count; }, 0), 2 * (kMaxChangedEntryCount + 100));
}

TEST_F(BoundedStepsTest, BackfillsAndDropsALargePartitionInSteps) {
  fill_partitions(1);
  assign_all({cluster_->make_holder(0), cluster_->make_holder(2, HolderState::kBackfilling)});
  EXPECT_LE(measure_largest_step([this] { return count_stored_entries(2); }, kEntryCount), kMaxChangedEntryCount);
  cluster_->get_simulation().run_for(200ms);
  cluster_->run_controller();
  EXPECT_LE(measure_largest_step([this] { return count_stored_entries(1); }, 0), kMaxChangedEntryCount + 1);
  assign_all({cluster_->make_holder(2), cluster_->make_holder(0)});
  EXPECT_TRUE(cluster_->get_simulation().run_until([this] { return roles_[2].entry_count == kEntryCount; }));
}

TEST(ManifestComparisonTest, GivesTheSameResultWithAnyBudget) {
  PartitionCopy copy;
  for (const auto& [index, epoch] : {std::pair(1, 1), {2, 1}, {3, 1}, {6, 1}, {9, 1}, {12, 1}}) {
    auto entry = std::make_shared<Entry>();
    entry->set_header(0, index, epoch, {});
    copy.insert(std::move(entry));
  }
  const Manifest manifest{.committed_index = 8, .last_index = 10, .runs = {{2, 1, 1}, {4, 3, 1}, {8, 3, 2}}};
  for (const int64_t step_budget : {1, 3, 100}) {
    ManifestComparison comparison(copy, manifest, false);
    int64_t step_count = 1;
    for (int64_t budget = step_budget; !comparison.compare_entries(budget); budget = step_budget) {
      ++step_count;
    }
    EXPECT_EQ(step_count, (7 + step_budget - 1) / step_budget);
    EXPECT_THAT(comparison.get_dropped_ranges(),
                ElementsAre(IndexRange{1, 2}, IndexRange{3, 6}, IndexRange{7, UINT64_MAX}));
    EXPECT_THAT(comparison.take_missing_ranges(), ElementsAre(IndexRange{4, 6}, IndexRange{8, 11}));
    EXPECT_EQ(comparison.get_header(), (CopyHeader{0, {4, 8, 2}, 8, 8}));
  }
}

TEST(LargeManifestTest, ArrivesAlthoughItExceedsTheControlQueueOfItsLink) {
  constexpr uint64_t kLimitBytes = 1U << 30;
  // Every second index is live, so each entry is a run of 16 bytes.
  constexpr EntryIndex kLastIndex = 2'600'000;
  LogCluster cluster(1, 2, 1, kLimitBytes);
  Simulation& simulation = cluster.get_simulation();
  cluster.stop_node(0, false);
  {
    EventLoop& loop = simulation.add_process("writer").get_loop();
    BufferPool pool(BufferPool::kMinLimitBytes, true);
    SimulatedDisk disk(loop, cluster.get_image(0));
    LogStore store(loop, pool, disk, kLimitBytes, 0);
    store.set_header(0, {.epoch = 1, .last_index = kLastIndex, .committed_index = kLastIndex});
    for (EntryIndex index = 2; index <= kLastIndex; index += 2) {
      ASSERT_TRUE(store.is_writable() || simulation.run_until([&] { return store.is_writable(); }));
      PayloadWriter writer(store);
      writer.close_payload().set_header(0, index, 1, {});
      writer.finish();
    }
    simulation.run_for(100ms);
  }
  cluster.start_node(0);
  CountingRole role(*cluster.get_process(0).log);
  cluster.assign(0, {cluster.make_holder(0), cluster.make_holder(1, HolderState::kBackfilling)});
  cluster.publish_map();
  EXPECT_TRUE(simulation.run_until([&] { return cluster.get_process(1).log->get_next_index(0) > kLastIndex; }, 2s));
}

}  // namespace
}  // namespace eagerpipe::replication
