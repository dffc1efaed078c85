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

}  // namespace
}  // namespace eagerpipe::testing
