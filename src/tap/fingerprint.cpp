#include "tap/fingerprint.h"

#include <algorithm>

#include <isa-l/crc64.h>

namespace eagerpipe {

uint64_t Fingerprint::compute_checksum(ByteView bytes) const {
  return crc64_ecma_refl(checksum, bytes.data(), bytes.size());
}

void Fingerprint::extend(ByteView bytes, uint64_t total_packet_count, uint64_t first_packet_end_offset) {
  packet_count = total_packet_count;
  first_packet_end = first_packet_end_offset;
  uint64_t checkpoint_offset = first_packet_end;
  for (size_t index = 0; first_packet_end > 0 && checkpoint_offset <= offset + bytes.size(); ++index) {
    if (index == checkpoints.size()) {
      const size_t size = checkpoint_offset - offset;
      checksum = compute_checksum(bytes.first(size));
      checkpoints.push_back(static_cast<uint32_t>(checksum));
      bytes = bytes.subspan(size);
      offset += size;
    }
    checkpoint_offset += checkpoint_offset / 4;
  }
  checksum = compute_checksum(bytes);
  offset += bytes.size();
}

bool Fingerprint::is_compatible(const Fingerprint& other) const {
  const auto [mine, others] = std::ranges::mismatch(checkpoints, other.checkpoints);
  return get_key() != 0 && get_key() == other.get_key() &&
         (mine == checkpoints.end() || others == other.checkpoints.end()) &&
         (offset != other.offset || checksum == other.checksum);
}

}  // namespace eagerpipe
