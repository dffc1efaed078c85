#include "sim/cluster/run.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include "sim/cluster/archive_check.h"
#include "sim/cluster/disk_scan.h"
#include "sim/cluster/fault_injector.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

constexpr Duration kCheckInterval = 20ms;
/// Not a multiple of the periods at which the roles write, because two disks differ during a write.
constexpr Duration kScanInterval = 730ms;
constexpr Duration kMaxStall = 10s;
constexpr Duration kRecoveryTimeout = 60s;
/// How long the operator waits for unavailable partitions before `cluster recover`.
constexpr Duration kOperatorDelay = 4s;
/// How long the operator waits for a stream before each `stream abort`, which fails while its partition moves.
constexpr Duration kAbortDelay = 15s;
constexpr int kMaxAbortCount = 2;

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
      spdlog::info("{}{}{}", describe_copies(cluster_, kIngressRole), describe_copies(cluster_, kSinkRole),
                   cluster_.describe_state());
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

  /// Beyond the budget, it also recovers the partitions whose damage is found only now.
  void require_progress(std::string_view problem, const std::function<bool()>& condition) {
    const bool may_recover = schedule_.mode == FaultMode::kBeyondBudget;
    do {
      if (!wait_until([&] { return condition() || (may_recover && !are_partitions_active()); }, kRecoveryTimeout)) {
        history_.report_violation("progress", fmt::format("{};{}", problem, history_.describe_incomplete_streams()));
      } else if (may_recover) {
        recover_partitions();
      }
    } while (history_.get_violation().empty() && !condition());
  }

  bool are_partitions_active() {
    const ClusterMap& map = cluster_.get_store().get_map();
    const auto is_active = [](const PartitionInfo& partition) { return partition.state == PartitionState::kActive; };
    return std::ranges::all_of(map.ingress_partitions, is_active) &&
           std::ranges::all_of(map.sink_partitions, is_active);
  }

  /// Runs `cluster recover` if a partition stays unavailable, although all nodes run.
  void recover_partitions() {
    while (!wait_until([&] { return are_partitions_active(); }, kOperatorDelay)) {
      // Each fault may have left damage that no node has read yet.
      if (++recovery_count_ > schedule_.faults.size() + 1) {
        return history_.report_violation("progress", "partitions are unavailable again after each recovery");
      }
      spdlog::info("the operator recovers the cluster");
      require_intact_results(cluster_, history_);
      cluster_.send_request("recover", nlohmann::json::object());
    }
  }

  bool is_fully_replicated() const {
    return cluster_.is_fully_replicated(kIngressRole) && cluster_.is_fully_replicated(kSinkRole);
  }

  bool has_full_log() {
    return std::ranges::any_of(cluster_.get_nodes(), [](SimulatedNode& node) {
      return node.has_log() && std::ranges::any_of(node.get_shard_statuses(), [](const nlohmann::json& status) {
               return status["log"].is_object() && status["log"]["used_bytes"] > status["log"]["capacity_bytes"];
             });
    });
  }

  void require_replication() {
    require_progress("full replication does not return", [&] { return is_fully_replicated(); });
    TimePoint scan_time;
    bool are_disks_intact = false;
    require_progress("the map shows full replication, but damage remains on the disks", [&] {
      if (!are_disks_intact && simulation_.get_time() >= scan_time) {
        scan_time = simulation_.get_time() + kScanInterval;
        are_disks_intact = has_two_intact_copies(cluster_, kIngressRole) && has_two_intact_copies(cluster_, kSinkRole);
      }
      return are_disks_intact;
    });
  }

  /// Gives each stream that a defect may have stopped the time to end, and then aborts it.
  void abort_stopped_streams() {
    for (size_t index = 0; index < schedule_.streams.size(); ++index) {
      const StreamPlan& stream = schedule_.streams[index];
      const auto is_complete = [&] { return history_.is_stream_complete(index); };
      for (int count = 0; stream.may_need_abort && count < kMaxAbortCount && !wait_until(is_complete, kAbortDelay);
           ++count) {
        spdlog::info("the operator aborts {}", stream.name);
        history_.permit_abort(index);
        for (SimulatedNode& node : cluster_.get_nodes()) {
          if (node.get_role() == kIngressRole) {
            node.send_role_request("abort_stream", {{"tenant", stream.tenant}, {"name", stream.name}});
          }
        }
      }
    }
  }

  void resume_streams(bool ends_suspension) {
    for (const auto& tap : cluster_.taps) {
      tap->resume_streams(ends_suspension);
    }
  }

  void check_lasting_fault() {
    wait_until([&] { return history_.is_complete(false) || history_.get_max_stall() > kMaxStall; }, kRecoveryTimeout);
    max_stall_ = history_.get_max_stall();
    if (max_stall_ > kMaxStall || !history_.is_complete(false)) {
      history_.report_violation("P3", "a stream stalls for over 10 s;" + history_.describe_incomplete_streams());
    }
  }

  void run_faults() {
    FaultInjector injector(simulation_, schedule_, cluster_, budget_);
    wait_until([&] { return simulation_.get_time() > injector.get_end_time(); }, 1h);
    if (schedule_.mode == FaultMode::kLasting) {
      check_lasting_fault();
      injector.end_lasting_fault();
    } else if (schedule_.mode == FaultMode::kBeyondBudget) {
      recover_partitions();
    }
    if (!history_.get_violation().empty()) {
      return;
    }
    history_.end_faults();
    resume_streams(false);
    if (schedule_.has_late_consumer) {
      // Damaged results must be repaired although nothing reads or releases them. That needs space in the logs.
      wait_until([&] { return is_fully_replicated(); }, kRecoveryTimeout / 2);
      if (!has_full_log()) {
        require_replication();
      }
      cluster_.start_consumer();
    }
    require_progress("streams do not end", [&] { return history_.is_complete(false); });
    resume_streams(true);
    if (history_.get_violation().empty() && !cluster_.start_other_consumers()) {
      history_.report_violation("progress", "a consumer cannot be created");
    }
    abort_stopped_streams();
    require_progress("blocked streams do not end", [&] { return history_.is_complete(true); });
    require_replication();
    if (schedule_.has_archive && history_.get_violation().empty()) {
      check_archive(simulation_, schedule_, cluster_, history_, budget_.count_lost_nodes(kIngressRole));
    }
  }

  Simulation& simulation_;
  const Schedule& schedule_;
  History history_{simulation_, schedule_};
  Cluster cluster_{simulation_, schedule_, history_};
  FailureBudget budget_{simulation_, cluster_, history_};
  size_t recovery_count_ = 0;
  Duration max_stall_{};
};

}  // namespace

RunResult run_schedule(uint64_t seed, const RunOptions& options) {
  Schedule schedule = generate_schedule(seed, options.profile);
  schedule.has_busy_shards = options.has_busy_shards;
  schedule.has_archive = options.has_archive;
  return run_schedule(schedule, seed, options.is_verbose);
}

RunResult run_schedule(const Schedule& schedule, uint64_t seed, bool is_verbose) {
  Simulation simulation(seed, schedule.network);
  const VirtualTimeLogger logger(simulation, is_verbose ? spdlog::level::debug : spdlog::level::off);
  spdlog::info("seed {}: {}", seed, describe_schedule(schedule));
  return Run(simulation, schedule).execute();
}

}  // namespace eagerpipe::sim
