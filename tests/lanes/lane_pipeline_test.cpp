// The split and the merge, against the results of one lane.
#include <set>
#include <sstream>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "pipeline/stage_registry.h"
#include "tests/lanes/lane_captures.h"
#include "tests/reassembly/capture_builder.h"

namespace eagerpipe::testing {
namespace {

using nlohmann::json;

constexpr uint16_t kLaneCount = 5;
constexpr ptrdiff_t kFirstHostFeatureIndex = 40;

std::vector<json> analyze_capture(const std::string& capture, uint16_t lane_count, uint32_t chunk_bytes = 50'000) {
  std::istringstream lines(analyze_chunks(cut_capture(capture, chunk_bytes), lane_count));
  std::vector<json> events;
  for (std::string line; std::getline(lines, line);) {
    events.push_back(json::parse(line));
  }
  return events;
}

/// Removes what depends on the order of the events.
std::multiset<std::string> normalize_events(std::vector<json> events) {
  std::multiset<std::string> lines;
  for (json& event : events) {
    for (const char* key : {"flow_id", "sequence", "event_index"}) {
      event.erase(key);
    }
    if (event.contains("features")) {
      json& values = event["features"]["values"];
      values.erase(values.begin() + kFirstHostFeatureIndex, values.end());
    }
    if (event["event_type"] != "chunk" && event["event_type"] != "anomaly") {
      lines.insert(event.dump());
    }
  }
  return lines;
}

size_t count_events(const std::vector<json>& events, const char* event_type) {
  return std::ranges::count_if(events, [&](const json& event) { return event["event_type"] == event_type; });
}

uint64_t sum_field(const std::vector<json>& events, const char* pointer) {
  uint64_t sum = 0;
  for (const json& event : events) {
    sum += event.value(json::json_pointer(pointer), uint64_t{0});
  }
  return sum;
}

/// Returns the events of the lanes.
std::vector<json> expect_events_of_one_lane(const std::string& capture, uint32_t chunk_bytes = 50'000) {
  const std::vector<json> expected = analyze_capture(capture, 1, chunk_bytes);
  std::vector<json> events = analyze_capture(capture, kLaneCount, chunk_bytes);
  EXPECT_EQ(normalize_events(events), normalize_events(expected));
  for (const char* field : {"/chunk/bytes", "/chunk/packet_count", "/chunk/undecoded_packet_count"}) {
    EXPECT_EQ(sum_field(events, field), sum_field(expected, field)) << field;
  }
  return events;
}

/// One UDP packet from each of 20 hosts.
void add_packet_of_each_host(PcapBuilder& capture) {
  for (uint32_t host = 10; host < 30; ++host) {
    capture.add(make_frame(make_ipv4(kUdp, make_udp(40000, 9000, "data"), {host, 2})));
  }
}

TEST(LanePipelineTest, MixedTrafficWithTimeoutsHasTheEventsOfOneLane) {
  const std::vector<json> events = expect_events_of_one_lane(generate_capture(2'000'000, 4e5));
  std::set<uint64_t> flow_ids;
  for (const json& event : events) {
    EXPECT_TRUE(event["event_type"] != "flow" || flow_ids.insert(event["flow_id"].get<uint64_t>()).second);
  }
  EXPECT_GT(flow_ids.size(), 100);
}

TEST(LanePipelineTest, ScanOfManyHostsGivesItsAlert) {
  PcapBuilder capture;
  for (uint32_t host = 2; host < 255; ++host) {
    capture.add(make_frame(make_ipv4(kTcp, make_tcp(40000, 445, kSyn, 1, 0, ""), {1, host})));
    capture.fraction += 1000;
  }
  const std::vector<json> events = analyze_capture(capture.bytes, 16);
  EXPECT_GT(count_events(events, "alert"), 0);
  EXPECT_EQ(count_events(events, "alert"), count_events(analyze_capture(capture.bytes, 1), "alert"));
}

TEST(LanePipelineTest, FlowsOfIdleLanesTimeOut) {
  PcapBuilder capture;
  add_packet_of_each_host(capture);
  for (int second = 0; second < 70; ++second) {
    capture.advance(1).add(make_udp_frame("data"));
  }
  const std::vector<json> events = expect_events_of_one_lane(capture.bytes);
  EXPECT_EQ(std::ranges::count(events, "timeout",
                               [](const json& event) { return event.value("/flow/reason"_json_pointer, ""); }),
            20);
}

TEST(LanePipelineTest, WrongTimestampEndsNoFlowAndAPauseEndsAll) {
  for (const uint32_t chunk_bytes : {1, 50'000}) {
    PcapBuilder capture;
    add_packet_of_each_host(capture);
    capture.advance(5000).add(make_udp_frame("data")).advance(-5000);
    add_packet_of_each_host(capture);
    add_packet_of_each_host(capture.advance(5000));
    const std::vector<json> events = expect_events_of_one_lane(capture.bytes, chunk_bytes);
    EXPECT_EQ(count_events(events, "flow"), 41);
    EXPECT_EQ(sum_field(events, "/anomaly/count"), 1);
  }
}

TEST(LanePipelineTest, FragmentsOfATunnelFollowTheInnerAddresses) {
  PcapBuilder capture;
  for (uint16_t host = 10; host < 50; ++host) {
    const std::string frame = make_frame(make_ipv4(kUdp, make_udp(40000, 9000, make_zeros(200)), {host, 3}));
    const std::string datagram = make_udp(50000, 4789, encode32(0x08000000) + encode32(0x100) + frame);
    std::array fragments{make_frame(make_ipv4(kUdp, datagram.substr(0, 160), {}, 0x2000, host)),
                         make_frame(make_ipv4(kUdp, datagram.substr(160), {}, 160 / 8, host))};
    capture.add(make_frame(make_ipv4(kUdp, datagram))).add(fragments[host % 2]).add(fragments[1 - host % 2]);
  }
  EXPECT_EQ(count_events(expect_events_of_one_lane(capture.bytes), "flow"), 40);
}

TEST(LanePipelineTest, DamageIsReportedOnce) {
  std::string capture = generate_capture(300'000, 1e8);
  capture.replace(100'000, 20'000, 20'000, '\xee');
  capture.resize(capture.size() - 20);
  EXPECT_EQ(count_events(analyze_capture(capture, kLaneCount), "error"), 2);
  EXPECT_EQ(count_events(expect_events_of_one_lane(std::string(200'000, 'x')), "error"), 1);
}

TEST(LanePipelineTest, LargeRoundHasSeveralChunks) {
  const std::string capture = generate_capture(1'000'000, 1e6, TrafficShape::kOnePacketFlows);
  const std::vector<json> events = analyze_capture(capture, kLaneCount, 1'000'000);
  EXPECT_GT(count_events(events, "chunk"), 2);
  EXPECT_EQ(sum_field(events, "/chunk/bytes"), capture.size());
  EXPECT_EQ(sum_field(events, "/chunk/packet_count"), sum_field(events, "/flow/pkts_toserver"));
  EXPECT_EQ(events.back()["sequence"], count_events(events, "chunk") - 1);
}

class LaneReassembly final : public Stage {
 public:
  std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& /*stream*/, uint32_t pipeline_version,
                                                    ByteView snapshot) override {
    return stage_->create_processor({.lane_index = 1, .lane_count = 2}, pipeline_version, snapshot);
  }

 private:
  std::unique_ptr<Stage> stage_ = create_stage({.type = "reassembly"});
};

TEST(LanePipelineTest, ReassemblyOfALaneFollowsTheStageContract) {
  LaneSplitter splitter(2);
  std::vector<TestChunk> chunks;
  for (const auto& [chunk, bytes] : cut_capture(generate_capture(500'000, 4e5), 50'000)) {
    Round round{chunk, Bytes(bytes.begin(), bytes.end())};
    splitter.split_round(round);
    Bytes records(round.lanes[1].get_byte_count());
    LaneChunk::Reader reader(round.lanes[1]);
    for (size_t offset = 0; offset < records.size();) {
      offset +=
          reader.read_bytes(MutableByteView(records).subspan(offset, std::min<size_t>(21, records.size() - offset)));
    }
    chunks.push_back({round.describe_lane_chunk(1, 0), std::string(to_text(records))});
  }
  LaneReassembly stage;
  const auto output = check_stage(stage, chunks);
  EXPECT_GT(output.back().bytes.size(), 1000);
  EXPECT_THAT(output.back().bytes, ::testing::Not(::testing::HasSubstr("skipped")));

  chunks[1].bytes = "no records";
  EXPECT_THAT(check_stage(stage, chunks)[1].bytes, ::testing::HasSubstr("skipped"));
}

TEST(LanePipelineTest, PipelineWithoutDecodeIsRefused) {
  PipelineSpec spec = make_default_pipeline();
  spec.stages.erase(spec.stages.begin() + 1);
  EXPECT_THROW(LanePipeline(spec, {}, 2, nullptr), std::invalid_argument);
}

TEST(LanePipelineTest, ExceptionOfAThreadReachesTheCaller) {
  LanePipeline pipeline(make_default_pipeline(), {}, 2, [](ByteView) { throw std::range_error("full"); });
  EXPECT_THROW(
      for (const auto& [chunk, bytes]
           : cut_capture(generate_capture(500'000, 1e8), 1000)) {
        pipeline.process_chunk(chunk, Bytes(bytes.begin(), bytes.end()));
      },
      std::range_error);
}

}  // namespace
}  // namespace eagerpipe::testing
