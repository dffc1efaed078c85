#include <fstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/files.h"
#include "bench/check/metrics.h"
#include "bench/check/plots.h"
#include "bench/check/report.h"
#include "bench/check/run_analysis.h"
#include "tests/base/temporary_directory.h"
#include "tests/bench/test_scenario.h"

namespace eagerpipe::bench {
namespace {

using nlohmann::json;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

constexpr uint32_t kStreamCount = 4;
constexpr uint32_t kChunkCount = 300;

auto is_near(double expected) {
  return Optional(DoubleNear(expected, 1e-6));
}

/// A faultless history: chunk N of each stream is due at N / 10 s + 50 ms, accepted 2 ms and delivered 10 ms later.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    for (const char* metric : {"lost_chunk_count", "duplicate_result_count", "order_violation_count",
                               "incorrect_result_count", "unanswered_chunk_count"}) {
      document["pass_criteria"].push_back({{"metric", metric}, {"max", 0}});
    }
    document["pass_criteria"].push_back({{"metric", "max_stall_s"}, {"max", 10}});
    history.end_s = 31;
    for (uint32_t index = 0; index < kStreamCount; ++index) {
      history.streams.push_back({.index = index, .name = std::to_string(index), .site = index});
      for (uint32_t sequence = 0; sequence < kChunkCount; ++sequence) {
        const double due_s = sequence / 10.0 + 0.05;
        history.streams.back().chunks.push_back({due_s, due_s + 0.002, 1000 * index + sequence, 1000});
        history.results.push_back({index, sequence, due_s + 0.01, 1000 * index + sequence});
      }
    }
  }

  ResultRecord& get_result(uint32_t stream, uint32_t sequence) {
    return history.results[stream * kChunkCount + sequence];
  }

  /// The results of the chunks of `stream` that are due in `interval_s` arrive at its end.
  void stall_stream(uint32_t stream, Range interval_s) {
    for (uint32_t sequence = 0; sequence < kChunkCount; ++sequence) {
      if (interval_s.contains(history.streams[stream].chunks[sequence].due_s)) {
        get_result(stream, sequence).time_s = interval_s.end;
      }
    }
  }

  void add_fault(const char* text, FaultRecord record = {}) {
    document["faults"].push_back(json::parse(text));
    history.faults.push_back(std::move(record));
  }

  /// Each second, port 0 receives `bytes_per_s` and port 1 half as much.
  NodeRecord& add_node(const std::string& role, uint64_t bytes_per_s) {
    NodeRecord& node = history.nodes.emplace_back(NodeRecord{role + std::to_string(history.nodes.size()), role});
    for (uint64_t second = 0; second <= 31; ++second) {
      node.samples.push_back({.time_s = static_cast<double>(second),
                              .cpu_s = second * 0.5,
                              .has_status = true,
                              .port_bytes = {0, second * bytes_per_s, 0, second * bytes_per_s / 2}});
    }
    return node;
  }

  Report check() {
    history.scenario_text = document.dump();
    return create_report(history);
  }

  std::vector<std::string> list_failed_metrics() {
    const Report report = check();
    std::vector<std::string> metrics;
    for (const Report& criterion : report["criteria"]) {
      if (!criterion["passed"].get<bool>()) {
        metrics.push_back(criterion["metric"]);
      }
    }
    EXPECT_EQ(get_exit_status(report), metrics.empty() ? 0 : 1);
    return metrics;
  }

  MetricValue measure(std::string_view metric, const std::string& group = "", std::optional<Range> interval_s = {}) {
    history.scenario_text = document.dump();
    const RunAnalysis run(history);
    return compute_metric(metric, {run, group, interval_s});
  }

  json document = make_scenario_document();
  History history;
};

TEST_F(CheckerTest, LateResultIsNotLostAndFailsTheRun) {
  history.drain_timeout_s = 30.5;
  get_result(1, kChunkCount - 1).time_s = 30.6;
  const Report report = check();
  EXPECT_EQ(report["metrics"]["late_chunk_count"], 1);
  EXPECT_EQ(report["metrics"]["lost_chunk_count"], 0);
  EXPECT_EQ(get_exit_status(report), 1);
}

TEST_F(CheckerTest, PassesAFaultlessHistory) {
  EXPECT_THAT(list_failed_metrics(), IsEmpty());
  EXPECT_THAT(measure("p99_latency_ms"), is_near(10));
  EXPECT_THAT(measure("max_stall_s"), is_near(0.01));
  EXPECT_THAT(measure("max_tap_backlog_s"), is_near(0.002));
  EXPECT_THAT(measure("delivered_mbit_s"), is_near(0.32));
  EXPECT_THAT(measure("degraded_stream_fraction"), is_near(0));
}

TEST_F(CheckerTest, FailsALostChunk) {
  history.results.pop_back();
  EXPECT_THAT(list_failed_metrics(), ElementsAre("lost_chunk_count"));
}

TEST_F(CheckerTest, FailsAGapAlsoInTheWarmup) {
  history.results.erase(history.results.begin() + 3);
  EXPECT_THAT(list_failed_metrics(), ElementsAre("lost_chunk_count", "order_violation_count"));
}

TEST_F(CheckerTest, FailsADuplicatedResult) {
  history.results.push_back(get_result(1, 100));
  EXPECT_THAT(list_failed_metrics(), ElementsAre("duplicate_result_count"));
}

TEST_F(CheckerTest, FailsReorderedResults) {
  std::swap(get_result(1, 100), get_result(1, 101));
  EXPECT_THAT(list_failed_metrics(), ElementsAre("order_violation_count"));
}

TEST_F(CheckerTest, FailsAWrongResult) {
  get_result(2, 7).hash ^= 1;
  EXPECT_THAT(list_failed_metrics(), ElementsAre("incorrect_result_count"));
}

TEST_F(CheckerTest, FailsAnUnansweredChunk) {
  history.results.pop_back();
  history.streams.back().chunks.back().accepted_s = kInfinity;
  history.streams.back().chunks.back().is_awaiting_reply = true;
  EXPECT_THAT(list_failed_metrics(), ElementsAre("unanswered_chunk_count"));
}

TEST_F(CheckerTest, ResultThatOvertakesItsAcknowledgmentIsUnansweredAndStillCompared) {
  ChunkRecord& chunk = history.streams.back().chunks.back();
  chunk.accepted_s = kInfinity;
  chunk.is_awaiting_reply = true;
  EXPECT_THAT(list_failed_metrics(), ElementsAre("unanswered_chunk_count"));
  chunk.expected_hash ^= 1;
  EXPECT_THAT(list_failed_metrics(), ElementsAre("incorrect_result_count", "unanswered_chunk_count"));
}

TEST_F(CheckerTest, ChunksThatIngressStillHoldsAreUnfinishedAndFailTheRun) {
  history.results.resize(history.results.size() - 3);
  history.pending_chunks[kStreamCount - 1] = {kChunkCount - 2, kChunkCount};
  EXPECT_EQ(measure("lost_chunk_count"), 3);
  EXPECT_EQ(measure("unfinished_chunk_count"), 2);
  EXPECT_THAT(list_failed_metrics(), ElementsAre("lost_chunk_count"));
}

TEST_F(CheckerTest, ResultsOfARunThatEndedEarlyAreNeitherRightNorWrong) {
  history.has_expected_results = false;
  get_result(2, 7).hash ^= 1;
  EXPECT_EQ(measure("incorrect_result_count"), std::nullopt);
}

TEST_F(CheckerTest, ReportsHealthySitesBesideAllSites) {
  history.remote_host_count = 4;
  history.sites = {{0, 0.1}, {1, 0.5}, {2, 0.49}, {3, 0}};
  stall_stream(1, {10, 15});
  const Report report = check();
  const Report& sites = report["healthy_sites"];
  EXPECT_EQ(sites["count"], 3);
  EXPECT_EQ(sites["total_count"], 4);
  EXPECT_NEAR(sites["classes"]["main"]["p99_latency_ms"]["healthy"].get<double>(), 10, 1e-3);
  EXPECT_GT(sites["classes"]["main"]["p99_latency_ms"]["all"], 1000);
  EXPECT_THAT(format_report(report), testing::ContainsRegex("all 4 sites +3 with steal under 0.5 cores"));
}

TEST_F(CheckerTest, PortsOfASharedHostCarryTheBytesOfBothNodes) {
  document["nodes"]["reassembly"]["shares_hosts_with"] = "ingress";
  add_node("ingress", 300'000).name = "ingress-0";
  add_node("reassembly", 200'000).name = "reassembly-0";
  EXPECT_THAT(measure("max_port_utilization"), is_near(0.5));
}

TEST_F(CheckerTest, FailsResultsOfChunksThatWereNeverAccepted) {
  history.streams[0].chunks.back().accepted_s = kInfinity;
  EXPECT_THAT(list_failed_metrics(), ElementsAre("incorrect_result_count"));
  history.results.push_back({0, kChunkCount, 30.5});
  history.results.push_back({kUnknownStream, 0, 30.5});
  EXPECT_EQ(measure("incorrect_result_count"), 3);
}

TEST_F(CheckerTest, FailsAStallOfElevenSeconds) {
  stall_stream(1, {10, 21.05});
  EXPECT_THAT(list_failed_metrics(), ElementsAre("max_stall_s"));
  EXPECT_THAT(measure("max_stall_s"), is_near(11));
}

TEST_F(CheckerTest, AStreamThatLagsButGetsResultsIsNotStalled) {
  history.end_s = 45;
  for (uint32_t sequence = 0; sequence < kChunkCount; ++sequence) {
    get_result(0, sequence).time_s = 0.06 + sequence * 0.14;
  }
  EXPECT_THAT(measure("max_stall_s"), is_near(0.14));
  EXPECT_GT(measure("max_stall_s", "", Range{29, 30}), 0.13);
}

TEST_F(CheckerTest, AStallExcludesOnlyItsOwnSitesFault) {
  add_fault(R"({"at_s": 12, "duration_s": 4, "action": "disconnect_taps", "site_group": "a", "site_fraction": 0.5})");
  for (uint32_t stream = 0; stream < kStreamCount; ++stream) {
    stall_stream(stream, {10, 21.05});
  }
  EXPECT_THAT(measure("max_stall_s", "outside:a"), is_near(11));
  document["faults"][0]["site_fraction"] = 1;
  EXPECT_THAT(measure("max_stall_s"), is_near(7));
  EXPECT_EQ(measure("max_stall_s", "outside:a"), std::nullopt);
}

TEST_F(CheckerTest, OnlyAcceptedChunksStallDuringASurge) {
  document["stream_classes"].push_back(json::parse(
      R"({"name": "surge", "count": 1, "total_mbit_s": 1, "max_chunk_bytes": 9, "active_interval_s": [8, 20]})"));
  history.streams.push_back({.index = kStreamCount, .class_index = 1, .chunks = {{.due_s = 9, .is_refused = true}}});
  EXPECT_THAT(measure("max_stall_s", "surge"), is_near(0));
  EXPECT_THAT(measure("max_tap_backlog_s", "surge"), is_near(11));
  stall_stream(1, {10, 21.05});
  EXPECT_THAT(measure("max_stall_s"), is_near(10.998));
  for (uint32_t sequence = 100; sequence < 210; ++sequence) {
    history.streams[1].chunks[sequence].accepted_s = 21;
  }
  EXPECT_THAT(measure("max_stall_s"), is_near(1.05));
}

TEST_F(CheckerTest, LatencyIsInfiniteWithoutAResultAndIgnoresTheWarmup) {
  stall_stream(0, {0, 5});
  EXPECT_THAT(measure("p99_latency_ms"), is_near(10));
  history.results.resize(history.results.size() - 10);
  EXPECT_THAT(measure("p99_latency_ms"), is_near(10));
  history.results.pop_back();
  EXPECT_EQ(measure("p99_latency_ms"), kInfinity);
  EXPECT_TRUE(check()["metrics"]["groups"]["main"]["p99_latency_ms"].is_null());
}

TEST_F(CheckerTest, ACriterionWithoutSamplesFails) {
  document["pass_criteria"] = json::parse(R"([{"metric": "p99_busy_reply_ms", "max": 100},
      {"metric": "lost_chunk_count", "group": "promoted", "max": 0}, {"metric": "busy_reply_count", "max": 0}])");
  EXPECT_THAT(list_failed_metrics(), ElementsAre("p99_busy_reply_ms", "lost_chunk_count"));
}

TEST_F(CheckerTest, SelectsBusyRepliesByDueTime) {
  history.streams[0].chunks[100].is_refused = true;
  history.streams[0].busy_replies = {{10, 1.05, 0.5}, {100, 10.05, 0.004}, {100, 10.05, 0.003}};
  EXPECT_EQ(measure("busy_reply_count"), 2);
  EXPECT_THAT(measure("p99_busy_reply_ms"), is_near(4));
  EXPECT_THAT(measure("busy_fraction", "", Range{10, 11}), is_near(1.0 / 40));
}

TEST_F(CheckerTest, AStreamIsDegradedStrictlyUnderEightyPercent) {
  stall_stream(0, {10, 11});
  for (uint32_t sequence = 100; sequence < 110; ++sequence) {
    get_result(0, sequence).time_s = 30;
  }
  EXPECT_THAT(measure("degraded_stream_fraction"), is_near(0));
  get_result(0, 110).time_s = 30;
  EXPECT_THAT(measure("degraded_stream_fraction"), is_near(0.25));
  EXPECT_THAT(measure("degraded_stream_fraction", "", Range{11, 30}), is_near(0));
  EXPECT_EQ(measure("degraded_stream_fraction", "", Range{11, 15}), std::nullopt);
}

TEST_F(CheckerTest, UnaffectedStreamsAreJudgedFromEachFaultToTheNext) {
  add_fault(R"({"at_s": 10, "action": "crash_node", "target": {"roles": ["decode"]}})", {10, {}, {1, 2, 3}});
  add_fault(R"({"at_s": 20, "action": "crash_node", "target": {"roles": ["sink"]}})", {20, {}, {0, 1}});
  stall_stream(0, {10, 18});
  stall_stream(2, {20, 28});
  EXPECT_THAT(measure("min_unaffected_throughput_ratio"), is_near(1));
  EXPECT_THAT(measure("degraded_unaffected_fraction"), is_near(0));
  stall_stream(1, {22, 29});
  EXPECT_THAT(measure("min_unaffected_throughput_ratio"), is_near(0.5));
  EXPECT_THAT(measure("min_unaffected_throughput_ratio", "", Range{10, 22}), is_near(1));
  EXPECT_THAT(measure("degraded_unaffected_fraction"), is_near(0.5));
}

TEST_F(CheckerTest, TheWindowBeforeTheNextFaultJudgesTheStreamsThatBothFaultsSpare) {
  add_fault(R"({"at_s": 10, "action": "crash_node", "target": {"roles": ["decode"]}})", {10, {}, {1, 2, 3}});
  add_fault(R"({"at_s": 20, "action": "crash_node", "target": {"roles": ["sink"]}})", {20, {}, {0, 1}});
  stall_stream(2, {19, 28});
  EXPECT_THAT(measure("min_unaffected_throughput_ratio"), is_near(1));
  EXPECT_THAT(measure("degraded_unaffected_fraction"), is_near(0));
  stall_stream(3, {18, 28});
  EXPECT_THAT(measure("min_unaffected_throughput_ratio"), is_near(2.0 / 3));
  stall_stream(1, {18, 21});
  EXPECT_THAT(measure("min_unaffected_throughput_ratio", "", Range{19, 20}), is_near(0));
  EXPECT_THAT(measure("degraded_unaffected_fraction", "", Range{15, 20}), is_near(1));
}

TEST_F(CheckerTest, StreamThatAnEarlierFaultHasHitIsSparedAgainAfterTenSeconds) {
  add_fault(R"({"at_s": 10, "action": "crash_node", "target": {"roles": ["decode"]}})", {10, {}, {1, 2, 3}});
  add_fault(R"({"at_s": 12, "action": "crash_node", "target": {"roles": ["sink"]}})", {12, {}, {0, 1}});
  stall_stream(0, {10, 18});
  EXPECT_THAT(measure("min_unaffected_throughput_ratio"), is_near(0.5));
  EXPECT_THAT(measure("min_spared_throughput_ratio"), is_near(1));
  stall_stream(0, {20, 23});
  EXPECT_THAT(measure("min_spared_throughput_ratio"), is_near(0.5));
  stall_stream(1, {13, 16});
  EXPECT_THAT(measure("min_spared_throughput_ratio"), is_near(0));
}

TEST_F(CheckerTest, OnlyAStreamThatAFaultHasHitMayDeliverAtItsRateWithALag) {
  add_fault(R"({"at_s": 10, "action": "crash_node", "target": {"roles": ["decode"]}})", {10, {}, {1, 2, 3}});
  add_fault(R"({"at_s": 12, "action": "crash_node", "target": {"roles": ["sink"]}})", {12, {}, {0, 1}});
  const auto delay_results = [&](uint32_t stream, double delay_per_chunk_s) {
    for (uint32_t sequence = 100; sequence < kChunkCount; ++sequence) {
      get_result(stream, sequence).time_s += 2 + (sequence - 100) * delay_per_chunk_s;
    }
  };
  delay_results(0, 0);
  EXPECT_THAT(measure("min_spared_throughput_ratio"), is_near(1));
  // It now delivers half of its rate.
  delay_results(0, 0.1);
  EXPECT_THAT(measure("min_spared_throughput_ratio"), is_near(0.75));
  delay_results(1, 0);
  EXPECT_THAT(measure("min_spared_throughput_ratio"), is_near(0));
}

TEST_F(CheckerTest, MeasuresNodes) {
  add_node("decode", 400'000);
  add_node("sink", 800'000);
  NodeRecord& node = add_node("decode", 200'000);
  node.samples[2].buffer_peak_bytes = 1001;
  node.samples[9].peak_resident_bytes = 1200;
  node.samples[9].socket_queue_bytes = 50;
  node.unplanned_exits_s = {3};
  EXPECT_EQ(measure("buffer_limit_violation_count"), 1);
  EXPECT_EQ(measure("max_memory_excess_bytes"), 250);
  EXPECT_EQ(measure("unplanned_exit_count"), 1);
  EXPECT_THAT(measure("max_port_utilization"), is_near(0.8));
  EXPECT_THAT(measure("max_port_imbalance"), is_near(0.4 / 0.225));
  EXPECT_THAT(measure("max_node_imbalance"), is_near(4.0 / 3));
  EXPECT_THAT(measure("min_node_share", "", Range{10, 12}), is_near(2.0 / 3));
  history.partition_changes = {{9, 1}, {10.5, 2}, {11, 4}};
  EXPECT_EQ(measure("partition_move_count", "", Range{10, 12}), 6);
  EXPECT_EQ(measure("map_versions_per_s", "", Range{10, 14}), 0.5);
  std::ranges::for_each(std::span(node.samples).subspan(11), [](NodeSample& sample) {
    sample.takeover_count = 7;
    sample.handover_count = 2;
  });
  EXPECT_EQ(measure("handover_count", "", Range{10, 12}), 2);
  EXPECT_EQ(measure("takeover_count", "", Range{10, 12}), 7);
  EXPECT_EQ(measure("takeover_count", "", Range{12, 14}), 0);
  EXPECT_THAT(measure("core_seconds_per_gb"), Optional(DoubleNear(1.5 / 4e-5, 1)));
  add_fault(R"({"at_s": 10, "duration_s": 6, "action": "set_port_rate", "port_index": 0, "rate_factor": 0.4,
                "target": {"roles": ["decode"]}})",
            {10, {"decode0"}});
  EXPECT_THAT(measure("max_port_utilization"), is_near(1));
}

TEST_F(CheckerTest, MeasuresTheTimeToFullReplicationAndWithoutCompute) {
  add_fault(R"({"at_s": 10, "action": "crash_node", "target": {"roles": ["sink"]}})");
  history.replication_changes = {{0, true}, {11.5, false}, {14, true}};
  EXPECT_THAT(measure("max_time_to_full_replication_s"), is_near(4));
  history.replication_changes.pop_back();
  EXPECT_EQ(measure("max_time_to_full_replication_s"), kInfinity);

  add_node("reassembly", 0).compute_intervals = {{0, 100, 10.051, 10.056}};
  add_node("decode", 0).compute_intervals = {{0, 100, 10.053, 10.059}};
  EXPECT_THAT(measure("no_compute_fraction", "", Range{10, 10.1}), is_near(32.0 / 40));
}

TEST_F(CheckerTest, ALateLoadGeneratorMakesTheRunInvalid) {
  for (uint32_t sequence = 0; sequence < 13; ++sequence) {
    history.streams[0].chunks[sequence].scheduling_delay_10us = 1001;
  }
  const Report report = check();
  EXPECT_EQ(get_exit_status(report), 2);
  EXPECT_EQ(report["passed"], false);
}

TEST_F(CheckerTest, AHistoryFileGivesTheSameReportAndDamageIsRefused) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "history";
  history.results.pop_back();
  add_node("decode", 1000);
  const Report expected = check();
  write_history(history, path);
  EXPECT_EQ(create_report(read_history(path)).dump(), expected.dump());
  std::filesystem::resize_file(path, 5000);
  EXPECT_THROW(read_history(path), Error);
}

TEST_F(CheckerTest, PlotsEscapeNames) {
  const TemporaryDirectory parent;
  const std::filesystem::path directory = parent.get_path() / "plots";
  document["stream_classes"][0]["name"] = "a<b";
  add_node("decode", 1000).compute_intervals = {{0, 100, 10.053, 10.059}};
  write_plots(check(), directory);
  EXPECT_THAT(read_file(directory / "latency.svg"), testing::HasSubstr(">a&lt;b p99<"));
  EXPECT_THAT(read_file(directory / "timeline.svg"), testing::HasSubstr("chunk 100 of 0"));
}

}  // namespace
}  // namespace eagerpipe::bench
