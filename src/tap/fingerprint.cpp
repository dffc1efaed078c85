#include "tap/fingerprint.h"

#include <algorithm>

#include <isa-l/crc64.h>

namespace eagerpipe {
namespace {

uint64_t get_next_checkpoint(uint64_t offset) {
  return offset + offset / 4;
}

/// Whether `shorter` includes the packets of the largest step of `longer`, but has another step.
bool has_other_step(const Fingerprint& shorter, const Fingerprint& longer) {
  const Fingerprint::Prefix& step = longer.after_step_packet;
  return shorter.offset <= longer.offset && step.packet_count > 0 && shorter.packet_count > step.packet_count &&
         shorter.after_step_packet.packet_count > 0 && shorter.after_step_packet != step;
}

}  // namespace

uint64_t extend_capture_checksum(uint64_t checksum, ByteView bytes) {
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
    checkpoint_offset = get_next_checkpoint(checkpoint_offset);
  }
  checksum = compute_checksum(bytes);
  offset += bytes.size();
}

Fingerprint Fingerprint::get_prefix(const Prefix& prefix) const {
  Fingerprint result{prefix.offset, prefix.packet_count, prefix.checksum, first_packet_end};
  if (after_step_packet.packet_count < prefix.packet_count) {
    result.after_step_packet = after_step_packet;
  }
  for (uint64_t end = first_packet_end; end <= prefix.offset; end = get_next_checkpoint(end)) {
    result.checkpoints.push_back(checkpoints.at(result.checkpoints.size()));
  }
  return result;
}

bool Fingerprint::is_compatible(const Fingerprint& other) const {
  const auto [mine, others] = std::ranges::mismatch(checkpoints, other.checkpoints);
  return get_key() != 0 && get_key() == other.get_key() &&
         (mine == checkpoints.end() || others == other.checkpoints.end()) &&
         (offset != other.offset || checksum == other.checksum) && !has_other_step(*this, other) &&
         !has_other_step(other, *this);
}

}  // namespace eagerpipe
