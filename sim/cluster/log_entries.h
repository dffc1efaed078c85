// Decodes the roles' log entries, as far as the checks need them.
#pragma once

#include <optional>

#include "eagerpipe/stream.h"
#include "storage/entry_header.h"

namespace eagerpipe::sim {

/// A chunk or its result.
struct ResultKey {
  uint64_t stream_id = 0;
  uint64_t sequence = 0;

  auto operator<=>(const ResultKey&) const = default;
};

struct ResultPiece {
  ResultKey result;
  uint32_t piece_index = 0;
  bool is_partial = false;
};

// Each returns nothing for an entry of another kind.

/// The ChunkHeader::stream_checksum of an ingress entry that holds a chunk.
std::optional<uint64_t> parse_chunk_checksum(const EntryView& entry);
/// The last chunk that an ingress checkpoint or tombstone releases.
std::optional<ResultKey> parse_last_released_chunk(const EntryView& entry);
/// The result, or the piece of one, that a sink entry holds.
std::optional<ResultPiece> parse_result_piece(const EntryView& entry);
/// The last result that a sink's stream entry records as committed.
std::optional<ResultKey> parse_last_recorded_result(const EntryView& entry);
/// The stream that a sink entry describes. The entry's key is its identifier.
std::optional<StreamInfo> parse_sink_stream(const EntryView& entry);

}  // namespace eagerpipe::sim
