#include <random>
#include <set>

#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr size_t kPacketCount = 8;
constexpr size_t kFormatCount = 6;
constexpr uint16_t kFirstPort = 40000;
constexpr uint16_t kSecondPort = 41000;

/// Packet `index` is a flow of its own, from the port `first_port + index`.
struct TestFile {
  std::string bytes;
  std::vector<size_t> packet_offsets;
  std::vector<std::string> payloads;
  uint16_t first_port = 0;
};

TestFile make_file(size_t format_index, uint16_t first_port, int64_t start_s, std::mt19937_64& random) {
  constexpr std::array<PcapFormat, 4> kPcapFormats{
      {{}, {.link_type = 101}, {.is_big_endian = true}, {.is_big_endian = true, .magic = 0xa1b2cd34}}};
  const bool is_pcap = format_index < kPcapFormats.size();
  PcapBuilder pcap(kPcapFormats[is_pcap ? format_index : 0]);
  PcapngBuilder pcapng;
  pcapng.add_section(format_index % 2 == 1).add_interface(1);
  TestFile file{.first_port = first_port};
  // With equal sizes, a wrong position is more often a record boundary.
  const bool has_equal_sizes = random() % 2 == 0;
  for (size_t index = 0; index < kPacketCount; ++index) {
    std::string& payload = file.payloads.emplace_back(has_equal_sizes ? 100 : 25 + random() % 200, '\0');
    std::ranges::generate(payload, [&] { return static_cast<char>(random() % 2 == 0 ? 0 : random()); });
    const std::string frame = make_udp_frame(payload, first_port + index);
    file.packet_offsets.push_back((is_pcap ? pcap.bytes : pcapng.bytes).size());
    pcap.seconds = start_s;
    pcap.fraction = 1000 * index;
    pcap.add(format_index == 1 ? frame.substr(14) : frame);
    pcapng.add_packet(0, start_s * 1'000'000 + 1000 * index, frame);
  }
  file.bytes = is_pcap ? pcap.bytes : pcapng.bytes;
  file.packet_offsets.push_back(file.bytes.size());
  return file;
}

/// Lists the packets of `file` that are not reported, except those that overlap the damage from `start` to `end`.
std::vector<size_t> list_lost_packets(const ReassemblyReport& report, const TestFile& file, size_t start = 0,
                                      size_t end = 0) {
  std::set<std::pair<size_t, std::string>> reported;
  for (const ReportedFlow& flow : report.flows) {
    reported.emplace(flow.identity.client_port, flow.payloads[kToServer]);
  }
  std::vector<size_t> indexes;
  for (size_t index = 0; index < kPacketCount; ++index) {
    if ((file.packet_offsets[index + 1] <= start || file.packet_offsets[index] >= end) &&
        !reported.contains({file.first_port + index, file.payloads[index]})) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

TEST(CaptureDamage, CutAtAnyOffsetCostsNoPacketOfTheNextFile) {
  for (uint64_t seed = 0; seed < 2 * kFormatCount * kFormatCount; ++seed) {
    std::mt19937_64 random(seed);
    const TestFile first = make_file(seed % kFormatCount, kFirstPort, kStartSeconds, random);
    const int64_t start_s = kStartSeconds + std::array{0, 5, 100'000}[random() % 3];
    const TestFile second = make_file(seed / kFormatCount % kFormatCount, kSecondPort, start_s, random);
    for (size_t size = 1; size < first.packet_offsets[3]; ++size) {
      SCOPED_TRACE("seed " + std::to_string(seed) + ", size " + std::to_string(size));
      const auto report = reassemble(first.bytes.substr(0, size) + second.bytes);
      ASSERT_THAT(list_lost_packets(report, second), IsEmpty());
      ASSERT_THAT(list_lost_packets(report, first, size, SIZE_MAX), IsEmpty());
      if (size >= first.packet_offsets[0]) {
        ASSERT_EQ(report.errors.size(), 1 - std::ranges::count(first.packet_offsets, size));
      }
    }
  }
}

TEST(CaptureDamage, AlignedCutWithinARecordHeaderCostsNoPacketOfTheNextFile) {
  constexpr size_t kHeaderBytes = 16;
  for (const bool is_big_endian : {false, true}) {
    PcapBuilder next({.is_big_endian = is_big_endian});
    const size_t second_offset = next.advance(5).add(make_udp_frame("a")).bytes.size();
    next.add(make_udp_frame("b"));
    for (size_t size = 12; size < kHeaderBytes; ++size) {
      // The cut record's length ends it exactly at the next file's second record.
      const std::string frame = make_zeros(size + second_offset - kHeaderBytes);
      const std::string first = PcapBuilder({.is_big_endian = is_big_endian}).add(make_udp_frame("x")).add(frame).bytes;
      const auto report = reassemble(first.substr(0, first.size() - frame.size() - kHeaderBytes + size) + next.bytes);
      EXPECT_EQ(report.errors.size(), 1) << size;
      EXPECT_EQ(report.flows.at(0).payloads[kToServer], "xab") << size;
    }
  }
}

TEST(CaptureDamage, MagicNumberThatCompletesACutBlockCostsNoPacketOfTheNextFile) {
  PcapngBuilder first;
  first.add_section(true).add_interface(1).add_packet(0, kStartSeconds * 1'000'000,
                                                      make_udp_frame(std::string(138, 'x')));
  const std::string next = PcapBuilder().add(make_udp_frame("a", kSecondPort)).bytes;
  ASSERT_EQ(first.bytes.back(), next.front());
  const auto report = reassemble(first.bytes + next.substr(1));
  EXPECT_EQ(report.errors.size(), 1);
  EXPECT_EQ(report.flows.at(1).payloads[kToServer], "a");
}

TEST(CaptureDamage, DamageAtAnyOffsetCostsNoPacketOfTheNextFile) {
  for (uint64_t seed = 0; seed < kFormatCount * kFormatCount; ++seed) {
    std::mt19937_64 random(seed);
    const TestFile first = make_file(seed % kFormatCount, kFirstPort, kStartSeconds, random);
    const TestFile second = make_file(seed / kFormatCount % kFormatCount, kSecondPort, kStartSeconds + 5, random);
    for (size_t offset = 0; offset < first.bytes.size(); ++offset) {
      std::string damage(1 + random() % 40, '\0');
      if (random() % 2 == 0) {
        std::ranges::generate(damage, [&] { return static_cast<char>(random()); });
      }
      const size_t replaced_bytes = random() % 2 == 0 ? damage.size() : random() % 100;
      const auto report = reassemble(std::string(first.bytes).replace(offset, replaced_bytes, damage) + second.bytes);
      ASSERT_THAT(list_lost_packets(report, second), IsEmpty())
          << "seed " << seed << ", offset " << offset << ": " << ::testing::PrintToString(report.errors);
    }
  }
}

TEST(CaptureDamage, ReadingResumesWithinTheFile) {
  for (uint64_t seed = 0; seed < kFormatCount; ++seed) {
    std::mt19937_64 random(seed);
    const TestFile file = make_file(seed % kFormatCount, kFirstPort, kStartSeconds, random);
    for (size_t end = file.packet_offsets[2] + 16; end < file.packet_offsets[4]; ++end) {
      for (const char fill : {'\0', '\xee'}) {
        const size_t start = file.packet_offsets[2];
        const auto report = reassemble(std::string(file.bytes).replace(start, end - start, end - start, fill));
        ASSERT_THAT(list_lost_packets(report, file, start, end), IsEmpty()) << "seed " << seed << ", end " << end;
        ASSERT_EQ(report.errors.size(), 1) << "seed " << seed << ", end " << end;
      }
    }
  }
}

TEST(CaptureDamage, OverwriteThatEndsWithinARecordHeaderCostsNoLaterPacket) {
  for (uint64_t seed = 0; seed < 20 * kFormatCount; ++seed) {
    std::mt19937_64 random(seed);
    const TestFile file = make_file(seed % kFormatCount, kFirstPort, kStartSeconds, random);
    const int64_t start_s = kStartSeconds + std::array{0, 1000, 100'000}[random() % 3];
    const TestFile next = make_file(seed % kFormatCount, kSecondPort, start_s, random);
    // Without its first 4 bytes, a pcap header has a valid length, which ends 4 bytes into the next header.
    const size_t end = file.packet_offsets[2] + 4;
    const auto report = reassemble(next.bytes.substr(0, next.packet_offsets[1]) + file.bytes.substr(end));
    EXPECT_THAT(list_lost_packets(report, file, 0, end), IsEmpty()) << "seed " << seed;
    EXPECT_EQ(report.errors.size(), 1) << "seed " << seed;
  }
}

TEST(CaptureDamage, ZeroFilledTailIsOneErrorAndNoPacket) {
  const auto report = reassemble(PcapBuilder().add(make_udp_frame("x")).bytes + make_zeros(8192));
  EXPECT_THAT(report.errors, ElementsAre(HasSubstr("corrupt pcap record")));
  EXPECT_EQ(report.packet_count, 1);
  EXPECT_EQ(report.flows.at(0).time_ns, kStartSeconds * 1'000'000'000);
}

TEST(CaptureDamage, FileHeaderWithTimeZoneIsNoDamage) {
  for (const int32_t time_zone_s : {3600, -18000, 1}) {
    for (const uint32_t digit_count : {0, 6}) {
      const std::string file =
          PcapBuilder()
              .add(make_udp_frame("x"))
              .bytes.replace(8, 8, encode_integer(time_zone_s, 4, false) + encode_integer(digit_count, 4, false));
      const auto report = reassemble(file + file);
      EXPECT_THAT(report.errors, IsEmpty());
      EXPECT_EQ(report.flows.at(0).payloads[kToServer], "xx");
    }
  }
}

TEST(CaptureDamage, TransferOfACaptureIsNoDamage) {
  for (uint64_t seed = 0; seed < kFormatCount; ++seed) {
    std::mt19937_64 random(seed);
    for (const std::string head : {"", "HTTP/1.0 200 OK\r\n\r\n"}) {
      const std::string body = head + make_file(seed % kFormatCount, kSecondPort, kStartSeconds, random).bytes;
      for (size_t segment_bytes = 10; segment_bytes < 500; ++segment_bytes) {
        PcapBuilder pcap;
        PcapngBuilder pcapng;
        pcapng.add_section().add_interface(1);
        for (size_t offset = 0; offset < body.size(); offset += segment_bytes, pcap.fraction += 1000) {
          const std::string frame = make_tcp_frame(kToServer, kPsh, offset, body.substr(offset, segment_bytes));
          pcap.add(frame);
          pcapng.add_packet(0, 0, frame).add_block(0xbad, "custom");
        }
        for (const std::string& capture : {pcap.bytes, pcapng.bytes}) {
          const auto report = reassemble(capture);
          ASSERT_THAT(report.errors, IsEmpty()) << "seed " << seed << ", segment_bytes " << segment_bytes;
          ASSERT_EQ(report.flows.at(0).payload_sha256[kToServer], compute_sha256(body));
        }
      }
    }
  }
}

TEST(CaptureDamage, PacketThatEndsInAFileHeaderChangesNoLinkTypeOrFormat) {
  for (const PcapFormat format : {PcapFormat{.link_type = 101}, {.is_big_endian = true}, {.magic = 0xa1b23c4d}}) {
    PcapBuilder pcap;
    pcap.add(make_udp_frame("x" + PcapBuilder(format).bytes)).advance(1).add(make_udp_frame("next", 40001));
    const auto report = reassemble(pcap.bytes);
    EXPECT_THAT(report.errors, IsEmpty());
    EXPECT_EQ(report.flows.at(1).payloads[kToServer], "next");
  }
}

TEST(CaptureDamage, PacketsAfterACutHeaderDoNotWaitForMoreInput) {
  const std::string file = PcapBuilder().add(make_udp_frame("a")).add(make_udp_frame("b")).bytes;
  const std::string next = PcapBuilder().advance(1000).add(make_udp_frame("c")).add(make_udp_frame("d")).bytes;
  for (size_t size = 1; size < 16; ++size) {
    std::string capture = file;
    capture.append(file, 24, size).append(next);
    EXPECT_EQ(reassemble({{{}, capture}, {{.sequence = 1, .is_last = true}, ""}}).flows.at(0).end_sequence, 0) << size;
  }
}

TEST(CaptureDamage, AlignedCutAtThePayloadStartCostsNoPacketOfTheNextFile) {
  PcapBuilder next;
  const std::string next_start = next.advance(5).add(make_udp_frame("a", 41000)).bytes;
  next.add(make_udp_frame("b", 41000));
  PcapBuilder intact;
  const std::string first = intact.add(make_udp_frame(next_start)).bytes;
  const std::string capture = first.substr(0, first.size() - next_start.size()) + next.bytes;
  // The same bytes are an intact capture only if a packet carries a file from its own future.
  ASSERT_EQ(capture, intact.advance(5).add(make_udp_frame("b", 41000)).bytes);
  const std::string payload = reassemble(capture).flows.at(1).payloads[kToServer];
  EXPECT_EQ(payload, "ab");
}

TEST(CaptureDamage, PacketThatMayBeAnAlignedCutIsCounted) {
  PcapBuilder inner;
  PcapBuilder pcap;
  pcap.add(make_udp_frame(inner.add(make_udp_frame("a", 41000)).bytes)).add(make_udp_frame("b", 41000));
  auto report = reassemble(pcap.bytes);
  EXPECT_TRUE(report.errors.empty());
  EXPECT_EQ(report.anomaly_counts["capture.possible_cut"], 1);

  // The packet after a transfer of an old capture cannot continue that capture.
  PcapBuilder transfer;
  transfer.advance(3600).add(make_udp_frame(inner.bytes)).add(make_udp_frame("b", 41000));
  EXPECT_TRUE(reassemble(transfer.bytes).anomaly_counts.empty());
}

TEST(CaptureDamage, TruncatedPacketThatCarriesACaptureBetweenPausesIsNoDamage) {
  PcapBuilder inner;
  for (int index = 0; index < 4; ++index) {
    inner.add(make_udp_frame(std::string(250, 'i'), kSecondPort));
  }
  for (const size_t snapshot_length : {128, 1024}) {
    PcapBuilder pcap;
    pcap.add(make_udp_frame("a")).advance(4000).add(make_udp_frame(inner.bytes), snapshot_length).advance(4000);
    const auto report = reassemble(pcap.add(make_udp_frame("b")).add(make_udp_frame("c")).bytes);
    EXPECT_THAT(report.errors, IsEmpty());
    EXPECT_EQ(report.packet_count, 4);
  }
}

}  // namespace
}  // namespace eagerpipe::testing
