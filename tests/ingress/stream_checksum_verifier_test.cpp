#include "ingress/stream_checksum_verifier.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/stream_checksum.h"

namespace eagerpipe {
namespace {

using Verdict = StreamChecksumVerifier::Verdict;
using enum StreamChecksumKind;

class StreamChecksumVerifierTest : public testing::Test {
 protected:
  /// The chunk arrives in two items, with its last byte changed by `error_mask`.
  Verdict receive_chunk(StreamChecksumKind kind, uint32_t size, uint8_t error_mask,
                        std::optional<uint64_t> checksum = std::nullopt) {
    Bytes bytes(size, 7);
    const ChunkHeader header{{.offset = offset_, .byte_count = size},
                             checksum.value_or(extend_stream_checksum(checksum_, offset_, bytes))};
    bytes.back() ^= error_mask;
    verifier_.begin_chunk(kind, checksum_, header);
    EXPECT_EQ(verifier_.add_bytes(ByteView(bytes).first(size / 2)), Verdict::kAccept);
    const Verdict verdict = verifier_.add_bytes(ByteView(bytes).subspan(size / 2));
    if (verdict == Verdict::kAccept) {
      offset_ += size;
      checksum_ = header.stream_checksum;
    }
    return verdict;
  }

  StreamChecksumVerifier verifier_;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
};

TEST_F(StreamChecksumVerifierTest, DetectsCorruptionWithinAndAfterTheHead) {
  for (const uint32_t first_size : {100, 4096, 10'000}) {
    offset_ = checksum_ = 0;
    for (const uint32_t size : {first_size, 200U, 5000U, 300U}) {
      EXPECT_EQ(receive_chunk(kCrc32Pair, size, 1), Verdict::kCorrupt);
      EXPECT_EQ(receive_chunk(kCrc32Pair, size, 2), Verdict::kCorrupt);
      EXPECT_EQ(receive_chunk(kCrc32Pair, size, 0), Verdict::kAccept);
    }
  }
}

TEST_F(StreamChecksumVerifierTest, AcceptsAnUndeclaredChecksumOfAnotherKindAtOnce) {
  const std::vector<uint64_t (*)(uint64_t)> functions = {[](uint64_t) { return uint64_t{0}; },
                                                         [](uint64_t) { return mix_bits(1); },
                                                         [](uint64_t offset) { return offset; }, mix_bits};
  for (const auto compute_checksum : functions) {
    for (const uint32_t size : {1500, 10'000}) {
      for (offset_ = checksum_ = 0; offset_ < 30'000;) {
        ASSERT_EQ(receive_chunk(kUnspecified, size, 0, compute_checksum(offset_ + size)), Verdict::kAccept);
      }
    }
  }
}

TEST_F(StreamChecksumVerifierTest, RefusesADeclaredChecksumThatIsWrongTwice) {
  EXPECT_EQ(receive_chunk(kCrc32Pair, 100, 0, 5), Verdict::kCorrupt);
  EXPECT_EQ(receive_chunk(kCrc32Pair, 100, 0, 5), Verdict::kWrongChecksum);
}

}  // namespace
}  // namespace eagerpipe
