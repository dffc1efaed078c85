#include "stages/reassembly/tcp_connection.h"

#include <gmock/gmock.h>

#include "tests/reassembly/reassembly_report.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

/// Builds the frames of one connection.
struct Connection {
  explicit Connection(uint32_t client_number = 1000, uint32_t server_number = 9000)
      : next_numbers{client_number, server_number} {
    send_segment(kToServer, "", kSyn).send_segment(kToClient, "", kSyn | kAck).send_segment(kToServer, "");
  }

  Connection& send_segment(Direction direction, const std::string& payload, uint8_t flags = kAck) {
    frames.push_back(make_tcp_frame(direction, flags, next_numbers[direction], payload, next_numbers[direction ^ 1]));
    next_numbers[direction] += payload.size() + ((flags & (kSyn | kFin)) != 0 ? 1 : 0);
    numbers_after_frames.push_back(next_numbers);
    return *this;
  }

  Connection& exchange_messages() {
    return send_segment(kToServer, "ask").send_segment(kToClient, "reply").send_segment(kToServer, "");
  }

  Connection& close_connection() {
    return send_segment(kToServer, "", kFin | kAck)
        .send_segment(kToClient, "", kFin | kAck)
        .send_segment(kToServer, "");
  }

  std::array<uint32_t, 2> next_numbers;
  std::vector<std::string> frames;
  std::vector<std::array<uint32_t, 2>> numbers_after_frames;
};

/// A pause of 45 s precedes the frame `pause_index`.
ReassemblyReport reassemble_frames(const std::vector<std::string>& frames, size_t pause_index = SIZE_MAX) {
  PcapBuilder pcap;
  for (size_t index = 0; index < frames.size(); ++index) {
    pcap.advance(index == pause_index ? 45 : 0).add(frames[index]);
  }
  return reassemble(pcap.bytes);
}

/// Each flow's two payloads, and the sum of its gaps.
std::vector<std::string> describe_flows(const ReassemblyReport& report) {
  std::vector<std::string> descriptions;
  for (const ReportedFlow& flow : report.flows) {
    const auto& [client, server] = flow.counters.directions;
    descriptions.push_back(flow.payloads[kToServer] + "|" + flow.payloads[kToClient] + "|" +
                           std::to_string(client.gap_bytes + server.gap_bytes));
  }
  return descriptions;
}

TEST(TcpConnection, AcknowledgmentOfAnEarlierConnectionIsNoGap) {
  for (const uint32_t number : {5000, 400'000'000}) {
    EXPECT_THAT(describe_flows(reassemble_frames({make_tcp_frame(kToServer, kSyn, 1000),
                                                  make_tcp_frame(kToClient, kAck, 7, "", number),
                                                  make_tcp_frame(kToServer, kRst, number)})),
                ElementsAre("||0"));
  }
}

TEST(TcpConnection, RetransmissionsFarBeforeAFinDoNotWithdrawIt) {
  Connection connection;
  for (int index = 0; index < 80; ++index) {
    connection.send_segment(kToServer, std::string(60'000, 'x'));
  }
  std::vector<std::string>& frames = connection.close_connection().frames;
  // The second and the third data segment follow the client's FIN.
  std::rotate(frames.begin() + 4, frames.begin() + 6, frames.end() - 2);
  EXPECT_EQ(reassemble_frames(frames).flows.at(0).state, FlowState::kClosed);
}

TEST(TcpConnection, FinInAVersion3SnapshotOutlastsItsSendersNextAcknowledgment) {
  Flow saved{};
  saved.counters.directions[kToServer].tcp_flags = kFin | kAck;
  Bytes snapshot;
  ByteWriter writer(snapshot);
  saved.save(writer);
  ByteReader reader(snapshot);
  Flow flow{};
  flow.load(reader, 3);
  DecodedPacket packet{};
  packet.tcp_flags = kAck;
  packet.sequence_number = 1;
  record_sent_position(flow, kToServer, packet, 0);
  EXPECT_TRUE(flow.tcp[kToServer].is_finished());
}

TEST(TcpConnection, StraySegmentAtAnyIndexChangesNoPayloadOrGap) {
  const Connection connection = Connection().exchange_messages().exchange_messages().close_connection();
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    std::mt19937_64 random(seed);
    const size_t index = 1 + random() % 9;
    const auto direction = static_cast<Direction>(random() % 2);
    const uint8_t flags = std::array<uint8_t, 6>{kSyn, kSyn | kAck, kAck, kPsh | kAck, kFin | kAck, kRst}[random() % 6];
    const auto make_error = [&] {
      return random() % 2 == 0 ? 100'000 + random() % 100'000 : (1U << 24) + random() % 0xfe000000;
    };
    std::array<uint32_t, 2> numbers = connection.numbers_after_frames[index - 1];
    const bool has_own_number = flags == kAck && random() % 2 == 0;
    numbers[direction] += has_own_number ? 0 : make_error();
    numbers[direction ^ 1] += has_own_number || random() % 2 == 0 ? make_error() : 0;
    // Right after the SYN, data with a near acknowledgment number may follow a handshake that the capture missed.
    numbers[direction ^ 1] += index == 1 && (flags & kPsh) != 0 ? 1U << 23 : 0;
    std::vector<std::string> frames = connection.frames;
    frames.insert(frames.begin() + static_cast<ptrdiff_t>(index), 1 + random() % 2,
                  make_tcp_frame(direction, flags, numbers[direction], (flags & kPsh) != 0 ? "stray" : "",
                                 numbers[direction ^ 1]));
    ASSERT_THAT(describe_flows(reassemble_frames(frames, 7)), ElementsAre("askask|replyreply|0"))
        << "seed " << seed << ", index " << index << ", direction " << int{direction} << ", flags " << int{flags};
  }
}

TEST(TcpConnection, LastSegmentAloneClaimsNoLargeGap) {
  for (const Direction direction : {kToServer, kToClient}) {
    Connection connection = Connection().exchange_messages();
    connection.next_numbers[kToServer] += 400'000'000;
    const auto report =
        reassemble_frames(connection.send_segment(direction, direction == kToServer ? "stray" : "").frames);
    EXPECT_THAT(describe_flows(report), ElementsAre("ask|reply|0"));
    EXPECT_THAT(report.anomaly_counts, ElementsAre(Pair("stream.out_of_window", 1)));
  }
}

TEST(TcpConnection, ClientChoosesAmongSynAcks) {
  for (const ptrdiff_t index : {1, 2, 3, 6}) {
    std::vector<std::string> frames = Connection().exchange_messages().exchange_messages().frames;
    frames.insert(frames.begin() + index, {make_tcp_frame(kToClient, kSyn | kAck, 700'000'000, "", 1001),
                                           make_tcp_frame(kToClient, kSyn | kAck, 8000, "", 1001)});
    EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("askask|replyreply|0")) << index;
  }
}

TEST(TcpConnection, ReusedPortsOfAnOpenFlowStartANewOne) {
  for (const ptrdiff_t missed_count : {0, 1, 2, 3}) {
    std::vector<std::string> frames = Connection().exchange_messages().frames;
    const Connection second = Connection(0x90000000, 0x20000000).exchange_messages();
    frames.insert(frames.end(), second.frames.begin() + missed_count, second.frames.end());
    const auto report = reassemble_frames(frames);
    EXPECT_THAT(describe_flows(report), ElementsAre("ask|reply|0", "ask|reply|0")) << missed_count;
    EXPECT_EQ(report.flows.at(0).counters.directions[kToServer].packet_count, 4);
  }
}

TEST(TcpConnection, EachUnansweredSynIsAFlow) {
  std::vector<std::string> frames;
  for (uint32_t index = 0; index < 40; ++index) {
    frames.insert(frames.end(), 2, make_tcp_frame(kToServer, kSyn, 1000 * index));
  }
  EXPECT_EQ(reassemble_frames(frames).flows.size(), 40);
}

TEST(TcpConnection, ContinuesAfterAHoleOfGigabytes) {
  for (const uint32_t hole_bytes : {1100U << 20, 2100U << 20, 3500U << 20}) {
    Connection connection = Connection().exchange_messages();
    connection.next_numbers[kToServer] += hole_bytes;
    const std::string size = std::to_string(hole_bytes);
    EXPECT_THAT(describe_flows(reassemble_frames(connection.exchange_messages().frames)),
                ElementsAre(("ask<" + size).append(">ask|replyreply|").append(size)));
  }
}

TEST(TcpConnection, AcknowledgedDataAfterAResetKeepsTheFlowOpen) {
  Connection connection = Connection().send_segment(kToClient, "", kRst).exchange_messages();
  const size_t pause_index = connection.frames.size();
  EXPECT_THAT(describe_flows(reassemble_frames(connection.exchange_messages().frames, pause_index)),
              ElementsAre("askask|replyreply|0"));
}

TEST(TcpConnection, HoleAtTheEndOfAOneWayCaptureIsAGap) {
  for (const uint8_t flags : std::array<uint8_t, 2>{kFin | kAck, kAck}) {
    EXPECT_THAT(describe_flows(reassemble_frames(
                    {make_tcp_frame(kToServer, kAck, 100, "ab"), make_tcp_frame(kToServer, flags, 602)})),
                ElementsAre("ab||500"));
  }
}

TEST(TcpConnection, CountsARetransmissionThatDiffersFromUnacknowledgedBytes) {
  for (const std::string repeated : {"cdef", "cXef", "cdeXgh"}) {
    Connection connection = Connection().send_segment(kToServer, "abc").send_segment(kToServer, "def");
    connection.next_numbers[kToServer] -= 4;
    const auto report = reassemble_frames(connection.send_segment(kToServer, repeated).frames);
    EXPECT_EQ(report.anomaly_counts.contains("stream.conflicting_overlap"), repeated != "cdef");
  }
}

TEST(TcpConnection, DuplicatesAreNoFirstPayloads) {
  std::vector<std::string> frames = Connection().send_segment(kToServer, "a").send_segment(kToServer, "bc").frames;
  frames = {frames[0], frames[1], frames[4], frames[4], frames[3], frames[3]};
  const auto report = reassemble_frames(frames);
  EXPECT_THAT(report.flows.at(0).counters.first_payload_sizes, ElementsAre(2, 1, 0, 0, 0, 0, 0, 0));
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

}  // namespace
}  // namespace eagerpipe::testing
