#pragma once

#include <string_view>

#include "controller/control_messages.h"
#include "replication/log_shard.h"

namespace eagerpipe {

/// Reads the log of an earlier release, which has not been started. `role` is ingress or sink.
OpenStreams list_open_streams(const LogShard& log, std::string_view role);

}  // namespace eagerpipe
