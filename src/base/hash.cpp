#include "base/hash.h"

#include <isa-l/crc.h>

namespace eagerpipe {

uint32_t compute_crc32c(ByteView bytes, uint32_t crc) {
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~crc);
}

}  // namespace eagerpipe
