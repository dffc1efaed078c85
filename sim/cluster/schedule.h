#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "protocol/route_messages.h"
#include "replication/log_shard.h"
#include "sim/runtime/simulated_fabric.h"

namespace eagerpipe::sim {

enum class FaultMode : uint8_t {
  /// One failure, of at most one node per role, that lasts until every result has arrived. P3 and I12 are checked too.
  kLasting,
  /// Several failures that overlap and end. They destroy data only within the FailureBudget.
  kOverlapping,
  /// The same, but they destroy data at any time. An operator then recovers the lost partitions.
  kBeyondBudget,
};

/// What a schedule concentrates on.
enum class Profile : uint8_t {
  kGeneral,
  /// The load wraps the smallest log, so that segments are recycled and live entries copied forward.
  kHeavyLoad,
  /// One of the faults is FaultKind::kLoseSurvivor.
  kSurvivorLoss,
  /// One of the faults is FaultKind::kLoseCopies, and the load continues after the recovery.
  kRecovery,
  /// Some results are larger than the sink's log.
  kOversizedResults,
  /// The checkpoints of all streams together are larger than the ingress log.
  kLargeCheckpoints,
  /// So many streams end that their tombstones are larger than either log.
  kTombstones,
  /// A tenant without a consumer sends more than both logs hold.
  kUnreadTenant,
  /// One of the faults is FaultKind::kApplyUnusablePipeline.
  kUnusablePipeline,
  /// A stage has a StageDefect for one or two streams.
  kDefectiveStage,
  /// One of the faults is FaultKind::kAlternateHolders.
  kElections,
};

enum class FaultKind : uint8_t {
  kKill,
  kCrash,
  kPause,
  /// One of the three above for one node of each of several roles.
  kStorm,
  /// All nodes or those of one role lose power, and sometimes a tap does too.
  kPowerLoss,
  /// An ingress or sink node cannot reach its role, and then stops with its uncommitted entries; so does a tap.
  kLoseTail,
  /// A holder gets a fault that destroys no data, and the partition's other holder loses its data.
  kLoseSurvivor,
  /// Each holder of a partition loses its disk or gets corrupt data.
  kLoseCopies,
  kIsolateNode,
  kPartitionPair,
  kDropPort,
  kSlowPort,
  kResetConnections,
  kSlowDisk,
  kFullDisk,
  /// Syncs fail. Sometimes the node restarts meanwhile.
  kFailSyncs,
  /// Bits flip in the log of a running node.
  kCorruptColdData,
  kStoreOutage,
  /// etcd returns empty or from a backup, while an operator creates consumers.
  kStoreLoss,
  /// Every controller crashes, and so does a stage node.
  kControlOutage,
  kDrainNode,
  kChangePipeline,
  /// A stage cannot use the new version. A valid one follows when the fault ends.
  kApplyUnusablePipeline,
  kIsolateClient,
  kRestartTap,
  kReconnectTap,
  kDropTapReplies,
  kRestartConsumer,
  kPauseConsumer,
  /// The holders of a partition get short faults in turn, often while etcd is down, so that they replace primaries and
  /// backups by themselves. One of them may then lose its data, also in a power loss.
  kAlternateHolders,
};

/// Times count from the start of the load.
struct Fault {
  FaultKind kind;
  Duration time;
  Duration duration;
  /// A test may fix the target of a network or disk fault, and the delay of kSlowDisk. Otherwise they are drawn.
  std::string node_name;
  Duration write_delay{};
};

struct RolePlan {
  std::string name;
  size_t node_count = 0;
  size_t shard_count = 1;
};

struct ChunkPlan {
  Duration due_time{};
  uint32_t byte_count = 0;
  /// `due_time` counts from the end of the faults and of the recovery, and not from the start of the load.
  bool follows_faults = false;
};

inline constexpr const char* kDefaultTenant = "default";

struct StreamPlan {
  std::string name;
  std::vector<ChunkPlan> chunks;
  size_t tap_index = 0;
  /// The tap stops in the middle of its first chunk until all other streams have ended (I3).
  bool is_suspended = false;
  /// Another tenant has no consumer until all other streams have ended.
  std::string tenant = kDefaultTenant;
  /// See StageDefect::may_stop_stream.
  bool may_need_abort = false;
  /// The stream is one file of a directory. Its tap sends Schedule::max_open_file_count of these at a time, and does
  /// not open one again after its acceptance.
  bool is_queued_file = false;

  bool is_blocked() const { return is_suspended || tenant != kDefaultTenant || may_need_abort; }
};

/// The stage's output for this chunk has `byte_count` additional bytes.
struct Expansion {
  std::string stream_name;
  uint64_t sequence = 0;
  size_t byte_count = 0;
};

/// What a stage does wrong for one stream, on every node and in every attempt.
struct StageDefect {
  enum class Effect : uint8_t { kSlow, kCrash, kHang };

  std::string stream_name;
  StageCall call = StageCall::kChunk;
  /// The chunk, or the first chunk after which each snapshot or restore has the defect.
  uint64_t sequence = 0;
  Effect effect = Effect::kSlow;
  /// For Effect::kSlow. It is below the call timeout, so the call is valid.
  Duration duration{};

  /// Whether the stream may be unable to continue, so that an operator must abort it.
  bool may_stop_stream() const { return call != StageCall::kChunk && effect != Effect::kSlow; }
};

struct StagePlan {
  bool forwards_input = false;
  uint32_t snapshot_bytes = 0;
  uint32_t cost_ns_per_byte = 0;
  /// About one chunk in this many makes the stage fail; 0 for none.
  uint32_t poison_interval = 0;
  /// A snapshot is as large as the stream's input so far, up to `snapshot_bytes`.
  bool has_growing_snapshot = false;
  std::vector<Expansion> expansions;
  std::vector<StageDefect> defects;
};

/// A cluster, its load and its faults. The targets of the faults are drawn when they start.
struct Schedule {
  FaultMode mode = FaultMode::kOverlapping;
  /// Controller, ingress, the stages, sink.
  std::vector<RolePlan> roles;
  std::vector<StagePlan> stages;
  size_t partition_count = 0;
  size_t port_count = 0;
  SimulatedPort port;
  SimulatedNetworkOptions network;
  Duration disk_latency{};
  uint64_t shard_log_limit_bytes = LogSettings::kMinShardLimitBytes;
  uint64_t start_verification_bytes = LogSettings{}.start_verification_bytes;
  size_t tap_count = 0;
  /// A second reader subscribes and never reads (I3).
  bool has_paused_reader = false;
  /// Ingress and sink shards report no idle time, so their links batch output, and queued input saturates them.
  bool has_busy_shards = false;
  /// Ingress keeps every chunk, and the run ends by reading them.
  bool has_archive = false;
  std::vector<StreamPlan> streams;
  std::vector<Fault> faults;
  /// The consumer starts when the faults have ended, so that the sink retains every result through them.
  bool has_late_consumer = false;
  /// How many nodes one StageDefect may end, per defect of its stage. There is no limit if a fault can delay or lose
  /// the node's report.
  size_t max_defect_exit_count = SIZE_MAX;
  size_t max_open_file_count = 0;
  Profile profile = Profile::kGeneral;
  size_t holder_count = 3;
  /// The nodes of each role are in this many zones in turn; 0 for no labels.
  size_t zone_count = 0;
};

/// A schedule has 2 controllers, 3 or 4 ingress and sink nodes, and 1 to 3 stages of 2 or 3 nodes. Some have zones, or
/// two or four holders. Half of its chunks are due just before a fault. Reads and writes are short at random, and
/// processes are preempted. Without `profile`, the seed determines that too.
Schedule generate_schedule(uint64_t seed, std::optional<Profile> profile = std::nullopt);
/// In the order of Profile.
std::vector<std::string> list_profile_names();
std::string_view get_fault_name(FaultKind kind);
std::string describe_schedule(const Schedule& schedule);

}  // namespace eagerpipe::sim
