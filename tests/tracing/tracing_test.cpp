#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "sim/runtime/simulation.h"
#include "tracing/chunk_tracer.h"
#include "tracing/tail_analysis.h"

namespace eagerpipe {
namespace {

using nlohmann::json;
using enum WaitQueue;

class ChunkTracerTest : public testing::Test {
 protected:
  std::vector<TraceEvent> read_events(uint64_t incarnation = 1) {
    std::vector<TraceEvent> events;
    cursor.read_answers(json::array({tracer.list_events(cursor.make_request_arguments(), incarnation, 0)}), {}, events);
    return events;
  }

  Simulation simulation{1};
  EventLoop& loop = simulation.add_process("node");
  ChunkTracer tracer{loop};
  TraceCursor cursor;
};

TEST_F(ChunkTracerTest, BoundsItsRateAndStillRepresentsLargeChunks) {
  uint64_t chunk_count = 0;
  Timer timer(loop, [&] {
    for (int index = 0; index < 1000; ++index) {
      const ChunkInfo chunk{.sequence = chunk_count++, .byte_count = index == 0 ? 16'000'000U : 1000U};
      tracer.sample_stage(8, chunk, loop.get_time() - 3ms);
    }
  });
  timer.start_periodic(20ms);
  simulation.run_for(2s);
  read_events();
  simulation.run_for(10s);
  const std::vector<TraceEvent> events = read_events();
  EXPECT_LE(events.size() / 2, 10 * ChunkTracer::kMaxSamplesPerSecond);
  EXPECT_NEAR(std::ranges::count(events, 1.0F, &TraceEvent::weight), 2 * 500, 2);
  const json histogram = tracer.describe_histograms()["run_queue"];
  EXPECT_NEAR(histogram["bucket_counts"][3].get<double>() / static_cast<double>(chunk_count), 1, 0.1);
}

TEST_F(ChunkTracerTest, ReadsEachEventOnceAndRestartsWithAnotherProcess) {
  tracer.sample_chunk(8, {}, kTap, loop.get_time() - 1s);
  tracer.sample_chunk(8, {}, kTap, loop.get_time());
  tracer.end_wait(8, 0, kAdmission);
  tracer.end_wait(8, 1, kAdmission);
  EXPECT_EQ(tracer.describe_histograms()["admission"]["sum_s"], 1);
  EXPECT_EQ(read_events().size(), 2);
  EXPECT_EQ(read_events().size(), 0);
  EXPECT_EQ(read_events(2).size(), 2);
}

class TailAnalysisTest : public testing::Test {
 protected:
  using Times = std::vector<std::pair<WaitQueue, int64_t>>;

  static constexpr uint64_t kSlowKey = 0;

  TailAnalysisTest() {
    for (uint64_t key = 1; key < 99; ++key) {
      add_events(key, "ingress-0", {{kTap, 0}, {kAdmission, 0}, {kLogBuffer, 0}, {kRoute, 0}, {kBackup, 1}});
      add_events(key, "stage-0", {{kLink, 1}, {kRunQueue, 2}});
      add_events(key, "sink-0", {{kLink, 3}, {kSink, 3}, {kAcceptMark, 3}, {kLogWrite, 4}});
    }
  }

  void add_events(uint64_t key, const std::string& node, const Times& times_ms, float weight = 1) {
    for (const auto& [queue, time_ms] : times_ms) {
      traces.add_events(node, node.substr(0, node.find('-')),
                        std::array{TraceEvent{key, time_ms * 1'000'000, weight, queue}});
    }
  }

  void expect_longest_wait(std::string_view node, std::string_view queue, double wait_ms) const {
    const json wait = traces.describe_tail(traces.list_critical_paths())["waits"][0];
    EXPECT_EQ(wait["node"].get<std::string>(), node);
    EXPECT_EQ(wait["queue"].get<std::string>(), queue);
    EXPECT_DOUBLE_EQ(wait["slow_mean_ms"], wait_ms);
  }

  TraceSet traces{{"ingress", "stage", "sink"}};
};

TEST_F(TailAnalysisTest, FollowsTheCommitIfTheResultWaitedForItsAcceptMark) {
  add_events(kSlowKey, "ingress-1", {{kTap, 0}, {kLogBuffer, 0}, {kRoute, 0}, {kBackup, 80}});
  add_events(kSlowKey, "stage-0", {{kLink, 1}, {kRunQueue, 70}});
  add_events(kSlowKey, "sink-0", {{kLink, 71}, {kSink, 71}, {kAcceptMark, 81}, {kLogWrite, 82}});
  expect_longest_wait("ingress-1", "backup", 80);
  EXPECT_EQ(traces.describe_tail(traces.list_critical_paths())["frequent_nodes"][0]["node"], "ingress-1");
}

TEST_F(TailAnalysisTest, FollowsTheReplayThatProducedTheResult) {
  add_events(kSlowKey, "ingress-0", {{kTap, 0}, {kLogBuffer, 0}, {kRoute, 0}, {kRoute, 900}, {kRoute, 5000}});
  add_events(kSlowKey, "stage-0", {{kLink, 1}, {kRunQueue, 2}, {kLink, 5001}, {kRunQueue, 5002}});
  add_events(kSlowKey, "stage-1", {{kLink, 901}, {kRunQueue, 902}});
  add_events(kSlowKey, "sink-0", {{kLink, 903}, {kSink, 903}, {kAcceptMark, 903}, {kBackup, 904}});
  expect_longest_wait("ingress-0", "route", 900);
}

TEST_F(TailAnalysisTest, NeedsEveryHopAndTakesTheLargestWeight) {
  add_events(kSlowKey, "ingress-0", {{kTap, 0}, {kRoute, 0}});
  add_events(kSlowKey, "sink-0", {{kLink, 52}, {kSink, 52}, {kAcceptMark, 52}, {kBackup, 53}});
  EXPECT_FALSE(traces.find_critical_path(kSlowKey));
  add_events(kSlowKey, "stage-1", {{kLink, 1}, {kRunQueue, 51}}, 4);
  EXPECT_EQ(traces.find_critical_path(kSlowKey).value_or(CriticalPath{}).weight, 4);
  expect_longest_wait("stage-1", "run_queue", 50);
}

}  // namespace
}  // namespace eagerpipe
