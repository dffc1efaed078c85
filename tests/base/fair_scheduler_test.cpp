#include "base/fair_scheduler.h"

#include <deque>
#include <memory>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr uint64_t kTurnBytes = 16'000;

struct TestFlow : FairFlow {
  uint64_t served_bytes = 0;
};

class FairSchedulerTest : public testing::Test {
 protected:
  TestFlow& add_backlogged_flow(TrafficShare share) {
    TestFlow& flow = flows.emplace_back();
    flow.set_share(share);
    scheduler.push(flow);
    return flow;
  }

  void run_turns(int turn_count) {
    for (int i = 0; i < turn_count; ++i) {
      TestFlow& flow = *scheduler.pop();
      flow.served_bytes += kTurnBytes;
      scheduler.charge(flow, kTurnBytes);
      scheduler.push(flow);
    }
  }

  FairScheduler<TestFlow> scheduler{20};
  std::deque<TestFlow> flows;
};

TEST_F(FairSchedulerTest, HeavyFlowKeepsItsShareAmongThousandLightOnes) {
  const TestFlow& heavy = add_backlogged_flow({.weight = 10'000'000});
  for (int i = 0; i < 1000; ++i) {
    add_backlogged_flow({.weight = 30'000});
  }
  run_turns(100'000);
  EXPECT_NEAR(heavy.served_bytes, 25'000 * kTurnBytes, 500 * kTurnBytes);
  EXPECT_NEAR(flows.back().served_bytes, 75 * kTurnBytes, 2 * kTurnBytes);
}

TEST_F(FairSchedulerTest, FlowsOfDefaultWeightAlternate) {
  const TestFlow& first = add_backlogged_flow({});
  const TestFlow& second = add_backlogged_flow({});
  for (int i = 0; i < 100; ++i) {
    run_turns(2);
    ASSERT_EQ(first.served_bytes, second.served_bytes);
  }
}

TEST_F(FairSchedulerTest, IdleFlowSendsOneSecondOfItsWeightWithoutWaitingForRounds) {
  add_backlogged_flow({.weight = 10'000'000});
  run_turns(10'000);
  const TestFlow& light = add_backlogged_flow({.weight = 4 * kTurnBytes});
  run_turns(8);
  EXPECT_EQ(light.served_bytes, 4 * kTurnBytes);
  run_turns(50);
  EXPECT_LE(light.served_bytes, 5 * kTurnBytes);
}

TEST_F(FairSchedulerTest, ExcessGetsItsMinimumShareAndAllSpareCapacity) {
  const TestFlow& excess = add_backlogged_flow({.is_excess = true});
  run_turns(1000);
  EXPECT_EQ(excess.served_bytes, 1000 * kTurnBytes);
  add_backlogged_flow({.weight = 1000});
  run_turns(10'000);
  EXPECT_NEAR(excess.served_bytes, 3000 * kTurnBytes, 20 * kTurnBytes);
}

TEST_F(FairSchedulerTest, DrainServesLiveFlowsFirstAndGivesExcessItsMinimumShare) {
  const TestFlow& excess = add_backlogged_flow({.is_excess = true});
  add_backlogged_flow({});
  for (int i = 0; i < 1000; ++i) {
    bool has_room = true;
    scheduler.drain_while_ready(1, [&](TestFlow& flow) {
      const uint64_t byte_count = std::exchange(has_room, false) ? kTurnBytes : 0;
      flow.served_bytes += byte_count;
      scheduler.charge(flow, byte_count);
      scheduler.push(flow);
      return byte_count > 0;
    });
  }
  EXPECT_NEAR(excess.served_bytes, 200 * kTurnBytes, 2 * kTurnBytes);
}

TEST_F(FairSchedulerTest, UncontendedBytesDoNotDelayAFlow) {
  TestFlow& heavy = flows.emplace_back();
  heavy.set_share({.weight = 100 * kTurnBytes});
  scheduler.charge(heavy, 10'000 * kTurnBytes);
  scheduler.reset_if_uncontended(heavy);
  add_backlogged_flow({.weight = 100 * kTurnBytes});
  scheduler.push(heavy);
  run_turns(2);
  EXPECT_EQ(heavy.served_bytes, kTurnBytes);
}

TEST_F(FairSchedulerTest, FlowOfZeroWeightIsNotStarved) {
  add_backlogged_flow({.weight = 100 * kTurnBytes});
  const TestFlow& flow = add_backlogged_flow({.weight = 0});
  run_turns(4000);
  EXPECT_NEAR(flow.served_bytes, 10 * kTurnBytes, kTurnBytes);
}

TEST_F(FairSchedulerTest, DestroyedFlowLeavesTheQueue) {
  auto flow = std::make_unique<TestFlow>();
  scheduler.push(*flow);
  scheduler.push(*flow);
  EXPECT_FALSE(scheduler.empty());
  flow.reset();
  EXPECT_TRUE(scheduler.empty());
  EXPECT_EQ(scheduler.pop(), nullptr);
}

}  // namespace
}  // namespace eagerpipe
