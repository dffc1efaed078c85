#pragma once

#include <memory>

#include "eagerpipe/stage.h"
#include "sim/cluster/schedule.h"

namespace eagerpipe::sim {

/// A stage's output for a chunk ends with the pipeline version and a CRC, 32 bits each. The CRC covers all of the
/// stream's input and versions so far, so a wrong byte, snapshot or version anywhere changes every later result.
inline constexpr size_t kTrailerBytes = 8;

bool is_poison(const StagePlan& plan, size_t stage_index, const std::string& stream_name, uint64_t sequence);

/// Writes its input, if the plan says so, and then the trailer. It throws on a poison chunk and on a wrong snapshot.
std::unique_ptr<Stage> create_checksum_stage(const StagePlan& plan, size_t stage_index);

/// The sequential reference: replaces `data`, one chunk of a stage's input, with the stage's output.
void apply_checksum_stage(const StagePlan& plan, uint32_t pipeline_version, uint32_t& crc, Bytes& data);

}  // namespace eagerpipe::sim
