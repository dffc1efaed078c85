#include "routing/map_transfer.h"

#include <algorithm>

#include <cereal/types/utility.hpp>
#include <fmt/core.h>
#include <zlib.h>

#include "base/error.h"
#include "routing/consumer_access.h"
#include "routing/message_fragments.h"

namespace eagerpipe {
namespace {

constexpr uint8_t kFormatVersion = 1;

/// Turns one vector into another.
template <class T>
struct VectorDelta {
  uint32_t size = 0;
  std::vector<std::pair<uint32_t, T>> changes;

  VectorDelta() = default;
  VectorDelta(const std::vector<T>& base, const std::vector<T>& target) : size(target.size()) {
    for (uint32_t index = 0; index < size; ++index) {
      if (index >= base.size() || base[index] != target[index]) {
        changes.emplace_back(index, target[index]);
      }
    }
  }

  VectorDelta(const std::vector<uint32_t>& changed_indexes, const std::vector<T>& target) : size(target.size()) {
    for (const uint32_t index : changed_indexes) {
      changes.emplace_back(index, target.at(index));
    }
  }

  void apply_to(std::vector<T>& elements) {
    if (size > elements.size() + changes.size()) {
      throw FormatError(fmt::format("a cluster map update grows a list from {} to {} elements with {} changes",
                                    elements.size(), size, changes.size()));
    }
    elements.resize(size);
    for (auto& [index, element] : changes) {
      if (index >= size) {
        throw FormatError(fmt::format("a cluster map update changes element {} of {}", index, size));
      }
      elements[index] = std::move(element);
    }
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(size, changes);
  }

  template <class Archive>
  void serialize_extension(Archive& archive) {
    for (auto& [index, element] : changes) {
      element.serialize_extension(archive);
    }
  }
};

/// Insertions into the sorted list would change half of its elements, so they are encoded as appended elements.
VectorDelta<std::string> create_sorted_delta(const std::vector<std::string>& base,
                                             const std::vector<std::string>& target) {
  std::vector<std::string> insertions;
  std::ranges::set_difference(target, base, std::back_inserter(insertions));
  if (base.size() + insertions.size() != target.size()) {
    return {base, target};
  }
  VectorDelta<std::string> delta;
  for (delta.size = base.size(); std::string & element : insertions) {
    delta.changes.emplace_back(delta.size++, std::move(element));
  }
  return delta;
}

struct MapDelta {
  uint64_t cluster_id = 0;
  uint64_t base_version = 0;
  uint64_t version = 0;
  VectorDelta<NodeInfo> nodes;
  VectorDelta<PartitionInfo> ingress_partitions;
  VectorDelta<PartitionInfo> sink_partitions;
  VectorDelta<PipelineSpec> pipelines;
  VectorDelta<ConsumerInfo> consumers;
  VectorDelta<std::string> revoked_credential_ids;
  /// State of the leader, which releases up to 0.3.0 have stored. Nothing reads it.
  Bytes attachment;
  /// False in an update of a version before 0.3.0, which lacks the fields below.
  bool has_lineage = false;
  uint64_t lineage = 0;
  uint64_t ballot = 0;
  bool has_data = false;
  uint64_t clock_catch_up_time_us = 0;
  VectorDelta<TenantInfo> tenants;
  ErasureProgress erasure;
  std::vector<int64_t> secret_expiry_times_s;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(cluster_id, base_version, version, nodes, ingress_partitions, sink_partitions, pipelines, consumers,
            revoked_credential_ids);
    // An update of version 0.1.0 ends before or after the attachment.
    serialize_appended(archive, attachment);
    Extensions extensions{*this};
    serialize_appended(archive, extensions);
    // An update of version 0.2.0 ends here.
    for (auto& [index, partition] : sink_partitions.changes) {
      serialize_appended(archive, partition.index_offset, partition.history_offset);
    }
    serialize_appended(archive, has_lineage, lineage, ballot, has_data);
    for (auto& [index, node] : nodes.changes) {
      serialize_appended(archive, node.was_draining);
    }
    for (VectorDelta<PartitionInfo>* partitions : {&ingress_partitions, &sink_partitions}) {
      for (auto& [index, partition] : partitions->changes) {
        serialize_appended(archive, partition.branch_id, partition.parent_branch_id, partition.min_last_index);
      }
    }
    serialize_appended(archive, clock_catch_up_time_us);
    // An update of version 0.3.0 ends here.
    for (auto& [index, node] : nodes.changes) {
      serialize_appended(archive, node.host, node.disk_loss_time_s);
    }
    for (VectorDelta<PartitionInfo>* partitions : {&ingress_partitions, &sink_partitions}) {
      for (auto& [index, partition] : partitions->changes) {
        serialize_appended(archive, partition.standbys, partition.is_appointed);
      }
    }
    serialize_appended(archive, tenants, erasure);
    serialize_appended(archive, secret_expiry_times_s);
    for (auto& [index, pipeline] : pipelines.changes) {
      for (StageSpec& stage : pipeline.stages) {
        serialize_appended(archive, stage.indicator_sets);
      }
    }
  }

  struct Extensions {
    MapDelta& delta;

    template <class Archive>
    void serialize(Archive& archive) {
      delta.nodes.serialize_extension(archive);
      delta.ingress_partitions.serialize_extension(archive);
      delta.sink_partitions.serialize_extension(archive);
      delta.pipelines.serialize_extension(archive);
      delta.consumers.serialize_extension(archive);
    }
  };
};

/// `source` is the 32-bit decompressed size and a zlib stream, which clients in any language can read.
Bytes decompress(ByteView source) {
  uLongf size = decode<uint32_t>(source);
  if (size > kMaxMapContentBytes) {
    throw FormatError(fmt::format("a cluster map update exceeds {} bytes", kMaxMapContentBytes));
  }
  const ByteView compressed = source.subspan(sizeof(uint32_t));
  Bytes bytes(size);
  if (const int status = uncompress(bytes.data(), &size, compressed.data(), compressed.size()); status != Z_OK) {
    throw FormatError(fmt::format("a cluster map update is corrupt: {}", zError(status)));
  }
  bytes.resize(size);
  return bytes;
}

Bytes extract_content(ByteView update) {
  if (const auto format = decode<uint8_t>(update); format != kFormatVersion) {
    throw FormatError(fmt::format("the cluster map has format {}; this program reads {}", format, kFormatVersion));
  }
  return decompress(update.subspan(1));
}

std::vector<ConsumerInfo> list_visible_consumers(const ClusterMap& map, const PeerIdentity& audience) {
  std::vector<ConsumerInfo> consumers;
  std::ranges::copy_if(map.consumers, std::back_inserter(consumers),
                       [&](const ConsumerInfo& consumer) { return may_see_consumer(audience, consumer); });
  return consumers;
}

MapDelta decode_delta(ByteView update) {
  return decode<MapDelta>(extract_content(update));
}

std::shared_ptr<const ClusterMap> apply_delta(const ClusterMap& base, MapDelta delta) {
  const bool is_snapshot = delta.base_version == 0;
  if (!is_snapshot && delta.base_version != base.version) {
    throw FormatError(fmt::format("a delta from map version {} follows version {}", delta.base_version, base.version));
  }
  auto map = is_snapshot ? std::make_shared<ClusterMap>() : std::make_shared<ClusterMap>(base);
  map->cluster_id = delta.cluster_id;
  map->version = delta.version;
  delta.nodes.apply_to(map->nodes);
  delta.ingress_partitions.apply_to(map->ingress_partitions);
  delta.sink_partitions.apply_to(map->sink_partitions);
  delta.pipelines.apply_to(map->pipelines);
  delta.consumers.apply_to(map->consumers);
  delta.revoked_credential_ids.apply_to(map->revoked_credential_ids);
  std::ranges::inplace_merge(map->revoked_credential_ids, std::ranges::is_sorted_until(map->revoked_credential_ids));
  delta.tenants.apply_to(map->tenants);
  map->erasure = delta.erasure;
  map->secret_expiry_times_s = std::move(delta.secret_expiry_times_s);
  if (delta.has_lineage) {
    map->lineage = delta.lineage;
    map->ballot = delta.ballot;
    map->clock_catch_up_time_us = delta.clock_catch_up_time_us;
  }
  map->has_data = delta.has_lineage ? delta.has_data : map->has_holders();
  return map;
}

/// Has the fields that are no lists.
MapDelta create_delta(uint64_t base_version, const ClusterMap& map) {
  return {.cluster_id = map.cluster_id,
          .base_version = base_version,
          .version = map.version,
          .has_lineage = true,
          .lineage = map.lineage,
          .ballot = map.ballot,
          .has_data = map.has_data,
          .clock_catch_up_time_us = map.clock_catch_up_time_us};
}

Bytes encode_delta(const MapDelta& fields) {
  const Bytes delta = encode(fields);
  Bytes update = encode(kFormatVersion, static_cast<uint32_t>(delta.size()));
  const size_t header_bytes = update.size();
  uLongf size = compressBound(delta.size());
  update.resize(header_bytes + size);
  EAGERPIPE_CHECK(compress2(&update[header_bytes], &size, delta.data(), delta.size(), Z_BEST_SPEED) == Z_OK);
  update.resize(header_bytes + size);
  return update;
}

/// For an `audience` that is no node. It gets all of its consumers again.
Bytes encode_map_changes(uint64_t base_version, const MapChanges& changes, const ClusterMap& map,
                         const PeerIdentity& audience) {
  MapDelta fields = create_delta(base_version, map);
  fields.nodes = {changes.nodes, map.nodes};
  fields.ingress_partitions = {changes.ingress_partitions, map.ingress_partitions};
  fields.sink_partitions = {changes.sink_partitions, map.sink_partitions};
  fields.consumers = {std::vector<ConsumerInfo>(), list_visible_consumers(map, audience)};
  return encode_delta(fields);
}

}  // namespace

Bytes encode_map_update(const ClusterMap& base, const ClusterMap& map, const PeerIdentity& audience) {
  MapDelta fields = create_delta(base.version, map);
  fields.nodes = {base.nodes, map.nodes};
  fields.ingress_partitions = {base.ingress_partitions, map.ingress_partitions};
  fields.sink_partitions = {base.sink_partitions, map.sink_partitions};
  fields.consumers = {list_visible_consumers(base, audience), list_visible_consumers(map, audience)};
  if (audience.kind == CredentialKind::kNode) {
    fields.pipelines = {base.pipelines, map.pipelines};
    fields.revoked_credential_ids = create_sorted_delta(base.revoked_credential_ids, map.revoked_credential_ids);
    fields.tenants = {base.tenants, map.tenants};
    fields.erasure = map.erasure;
    fields.secret_expiry_times_s = map.secret_expiry_times_s;
  }
  return encode_delta(fields);
}

size_t get_map_content_size(ByteView update) {
  return decode<uint32_t>(update.subspan(1));
}

std::shared_ptr<const ClusterMap> apply_map_update(const ClusterMap& base, ByteView update) {
  return apply_delta(base, decode_delta(update));
}

std::shared_ptr<const ClusterMap> apply_map_update(const ClusterMap& base, ByteView update,
                                                   std::shared_ptr<const ClusterMap> known_map) {
  MapDelta delta = decode_delta(update);
  const bool is_known = delta.version == known_map->version && delta.lineage == known_map->lineage;
  return is_known ? std::move(known_map) : apply_delta(base, std::move(delta));
}

std::shared_ptr<const ClusterMap> apply_newer_map_update(const ClusterMap& base, ByteView update) {
  MapDelta delta = decode_delta(update);
  return delta.version > base.version ? apply_delta(base, std::move(delta)) : nullptr;
}

void MapSender::set_map(std::shared_ptr<const ClusterMap> map) {
  previous_map_ = std::exchange(map_, std::move(map));
  updates_.clear();
}

const Bytes& MapSender::get_update(uint64_t base_version, const MapChangeLog* change_log) {
  if (const auto update = updates_.find(base_version); update != updates_.end()) {
    return update->second;
  }
  if (base_version == 0) {
    return updates_[0] = encode_map_update({}, *map_, audience_);
  }
  if (base_version == previous_map_->version) {
    return updates_[base_version] = encode_map_update(*previous_map_, *map_, audience_);
  }
  // The log has no pipelines and revocations, which nodes need.
  if (change_log != nullptr && audience_.kind != CredentialKind::kNode) {
    if (const std::optional<MapChanges> changes = change_log->collect_changes(base_version)) {
      return updates_[base_version] = encode_map_changes(base_version, *changes, *map_, audience_);
    }
  }
  return get_update(0, nullptr);
}

void MapSender::send_update(Link& link, uint64_t& peer_version, const MapChangeLog* change_log) {
  if (peer_version < map_->version) {
    send_fragments(link, kMapUpdateType, get_update(std::exchange(peer_version, map_->version), change_log));
  }
}

}  // namespace eagerpipe
