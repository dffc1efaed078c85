#pragma once

#include <deque>

#include "node/node_config.h"
#include "sim/cluster/schedule.h"
#include "sim/runtime/simulation.h"
#include "worker/suspect_reporter.h"

namespace eagerpipe::sim {

/// Gives a StageDefect its effect in one incarnation of a stage node. It stands for the CallWatchdog, the CrashHandler
/// and the child processes, which need threads and signals, and uses the production SuspectReporter.
class SimulatedWatchdog {
 public:
  /// `process` is that of the node's agent. `end_process` is called when the node would exit. It must not destroy the
  /// watchdog at once.
  SimulatedWatchdog(SimulatedProcess& process, const NodeConfig& config, SuspectReporter::MapSource get_map,
                    std::function<void(const StageDefect&)> end_process)
      : process_(process), config_(config), get_map_(std::move(get_map)), end_process_(std::move(end_process)) {}

  StageSupervision supervise_shard(SimulatedProcess& process, StageCreator create_stage);
  /// The stage call that is running, in a shard or in a sandbox, has `defect`, which outlives the watchdog.
  void run_defect(const StageDefect& defect);

 private:
  class DelayingSandbox;

  struct WatchedShard {
    SimulatedProcess& process;
    CallSlot slot;
  };

  struct Reporter {
    explicit Reporter(SimulatedWatchdog& watchdog);

    BufferPool pool;
    Transport transport;
    SuspectReporter reporter;
  };

  void run_defect_in_shard(const StageDefect& defect, SimulatedProcess& process, const RunningCall& call);
  void call_at(TimePoint time, std::function<void()> function);

  SimulatedProcess& process_;
  const NodeConfig& config_;
  SuspectReporter::MapSource get_map_;
  std::function<void(const StageDefect&)> end_process_;
  std::deque<WatchedShard> shards_;
  /// Most nodes never need one.
  std::optional<Reporter> reporter_;
  std::deque<Timer> timers_;
  /// The defect of the call that a sandbox has just executed.
  const StageDefect* sandbox_defect_ = nullptr;
  /// The defect that ends the process once the reporter is idle.
  const StageDefect* fatal_defect_ = nullptr;
};

}  // namespace eagerpipe::sim
