#include "runtime/tls_handshake_queue.h"

#include <deque>

#include <gtest/gtest.h>

#include "sim/runtime/simulation.h"

namespace eagerpipe {
namespace {

class TlsHandshakeQueueTest : public testing::Test {
 protected:
  struct SlowHandshake final : TlsHandshakeQueue::Handshake {
    explicit SlowHandshake(TlsHandshakeQueueTest& owner) : test(owner) {}
    void on_turn() override {
      test.process.spin_for(500us);
      ++test.finished_count;
    }

    TlsHandshakeQueueTest& test;
  };

  /// Returns the longest gap between the other work's iterations while 2,000 handshakes, or 1 s of work, finish.
  Duration run_handshakes(Duration work_per_iteration, Duration timeout) {
    for (int index = 0; index < 2000; ++index) {
      queue.add_handshake(handshakes.emplace_back(*this));
    }
    Duration max_gap{};
    TimePoint work_end_time = process.refresh_time();
    Task work(process, [&] {
      max_gap = std::max(max_gap, process.refresh_time() - work_end_time);
      process.spin_for(work_per_iteration);
      work_end_time = process.refresh_time();
      work.schedule();
    });
    work.schedule();
    EXPECT_TRUE(simulation.run_until([&] { return finished_count == handshakes.size(); }, timeout));
    return max_gap;
  }

  Simulation simulation{1};
  SimulatedProcess& process = simulation.add_process("server");
  TlsHandshakeQueue queue{process};
  std::deque<SlowHandshake> handshakes;
  size_t finished_count = 0;
};

TEST_F(TlsHandshakeQueueTest, IdleShardFinishesAtFullSpeedWithoutALongIteration) {
  EXPECT_LT(run_handshakes(10us, 1200ms), 12ms);
}

TEST_F(TlsHandshakeQueueTest, SaturatedShardGivesHandshakesAThirdOfItsTime) {
  const TimePoint start_time = simulation.get_time();
  EXPECT_LT(run_handshakes(10ms, 3200ms), 12ms);
  EXPECT_GT(simulation.get_time() - start_time, 2500ms);
}

}  // namespace
}  // namespace eagerpipe
