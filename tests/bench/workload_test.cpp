#include <fstream>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "bench/load/payload_source.h"
#include "bench/scenario/chunk_schedule.h"
#include "tests/base/temporary_directory.h"
#include "tests/bench/test_scenario.h"

namespace eagerpipe::bench {
namespace {

using nlohmann::json;

/// `class_patch` changes the stream class, and `patch` the document.
Scenario make_scenario(const json& class_patch, const json& patch = json::object()) {
  json document = make_scenario_document();
  document["stream_classes"][0].merge_patch(class_patch);
  document.merge_patch(patch);
  return parse_scenario(document.dump());
}

std::vector<ScheduledChunk> list_chunks(const Workload& workload, const StreamPlan& stream) {
  std::vector<ScheduledChunk> chunks;
  const auto schedule = create_chunk_schedule(workload.get_scenario(), stream);
  while (const auto chunk = schedule->take_chunk()) {
    EXPECT_GE(chunk->due_s, chunks.empty() ? stream.interval_s.begin : chunks.back().due_s);
    EXPECT_GT(chunk->byte_count, 0U);
    chunks.push_back(*chunk);
  }
  return chunks;
}

double measure_mbit_s(const Workload& workload) {
  double byte_count = 0;
  for (const StreamPlan& stream : workload.get_streams()) {
    for (const ScheduledChunk& chunk : list_chunks(workload, stream)) {
      EXPECT_LE(chunk.byte_count, workload.get_class(stream).max_chunk_bytes);
      EXPECT_LT(chunk.due_s, 30);
      byte_count += chunk.byte_count;
    }
  }
  return byte_count * 8e-6 / 30;
}

TEST(Workload, EveryShapeOfLoadKeepsTheMeanRate) {
  for (const char* shape : {"{}", R"({"rate_distribution": {"type": "lognormal", "sigma": 1}})",
                            R"({"rate_distribution": {"type": "zipf", "exponent": 1.1}})",
                            R"({"burstiness": {"mean_on_s": 0.2, "mean_off_s": 0.8}})", R"({"mean_lifetime_s": 0.5})",
                            R"({"flush_interval_ms": null, "max_chunk_bytes": 1000000, "count": 30000})"}) {
    json patch = {{"count", 500}, {"total_mbit_s", 1000}};
    patch.update(json::parse(shape));
    EXPECT_NEAR(measure_mbit_s(Workload(make_scenario(patch))), 1000, 30) << shape;
  }
}

TEST(Workload, FirstChunkHasItsUsualSizeAndPhase) {
  const Workload random(make_scenario({{"count", 100}, {"total_mbit_s", 8}}, {{"ramp_s", 3}}));
  const Workload aligned(
      make_scenario({{"count", 100}, {"total_mbit_s", 8}, {"flush_phase", "aligned"}}, {{"ramp_s", 3}}));
  double delay_sum_s = 0;
  for (size_t index = 0; index < 100; ++index) {
    const StreamPlan& stream = random.get_streams()[index];
    EXPECT_NEAR(stream.interval_s.begin, 0.03 * index, 1e-9);
    const ScheduledChunk first = list_chunks(random, stream).front();
    EXPECT_EQ(first.byte_count, 1000U);
    delay_sum_s += first.due_s - stream.interval_s.begin;
    for (const ScheduledChunk& chunk : list_chunks(aligned, aligned.get_streams()[index])) {
      ASSERT_NEAR(std::remainder(chunk.due_s, 0.1), 0, 1e-9);
    }
  }
  EXPECT_NEAR(delay_sum_s / 100, 0.05, 0.01);
}

TEST(Workload, PromotionsMoveAndKeepTheirTotalRate) {
  const Workload workload(make_scenario(json::parse(R"({"count": 50, "total_mbit_s": 1,
      "promotion": {"rates_mbit_s": [10, 20], "streams_per_rate": [3, 1], "hold_s": [1, 2]}})")));
  EXPECT_EQ(workload.get_offered_mbit_s(), 51);
  EXPECT_NEAR(measure_mbit_s(workload), 51, 1);
  size_t promoted_stream_count = 0;
  for (const StreamPlan& stream : workload.get_streams()) {
    promoted_stream_count += stream.promotions.empty() ? 0 : 1;
    for (const ScheduledChunk& chunk : list_chunks(workload, stream)) {
      EXPECT_TRUE(chunk.is_promoted || chunk.byte_count <= 251);
    }
  }
  EXPECT_GT(promoted_stream_count, 30U);
}

TEST(Workload, AClosedStreamEndsWithALastChunkAndIsReplaced) {
  const Workload workload(make_scenario({{"count", 1}, {"mean_lifetime_s", 2}, {"active_interval_s", {4, 20}}}));
  double time_s = 4;
  for (const StreamPlan& stream : workload.get_streams()) {
    EXPECT_EQ(std::exchange(time_s, stream.interval_s.end), stream.interval_s.begin);
    EXPECT_EQ(list_chunks(workload, stream).back().is_last, time_s < 20);
  }
  EXPECT_EQ(time_s, 20);
  EXPECT_GT(workload.get_streams().size(), 2U);
}

TEST(Workload, SuspendsTheStreamsWhoseChunksAreDueNext) {
  const Workload workload(make_scenario({{"count", 40}}, json::parse(R"({"faults": [{"at_s": 10, "duration_s": 2,
      "action": "suspend_tap_transfers", "stream_class": "main", "stream_count": 3, "sent_fraction": 0.5}]})")));
  std::map<double, bool> is_suspended_by_due_time;
  for (const StreamPlan& stream : workload.get_streams()) {
    is_suspended_by_due_time[list_chunks(workload, stream)[100].due_s] =
        !stream.suspensions.empty() && stream.suspensions[0].sequence == 100;
  }
  size_t rank = 0;
  for (const auto& [due_s, is_suspended] : is_suspended_by_due_time) {
    EXPECT_EQ(is_suspended, rank++ < 3);
  }
}

TEST(Workload, ACaptureFollowsItsTimestampsAndIsSentToItsEnd) {
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path& directory = temporary_directory.get_path();
  std::vector<uint32_t> words = {0xa1b2c3d4, 0x00040002, 0, 0, 65535, 1};
  for (const uint32_t second : {1000, 1000, 1007, 1002, 999'999}) {
    words.insert(words.end(), {second, 0, 4, 4, 0});
  }
  std::ofstream(directory / "a.pcap").write(reinterpret_cast<const char*>(words.data()), 4 * words.size());
  const Workload workload(make_scenario(
      {{"rate_distribution", {{"type", "captures"}, {"directory", directory}, {"streams_per_file", 2}}}}));

  ASSERT_EQ(workload.find_stream("default", "a.pcap#1"), 1U);
  const std::vector<ScheduledChunk> chunks = list_chunks(workload, workload.get_streams()[1]);
  ASSERT_EQ(chunks.size(), 3U);
  EXPECT_EQ(chunks[0].byte_count, 64U);
  EXPECT_NEAR(chunks[1].due_s, 7.05, 0.05);
  EXPECT_EQ(chunks[1].byte_count, 40U);
  EXPECT_EQ(chunks[2].due_s, 30);
  EXPECT_TRUE(chunks[2].is_last);
}

TEST(PayloadSource, ChunksDifferAndAResendRepeatsOneInOtherPieces) {
  for (const char* mode : {"real", "synthetic_cpu"}) {
    const Workload workload(make_scenario(json::object(), {{"stages", {{"mode", mode}}}}));
    std::set<Bytes> distinct_chunks;
    for (const StreamPlan& stream : workload.get_streams()) {
      const auto source = create_payload_source(workload.get_scenario(), stream);
      const auto read_chunk = [&](uint64_t sequence, size_t piece_bytes) {
        Bytes bytes(3001);
        source->start_chunk({.sequence = sequence, .byte_count = 3001}, 1);
        for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
          source->read(MutableByteView(bytes).subspan(offset, std::min(piece_bytes, bytes.size() - offset)));
        }
        return bytes;
      };
      const std::vector<Bytes> chunks = {read_chunk(0, 3001), read_chunk(1, 3001), read_chunk(2, 3001)};
      source->release_chunks(1);
      EXPECT_EQ(read_chunk(1, 13), chunks[1]);
      EXPECT_EQ(read_chunk(2, 1001), chunks[2]);
      distinct_chunks.insert(chunks.begin(), chunks.end());
    }
    EXPECT_EQ(distinct_chunks.size(), 12U);
  }
}

TEST(Scenario, EveryFileInTheRepositoryIsValid) {
  size_t file_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(EAGERPIPE_SOURCE_DIRECTORY "/bench/scenarios")) {
    if (entry.path().extension() == ".json") {
      EXPECT_NO_THROW(read_scenario_text(entry.path(), {})) << entry.path();
      ++file_count;
    }
  }
  EXPECT_GE(file_count, 8U);
}

TEST(Scenario, NamesTheKeyThatIsWrong) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"durations": 1})", "durations is an unknown key"},
      {R"({"nodes": {"decode": {"count": 2.5}}})", "nodes.decode.count is 2.5"},
      {R"({"nodes": {"sink": null}})", "nodes.sink is missing"},
      {R"({"faults": [{"at_s": 1, "action": "pause_node", "target": {"roles": ["sink"]}, "disk": "old"}]})",
       "faults[0].disk is an unknown key"},
      {R"({"faults": [{"at_s": 1, "action": "partition_pair", "target": {"roles": ["sink"]}}]})", "exactly two nodes"},
      {R"({"pass_criteria": [{"metric": "speed", "max": 1}]})", "pass_criteria[0].metric"},
      {R"({"pass_criteria": [{"metric": "max_stall_s", "group": "outside:x", "max": 1}]})", "pass_criteria[0].group"},
      {R"({"pass_criteria": [{"metric": "max_stall_s"}]})", "min or max is required"}};
  for (const auto& item : cases) {
    EXPECT_THAT([&] { make_scenario(json::object(), json::parse(item.first)); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(item.second)));
  }
}

TEST(Scenario, LoadScaleMultipliesRatesAndThroughputLimitsOnly) {
  json document = make_scenario_document();
  document["pass_criteria"] =
      json::parse(R"([{"metric": "delivered_mbit_s", "min": 9}, {"metric": "p99_latency_ms", "max": 9}])");
  const Scenario scenario = parse_scenario(document.dump(), 2);
  EXPECT_EQ(scenario.classes[0].total_mbit_s, 0.64);
  EXPECT_EQ(scenario.criteria[0].min, 18);
  EXPECT_EQ(scenario.criteria[1].max, 9);
}

}  // namespace
}  // namespace eagerpipe::bench
