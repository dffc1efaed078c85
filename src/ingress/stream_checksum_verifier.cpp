#include "ingress/stream_checksum_verifier.h"

#include <utility>

#include "base/stream_checksum.h"

namespace eagerpipe {

void StreamChecksumVerifier::begin_chunk(StreamChecksumKind kind, uint64_t previous_checksum,
                                         const ChunkHeader& header) {
  missing_bytes_ = kind == StreamChecksumKind::kCrc32Pair ? header.chunk.byte_count : 0;
  offset_ = header.chunk.offset;
  checksum_ = previous_checksum;
  expected_checksum_ = header.stream_checksum;
}

StreamChecksumVerifier::Verdict StreamChecksumVerifier::verify_bytes(ByteView bytes) {
  checksum_ = extend_stream_checksum(checksum_, offset_, bytes);
  offset_ += bytes.size();
  missing_bytes_ -= bytes.size();
  if (missing_bytes_ > 0 || checksum_ == expected_checksum_) {
    return Verdict::kAccept;
  }
  return std::exchange(rejected_checksum_, checksum_) == checksum_ ? Verdict::kWrongChecksum : Verdict::kCorrupt;
}

}  // namespace eagerpipe
