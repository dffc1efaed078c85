#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "ingress/stream_log.h"

namespace eagerpipe {

/// What remains of a finished stream, so that a rerun of its tap sends nothing twice. This is stored data.
struct Tombstone {
  uint64_t stream_id = 0;
  StreamInfo info;
  uint64_t tap_id = 0;
  uint32_t session = 0;
  int64_t finish_time_s = 0;
  StreamPosition final_position;
  bool is_aborted = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, info, tap_id, session, finish_time_s, final_position, is_aborted);
  }
};

/// The tombstones of the partitions that a shard leads. Many share one log entry, a block, so that they cost little log
/// space, memory and failover time. Their total size is bounded (I14).
class TombstoneTable {
 public:
  TombstoneTable(EventLoop& loop, ReplicatedLog& log, size_t partition_count, Duration lifetime)
      : loop_(loop), log_(log), lifetime_(lifetime), partitions_(partition_count) {}

  /// Adds a live block of a partition that was just acquired.
  void load_block(PartitionId partition, const EntryView& entry);
  void drop_partition(PartitionId partition);

  /// The tombstone of the name's latest generation, unless it has expired.
  std::optional<Tombstone> find_latest(PartitionId partition, const std::string& tenant, const std::string& name) const;
  /// Includes expired tombstones whose block is still stored.
  void visit_tombstones(PartitionId partition, const std::function<void(const Tombstone&)>& visitor) const;
  bool is_expired(int64_t finish_time_s) const { return finish_time_s < loop_.get_wall_time_s() - lifetime_ / 1s; }

  /// Replaces all entries of a finished stream by a tombstone. Returns false if the log cannot take the entry now.
  bool store_tombstone(const StreamLog& stream);
  /// Releases a bounded number of the oldest blocks that have expired or exceed the size limit.
  void release_old_blocks();

  uint64_t get_byte_count() const { return byte_count_; }
  /// The blocks that were released for lack of space, before they expired.
  uint64_t get_evicted_block_count() const { return evicted_block_count_; }

 private:
  /// The index of the entry that created the block, which is unique in its partition.
  using BlockId = EntryIndex;

  struct Location {
    BlockId block = 0;
    uint32_t generation = 0;
  };

  struct Partition {
    /// Each is an encoded vector of tombstones, a third of its decoded size.
    std::map<BlockId, Bytes> blocks;
    /// The key is a 64-bit hash of tenant and name, with a seed that no tenant knows.
    absl::flat_hash_map<size_t, Location> latest_by_name;
  };

  void set_block(PartitionId partition, BlockId block, Bytes bytes);
  void erase_block(PartitionId partition, BlockId block);

  EventLoop& loop_;
  ReplicatedLog& log_;
  Duration lifetime_;
  std::vector<Partition> partitions_;
  /// Each block under the latest finish time that it holds.
  std::set<std::tuple<int64_t, PartitionId, BlockId>> blocks_by_age_;
  uint64_t byte_count_ = 0;
  uint64_t evicted_block_count_ = 0;
};

}  // namespace eagerpipe
