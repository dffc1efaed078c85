#pragma once

#include <filesystem>

#include "bench/check/report.h"

namespace eagerpipe::bench {

/// Writes latency.svg, throughput.svg, ports.svg, buffers.svg, memory.svg and, for a traced run, timeline.svg. Throws
/// if `report` is not a report or `directory` cannot be written.
void write_plots(const Report& report, const std::filesystem::path& directory);

}  // namespace eagerpipe::bench
