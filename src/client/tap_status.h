#pragma once

#include "protocol/tap_messages.h"

namespace eagerpipe {

std::string get_host_name();
/// Adds this program's version and this machine's name.
TapStatus create_tap_status(uint64_t spool_bytes, uint64_t spool_limit_bytes);

}  // namespace eagerpipe
