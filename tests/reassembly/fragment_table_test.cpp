#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr size_t kPayloadBytes = 40;

/// The three fragments of a datagram that is filled with `fill`.
std::vector<std::string> make_fragments(char fill, uint16_t id, uint16_t source_port = 40000,
                                        bool has_checksum = false) {
  const std::string frame = make_udp_frame(std::string(kPayloadBytes, fill), source_port);
  const std::string datagram = (has_checksum ? add_checksum(frame) : frame).substr(34);
  std::vector<std::string> fragments;
  for (const size_t offset : {0, 16, 32}) {
    fragments.push_back(
        make_frame(make_ipv4(kUdp, datagram.substr(offset, 16), {}, offset / 8 + (offset < 32 ? 0x2000 : 0), id)));
  }
  return fragments;
}

/// Leaves each incomplete subset of a datagram's fragments, calls `interrupt`, and reuses the identification.
void expect_exact_reuse(bool has_checksum, const std::function<void(PcapBuilder&)>& interrupt) {
  for (size_t mask = 1; mask < 7; ++mask) {
    PcapBuilder pcap;
    for (size_t index = 0; index < 3; ++index) {
      if ((mask >> index & 1) != 0) {
        pcap.add(make_fragments('a', 0, 40000, has_checksum)[index]);
      }
    }
    interrupt(pcap);
    for (const std::string& fragment : make_fragments('b', 0, 40001, has_checksum)) {
      pcap.add(fragment);
    }
    const auto report = reassemble(pcap.bytes);
    EXPECT_EQ(report.flows.back().payloads[kToServer], std::string(kPayloadBytes, 'b')) << mask;
    EXPECT_EQ(report.undecoded_packet_count, std::popcount(mask)) << mask;
  }
}

void add_datagrams(PcapBuilder& pcap, uint16_t count) {
  for (uint16_t id = 1; id <= count; ++id) {
    for (const std::string& fragment : make_fragments('x', id)) {
      pcap.add(fragment);
    }
  }
}

TEST(StaleFragments, AreDroppedAfterManyLaterDatagrams) {
  expect_exact_reuse(false, [](PcapBuilder& pcap) { add_datagrams(pcap, 100); });
}

TEST(StaleFragments, AreDroppedIfTheyFailTheChecksum) {
  expect_exact_reuse(true, [](PcapBuilder& pcap) { add_datagrams(pcap, 1); });
  expect_exact_reuse(true, [](PcapBuilder& pcap) { pcap.advance(5); });
}

TEST(StaleFragments, AreDroppedIfUnfragmentedPacketsCanHaveWrappedTheIdentification) {
  expect_exact_reuse(false, [](PcapBuilder& pcap) {
    const std::string frame = make_udp_frame("");
    for (int index = 0; index < 65'535; ++index) {
      pcap.add(frame);
    }
    pcap.advance(5);
  });
}

TEST(Fragments, JoinsDelayedFragmentsAndMarksThoseWithoutChecksum) {
  for (const bool has_checksum : {false, true}) {
    PcapBuilder pcap;
    for (const std::string& fragment : make_fragments('a', 0, 40000, has_checksum)) {
      pcap.advance(5).add(fragment);
    }
    auto report = reassemble(pcap.bytes);
    EXPECT_EQ(report.flows.at(0).payloads[kToServer], std::string(kPayloadBytes, 'a'));
    report.anomaly_counts.try_emplace("defrag.unverified", 0);
    EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("defrag.unverified", has_checksum ? 0 : 1)));
  }
}

TEST(Fragments, JoinsManyInterleavedDatagrams) {
  PcapBuilder pcap;
  for (size_t index = 0; index < 3000; ++index) {
    pcap.add(make_fragments('a', index % 1000)[index / 1000]);
  }
  EXPECT_THAT(reassemble(pcap.bytes).anomaly_counts, IsEmpty());
}

}  // namespace
}  // namespace eagerpipe::testing
