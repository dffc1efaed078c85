#pragma once

#include <memory>
#include <optional>

#include "bench/scenario/workload.h"

namespace eagerpipe::bench {

struct ScheduledChunk {
  double due_s = 0;
  uint32_t byte_count = 0;
  bool is_last = false;
  /// Some of its bytes were produced during a promotion.
  bool is_promoted = false;
};

/// When one stream's chunks become due. It depends on nothing that happens during the run.
class ChunkSchedule {
 public:
  virtual ~ChunkSchedule() = default;

  /// Returns the next chunk; nothing once there are no more.
  virtual std::optional<ScheduledChunk> take_chunk() = 0;
};

/// The arguments outlive the schedule.
std::unique_ptr<ChunkSchedule> create_chunk_schedule(const Scenario& scenario, const StreamPlan& stream);

}  // namespace eagerpipe::bench
