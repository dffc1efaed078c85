#include "client/partition_progress.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include <xxhash.h>

namespace eagerpipe {
namespace {

/// These keep their positions besides their ended origins, because `export` needs their names for line keys.
constexpr size_t kMaxEndedStreamCount = 8;
/// Per stream. It gets another position after a loss, and when another process becomes its ingress primary.
constexpr ptrdiff_t kMaxPositionCount = 32;

/// `last` is the header of the stream's last result.
void end_stream(PartitionProgress& progress, const ResultHeader& last) {
  std::vector<ReadPosition>& positions = progress.streams;
  for (ReadPosition& position :
       std::ranges::stable_partition(positions, [&](const auto& other) { return other.stream_id != last.stream_id; })) {
    if (!std::exchange(position.is_ended, true) && position.origin_id != 0) {
      // Other disks can have later chunks of an origin, unless it has accepted the last.
      const bool is_final = position.is_of(last) && position.sequence > last.sequence;
      add_ended_origins(progress.ended_origins,
                        {.first_origin_id = position.origin_id,
                         .first_sequence = position.first_sequence,
                         .end_sequence = is_final ? UINT64_MAX : position.sequence},
                        std::ranges::count(positions, false, &ReadPosition::is_ended));
    }
  }
  std::set<uint64_t> ended_ids;
  for (const ReadPosition& position : positions) {
    if (position.is_ended) {
      ended_ids.insert(position.stream_id);
    }
  }
  if (ended_ids.size() > kMaxEndedStreamCount) {
    const uint64_t oldest_id = std::ranges::find_if(positions, &ReadPosition::is_ended)->stream_id;
    std::erase_if(positions,
                  [&](const auto& position) { return position.is_ended && position.stream_id == oldest_id; });
  }
}

/// What a reader has of a result or a piece.
struct KnownPart {
  /// It has the whole result.
  bool is_whole = false;
  size_t byte_count = 0;
  /// Otherwise, the index of the position that ends within or directly before the result, if there is one.
  std::optional<ptrdiff_t> position_index;
};

KnownPart find_known_part(const PartitionProgress& progress, const ResultHeader& header, size_t byte_count) {
  if (progress.has_result(header)) {
    return {true, byte_count};
  }
  const auto is_next = [&](const ReadPosition& position) {
    return position.is_of(header) && position.sequence == header.sequence;
  };
  const auto furthest = std::ranges::max_element(
      progress.streams, {}, [&](const auto& position) { return std::pair(is_next(position), position.byte_count); });
  if (furthest == progress.streams.end() || !is_next(*furthest)) {
    return {};
  }
  const uint64_t end_offset = std::clamp(furthest->byte_count, header.result_offset, header.result_offset + byte_count);
  return {false, end_offset - header.result_offset, furthest - progress.streams.begin()};
}

}  // namespace

uint64_t hash_stream(const StreamInfo& stream) {
  const Bytes bytes = encode(stream);
  return XXH3_64bits(bytes.data(), bytes.size());
}

size_t PartitionProgress::add_result(const ResultHeader& header, size_t byte_count) {
  for (ReadPosition& position : streams) {
    if (position.is_of(header) && position.stream_hash == 0) {
      position.stream_id = header.stream_id;
      position.stream_hash = hash_stream(header.stream);
    }
  }
  const KnownPart known = find_known_part(*this, header, byte_count);
  if (known.is_whole) {
    return known.byte_count;
  }
  if (known.position_index) {
    const auto position = streams.begin() + *known.position_index;
    std::rotate(position, position + 1, streams.end());
  } else {
    if (std::ranges::count(streams, header.stream_id, &ReadPosition::stream_id) >= kMaxPositionCount) {
      streams.erase(std::ranges::find(streams, header.stream_id, &ReadPosition::stream_id));
    }
    streams.push_back({.stream_id = header.stream_id,
                       .origin_id = header.origin_id,
                       .first_sequence = header.sequence,
                       .stream_hash = hash_stream(header.stream)});
  }
  ReadPosition& position = streams.back();
  position.sequence = header.sequence + (header.is_partial ? 0 : 1);
  position.byte_count = header.is_partial ? std::max(position.byte_count, header.result_offset + byte_count) : 0;
  position.is_ended = false;
  if (header.is_last) {
    end_stream(*this, header);
  }
  return known.byte_count;
}

size_t PartitionProgress::count_known_bytes(const ResultHeader& header, size_t byte_count) const {
  return find_known_part(*this, header, byte_count).byte_count;
}

bool PartitionProgress::has_result(const ResultHeader& header) const {
  const auto is_covered_by = [&](const ReadPosition& position) {
    return position.is_of(header) && position.first_sequence <= header.sequence && header.sequence < position.sequence;
  };
  const auto is_in_range = [&](const EndedOriginRange& range) {
    return range.includes_result(header.origin_id, header.sequence) ||
           (header.is_last && range.includes_end(header.origin_id - kSubstituteOriginOffset, header.sequence));
  };
  return std::ranges::any_of(streams, is_covered_by) || std::ranges::any_of(ended_origins, is_in_range);
}

uint64_t PartitionProgress::get_next_sequence(uint64_t stream_id) const {
  const auto latest = std::ranges::find(streams.rbegin(), streams.rend(), stream_id, &ReadPosition::stream_id);
  return latest == streams.rend() ? 0 : latest->sequence;
}

void remove_known_lines(ResultHeader& header, ByteView& lines, size_t known_bytes) {
  // Another pipeline version may have computed the rest, whose lines end elsewhere.
  while (known_bytes > 0 && known_bytes < lines.size() && lines[known_bytes - 1] != '\n') {
    ++known_bytes;
  }
  header.result_offset += known_bytes;
  header.byte_count -= known_bytes;
  lines = lines.subspan(known_bytes);
}

}  // namespace eagerpipe
