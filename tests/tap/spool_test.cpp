#include "tap/spool.h"

#include <thread>

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/files.h"
#include "client/stream_checksum.h"
#include "tap/spool_writer.h"
#include "tests/base/temporary_directory.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLimitBytes = 100'000;

class SpoolTest : public testing::Test {
 protected:
  std::unique_ptr<Spool> open_spool(bool is_resumable = false, uint64_t limit_bytes = kLimitBytes) const {
    return std::make_unique<Spool>(directory, limit_bytes, is_resumable, [] {});
  }

  static InputChunk make_chunk(uint8_t value) { return {.bytes = Bytes(5000, value), .offset = value * 5000U}; }

  static Bytes read_run(Spool& spool) {
    Bytes bytes;
    while (const auto chunk = spool.read_chunk()) {
      EXPECT_EQ(chunk->offset, bytes.size());
      append_bytes(bytes, chunk->bytes);
    }
    return bytes;
  }

  uint64_t get_disk_bytes() const {
    uint64_t total = 0;
    for (const auto& entry : fs::directory_iterator(directory)) {
      total += entry.file_size();
    }
    return total;
  }

  TemporaryDirectory temporary_directory;
  fs::path directory = temporary_directory.get_path();
};

TEST_F(SpoolTest, NamesATruncatedCursorFile) {
  write_private_file(directory / "cursor-v1", "");
  EXPECT_THAT([&] { open_spool(true); }, testing::ThrowsMessage<Error>(testing::HasSubstr("cursor-v1 is corrupt")));
}

TEST_F(SpoolTest, BlocksWriterAtLimitAndKeepsOrder) {
  const auto spool = open_spool();
  std::jthread writer([&] {
    for (uint8_t value = 0; value < 200; ++value) {
      spool->append(make_chunk(value), {});
    }
  });
  for (uint8_t value = 0; value < 200; ++value) {
    while (value < 150 && !spool->is_full()) {
      std::this_thread::yield();
    }
    std::optional<InputChunk> chunk;
    while (!(chunk = spool->read_chunk())) {
      std::this_thread::yield();
    }
    EXPECT_EQ(chunk->bytes, make_chunk(value).bytes);
    EXPECT_LE(get_disk_bytes(), kLimitBytes);
    spool->release(chunk->id);
  }
}

TEST_F(SpoolTest, AdmitsChunkLargerThanLimit) {
  const auto spool = open_spool(false, 1000);
  for (uint8_t value = 0; value < 3; ++value) {
    spool->append(make_chunk(value), {});
    spool->release(spool->read_chunk().value().id);
  }
  EXPECT_LT(get_disk_bytes(), 6000);
}

TEST_F(SpoolTest, RecoversRunsWithoutTornRecord) {
  {
    const auto spool = open_spool();
    spool->append(make_chunk(0), {});
    spool->append(make_chunk(1), {});
    EXPECT_THROW(open_spool(), Error);
  }
  fs::resize_file(directory / "0-0.spool", get_disk_bytes() - 1);
  const auto spool = open_spool();
  spool->append({.bytes = {7}, .is_last = true}, {});
  EXPECT_TRUE(spool->is_recovered());
  EXPECT_EQ(read_run(*spool), make_chunk(0).bytes);
  EXPECT_TRUE(spool->is_exhausted());
  ASSERT_TRUE(spool->remove_run());
  EXPECT_FALSE(spool->is_recovered());
  EXPECT_EQ(read_run(*spool), Bytes{7});
  EXPECT_FALSE(spool->remove_run());
  EXPECT_EQ(get_disk_bytes(), 0);
}

TEST_F(SpoolTest, WriterContinuesInsideFileAfterCrash) {
  Bytes file(60'000);
  TrafficGenerator generator(1, 1e6);
  generator.start_chunk(file.size());
  generator.generate(file);
  for (const size_t read_bytes : {size_t{35'000}, file.size()}) {
    const auto spool = open_spool(true);
    SpoolWriter writer(*spool, read_bytes / 7, 1s);
    writer.start_file(false, {1, "a.pcap", spool->get_start().cursor.offset});
    std::ranges::copy(ByteView(file).first(read_bytes), writer.get_space(read_bytes).begin());
    writer.commit(read_bytes);
    if (read_bytes == file.size()) {
      EXPECT_EQ(spool->get_start().checksum,
                extend_stream_checksum(0, 0, ByteView(file).first(spool->get_start().offset)));
      EXPECT_EQ(writer.end_file(false), "");
      writer.finish();
      EXPECT_EQ(read_run(*spool), file);
      EXPECT_FALSE(spool->remove_run());
    }
  }
  const FileCursor cursor = open_spool(true)->get_start().cursor;
  EXPECT_TRUE(cursor.name == "a.pcap" && cursor.offset == FileCursor::kWholeFile);
}

}  // namespace
}  // namespace eagerpipe
