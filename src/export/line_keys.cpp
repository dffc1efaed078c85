#include "export/line_keys.h"

#include <algorithm>
#include <array>
#include <functional>

#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

/// Above the number of events of a chunk.
constexpr uint64_t kEventIndexStep = 10'000'000;
/// `event_index` is an integer column in PostgreSQL.
constexpr uint64_t kStepCount = INT32_MAX / kEventIndexStep;
constexpr size_t kFilterBytes = 128;

/// The byte offsets and masks of a stream's bits in a filter.
std::array<std::pair<size_t, uint8_t>, 3> list_filter_bits(uint64_t stream_hash) {
  std::array<std::pair<size_t, uint8_t>, 3> bits;
  for (auto& bit : bits) {
    bit = {stream_hash / 8 % kFilterBytes, 1U << stream_hash % 8};
    stream_hash /= 8 * kFilterBytes;
  }
  return bits;
}

void unite_filters(Bytes& filter, const Bytes& other) {
  filter.resize(std::max(filter.size(), other.size()));
  std::ranges::transform(other, filter, filter.begin(), std::bit_or<>());
}

bool may_include_stream(const Bytes& filter, uint64_t stream_hash) {
  return filter.size() == kFilterBytes &&
         std::ranges::all_of(list_filter_bits(stream_hash), [&](auto bit) { return filter[bit.first] & bit.second; });
}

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
    if (may_include_stream(reader->key_history.rolled_back_filter, own->stream_hash)) {
      reuse_count = std::max(reuse_count, reader->key_history.rolled_back_reuse_count);
    }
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
  progress.key_history.max_reuse_count = std::max(progress.key_history.max_reuse_count, reuse_count);
  return reuse_count % kStepCount * kEventIndexStep;
}

KeyHistory make_unknown_key_history() {
  return {.ended_filter = Bytes(kFilterBytes, UINT8_MAX)};
}

void record_stream_end(const StreamInfo& stream, KeyHistory& history) {
  history.ended_filter.resize(kFilterBytes);
  for (const auto& [offset, mask] : list_filter_bits(hash_stream(stream))) {
    history.ended_filter[offset] |= mask;
  }
}

void record_rollback(KeyHistory& history, const std::vector<const PartitionProgress*>& predecessors) {
  for (const PartitionProgress* predecessor : predecessors) {
    unite_filters(history.ended_filter, predecessor->key_history.ended_filter);
    history.max_reuse_count = std::max(history.max_reuse_count, predecessor->key_history.max_reuse_count);
  }
  history.rolled_back_filter = history.ended_filter;
  history.rolled_back_reuse_count = history.max_reuse_count + 1;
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
