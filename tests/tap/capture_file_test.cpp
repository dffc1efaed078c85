#include "tap/capture_file.h"

#include <fstream>
#include <random>

#include <fcntl.h>
#include <gtest/gtest.h>
#include <zlib.h>
#include <zstd.h>

#include "base/files.h"
#include "tap/overwrite_check.h"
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
    if (file->check_stale(std::max(first_bytes, content.size())) || file->check_overwritten()) {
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

TEST_P(PcapFileTest, IncompletePayloadOfZerosIsKeptOnlyIfItIsFinal) {
  const std::string header = content + encode_text(1'700'000'000U, 20U, 9000U, 9000U);
  const std::string written = header + std::string(8000, 0);
  const std::vector<std::pair<std::string, bool>> staleness_by_payload{{std::string(8000, 0), false},
                                                                       {std::string(8999, 0) + 'x', false},
                                                                       {std::string(8500, 0), true},
                                                                       {'x' + std::string(7999, 0), true},
                                                                       {'x' + std::string(8998, 0) + 'x', true}};
  for (const auto& [payload, is_stale] : staleness_by_payload) {
    std::ofstream(path) << written;
    const auto file = open_file();
    read_records(*file, written.size());
    std::ofstream(path) << header << payload;
    EXPECT_EQ(file->check_stale(header.size() + payload.size()), is_stale) << payload.size();
  }
}

class OverwrittenFileTest : public CaptureFileTest {
 protected:
  /// The packets are 1 us apart, and have random data of 40 to `max_bytes`.
  std::string build_cycle(uint32_t first_time_us, uint32_t max_bytes) {
    const bool is_pcapng = GetParam() == Format::kPcapng;
    std::string cycle = capture.substr(0, is_pcapng ? 48 : 24);
    for (uint32_t time_us = first_time_us; time_us < first_time_us + 8; ++time_us) {
      const uint32_t size = 40 + random() % (max_bytes - 39) / 4 * 4;
      std::string packet(size, 0);
      std::ranges::generate(packet, [&] { return static_cast<char>(1 + random() % 255); });
      cycle += is_pcapng ? encode_text(6U, size + 32, 0U, 1U, time_us, size, size) + packet + encode_text(size + 32)
                         : encode_text(1'700'000'000U, time_us, size, size) + packet;
    }
    return cycle;
  }

  FileTail write_old_cycle(const std::string& cycle) const {
    std::ofstream(path) << cycle;
    const auto file = open_file();
    read_records(*file, cycle.size());
    return file->compute_tail(true).value();
  }

  bool is_in_progress(const FileTail& tail) const {
    return check_overwrite(*open_file(), tail).state == OverwriteCheck::State::kInProgress;
  }

  std::minstd_rand random;
};

INSTANTIATE_TEST_SUITE_P(Formats, OverwrittenFileTest, testing::Values(Format::kPcap, Format::kPcapng));

TEST_P(OverwrittenFileTest, NoOldByteIsReadAtAnyPauseOrClockStep) {
  for (const uint32_t max_bytes : {40, 80}) {
    for (const uint32_t first_time_us : {10, 96, 100, 103, 107, 200}) {
      const std::string old_cycle = build_cycle(100, max_bytes);
      const FileTail tail = write_old_cycle(old_cycle);
      const std::string cycle = build_cycle(first_time_us, max_bytes);
      std::fstream writer(path, std::ios::in | std::ios::out);
      for (size_t size = 1; size <= cycle.size(); ++size) {
        SCOPED_TRACE(testing::Message() << max_bytes << ", " << first_time_us << " us, " << size << " bytes");
        writer << cycle[size - 1] << std::flush;
        const std::string content = read_file(path);
        // The reader takes final zeros for a preallocation.
        const std::string written = content.substr(0, content.find_last_not_of('\0') + 1);
        ASSERT_TRUE(content == old_cycle || cycle.starts_with(written) || is_in_progress(tail));
      }
      std::filesystem::resize_file(path, cycle.size());
      writer.close();
      EXPECT_FALSE(is_in_progress(tail));
    }
  }
}

TEST_P(OverwrittenFileTest, TailIsNeverOfALaterContent) {
  for (const std::string& later_content : {std::string(), build_cycle(200, 40)}) {
    const std::string cycle = build_cycle(100, 40);
    std::ofstream(path) << cycle;
    const auto file = open_file();
    read_records(*file, cycle.size());
    std::ofstream(path) << later_content;
    EXPECT_FALSE(file->compute_tail(true));
  }
}

TEST_P(OverwrittenFileTest, CheckDoesNotReadAllOldPackets) {
  const auto count_read_bytes = [] {
    std::string name;
    size_t byte_count = 0;
    std::ifstream("/proc/thread-self/io") >> name >> byte_count;
    return byte_count;
  };
  const std::string cycle = build_cycle(100, 40);
  std::string old_capture = cycle;
  while (old_capture.size() < 10'000'000) {
    old_capture += cycle.substr(GetParam() == Format::kPcapng ? 48 : 24);
  }
  const FileTail tail = write_old_cycle(old_capture);
  const size_t start_bytes = count_read_bytes();
  std::fstream(path, std::ios::in | std::ios::out) << build_cycle(200, 40);
  EXPECT_TRUE(is_in_progress(tail));
  EXPECT_GT(count_read_bytes(), start_bytes);
  EXPECT_LT(count_read_bytes() - start_bytes, old_capture.size() / 10);
}

class GzipFileTest : public CaptureFileTest {};

INSTANTIATE_TEST_SUITE_P(Formats, GzipFileTest, testing::Values(Format::kGzip));

TEST_P(GzipFileTest, PreallocatedFileMayEndInAnEmptyMember) {
  content += std::string("\x1f\x8b\x08\0\0\0\0\0\0\x03\x03", 11) + std::string(9, 0);
  check_two_writes(content.size(), content.size() + 10'000);
}

}  // namespace
}  // namespace eagerpipe
