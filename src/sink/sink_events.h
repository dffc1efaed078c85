// The events that the sink writes itself, in the format of docs/results.md. They have no packet time.
#pragma once

#include <string>
#include <string_view>

#include "eagerpipe/stream.h"

namespace eagerpipe {

/// Returns the first line of result `sequence`, without a newline.
std::string format_error_event(const StreamInfo& stream, uint64_t sequence, std::string_view message);
/// Returns the whole result of a chunk that the last stage has not processed.
std::string format_error_result(const StreamInfo& stream, const ChunkInfo& chunk, uint32_t pipeline_version,
                                std::string_view message);

}  // namespace eagerpipe
