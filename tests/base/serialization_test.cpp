#include "eagerpipe/serialization.h"

#include <gtest/gtest.h>

#include "eagerpipe/stream.h"

namespace eagerpipe {
namespace {

TEST(Serialization, UsesTheDocumentedEncoding) {
  const StreamInfo stream{.tenant = "t", .name = "ab", .generation = 258};
  const Bytes expected{1, 0, 0, 0, 't', 2, 0, 0, 0, 'a', 'b', 2, 1, 0, 0};
  EXPECT_EQ(encode(stream), expected);
  EXPECT_EQ(decode<StreamInfo>(expected), stream);
}

TEST(Serialization, RejectsTruncatedInputAndOversizedCounts) {
  EXPECT_THROW(decode<ChunkInfo>(Bytes(5)), FormatError);
  EXPECT_THROW(decode<std::vector<uint64_t>>(Bytes{255, 255, 255, 255, 1}), FormatError);
}

}  // namespace
}  // namespace eagerpipe
