#include "storage/partition_copy.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

EntryPointer make_entry(EntryIndex index, const EntryHeader& header) {
  auto entry = std::make_shared<Entry>();
  entry->set_header(0, index, 1, header);
  return entry;
}

EntryIndex get_index_or_zero(const EntryPointer& entry) {
  return entry == nullptr ? 0 : entry->fields.index;
}

/// The parameter is the number of operations between releases, so that some runs overflow the array of recent entries.
class PartitionCopyTest : public testing::TestWithParam<uint64_t> {};

TEST_P(PartitionCopyTest, EqualsAnOrderedMap) {
  std::mt19937_64 random(GetParam());
  PartitionCopy copy;
  std::map<EntryIndex, uint64_t> keys;
  EntryIndex last_index = 0;
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t key = random() % 8;
    // A few entries arrive out of order, as in a backfill.
    const EntryIndex index = random() % 500 == 0 ? 1 + random() % (last_index + 1) : last_index + 1 + random() % 2;
    if (keys.emplace(index, key).second) {
      copy.insert(make_entry(index, {.key = key}));
      last_index = std::max(last_index, index);
    }
    const EntryIndex probe_index = last_index - random() % std::min<EntryIndex>(last_index, 400);
    if (random() % GetParam() == 0) {
      size_t removed_count = 0;
      copy.apply_releases(*make_entry(last_index + 1, {.releases = {{key, probe_index}}}),
                          [&](const EntryPointer& entry) { removed_count += entry->fields.key == key ? 1 : 0; });
      ASSERT_EQ(removed_count,
                std::erase_if(keys, [&](const auto& item) { return item.second == key && item.first < probe_index; }));
    }
    const auto next = keys.upper_bound(probe_index);
    ASSERT_EQ(get_index_or_zero(copy.find_next_entry(probe_index)), next == keys.end() ? 0 : next->first);
    ASSERT_EQ(get_index_or_zero(copy.find_entry(probe_index)), keys.contains(probe_index) ? probe_index : 0);
    ASSERT_EQ(copy.get_entry_count(), keys.size());
  }
  std::map<EntryIndex, uint64_t> actual_keys;
  for (const auto& [index, entry] : copy.get_entries()) {
    actual_keys[index] = entry->fields.key;
  }
  EXPECT_EQ(actual_keys, keys);
}

INSTANTIATE_TEST_SUITE_P(ReleaseIntervals, PartitionCopyTest, testing::Values(3, 50, 2000));

}  // namespace
}  // namespace eagerpipe
