#include "capture/record_filter.h"

#include <gmock/gmock.h>

#include "tests/reassembly/capture_builder.h"

namespace eagerpipe::testing {
namespace {

std::string filter_capture(std::string_view capture, size_t read_bytes, RecordFilter& filter) {
  std::string output;
  for (size_t offset = 0; offset < capture.size(); offset += read_bytes) {
    const std::string_view part = capture.substr(offset, read_bytes);
    std::ranges::copy(part, filter.get_space(part.size()).begin());
    filter.commit(part.size());
    for (ByteView records; !(records = filter.take_records(200, offset + read_bytes >= capture.size())).empty();) {
      output += to_text(records);
    }
  }
  return output;
}

TEST(RecordFilter, ReturnsTheWholeFileAfterACutOne) {
  const std::string frame = make_udp_frame("payload");
  const std::string first = PcapBuilder().add(frame).add(frame).bytes;
  const std::string second = PcapBuilder().advance(1).add(frame).add(frame).add(frame).bytes;
  for (size_t missing_bytes = 1; missing_bytes < 16 + frame.size(); ++missing_bytes) {
    for (const size_t read_bytes : {1, 1000}) {
      RecordFilter filter;
      EXPECT_THAT(filter_capture(first.substr(0, first.size() - missing_bytes) + second, read_bytes, filter),
                  ::testing::EndsWith(second))
          << missing_bytes;
      EXPECT_NE(filter.get_damage(), "");
    }
  }
}

TEST(RecordFilter, ContinuesAfterZerosThatFollowAPacketEndingInZero) {
  const std::string file = PcapBuilder().add(make_udp_frame("a")).add(make_udp_frame(make_zeros(1))).bytes;
  RecordFilter filter;
  EXPECT_EQ(filter_capture(file + make_zeros(1000) + file.substr(24), 100, filter), file + file.substr(24));
  EXPECT_NE(filter.get_damage(), "");
}

std::string make_block(uint32_t type, std::string body) {
  body.resize((body.size() + 3) / 4 * 4);
  const Bytes size = encode(static_cast<uint32_t>(body.size() + 12));
  return std::string(to_text(encode(type))).append(to_text(size)).append(body).append(to_text(size));
}

std::string make_packet_block(const std::string& data) {
  const auto size = static_cast<uint32_t>(data.size());
  return make_block(6, std::string(to_text(encode(0U, 0x60000U, 0x12345678U, size, size))) + data);
}

const std::string kPcapngHeaders = make_block(0x0a0d0d0a, std::string(to_text(encode(0x1a2b3c4dU, 1U, int64_t{-1})))) +
                                   make_block(1, std::string(to_text(encode(1U, 0U))));

TEST(RecordFilter, WrongBlockLengthHidesNoLaterBlock) {
  const std::string block = make_packet_block(make_udp_frame("payload"));
  const std::string later_block = make_packet_block(make_udp_frame("a rather long payload"));
  const std::string rest = later_block + later_block + later_block;
  std::vector<std::string> damaged_blocks;
  for (size_t bit = 32; bit < 64; ++bit) {
    char& byte = damaged_blocks.emplace_back(block)[bit / 8];
    byte = static_cast<char>(byte ^ (1 << bit % 8));
  }
  for (size_t size = 1; size < block.size(); ++size) {
    damaged_blocks.push_back(block.substr(0, size));
  }
  for (size_t index = 0; index < damaged_blocks.size(); ++index) {
    for (const size_t read_bytes : {1, 1000}) {
      RecordFilter filter;
      const std::string start = kPcapngHeaders + block;
      EXPECT_EQ(filter_capture(std::string(start).append(damaged_blocks[index]).append(rest), read_bytes, filter),
                start + rest)
          << index;
      EXPECT_NE(filter.get_damage(), "");
    }
  }
}

TEST(RecordFilter, GrowingBlockMayCarryOtherBlocks) {
  const std::string inner_block = make_packet_block("inner");
  const std::string capture = kPcapngHeaders + make_packet_block(inner_block + inner_block + inner_block);
  RecordFilter filter;
  std::string output;
  for (const char byte : capture) {
    output += filter_capture(std::string(1, byte), 1, filter);
  }
  EXPECT_EQ(output, capture);
  EXPECT_EQ(filter.get_damage(), "");
}

}  // namespace
}  // namespace eagerpipe::testing
