// The interface of the replicated log to the node that hosts it.
#pragma once

#include <memory>

#include <nlohmann/json_fwd.hpp>

#include "base/settings.h"
#include "replication/log_report.h"
#include "replication/probe_request.h"
#include "replication/replicated_log.h"
#include "routing/role.h"
#include "routing/routing_settings.h"
#include "runtime/disk.h"

namespace eagerpipe {

struct LogSettings {
  /// A shard gets at least this, whatever `limit_bytes` and the shard count are.
  static constexpr uint64_t kMinShardLimitBytes = 8U << 20;

  /// Disk space of the node's log, divided equally among its shards.
  uint64_t limit_bytes = 1ULL << 30;
  /// Writes all segments once at start, so that the first pass through the log is as fast as later ones and cannot run
  /// out of disk. Off because an idle node then takes `limit_bytes` of disk and starts slowly; turn it on for
  /// benchmarks and dedicated disks. See journal/log-storage.md.
  bool is_preallocated = false;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("log.limit_bytes", limit_bytes, kMinShardLimitBytes, 1ULL << 40);
    visitor.visit("log.preallocate", is_preallocated);
  }
};

/// `&ClusterMap::ingress_partitions` or `&ClusterMap::sink_partitions`.
using PartitionTable = std::vector<PartitionInfo> ClusterMap::*;

/// Destroy it after its role, and before its disk, transport, pool and loop.
class LogShard : public ReplicatedLog {
 public:
  /// Follows the map and serves Service::kReplication from now on. Call it once, and create the role right afterwards.
  virtual void start(const ShardContext& context, PartitionTable table, const RoutingSettings& routing) = 0;
  /// For the next heartbeat. Needs `start`.
  virtual LogReport get_report() const = 0;
  /// Cancels the previous probe. Needs `start`.
  virtual void start_probe(ProbeRequest request, ProbeHandler handler) = 0;
  /// Space, counters and partition counts. Needs `start`.
  virtual nlohmann::json get_status() const = 0;
};

/// Scans `disk`, which blocks for about a second per GiB of log, so call it before the node joins the cluster. `pool`
/// has log reserves. Throws Error if the disk is unusable or has a newer format; corruption is only reported.
std::unique_ptr<LogShard> open_log_shard(EventLoop& loop, BufferPool& pool, Disk& disk, const LogSettings& settings,
                                         size_t shard_count);

}  // namespace eagerpipe
