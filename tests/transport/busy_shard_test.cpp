#include <gmock/gmock.h>

#include "tests/transport/test_node.h"

namespace eagerpipe {
namespace {

/// Keeps a node's loop busy for `busy_time` of every `period`.
class Computation {
 public:
  Computation(TestNode& node, Duration busy_time, Duration period)
      : timer_(node.process, [&node, busy_time] { node.process.spin_for(busy_time); }) {
    timer_.start_periodic(period);
  }

 private:
  Timer timer_;
};

class BusyShardTest : public testing::Test {
 protected:
  /// Sends a small chunk every 500 us for a second. Returns how many of these steps saw bytes arrive.
  int count_arrivals() {
    int arrival_count = 0;
    for (int step = 0; step < 2000; ++step) {
      const uint64_t previous_bytes = receiver.received_bytes;
      stream.send(100);
      simulation.run_for(500us);
      arrival_count += receiver.received_bytes > previous_bytes ? 1 : 0;
    }
    return arrival_count;
  }

  Simulation simulation{1};
  TestNode receiver{simulation, "receiver", {.has_log = true, .services = {Service::kRoute, Service::kSnapshot}}};
  TestNode sender{simulation, "sender"};
  TestLink& link = sender.connect(receiver);
  TestSender& stream = link.open(0);
};

TEST_F(BusyShardTest, BatchIntervalRisesWithTheSendersLoad) {
  const auto count_arrivals_under_load = [&](Duration busy_time) {
    const Computation computation(sender, busy_time, 100us);
    count_arrivals();
    count_arrivals();
    return count_arrivals();
  };
  EXPECT_GT(count_arrivals(), 1900);
  // The intervals are 2 and 6 ms.
  EXPECT_THAT(count_arrivals_under_load(45us), testing::AllOf(testing::Gt(420), testing::Lt(600)));
  EXPECT_THAT(count_arrivals_under_load(88us), testing::AllOf(testing::Gt(140), testing::Lt(200)));
  simulation.run_for(10ms);
  EXPECT_EQ(receiver.received_bytes, stream.requested_bytes);
}

TEST_F(BusyShardTest, SnapshotLinkSendsOncePerTickUnlessItIsExpedited) {
  TestSender& snapshot = sender.connect(receiver, Service::kSnapshot).open(1);
  const auto count_snapshot_arrivals = [&](bool is_expedited) {
    int arrival_count = 0;
    for (int step = 0; step < 200; ++step) {
      const uint64_t previous_bytes = receiver.received_bytes;
      snapshot.send(100);
      if (is_expedited) {
        snapshot.channel->expedite_output();
      }
      simulation.run_for(5ms);
      arrival_count += receiver.received_bytes > previous_bytes ? 1 : 0;
    }
    return arrival_count;
  };
  EXPECT_THAT(count_snapshot_arrivals(false), testing::AllOf(testing::Gt(20), testing::Lt(35)));
  EXPECT_EQ(count_snapshot_arrivals(true), 200);
}

TEST_F(BusyShardTest, BatchingDoesNotLimitALargeTransfer) {
  const auto measure_rate = [&](const std::string& name, Duration max_batch_interval) {
    TestNode target(simulation, name + "-target");
    TestNode source(simulation, name, {.settings = {.max_batch_interval = max_batch_interval}});
    const Computation computation(source, 70us, 100us);
    source.connect(target).open(0, kEndless);
    simulation.run_for(1s);
    return measure_mbit_s(simulation, 200ms, [&] { return target.received_bytes; });
  };
  EXPECT_GT(measure_rate("batched", 6ms), 0.98 * measure_rate("unbatched", 0ms));
}

TEST_F(BusyShardTest, SaturationNeedsBothABusyLoopAndAQueue) {
  const Computation computation(receiver, 970us, 1ms);
  count_arrivals();
  count_arrivals();
  EXPECT_FALSE(receiver.transport.is_saturated());
  receiver.is_blocked = [](uint64_t /*key*/) { return true; };
  for (uint64_t key = 1; key < 100; ++key) {
    link.open(key, kEndless);
  }
  simulation.run_for(300ms);
  EXPECT_TRUE(receiver.transport.is_saturated());
}

}  // namespace
}  // namespace eagerpipe
