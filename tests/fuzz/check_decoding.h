#pragma once

#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"
#include "tests/analysis_support/fuzz_script.h"

namespace eagerpipe {

/// Throws unless decode's output is the same after snapshots, and every result line is valid JSON. The first call's
/// `max_buffered_bytes` applies to all.
inline void check_decoding(const RecordScript& script, size_t max_buffered_bytes) {
  static const auto decode = create_decode_stage(nlohmann::json{
      {"max_buffered_bytes", max_buffered_bytes},
      {"file_protocols", {"http", "smb", "smtp"}},
      {"extra_file_hashes",
       nlohmann::json::array({"md5", "sha1"})}}.dump());
  static const auto feature_extraction = create_feature_extraction_stage("{}");
  static const auto classification = create_classification_stage("{}");
  testing::TestChunk chunk;
  for (const testing::TestChunk& part : testing::check_stage(*decode, script.make_chunks(6))) {
    chunk.bytes += part.bytes;
  }
  chunk = testing::StageDriver(*classification).run_chunk(testing::StageDriver(*feature_extraction).run_chunk(chunk));
  for (std::string_view text = chunk.bytes; !text.empty(); text.remove_prefix(text.find('\n') + 1)) {
    testing::require(nlohmann::json::accept(text.substr(0, text.find('\n'))), "a line is not JSON", chunk);
  }
}

}  // namespace eagerpipe
