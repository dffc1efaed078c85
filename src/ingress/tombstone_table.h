#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "ingress/generation_floors.h"
#include "ingress/stream_log.h"
#include "ingress/tombstone.h"

namespace eagerpipe {

/// The tombstones of the partitions that a shard leads. Many share one log entry, a block, so that they cost little log
/// space, memory and failover time. None goes before its lifetime ends: when space is short, the oldest become compact,
/// and at last new streams are refused (I14).
class TombstoneTable {
 public:
  TombstoneTable(EventLoop& loop, ReplicatedLog& log, size_t partition_count, Duration lifetime)
      : loop_(loop), log_(log), lifetime_(lifetime), partitions_(partition_count) {}

  /// Precedes all other calls for a partition.
  void add_partition(PartitionId partition);
  /// Adds a live entry of a partition that was just acquired, in index order.
  void load_block(PartitionId partition, const EntryView& entry);
  void drop_partition(PartitionId partition);

  /// The tombstone of the name's latest generation, unless it has expired.
  std::optional<Tombstone> find_latest(PartitionId partition, const NameKey& key) const;
  /// No tombstone of the name, stored or released, has had this generation or a higher one.
  uint32_t get_unused_generation(PartitionId partition, const NameKey& key) const;
  /// Includes expired tombstones whose block is still stored.
  void visit_tombstones(PartitionId partition, const std::function<void(const Tombstone&)>& visitor) const;
  /// Starts as the wall clock, and does not follow its steps.
  int64_t get_time_s(PartitionId partition) const { return partitions_[partition]->clock.get_time_s(); }
  bool is_expired(PartitionId partition, int64_t finish_time_s) const {
    return finish_time_s < get_time_s(partition) - lifetime_ / 1s;
  }
  /// Whether `tenant` may create a stream. `count_held_partitions` includes those of which the shard is a backup, whose
  /// tombstones are in its log too.
  bool has_space(const std::string& tenant, const std::function<size_t()>& count_held_partitions) const;
  /// At 1, the largest tenants have no space.
  double compute_limit_fraction(size_t held_partition_count) const;

  /// Replaces all entries of a finished stream by a tombstone. Returns false if the log cannot take the entry now.
  bool store_tombstone(PartitionId partition, uint64_t stream_id, const StreamRecord& record);
  /// Releases and compacts a bounded number of the partition's oldest blocks, and logs its clock.
  void maintain_partition(PartitionId partition);

  uint64_t get_byte_count() const { return byte_count_; }
  /// The blocks that were replaced by compact ones.
  uint64_t get_evicted_block_count() const { return evicted_block_count_; }

 private:
  /// The index of the entry that created the block, which is unique in its partition.
  using BlockId = EntryIndex;
  /// Each block under the latest finish time that it holds.
  using BlocksByAge = std::set<std::pair<int64_t, BlockId>>;

  struct Location {
    BlockId block = 0;
    uint32_t generation = 0;
  };

  struct Partition {
    DurableClock clock;
    /// Each is encoded, a third of its decoded size. Its tombstones are all compact, or none is.
    std::map<BlockId, Bytes> blocks;
    BlocksByAge named_blocks;
    BlocksByAge compact_blocks;
    /// The key is a 64-bit hash of the NameKey, with a seed that no tenant knows.
    absl::flat_hash_map<size_t, Location> latest_by_name;
    /// Of the names whose entry there has a live generation below an expired one, until `floors` covers that one.
    absl::flat_hash_map<size_t, uint32_t> hidden_generations;
    GenerationFloors floors;
  };

  /// Adds to the newest block of their kind, or to a new one.
  void add_tombstones(PartitionId partition, const std::vector<Tombstone>& tombstones, EntryWriter& writer,
                      EntryHeader header);
  /// Completes `header`, which has the releases of other keys.
  void write_block(PartitionId partition, BlockId block, const std::vector<Tombstone>& tombstones, EntryWriter& writer,
                   EntryHeader header);
  // These return false if the log cannot take their entries now.
  /// The summary has the floors and a reading of the clock.
  bool write_summary(PartitionId partition, EntryHeader header);
  bool release_block(PartitionId partition, BlockId block);
  bool compact_block(PartitionId partition, BlockId block);

  std::vector<Tombstone> read_block(PartitionId partition, BlockId block) const;
  void set_block(PartitionId partition, BlockId block, Bytes bytes);
  void erase_block(PartitionId partition, BlockId block);

  EventLoop& loop_;
  ReplicatedLog& log_;
  Duration lifetime_;
  /// Null unless the shard leads it.
  std::vector<std::unique_ptr<Partition>> partitions_;
  size_t led_partition_count_ = 0;
  /// By NameKey::tenant_hash.
  absl::flat_hash_map<uint32_t, uint64_t> tombstone_counts_;
  uint64_t tombstone_count_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t evicted_block_count_ = 0;
};

}  // namespace eagerpipe
