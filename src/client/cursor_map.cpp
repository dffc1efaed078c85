#include "client/cursor_map.h"

#include <algorithm>

#include <isa-l/crc.h>

namespace eagerpipe {
namespace {

constexpr uint32_t kKeyStep = 1U << 16;
/// A JSON number holds such a value exactly.
constexpr size_t kWordBytes = 6;
/// Per partition. With a range of ended origins for each, they take about half of the partition's keys.
constexpr size_t kMaxPositionCount = 2048;
/// Besides count_extra_ranges. Callers store the whole map often, so it has fewer than a reader's memory.
constexpr size_t kMaxEndedRangeCount = 16;

struct StoredPosition : ReadPosition {
  template <class Archive>
  void serialize(Archive& archive) {
    archive(stream_id, origin_id, first_sequence, sequence, byte_count);
  }
};

struct StoredProgress {
  SkippedRanges skipped_ranges;
  EndedOrigins ended_origins;
  /// Of the open streams.
  std::vector<StoredPosition> positions;

  bool is_empty() const { return skipped_ranges.empty() && ended_origins.empty() && positions.empty(); }

  uint32_t compute_checksum(uint64_t index) const {
    const Bytes bytes = encode(index, *this);
    return crc32_gzip_refl(0, bytes.data(), bytes.size());
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(skipped_ranges, ended_origins, positions);
  }
};

template <class Element>
std::vector<Element> copy_last_elements(const std::vector<Element>& elements, size_t max_count) {
  return {elements.end() - static_cast<ptrdiff_t>(std::min(elements.size(), max_count)), elements.end()};
}

}  // namespace

void store_progress(PartitionId partition, const PartitionProgress& progress, CursorMap& cursors) {
  std::vector<StoredPosition> positions;
  for (const ReadPosition& position : progress.streams) {
    if (!position.is_ended) {
      positions.push_back({position});
    }
  }
  positions = copy_last_elements(positions, kMaxPositionCount);
  const size_t max_range_count = kMaxEndedRangeCount + count_extra_ranges(progress.ended_origins, positions.size());
  const StoredProgress stored{progress.skipped_ranges, copy_last_elements(progress.ended_origins, max_range_count),
                              std::move(positions)};
  Bytes bytes = stored.is_empty() ? Bytes() : encode(stored.compute_checksum(progress.index), stored);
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
  StoredProgress stored;
  try {
    ByteReader{bytes}(checksum, stored);
  } catch (const FormatError&) {
    return progress;
  }
  if (checksum == stored.compute_checksum(progress.index)) {
    progress.skipped_ranges = std::move(stored.skipped_ranges);
    progress.ended_origins = std::move(stored.ended_origins);
    progress.streams.assign(stored.positions.begin(), stored.positions.end());
  }
  return progress;
}

}  // namespace eagerpipe
