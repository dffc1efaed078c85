// Any bytes as a snapshot of decode, feature_extraction or classification: it is refused, or the stream continues from
// it. The input is a byte that selects the stage, a 16-bit snapshot size, the snapshot and a fuzz script.
#include <deque>

#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"
#include "tests/analysis_support/fuzz_script.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  static const std::array stages{create_decode_stage(R"({"max_buffered_bytes": 1024})"),
                                 create_feature_extraction_stage(R"({"max_table_entries": 16})"),
                                 create_classification_stage(R"({"max_suppression_entries": 16})")};
  WireReader reader({data, size});
  const size_t stage_index = reader.read_integer(1) % stages.size();
  const ByteView snapshot = reader.read_vector(2);
  std::deque<testing::StageDriver> drivers;
  try {
    for (size_t index = 0; index < stages.size(); ++index) {
      drivers.emplace_back(*stages[index], testing::DriverOptions(), index == stage_index ? snapshot : ByteView());
    }
  } catch (const std::runtime_error&) {
    return 0;
  }
  // Without flow starts, decode applies the script to the flows of its snapshot.
  const RecordScript script = make_fuzz_script(reader.get_remaining());
  testing::TestChunk chunk;
  for (const std::string& record : script.get_records()) {
    if (stage_index != 0 || record[offsetof(RecordHeader, type)] != static_cast<char>(RecordType::kFlowStart)) {
      chunk.bytes += record;
    }
  }
  for (testing::StageDriver& driver : drivers) {
    chunk = driver.run_chunk(chunk);
    driver.take_snapshot();
  }
  return 0;
}
