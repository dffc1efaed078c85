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

}  // namespace eagerpipe
