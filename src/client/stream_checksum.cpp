#include "client/stream_checksum.h"

#include <algorithm>

#include <isa-l/crc.h>

namespace eagerpipe {

uint64_t extend_stream_checksum(uint64_t checksum, uint64_t offset, ByteView bytes) {
  const uint64_t head_bytes = std::min<uint64_t>(bytes.size(), kStreamHeadBytes - std::min(offset, kStreamHeadBytes));
  return uint64_t{crc32_gzip_refl(checksum >> 32, bytes.data(), head_bytes)} << 32 |
         crc32_gzip_refl(static_cast<uint32_t>(checksum), bytes.data(), bytes.size());
}

}  // namespace eagerpipe
