#include <deque>

#include <gmock/gmock.h>

#include "packets/chunk_locator.h"

namespace eagerpipe {
namespace {

const StreamKey kStream{"acme", "hq"};

/// Answers each ListStreams with the next of `replies`.
class ScriptedCaller final : public ArchiveCaller {
 public:
  const ClusterMap& get_map() const override { return map_; }

  ChunkLocator list_two_shards() {
    return {*this, kStream, list_streams(*this, {{0, 0}, {1, 0}}, {"acme", "hq"})[kStream]};
  }

  std::deque<std::vector<ChunkSpan>> replies;

 private:
  std::future<Blob> send_blob(ShardId /*shard*/, Blob request) override {
    std::promise<Blob> promise;
    promise.set_value({request.type, encode(ListStreams::Reply{{kStream, replies.at(0)}})});
    replies.pop_front();
    return promise.get_future();
  }

  ClusterMap map_;
};

TEST(StreamListingTest, ChunksThatAreAcceptedBetweenTwoRepliesAreNoGap) {
  ScriptedCaller caller;
  caller.replies = {{{0, 34}}, {{37, 38}}, {{0, 39}}, {{37, 38}, {41, 42}}};
  const ChunkLocator locator = caller.list_two_shards();
  EXPECT_TRUE(locator.list_gaps().empty());
  EXPECT_EQ(locator.get_end_sequence(), 39);
}

TEST(StreamListingTest, GapOfBothListingsRemains) {
  ScriptedCaller caller;
  caller.replies = {{{0, 34}}, {{37, 38}}, {{0, 34}}, {{37, 38}}};
  const std::vector<ChunkLocation> gaps = caller.list_two_shards().list_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].span.first_sequence, 34);
  EXPECT_EQ(gaps[0].span.end_sequence, 37);
}

}  // namespace
}  // namespace eagerpipe
