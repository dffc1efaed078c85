#include "ingress/recovery_slots.h"

#include <list>

#include <gmock/gmock.h>

namespace eagerpipe {
namespace {

TEST(RecoverySlotsTest, GrantsFreedSlotsToTheLongestStalledClaimsThatStillWait) {
  std::vector<int> granted_start_times_s;
  RecoverySlots slots;
  std::list<RecoverySlots::Claim> holders;
  while (holders.emplace_back(slots, [] {}).acquire({})) {
  }
  holders.pop_back();
  std::list<RecoverySlots::Claim> waiters;
  for (const int start_s : {1, 4, 2, 3}) {
    EXPECT_FALSE(waiters.emplace_back(slots, [&, start_s] { granted_start_times_s.push_back(start_s); })
                     .acquire(TimePoint(start_s * 1s)));
  }
  waiters.pop_front();
  holders.pop_front();
  holders.pop_front();
  EXPECT_THAT(granted_start_times_s, testing::ElementsAre(2, 3));
}

}  // namespace
}  // namespace eagerpipe
