#include "traffic/traffic_generator.h"

#include <map>
#include <random>
#include <set>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "pipeline/local_pipeline.h"
#include "pipeline/pipeline_config.h"

namespace eagerpipe {
namespace {

Bytes generate_chunk(TrafficGenerator& generator, uint32_t byte_count, double time_factor = 1) {
  Bytes bytes(byte_count);
  generator.start_chunk(byte_count, time_factor);
  generator.generate(bytes);
  return bytes;
}

/// Counts the events of the default pipeline by type, and sums the chunks' packet counts.
std::map<std::string, uint64_t> analyze(TrafficGenerator& generator, uint32_t chunk_count, uint32_t chunk_bytes) {
  LocalPipeline pipeline(make_default_pipeline());
  auto stream = pipeline.open_stream({"default", "generated"});
  std::string lines;
  for (ChunkInfo info{.byte_count = chunk_bytes}; !info.is_last; ++info.sequence, info.offset += chunk_bytes) {
    info.is_last = info.sequence + 1 == chunk_count;
    pipeline.process_chunk(stream, info, generate_chunk(generator, chunk_bytes),
                           [&](ByteView part) { lines += to_text(part); });
  }
  std::map<std::string, uint64_t> counts;
  std::istringstream input(lines);
  for (std::string line; std::getline(input, line);) {
    const auto event = nlohmann::json::parse(line);
    ++counts[event["event_type"]];
    counts["packets"] += event.value("/chunk/packet_count"_json_pointer, 0);
    counts["undecoded_packets"] += event.value("/chunk/undecoded_packet_count"_json_pointer, 0);
    counts["gap_bytes"] += event.value("/flow_payload/toclient/gap_bytes"_json_pointer, 0);
  }
  return counts;
}

TEST(TrafficGenerator, ReassemblyForwardsTwoFifthsOfShortFlows) {
  PipelineSpec spec = make_default_pipeline();
  spec.stages.resize(1);
  LocalPipeline pipeline(spec);
  for (const double bits_per_s : {3e5, 1e8}) {
    TrafficGenerator generator(1, bits_per_s, TrafficShape::kShortFlows);
    auto stream = pipeline.open_stream({"default", "generated"});
    const Bytes chunk = generate_chunk(generator, 16'000'000);
    double forwarded_bytes = 0;
    pipeline.process_chunk(stream, {.byte_count = static_cast<uint32_t>(chunk.size()), .is_last = true}, chunk,
                           [&](ByteView part) { forwarded_bytes += part.size(); });
    EXPECT_NEAR(forwarded_bytes / chunk.size(), 0.4, 0.03) << bits_per_s;
  }
}

TEST(TrafficGenerator, CopyReproducesChunkForAnyDivision) {
  std::mt19937 random(1);
  TrafficGenerator generator(7, 1e8);
  for (int chunk_index = 0; chunk_index < 300; ++chunk_index) {
    const uint32_t byte_count = TrafficGenerator::kMinChunkBytes + random() % (chunk_index % 2 == 0 ? 3000 : 200'000);
    TrafficGenerator copy = generator;
    const Bytes expected = generate_chunk(generator, byte_count);
    Bytes actual(byte_count);
    copy.start_chunk(byte_count);
    for (MutableByteView rest(actual); !rest.empty();) {
      const size_t size = std::min<size_t>(rest.size(), 1 + random() % 4000);
      copy.generate(rest.first(size));
      rest = rest.subspan(size);
    }
    ASSERT_EQ(actual, expected) << "chunk " << chunk_index;
  }
}

TEST(TrafficGenerator, ChunksDifferBetweenAndWithinStreams) {
  std::set<Bytes> chunks;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    TrafficGenerator generator(seed, 1e6);
    for (int chunk_index = 0; chunk_index < 20; ++chunk_index) {
      chunks.insert(generate_chunk(generator, TrafficGenerator::kMinChunkBytes));
    }
  }
  EXPECT_EQ(chunks.size(), 200 * 20);
}

TEST(TrafficGenerator, HasSpecifiedMix) {
  TrafficGenerator generator(1, 1e9);
  constexpr int kSecondCount = 8;
  for (int chunk_index = 0; chunk_index < kSecondCount * 125; ++chunk_index) {
    generate_chunk(generator, 1'000'000);
  }
  const TrafficCounters& counters = generator.get_counters();
  const auto flow_count = static_cast<double>(counters.flow_count);
  EXPECT_GE(counters.packet_count, 140'000 * kSecondCount);
  EXPECT_GE(counters.flow_count, 900 * kSecondCount);
  EXPECT_NEAR(counters.dns_flow_count / flow_count, 0.40, 0.05);
  EXPECT_NEAR(counters.tls_flow_count / flow_count, 0.30, 0.04);
  EXPECT_NEAR(counters.http_flow_count / flow_count, 0.08, 0.015);
  EXPECT_NEAR(counters.quic_flow_count / flow_count, 0.04, 0.01);
  EXPECT_NEAR(counters.ipv6_flow_count / flow_count, 0.20, 0.02);
  EXPECT_NEAR(static_cast<double>(counters.disordered_segment_count) / counters.tcp_segment_count, 0.01, 0.001);
}

TEST(TrafficGenerator, WarmUpKeepsFlowRatePerPacketTime) {
  TrafficGenerator generator(1, 1e8);
  generate_chunk(generator, 50'000'000, 15);
  // 60 s of packet time at 100 Mb/s.
  EXPECT_NEAR(generator.get_counters().flow_count, 6000, 600);
}

TEST(TrafficGenerator, PipelineFindsWhatCountersReport) {
  TrafficGenerator generator(3, 1e6);
  auto counts = analyze(generator, 1000, 100'001);
  const TrafficCounters& counters = generator.get_counters();
  EXPECT_EQ(counts["packets"], counters.packet_count);
  EXPECT_EQ(counts["undecoded_packets"] + counts["gap_bytes"] + counts["error"] + counts["anomaly"], 0);
  // A few flows have only begun at the end.
  EXPECT_NEAR(counts["flow"], counters.flow_count, 3);
  EXPECT_NEAR(counts["dns"], 2 * counters.dns_flow_count, 1);
  EXPECT_NEAR(counts["tls"], counters.tls_flow_count, 2);
  EXPECT_NEAR(counts["http"], counters.http_flow_count, 2);
  EXPECT_NEAR(counts["quic"], counters.quic_flow_count, 1);
  EXPECT_GT(counts["quic"], 10);
}

TEST(TrafficGenerator, ProducesExtremeShapes) {
  TrafficGenerator small_packets(1, 1e8, TrafficShape::kMinimumPackets);
  EXPECT_EQ(analyze(small_packets, 1, 24 + 76 * 5000)["packets"], 5000);
  TrafficGenerator short_flows(1, 1e8, TrafficShape::kOnePacketFlows);
  auto counts = analyze(short_flows, 1, 500'000);
  EXPECT_NEAR(counts["flow"], counts["packets"], 1);
  EXPECT_GT(counts["flow"], 4000);
}

}  // namespace
}  // namespace eagerpipe
