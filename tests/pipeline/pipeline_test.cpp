// The four stages together.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/paced_snapshot.h"
#include "eagerpipe/stage_testing.h"
#include "pipeline/local_pipeline.h"
#include "pipeline/pipeline_config.h"
#include "pipeline/stage_registry.h"
#include "tests/lanes/lane_captures.h"
#include "tests/reassembly/capture_builder.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe::testing {
namespace {

using Events = std::vector<nlohmann::json>;

/// About seven minutes of packet time, so that every timeout occurs.
std::string generate_capture(uint64_t seed) {
  constexpr uint32_t kChunkBytes = 100'000;
  constexpr size_t kChunkCount = 20;
  TrafficGenerator generator(seed, 4e5);
  Bytes capture(kChunkCount * kChunkBytes);
  for (size_t index = 0; index < kChunkCount; ++index) {
    generator.start_chunk(kChunkBytes, 10);
    generator.generate(MutableByteView(capture).subspan(index * kChunkBytes, kChunkBytes));
  }
  return std::string(to_text(capture));
}

std::vector<TestChunk> run_pipeline(std::vector<TestChunk> chunks, const PipelineSpec& spec = make_default_pipeline()) {
  LocalPipeline pipeline(spec);
  auto stream = pipeline.open_stream(DriverOptions().stream);
  for (TestChunk& chunk : chunks) {
    std::string result;
    pipeline.process_chunk(stream, chunk.info, to_bytes(chunk.bytes), [&](ByteView part) { result += to_text(part); });
    chunk.bytes = result;
  }
  return chunks;
}

/// Returns the events without what depends on chunk cuts.
Events parse_events(const std::vector<TestChunk>& results) {
  Events events;
  for (const TestChunk& result : results) {
    std::istringstream lines(result.bytes);
    for (std::string line; std::getline(lines, line);) {
      if (auto event = nlohmann::json::parse(line); event.at("event_type") != "chunk") {
        event.erase("sequence");
        event.erase("event_index");
        events.push_back(std::move(event));
      }
    }
  }
  return events;
}

auto count_events(const Events& events, std::string_view event_type) {
  return std::ranges::count_if(events,
                               [&](const nlohmann::json& event) { return event.at("event_type") == event_type; });
}

class PipelineProperty : public ::testing::TestWithParam<uint64_t> {
 protected:
  /// With an odd seed, many packets have a random byte among their first 200.
  static std::string make_capture() {
    std::string capture = generate_capture(GetParam());
    std::mt19937_64 random(GetParam());
    for (size_t offset = 24; GetParam() % 2 == 1 && offset < capture.size();) {
      const auto size = load_native<uint32_t>(&to_bytes(capture)[offset + 8]);
      if (random() % 2000 < size) {
        capture[offset + 16 + random() % std::min(size, 200U)] = static_cast<char>(random());
      }
      offset += 16 + size;
    }
    return capture;
  }
};

TEST_P(PipelineProperty, EveryStageIgnoresFrameBoundariesAndSurvivesSnapshotAtAnyChunk) {
  std::vector<TestChunk> chunks = cut_capture(make_capture(), 5000);
  const std::vector<TestChunk> expected = run_pipeline(chunks);
  for (const StageSpec& spec : make_default_pipeline().stages) {
    SCOPED_TRACE(spec.type);
    ASSERT_NO_THROW(chunks = check_stage(*create_stage(spec), chunks, GetParam()));
  }
  EXPECT_TRUE(chunks == expected);
  for (const char* event_type : {"flow", "dns", "http", "tls", "quic"}) {
    EXPECT_GT(count_events(parse_events(expected), event_type), 0) << event_type;
  }
}

TEST_P(PipelineProperty, EventsDoNotDependOnChunkCuts) {
  const std::string capture = make_capture();
  const Events expected = parse_events(run_pipeline(cut_capture(capture, kDefaultChunkBytes)));
  EXPECT_TRUE(parse_events(run_pipeline(cut_capture(capture, 1))) == expected);
  EXPECT_TRUE(parse_events(run_pipeline(make_chunks(capture, 7777))) == expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PipelineProperty, ::testing::Range<uint64_t>(0, 4));

TEST(Pipeline, PayloadFilterChangesNoEvent) {
  PipelineSpec unfiltered = make_default_pipeline();
  unfiltered.stages[0].settings_json = R"({"forward_payload": "all"})";
  const auto chunks = cut_capture(generate_capture(10), kDefaultChunkBytes);
  EXPECT_TRUE(run_pipeline(chunks) == run_pipeline(chunks, unfiltered));
}

TEST(Pipeline, ReportsRequestOfMirroredConnectionOnce) {
  struct Copy {
    uint16_t vlan_id;
    uint32_t sequence_number;
    std::string path;
    int delay_s;
    int expected_request_count;
  };
  for (const Copy& copy : {Copy{2, 100, "/a", 0, 1},
                           {2, 999, "/a", 0, 2},
                           {2, 100, "/b", 0, 2},
                           {2, 100, "/a", 2, 1},
                           {2, 100, "/a", 11, 2}}) {
    PcapBuilder pcap;
    for (const Copy& connection : {Copy{1, 100, "/a", 0}, copy}) {
      const std::string request = "GET " + connection.path + " HTTP/1.1\r\n\r\n";
      const std::string frame = make_tcp_frame(kToServer, kAck, connection.sequence_number, request);
      pcap.advance(connection.delay_s).add(make_ethernet(0x8100) + encode16(connection.vlan_id) + frame.substr(12));
    }
    const Events events = parse_events(run_pipeline(make_chunks(pcap.bytes)));
    EXPECT_EQ(count_events(events, "flow"), 2);
    EXPECT_EQ(count_events(events, "http"), copy.expected_request_count);
  }
}

/// The DNS message of the lookup `id` between two fixed ports, in the VLAN `vlan_id`.
std::string make_lookup_frame(Direction direction, uint16_t id, uint16_t vlan_id, uint16_t client_port) {
  const bool is_query = direction == kToServer;
  const std::string message = encode16(id) + encode16(is_query ? 0x0100 : 0x8180) + encode16(1) + make_zeros(6) +
                              "\4name\4test" + make_zeros(1) + encode16(1) + encode16(1);
  return make_ethernet(0x8100) + encode16(vlan_id) + encode16(0x0800) +
         (is_query ? make_ipv4(kUdp, make_udp(client_port, 53, message))
                   : make_ipv4(kUdp, make_udp(53, client_port, message), {2, 1}));
}

/// Adds the lookups from `first_id` to `last_id` as a router between the VLANs 10 and 20 forwards them. Each query
/// enters the router before the previous answer, and leaves it after that answer.
void add_overlapping_lookups(PcapBuilder& pcap, uint16_t first_id, uint16_t last_id, uint16_t client_port) {
  for (uint16_t id = first_id; id <= last_id; ++id) {
    pcap.add(make_lookup_frame(kToServer, id + 1, 10, client_port));
    pcap.add(make_lookup_frame(kToClient, id, 20, client_port)).add(make_lookup_frame(kToClient, id, 10, client_port));
    pcap.add(make_lookup_frame(kToServer, id + 1, 20, client_port));
  }
}

// Each flow then has one direction of each VLAN, and the first packets of both are in the VLAN 10.
TEST(Pipeline, MirrorWhoseFirstPacketsAreOfTwoLookupsRepeatsNoEvent) {
  for (const uint16_t client_port : {40000, 53}) {
    PcapBuilder pcap;
    add_overlapping_lookups(pcap, 1, 10, client_port);
    const Events events = parse_events(run_pipeline(make_chunks(pcap.bytes)));
    EXPECT_EQ(count_events(events, "flow"), 2) << client_port;
    EXPECT_EQ(count_events(events, "dns"), 20) << client_port;
  }
}

TEST(Pipeline, MirrorRepeatsNoEventAfterAClockStep) {
  for (const int64_t step_s : {-3600, -100, -5, 5, 30, 100, 3600}) {
    PcapBuilder pcap;
    pcap.add(make_lookup_frame(kToServer, 1, 10, 40000)).add(make_lookup_frame(kToServer, 1, 20, 40000));
    add_overlapping_lookups(pcap, 1, 10, 40000);
    add_overlapping_lookups(pcap.advance(step_s), 11, 3000, 40000);
    EXPECT_EQ(count_events(parse_events(run_pipeline(make_chunks(pcap.bytes))), "dns"), 6001) << step_s;
  }
}

TEST(Pipeline, FloodKeepsTheAlertOfEveryScan) {
  constexpr uint32_t kVictimHost = 99;
  constexpr uint16_t kScanCount = 400;
  PcapBuilder pcap;
  const auto add_syn = [&](uint32_t client, uint32_t server, uint16_t port) {
    pcap.add(make_frame(make_ipv4(kTcp, make_tcp(40000, port, kSyn, 7, 0, ""), {client, server})));
    pcap.fraction = (pcap.fraction + 100) % 1'000'000;
    pcap.advance(pcap.fraction == 0 ? 1 : 0);
  };
  for (uint32_t round = 0, spoofed_host = 1'000'000; round < 70; ++round) {
    for (uint16_t port = 1; port <= kScanCount; ++port) {
      add_syn(5, 1000 + round * kScanCount + port, port);
      add_syn(spoofed_host++, kVictimHost, 443);
    }
    add_syn(6, kVictimHost, 1000 + round);
  }
  // The single probes overflow the table of host state.
  PipelineSpec spec = make_default_pipeline();
  spec.stages[0].settings_json = R"({"max_unanswered_flows_per_s": 100})";
  spec.stages[2].settings_json = R"({"max_table_entries": 4096})";
  const Events events = parse_events(run_pipeline(make_chunks(pcap.bytes), spec));
  std::map<uint32_t, size_t> counts_by_signature;
  for (const nlohmann::json& event : events) {
    if (event.at("event_type") == "alert") {
      ++counts_by_signature[event["alert"]["signature_id"]];
    }
  }
  EXPECT_THAT(counts_by_signature, ::testing::ElementsAre(std::pair(1000001, 1), std::pair(1000002, kScanCount)));
  EXPECT_LT(count_events(events, "flow"), 1000);
}

// Between the steps, flows change, end and start, and at last the stream ends.
TEST(Pipeline, PacedSnapshotEqualsTheStateAtItsStart) {
  TrafficGenerator generator(1, 1e7);
  Bytes capture(4'000'000);
  generator.start_chunk(capture.size(), 10);
  generator.generate(capture);
  PcapBuilder lookups;
  lookups.seconds = load_native<uint32_t>(&capture[24]) - 59;
  for (uint32_t host = 1000; host < 30'000; ++host) {
    lookups.add(make_frame(make_ipv4(kUdp, make_udp(40000, 53, "query"), {host, 2})));
    lookups.add(make_frame(make_ipv4(kUdp, make_udp(53, 40000, "answer"), {2, host})));
  }
  const std::vector<TestChunk> chunks = cut_capture(lookups.bytes + std::string(to_text(capture)), 500'000);
  std::array<size_t, 2> paced_counts{};
  for (size_t start = 3; start < chunks.size(); ++start) {
    LocalPipeline pipeline(make_default_pipeline(), 0, 2);
    auto stream = pipeline.open_stream(DriverOptions().stream);
    std::array<Bytes, 2> expected;
    std::array<std::optional<Bytes>, 2> paced;
    const auto get_source = [&](size_t index) {
      return dynamic_cast<PacedSnapshotSource*>(&*stream.processors[index]);
    };
    for (size_t sequence = 0; !paced[0] || !paced[1]; ++sequence) {
      for (size_t index = 0; index < 2 && sequence >= start; ++index) {
        if (sequence == start) {
          stream.processors[index]->write_snapshot(expected[index]);
          paced[index] = get_source(index)->begin_paced_snapshot() ? std::nullopt : std::optional(expected[index]);
          paced_counts[index] += paced[index] ? 0 : 1;
        } else if (!paced[index]) {
          paced[index] = get_source(index)->continue_paced_snapshot();
        }
      }
      if (sequence < chunks.size()) {
        pipeline.process_chunk(stream, chunks[sequence].info, to_bytes(chunks[sequence].bytes), [](ByteView) {});
      }
    }
    EXPECT_TRUE(paced[0] == expected[0] && paced[1] == expected[1]) << start;
  }
  EXPECT_THAT(paced_counts, ::testing::Each(::testing::Ge(4)));
}

TEST(Pipeline, NamesUnknownStageType) {
  EXPECT_THAT([] { create_stage({.type = "dekode"}); },
              ::testing::ThrowsMessage<std::invalid_argument>(::testing::HasSubstr("dekode")));
}

TEST(Pipeline, GetsCurrentDefaultsButKeepsExplicitSettings) {
  PipelineSpec pipeline{.stages = {{.type = "decode", .settings_json = "{}"},
                                   {.type = "/plugins/a.so"},
                                   {.type = "classification", .settings_json = R"({"rules":""})"},
                                   {.type = "classification", .settings_json = R"({"revision":1,"rules":""})"},
                                   {.type = "classification", .settings_json = "{"}}};
  add_default_settings(pipeline);
  EXPECT_EQ(pipeline.stages[0].settings_json, R"({"forward_payload":true})");
  EXPECT_EQ(pipeline.stages[2].settings_json, R"({"revision":4,"rules":""})");
  EXPECT_EQ(pipeline.stages[3].settings_json, R"({"revision":1,"rules":""})");
  EXPECT_EQ(pipeline.stages[4].settings_json, "{");
}

}  // namespace
}  // namespace eagerpipe::testing
