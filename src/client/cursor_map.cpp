#include "client/cursor_map.h"

#include <algorithm>

#include <isa-l/crc.h>

namespace eagerpipe {
namespace {

constexpr uint32_t kKeyStep = 1U << 16;
/// A JSON number holds such a value exactly.
constexpr size_t kWordBytes = 6;
/// Per partition. Callers store the whole map often, so it also has only the stream that ended last.
constexpr size_t kMaxPositionCount = 64;
constexpr size_t kMaxRangeCount = 4;

struct StoredPosition : ReadPosition {
  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, origin_id, first_sequence, sequence, byte_count, is_ended);
  }
};

uint32_t compute_checksum(uint64_t index, const std::vector<StoredPosition>& positions, const SkippedRanges& ranges) {
  const Bytes bytes = encode(index, positions, ranges);
  return crc32_gzip_refl(0, bytes.data(), bytes.size());
}

}  // namespace

void store_progress(PartitionId partition, const PartitionProgress& progress, CursorMap& cursors) {
  const std::vector<ReadPosition>& streams = progress.streams;
  const auto last_ended = std::ranges::find_if(streams.rbegin(), streams.rend(), &ReadPosition::is_ended);
  std::vector<StoredPosition> positions;
  for (auto position = streams.rbegin(); position != streams.rend() && positions.size() < kMaxPositionCount;
       ++position) {
    if (!position->is_ended || position->stream_id == last_ended->stream_id) {
      positions.push_back({*position});
    }
  }
  std::ranges::reverse(positions);
  const SkippedRanges& all_ranges = progress.skipped_ranges;
  const SkippedRanges ranges(all_ranges.end() - static_cast<ptrdiff_t>(std::min(all_ranges.size(), kMaxRangeCount)),
                             all_ranges.end());
  Bytes bytes = positions.empty() && ranges.empty()
                    ? Bytes()
                    : encode(compute_checksum(progress.index, positions, ranges), positions, ranges);
  const size_t byte_count = bytes.size();
  bytes.resize(byte_count + sizeof(uint64_t));
  cursors[partition] = progress.index;
  uint32_t key = kFirstPositionKey + partition;
  for (size_t offset = 0; offset < byte_count; offset += kWordBytes, key += kKeyStep) {
    cursors[key] = decode<uint64_t>(ByteView(bytes).subspan(offset)) % (uint64_t{1} << 8 * kWordBytes);
  }
  while (cursors.erase(key) > 0) {
    key += kKeyStep;
  }
}

PartitionProgress load_progress(PartitionId partition, const CursorMap& cursors) {
  PartitionProgress progress{.index = cursors.at(partition)};
  Bytes bytes;
  for (uint32_t key = kFirstPositionKey + partition; cursors.contains(key); key += kKeyStep) {
    append_bytes(bytes, ByteView(encode(cursors.at(key))).first(kWordBytes));
  }
  uint32_t checksum = 0;
  std::vector<StoredPosition> positions;
  SkippedRanges ranges;
  try {
    ByteReader{bytes}(checksum, positions, ranges);
  } catch (const FormatError&) {
    return progress;
  }
  if (checksum == compute_checksum(progress.index, positions, ranges)) {
    progress.skipped_ranges = std::move(ranges);
    progress.streams.assign(positions.begin(), positions.end());
  }
  return progress;
}

}  // namespace eagerpipe
