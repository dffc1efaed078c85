#include "client/partition_progress.h"

#include <algorithm>
#include <set>

#include <xxhash.h>

namespace eagerpipe {
namespace {

/// Ingress hears of a stream's end within milliseconds, and replays nothing of it afterwards. So only the streams that
/// ended last can come again, and a count bounds the state without a clock.
constexpr size_t kMaxEndedStreamCount = 8;
/// Per stream. It gets another position after a loss, and when another process becomes its ingress primary.
constexpr ptrdiff_t kMaxPositionCount = 32;

void end_stream(std::vector<ReadPosition>& positions, uint64_t stream_id) {
  for (ReadPosition& position :
       std::ranges::stable_partition(positions, [&](const auto& other) { return other.stream_id != stream_id; })) {
    position.is_ended = true;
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

}  // namespace

uint64_t hash_stream(const StreamInfo& stream) {
  const Bytes bytes = encode(stream);
  return XXH3_64bits(bytes.data(), bytes.size());
}

size_t PartitionProgress::add_result(const ResultHeader& header, size_t byte_count) {
  // A sink of release 0.1.0 does not identify streams.
  if (header.stream_id == 0) {
    return 0;
  }
  if (has_result(header)) {
    return byte_count;
  }
  const auto is_next = [&](const ReadPosition& position) {
    return position.is_of(header) && position.sequence == header.sequence;
  };
  const auto known = std::ranges::max_element(
      streams, {}, [&](const auto& position) { return std::pair(is_next(position), position.byte_count); });
  if (known != streams.end() && is_next(*known)) {
    std::rotate(known, known + 1, streams.end());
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
  const uint64_t stored_bytes = position.byte_count;
  const uint64_t end_offset = header.result_offset + byte_count;
  position.sequence = header.sequence + (header.is_partial ? 0 : 1);
  position.byte_count = header.is_partial ? std::max(stored_bytes, end_offset) : 0;
  position.is_ended = false;
  if (header.is_last) {
    end_stream(streams, header.stream_id);
  }
  return std::clamp(stored_bytes, header.result_offset, end_offset) - header.result_offset;
}

bool PartitionProgress::has_result(const ResultHeader& header) const {
  return std::ranges::any_of(streams, [&](const auto& position) {
    return position.is_of(header) && position.first_sequence <= header.sequence && header.sequence < position.sequence;
  });
}

uint64_t PartitionProgress::get_next_sequence(uint64_t stream_id) const {
  const auto latest = std::ranges::find(streams.rbegin(), streams.rend(), stream_id, &ReadPosition::stream_id);
  return latest == streams.rend() ? 0 : latest->sequence;
}

}  // namespace eagerpipe
