// Any RDP messages, with the checks of check_decoding.
#include "tests/fuzz/check_decoding.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  check_decoding(make_fuzz_script(make_identity(kTcp, 3389), std::string("\3\0\0\x0b\6\xe0\0\0\0\0\0", 11),
                                  WireReader({data, size})),
                 1U << 20);
  return 0;
}
