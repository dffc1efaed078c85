#pragma once

#include "archive/archive_files.h"
#include "sim/runtime/simulated_disk.h"

namespace eagerpipe {

/// An archive in `image`, which outlives it. A job takes between half and twice `latency`, and then runs whole.
ArchiveEnvironment open_simulated_archive(EventLoop& loop, DiskImage& image, Duration latency = 2ms);

}  // namespace eagerpipe
