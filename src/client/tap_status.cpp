#include "client/tap_status.h"

#include <array>

#include <unistd.h>

namespace eagerpipe {

TapStatus create_tap_status(uint64_t spool_bytes, uint64_t spool_limit_bytes) {
  std::array<char, TapStatus::kMaxTextBytes + 1> host_name{};
  gethostname(host_name.data(), TapStatus::kMaxTextBytes);
  return {EAGERPIPE_VERSION, host_name.data(), spool_bytes, spool_limit_bytes};
}

}  // namespace eagerpipe
