#include "tap/prefix_verifier.h"

#include <algorithm>

#include "client/stream_checksum.h"

namespace eagerpipe {

PrefixVerifier::Verdict PrefixVerifier::add_chunk(InputChunk& chunk) {
  if (chunk.offset > accepted_.byte_count) {
    return Verdict::kDifferent;
  }
  const size_t prefix_bytes = std::min<uint64_t>(chunk.bytes.size(), accepted_.byte_count - chunk.offset);
  const uint64_t end_offset = chunk.offset + prefix_bytes;
  checksum_ = extend_stream_checksum(checksum_.value_or(chunk.prior_checksum), chunk.offset,
                                     ByteView(chunk.bytes).first(prefix_bytes));
  if (end_offset < accepted_.byte_count) {
    has_equal_head_ = end_offset >= kStreamHeadBytes && have_equal_heads(*checksum_, accepted_.stream_checksum);
    const bool is_head_incomplete = end_offset < kStreamHeadBytes;
    return !chunk.is_last && (has_equal_head_ || is_head_incomplete) ? Verdict::kUndecided : Verdict::kDifferent;
  }
  has_matched_ = checksum_ == accepted_.stream_checksum;
  if (!has_matched_ || (accepted_.is_closed && prefix_bytes < chunk.bytes.size())) {
    return Verdict::kDifferent;
  }
  if (accepted_.is_closed) {
    return chunk.is_last ? Verdict::kComplete : Verdict::kUndecided;
  }
  if (prefix_bytes > 0) {
    chunk.bytes.erase(chunk.bytes.begin(), chunk.bytes.begin() + static_cast<ptrdiff_t>(prefix_bytes));
    chunk.offset = end_offset;
    chunk.dropped_packet_count = 0;
  }
  return Verdict::kResume;
}

}  // namespace eagerpipe
