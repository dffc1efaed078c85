#pragma once

#include <memory>

#include "base/settings.h"
#include "routing/role.h"
#include "routing/routing_settings.h"
#include "sandbox/sandbox.h"
#include "worker/call_slot.h"

namespace eagerpipe {

struct WorkerSettings {
  /// A shard sheds streams while their state exceeds this, and takes no new stream shortly before.
  uint64_t state_limit_bytes = 4ULL << 30;
  /// More isolated routes than this take turns in the child processes of a shard.
  uint64_t max_sandbox_count = 64;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("worker.state_limit_bytes", state_limit_bytes, 1U << 20, UINT64_MAX);
    visitor.visit("worker.max_sandbox_count", max_sandbox_count, 1, 10'000);
  }
};

/// What protects a node from its stage's code. A simulation may leave the defaults.
struct StageSupervision {
  /// Where the shard publishes its stage calls. It outlives the role.
  CallSlot* call_slot = nullptr;
  /// For isolated routes. The default is make_inline_sandbox_factory.
  SandboxFactory create_sandbox;
  /// A stage's factory runs on a thread of its own, because it may take seconds.
  bool has_factory_thread = false;
};

/// Runs the pipeline's stage whose role is this node's. Requests:
/// - "status": counters, `busy_s`, `backpressured_s`, `load` and `heaviest_streams`.
/// - "set_cost_factor" with `factor`: makes the stage that much slower. A fault injection.
/// - "trace": returns and clears the compute intervals recorded since the last such request, each with `name`,
///   `sequence`, `start_ns` and `end_ns` of the monotonic clock. Records the next `max_interval_count`.
std::unique_ptr<Role> create_worker_role(const ShardContext& context, const WorkerSettings& settings,
                                         const RoutingSettings& routing, StageCreator create_stage,
                                         StageSupervision supervision = {});

}  // namespace eagerpipe
