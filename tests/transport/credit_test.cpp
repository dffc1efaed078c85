#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

const NodeOptions kSmallPool{.pool_bytes = BufferPool::kMinLimitBytes, .has_log = true};

class CreditTest : public testing::Test {
 protected:
  TestNode& add_node(const NodeOptions& options = {}) {
    return nodes.emplace_back(simulation, "node" + std::to_string(nodes.size()), options);
  }

  Duration measure_chunk(TestSender& sender, const TestNode& receiver, uint64_t key, uint64_t size) {
    const TimePoint start = simulation.get_time();
    sender.send(size);
    EXPECT_TRUE(simulation.run_until([&] { return receiver.get_received_bytes(key) == sender.requested_bytes; }));
    return simulation.get_time() - start;
  }

  Simulation simulation{4};
  std::list<TestNode> nodes;
};

TEST_F(CreditTest, ChunkOfAnIdleStreamNeedsNoRoundTrip) {
  const NodeOptions options{.port = {.rate_mbit_s = 10'000, .delay = 5ms}};
  TestNode& receiver = add_node(options);
  TestLink& link = add_node(options).connect(receiver);
  link.open(0);
  simulation.run_for(1s);
  TestSender& sender = link.open(1);
  for (const uint64_t size : {200'000, 17'000, 17'000, 200'000, 200'000, 17'000, 200'000}) {
    EXPECT_LT(measure_chunk(sender, receiver, 1, size), 12ms) << size;
    simulation.run_for(500ms);
  }
}

TEST_F(CreditTest, HeavyLinksLeaveStandingCreditForALightLink) {
  const NodeOptions options{.port = {.rate_mbit_s = 10'000, .delay = 2ms}, .pool_bytes = 32U << 20};
  TestNode& receiver = add_node(options);
  for (uint64_t key = 2; key < 8; ++key) {
    add_node({.port = {.rate_mbit_s = 200, .delay = 2ms}}).connect(receiver).open(key, kEndless);
  }
  simulation.run_for(500ms);
  TestSender& sender = add_node(options).connect(receiver).open(1);
  for (int index = 0; index < 8; ++index) {
    simulation.run_for(100ms);
    // A request for credit would add a round trip of 8 ms.
    EXPECT_LT(measure_chunk(sender, receiver, 1, 100'000), 8ms) << index;
  }
}

TEST_F(CreditTest, WindowGrowsForALargeChunk) {
  const NodeOptions options{.port = {.rate_mbit_s = 10'000, .delay = 250us}};
  TestNode& receiver = add_node(options);
  TestSender& sender = add_node(options).connect(receiver).open(1);
  simulation.run_for(100ms);
  // A fixed window would need 16 round trips of 1 ms.
  EXPECT_LT(measure_chunk(sender, receiver, 1, 4'000'000), 8ms);
  simulation.run_for(70ms);
  EXPECT_LT(measure_chunk(sender, receiver, 1, 4'000'000), 4ms);
}

TEST(DistantLinkTest, WindowsFollowTheBandwidthDelayProduct) {
  Simulation simulation(4, {.socket_buffer_bytes = 16U << 20});
  const NodeOptions options{.port = {.rate_mbit_s = 10'000, .delay = 10ms}, .pool_bytes = 128U << 20};
  TestNode receiver(simulation, "receiver", options);
  TestNode sender(simulation, "sender", options);
  sender.connect(receiver).open(1, kEndless);
  simulation.run_for(1s);
  // Over this round trip of 40 ms, the standing link credit carries 420 Mb/s, and a near channel's window 1,700.
  EXPECT_GT(measure_mbit_s(simulation, 400ms, [&] { return receiver.received_bytes; }), 2000);
}

TEST_F(CreditTest, BlockedStreamStopsAtASmallWindowAndOthersContinue) {
  TestNode& receiver = add_node();
  receiver.is_blocked = [](uint64_t key) { return key < 20; };
  TestLink& link = add_node().connect(receiver);
  for (uint64_t key = 0; key <= 20; ++key) {
    link.open(key, kEndless);
  }
  simulation.run_for(200ms);
  EXPECT_GT(measure_mbit_s(simulation, 200ms, [&] { return receiver.received_bytes; }), 3700);
  EXPECT_LE(link.senders.front().sent_bytes, 256U << 10);
  receiver.resume_receivers();
  simulation.run_for(200ms);
  EXPECT_GT(receiver.get_received_bytes(0), 3'000'000);
}

TEST_F(CreditTest, ShrinkingWindowStrandsNoDataAtTheSender) {
  TestNode& receiver = add_node({.port = {.rate_mbit_s = 250}});
  receiver.is_blocked = [](uint64_t key) { return key > 0; };
  TestNode& sender = add_node();
  TestLink& link = sender.connect(receiver);
  for (uint64_t key = 1; key <= 80; ++key) {
    link.open(key, kEndless);
  }
  simulation.run_for(1s);
  EXPECT_LT(sender.pool.get_used_bytes(), 500'000);
  link.open(0, 10'000'000);
  EXPECT_TRUE(simulation.run_until([&] { return receiver.received_bytes == 10'000'000; }, 1s));
}

TEST_F(CreditTest, StreamsShareALinkEqually) {
  TestNode& receiver = add_node();
  TestLink& link = add_node(kSmallPool).connect(receiver);
  for (uint64_t key = 0; key < 20; ++key) {
    link.open(key, kEndless);
  }
  simulation.run_for(500ms);
  for (uint64_t key = 0; key < 20; ++key) {
    EXPECT_GT(receiver.get_received_bytes(key), receiver.received_bytes / 20 / 2) << key;
  }
}

TEST_F(CreditTest, PausedPeerDoesNotExhaustTheOutputReserve) {
  TestNode& sender = add_node({.pool_bytes = 16U << 20});
  TestNode& paused = add_node();
  TestNode& healthy = add_node();
  TestLink& paused_link = sender.connect(paused);
  for (uint64_t key = 0; key < 200; ++key) {
    paused_link.open(key, kEndless);
  }
  sender.connect(healthy).open(0, kEndless);
  simulation.run_for(100ms);
  paused.process.pause();
  simulation.run_for(100ms);
  EXPECT_GT(measure_mbit_s(simulation, 200ms, [&] { return healthy.received_bytes; }), 3200);
  EXPECT_LE(sender.pool.get_peak_bytes(), sender.pool.get_share_bytes(Reserve::kOutput));
}

TEST_F(CreditTest, HundredsOfPeersShareASmallPool) {
  TestNode& receiver = add_node(kSmallPool);
  TestNode& sender = add_node();
  constexpr uint64_t kLinkCount = 400;
  for (uint64_t key = 0; key < kLinkCount; ++key) {
    sender.connect(receiver).open(key, 200'000);
  }
  ASSERT_TRUE(simulation.run_until([&] { return receiver.received_bytes == kLinkCount * 200'000; }, 2s));
  EXPECT_LE(receiver.pool.get_peak_bytes(), receiver.pool.get_share_bytes(Reserve::kInput));

  // The idle peers give their credit to one that needs it.
  sender.connect(receiver).open(kLinkCount, kEndless);
  simulation.run_for(300ms);
  EXPECT_GT(measure_mbit_s(simulation, 200ms, [&] { return receiver.received_bytes; }), 1000);
}

TEST_F(CreditTest, LinkWithConsumedItemsGetsCreditWhileOthersHaveFilledTheReserve) {
  TestNode& receiver = add_node(kSmallPool);
  receiver.is_blocked = [](uint64_t key) { return key > 0; };
  TestNode& sender = add_node();
  for (uint64_t link_index = 0; link_index < 10; ++link_index) {
    TestLink& link = sender.connect(receiver);
    for (uint64_t i = 1; i <= 30; ++i) {
      link.open(link_index * 30 + i, kEndless);
    }
  }
  simulation.run_for(500ms);
  EXPECT_GT(receiver.pool.get_used_bytes(), receiver.pool.get_share_bytes(Reserve::kInput) / 2);
  add_node().connect(receiver).open(0, 10'000'000);
  EXPECT_TRUE(simulation.run_until([&] { return receiver.received_bytes == 10'000'000; }, 1s));
  EXPECT_LE(receiver.pool.get_peak_bytes(), receiver.pool.get_share_bytes(Reserve::kInput));
}

TEST_F(CreditTest, BlockedStreamsThatExhaustTheReserveAreEvicted) {
  TestNode& receiver = add_node(kSmallPool);
  receiver.is_blocked = [](uint64_t key) { return key > 0; };
  TestLink& link = add_node().connect(receiver);
  for (uint64_t key = 1; key <= 100; ++key) {
    link.open(key, kEndless);
  }
  simulation.run_for(2s);
  EXPECT_EQ(receiver.transport.get_status().evicted_channel_count, 0);
  link.open(0, 10'000'000);
  EXPECT_TRUE(simulation.run_until([&] { return receiver.received_bytes == 10'000'000; }, 20s));
  EXPECT_GT(receiver.transport.get_status().evicted_channel_count, 0);
  EXPECT_EQ(link.senders.front().is_link_lost, false);
  EXPECT_EQ(receiver.receivers[1]->is_link_lost, false);
}

TEST_F(CreditTest, WithoutCreditsMemoryPassesTheLimit) {
  TestNode& receiver = add_node({.pool_bytes = BufferPool::kMinLimitBytes, .settings = {.has_credits = false}});
  receiver.is_blocked = [](uint64_t) { return true; };
  add_node().connect(receiver).open(1, 20'000'000);
  simulation.run_for(1s);
  EXPECT_GT(receiver.pool.get_used_bytes(), 20'000'000);
}

TEST_F(CreditTest, RecoveryYieldsToLiveTrafficButKeepsAShare) {
  TestNode& receiver = add_node();
  TestLink& link = add_node({.port = {.rate_mbit_s = 250}}).connect(receiver);
  for (uint64_t key = 1; key <= 10; ++key) {
    link.open(key).channel->set_share({.is_excess = true});
    link.senders.back().send(kEndless);
  }
  const auto count_recovery_bytes = [&] { return receiver.received_bytes - receiver.get_received_bytes(0); };
  simulation.run_for(200ms);
  EXPECT_GT(measure_mbit_s(simulation, 500ms, count_recovery_bytes), 950);
  link.open(0, kEndless);
  simulation.run_for(200ms);
  EXPECT_THAT(measure_mbit_s(simulation, 500ms, count_recovery_bytes), testing::DoubleNear(220, 80));
}

/// The parameter is recovery_max_percent.
class RecoveryShareTest : public CreditTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Shares, RecoveryShareTest, testing::Values(30, 45));

TEST_P(RecoveryShareTest, RecoveryOnOneLinkYieldsToLiveTrafficOnAnother) {
  TestNode& sender = add_node({.port = {.rate_mbit_s = 250}, .settings = {.recovery_max_percent = GetParam()}});
  TestNode& live_receiver = add_node();
  TestNode& recovery_receiver = add_node();
  for (uint64_t key = 0; key < 4; ++key) {
    TestSender& recovery = sender.connect(recovery_receiver).open(key);
    recovery.channel->set_share({.is_excess = true});
    recovery.send(kEndless);
  }
  sender.connect(live_receiver).open(0, kEndless);
  simulation.run_for(500ms);
  const double rate = measure_mbit_s(simulation, 1s, [&] { return recovery_receiver.received_bytes; });
  EXPECT_GT(rate, 100);
  // The four ports carry 10 Mb/s per percent.
  EXPECT_LT(rate, 10 * (GetParam() + 10));
}

}  // namespace
}  // namespace eagerpipe
