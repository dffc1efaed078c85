#include "node/open_streams.h"

#include "ingress/stream_log.h"
#include "sink/sink_entries.h"

namespace eagerpipe {
namespace {

using Counts = std::map<uint64_t, uint64_t>;

Counts list_checkpoint_counts(const LogShard& log) {
  Counts counts;
  std::map<uint64_t, bool> open_flags;
  log.visit_recovered_entries([&](const EntryView& entry, bool /*has_gap*/) {
    const uint64_t stream_id = entry.key & ~kEntryKindMask;
    const IngressEntryKind kind = get_ingress_entry_kind(entry.key);
    if (kind == IngressEntryKind::kRecord && !entry.metadata.empty()) {
      const auto record = decode<StreamRecord>(entry.metadata);
      open_flags[stream_id] = record.finish_time_s == 0 && !record.is_aborted;
      counts.try_emplace(stream_id);
    } else if (kind == IngressEntryKind::kCheckpoint && !entry.metadata.empty()) {
      Checkpoint checkpoint;
      ByteReader{entry.metadata}(checkpoint);
      counts[stream_id] = checkpoint.position.next_sequence;
    }
  });
  std::erase_if(counts, [&](const auto& stream) { return !open_flags[stream.first]; });
  return counts;
}

Counts list_deleted_counts(const LogShard& log) {
  struct Stream {
    /// Results are deleted in order, and only up to the position in a stream entry.
    std::optional<ResultPosition> oldest_result;
    ResultPosition logged;
    bool is_ended = false;
  };
  std::map<uint64_t, Stream> streams;
  log.visit_recovered_entries([&](const EntryView& entry, bool has_gap) {
    // A copy that was being backfilled or dropped lacks results that are not deleted.
    if (has_gap) {
      return;
    }
    const SinkEntryKind kind = get_sink_entry_kind(entry.key);
    if (kind == SinkEntryKind::kStream && !entry.metadata.empty()) {
      const auto state = decode<StreamEntry>(entry.metadata);
      Stream& stream = streams[entry.key];
      stream.logged = std::max(stream.logged, state.position);
      stream.is_ended |= state.is_ended;
    } else if (kind == SinkEntryKind::kResult && !entry.metadata.empty()) {
      const auto result = decode<ResultEntry>(entry.metadata);
      Stream& stream = streams[result.stream_id];
      stream.oldest_result = stream.oldest_result.value_or(result.position);
      stream.is_ended |= result.is_last;
    }
  });
  Counts counts;
  for (const auto& [stream_id, stream] : streams) {
    if (const ResultPosition end = stream.oldest_result.value_or(stream.logged);
        !stream.is_ended && end > ResultPosition()) {
      counts[stream_id] = end.sequence + (end.piece_index > 0 ? 1 : 0);
    }
  }
  return counts;
}

}  // namespace

OpenStreams list_open_streams(const LogShard& log, std::string_view role) {
  return role == kIngressRole ? OpenStreams{.checkpoint_counts = list_checkpoint_counts(log)}
                              : OpenStreams{.deleted_counts = list_deleted_counts(log)};
}

}  // namespace eagerpipe
