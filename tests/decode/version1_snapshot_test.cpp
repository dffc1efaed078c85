// version1_snapshots.bin was written by the stages of release 0.1.0. It has a capture and then, for each of many cuts
// in it: the offset, the output of `decode` since the previous cut, and the snapshots of `reassembly` and `decode`.
// The cuts fall inside HTTP heads and bodies, TLS, QUIC, DNS, SSH and FTP messages, reordered segments and fragments.
#include <gtest/gtest.h>

#include "base/files.h"
#include "eagerpipe/features.h"
#include "eagerpipe/serialization.h"
#include "stages/decode/decode_stage.h"
#include "stages/reassembly/reassembly_stage.h"
#include "tests/decode/capture_script.h"

namespace eagerpipe::testing {
namespace {

/// Release 0.1.0 computed the entropy of a direction's first packet, and did not keep the bytes.
Events remove_earlier_entropy(Events events, uint32_t offset) {
  for (auto& event : events) {
    if (event.contains("features") && event["flow"]["first_offset"] < offset) {
      for (const Feature feature : {Feature::kEntropyToserver, Feature::kEntropyToclient}) {
        auto& value = event["features"]["values"][static_cast<size_t>(feature)];
        value = value.is_null();
      }
    }
  }
  return events;
}

TEST(Version1Snapshot, ContinuesWithTheResultOfAnUninterruptedRun) {
  const auto file = read_file(EAGERPIPE_SOURCE_DIRECTORY "/tests/decode/version1_snapshots.bin");
  ByteReader reader(to_bytes(file));
  std::string capture;
  reader(capture);
  const Events expected = remove_chunk_positions(analyze_capture_once(capture));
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
    const Events actual = remove_earlier_entropy(remove_chunk_positions(classify_records(outputs)), offset);
    EXPECT_EQ(nlohmann::json::diff(remove_earlier_entropy(expected, offset), actual).dump(), "[]") << offset;
  }
  EXPECT_EQ(earlier_outputs.size(), 25U);
}

}  // namespace
}  // namespace eagerpipe::testing
