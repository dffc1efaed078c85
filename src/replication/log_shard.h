// The interface of the replicated log to the node that hosts it.
#pragma once

#include <memory>

#include <nlohmann/json_fwd.hpp>

#include "base/settings.h"
#include "replication/log_report.h"
#include "replication/replicated_log.h"
#include "routing/role.h"
#include "routing/routing_settings.h"
#include "runtime/disk.h"
#include "storage/log_identity.h"

namespace eagerpipe {

class LogStore;

struct LogSettings {
  /// A shard gets at least this, whatever `limit_bytes` and the shard count are.
  static constexpr uint64_t kMinShardLimitBytes = 8U << 20;

  /// Disk space of the node's log, divided equally among its shards.
  uint64_t limit_bytes = 1ULL << 30;
  /// Writes the segment files once at start, so that the first pass through the log is as fast as later ones. That
  /// takes at most half of the free space, and `preallocation_limit_bytes` per shard, which bounds the time to start.
  bool is_preallocated = true;
  uint64_t preallocation_limit_bytes = 8ULL << 30;
  /// A start reads and verifies this much of the newest data, divided among the shards. Of the rest it reads only the
  /// indexes, and the scrubber verifies it while the node serves. See journal/log-format-4.md.
  uint64_t start_verification_bytes = 256U << 20;
  /// kDirect gives tmpfs the path of a disk, for benchmarks. kBuffered costs more CPU time, but a replay then reads the
  /// page cache; choose it for a disk with slow random reads. See journal/log-storage.md.
  WriteMethod write_method = WriteMethod::kAutomatic;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("log.limit_bytes", limit_bytes, kMinShardLimitBytes, 1ULL << 44);
    visitor.visit("log.preallocate", is_preallocated);
    visitor.visit("log.preallocation_limit_bytes", preallocation_limit_bytes, 0, 1ULL << 40);
    visitor.visit("log.start_verification_bytes", start_verification_bytes, 0, 1ULL << 44);
    visitor.visit_enum("log.write_method", write_method, {"automatic", "direct", "buffered"});
  }
};

/// Destroy it after its role, and before its disk, transport, pool and loop.
class LogShard : public ReplicatedLog {
 public:
  /// Follows the map and serves Service::kReplication from now on. Call it once, and create the role right afterwards.
  virtual void start(const ShardContext& context, PartitionTable table, const RoutingSettings& routing) = 0;
  /// Whether the log was opened with entries of a release that stored no LogIdentity. Any thread may call it.
  virtual bool had_unidentified_entries() const = 0;
  /// Before `start`: the entries of all copies, as if each were committed, in the order of their indexes. The
  /// second argument of `visitor` says whether the entry's copy may lack live entries.
  virtual void visit_recovered_entries(const std::function<void(const EntryView&, bool)>& visitor) const = 0;
  /// For the next heartbeat. Needs `start`.
  virtual LogReport get_report() const = 0;
  /// Space, counters and partition counts. Needs `start`.
  virtual nlohmann::json get_status() const = 0;
  /// For erasure, which concerns all copies alike.
  virtual LogStore& get_store() = 0;
};

/// Scans `disk`, which blocks for about a second per GiB of log, so call it before the node joins the cluster. `pool`
/// has log reserves. Throws Error if the disk is unusable, or has a newer format or another owner; corruption is only
/// reported.
std::unique_ptr<LogShard> open_log_shard(EventLoop& loop, BufferPool& pool, Disk& disk, const LogSettings& settings,
                                         size_t shard_count, const LogOwner& owner = {});

}  // namespace eagerpipe
