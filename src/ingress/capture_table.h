#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "ingress/tombstone_table.h"
#include "protocol/capture_records.h"

namespace eagerpipe {

/// The CaptureRecords of the partitions that a shard leads. A name's records are in blocks, one log entry each, which
/// precede the chunks that they describe. A block stays for the lifetime of a tombstone, and then for as long as its
/// generation is the name's latest. Beyond the table's share of the log, the largest names lose their oldest blocks.
class CaptureTable {
 public:
  /// The chunk that a stream is about to append.
  struct NextChunk {
    PartitionId partition = 0;
    NameKey name;
    uint32_t generation = 0;
    uint64_t sequence = 0;
    /// The generation's chunks that have results, and so outlast an abort.
    uint64_t result_count = 0;
  };

  /// `tombstones` has the partitions' clocks.
  CaptureTable(ReplicatedLog& log, const TombstoneTable& tombstones) : log_(log), tombstones_(tombstones) {}

  /// Adds a live entry of a partition that was just acquired, in index order.
  void load_block(PartitionId partition, const EntryView& entry);
  void drop_partition(PartitionId partition);

  /// Records `progress`, and deletes the records of chunks from `chunk` on, which an earlier session never completed.
  /// Returns false if the log cannot take an entry now; a repeated call continues there.
  bool store_progress(const NextChunk& chunk, const CaptureProgress& progress);
  CapturePage list_records(PartitionId partition, const NameKey& name, uint64_t cursor) const;
  /// Releases a bounded number of expired blocks. `find_generation` returns a name's latest, unless it has expired.
  void maintain_partition(PartitionId partition,
                          const std::function<std::optional<uint32_t>(const NameKey&)>& find_generation);

 private:
  /// The index of the entry that created the block.
  using BlockId = EntryIndex;

  /// Its layout is stored data. A later version appends fields.
  struct Block {
    uint8_t version = 1;
    NameKey name;
    int64_t write_time_s = 0;
    /// An older block of the name was released to make room for this one.
    bool follows_eviction = false;
    std::vector<CaptureRecord> records;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(version, name.tenant_hash, name.name_hash, write_time_s, follows_eviction, records);
    }
  };

  using Blocks = std::map<BlockId, Block>;

  struct Partition {
    std::map<NameKey, Blocks> blocks_by_name;
    /// By Block::write_time_s.
    std::set<std::tuple<int64_t, NameKey, BlockId>> blocks_by_age;
  };

  const Blocks* find_blocks(PartitionId partition, const NameKey& name) const;
  /// Deletes the records that are void, and those that a chunk with a result has replaced. `added` keeps only the
  /// records that no block has.
  bool prune_blocks(const NextChunk& chunk, std::vector<CaptureRecord>& added);
  bool append_records(const NextChunk& chunk, std::span<const CaptureRecord> records);

  // These return false if the log cannot take the entry now.

  /// An `id` of 0 creates a block.
  bool write_block(PartitionId partition, BlockId id, Block block);
  bool release_block(PartitionId partition, NameKey name, BlockId id);

  void set_block(PartitionId partition, BlockId id, Block block);
  void erase_block(PartitionId partition, NameKey name, BlockId id);

  ReplicatedLog& log_;
  const TombstoneTable& tombstones_;
  std::map<PartitionId, Partition> partitions_;
  uint64_t block_count_ = 0;
  uint64_t name_count_ = 0;
};

}  // namespace eagerpipe
