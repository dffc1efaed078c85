// Any payload: decode's output is the same after snapshots, and every result line is valid JSON.
#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"
#include "tests/analysis_support/fuzz_script.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  static const auto decode = create_decode_stage(R"({"max_buffered_bytes": 4096})");
  static const auto feature_extraction = create_feature_extraction_stage("{}");
  static const auto classification = create_classification_stage("{}");
  testing::TestChunk chunk;
  for (const testing::TestChunk& part : testing::check_stage(*decode, make_fuzz_script({data, size}).make_chunks(6))) {
    chunk.bytes += part.bytes;
  }
  chunk = testing::StageDriver(*classification).run_chunk(testing::StageDriver(*feature_extraction).run_chunk(chunk));
  for (std::string_view text = chunk.bytes; !text.empty(); text.remove_prefix(text.find('\n') + 1)) {
    testing::require(nlohmann::json::accept(text.substr(0, text.find('\n'))), "a line is not JSON", chunk);
  }
  return 0;
}
