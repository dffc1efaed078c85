#include "export/line_keys.h"

#include <algorithm>

#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

/// Above the number of events of a chunk.
constexpr uint64_t kEventIndexStep = 10'000'000;
/// `event_index` is an integer column in PostgreSQL.
constexpr uint64_t kStepCount = INT32_MAX / kEventIndexStep;

}  // namespace

uint64_t reserve_event_index_offset(const ResultHeader& header, PartitionProgress& progress,
                                    std::vector<const PartitionProgress*> predecessors) {
  const auto own = std::ranges::find_if(progress.streams.rbegin(), progress.streams.rend(),
                                        [&](const auto& position) { return position.is_of(header); });
  if (own == progress.streams.rend()) {
    return 0;
  }
  // The sink itself numbers a result that follows the pieces of another, as after `stream abort`.
  const bool can_overlap_pieces = header.piece_index == 0 || own->key_reuse_count > 0;
  uint32_t reuse_count = 0;
  predecessors.push_back(&progress);
  for (const PartitionProgress* reader : predecessors) {
    for (const ReadPosition& other : reader->streams) {
      const bool is_same_generation =
          other.stream_id == own->stream_id || (other.stream_hash != 0 && other.stream_hash == own->stream_hash);
      const bool has_sequence = other.sequence > header.sequence ||
                                (other.sequence == header.sequence && other.byte_count > 0 && can_overlap_pieces);
      if (is_same_generation && other.first_sequence <= header.sequence && has_sequence && !other.is_of(header)) {
        reuse_count = std::max(reuse_count, other.key_reuse_count + 1);
      }
    }
  }
  own->key_reuse_count = std::max(own->key_reuse_count, reuse_count);
  return reuse_count % kStepCount * kEventIndexStep;
}

std::string raise_event_indexes(ByteView lines, uint64_t offset) {
  std::string text;
  std::string buffer;
  for_each_line(lines, [&](std::string_view line) {
    const size_t line_offset = text.size();
    text.append(line).push_back('\n');
    if (const std::optional<uint64_t> index = find_event_index(normalize_line(line, buffer))) {
      replace_integer_field(text, line_offset, R"("event_index":)", *index + offset);
    }
  });
  return text;
}

}  // namespace eagerpipe
