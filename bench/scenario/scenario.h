// A scenario file in memory. docs/benchmarks.md defines every field. Times are seconds from the start of the load.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "cluster/local_cluster_spec.h"

namespace eagerpipe::bench {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();
inline constexpr std::string_view kCoordinatorRole = "coordinator";

/// Half-open where it is a time interval.
struct Range {
  double begin = 0;
  double end = 0;

  bool contains(double value) const { return begin <= value && value < end; }
  double get_length() const { return end - begin; }
};

enum class StageMode : uint8_t { kReal, kSyntheticCpu, kSyntheticTimer };
enum class RateDistribution : uint8_t { kConstant, kLognormal, kZipf, kCaptures };

struct Burstiness {
  double mean_on_s = 0;
  double mean_off_s = 0;
};

struct Promotion {
  /// One element per stream that is promoted at a time.
  std::vector<double> rates_mbit_s;
  Range hold_s;
};

struct StreamClass {
  std::string name;
  std::string tenant;
  size_t count = 0;
  double total_mbit_s = 0;
  RateDistribution distribution = RateDistribution::kConstant;
  /// The `sigma` or `exponent` of the distribution.
  double shape = 0;
  std::filesystem::path capture_directory;
  size_t streams_per_file = 1;
  uint32_t max_chunk_bytes = 0;
  double flush_interval_s = kInfinity;
  bool is_phase_aligned = false;
  std::optional<Burstiness> burstiness;
  std::optional<double> mean_lifetime_s;
  Range tap_delay_ms;
  Promotion promotion;
  std::optional<Range> active_interval_s;
};

/// Node actions come first, then tap actions.
enum class FaultAction : uint8_t {
  kCrashNode,
  kKillNode,
  kLoseMachine,
  kPauseNode,
  kSlowStage,
  kSlowCpu,
  kSetPortRate,
  kDropPortTraffic,
  kFlapPort,
  kPartitionPair,
  kSlowPair,
  kSlowDisk,
  kFillDisk,
  kResetSinkConnections,
  kDropTapReplies,
  kDisconnectTaps,
  kDuplicateTapConnections,
  kSuspendTapTransfers,
  kPauseSinkReader,
};

enum class TargetSelection : uint8_t { kRandom, kBusiest, kBusiestNeverFailed, kFirst };
enum class DiskOutcome : uint8_t { kKept, kOld, kCorrupt, kEmpty };
enum class PortDirection : uint8_t { kBoth, kTransmit, kReceive };

struct Fault {
  FaultAction action = FaultAction::kCrashNode;
  /// Ends with `duration_s` or `restart_after_s`; never, without them.
  Range interval_s;

  std::vector<std::string> roles;
  size_t nodes_per_role = 1;
  TargetSelection selection = TargetSelection::kRandom;
  DiskOutcome disk = DiskOutcome::kKept;
  /// `cost_factor` or `rate_factor`.
  double factor = 1;
  /// Every port if absent.
  std::optional<size_t> port_index;
  PortDirection direction = PortDirection::kBoth;
  double down_s = 0;
  double up_s = 0;
  double disk_delay_ms = 0;
  double pair_rate_mbit_s = 0;

  /// Indexed by site; empty unless this is a tap action.
  std::vector<bool> sites;
  double reconnect_spread_s = 0;
  size_t class_index = 0;
  size_t stream_count = 0;
  double sent_fraction = 0;

  bool is_node_action() const { return action <= FaultAction::kResetSinkConnections; }
  bool is_tap_action() const { return !is_node_action() && action != FaultAction::kPauseSinkReader; }
  bool stops_process() const { return action <= FaultAction::kPauseNode; }
  bool is_pair_action() const { return action == FaultAction::kPartitionPair || action == FaultAction::kSlowPair; }
  /// A fault of the machine or of its network hits every node that shares it.
  bool hits_whole_host() const {
    return action == FaultAction::kCrashNode || action == FaultAction::kLoseMachine ||
           (action >= FaultAction::kSetPortRate && action <= FaultAction::kSlowPair);
  }
};

std::string_view get_action_name(FaultAction action);

struct Criterion {
  std::string metric;
  std::optional<double> min;
  std::optional<double> max;
  std::optional<Range> interval_s;
  /// Empty for every chunk.
  std::string group;
  std::string basis;
};

struct TapOptions {
  size_t host_count = 1;
  size_t site_count = 1;
  std::optional<double> max_catch_up_factor;
  Range busy_retry_ms{50, 250};
  /// Closes the loop: a chunk waits while this many earlier ones of its stream have no result.
  std::optional<size_t> max_undelivered_chunks;
};

/// Limits of real machines, which only the simulator applies. 0 is unlimited.
struct MachineLimits {
  /// Each pair of hosts draws its rate from this range.
  Range pair_rate_mbit_s;
  /// The synced writes of all shards of a node share this rate.
  double disk_mb_s = 0;
};

struct Scenario {
  /// The JSON that this was parsed from, with the topology applied.
  std::string text;
  /// The factor by which --find-capacity has multiplied the rates below.
  double load_scale = 1;
  /// Set by the simulator: synthetic payloads are mostly zeros, which its disks do not store.
  bool has_sparse_payloads = false;

  std::string name;
  bool uses_virtual_machines = false;
  bool uses_tmpfs = true;
  uint64_t seed = 0;
  double duration_s = 0;
  double ramp_s = 0;
  double warmup_s = 0;
  double drain_timeout_s = 0;
  /// Has every role. The coordinators are listed as kControllerRole.
  LocalClusterSpec cluster;
  MachineLimits machine_limits;
  TapOptions taps;
  StageMode stage_mode = StageMode::kReal;
  /// Generated capture traffic has TrafficShape::kShortFlows.
  bool has_short_flows = false;
  std::vector<StreamClass> classes;
  /// In increasing start time.
  std::vector<Fault> faults;
  /// The sites of each `site_group`.
  std::map<std::string, std::vector<bool>> site_groups;
  std::vector<Criterion> criteria;

  /// Every value that a criterion's `group` may have.
  std::vector<std::string> list_groups() const;
  bool is_stage_role(const std::string& role) const;
};

/// By how much faults slow a node's process, and its stage's declared cost on top of that.
struct CostFactors {
  double cpu = 1;
  double stage = 1;
};

/// `faults` are the `slow_stage` and `slow_cpu` faults in force on one node.
CostFactors combine_cost_faults(const Scenario& scenario, const std::vector<const Fault*>& faults);

/// Throws Error (kUsage), naming the key, if `text` is not a valid scenario.
Scenario parse_scenario(const std::string& text, double load_scale = 1);

/// Returns the text for parse_scenario: the file at `path` with `topology_path`, unless that is empty, applied, and
/// with capture directories resolved. Throws Error (kUsage).
std::string read_scenario_text(const std::filesystem::path& path, const std::filesystem::path& topology_path);

}  // namespace eagerpipe::bench
