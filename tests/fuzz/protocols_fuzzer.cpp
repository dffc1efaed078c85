// Any payload on any transport, with the checks of check_decoding.
#include "tests/fuzz/check_decoding.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  eagerpipe::check_decoding(eagerpipe::make_fuzz_script({data, size}), 4096);
  return 0;
}
