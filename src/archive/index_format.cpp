#include "archive/index_format.h"

#include "base/hash.h"
#include "base/object_bytes.h"

namespace eagerpipe {
namespace {

constexpr uint32_t kIndexFormatVersion = 1;

struct BlockPrefix {
  /// Covers the rest of the prefix and the body.
  uint32_t crc = 0;
  uint32_t version = kIndexFormatVersion;
  uint64_t body_bytes = 0;

  uint32_t compute_crc(ByteView body) const {
    return compute_crc32c(body, compute_crc32c(view_object(*this).subspan(sizeof crc)));
  }
};

}  // namespace

void append_block(Bytes& file, ByteView body) {
  BlockPrefix prefix{.body_bytes = body.size()};
  prefix.crc = prefix.compute_crc(body);
  append_bytes(file, view_object(prefix));
  append_bytes(file, body);
}

std::optional<ByteView> take_block(ByteView& bytes) {
  if (bytes.size() < sizeof(BlockPrefix)) {
    return std::nullopt;
  }
  const auto prefix = read_object<BlockPrefix>(bytes);
  const ByteView rest = bytes.subspan(sizeof prefix);
  if (prefix.body_bytes > rest.size() || prefix.crc != prefix.compute_crc(rest.first(prefix.body_bytes))) {
    return std::nullopt;
  }
  if (prefix.version != kIndexFormatVersion) {
    throw FormatError("a block has the unknown version " + std::to_string(prefix.version));
  }
  bytes = rest.subspan(prefix.body_bytes);
  return rest.first(prefix.body_bytes);
}

std::vector<std::pair<IndexRun, size_t>> split_into_runs(const std::vector<ChunkRecord>& records) {
  std::vector<std::pair<IndexRun, size_t>> runs;
  for (size_t index = 0, first_index = 0; index < records.size(); ++index) {
    const ChunkDescriptor& chunk = records[index].descriptor;
    if (runs.empty() || index - first_index == IndexRun::kMaxChunkCount ||
        chunk.identity.sequence > runs.back().first.span.end_sequence ||
        chunk.is_committed != runs.back().first.is_committed) {
      runs.emplace_back(IndexRun{.is_committed = chunk.is_committed}, 0);
      first_index = index;
    }
    runs.back().first.span.extend(ChunkSpan::from_chunk(chunk));
    runs.back().second = index + 1;
  }
  return runs;
}

}  // namespace eagerpipe
