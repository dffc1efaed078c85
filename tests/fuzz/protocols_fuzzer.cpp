// Any payload through decode, feature_extraction and classification: every line is valid JSON, and is the same for
// other chunk cuts and after snapshots. AnalysisPipeline throws otherwise.
#include "tests/analysis_support/fuzz_script.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  static AnalysisPipeline pipeline({.decode = {{"max_buffered_bytes", 4096}}});
  pipeline.run(make_fuzz_script({data, size}));
  return 0;
}
