// Fragments and aggregates of CAPWAP and IEEE 802.11, and Aruba's tunnels.
#include <gmock/gmock.h>

#include "tests/reassembly/connection_builder.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr uint32_t kWirelessLinkType = 105;
constexpr uint32_t kRadiotapLinkType = 127;
const std::string kPayload = std::string(100, 'a') + std::string(100, 'b');

/// Replaces the Ethernet header of `frame` with an LLC header.
std::string make_msdu(const std::string& frame) {
  return encode32(0xaaaa0300) + encode16(0) + frame.substr(12);
}

/// A QoS data frame.
std::string make_wireless_frame(const std::string& body, uint8_t qos_control = 0, uint8_t flags = 0,
                                uint16_t sequence_control = 0) {
  return encode8(0x88) + encode8(1 | flags) + encode16(0) + std::string(18, '\x02') +
         encode_integer(sequence_control, 2, false) + encode8(qos_control) + encode8(0) + body;
}

std::string make_aggregate(const std::vector<std::string>& frames) {
  std::string body;
  for (const std::string& frame : frames) {
    body.resize((body.size() + 3) / 4 * 4);
    body += frame.substr(0, 12) + encode16(make_msdu(frame).size()) + make_msdu(frame);
  }
  return make_wireless_frame(body, 0x80);
}

std::vector<std::string> make_capwap_fragments(const std::string& frame, uint32_t flags, uint16_t fragment_id = 1) {
  constexpr size_t kFragmentBytes = 96;
  std::vector<std::string> fragments;
  for (size_t offset = 0; offset < frame.size(); offset += kFragmentBytes) {
    const std::string header = encode32(0x00100280 | flags | (offset + kFragmentBytes >= frame.size() ? 0x40 : 0)) +
                               encode16(fragment_id) + encode16(offset);
    fragments.push_back(
        make_frame(make_ipv4(kUdp, make_udp(5264, 5247, header + frame.substr(offset, kFragmentBytes)), {8, 9})));
  }
  return fragments;
}

void expect_payload(const ReassemblyReport& report, uint64_t packet_count) {
  ASSERT_EQ(report.flows.size(), 1);
  EXPECT_EQ(report.flows[0].payloads[kToServer], kPayload);
  EXPECT_EQ(report.flows[0].counters.directions[kToServer].packet_count, packet_count);
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

TEST(Wireless, CapwapFragmentsAreReassembledInAnyOrder) {
  const std::string frame = make_udp_frame(kPayload);
  for (std::vector<std::string> fragments :
       {make_capwap_fragments(frame, 0), make_capwap_fragments(make_wireless_frame(make_msdu(frame)), 0x100),
        make_capwap_fragments(make_aggregate({frame}), 0x100)}) {
    std::ranges::sort(fragments);
    do {
      expect_payload(reassemble_frames(fragments), 3);
    } while (std::ranges::next_permutation(fragments).found);
  }
}

TEST(Wireless, LastCapwapFragmentMayHaveOneByte) {
  std::string frame = make_udp_frame(kPayload);
  frame.resize(3 * 96 + 1);
  expect_payload(reassemble_frames(make_capwap_fragments(frame, 0)), 4);
}

TEST(Wireless, CapwapFrameWithALostFragmentIsReported) {
  std::vector<std::string> fragments = make_capwap_fragments(make_udp_frame(kPayload), 0);
  fragments[1] = make_capwap_fragments(make_udp_frame(kPayload), 0, 2)[1];
  EXPECT_THAT(reassemble_frames(fragments).anomaly_counts, ElementsAre(Pair("defrag.incomplete", 3)));
}

TEST(Wireless, FragmentsOfAFrameAreReassembledWithoutTheirChecksums) {
  const std::string msdu = make_msdu(make_udp_frame(kPayload));
  const std::string radiotap = encode32(0x00000900) + encode32(0x02000000) + encode8(0x10);
  PcapBuilder pcap({.link_type = kRadiotapLinkType});
  for (const size_t index : {0, 1, 1, 2}) {
    pcap.add(radiotap + make_wireless_frame(msdu.substr(100 * index, 100), 0, index < 2 ? 4 : 0, 0x70 + index) +
             "CRC!");
  }
  expect_payload(reassemble(pcap.bytes), 4);
}

TEST(Wireless, EachPacketOfAnAggregateIsDecodedAndTheRecordCountsOnce) {
  const std::string arp = make_ethernet(0x0806) + make_zeros(28);
  const std::string aggregate = make_aggregate({arp, make_tcp_frame(kToServer, kAck, 1, kPayload.substr(0, 51)),
                                                make_tcp_frame(kToServer, kAck, 52, kPayload.substr(51))});
  expect_payload(reassemble(PcapBuilder({.link_type = kWirelessLinkType}).add(aggregate).bytes), 1);
  EXPECT_THAT(reassemble(PcapBuilder({.link_type = kWirelessLinkType}).add(make_aggregate({arp})).bytes).anomaly_counts,
              ElementsAre(Pair("decoder.not_ip", 1)));
}

TEST(Wireless, AggregateThatIsCutAtAnyByteGivesAPrefix) {
  const std::string aggregate = make_aggregate({make_udp_frame(kPayload), make_udp_frame(kPayload)});
  for (size_t size = 1; size <= aggregate.size(); ++size) {
    for (const ReportedFlow& flow :
         reassemble(PcapBuilder({.link_type = kWirelessLinkType}).add(aggregate, size).bytes).flows) {
      EXPECT_THAT(kPayload + kPayload, ::testing::StartsWith(flow.payloads[kToServer])) << size;
    }
  }
}

TEST(Wireless, ArubaTunnelsCarryWirelessOrEthernetFrames) {
  const std::string frame = make_udp_frame(kPayload);
  for (const uint16_t type : {0x8200, 0x82f0, 0x8370, 0x9000}) {
    for (const std::string& contents : {make_wireless_frame(make_msdu(frame)), make_aggregate({frame}), frame}) {
      expect_payload(reassemble_frames({make_frame(make_ipv4(47, encode32(type) + contents, {8, 9}))}), 1);
    }
  }
}

}  // namespace
}  // namespace eagerpipe::testing
