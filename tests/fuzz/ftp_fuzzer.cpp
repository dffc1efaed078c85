// Any FTP commands and replies, with the checks of check_decoding.
#include "tests/fuzz/check_decoding.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  check_decoding(make_fuzz_script(make_identity(kTcp, 21), "USER a\r\n", WireReader({data, size})), 1U << 20);
  return 0;
}
