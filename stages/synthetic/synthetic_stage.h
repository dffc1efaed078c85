#pragma once

#include <memory>
#include <string_view>

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// A stage for benchmarks, with a configured cost and output size. It reads every input byte once and ends each
/// chunk's output with an 8-byte digest, so a wrong byte or state in any stage changes the pipeline's result.
///
/// Settings, all optional:
/// - `fixed_us`, `ns_per_byte`: the cost per chunk and per input byte; default 0.
/// - `cost_sigma`, `seed`: a chunk's cost is multiplied by a log-normal variable of mean 1; default 0.
/// - `uses_cpu`: false if the cost occupies the shard without using the CPU; default true.
/// - `is_stateful`: the digest also covers all earlier chunks; default true.
/// - `output_ratio`: output bytes per input byte, not counting the digest; default 1.
/// - `result_bytes`: makes it a last stage, whose only output is a `chunk` event that is padded to this size.
std::unique_ptr<Stage> create_synthetic_stage(std::string_view settings_json);

}  // namespace eagerpipe
