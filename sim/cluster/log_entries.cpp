#include "sim/cluster/log_entries.h"

#include "ingress/stream_log.h"
#include "sink/sink_entries.h"

namespace eagerpipe::sim {
namespace {

/// An entry without metadata only releases others.
template <class Kind>
bool has_kind(const EntryView& entry, Kind kind) {
  return static_cast<Kind>(entry.key & kEntryKindMask) == kind && !entry.metadata.empty();
}

}  // namespace

std::optional<uint64_t> parse_chunk_checksum(const EntryView& entry) {
  if (!has_kind(entry, IngressEntryKind::kChunk)) {
    return std::nullopt;
  }
  return decode<ChunkHeader>(entry.metadata).stream_checksum;
}

std::optional<ResultKey> parse_last_released_chunk(const EntryView& entry) {
  uint64_t released_count = 0;
  if (has_kind(entry, IngressEntryKind::kCheckpoint)) {
    released_count = decode<Checkpoint>(entry.metadata).position.next_sequence;
  } else if (has_kind(entry, IngressEntryKind::kRecord)) {
    released_count = decode<StreamRecord>(entry.metadata).final_position.next_sequence;
  }
  if (released_count == 0) {
    return std::nullopt;
  }
  return ResultKey{entry.key & ~kEntryKindMask, released_count - 1};
}

std::optional<ResultPiece> parse_result_piece(const EntryView& entry) {
  if (!has_kind(entry, SinkEntryKind::kResult)) {
    return std::nullopt;
  }
  const auto piece = decode<ResultEntry>(entry.metadata);
  return ResultPiece{{piece.stream_id, piece.position.sequence}, piece.position.piece_index, piece.is_partial()};
}

std::optional<ResultKey> parse_last_recorded_result(const EntryView& entry) {
  const uint64_t count =
      has_kind(entry, SinkEntryKind::kStream) ? decode<StreamEntry>(entry.metadata).position.sequence : 0;
  return count == 0 ? std::nullopt : std::optional(ResultKey{entry.key & ~kEntryKindMask, count - 1});
}

std::optional<StreamInfo> parse_sink_stream(const EntryView& entry) {
  if (!has_kind(entry, SinkEntryKind::kStream)) {
    return std::nullopt;
  }
  return decode<StreamEntry>(entry.metadata).info;
}

}  // namespace eagerpipe::sim
