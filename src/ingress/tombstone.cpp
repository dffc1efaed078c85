#include "ingress/tombstone.h"

#include <xxhash.h>

namespace eagerpipe {
namespace {

struct CompactTombstone {
  Tombstone value;

  template <class Archive>
  void serialize(Archive& archive) {
    auto finish_time_s = static_cast<uint32_t>(value.finish_time_s);
    archive(value.stream_id, value.key.tenant_hash, value.key.name_hash, value.info.generation, value.tap_id,
            finish_time_s, value.final_position, value.is_aborted);
    value.finish_time_s = finish_time_s;
  }
};

}  // namespace

NameKey make_name_key(const std::string& tenant, const std::string& name) {
  const uint64_t tenant_hash = XXH3_64bits(tenant.data(), tenant.size());
  return {static_cast<uint32_t>(tenant_hash), XXH3_64bits_withSeed(name.data(), name.size(), tenant_hash)};
}

Bytes encode_tombstone_block(const TombstoneBlock& block) {
  std::vector<Tombstone> named;
  std::vector<CompactTombstone> compact;
  for (const Tombstone& tombstone : block.tombstones) {
    tombstone.is_compact() ? compact.push_back({tombstone}) : named.push_back(tombstone);
  }
  std::vector<InputMapping> mappings;
  std::vector<uint64_t> drop_counts;
  for (size_t index = 0; index < named.size(); ++index) {
    if (named[index].input_mapping != InputMapping{}) {
      mappings.resize(index);
      mappings.push_back(named[index].input_mapping);
    }
    if (named[index].dropped_packet_count > 0) {
      drop_counts.resize(index);
      drop_counts.push_back(named[index].dropped_packet_count);
    }
  }
  // Without drops, a full block of version 0.3.0 keeps its size when it is written again.
  return drop_counts.empty() ? encode(named, compact, block.clock_reading, mappings)
                             : encode(named, compact, block.clock_reading, mappings, drop_counts);
}

TombstoneBlock decode_tombstone_block(ByteView bytes) {
  TombstoneBlock block;
  std::vector<CompactTombstone> compact;
  ByteReader reader(bytes);
  reader(block.tombstones);
  serialize_appended(reader, compact, block.clock_reading);
  std::vector<InputMapping> mappings;
  serialize_appended(reader, mappings);
  std::vector<uint64_t> drop_counts;
  serialize_appended(reader, drop_counts);
  mappings.resize(block.tombstones.size());
  drop_counts.resize(block.tombstones.size());
  for (size_t index = 0; Tombstone & tombstone : block.tombstones) {
    tombstone.input_mapping = mappings[index];
    tombstone.dropped_packet_count = drop_counts[index++];
    tombstone.key = make_name_key(tombstone.info.tenant, tombstone.info.name);
  }
  for (CompactTombstone& tombstone : compact) {
    block.tombstones.push_back(std::move(tombstone.value));
  }
  return block;
}

}  // namespace eagerpipe
