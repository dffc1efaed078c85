// Captures for the tests of lanes, and their expected results.
#pragma once

#include <string>
#include <vector>

#include "capture/chunk_cutter.h"
#include "eagerpipe/stage_testing.h"
#include "pipeline/lane_pipeline.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe::testing {

inline std::string generate_capture(uint32_t byte_count, double bits_per_s, TrafficShape shape = TrafficShape::kMixed) {
  TrafficGenerator generator(1, bits_per_s, shape);
  Bytes capture(byte_count);
  generator.start_chunk(byte_count, 10);
  generator.generate(capture);
  return std::string(to_text(capture));
}

inline std::vector<TestChunk> cut_capture(const std::string& capture, uint32_t chunk_bytes) {
  ChunkCutter cutter(chunk_bytes);
  cutter.append(to_bytes(capture));
  cutter.finish();
  std::vector<TestChunk> chunks;
  while (const auto chunk = cutter.take_chunk()) {
    chunks.push_back({{.sequence = chunks.size(),
                       .offset = chunk->offset,
                       .byte_count = static_cast<uint32_t>(chunk->bytes.size()),
                       .is_last = chunk->is_last},
                      std::string(to_text(chunk->bytes))});
  }
  return chunks;
}

/// Returns the lines that `analyze --lanes` prints for the stream "uplink".
inline std::string analyze_chunks(const std::vector<TestChunk>& chunks, uint16_t lane_count, uint32_t generation = 0) {
  const StreamInfo info{"default", "uplink", generation};
  std::string lines;
  const auto append_lines = [&](ByteView part) { lines += to_text(part); };
  if (lane_count == 1) {
    LocalPipeline pipeline(make_default_pipeline());
    auto stream = pipeline.open_stream(info);
    for (const auto& [chunk, bytes] : chunks) {
      pipeline.process_chunk(stream, chunk, to_bytes(bytes), append_lines);
    }
  } else {
    LanePipeline pipeline(make_default_pipeline(), info, lane_count, append_lines);
    for (const auto& [chunk, bytes] : chunks) {
      pipeline.process_chunk(chunk, Bytes(bytes.begin(), bytes.end()));
    }
  }
  return lines;
}

}  // namespace eagerpipe::testing
