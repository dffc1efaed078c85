#include "base/containers.h"

#include <gmock/gmock.h>

namespace eagerpipe {
namespace {

struct Writer : WaitListHook<> {
  int write_count = 0;
};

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
