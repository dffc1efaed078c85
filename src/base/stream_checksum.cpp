#include "base/stream_checksum.h"

#include <algorithm>

#include <isa-l/crc.h>
#include <zlib.h>

namespace eagerpipe {

uint64_t extend_stream_checksum(uint64_t checksum, uint64_t offset, ByteView bytes) {
  const uint64_t head_bytes = std::min<uint64_t>(bytes.size(), kStreamHeadBytes - std::min(offset, kStreamHeadBytes));
  return uint64_t{crc32_gzip_refl(checksum >> 32, bytes.data(), head_bytes)} << 32 |
         crc32_gzip_refl(static_cast<uint32_t>(checksum), bytes.data(), bytes.size());
}

uint64_t extend_stream_checksum(uint64_t checksum, uint64_t offset, ByteView bytes, const StreamRangeCrc& known) {
  const uint64_t known_end = known.offset + known.size;
  if (known.offset < std::max(offset, kStreamHeadBytes) || known_end > offset + bytes.size()) {
    return extend_stream_checksum(checksum, offset, bytes);
  }
  checksum = extend_stream_checksum(checksum, offset, bytes.first(known.offset - offset));
  checksum = checksum >> 32 << 32 |
             crc32_combine(static_cast<uint32_t>(checksum), known.crc, static_cast<z_off_t>(known.size));
  return extend_stream_checksum(checksum, known_end, bytes.subspan(known_end - offset));
}

}  // namespace eagerpipe
