#include "tap/file_source.h"

#include <fstream>
#include <random>

#include <gtest/gtest.h>

#include "base/stream_checksum.h"
#include "capture/chunk_buffers.h"
#include "eagerpipe/serialization.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

/// Some packets are large enough to cross the end of a parallel read.
Bytes build_random_capture(size_t min_bytes) {
  std::mt19937 random(1);
  Bytes capture(kEmptyCapture.begin(), kEmptyCapture.end());
  for (uint32_t index = 0; capture.size() < min_bytes; ++index) {
    const uint32_t size = 60 + random() % (index % 20 == 0 ? 200'000 : 1400);
    append_bytes(capture, encode(1'700'000'000U, index, size, size));
    std::generate_n(std::back_inserter(capture), size, [&random] { return random(); });
  }
  return capture;
}

TEST(FileSource, ParallelReadsIntoRecycledBuffersGiveTheSameChunksAndChecksums) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "capture.pcap";
  const Bytes capture = build_random_capture(12'000'000);
  std::ofstream(path, std::ios::binary) << to_text(capture);
  for (const uint32_t chunk_bytes : {300'000, 1 << 20, 1'600'000, 4'000'000}) {
    FileSource serial(path, chunk_bytes, false, false);
    FileSource parallel(path, chunk_bytes, false, true);
    for (bool is_last = false; !is_last;) {
      const InputChunk expected = serial.read_chunk().value();
      InputChunk chunk = parallel.read_chunk().value();
      ASSERT_TRUE(chunk.bytes == expected.bytes) << chunk_bytes << " at " << chunk.start.offset;
      ASSERT_EQ(chunk.end.checksum, extend_stream_checksum(0, 0, ByteView(capture).first(chunk.end.offset)));
      ASSERT_EQ(chunk.end.packet_count, expected.end.packet_count);
      is_last = chunk.is_last;
      ASSERT_EQ(is_last, chunk.end.offset == capture.size());
      recycle_chunk_buffer(std::move(chunk.bytes));
    }
  }
}

}  // namespace
}  // namespace eagerpipe
