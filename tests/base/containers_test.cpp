#include "base/containers.h"

#include <gmock/gmock.h>

#include "base/ring_queue.h"

namespace eagerpipe {
namespace {

struct Writer : WaitListHook<> {
  int write_count = 0;
};

TEST(RingQueueTest, PopBackReleasesTheNewestItemAcrossTheWrap) {
  RingQueue<std::shared_ptr<int>> queue;
  for (int value = 0; value < 5; ++value) {
    queue.push_back(std::make_shared<int>(value));
    if (queue.size() > 3) {
      queue.pop_front();
    }
  }
  const std::weak_ptr<int> newest = queue.back();
  queue.pop_back();
  EXPECT_TRUE(newest.expired());
  ASSERT_EQ(queue.size(), 2);
  EXPECT_EQ(*queue.front(), 2);
  EXPECT_EQ(*queue.back(), 3);
}

TEST(WaitListTest, WritersTakeTurnsWhenEachDrainHasRoomForOne) {
  std::vector<Writer> writers(5);
  WaitList<Writer> list;
  for (Writer& writer : writers) {
    list.push(writer);
  }
  for (int round = 0; round < 10; ++round) {
    bool has_room = true;
    list.drain_while_ready(16, [&](Writer& writer) {
      writer.write_count += has_room ? 1 : 0;
      list.push(writer);
      return std::exchange(has_room, false);
    });
  }
  EXPECT_THAT(writers, testing::Each(testing::Field(&Writer::write_count, 2)));
}

}  // namespace
}  // namespace eagerpipe
