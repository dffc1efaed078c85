#include "ingress/tombstone_table.h"

#include <algorithm>

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

using Tombstones = std::vector<Tombstone>;

/// A shard is the backup of about as many partitions as it leads, so tombstones take at most a third of its log.
constexpr uint64_t kCapacityPerTombstoneByte = 6;
constexpr size_t kMaxReleaseCount = 64;

uint64_t get_block_key(EntryIndex block) {
  return make_ingress_key(block * (kEntryKindMask + 1), IngressEntryKind::kTombstones);
}

int64_t get_latest_finish_time_s(const Tombstones& tombstones) {
  return std::ranges::max(tombstones, {}, &Tombstone::finish_time_s).finish_time_s;
}

}  // namespace

void TombstoneTable::load_block(PartitionId partition, const EntryView& entry) {
  if (!entry.metadata.empty()) {
    set_block(partition, entry.key / (kEntryKindMask + 1), Bytes(entry.metadata.begin(), entry.metadata.end()));
  }
}

void TombstoneTable::drop_partition(PartitionId partition) {
  for (auto& blocks = partitions_[partition].blocks; !blocks.empty();) {
    erase_block(partition, blocks.begin()->first);
  }
  partitions_[partition] = {};
}

void TombstoneTable::set_block(PartitionId partition, BlockId block, Bytes bytes) {
  Partition& state = partitions_[partition];
  if (state.blocks.contains(block)) {
    erase_block(partition, block);
  }
  const auto tombstones = decode<Tombstones>(bytes);
  EAGERPIPE_CHECK(!tombstones.empty());
  blocks_by_age_.emplace(get_latest_finish_time_s(tombstones), partition, block);
  byte_count_ += kEntryChargeBytes + bytes.size();
  state.blocks[block] = std::move(bytes);
  for (const Tombstone& tombstone : tombstones) {
    // A name starts at generation 0 again once its tombstones have expired, which can be before their block goes.
    const auto& [tenant, name, generation] = tombstone.info;
    const std::optional<Tombstone> latest = find_latest(partition, tenant, name);
    if (!latest || (generation > latest->info.generation && !is_expired(tombstone.finish_time_s))) {
      state.latest_by_name[absl::HashOf(tenant, name)] = {block, generation};
    }
  }
}

void TombstoneTable::erase_block(PartitionId partition, BlockId block) {
  Partition& state = partitions_[partition];
  const Bytes bytes = std::move(state.blocks.extract(block).mapped());
  const auto tombstones = decode<Tombstones>(bytes);
  for (const Tombstone& tombstone : tombstones) {
    const auto latest = state.latest_by_name.find(absl::HashOf(tombstone.info.tenant, tombstone.info.name));
    if (latest != state.latest_by_name.end() && latest->second.block == block) {
      state.latest_by_name.erase(latest);
    }
  }
  blocks_by_age_.erase({get_latest_finish_time_s(tombstones), partition, block});
  byte_count_ -= kEntryChargeBytes + bytes.size();
}

std::optional<Tombstone> TombstoneTable::find_latest(PartitionId partition, const std::string& tenant,
                                                     const std::string& name) const {
  const Partition& state = partitions_[partition];
  const auto latest = state.latest_by_name.find(absl::HashOf(tenant, name));
  if (latest == state.latest_by_name.end()) {
    return std::nullopt;
  }
  const StreamInfo info{tenant, name, latest->second.generation};
  for (Tombstone& tombstone : decode<Tombstones>(state.blocks.at(latest->second.block))) {
    if (tombstone.info == info && !is_expired(tombstone.finish_time_s)) {
      return std::move(tombstone);
    }
  }
  return std::nullopt;
}

void TombstoneTable::visit_tombstones(PartitionId partition,
                                      const std::function<void(const Tombstone&)>& visitor) const {
  for (const auto& [block, bytes] : partitions_[partition].blocks) {
    std::ranges::for_each(decode<Tombstones>(bytes), visitor);
  }
}

bool TombstoneTable::store_tombstone(const StreamLog& stream) {
  EAGERPIPE_CHECK(stream.is_finished() && stream.get_quarantines().empty());
  const PartitionId partition = stream.get_partition();
  const auto writer = log_.begin_release_entry(partition);
  if (writer == nullptr) {
    return false;
  }
  const StreamRecord& record = stream.get_record();
  const Tombstone tombstone{stream.get_id(),      record.info,           record.tap_id,    record.session,
                            record.finish_time_s, record.final_position, record.is_aborted};
  const Partition& state = partitions_[partition];
  const EntryIndex index = log_.get_next_index(partition);
  BlockId block = index;
  Tombstones tombstones;
  if (const auto stored = find_latest(partition, record.info.tenant, record.info.name);
      stored && stored->stream_id == stream.get_id()) {
    // A tap has opened the finished stream again.
    block = state.latest_by_name.at(absl::HashOf(record.info.tenant, record.info.name)).block;
    tombstones = decode<Tombstones>(state.blocks.at(block));
    std::erase_if(tombstones, [&](const Tombstone& other) { return other.stream_id == stream.get_id(); });
  } else if (const auto newest = state.blocks.rbegin();
             newest != state.blocks.rend() &&
             newest->second.size() + encode(tombstone).size() <= kMaxEntryMetadataBytes) {
    block = newest->first;
    tombstones = decode<Tombstones>(newest->second);
  }
  tombstones.push_back(tombstone);
  Bytes bytes = encode(tombstones);
  writer->finish({.key = get_block_key(block),
                  .metadata = bytes,
                  .releases = {{get_block_key(block), index},
                               {make_ingress_key(stream.get_id(), IngressEntryKind::kRecord), index},
                               {make_ingress_key(stream.get_id(), IngressEntryKind::kQuarantine), index}}});
  set_block(partition, block, std::move(bytes));
  return true;
}

void TombstoneTable::release_old_blocks() {
  auto position = blocks_by_age_.begin();
  for (size_t count = 0; count < kMaxReleaseCount && position != blocks_by_age_.end(); ++count) {
    const auto [finish_time_s, partition, block] = *position++;
    if (!is_expired(finish_time_s) && byte_count_ <= log_.get_capacity_bytes() / kCapacityPerTombstoneByte) {
      return;
    }
    if (const auto writer = log_.begin_release_entry(partition)) {
      const uint64_t key = get_block_key(block);
      writer->finish({.key = key, .releases = {{key, log_.get_next_index(partition) + 1}}});
      erase_block(partition, block);
      if (!is_expired(finish_time_s) && ++evicted_block_count_ == 1) {
        spdlog::warn("finished streams are forgotten before ingress.tombstone_lifetime_s; raise log.limit_bytes");
      }
    }
  }
}

}  // namespace eagerpipe
