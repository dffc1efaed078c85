#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "replication/log_shard.h"
#include "sim/runtime/simulated_fabric.h"

namespace eagerpipe::sim {

enum class FaultMode : uint8_t {
  /// One failure, of at most one node per role, that lasts until every result has arrived. P3 and I12 are checked too.
  kLasting,
  /// Several failures that overlap and end. A disk is lost only while its role is fully replicated.
  kOverlapping,
  /// The same, but disks are lost at any time. Only safety is checked.
  kBeyondBudget,
};

enum class FaultKind : uint8_t {
  kKill,
  kCrash,
  kPause,
  /// One of the three above for one node of each of several roles.
  kStorm,
  /// Of all nodes or of one role, and sometimes of a tap too.
  kPowerLoss,
  /// An ingress or sink node cannot reach its role, and then stops with its uncommitted entries; so does a tap.
  kLoseTail,
  kIsolateNode,
  kPartitionPair,
  kDropPort,
  kSlowPort,
  kResetConnections,
  kSlowDisk,
  kFullDisk,
  kStoreOutage,
  kStoreLoss,
  /// Every controller crashes, and so does a stage node.
  kControlOutage,
  kDrainNode,
  kChangePipeline,
  kIsolateClient,
  kRestartTap,
  kReconnectTap,
  kDropTapReplies,
  kRestartConsumer,
  kPauseConsumer,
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
};

struct StreamPlan {
  std::string name;
  std::vector<ChunkPlan> chunks;
  size_t tap_index = 0;
  /// The tap stops in the middle of its first chunk until all other streams have ended (I3).
  bool is_suspended = false;
};

struct StagePlan {
  bool forwards_input = false;
  uint32_t snapshot_bytes = 0;
  uint32_t cost_ns_per_byte = 0;
  /// About one chunk in this many makes the stage fail; 0 for none.
  uint32_t poison_interval = 0;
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
  size_t tap_count = 0;
  /// A second reader subscribes and never reads (I3).
  bool has_paused_reader = false;
  /// Ingress and sink shards report no idle time, so their links batch output, and queued input saturates them.
  bool has_busy_shards = false;
  std::vector<StreamPlan> streams;
  std::vector<Fault> faults;
};

Schedule generate_schedule(uint64_t seed);
std::string_view get_fault_name(FaultKind kind);
std::string describe_schedule(const Schedule& schedule);

}  // namespace eagerpipe::sim
