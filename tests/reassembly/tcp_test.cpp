#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

/// After the handshake, each direction's first byte has the sequence number `first_sequence`.
PcapBuilder open_connection(uint32_t first_sequence = 100) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kSyn, first_sequence - 1));
  pcap.add(make_tcp_frame(kToClient, kSyn | kAck, first_sequence - 1, "", first_sequence));
  return pcap;
}

std::string make_data(uint32_t sequence_number, const std::string& payload) {
  return make_tcp_frame(kToServer, kPsh, sequence_number, payload);
}

void expect_client_bytes(const ReportedFlow& flow, const std::string& expected, uint64_t expected_gap_bytes = 0) {
  EXPECT_EQ(flow.payload_sha256[kToServer], compute_sha256(expected)) << flow.payloads[kToServer].substr(0, 100);
  EXPECT_EQ(flow.counters.directions[kToServer].payload_bytes, expected.size());
  EXPECT_EQ(flow.counters.directions[kToServer].gap_bytes, expected_gap_bytes);
}

TEST(Tcp, OrdersRandomOverlappingSegmentsAcrossWraparound) {
  for (uint32_t seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    std::string bytes(3000, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    const uint32_t first_sequence = -(random() % 3000);
    std::vector<std::string> frames;
    for (size_t offset = 0; offset < bytes.size();) {
      const size_t size = 1 + random() % 200;
      frames.push_back(make_data(first_sequence + offset, bytes.substr(offset, size)));
      offset += random() % (size + 1);
    }
    std::shuffle(frames.begin(), frames.end(), random);
    PcapBuilder pcap = open_connection(first_sequence);
    std::ranges::for_each(frames, [&](const std::string& frame) { pcap.add(frame); });
    const auto report = reassemble(pcap.bytes, R"({"forward_payload": "all"})");
    expect_client_bytes(report.flows.at(0), bytes);
    EXPECT_EQ(report.flows.at(0).payloads[kToServer], bytes);
    EXPECT_THAT(report.anomaly_counts, IsEmpty());
  }
}

TEST(Tcp, KeepsFirstBytesOfConflictingOverlap) {
  const auto report = reassemble(open_connection().add(make_data(102, "cd")).add(make_data(100, "abXXef")).bytes);
  expect_client_bytes(report.flows.at(0), "abcdef");
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("stream.conflicting_overlap", 1)));
}

TEST(Tcp, DropsPaddingWithinTheIpLength) {
  for (const size_t size : {2, 6}) {
    const auto make_padded = [&](uint8_t flags, uint32_t sequence_number) {
      return make_tcp_frame(kToServer, flags, sequence_number, make_zeros(size), 100);
    };
    PcapBuilder pcap = open_connection();
    pcap.add(make_padded(kAck, 100))
        .advance(5)
        .add(make_data(100, "abc"))
        .add(make_padded(kAck, 113))
        .add(make_data(103, "defghijklm"));
    pcap.add(make_padded(kAck | kFin, 113))
        .add(make_tcp_frame(kToClient, kAck | kFin, 100, "", 114))
        .add(make_padded(kAck, 114));
    const auto report = reassemble(pcap.bytes);
    expect_client_bytes(report.flows.at(0), "abcdefghijklm");
    EXPECT_THAT(report.flows.at(0).counters.first_payload_sizes, ElementsAre(3, 10, 0, 0, 0, 0, 0, 0));
    EXPECT_THAT(report.anomaly_counts, IsEmpty());
  }
}

TEST(Tcp, DropsPaddingAfterShortDataOfASenderThatPads) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_tcp_frame(kToServer, kAck, 100, make_zeros(6))).add(make_data(100, "ab" + make_zeros(4)));
  pcap.add(make_data(102, "c" + make_zeros(5))).add(make_tcp_frame(kToClient, kAck, 100, "", 103));
  expect_client_bytes(reassemble(pcap.bytes).flows.at(0), "abc");
}

TEST(Tcp, KeepsZeroBytesThatAreFollowedOrAcknowledged) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_tcp_frame(kToServer, kAck, 100, make_zeros(2)))
      .add(make_tcp_frame(kToServer, kAck, 102, make_zeros(2)));
  pcap.add(make_data(104, "ab")).add(make_tcp_frame(kToServer, kAck, 106, make_zeros(1)));
  expect_client_bytes(reassemble(pcap.add(make_tcp_frame(kToClient, kAck, 100, "", 107)).bytes).flows.at(0),
                      make_zeros(4) + "ab" + make_zeros(1));
}

TEST(Tcp, KeepsZeroBytesWhoseSuccessorIsReordered) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_tcp_frame(kToServer, kAck, 100, make_zeros(4))).add(make_data(106, "cd")).add(make_data(104, "ab"));
  expect_client_bytes(reassemble(pcap.bytes).flows.at(0), make_zeros(4) + "abcd");
}

TEST(Tcp, DropsPaddingBeforeALostSegmentOnceThatIsAGap) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_tcp_frame(kToServer, kAck, 100, make_zeros(4))).add(make_data(110, "ab"));
  const std::string acknowledgment = make_tcp_frame(kToClient, kAck, 100, "", 112);
  pcap.advance(2).add(acknowledgment).advance(2).add(acknowledgment).add(make_data(104, "missed"));
  EXPECT_EQ(reassemble(pcap.bytes).flows.at(0).payloads[kToServer], "<10>ab");
}

TEST(Tcp, PrefersARetransmissionToASegmentWithAWrongChecksum) {
  PcapBuilder pcap;
  pcap.add(add_checksum(make_tcp_frame(kToServer, kSyn, 99))).add(make_tcp_frame(kToClient, kSyn | kAck, 99, "", 100));
  pcap.add(make_data(100, "cXrrupted, ")).advance(3).add(add_checksum(make_data(100, "cor")));
  // The receiver acknowledges the rest, as it does segments that offloading merged before the capture.
  pcap.add(make_data(111, "merged")).add(make_tcp_frame(kToClient, kAck, 100, "", 117));
  const auto report = reassemble(pcap.add(add_checksum(make_data(111, "REPEAT"))).bytes);
  expect_client_bytes(report.flows.at(0), "corrupted, merged");
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

TEST(Tcp, HashesNoCorruptSegmentOfABodyThatIsNotForwarded) {
  PcapBuilder pcap;
  pcap.add(add_checksum(make_tcp_frame(kToServer, kSyn, 99))).add(make_tcp_frame(kToClient, kSyn | kAck, 99, "", 100));
  std::string expected = "PUT /a HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n";
  pcap.add(add_checksum(make_data(100, expected)));
  for (size_t size = 1; size < 65'000; size += 1 + size / 200 * size / 2) {
    const std::string payload(size, '\xfe');
    const std::string frame = add_checksum(make_data(100 + expected.size(), payload));
    std::string corrupt_frame = frame;
    corrupt_frame[frame.size() - 1 - expected.size() % size] ^= 1;
    pcap.add(corrupt_frame).add(frame);
    expected += payload;
  }
  expect_client_bytes(reassemble(pcap.bytes, "{}").flows.at(0), expected);
}

TEST(Tcp, KeepsAHoleOpenWhileOtherFlowsHaveOnlyWrongChecksums) {
  PcapBuilder pcap = open_connection();
  for (uint16_t port = 1; port <= 8; ++port) {
    const auto make_segment = [&](uint8_t flags, uint32_t sequence_number, const std::string& payload) {
      return make_frame(make_ipv4(kTcp, make_tcp(port, 80, flags, sequence_number, 0, payload)));
    };
    pcap.add(add_checksum(make_segment(kSyn, 99, "")));
    for (uint32_t index = 0; index < 50; ++index) {
      pcap.add(make_segment(kPsh, 100 + 1000 * index, std::string(1000, 'x')));
    }
  }
  const std::string rest(5000, 'b');
  pcap.add(make_data(101, rest)).add(make_data(100, "a"));
  const auto report = reassemble(pcap.bytes, R"({"max_state_bytes": 1048576})");
  expect_client_bytes(report.flows.at(0), "a" + rest);
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

TEST(Tcp, ReportsGapsInMiddleAndAtEnd) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_data(100, "ab")).add(make_data(105, "fg")).add(make_tcp_frame(kToClient, kAck, 100, "", 117));
  const auto report = reassemble(pcap.bytes);
  expect_client_bytes(report.flows.at(0), "abfg", 13);
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "ab<3>fg");
}

TEST(Tcp, WaitsOneSecondForAcknowledgedBytes) {
  for (const int delay_s : {0, 2}) {
    PcapBuilder pcap = open_connection();
    const std::string acknowledgment = make_tcp_frame(kToClient, kAck, 100, "", 104);
    pcap.add(make_data(102, "cd")).add(acknowledgment).advance(delay_s).add(acknowledgment);
    EXPECT_EQ(reassemble(pcap.add(make_data(100, "ab")).bytes).flows.at(0).payloads[kToServer],
              delay_s == 0 ? "abcd" : "<2>cd");
  }
}

TEST(Tcp, RetransmissionsJustAfterTheirAcknowledgmentFillOldHoles) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_data(102, "cd"))
      .add(make_data(106, "gh"))
      .advance(2)
      .add(make_tcp_frame(kToClient, kAck, 100, "", 108));
  expect_client_bytes(reassemble(pcap.add(make_data(100, "ab")).add(make_data(104, "ef")).bytes).flows.at(0),
                      "abcdefgh");
}

TEST(Tcp, CountsTruncatedPayloadAsGap) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_data(100, "abcdef"), 56).add(make_data(112, "mnopqr"), 56).add(make_data(106, "ghijkl"), 50);
  const auto report = reassemble(pcap.bytes);
  expect_client_bytes(report.flows.at(0), "abmn", 14);
  EXPECT_EQ(report.flows.at(0).payloads[kToServer], "ab<10>mn");
}

TEST(Tcp, IncludesFastOpenDataOnce) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kSyn, 99, "early")).add(make_data(100, "early")).add(make_data(105, " late"));
  expect_client_bytes(reassemble(pcap.bytes).flows.at(0), "early late");
}

TEST(Tcp, IgnoresKeepAliveAndResetPayload) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_data(99, "?")).add(make_data(100, "ab")).add(make_data(101, "?"));
  const auto report = reassemble(pcap.add(make_tcp_frame(kToServer, kRst, 102, "diagnostic")).bytes);
  expect_client_bytes(report.flows.at(0), "ab");
  EXPECT_EQ(report.flows.at(0).state, FlowState::kClosed);
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

TEST(Tcp, StartsMidstreamWithServerPacketAndKeepAlive) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToClient, kAck, 7000, "reply", 5000)).add(make_data(4999, "")).add(make_data(5000, "next"));
  const ReportedFlow flow = reassemble(pcap.bytes).flows.at(0);
  EXPECT_THAT(flow.payloads, ElementsAre("next", "reply"));
  EXPECT_EQ(flow.identity.server_port, 80);
  EXPECT_EQ(flow.identity.is_midstream, 1);
}

TEST(Tcp, CountsDataOutsideWindow) {
  PcapBuilder pcap = open_connection();
  const auto report = reassemble(pcap.add(make_data(0x50000000, "far")).add(make_data(50, "early")).bytes);
  expect_client_bytes(report.flows.at(0), "");
  EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("stream.out_of_window", 2)));
}

TEST(Tcp, ReadsOffloadedSegmentsWithoutIpLength) {
  const std::string bytes(200'000, 'x');
  const std::string segment = make_tcp(40000, 80, kAck, 1, 1, bytes);
  for (const std::string& packet : {make_ipv4(kTcp, segment), make_ipv6(kTcp, segment)}) {
    const auto report = reassemble(PcapBuilder({.link_type = 101}).add(packet).bytes);
    expect_client_bytes(report.flows.at(0), bytes);
    EXPECT_TRUE(report.flows.at(0).payloads[kToServer] == bytes);
  }
}

TEST(Tcp, StartsNewFlowOnPortReuseWithoutFinalAck) {
  PcapBuilder pcap = open_connection();
  pcap.add(make_data(100, "first")).add(make_tcp_frame(kToServer, kFin, 105)).add(make_tcp_frame(kToClient, kFin, 100));
  pcap.bytes += open_connection(9000).add(make_data(9000, "second")).bytes;
  const auto report = reassemble(pcap.bytes);
  ASSERT_EQ(report.flows.size(), 2);
  EXPECT_EQ(report.flows[0].reason, FlowEndReason::kTcpReuse);
  expect_client_bytes(report.flows[0], "first");
  expect_client_bytes(report.flows[1], "second");
  EXPECT_EQ(report.flows[1].identity.server_port, 80);
  EXPECT_NE(report.flows[0].identity.flow_id, report.flows[1].identity.flow_id);
}

TEST(Tcp, KeepsRetransmittedHandshakeAndUnansweredCloseInOneFlow) {
  PcapBuilder pcap = open_connection();
  pcap.bytes += open_connection().bytes;
  for (int interval_s = 1; interval_s <= 128; interval_s *= 2) {
    pcap.advance(interval_s).add(make_tcp_frame(kToServer, kFin, 100));
  }
  EXPECT_EQ(reassemble(pcap.bytes).flows.size(), 1);
}

TEST(Tcp, KeepsClosedFlowForThirtySeconds) {
  for (const int delay_s : {29, 30}) {
    PcapBuilder pcap = open_connection();
    pcap.advance(7).add(make_tcp_frame(kToClient, kRst, 100)).advance(delay_s).add(make_data(100, "late"));
    EXPECT_EQ(reassemble(pcap.bytes).flows.size(), delay_s == 29 ? 1 : 2);
  }
}

}  // namespace
}  // namespace eagerpipe::testing
