#include "ingress/tombstone_table.h"

#include <algorithm>

#include <absl/hash/hash.h>

#include "base/error.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

using Tombstones = std::vector<Tombstone>;

/// Beyond the log's capacity divided by this, the oldest tombstones become compact. A shard is the backup of about as
/// many partitions as it leads, so that is at a third of its log.
constexpr uint64_t kCapacityPerTombstoneByte = 6;
/// The newest keep their names for `stream list` in any case, up to the capacity divided by this.
constexpr uint64_t kCapacityPerNamedByte = 14;
/// With its share of a block.
constexpr uint64_t kCompactTombstoneBytes = 72;
/// The fractions of a log at which compact tombstones refuse the new streams of the tenants that have many, and of all.
constexpr double kLargeTenantFraction = 0.45;
constexpr double kMaxFraction = 0.5;
/// The blocks that one maintenance of a partition releases, and that it compacts.
constexpr size_t kMaxChangedBlockCount = 256;

/// No block has this identifier, so its key is that of the partition's summary.
constexpr EntryIndex kSummaryId = 0;
/// The floors of all partitions take about a fortieth of the capacity at most, and fit into an entry.
constexpr uint64_t kCapacityPerFloor = 512;
constexpr uint64_t kMinFloorCount = 4;
constexpr uint64_t kMaxFloorCount = 160;

uint64_t get_block_key(EntryIndex block) {
  return make_ingress_key(block * (kEntryKindMask + 1), IngressEntryKind::kTombstones);
}

int64_t get_latest_finish_time_s(const Tombstones& tombstones) {
  return std::ranges::max(tombstones, {}, &Tombstone::finish_time_s).finish_time_s;
}

size_t hash_key(const NameKey& key) {
  return absl::HashOf(key.tenant_hash, key.name_hash);
}

}  // namespace

void TombstoneTable::add_partition(PartitionId partition) {
  const int64_t wall_time_s = loop_.get_wall_time_s();
  partitions_[partition] = std::make_unique<Partition>(Partition{{loop_, lifetime_, {wall_time_s, wall_time_s}}});
  ++led_partition_count_;
}

void TombstoneTable::load_block(PartitionId partition, const EntryView& entry) {
  if (entry.metadata.empty()) {
    return;
  }
  const BlockId block = entry.key / (kEntryKindMask + 1);
  DurableClock::Reading reading;
  if (block == kSummaryId) {
    ByteReader{entry.metadata}(partitions_[partition]->floors, reading);
  } else {
    reading = decode_tombstone_block(entry.metadata).clock_reading;
  }
  if (reading.wall_time_s != 0) {
    partitions_[partition]->clock = {loop_, lifetime_, reading};
  }
  if (block != kSummaryId) {
    set_block(partition, block, Bytes(entry.metadata.begin(), entry.metadata.end()));
  }
}

void TombstoneTable::drop_partition(PartitionId partition) {
  for (auto& blocks = partitions_[partition]->blocks; !blocks.empty();) {
    erase_block(partition, blocks.begin()->first);
  }
  partitions_[partition].reset();
  --led_partition_count_;
}

Tombstones TombstoneTable::read_block(PartitionId partition, BlockId block) const {
  return decode_tombstone_block(partitions_[partition]->blocks.at(block)).tombstones;
}

void TombstoneTable::set_block(PartitionId partition, BlockId block, Bytes bytes) {
  Partition& state = *partitions_[partition];
  if (state.blocks.contains(block)) {
    erase_block(partition, block);
  }
  byte_count_ += kEntryChargeBytes + bytes.size();
  state.blocks[block] = std::move(bytes);
  const Tombstones tombstones = read_block(partition, block);
  EAGERPIPE_CHECK(!tombstones.empty());
  const bool is_compact = tombstones.front().is_compact();
  (is_compact ? state.compact_blocks : state.named_blocks).emplace(get_latest_finish_time_s(tombstones), block);
  tombstone_count_ += tombstones.size();
  for (const Tombstone& tombstone : tombstones) {
    ++tombstone_counts_[tombstone.key.tenant_hash];
    // In version 0.2.0, a name started at generation 0 again once its tombstones had expired.
    const std::optional<Tombstone> latest = find_latest(partition, tombstone.key);
    const bool is_live = !is_expired(partition, tombstone.finish_time_s);
    Location& location = state.latest_by_name[hash_key(tombstone.key)];
    const uint32_t highest_generation = std::max(location.generation, tombstone.info.generation);
    if (latest.has_value() == is_live ? tombstone.info.generation >= location.generation : is_live) {
      location = {block, tombstone.info.generation};
    }
    if (location.generation < highest_generation) {
      uint32_t& hidden_generation = state.hidden_generations[hash_key(tombstone.key)];
      hidden_generation = std::max(hidden_generation, highest_generation);
    }
  }
}

void TombstoneTable::erase_block(PartitionId partition, BlockId block) {
  Partition& state = *partitions_[partition];
  const Tombstones tombstones = read_block(partition, block);
  for (const Tombstone& tombstone : tombstones) {
    const auto latest = state.latest_by_name.find(hash_key(tombstone.key));
    if (latest != state.latest_by_name.end() && latest->second.block == block) {
      state.latest_by_name.erase(latest);
    }
    if (--tombstone_counts_.at(tombstone.key.tenant_hash) == 0) {
      tombstone_counts_.erase(tombstone.key.tenant_hash);
    }
  }
  const bool is_compact = tombstones.front().is_compact();
  (is_compact ? state.compact_blocks : state.named_blocks).erase({get_latest_finish_time_s(tombstones), block});
  tombstone_count_ -= tombstones.size();
  byte_count_ -= kEntryChargeBytes + state.blocks.extract(block).mapped().size();
}

std::optional<Tombstone> TombstoneTable::find_latest(PartitionId partition, const NameKey& key) const {
  const Partition& state = *partitions_[partition];
  const auto latest = state.latest_by_name.find(hash_key(key));
  if (latest == state.latest_by_name.end()) {
    return std::nullopt;
  }
  for (Tombstone& tombstone : read_block(partition, latest->second.block)) {
    if (tombstone.key == key && tombstone.info.generation == latest->second.generation &&
        !is_expired(partition, tombstone.finish_time_s)) {
      return std::move(tombstone);
    }
  }
  return std::nullopt;
}

uint32_t TombstoneTable::get_unused_generation(PartitionId partition, const NameKey& key) const {
  const Partition& state = *partitions_[partition];
  const auto latest = state.latest_by_name.find(hash_key(key));
  const auto hidden = state.hidden_generations.find(hash_key(key));
  return std::max({state.floors.get_floor(key.tenant_hash, static_cast<uint32_t>(key.name_hash)),
                   latest == state.latest_by_name.end() ? 0 : latest->second.generation + 1,
                   hidden == state.hidden_generations.end() ? 0 : hidden->second + 1});
}

void TombstoneTable::visit_tombstones(PartitionId partition,
                                      const std::function<void(const Tombstone&)>& visitor) const {
  for (const auto& [block, bytes] : partitions_[partition]->blocks) {
    std::ranges::for_each(read_block(partition, block), visitor);
  }
}

double TombstoneTable::compute_limit_fraction(size_t held_partition_count) const {
  return static_cast<double>(tombstone_count_ * kCompactTombstoneBytes * held_partition_count) /
         static_cast<double>(log_.get_capacity_bytes() * std::max<size_t>(led_partition_count_, 1)) /
         kLargeTenantFraction;
}

bool TombstoneTable::has_space(const std::string& tenant, const std::function<size_t()>& count_held_partitions) const {
  if (tombstone_count_ * kCompactTombstoneBytes <= log_.get_capacity_bytes() / kCapacityPerTombstoneByte) {
    return true;
  }
  const auto count = tombstone_counts_.find(make_name_key(tenant, "").tenant_hash);
  const bool is_large =
      count != tombstone_counts_.end() && count->second * tombstone_counts_.size() >= tombstone_count_;
  return compute_limit_fraction(count_held_partitions()) < (is_large ? 1 : kMaxFraction / kLargeTenantFraction);
}

bool TombstoneTable::store_tombstone(PartitionId partition, uint64_t stream_id, const StreamRecord& record) {
  const auto writer = log_.begin_release_entry(partition);
  if (writer == nullptr) {
    return false;
  }
  const Tombstone tombstone{stream_id,
                            record.info,
                            record.tap_id,
                            record.session,
                            get_time_s(partition),
                            record.final_position,
                            record.is_aborted,
                            make_name_key(record.info.tenant, record.info.name),
                            record.input_mapping,
                            record.tap.dropped_packet_count};
  const EntryIndex index = log_.get_next_index(partition);
  const EntryHeader header{.releases = {{make_ingress_key(stream_id, IngressEntryKind::kRecord), index},
                                        {make_ingress_key(stream_id, IngressEntryKind::kQuarantine), index}}};
  const std::optional<Tombstone> latest = find_latest(partition, tombstone.key);
  if (!latest || latest->info.generation != record.info.generation ||
      (!latest->is_compact() && latest->stream_id != stream_id)) {
    add_tombstones(partition, {tombstone}, *writer, header);
    return true;
  }
  // A tap has opened the finished stream again.
  const BlockId block = partitions_[partition]->latest_by_name.at(hash_key(tombstone.key)).block;
  Tombstones tombstones = read_block(partition, block);
  for (Tombstone& stored : tombstones) {
    if (stored.key == tombstone.key && stored.info.generation == record.info.generation) {
      stored.tap_id = record.tap_id;
      stored.session = record.session;
    }
  }
  write_block(partition, block, tombstones, *writer, header);
  return true;
}

void TombstoneTable::add_tombstones(PartitionId partition, const Tombstones& tombstones, EntryWriter& writer,
                                    EntryHeader header) {
  const Partition& state = *partitions_[partition];
  if (const BlocksByAge& blocks = tombstones.front().is_compact() ? state.compact_blocks : state.named_blocks;
      !blocks.empty()) {
    const BlockId newest = blocks.rbegin()->second;
    Tombstones merged = read_block(partition, newest);
    merged.insert(merged.end(), tombstones.begin(), tombstones.end());
    if (encode_tombstone_block({merged}).size() <= kMaxEntryMetadataBytes) {
      return write_block(partition, newest, merged, writer, std::move(header));
    }
  }
  write_block(partition, log_.get_next_index(partition), tombstones, writer, std::move(header));
}

void TombstoneTable::write_block(PartitionId partition, BlockId block, const Tombstones& tombstones,
                                 EntryWriter& writer, EntryHeader header) {
  Bytes bytes = encode_tombstone_block({tombstones, partitions_[partition]->clock.take_reading()});
  if (bytes.size() > kMaxEntryMetadataBytes) {
    // A full block of version 0.2.0 has no room for the later fields.
    bytes = encode(tombstones);
  }
  header.key = get_block_key(block);
  header.metadata = bytes;
  header.releases.push_back({header.key, log_.get_next_index(partition)});
  writer.finish(header);
  set_block(partition, block, std::move(bytes));
}

void TombstoneTable::maintain_partition(PartitionId partition) {
  Partition& state = *partitions_[partition];
  for (const BlocksByAge* blocks : {&state.compact_blocks, &state.named_blocks}) {
    for (size_t count = 0;
         count < kMaxChangedBlockCount && !blocks->empty() && is_expired(partition, blocks->begin()->first) &&
         release_block(partition, blocks->begin()->second);
         ++count) {
    }
  }
  const size_t kept_count =
      log_.get_capacity_bytes() / kCapacityPerNamedByte / kEntryReservationBytes / led_partition_count_;
  for (size_t count = 0; count < kMaxChangedBlockCount && state.named_blocks.size() > kept_count &&
                         byte_count_ > log_.get_capacity_bytes() / kCapacityPerTombstoneByte &&
                         compact_block(partition, state.named_blocks.begin()->second);
       ++count) {
  }
  if (!state.blocks.empty() && state.clock.is_reading_due()) {
    write_summary(partition, {});
  }
}

bool TombstoneTable::write_summary(PartitionId partition, EntryHeader header) {
  const auto writer = log_.begin_release_entry(partition);
  if (writer == nullptr) {
    return false;
  }
  const Bytes bytes = encode(partitions_[partition]->floors, partitions_[partition]->clock.take_reading());
  header.key = get_block_key(kSummaryId);
  header.metadata = bytes;
  header.releases.push_back({header.key, log_.get_next_index(partition)});
  writer->finish(header);
  return true;
}

bool TombstoneTable::release_block(PartitionId partition, BlockId block) {
  GenerationFloors& floors = partitions_[partition]->floors;
  for (const Tombstone& tombstone : read_block(partition, block)) {
    floors.raise_floor(tombstone.key.tenant_hash, static_cast<uint32_t>(tombstone.key.name_hash),
                       tombstone.info.generation + 1);
    auto& hidden_generations = partitions_[partition]->hidden_generations;
    if (const auto hidden = hidden_generations.find(hash_key(tombstone.key));
        hidden != hidden_generations.end() && hidden->second <= tombstone.info.generation) {
      hidden_generations.erase(hidden);
    }
  }
  floors.limit_size(
      std::clamp(log_.get_capacity_bytes() / kCapacityPerFloor / partitions_.size(), kMinFloorCount, kMaxFloorCount));
  if (!write_summary(partition, {.releases = {{get_block_key(block), log_.get_next_index(partition)}}})) {
    return false;
  }
  erase_block(partition, block);
  return true;
}

bool TombstoneTable::compact_block(PartitionId partition, BlockId block) {
  const auto writer = log_.begin_release_entry(partition);
  if (writer == nullptr) {
    return false;
  }
  Tombstones tombstones = read_block(partition, block);
  for (Tombstone& tombstone : tombstones) {
    tombstone.info = {.generation = tombstone.info.generation};
  }
  erase_block(partition, block);
  add_tombstones(partition, tombstones, *writer,
                 {.releases = {{get_block_key(block), log_.get_next_index(partition)}}});
  ++evicted_block_count_;
  return true;
}

}  // namespace eagerpipe
