#pragma once

#include <functional>
#include <memory>

#include "base/settings.h"
#include "eagerpipe/stage.h"
#include "routing/role.h"
#include "routing/routing_settings.h"

namespace eagerpipe {

struct WorkerSettings {
  /// A shard takes no new stream while its streams' state exceeds this.
  uint64_t state_limit_bytes = 4ULL << 30;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("worker.state_limit_bytes", state_limit_bytes, 1U << 20, UINT64_MAX);
  }
};

using StageCreator = std::function<std::unique_ptr<Stage>(const StageSpec&)>;

/// Runs the pipeline's stage whose role is this node's. Suspect chunks run on a stage from `create_isolated_stage`, if
/// that is set. Requests:
/// - "status": counters, `busy_s`, `backpressured_s`, `load` and `heaviest_streams`.
/// - "set_cost_factor" with `factor`: makes the stage that much slower. A fault injection.
/// - "trace": returns and clears the compute intervals recorded since the last such request, each with `name`,
///   `sequence`, `start_ns` and `end_ns` of the monotonic clock. Records the next `max_interval_count`.
std::unique_ptr<Role> create_worker_role(const ShardContext& context, const WorkerSettings& settings,
                                         const RoutingSettings& routing, StageCreator create_stage,
                                         StageCreator create_isolated_stage = nullptr);

}  // namespace eagerpipe
