#include "sink/result_index.h"

#include <array>
#include <deque>
#include <random>

#include <gtest/gtest.h>

#include "sink/sink_stream.h"

namespace eagerpipe {
namespace {

/// The parameter is the mean number of records between two whose fields exceed those of a row.
class ResultIndexTest : public testing::TestWithParam<uint64_t> {
 protected:
  bool is_rare_case() { return random_() % GetParam() == 0; }

  void append_record() {
    SinkStream& stream = streams_[random_() % streams_.size()];
    stream.appended.sequence += is_rare_case() ? random_() % 1000 : 1;
    stream.origin_id = is_rare_case() ? random_() : stream.origin_id;
    last_index_ += is_rare_case() ? 1 + random_() % 10'000 : 1;
    // The wall clock can also step back.
    time_s_ += is_rare_case() ? random_() % 10'000 - 5000 : random_() % 2;
    const ResultRecord record{.index = last_index_,
                              .stream = &stream,
                              .sequence = stream.appended.sequence,
                              .result_offset = is_rare_case() ? random_() : 0,
                              .origin_id = stream.origin_id,
                              .byte_count = static_cast<uint32_t>(is_rare_case() ? random_() : random_() % 3 * 2000),
                              .wall_time_s = time_s_,
                              .piece_index = is_rare_case() ? 3U : 0U,
                              .is_last = is_rare_case(),
                              .has_start_index = is_rare_case()};
    records_.append_record(record, stream.template_hint);
    model_.push_back(record);
  }

  void check_searches(EntryIndex index) {
    const auto next = std::ranges::upper_bound(model_, index, {}, &ResultRecord::index);
    ASSERT_EQ(records_.find_next_record(index), next == model_.end() ? std::nullopt : std::optional(*next));
    const ResultIndex::Split split = records_.split_at(index);
    ASSERT_EQ(split.previous_index, next == model_.begin() ? 0 : std::prev(next)->index);
    ASSERT_EQ(split.later_count, model_.end() - next);
    uint64_t later_bytes = 0;
    std::for_each(next, model_.end(), [&](const ResultRecord& record) { later_bytes += record.byte_count; });
    ASSERT_EQ(split.later_bytes, later_bytes);
  }

  std::mt19937_64 random_{GetParam()};
  std::array<SinkStream, 9> streams_;
  ResultIndex records_;
  std::deque<ResultRecord> model_;
  EntryIndex last_index_ = 0;
  uint32_t time_s_ = 1'800'000'000;
};

TEST_P(ResultIndexTest, EqualsAQueue) {
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    append_record();
    if (random_() % 2000 == 0) {
      const size_t count = random_() % 4 == 0 ? model_.size() : random_() % model_.size();
      records_.remove_records(count);
      model_.erase(model_.begin(), model_.begin() + static_cast<ptrdiff_t>(count));
      check_searches(0);
    }
    ASSERT_EQ(records_.empty(), model_.empty());
    check_searches(model_.empty() ? last_index_ : model_[random_() % model_.size()].index - random_() % 2);
  }
}

INSTANTIATE_TEST_SUITE_P(RareCaseIntervals, ResultIndexTest, testing::Values(2, 40, 100'000));

}  // namespace
}  // namespace eagerpipe
