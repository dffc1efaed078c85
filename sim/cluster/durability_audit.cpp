#include "sim/cluster/durability_audit.h"

namespace eagerpipe::sim {

void DurabilityAudit::record_stored_map(const ClusterMap& map) {
  for (size_t id = 0; id < map.sink_partitions.size(); ++id) {
    if (const PartitionInfo& partition = map.sink_partitions[id]; partition.history != 0) {
      recovery_indexes_.try_emplace(id, (partition.history << kHistoryIndexShift) + partition.history_offset);
    }
  }
}

void DurabilityAudit::record_durable_entry(std::string_view role, size_t node_index, const Entry& entry) {
  const EntryView view = entry.get_view();
  if (role == kSinkRole) {
    const auto recovery = recovery_indexes_.find(entry.fields.partition);
    // After a recovery, a stream's entry records the results that were given up as committed.
    if (const auto result = parse_last_recorded_result(view);
        result && recovery != recovery_indexes_.end() && view.index > recovery->second) {
      for (uint64_t sequence = 0; sequence <= result->sequence; ++sequence) {
        result_holders_[{result->stream_id, sequence}].insert(node_index);
      }
    }
    if (const auto piece = parse_result_piece(view); piece && !entry.is_absent) {
      sink_entry_holders_[{entry.fields.partition, view.index}].insert(node_index);
      if (!piece->is_partial) {
        result_holders_[piece->result].insert(node_index);
      }
    }
  } else if (const auto content_id = parse_chunk_checksum(view)) {
    if (!entry.is_absent) {
      chunk_holders_[*content_id].insert(node_index);
    }
  } else if (const auto chunk = parse_last_released_chunk(view); chunk && result_holders_[*chunk].size() < 2) {
    violations_.report_violation(
        "I11", fmt::format("{} chunks are released before two disks have their results", chunk->sequence + 1));
  }
}

}  // namespace eagerpipe::sim
