#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/reassembly/connection_builder.h"

namespace eagerpipe::testing {
namespace {

// Until the timestamps return, each capture equals one with a real pause.
TEST(KnownIssue, FutureTimestampsBeyondTheJumpBufferEndNoFlow) {
  // The first run exceeds 2 MiB, and the second 10 s.
  for (const auto& [packet_count, interval_s] : {std::pair(2000, 0), std::pair(100, 1)}) {
    PcapBuilder pcap;
    pcap.add(make_udp_frame("x")).advance(3600);
    for (int index = 0; index < packet_count; ++index) {
      pcap.add(make_udp_frame(std::string(1400, 'x'))).advance(interval_s);
    }
    const size_t flow_count = reassemble(pcap.advance(-3600).add(make_udp_frame("x")).bytes).flows.size();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flow_count, 1), "flow_count");
  }
}

TEST(KnownIssue, WriterThatStallsBetweenRecordsSplitsNoFlow) {
  const std::string capture = PcapBuilder().add(make_udp_frame("x")).bytes;
  const auto report = reassemble({{{.time_ns = (kStartSeconds + 100) * 1'000'000'000}, capture},
                                  {{.sequence = 1, .is_last = true}, capture.substr(24)}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(report.flows.size(), 1), "flows.size()");
}

// The sender of one byte of data and its receiver send the same segments.
TEST(KnownIssue, NonzeroKeepAliveAtTheStartOfACaptureIsNoPayload) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kAck, 99, "G", 500)).add(make_tcp_frame(kToClient, kAck, 500, "", 100));
  const std::string payload = reassemble(pcap.bytes).flows.at(0).payloads[kToServer];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(payload, ""), "Which is: \"G\"");
}

TEST(KnownIssue, LagOfAMinuteOnReusedPortsMovesNoPacketToTheNextFlow) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kSyn, 1000)).add(make_tcp_frame(kToServer, kRst, 1001));
  pcap.add(make_tcp_frame(kToServer, kSyn, 0x50000000))
      .advance(60)
      .add(make_tcp_frame(kToClient, kSyn | kAck, 9000, "", 1001));
  const uint64_t reply_count = reassemble(pcap.bytes).flows.at(0).counters.directions[kToClient].packet_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_count, 1), "reply_count");
}

// Until the server's packets come, the capture equals that of one connection with a loss.
TEST(KnownIssue, LostSynAfterAnUnseenResetStartsANewFlow) {
  const auto frames = join_connections(Connection().exchange_messages().send_segment(kToClient, "", kRst | kAck),
                                       Connection(700'000, 800'000).exchange_messages(), 1);
  const std::string payload =
      reassemble_frames(delay_direction(frames, kToClient, frames.size())).flows.at(0).payloads[kToServer];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(payload, "ask"), "payload");
}

// Until the SYN-ACK comes, the capture equals that of one connection with a loss after its SYN.
TEST(KnownIssue, LostSynAfterAnUnansweredSynStartsANewFlow) {
  Connection attempt;
  attempt.frames.resize(1);
  const auto frames = join_connections(attempt, Connection(6000, 14'000).exchange_messages(), 1);
  const std::vector<std::string> expected{"||0", "ask|reply|0"};
  EXPECT_EQ(describe_flows(reassemble_frames(frames)), expected);
  const auto descriptions = describe_flows(reassemble_frames(delay_direction(frames, kToClient, 1)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(descriptions, expected), "<5000>ask");
}

// Until the SYN comes, the capture equals that of a client that aborts its connection.
TEST(KnownIssue, RefusalBeforeTheFormerServersSynIsOfItsFlow) {
  std::vector<std::string> frames = Connection().exchange_messages().close_connection().frames;
  frames.push_back(make_tcp_frame(kToClient, kSyn, 0x40000000));
  frames.push_back(make_tcp_frame(kToServer, kRst | kAck, 0, "", 0x40000001));
  const std::vector<uint64_t> expected{9, 2};
  EXPECT_EQ(list_packet_counts(frames), expected);
  const auto packet_counts = list_packet_counts(delay_direction(frames, kToClient, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_counts, expected), "{ 10, 1 }");
}

// A switch may choose that source port, and a mirror may cut the inner packet.
TEST(KnownIssue, EncryptedDatagramThatLooksLikeVxlanStaysInItsFlow) {
  const std::string payload =
      encode32(0x4b1d77e2) + encode32(0x90c3a55f) + make_udp_frame(std::string(9000, 'x')).substr(0, 1200);
  const auto count_flows = [&](uint16_t client_port) {
    return list_packet_counts({make_frame(make_ipv4(kUdp, make_udp(443, client_port, std::string(1200, 'C')))),
                               make_frame(make_ipv4(kUdp, make_udp(443, client_port, payload)))})
        .size();
  };
  EXPECT_EQ(count_flows(40000), 1);
  const size_t flow_count = count_flows(4789);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flow_count, 1), "flow_count");
}

TEST(KnownIssue, AlignedCutWithoutAPauseCostsNoPacketOfTheNextFile) {
  PcapBuilder next;
  const std::string next_start = next.add(make_udp_frame("a", 41000)).bytes;
  next.add(make_udp_frame("b", 41000));
  PcapBuilder intact;
  const std::string first = intact.add(make_udp_frame(next_start)).bytes;
  const std::string capture = first.substr(0, first.size() - next_start.size()) + next.bytes;
  // The same bytes are an intact capture of a file transfer.
  ASSERT_EQ(capture, intact.add(make_udp_frame("b", 41000)).bytes);
  const std::string payload = reassemble(capture).flows.at(1).payloads[kToServer];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(payload, "ab"), "Which is: \"b\"");
}

}  // namespace
}  // namespace eagerpipe::testing
