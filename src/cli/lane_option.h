// The option `--lanes`, which `analyze` and `send` share.
#pragma once

#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include "lanes/lane_splitter.h"
#include "protocol/lane_messages.h"

namespace eagerpipe {

inline void add_lane_option(CLI::App& command, uint16_t& lane_count) {
  command.add_option("--lanes", lane_count, "Reassemble and decode a stream in this many parallel lanes")
      ->check(CLI::Range(uint16_t{1}, LaneInfo::kMaxCount))
      ->capture_default_str();
}

inline void check_round_bytes(uint16_t lane_count, uint32_t chunk_bytes) {
  if (lane_count > 1 && chunk_bytes > kMaxRoundBytes) {
    throw CLI::ValidationError("--chunk-bytes",
                               fmt::format("{} exceeds the limit of {} with --lanes", chunk_bytes, kMaxRoundBytes));
  }
}

}  // namespace eagerpipe
