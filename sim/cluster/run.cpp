#include "sim/cluster/run.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "sim/cluster/fault_injector.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

constexpr Duration kCheckInterval = 20ms;
constexpr Duration kMaxStall = 10s;
constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kBeyondBudgetTime = 4s;

class Run {
 public:
  Run(Simulation& simulation, const Schedule& schedule) : simulation_(simulation), schedule_(schedule) {}

  RunResult execute() {
    const TimePoint start_time = simulation_.get_time();
    if (cluster_.create_consumer()) {
      cluster_.start_load();
      run_faults();
    } else {
      history_.report_violation("progress", "the cluster does not start");
    }
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (node.has_exceeded_buffer_limit()) {
        history_.report_violation("P5", fmt::format("the buffers of {} exceeded their limit", node.get_name()));
      }
    }
    if (spdlog::should_log(spdlog::level::info)) {
      spdlog::info("{}", cluster_.describe_state());
    }
    return {history_.get_violation(), history_.get_fingerprint(), history_.get_result_count(),
            simulation_.get_time() - start_time, max_stall_};
  }

 private:
  /// Returns false after `timeout`. A violation ends the wait too.
  bool wait_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint deadline = simulation_.get_time() + timeout;
         history_.get_violation().empty() && !condition();) {
      if (simulation_.get_time() >= deadline) {
        return false;
      }
      simulation_.run_for(kCheckInterval);
    }
    return true;
  }

  void require_progress(std::string_view problem, const std::function<bool()>& condition) {
    if (!wait_until(condition, kRecoveryTimeout)) {
      history_.report_violation("progress", fmt::format("{};{}", problem, history_.describe_incomplete_streams()));
    }
  }

  void run_faults() {
    FaultInjector injector(simulation_, schedule_, cluster_);
    wait_until([&] { return simulation_.get_time() > injector.get_end_time(); }, 1h);
    if (schedule_.mode == FaultMode::kBeyondBudget) {
      wait_until([&] { return history_.is_complete(false); }, kBeyondBudgetTime);
      return;
    }
    if (schedule_.mode == FaultMode::kLasting) {
      wait_until([&] { return history_.is_complete(false) || history_.get_max_stall() > kMaxStall; }, kRecoveryTimeout);
      max_stall_ = history_.get_max_stall();
      if (max_stall_ > kMaxStall || !history_.is_complete(false)) {
        history_.report_violation("P3", "a stream stalls for over 10 s;" + history_.describe_incomplete_streams());
        return;
      }
      injector.end_lasting_fault();
    }
    require_progress("streams do not end", [&] { return history_.is_complete(false); });
    for (const auto& tap : cluster_.taps) {
      if (history_.get_violation().empty()) {
        tap->resume_suspended_streams();
      }
    }
    require_progress("suspended streams do not end", [&] { return history_.is_complete(true); });
    require_progress("full replication does not return", [&] {
      return cluster_.is_fully_replicated(kIngressRole) && cluster_.is_fully_replicated(kSinkRole);
    });
  }

  Simulation& simulation_;
  const Schedule& schedule_;
  History history_{simulation_, schedule_};
  Cluster cluster_{simulation_, schedule_, history_};
  Duration max_stall_{};
};

}  // namespace

RunResult run_schedule(uint64_t seed, const RunOptions& options) {
  Schedule schedule = generate_schedule(seed);
  schedule.has_busy_shards = options.has_busy_shards;
  return run_schedule(schedule, seed, options.is_verbose);
}

RunResult run_schedule(const Schedule& schedule, uint64_t seed, bool is_verbose) {
  Simulation simulation(seed, schedule.network);
  const VirtualTimeLogger logger(simulation, is_verbose ? spdlog::level::debug : spdlog::level::off);
  spdlog::info("seed {}: {}", seed, describe_schedule(schedule));
  return Run(simulation, schedule).execute();
}

}  // namespace eagerpipe::sim
