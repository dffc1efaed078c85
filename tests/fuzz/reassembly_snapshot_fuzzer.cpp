// Any bytes as a snapshot: it is refused, or the stream continues from it. The input is a 16-bit snapshot size, the
// snapshot and the capture bytes that follow it.
#include "eagerpipe/stage_testing.h"
#include "stages/packet_parsing/byte_order.h"
#include "stages/reassembly/reassembly_stage.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  using namespace eagerpipe::testing;
  if (size < 2) {
    return 0;
  }
  const ByteView input(data + 2, size - 2);
  const ByteView snapshot = input.first(std::min<size_t>(load_native<uint16_t>(data), input.size()));
  static const auto stage = create_reassembly_stage(R"({"max_state_bytes": 65536})");
  std::unique_ptr<StageDriver> driver;
  try {
    driver = std::make_unique<StageDriver>(*stage, DriverOptions{}, snapshot);
  } catch (const std::runtime_error&) {
    return 0;
  }
  driver->take_snapshot();
  driver->run_chunks(make_chunks(to_text(input.subspan(snapshot.size()))));
  return 0;
}
