// version1_snapshots.bin was written by the stages of release 0.1.0. It has a capture and then, for each of many cuts
// in it: the offset, the output of `decode` since the previous cut, and the snapshots of `reassembly` and `decode`.
// The cuts fall inside HTTP heads and bodies, TLS, QUIC, DNS, SSH and FTP messages, reordered segments and fragments.
#include <cstring>
#include <map>

#include <gtest/gtest.h>

#include "base/files.h"
#include "eagerpipe/features.h"
#include "eagerpipe/serialization.h"
#include "stages/decode/decode_stage.h"
#include "stages/reassembly/entropy.h"
#include "stages/reassembly/payload_hasher.h"
#include "stages/reassembly/reassembly_stage.h"
#include "tests/decode/capture_script.h"

namespace eagerpipe::testing {
namespace {

/// Release 0.1.0 computed the entropy of a direction's first payload. Its snapshot has the bytes only while they are
/// less than one block of the hash, so any other direction that has begun at `offset` keeps that value.
Events set_earlier_entropy(Events events, const std::string& capture, uint32_t offset) {
  struct Payloads {
    FlowIdentity identity;
    std::array<std::string, 2> first_payloads;
    /// By chunk and direction.
    std::array<std::array<size_t, 2>, 2> byte_counts{};
  };
  std::map<uint64_t, Payloads> flows;
  std::map<uint32_t, uint64_t> flow_ids;
  const auto stage = create_reassembly_stage(R"({"forward_payload": "all"})");
  const std::vector<TestChunk> chunks{{{}, capture.substr(0, offset)},
                                      {{.sequence = 1, .is_last = true}, capture.substr(offset)}};
  for (const TestChunk& chunk : StageDriver(*stage).run_chunks(chunks)) {
    for (ByteView rest = to_bytes(chunk.bytes); !rest.empty();) {
      RecordHeader header;
      std::memcpy(&header, rest.data(), sizeof header);
      const RecordView record{header.type, rest.first(header.size)};
      rest = rest.subspan(header.size);
      if (record.type == RecordType::kFlowStart) {
        const auto start = record.get_body<FlowStartRecord>();
        flow_ids[start.flow_index] = start.identity.flow_id;
        flows[start.identity.flow_id].identity = start.identity;
      } else if (record.type == RecordType::kPayload) {
        const auto payload = record.get_body<PayloadRecord>();
        const std::string_view bytes = to_text(record.get_tail<PayloadRecord>());
        Payloads& flow = flows.at(flow_ids.at(payload.flow_index));
        std::string& first_payload = flow.first_payloads[payload.direction];
        first_payload = first_payload.empty() ? bytes.substr(0, kEntropySampleBytes) : first_payload;
        flow.byte_counts[chunk.info.sequence][payload.direction] += bytes.size();
      }
    }
  }
  for (auto& event : events) {
    for (const Direction direction : {kToServer, kToClient}) {
      if (!event.contains("features")) {
        continue;
      }
      const Payloads& flow = flows.at(event["flow_id"]);
      const size_t earlier_bytes = flow.byte_counts[0][direction];
      if (earlier_bytes >= kSha256BlockBytes || (earlier_bytes > 0 && flow.byte_counts[1][direction] == 0)) {
        const bool is_to_server = (direction == kToServer) == (event["src_port"] == flow.identity.client_port);
        const Feature feature = is_to_server ? Feature::kEntropyToserver : Feature::kEntropyToclient;
        event["features"]["values"][static_cast<size_t>(feature)] =
            compute_entropy_millibits(to_bytes(flow.first_payloads[direction]));
      }
    }
  }
  return events;
}

/// A flow that release 0.1.0 has begun to decode gives no `ftp` events, and its `tls` event has been written
/// without waiting for the server.
Events remove_later_additions(Events events) {
  std::erase_if(events, [](const nlohmann::json& event) { return event.contains("ftp"); });
  for (nlohmann::json& event : events) {
    if (event.contains("tls")) {
      event["tls"].erase("version");
      event["tls"].erase("ja3s");
    }
  }
  std::ranges::stable_partition(events, [](const nlohmann::json& event) { return event.contains("tls"); });
  return events;
}

TEST(Version1Snapshot, ContinuesWithTheResultOfAnUninterruptedRun) {
  const auto file = read_file(EAGERPIPE_SOURCE_DIRECTORY "/tests/decode/version1_snapshots.bin");
  ByteReader reader(to_bytes(file));
  std::string capture;
  reader(capture);
  const Events expected = remove_later_additions(remove_chunk_positions(analyze_capture_once(capture)));
  ASSERT_EQ(expected.size() - select_events(expected, "alert").size(), 17U);

  const auto reassembly = create_reassembly_stage("{}");
  const auto decode = create_decode_stage("{}");
  std::vector<TestChunk> earlier_outputs;
  while (!reader.get_remaining().empty()) {
    uint32_t offset = 0;
    Bytes reassembly_snapshot;
    Bytes decode_snapshot;
    reader(offset, earlier_outputs.emplace_back().bytes, reassembly_snapshot, decode_snapshot);
    ASSERT_EQ(reassembly_snapshot.at(0), 1);
    ASSERT_EQ(decode_snapshot.at(0), 1);

    // The restored state also passes through snapshots of the current version.
    StageDriver reassembly_driver(*reassembly, {.restores_after_each_chunk = true}, reassembly_snapshot);
    StageDriver decode_driver(*decode, {.restores_after_each_chunk = true}, decode_snapshot);
    std::vector<TestChunk> outputs = earlier_outputs;
    for (const TestChunk& chunk : make_chunks(capture.substr(offset), 50)) {
      outputs.push_back(decode_driver.run_chunk(reassembly_driver.run_chunk(chunk)));
    }
    const Events actual = remove_later_additions(remove_chunk_positions(classify_records(outputs)));
    EXPECT_EQ(nlohmann::json::diff(set_earlier_entropy(expected, capture, offset), actual).dump(), "[]") << offset;
  }
  EXPECT_EQ(earlier_outputs.size(), 25U);
}

}  // namespace
}  // namespace eagerpipe::testing
