#include "capture/chunk_cutter.h"

#include <gmock/gmock.h>

#include "tests/reassembly/capture_builder.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;

/// Returns the chunks' sizes, which must be the same however the input arrives.
std::vector<size_t> cut_capture(std::string_view capture, uint32_t chunk_bytes) {
  std::vector<std::vector<size_t>> runs;
  for (const size_t read_bytes : {1, 7, 100, 1'000'000}) {
    ChunkCutter cutter(chunk_bytes);
    std::string joined;
    std::vector<size_t>& sizes = runs.emplace_back();
    for (size_t offset = 0; offset < capture.size() + read_bytes; offset += read_bytes) {
      offset < capture.size() ? cutter.append(to_bytes(capture.substr(offset, read_bytes))) : cutter.finish();
      while (const auto chunk = cutter.take_chunk()) {
        EXPECT_EQ(chunk->offset, joined.size());
        joined += to_text(cutter.extract_bytes(*chunk));
        EXPECT_EQ(chunk->is_last, joined.size() == capture.size());
        sizes.push_back(chunk->bytes.size());
      }
    }
    EXPECT_EQ(joined, capture);
    EXPECT_EQ(sizes, runs[0]);
  }
  return runs[0];
}

std::string make_pcap(std::initializer_list<size_t> record_sizes) {
  PcapBuilder pcap;
  for (const size_t size : record_sizes) {
    pcap.add(std::string(size - 16, 'x'));
  }
  return pcap.bytes;
}

TEST(ChunkCutter, FillsChunksWithWholeRecords) {
  EXPECT_THAT(cut_capture(make_pcap({76, 50, 50, 60, 60}), 100), ElementsAre(100, 100, 60, 60));
  EXPECT_THAT(cut_capture(make_pcap({76}), 100), ElementsAre(100));
}

TEST(ChunkCutter, GivesLargeRecordItsOwnChunk) {
  EXPECT_THAT(cut_capture(make_pcap({500, 20, 500}), 100), ElementsAre(24, 500, 20, 500));
  EXPECT_THAT(cut_capture(make_pcap({16, 17}), 1), ElementsAre(24, 16, 17));
}

TEST(ChunkCutter, FollowsByteOrderOfEachPcapngSection) {
  const std::string file = PcapngBuilder().add_section().add_interface(1).add_section(true).add_interface(1).bytes;
  EXPECT_THAT(cut_capture(file, 50), ElementsAre(28, 44, 28, 44));
}

TEST(ChunkCutter, PassesDamagedInputOn) {
  EXPECT_THAT(cut_capture("", 100), ElementsAre(0));
  EXPECT_THAT(cut_capture(std::string(250, 'x'), 100), ElementsAre(100, 100, 50));
  EXPECT_THAT(cut_capture(make_pcap({50}) + std::string(126, '\xee'), 100), ElementsAre(100, 100));
  EXPECT_THAT(cut_capture(make_pcap({50, 500}).substr(0, 200), 100), ElementsAre(74, 100, 26));
}

TEST(ChunkCutter, TakesOnlyWholeRecordsAsPart) {
  const std::string capture = make_pcap({50, 50});
  ChunkCutter cutter(1000);
  cutter.append(to_bytes(capture).first(100));
  EXPECT_FALSE(cutter.take_chunk());
  EXPECT_EQ(cutter.take_part().value().bytes.size(), 74);
  EXPECT_FALSE(cutter.take_part());
  cutter.append(to_bytes(capture).subspan(100));
  EXPECT_EQ(to_text(cutter.take_part().value().bytes), capture.substr(74));
  cutter.finish();
  EXPECT_TRUE(cutter.take_chunk().value().is_last);
  EXPECT_FALSE(cutter.take_chunk());
}

TEST(ChunkCutter, PartsEndWhereChunksDo) {
  const std::string capture = make_pcap({50, 50, 50, 50});
  ChunkCutter cutter(130);
  std::vector<size_t> part_sizes;
  for (const ByteView bytes : {to_bytes(capture).first(74), to_bytes(capture).subspan(74)}) {
    cutter.append(bytes);
    while (const auto part = cutter.take_part()) {
      part_sizes.push_back(part->bytes.size());
    }
  }
  EXPECT_THAT(part_sizes, ElementsAre(74, 50, 100));
}

}  // namespace
}  // namespace eagerpipe::testing
