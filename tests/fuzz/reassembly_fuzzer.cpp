// Any bytes as a capture: the cutter keeps them all, and the stage's output does not depend on how it is called.
#include "base/error.h"
#include "capture/chunk_cutter.h"
#include "eagerpipe/stage_testing.h"
#include "stages/reassembly/reassembly_stage.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  using namespace eagerpipe::testing;
  ChunkCutter cutter(size / 3 + 1);
  cutter.append({data, size});
  cutter.finish();
  std::vector<TestChunk> chunks;
  size_t total_bytes = 0;
  while (const auto chunk = cutter.take_chunk()) {
    chunks.push_back({{.is_last = chunk->is_last}, std::string(to_text(chunk->bytes))});
    total_bytes += chunk->bytes.size();
  }
  EAGERPIPE_CHECK(total_bytes == size && chunks.back().info.is_last);

  static const auto stage = create_reassembly_stage(R"({"max_state_bytes": 65536})");
  StageDriver disturbed(*stage, {.max_call_bytes = 200, .full_output_bytes = 1, .restores_after_each_chunk = true});
  EAGERPIPE_CHECK(StageDriver(*stage).run_chunks(chunks) == disturbed.run_chunks(chunks));
  return 0;
}
