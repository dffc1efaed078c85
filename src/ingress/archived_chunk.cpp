#include "ingress/archived_chunk.h"

#include "ingress/stream_log.h"

namespace eagerpipe {
namespace {

std::optional<StreamChunk> parse_chunk(ByteView metadata) {
  StoredChunk stored;
  ChunkLabel label;
  ByteReader reader(metadata);
  reader(stored);
  serialize_appended(reader, label);
  const bool is_round = label.stream.lane == StreamKey::kRoundsLane;
  const ChunkInfo& chunk = is_round ? label.round : stored.header.chunk;
  // The empty chunk that ends an aborted stream has the sequence of an accepted one.
  if (!label.is_archived() || stored.header.chunk.is_quarantined) {
    return std::nullopt;
  }
  return StreamChunk{std::move(label.stream),
                     {{.identity = {.sequence = chunk.sequence, .stream_checksum = stored.header.stream_checksum},
                       .offset = chunk.offset,
                       .byte_count = chunk.byte_count,
                       .dropped_packet_count = chunk.dropped_packet_count + label.summary.dropped_packet_count,
                       .is_last = chunk.is_last,
                       .previous_checksum = label.previous_checksum,
                       .summary = label.summary,
                       .end_state = std::move(label.end_state),
                       .is_round = is_round},
                      std::move(label.flow_filter)}};
}

/// A tombstone counts as an empty chunk after the last, which it confirms for a holder that has missed that commit.
std::optional<StreamChunk> parse_tombstone(const StreamRecord& record) {
  const StreamPosition& position = record.final_position;
  // A record that was restored from a packed tombstone has neither its creation time nor its lanes.
  if (record.finish_time_s == 0 || record.is_aborted || record.creation_time_s == 0) {
    return std::nullopt;
  }
  return StreamChunk{record.get_archive_key(),
                     {{.identity = {.sequence = position.next_sequence, .stream_checksum = position.stream_checksum},
                       .offset = position.byte_count,
                       .is_last = true,
                       .previous_checksum = position.stream_checksum,
                       .summary = {.times = {}}}}};
}

}  // namespace

std::optional<StreamChunk> parse_archived_chunk(const Entry& entry) {
  const ByteView metadata = entry.get_view().metadata;
  const IngressEntryKind kind = get_ingress_entry_kind(entry.fields.key);
  if (metadata.empty()) {
    return std::nullopt;
  }
  return kind == IngressEntryKind::kChunk    ? parse_chunk(metadata)
         : kind == IngressEntryKind::kRecord ? parse_tombstone(decode<StreamRecord>(metadata))
                                             : std::nullopt;
}

}  // namespace eagerpipe
