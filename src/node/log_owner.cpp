#include "node/log_owner.h"

#include <algorithm>

#include "ingress/stream_log.h"
#include "ingress/tombstone_table.h"
#include "migration/log/log_records.h"
#include "sink/sink_entries.h"

namespace eagerpipe {
namespace {

/// The number of bytes that follow a `Metadata` in the entry's metadata; null if that does not start with one.
template <class Metadata>
std::optional<size_t> count_trailing_bytes(const EntryView& entry) {
  try {
    ByteReader reader(entry.metadata);
    Metadata metadata{};
    reader(metadata);
    return reader.get_remaining().size();
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

bool is_ingress_entry(const EntryView& entry) {
  switch (get_ingress_entry_kind(entry.key)) {
    case IngressEntryKind::kRecord:
      return count_trailing_bytes<StreamRecord>(entry).has_value();
    case IngressEntryKind::kChunk:
      return count_trailing_bytes<ChunkHeader>(entry).has_value();
    case IngressEntryKind::kCheckpoint:
      return count_trailing_bytes<Checkpoint>(entry).has_value();
    case IngressEntryKind::kTombstones:
      return count_trailing_bytes<std::vector<Tombstone>>(entry).has_value();
    default:
      return true;
  }
}

bool is_sink_entry(const EntryView& entry) {
  switch (get_sink_entry_kind(entry.key)) {
    case SinkEntryKind::kStream:
      return count_trailing_bytes<StreamEntry>(entry) == 0U;
    case SinkEntryKind::kCursor:
      return count_trailing_bytes<EntryIndex>(entry) == 0U;
    case SinkEntryKind::kPartitionFence:
      return count_trailing_bytes<StreamEpoch>(entry) == 0U;
    default:
      return true;
  }
}

}  // namespace

LogOwner create_log_owner(const NodeConfig& config, uint16_t shard_index) {
  const auto is_role_entry = config.role == kIngressRole ? is_ingress_entry : is_sink_entry;
  return {{config.cluster.id, config.role, config.name, shard_index},
          [is_role_entry](const EntryView& entry) { return entry.metadata.empty() || is_role_entry(entry); },
          migration::upgrade_log_record};
}

void verify_node_is_listed(const NodeConfig& config, const ClusterMap& saved_map) {
  if (!saved_map.nodes.empty() && std::ranges::none_of(saved_map.nodes, [&](const NodeInfo& node) {
        return node.name == config.name && node.role == config.role;
      })) {
    create_log_owner(config, 0).refuse_log("a node with another name or role");
  }
}

}  // namespace eagerpipe
