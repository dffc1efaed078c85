#include "node/open_streams.h"

#include "sink/sink_entries.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

/// The parameter says whether the copy was being backfilled.
class OpenStreamsTest : public LogStoreTest, public testing::WithParamInterface<bool> {};

TEST_P(OpenStreamsTest, ResultsBeforeTheOldestAreDeletedUnlessTheCopyHasAGap) {
  constexpr uint64_t kStreamId = 8;
  store_->set_header(0, {.epoch = 1, .gap = GetParam() ? IndexGap{1, 5, 1} : IndexGap{}, .last_index = 5});
  write_entry(100, {.key = static_cast<uint64_t>(SinkEntryKind::kResult),
                    .metadata = encode(ResultEntry{.stream_id = kStreamId, .position = {4}})});
  ASSERT_TRUE(wait_until_durable());
  store_.reset();

  const auto log = open_log_shard(loop_, pool_, *disk_, {.limit_bytes = kLimitBytes}, 1, owner_);
  using Counts = std::map<uint64_t, uint64_t>;
  EXPECT_EQ(list_open_streams(*log, kSinkRole).deleted_counts, (GetParam() ? Counts{} : Counts{{kStreamId, 4}}));
}

INSTANTIATE_TEST_SUITE_P(Gaps, OpenStreamsTest, testing::Bool());

}  // namespace
}  // namespace eagerpipe
