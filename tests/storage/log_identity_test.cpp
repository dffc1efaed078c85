#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LogIdentityTest : public LogStoreTest {
 protected:
  void restart_as(const LogIdentity& identity) {
    owner_.identity = identity;
    restart();
  }

  const LogIdentity identity_{1, "sink", "sink-0", 0};
};

TEST_F(LogIdentityTest, LogGetsAnIdentityAndRefusesEveryOtherWithoutAChange) {
  write_entry(5000);
  ASSERT_TRUE(wait_until_durable());
  restart_as(identity_);
  write_entry(5000);
  ASSERT_TRUE(wait_until_durable());
  const auto files = image_.files;
  for (const LogIdentity& other : std::vector<LogIdentity>{
           {2, "sink", "sink-0", 0}, {1, "ingress", "sink-0", 0}, {1, "sink", "sink-1", 0}, {1, "sink", "sink-0", 1}}) {
    EXPECT_THAT([&] { restart_as(other); },
                ThrowsMessage<Error>(HasSubstr("files of sink node sink-0 (shard 0, cluster 0000000000000001)")));
  }
  EXPECT_TRUE(image_.files == files);
  restart_as(identity_);
  EXPECT_TRUE(has_payload(1, 1, 5000) && has_payload(2, 2, 5000));
}

TEST_F(LogIdentityTest, LogOfAnEarlierReleaseIsUnchangedUntilItGetsItsIdentity) {
  const EntryPointer damaged_entry = write_entry(300'000);
  write_entry(5000);
  commit_all();
  simulation_.run_for(2s);
  // The next start wants to free the damaged segment at once.
  flip_byte(damaged_entry->extents.front().position);
  stop();
  const auto files = image_.files;
  disk_.emplace(loop_, image_);
  store_.emplace(loop_, pool_, *disk_, kLimitBytes, 0, LogOwner{identity_});
  simulation_.run_for(60s);
  EXPECT_TRUE(image_.files == files);

  store_->set_identity(identity_);
  ASSERT_TRUE(wait_until_durable());
  EXPECT_FALSE(image_.files == files);
  restart_as(identity_);
  EXPECT_TRUE(has_payload(2, 2, 5000));
}

TEST_F(LogIdentityTest, OneFileOfAnotherNodeIsRefused) {
  restart_as({1, "sink", "sink-1", 0});
  const LogPosition position = write_entry(5000)->record_position;
  ASSERT_TRUE(wait_until_durable());
  const Bytes foreign_file = get_file(position);
  stop();
  image_ = {};
  restart_as(identity_);
  write_entry(5000);
  ASSERT_TRUE(wait_until_durable());
  image_.files[9] = foreign_file;
  EXPECT_THAT([&] { restart(); }, ThrowsMessage<Error>(HasSubstr("files of sink node sink-1")));
}

TEST_F(LogIdentityTest, SegmentOfAnotherHistoryOfTheSameNodeIsDamage) {
  const auto write_two_segments = [this] {
    stop();
    image_ = {};
    for (int segment = 0; segment < 2; ++segment) {
      restart_as(identity_);
      write_entry(100);
      EXPECT_TRUE(wait_until_durable());
    }
    return get_file(make_position(2, 0));
  };
  const Bytes abandoned_segment = write_two_segments();
  write_two_segments();
  get_file(make_position(2, 0)) = abandoned_segment;
  restart();
  EXPECT_TRUE(get_header().gap.is_unbounded());
}

}  // namespace
}  // namespace eagerpipe
