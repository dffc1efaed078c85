#include "tap/prefix_verifier.h"

#include <gtest/gtest.h>

#include "client/stream_checksum.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe {
namespace {

using Verdict = PrefixVerifier::Verdict;

Bytes generate_bytes(uint64_t seed) {
  Bytes bytes(50'000);
  TrafficGenerator generator(seed, 1e6);
  generator.start_chunk(bytes.size());
  generator.generate(bytes);
  return bytes;
}

struct Outcome {
  Verdict verdict;
  InputChunk deciding_chunk;
};

/// Cuts `input` every 3,000 bytes.
Outcome verify(ByteView accepted, bool is_closed, ByteView input) {
  PrefixVerifier verifier({1, accepted.size(), extend_stream_checksum(0, 0, accepted), is_closed});
  for (size_t offset = 0;; offset += 3000) {
    const ByteView part = input.subspan(offset, std::min<size_t>(3000, input.size() - offset));
    InputChunk chunk{.bytes = {part.begin(), part.end()}, .offset = offset, .is_last = offset + 3000 >= input.size()};
    if (const Verdict verdict = verifier.add_chunk(chunk); verdict != Verdict::kUndecided) {
      return {verdict, chunk};
    }
  }
}

TEST(PrefixVerifier, ResumesInsideChunk) {
  const Bytes input = generate_bytes(1);
  for (const size_t accepted_bytes : {0, 24, 4096, 9000, 10'001}) {
    const Outcome outcome = verify(ByteView(input).first(accepted_bytes), false, input);
    EXPECT_EQ(outcome.verdict, Verdict::kResume);
    EXPECT_EQ(outcome.deciding_chunk.offset, accepted_bytes);
    EXPECT_TRUE(std::ranges::equal(outcome.deciding_chunk.bytes,
                                   ByteView(input).subspan(accepted_bytes, outcome.deciding_chunk.bytes.size())));
  }
}

TEST(PrefixVerifier, ClosedGenerationMustEqualWholeInput) {
  const Bytes input = generate_bytes(1);
  const ByteView prefix = ByteView(input).first(9000);
  EXPECT_EQ(verify(input, true, input).verdict, Verdict::kComplete);
  EXPECT_EQ(verify(prefix, true, input).verdict, Verdict::kDifferent);
  EXPECT_EQ(verify(input, true, prefix).verdict, Verdict::kDifferent);
  EXPECT_EQ(verify(input, false, prefix).verdict, Verdict::kDifferent);
}

TEST(PrefixVerifier, FindsOneChangedByte) {
  const Bytes accepted = generate_bytes(1);
  Bytes input = accepted;
  input[40'000] ^= 1;
  EXPECT_EQ(verify(accepted, true, input).verdict, Verdict::kDifferent);
}

TEST(PrefixVerifier, DecidesOnDifferentHeadAtOnce) {
  const Outcome outcome = verify(generate_bytes(1), true, generate_bytes(2));
  EXPECT_EQ(outcome.verdict, Verdict::kDifferent);
  EXPECT_LT(outcome.deciding_chunk.offset, kStreamHeadBytes);
}

}  // namespace
}  // namespace eagerpipe
