#include <deque>
#include <thread>

#include <gmock/gmock.h>
#include <sys/epoll.h>

#include "sim/runtime/simulation.h"
#include "tests/runtime/real_loop.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;

class EventLoopTest : public testing::Test {
 protected:
  std::function<void()> create_recorder(const std::string& name) {
    return [this, name] { calls.push_back(name); };
  }

  Simulation simulation{1};
  EventLoop& loop = simulation.add_process("host").get_loop();
  std::vector<std::string> calls;
};

TEST_F(EventLoopTest, RunsPhasesInOrderAndCoalescesTasks) {
  Task flush(loop, create_recorder("flush"), Task::Phase::kFlush);
  Task compute(loop, create_recorder("compute"));
  Timer timer(loop, create_recorder("timer"));
  flush.schedule();
  compute.schedule();
  compute.schedule();
  timer.start_after({});
  loop.post(create_recorder("posted"));
  simulation.run_for(1ms);
  EXPECT_THAT(calls, ElementsAre("posted", "timer", "compute", "flush"));
}

TEST_F(EventLoopTest, RunsAnImmediateTaskAfterTheFunctionThatScheduledIt) {
  Task immediate(loop, create_recorder("immediate"), Task::Phase::kImmediate);
  const auto schedule_immediate = [&] {
    immediate.schedule();
    calls.emplace_back("scheduler");
  };
  Timer timer(loop, schedule_immediate);
  Task first(loop, schedule_immediate);
  Task second(loop, create_recorder("second"));
  timer.start_after({});
  first.schedule();
  second.schedule();
  simulation.run_for(1ms);
  EXPECT_THAT(calls, ElementsAre("scheduler", "immediate", "scheduler", "immediate", "second"));
}

TEST_F(EventLoopTest, SelfSchedulingTaskAndTimerDoNotStarveTheFlush) {
  Task task(loop, [&] { task.schedule(); });
  Timer timer(loop, [&] { timer.start_at({}); });
  Task flush(loop, create_recorder("flush"), Task::Phase::kFlush);
  task.schedule();
  timer.start_at({});
  flush.schedule();
  simulation.run_for(1ms);
  EXPECT_THAT(calls, ElementsAre("flush"));
}

TEST_F(EventLoopTest, FunctionMayDestroyItsOwnerAndOtherPendingCalls) {
  auto later = std::make_unique<Task>(loop, create_recorder("later"));
  std::unique_ptr<Timer> timer;
  timer = std::make_unique<Timer>(loop, [&, name = std::string(100, 'x')] {
    timer.reset();
    later.reset();
    calls.push_back(name);
  });
  timer->start_periodic(1ns);
  loop.spin_for(1us);
  later->schedule();
  simulation.run_for(1ms);
  EXPECT_THAT(calls, ElementsAre(std::string(100, 'x')));
}

TEST_F(EventLoopTest, TimersFireByDeadlineAndThenInTheOrderOfSetting) {
  using Key = std::pair<TimePoint, size_t>;
  std::deque<Timer> timers;
  std::vector<std::optional<Key>> keys(500);
  std::vector<Key> fired_keys;
  for (size_t index = 0; index < keys.size(); ++index) {
    timers.emplace_back(loop, [&, index] { fired_keys.emplace_back(loop.get_time(), keys[index]->second); });
  }
  for (size_t step = 0; step < 5000; ++step) {
    const size_t index = simulation.generate_random(keys.size());
    if (simulation.generate_random(4) == 0) {
      timers[index].cancel();
      keys[index].reset();
    } else {
      keys[index] = {loop.get_time() + 1ms * simulation.generate_random(50), step};
      timers[index].start_at(keys[index]->first);
    }
  }
  simulation.run_for(1s);
  std::erase(keys, std::nullopt);
  std::ranges::sort(keys);
  EXPECT_THAT(fired_keys, testing::ElementsAreArray(keys));
}

TEST_F(EventLoopTest, PeriodicTimerSkipsMissedPeriods) {
  Timer timer(loop, create_recorder("tick"));
  timer.start_periodic(10ms);
  loop.spin_for(55ms);
  simulation.run_for(75ms);
  EXPECT_EQ(calls.size(), 3);
}

TEST(EpollLoopTest, RunsFunctionsOfOtherThreadsBeforeItStops) {
  EpollLoop loop;
  int call_count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 10'000; ++index) {
      loop.post([&] { ++call_count; });
    }
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(call_count, 10'000);
}

TEST(EpollLoopTest, TimerIsNotEarly) {
  EpollLoop loop;
  const TimePoint deadline = loop.get_time() + 20ms;
  Timer timer(loop, [&] { loop.stop(); });
  timer.start_at(deadline);
  loop.run();
  EXPECT_GE(loop.get_time(), deadline);
}

TEST(EpollLoopTest, WatchesAFileDescriptor) {
  EpollLoop loop;
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor reader(ends[0]);
  uint32_t reported_events = 0;
  const EpollLoop::Watch watch(loop, reader.get(), EPOLLIN, [&](uint32_t events) { reported_events = events; });
  close(ends[1]);
  EXPECT_TRUE(run_until(loop, [&] { return reported_events == EPOLLHUP; }));
}

}  // namespace
}  // namespace eagerpipe
