// Any DHCP messages, with the checks of check_decoding.
#include "tests/fuzz/check_decoding.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace eagerpipe;
  check_decoding(
      make_fuzz_script(make_identity(kUdp, 67), std::string(236, '\1') + "\x63\x82\x53\x63", WireReader({data, size})),
      1U << 20);
  return 0;
}
