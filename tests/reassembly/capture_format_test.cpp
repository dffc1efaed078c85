#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr int64_t kStartNs = kStartSeconds * 1'000'000'000;

std::string make_raw_packet(uint16_t source_port) {
  return make_ipv4(kUdp, make_udp(source_port, 9000, "data"));
}

TEST(CaptureFormat, ReadsPcapInBothByteOrdersAndEveryResolution) {
  for (const bool is_big_endian : {false, true}) {
    for (const auto& [magic, tick_ns] : {std::pair{0xa1b2c3d4U, 1000}, {0xa1b23c4dU, 1}, {0xa1b2cd34U, 1000}}) {
      PcapBuilder pcap({.is_big_endian = is_big_endian, .magic = magic});
      pcap.fraction = 123'456;
      const auto report = reassemble(pcap.add(make_udp_frame("data")).bytes);
      ASSERT_EQ(report.flows.size(), 1);
      EXPECT_EQ(report.flows[0].counters.start_ns, kStartNs + 123'456 * tick_ns);
      EXPECT_EQ(report.flows[0].counters.first_offset, 24);
      EXPECT_EQ(report.flows[0].payloads[kToServer], "data");
      EXPECT_THAT(report.errors, IsEmpty());
    }
  }
}

TEST(CaptureFormat, ContinuesFlowsAcrossConcatenatedFilesOfAnyFormat) {
  const auto report = reassemble(
      PcapBuilder().add(make_udp_frame("a")).bytes + PcapBuilder().add(make_udp_frame("b")).bytes +
      PcapngBuilder().add_section().add_interface(1, 0).add_packet(0, kStartSeconds, make_udp_frame("c")).bytes +
      PcapBuilder({.link_type = 101, .is_big_endian = true}).add(make_raw_packet(40000)).bytes);
  ASSERT_EQ(report.flows.size(), 1);
  EXPECT_EQ(report.flows[0].payloads[kToServer], "abcdata");
}

TEST(CaptureFormat, ReadsPacketWhoseTimestampEqualsMagicNumberAndVersion) {
  PcapBuilder pcap;
  pcap.seconds = 0xa1b2c3d4;
  pcap.fraction = 0x00040002;
  EXPECT_EQ(reassemble(pcap.add(make_udp_frame("data")).bytes).flows.size(), 1);
}

TEST(CaptureFormat, KeepsLinkTypeResolutionAndOffsetPerInterfaceAndSection) {
  PcapngBuilder file;
  file.add_section().add_interface(1, 9).add_interface(101, 0x88, kStartSeconds).add_block(0xbad, "custom");
  file.add_packet(0, kStartNs + 5, make_udp_frame("data", 2000)).add_packet(1, 256 + 64, make_raw_packet(2001));
  file.add_section(true).add_interface(101, 12, kStartSeconds + 10).add_packet(0, 7000, make_raw_packet(2002));
  file.add_packet(1, 0, make_raw_packet(2003));
  const auto report = reassemble(file.bytes);
  ASSERT_EQ(report.flows.size(), 3);
  EXPECT_EQ(report.flows[0].counters.start_ns, kStartNs + 5);
  EXPECT_EQ(report.flows[1].counters.start_ns, kStartNs + 1'250'000'000);
  EXPECT_EQ(report.flows[2].counters.start_ns, kStartNs + 10'000'000'007);
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("decoder.unknown_interface", 1)));
}

TEST(CaptureFormat, AppliesSnapshotLengthToSimplePacketBlock) {
  const std::string packet = make_raw_packet(2000);
  PcapngBuilder file;
  file.add_section().add_interface(101, 6, 0, 30).add_block(3, file.encode(packet.size(), 4) + packet.substr(0, 30));
  const auto report = reassemble(file.bytes);
  ASSERT_EQ(report.flows.size(), 1);
  EXPECT_EQ(report.flows[0].payloads[kToServer], "da");
  EXPECT_EQ(report.flows[0].counters.directions[kToServer].gap_bytes, 2);
}

TEST(CaptureFormat, ReportsInputThatIsNoCaptureOnce) {
  for (const std::string& input : {std::string("short"), std::string(5000, 'x')}) {
    EXPECT_THAT(reassemble(input).errors, ElementsAre(HasSubstr("not a pcap or pcapng capture")));
  }
}

TEST(CaptureFormat, StreamWithoutInputIsNoDamage) {
  EXPECT_THAT(reassemble(std::string()).errors, IsEmpty());
}

TEST(CaptureFormat, ReportsInputThatTheTapFoundDamagedOnce) {
  const std::string capture = PcapBuilder().add(make_udp_frame("data")).bytes;
  for (const size_t size : {size_t{0}, capture.size() - 1, capture.size()}) {
    const std::vector<TestChunk> chunks{{{.is_last = true, .is_input_damaged = true}, capture.substr(0, size)}};
    EXPECT_THAT(reassemble(chunks).errors,
                ElementsAre(HasSubstr(size == 0 ? "not a pcap or pcapng capture" : "truncated capture")));
  }
}

TEST(CaptureFormat, ReportsEverythingBeforeEveryTruncation) {
  PcapBuilder pcap;
  const size_t first_end = pcap.add(make_udp_frame("first")).bytes.size();
  pcap.add(make_udp_frame("second"));
  for (size_t size = first_end + 1; size < pcap.bytes.size(); ++size) {
    const auto report = reassemble(pcap.bytes.substr(0, size));
    EXPECT_THAT(report.errors, ElementsAre(HasSubstr("truncated capture")));
    EXPECT_EQ(report.flows.at(0).payloads[kToServer], "first");
  }
}

TEST(CaptureFormat, ResumesAtNextFileAfterCorruptRecord) {
  const std::string damaged = PcapBuilder().add(make_udp_frame("before")).bytes + std::string(101, '\xee');
  const auto report = reassemble(damaged + PcapBuilder().add(make_udp_frame("after")).bytes);
  EXPECT_THAT(report.errors, ElementsAre(HasSubstr("corrupt pcap record")));
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "beforeafter");
  EXPECT_EQ(report.flows.at(0).counters.last_offset, damaged.size() + 24);
}

TEST(CaptureFormat, ReportsCorruptPcapngBlocks) {
  PcapngBuilder file;
  file.add_section().add_interface(1).add_block(6, make_zeros(12) + file.encode(999, 4) + file.encode(999, 4));
  file.add_packet(0, 0, make_udp_frame("readable")).add_packet(0, 0, make_udp_frame("damaged")).bytes.back() = 1;
  const auto report = reassemble(file.bytes);
  EXPECT_THAT(report.errors, ElementsAre(HasSubstr("contents exceed"), HasSubstr("lengths differ")));
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "readable");
}

TEST(CaptureFormat, ReportsQuarantinedChunkAndContinues) {
  const std::string first = PcapBuilder().add(make_udp_frame("a")).bytes;
  const auto size = static_cast<uint32_t>(first.size());
  const auto report = reassemble(
      {{{.byte_count = size}, first},
       {{.sequence = 1, .offset = size, .byte_count = 1000, .is_quarantined = true}, ""},
       {{.sequence = 2, .offset = size + 1000, .byte_count = size - 24, .is_last = true}, first.substr(24)}});
  EXPECT_THAT(report.errors, ElementsAre(HasSubstr("chunk 1 (1000 bytes")));
  EXPECT_EQ(report.flows.at(0).counters.last_offset, size + 1000);
}

TEST(Pcapng, CountsEachDeclaredDropOnce) {
  for (const bool is_big_endian : {false, true}) {
    PcapngBuilder pcapng;
    pcapng.add_section(is_big_endian).add_interface(1).add_interface(1);
    const auto make_option = [&](uint16_t code, uint64_t count) {
      return pcapng.encode(code, 2) + pcapng.encode(8, 2) + pcapng.encode(count, 8);
    };
    const std::string frame = make_udp_frame("x");
    const std::string packet =
        make_zeros(12) + pcapng.encode(frame.size(), 4) + pcapng.encode(frame.size(), 4) + frame + '\0';
    pcapng.add_block(6, packet + make_option(4, 300)).add_block(6, packet + make_option(4, 200));
    pcapng.add_block(5, make_zeros(12) + make_option(5, 500) + make_option(7, 20));
    pcapng.add_block(5, make_zeros(12) + make_option(5, 500) + make_option(7, 40));
    pcapng.add_block(5, pcapng.encode(1, 4) + make_zeros(8) + make_option(5, 3) + make_option(7, UINT64_MAX));
    EXPECT_EQ(reassemble(pcapng.bytes).dropped_packet_count, 543);
  }
}

TEST(Quarantine, FileHeaderOfAQuarantinedChunkAppliesToLaterChunks) {
  const std::string capture = PcapBuilder().add(make_udp_frame("poison")).add(make_udp_frame("intact")).bytes;
  // The second packet straddles the chunks.
  const auto size = static_cast<uint32_t>(capture.size() - 3);
  const auto report =
      reassemble({{{.byte_count = size, .is_quarantined = true}, capture.substr(0, size)},
                  {{.sequence = 1, .offset = size, .byte_count = 3, .is_last = true}, capture.substr(size)}});
  EXPECT_THAT(report.errors, ElementsAre(HasSubstr("is quarantined")));
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "intact");
}

TEST(Quarantine, FileHeaderThatPassesAStageWhichChangesSizesHasNoEffect) {
  const std::string header = PcapBuilder().bytes;
  const std::string record = PcapBuilder().add(make_udp_frame("intact")).bytes.substr(header.size());
  // That stage converts the link type.
  const std::string quarantined = PcapBuilder({.link_type = 113}).bytes;
  const auto report =
      reassemble({{{.byte_count = 30}, header},
                  {{.sequence = 1, .offset = 30, .byte_count = 24, .is_quarantined = true}, quarantined},
                  {{.sequence = 2, .offset = 54, .byte_count = 24, .is_quarantined = true}, quarantined},
                  {{.sequence = 3, .offset = 78, .byte_count = 70, .is_last = true}, record}});
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "intact");
}

}  // namespace
}  // namespace eagerpipe::testing
