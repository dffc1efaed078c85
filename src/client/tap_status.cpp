#include "client/tap_status.h"

#include <array>

#include <unistd.h>

namespace eagerpipe {

std::string get_host_name() {
  std::array<char, TapStatus::kMaxTextBytes + 1> host_name{};
  gethostname(host_name.data(), TapStatus::kMaxTextBytes);
  return host_name.data();
}

TapStatus create_tap_status(uint64_t spool_bytes, uint64_t spool_limit_bytes) {
  return {EAGERPIPE_VERSION, get_host_name(), spool_bytes, spool_limit_bytes};
}

}  // namespace eagerpipe
