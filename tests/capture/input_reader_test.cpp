#include "capture/input_reader.h"

#include <sstream>

#include <gtest/gtest.h>
#include <zlib.h>
#include <zstd.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

std::string make_content() {
  std::string content;
  for (int number = 0; number < 3000; ++number) {
    content += std::to_string(number * number);
  }
  return content;
}

/// The header has every optional field.
std::string compress_gzip(std::string content) {
  z_stream stream{};
  deflateInit2(&stream, 6, Z_DEFLATED, 16 + MAX_WBITS, 8, Z_DEFAULT_STRATEGY);
  std::string text = "name";
  auto* const field = reinterpret_cast<Bytef*>(text.data());
  gz_header header{.extra = field, .extra_len = 4, .name = field, .comment = field, .hcrc = 1};
  deflateSetHeader(&stream, &header);
  std::string output(deflateBound(&stream, content.size()), 0);
  stream.next_in = reinterpret_cast<Bytef*>(content.data());
  stream.avail_in = content.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

/// As `zstd --long=31` does for a pipe.
std::string compress_zstd(const std::string& content) {
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_contentSizeFlag, 0);
  std::string output(ZSTD_compressBound(content.size()), 0);
  output.resize(ZSTD_compress2(context.get(), output.data(), output.size(), content.data(), content.size()));
  output[5] = static_cast<char>((31 - 10) << 3);  // The window descriptor.
  return output;
}

/// The file grows by `step_bytes` whenever the reader has reached its end.
std::string read_growing_file(std::string_view file, size_t step_bytes) {
  size_t size = 0;
  size_t offset = 0;
  InputReader reader("input", [&](MutableByteView destination) {
    const size_t copied_bytes =
        file.substr(0, size).copy(reinterpret_cast<char*>(destination.data()), destination.size(), offset);
    offset += copied_bytes;
    return copied_bytes;
  });
  std::string content;
  for (Bytes buffer(1000); size < file.size();) {
    size = std::min(file.size(), size + step_bytes);
    while (const size_t read_bytes = reader.read(buffer)) {
      content += to_text(ByteView(buffer).first(read_bytes));
    }
  }
  EXPECT_FALSE(reader.is_inside_frame());
  return content;
}

TEST(InputReader, ReadsValidCompressedFilesHoweverTheyArrive) {
  const std::string content = make_content();
  const std::string gzip = compress_gzip(content);
  const std::string zstd = compress_zstd(content);
  const std::string skippable_frame("\x5d\x2a\x4d\x18\1\0\0\0x", 9);
  const std::array files{content + content, gzip + compress_gzip("") + gzip + std::string(700, 0),
                         skippable_frame + zstd + skippable_frame + zstd};
  const std::string expected = content + content;
  for (const std::string& file : files) {
    for (const size_t step_bytes : {1, 7, 4000, 1'000'000}) {
      EXPECT_EQ(read_growing_file(file, step_bytes), expected) << "step_bytes " << step_bytes;
    }
  }
}

TEST(InputReader, RefusesCorruptGzip) {
  const std::string gzip = compress_gzip(make_content());
  // In the header, in the trailer's checksum and size, and after the member.
  for (const size_t offset : {size_t{13}, gzip.size() - 6, gzip.size() - 1, gzip.size()}) {
    std::string file = gzip + std::string(20, 0);
    file[offset] ^= 1;
    EXPECT_THROW(read_growing_file(file, file.size()), Error) << "offset " << offset;
  }
}

TEST(InputReader, ReturnsAllOutputBeforeAWrongZstdChecksum) {
  const std::string content = make_content();
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string file(ZSTD_compressBound(content.size()), 0);
  file.resize(ZSTD_compress2(context.get(), file.data(), file.size(), content.data(), content.size()));
  file.back() ^= 1;
  for (const size_t buffer_bytes : {1000, 1'000'000}) {
    std::istringstream input(file);
    InputReader reader("input", [&](MutableByteView destination) {
      return input.read(reinterpret_cast<char*>(destination.data()), std::ssize(destination)).gcount();
    });
    Bytes buffer(buffer_bytes);
    size_t total_bytes = 0;
    const auto read_all = [&] {
      while (const size_t size = reader.read(buffer)) {
        total_bytes += size;
      }
    };
    EXPECT_THROW(read_all(), Error);
    EXPECT_EQ(total_bytes, content.size());
  }
}

TEST(InputReader, DoesNotWaitInsideACompressedBlock) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const FileDescriptor write_end(ends[1]);
  InputReader reader("pipe", FileDescriptor(ends[0]));
  ASSERT_EQ(::write(ends[1], compress_zstd(make_content()).data(), 20), 20);
  Bytes buffer(1000);
  while (reader.get_raw_bytes() < 20) {
    EXPECT_FALSE(reader.read_once(buffer));
  }
  EXPECT_FALSE(reader.has_buffered_input());
}

}  // namespace
}  // namespace eagerpipe
