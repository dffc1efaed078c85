#include "ingress/stream_checksum_verifier.h"

#include <utility>

#include "client/stream_checksum.h"

namespace eagerpipe {
namespace {

/// The halves of a CRC-32 pair are equal within the stream's head, and only the low one changes after it. This needs
/// no payload byte, so corruption cannot turn the verification off.
bool resembles_crc32_pair(uint64_t previous_checksum, const ChunkHeader& header) {
  const auto has_equal_halves = [](uint64_t checksum) {
    return checksum != 0 && checksum >> 32 == static_cast<uint32_t>(checksum);
  };
  if (header.chunk.offset + header.chunk.byte_count <= kStreamHeadBytes) {
    return has_equal_halves(header.stream_checksum);
  }
  if (header.chunk.offset < kStreamHeadBytes) {
    return has_equal_halves(previous_checksum);
  }
  return previous_checksum >> 32 != 0 && header.stream_checksum != previous_checksum &&
         have_equal_heads(header.stream_checksum, previous_checksum);
}

}  // namespace

void StreamChecksumVerifier::begin_chunk(StreamChecksumKind kind, uint64_t previous_checksum,
                                         const ChunkHeader& header) {
  is_declared_ = kind == StreamChecksumKind::kCrc32Pair;
  const bool is_inferred = kind == StreamChecksumKind::kUnspecified && !is_opaque_;
  needs_matching_head_ = is_inferred && header.chunk.offset == 0 && header.chunk.byte_count > kStreamHeadBytes;
  const bool is_verified =
      is_declared_ || needs_matching_head_ || (is_inferred && resembles_crc32_pair(previous_checksum, header));
  missing_bytes_ = is_verified ? header.chunk.byte_count : 0;
  offset_ = header.chunk.offset;
  checksum_ = previous_checksum;
  expected_checksum_ = header.stream_checksum;
}

StreamChecksumVerifier::Verdict StreamChecksumVerifier::verify_bytes(ByteView bytes) {
  checksum_ = extend_stream_checksum(checksum_, offset_, bytes);
  offset_ += bytes.size();
  missing_bytes_ -= bytes.size();
  if (missing_bytes_ > 0 || checksum_ == expected_checksum_ ||
      (needs_matching_head_ && !have_equal_heads(checksum_, expected_checksum_))) {
    return Verdict::kAccept;
  }
  if (std::exchange(rejected_checksum_, checksum_) != checksum_) {
    return Verdict::kCorrupt;
  }
  is_opaque_ = !is_declared_;
  return is_declared_ ? Verdict::kWrongChecksum : Verdict::kAccept;
}

}  // namespace eagerpipe
