#include "ingress/capture_table.h"

#include <algorithm>
#include <ranges>

#include "ingress/stream_log.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

constexpr size_t kRecordBytes = 52;
constexpr size_t kBlockHeaderBytes = 32;
constexpr size_t kMaxBlockRecordCount = (kMaxEntryMetadataBytes - kBlockHeaderBytes) / kRecordBytes;
/// A page fits into a reply.
constexpr size_t kMaxPageRecordCount = 1000;
/// The table's share of the log. A shard also follows about twice as many partitions as it leads.
constexpr uint64_t kCapacityPerTableByte = 48;
/// A replaced record is looked for in this many blocks before the one that replaces it.
constexpr size_t kPrunedBlockCount = 4;
/// The blocks that one maintenance of a partition examines.
constexpr size_t kMaxExpiredBlockCount = 64;

uint64_t get_block_key(EntryIndex block) {
  return make_ingress_key(block * (kEntryKindMask + 1), IngressEntryKind::kCaptures);
}

}  // namespace

void CaptureTable::load_block(PartitionId partition, const EntryView& entry) {
  if (!entry.metadata.empty()) {
    Block block;
    ByteReader{entry.metadata}(block);
    set_block(partition, entry.key / (kEntryKindMask + 1), std::move(block));
  }
}

void CaptureTable::drop_partition(PartitionId partition) {
  if (const auto node = partitions_.extract(partition)) {
    block_count_ -= node.mapped().blocks_by_age.size();
    name_count_ -= node.mapped().blocks_by_name.size();
  }
}

const CaptureTable::Blocks* CaptureTable::find_blocks(PartitionId partition, const NameKey& name) const {
  const auto state = partitions_.find(partition);
  if (state == partitions_.end()) {
    return nullptr;
  }
  const auto blocks = state->second.blocks_by_name.find(name);
  return blocks == state->second.blocks_by_name.end() ? nullptr : &blocks->second;
}

bool CaptureTable::store_progress(const NextChunk& chunk, const CaptureProgress& progress) {
  std::vector<CaptureRecord> added;
  added.reserve(progress.prefixes.size());
  for (const CapturePrefix& prefix : progress.prefixes) {
    added.push_back({prefix, chunk.generation, chunk.sequence, progress.byte_count});
  }
  return prune_blocks(chunk, added) && append_records(chunk, added);
}

bool CaptureTable::prune_blocks(const NextChunk& chunk, std::vector<CaptureRecord>& added) {
  const Blocks* const blocks = find_blocks(chunk.partition, chunk.name);
  if (blocks == nullptr) {
    return true;
  }
  std::set<std::pair<uint64_t, uint64_t>> replaced_prefixes;
  std::vector<std::pair<BlockId, Block>> changed_blocks;
  size_t examined_count = 0;
  for (auto entry = blocks->rbegin(); entry != blocks->rend() && examined_count < kPrunedBlockCount; ++entry) {
    Block block = entry->second;
    // Void records are the newest, and however many there are, all must go.
    examined_count += block.records.empty() || (block.records.front().generation == chunk.generation &&
                                                block.records.front().sequence >= chunk.sequence)
                          ? 0
                          : 1;
    for (size_t index = block.records.size(); index-- > 0 && block.records[index].generation == chunk.generation;) {
      const CaptureRecord record = block.records[index];
      const bool is_void = record.sequence >= chunk.sequence && std::erase(added, record) == 0;
      if (is_void || replaced_prefixes.contains({record.prefix.key, record.prefix.checksum})) {
        block.records.erase(block.records.begin() + static_cast<ptrdiff_t>(index));
      }
      if (record.sequence < chunk.result_count) {
        replaced_prefixes.emplace(record.prefix.key, record.prefix.previous_checksum);
      }
    }
    if (block.records.size() < entry->second.records.size()) {
      changed_blocks.emplace_back(entry->first, std::move(block));
    }
  }
  // An empty block stays, because a released entry can reappear after a restart, with its void records.
  return std::ranges::all_of(changed_blocks, [&](std::pair<BlockId, Block>& changed) {
    return write_block(chunk.partition, changed.first, std::move(changed.second));
  });
}

bool CaptureTable::append_records(const NextChunk& chunk, std::span<const CaptureRecord> records) {
  const uint64_t max_block_count = log_.get_capacity_bytes() / kCapacityPerTableByte / kEntryReservationBytes + 1;
  while (!records.empty()) {
    const Blocks* const blocks = find_blocks(chunk.partition, chunk.name);
    auto [id, block] = blocks != nullptr && blocks->rbegin()->second.records.size() < kMaxBlockRecordCount
                           ? std::pair<BlockId, Block>(*blocks->rbegin())
                           : std::pair(BlockId{0}, Block{.name = chunk.name});
    // Names below the average still grow, up to twice the share, and the others then give up two blocks for each.
    const size_t own_count = blocks == nullptr ? 0 : blocks->size();
    const bool is_overfull = block_count_ >= 2 * max_block_count;
    if (id == 0 && is_overfull && own_count == 0) {
      return true;
    }
    if (id == 0 && block_count_ >= max_block_count && (is_overfull || own_count * name_count_ >= block_count_)) {
      block.follows_eviction = own_count > 0;
      for (size_t count = std::min<size_t>(own_count, block_count_ > max_block_count ? 2 : 1); count > 0; --count) {
        if (!release_block(chunk.partition, chunk.name, blocks->begin()->first)) {
          return false;
        }
      }
    }
    const auto part = records.first(std::min(records.size(), kMaxBlockRecordCount - block.records.size()));
    block.records.insert(block.records.end(), part.begin(), part.end());
    if (!write_block(chunk.partition, id, std::move(block))) {
      return false;
    }
    records = records.subspan(part.size());
  }
  return true;
}

CapturePage CaptureTable::list_records(PartitionId partition, const NameKey& name, uint64_t cursor) const {
  CapturePage page;
  if (const Blocks* const blocks = find_blocks(partition, name)) {
    for (const auto& [id, block] : std::ranges::subrange(blocks->lower_bound(cursor), blocks->end())) {
      if (page.records.size() + block.records.size() > kMaxPageRecordCount) {
        page.next_cursor = id;
        break;
      }
      page.records.insert(page.records.end(), block.records.begin(), block.records.end());
      page.is_incomplete |= block.follows_eviction;
    }
  }
  return page;
}

void CaptureTable::maintain_partition(PartitionId partition,
                                      const std::function<std::optional<uint32_t>(const NameKey&)>& find_generation) {
  const auto state = partitions_.find(partition);
  for (size_t count = 0; state != partitions_.end() && count < kMaxExpiredBlockCount; ++count) {
    const auto& blocks_by_age = state->second.blocks_by_age;
    if (blocks_by_age.empty() || !tombstones_.is_expired(partition, std::get<0>(*blocks_by_age.begin()))) {
      return;
    }
    const auto [write_time_s, name, id] = *blocks_by_age.begin();
    Block block = find_blocks(partition, name)->at(id);
    if (!block.records.empty() && find_generation(name) == block.records.back().generation) {
      // Only the memory has the new time, so the next primary examines the block again.
      block.write_time_s = tombstones_.get_time_s(partition);
      set_block(partition, id, std::move(block));
    } else if (!release_block(partition, name, id)) {
      return;
    }
  }
}

bool CaptureTable::write_block(PartitionId partition, BlockId id, Block block) {
  const auto writer = log_.begin_release_entry(partition);
  if (writer == nullptr) {
    return false;
  }
  const EntryIndex index = log_.get_next_index(partition);
  id = id == 0 ? index : id;
  block.write_time_s = tombstones_.get_time_s(partition);
  writer->finish({.key = get_block_key(id), .metadata = encode(block), .releases = {{get_block_key(id), index}}});
  set_block(partition, id, std::move(block));
  return true;
}

bool CaptureTable::release_block(PartitionId partition, NameKey name, BlockId id) {
  const auto writer = log_.begin_release_entry(partition);
  if (writer == nullptr) {
    return false;
  }
  writer->finish({.key = get_block_key(id), .releases = {{get_block_key(id), log_.get_next_index(partition) + 1}}});
  erase_block(partition, name, id);
  return true;
}

void CaptureTable::set_block(PartitionId partition, BlockId id, Block block) {
  if (const Blocks* const blocks = find_blocks(partition, block.name); blocks != nullptr && blocks->contains(id)) {
    erase_block(partition, block.name, id);
  }
  Partition& state = partitions_[partition];
  Blocks& blocks = state.blocks_by_name[block.name];
  name_count_ += blocks.empty() ? 1 : 0;
  ++block_count_;
  state.blocks_by_age.emplace(block.write_time_s, block.name, id);
  blocks.emplace(id, std::move(block));
}

void CaptureTable::erase_block(PartitionId partition, NameKey name, BlockId id) {
  Partition& state = partitions_.at(partition);
  Blocks& blocks = state.blocks_by_name.at(name);
  state.blocks_by_age.erase({blocks.extract(id).mapped().write_time_s, name, id});
  --block_count_;
  if (blocks.empty()) {
    state.blocks_by_name.erase(name);
    --name_count_;
  }
}

}  // namespace eagerpipe
