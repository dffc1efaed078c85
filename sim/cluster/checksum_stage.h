#pragma once

#include <memory>

#include "eagerpipe/stage.h"
#include "protocol/pipeline_spec.h"
#include "sim/cluster/schedule.h"

namespace eagerpipe::sim {

/// A stage's output for a chunk ends with the pipeline version and a CRC, 32 bits each. The CRC covers all of the
/// stream's input and versions so far, so a wrong byte, snapshot or version anywhere changes every later result.
inline constexpr size_t kTrailerBytes = 8;

/// Whether the chunk makes the stage throw, crash or hang.
bool is_poison(const StagePlan& plan, size_t stage_index, const std::string& stream_name, uint64_t sequence);

/// How a pipeline version is unusable. It is the stage setting "defect".
enum class VersionDefect : uint8_t {
  kNone,
  /// No node can create the stage.
  kInvalidSettings,
  /// Only the first creation on each node succeeds, as if a file were removed after the version's validation.
  kRemovedFile,
  /// The stage cannot create a processor.
  kNoProcessor,
};

VersionDefect get_version_defect(const StageSpec& spec);

/// Is called within a stage call that has the defect.
using DefectHandler = std::function<void(const StageDefect&)>;

/// Writes its input, if the plan says so, then the chunk's expansion, and then the trailer. It throws on a poison
/// chunk and on a wrong snapshot. `plan` outlives it.
std::unique_ptr<Stage> create_checksum_stage(const StagePlan& plan, size_t stage_index, DefectHandler handle_defect,
                                             bool has_processors);

/// The sequential reference: replaces `data`, the stage's input for a chunk, with the stage's output.
void apply_checksum_stage(const StagePlan& plan, const std::string& stream_name, uint64_t sequence,
                          uint32_t pipeline_version, uint32_t& crc, Bytes& data);

}  // namespace eagerpipe::sim
