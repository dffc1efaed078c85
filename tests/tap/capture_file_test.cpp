#include "tap/capture_file.h"

#include <fstream>
#include <random>

#include <fcntl.h>
#include <gtest/gtest.h>
#include <zlib.h>
#include <zstd.h>

#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

enum class Format : uint8_t { kPcap, kPcapng, kGzip, kZstd };

/// Coprime to the records' sizes, so the writes end at most positions within a record.
constexpr size_t kSizeStep = 17;

template <class... Values>
std::string encode_text(const Values&... values) {
  return std::string(to_text(encode(values...)));
}

/// Each packet but the last ends in zeros, as a padded frame does.
std::string build_capture(bool is_pcapng) {
  std::string capture = is_pcapng
                            ? encode_text(0x0a0d0d0aU, 28U, 0x1a2b3c4dU, 1U, int64_t{-1}, 28U, 1U, 20U, 1U, 0U, 20U)
                            : encode_text(0xa1b2c3d4U, 0x40002U, 0U, 0U, 65'535U, 1U);
  std::minstd_rand random;
  for (uint32_t index = 0; index < 20; ++index) {
    std::string packet(index < 19 ? 300 : 1, 0);
    packet.resize((packet.size() + 3) / 4 * 4);
    std::generate_n(packet.begin(), index < 19 ? 200 : 4, [&] { return static_cast<char>('a' + random() % 4); });
    const auto size = static_cast<uint32_t>(packet.size());
    capture += is_pcapng ? encode_text(6U, size + 32, 0U, 1U, index, size, size) + packet + encode_text(size + 32)
                         : encode_text(1'700'000'000U, index, size, size) + packet;
  }
  return capture;
}

std::string compress(Format format, std::string capture) {
  std::string output(2 * capture.size(), 0);
  if (format == Format::kZstd) {
    output.resize(ZSTD_compress(output.data(), output.size(), capture.data(), capture.size(), 1));
    return output;
  }
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(capture.data()),
                  .avail_in = static_cast<uInt>(capture.size()),
                  .next_out = reinterpret_cast<Bytef*>(output.data()),
                  .avail_out = static_cast<uInt>(output.size())};
  deflateInit2(&stream, 6, Z_DEFLATED, 16 + MAX_WBITS, 8, Z_DEFAULT_STRATEGY);
  deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  return output.substr(0, stream.total_out);
}

class CaptureFileTest : public testing::TestWithParam<Format> {
 protected:
  std::unique_ptr<CaptureFile> open_file() const {
    return std::make_unique<CaptureFile>(path, FileDescriptor(::open(path.c_str(), O_RDONLY)), 4096, 1000);
  }

  static std::string read_records(CaptureFile& file, size_t file_bytes) {
    std::string records;
    for (ByteView block; !(block = file.peek_block(file_bytes)).empty(); file.pass_bytes(block.size())) {
      records += to_text(block);
    }
    return records;
  }

  /// Every size near the end, where a frame has its trailer.
  size_t get_next_size(size_t size) const { return size - (size + 40 > content.size() ? 1 : kSizeStep); }

  /// Reads a file of `first_bytes` that has `written_bytes`, and then the whole one, as a followed directory does.
  void check_two_writes(size_t written_bytes, size_t first_bytes) const {
    SCOPED_TRACE(testing::Message() << written_bytes << " of " << first_bytes);
    std::ofstream(path) << content.substr(0, written_bytes) << std::string(first_bytes - written_bytes, 0);
    auto file = open_file();
    std::string records = read_records(*file, first_bytes);
    ASSERT_TRUE(capture.starts_with(records));
    ASSERT_TRUE(file->is_truncated() || file->describe_damage().empty()) << file->describe_damage();
    std::fstream(path, std::ios::in | std::ios::out) << content;
    if (file->is_preallocated() || file->check_overwritten()) {
      file = open_file();
      records.clear();
    }
    records += read_records(*file, std::max(first_bytes, content.size()));
    ASSERT_TRUE(records == capture);
    ASSERT_FALSE(file->has_unreadable_packet());
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path() / "capture";
  std::string capture = build_capture(GetParam() == Format::kPcapng);
  std::string content = GetParam() < Format::kGzip ? capture : compress(GetParam(), capture);
  /// A writer writes the file header at once.
  size_t min_written_bytes = 48;
};

INSTANTIATE_TEST_SUITE_P(Formats, CaptureFileTest,
                         testing::Values(Format::kPcap, Format::kPcapng, Format::kGzip, Format::kZstd));

TEST_P(CaptureFileTest, GrowingFileIsReadWhole) {
  for (size_t size = content.size(); size >= min_written_bytes && !HasFailure(); size = get_next_size(size)) {
    check_two_writes(size, size);
  }
}

TEST_P(CaptureFileTest, PreallocatedFileIsReadWhole) {
  for (size_t size = content.size(); size >= min_written_bytes && !HasFailure(); size = get_next_size(size)) {
    check_two_writes(size, content.size() + 10'000);
  }
}

TEST_P(CaptureFileTest, FileWithItsFinalSizeIsReadWhole) {
  // Zeros within the last packet, or the last bytes of a frame, cannot be told from a whole file's.
  for (size_t size = content.size() - 21; size >= min_written_bytes && !HasFailure(); size = get_next_size(size)) {
    check_two_writes(size, content.size());
  }
}

class PcapFileTest : public CaptureFileTest {};

INSTANTIATE_TEST_SUITE_P(Formats, PcapFileTest, testing::Values(Format::kPcap));

// An incomplete packet's zeros may be a step of a preallocation, of which an overwrite check sees only the last.
TEST_P(PcapFileTest, OnlyAWholePayloadOfZerosIsNoPreallocation) {
  for (const size_t payload_bytes : {5000, 9000}) {
    const std::string written =
        content + encode_text(1'700'000'000U, 20U, 9000U, 9000U) + std::string(payload_bytes, 0);
    std::ofstream(path) << written;
    const auto file = open_file();
    EXPECT_EQ(read_records(*file, written.size()), payload_bytes == 9000 ? written : content);
    EXPECT_EQ(file->is_preallocated(), payload_bytes < 9000);
  }
}

class GzipFileTest : public CaptureFileTest {};

INSTANTIATE_TEST_SUITE_P(Formats, GzipFileTest, testing::Values(Format::kGzip));

TEST_P(GzipFileTest, PreallocatedFileMayEndInAnEmptyMember) {
  content += std::string("\x1f\x8b\x08\0\0\0\0\0\0\x03\x03", 11) + std::string(9, 0);
  check_two_writes(content.size(), content.size() + 10'000);
}

}  // namespace
}  // namespace eagerpipe
