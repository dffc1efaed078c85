// PartitionCopy with backlogs that are long enough to be packed.
#include <array>
#include <functional>
#include <map>
#include <random>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "storage/entry_id_list.h"
#include "storage/partition_copy.h"

namespace eagerpipe {
namespace {

constexpr size_t kFragmentHeaderBytes = sizeof(RecordPrefix) + sizeof(FragmentRecord);

std::string describe_entry(const Entry* entry) {
  if (entry == nullptr) {
    return "none";
  }
  const EntryFields& fields = entry->fields;
  std::string text = fmt::format("{} {} {} {} {} {} {} {} {} {} {}", fields.index, fields.key, fields.epoch,
                                 fields.payload_bytes, fields.partition, fields.metadata_bytes, entry->payload_id,
                                 entry->record_position, entry->is_absent, entry->is_archived, to_text(entry->tail));
  for (const Extent& extent : entry->extents) {
    text += fmt::format(" {}:{}+{}:{}", extent.position, extent.payload_offset, extent.size, extent.crc);
  }
  return text;
}

/// A result of one of eight streams, in a log that has thousands of partitions.
Entry make_result(EntryIndex index, std::mt19937_64& random) {
  const uint64_t stream_id = std::mt19937_64(index % 8)();
  const Bytes metadata = encode(stream_id, index / 8, static_cast<uint32_t>(index / 8), std::string("tenant"),
                                fmt::format("site-3-stream-{}", index % 8), uint32_t{1}, ~stream_id);
  Entry entry;
  entry.set_header(7, index, 1024, {.key = 1, .metadata = metadata});
  const auto size = static_cast<uint32_t>(1 + random() % 12'000);
  entry.fields.payload_bytes = size;
  entry.payload_id = index * 25'000'000 + random() % 1'000'000;
  entry.extents.push_back({entry.payload_id + kFragmentHeaderBytes, 0, size, static_cast<uint32_t>(random())});
  entry.record_position = entry.extents[0].position + size;
  return entry;
}

/// Has every layout, key and metadata that a row must keep.
Entry make_random_entry(EntryIndex index, std::mt19937_64& random) {
  Entry entry = make_result(index, random);
  entry.fields.key = random() % 5;
  entry.is_archived = index % 3 == 0;
  entry.fields.epoch = random() % 20 == 0 ? static_cast<uint32_t>(random()) : 1024;
  switch (random() % 12) {
    case 0:
      entry.is_absent = true;
      entry.extents.clear();
      entry.payload_id = EntryRecord::kAbsentPayloadId;
      break;
    case 1:
      entry.extents.push_back({random() >> 8, entry.fields.payload_bytes, 100, 5});
      entry.fields.payload_bytes += 100;
      break;
    case 2:
      entry.extents.clear();
      entry.payload_id = entry.fields.payload_bytes = 0;
      break;
    case 3:
      entry.tail.resize(random() % 4 * 200);
      std::ranges::generate(entry.tail, [&] { return random() % 16 == 0 ? random() : 0; });
      entry.fields.metadata_bytes = entry.tail.size();
      break;
    default:
      break;
  }
  return entry;
}

/// The parameter is the seed.
class PackedCopyTest : public testing::TestWithParam<uint64_t> {
 protected:
  using Model = std::map<EntryIndex, Entry>;

  const Entry* get_entry(Model::const_iterator position) const {
    return position == model_.end() ? nullptr : &position->second;
  }

  /// Returns the handler for a removal of the entries that `is_removed` selects, which leave the model at once.
  auto expect_removal(const std::function<bool(const Entry&)>& is_removed) {
    for (const auto& [index, entry] : model_) {
      if (is_removed(entry)) {
        expected_removals_.emplace(index, entry);
      }
    }
    std::erase_if(model_, [&](const auto& item) { return is_removed(item.second); });
    return [this](const EntryPointer& entry) {
      EXPECT_EQ(describe_entry(entry.get()), describe_entry(&expected_removals_.at(entry->fields.index)));
      expected_removals_.erase(entry->fields.index);
    };
  }

  void insert_entry() {
    // Some entries arrive out of order, as in a backfill.
    const EntryIndex index =
        random_() % 30 == 0 ? draw_index() + 1 : last_index_ + 1 + random_() % 10 * (random_() % 2);
    if (const auto [position, is_new] = model_.emplace(index, make_random_entry(index, random_)); is_new) {
      copy_.insert(std::make_shared<Entry>(position->second));
      last_index_ = std::max(last_index_, index);
      copy_.header.committed_index = last_index_ - std::min<EntryIndex>(last_index_, 20);
    }
  }

  /// Moves the record of an entry, as the compactor does, and keeps the entry for some steps.
  void change_entry(EntryIndex index) {
    if (const EntryPointer entry = copy_.find_next_entry(index)) {
      entry->record_position = model_.at(entry->fields.index).record_position = random_() >> 1;
      held_entries_[random_() % held_entries_.size()] = entry;
    }
    for (const EntryPointer& entry : held_entries_) {
      if (entry != nullptr && model_.contains(entry->fields.index) &&
          describe_entry(entry.get()) == describe_entry(&model_.at(entry->fields.index))) {
        ASSERT_EQ(copy_.find_entry(entry->fields.index), entry);
      }
    }
  }

  void remove_entries(EntryIndex index) {
    if (random_() % 2 == 0) {
      const Release release{random_() % 5, index / 2};
      Entry releasing;
      releasing.set_header(7, last_index_ + 1, 1, {.releases = {release}});
      copy_.apply_releases(releasing, expect_removal([&](const Entry& entry) {
                             return entry.fields.key == release.key && entry.fields.index < release.end_index;
                           }));
    } else {
      const EntryIndex end_index = index + random_() % 1000;
      copy_.remove_range(index, end_index, expect_removal([&](const Entry& entry) {
                           return index <= entry.fields.index && entry.fields.index < end_index;
                         }));
    }
    ASSERT_TRUE(expected_removals_.empty());
  }

  void check_searches(EntryIndex index) {
    const auto next = model_.upper_bound(index);
    ASSERT_EQ(describe_entry(copy_.peek_next_entry(index).get()), describe_entry(get_entry(next)));
    ASSERT_EQ(describe_entry(copy_.find_entry(index).get()), describe_entry(get_entry(model_.find(index))));
    const auto absent = std::find_if(next, model_.end(), [](const auto& item) { return item.second.is_absent; });
    ASSERT_EQ(describe_entry(copy_.find_next_absent_entry(index).get()), describe_entry(get_entry(absent)));
    ASSERT_EQ(describe_entry(copy_.find_next_entry(index).get()), describe_entry(get_entry(next)));
    std::vector<EntryIndex> last_indexes;
    const size_t count = random_() % 300;
    for (auto position = model_.lower_bound(index); position != model_.begin() && last_indexes.size() < count;) {
      last_indexes.push_back((--position)->first);
    }
    ASSERT_EQ(copy_.list_last_indexes(index, count), last_indexes);
  }

  EntryIndex draw_index() { return random_() % (last_index_ + 2); }

  std::mt19937_64 random_{GetParam()};
  PartitionCopy copy_;
  Model model_;
  Model expected_removals_;
  std::array<EntryPointer, 4> held_entries_;
  EntryIndex last_index_ = 0;
};

TEST_P(PackedCopyTest, EqualsAnOrderedMap) {
  for (int step = 0; step < 8000 && !HasFailure(); ++step) {
    insert_entry();
    if (const uint64_t choice = random_() % 400; choice == 0) {
      remove_entries(draw_index());
    } else if (choice < 20) {
      change_entry(draw_index());
    } else if (choice < 40) {
      check_searches(draw_index());
    }
    ASSERT_EQ(copy_.get_entry_count(), model_.size());
  }
  EXPECT_LT(copy_.get_unpacked_count(), model_.size() / 10);
  EXPECT_EQ(copy_.get_absent_count(), std::ranges::count_if(model_, [](auto& item) { return item.second.is_absent; }));
  auto expected = model_.begin();
  for (const auto& [index, entry] : copy_.get_entries()) {
    ASSERT_EQ(describe_entry(entry.get()), describe_entry(get_entry(expected++)));
  }
  EXPECT_EQ(expected, model_.end());
}

INSTANTIATE_TEST_SUITE_P(Seeds, PackedCopyTest, testing::Range<uint64_t>(0, 4));

TEST(PackedEntriesTest, ReadingABacklogLeavesItPacked) {
  std::mt19937_64 random(1);
  PartitionCopy copy;
  for (EntryIndex index = 1; index <= 5000; ++index) {
    copy.insert(std::make_shared<Entry>(make_result(index, random)));
    copy.header.committed_index = index;
  }
  for (EntryIndex index = 1; index <= 5000; ++index) {
    ASSERT_EQ(copy.find_entry(index)->fields.index, index);
    ASSERT_LE(copy.get_unpacked_count(), 40);
  }
}

TEST(PackedEntriesTest, ResultTakesAboutTwentyBytes) {
  std::mt19937_64 random(1);
  PackedRun run;
  PackedRunCursor cursor;
  cursor.rewind(&run);
  for (EntryIndex index = 1000; !run.is_full(); ++index) {
    cursor.append_row(make_result(index, random));
  }
  EXPECT_LE(run.rows.size() / run.row_count, 20);
}

TEST(EntryIdListTest, KeepsIdentifiersAndOmitsRepetitions) {
  const std::vector<EntryId> ids{{0, 1}, {65535, UINT64_MAX - 1}, {3, 1ULL << 40}, {3, 7}, {0, 1}};
  EntryIdList list;
  for (const EntryId id : ids) {
    list.add(id);
    list.add(id);
  }
  EXPECT_EQ(list.decode_ids(), ids);
}

}  // namespace
}  // namespace eagerpipe
