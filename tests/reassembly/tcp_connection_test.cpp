#include "stages/reassembly/tcp_connection.h"

#include <gmock/gmock.h>

#include "tests/reassembly/connection_builder.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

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

TEST(TcpConnection, StraySynBeforeThePeersSegmentsGivesNoIntervalOfZero) {
  for (const uint32_t acknowledgment_number : {1001, 700'000}) {
    std::vector<std::string> frames = Connection().exchange_messages().frames;
    frames.insert(frames.begin() + 3, make_tcp_frame(kToClient, kSyn | kAck, 8000, "", acknowledgment_number));
    PcapBuilder pcap;
    for (const std::string& frame : frames) {
      pcap.add(frame).fraction += 1000;
    }
    const FlowCounters counters = reassemble(pcap.bytes).flows.at(0).counters;
    EXPECT_EQ(counters.min_interval_us, 1000) << acknowledgment_number;
    if (acknowledgment_number == 1001) {
      EXPECT_EQ(counters.max_interval_us, 1000);
    }
  }
}

TEST(TcpConnection, ReusedPortsOfAnOpenFlowStartANewOne) {
  for (const ptrdiff_t missed_count : {0, 1, 2, 3}) {
    const auto report = reassemble_frames(
        join_connections(Connection().exchange_messages(), start_next_connection().exchange_messages(), missed_count));
    EXPECT_THAT(describe_flows(report), ElementsAre("ask|reply|0", "ask|reply|0")) << missed_count;
    EXPECT_EQ(report.flows.at(0).counters.directions[kToServer].packet_count, 4);
  }
}

TEST(TcpConnection, LaggingDirectionChangesNoConnectionOnReusedPorts) {
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<std::string> frames;
    std::vector<std::string> descriptions;
    std::vector<uint64_t> packet_counts;
    std::array<uint32_t, 2> numbers{};
    // Initial sequence numbers follow a clock, or are random.
    const uint32_t max_step = random() % 2 == 0 ? 100'000 : 0xf0000000;
    for (size_t connection_count = 2 + random() % 2; descriptions.size() < connection_count;) {
      Connection connection(numbers[kToServer] + 1000 + random() % max_step,
                            numbers[kToClient] + 1000 + random() % max_step);
      std::array<std::string, 2> payloads;
      for (size_t count = 1 + random() % 12; count > 0; --count) {
        connection.exchange_messages();
        payloads[kToServer] += "ask";
        payloads[kToClient] += "reply";
      }
      const uint64_t ending = random() % 4;
      if (ending < 2) {
        connection.send_segment(static_cast<Direction>(ending), "", random() % 2 == 0 ? kRst : kRst | kAck);
      } else if (ending == 2) {
        connection.close_connection();
      }
      numbers = connection.next_numbers;
      frames.insert(frames.end(), connection.frames.begin(), connection.frames.end());
      descriptions.push_back(payloads[kToServer] + "|" + payloads[kToClient] + "|0");
      packet_counts.push_back(connection.frames.size());
    }
    const auto direction = static_cast<Direction>(random() % 2);
    const size_t lag_count = random() % frames.size();
    const auto report = reassemble_frames(delay_direction(frames, direction, lag_count));
    SCOPED_TRACE(::testing::Message() << "seed " << seed << ", direction " << int{direction} << ", lag " << lag_count);
    ASSERT_EQ(describe_flows(report), descriptions);
    for (size_t index = 0; index < packet_counts.size(); ++index) {
      const auto& [client, server] = report.flows[index].counters.directions;
      ASSERT_EQ(client.packet_count + server.packet_count, packet_counts[index]) << index;
    }
  }
}

TEST(TcpConnection, EachSegmentOfInterleavedConnectionsCountsOnce) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_number = [&] { return static_cast<uint32_t>(random() % 3 * 0x50000000 + random() % 3); };
    PcapBuilder pcap;
    for (int index = 0; index < 200; ++index) {
      const uint8_t flags = std::array<uint8_t, 6>{kSyn, kSyn | kAck, kAck, kAck, kFin | kAck, kRst}[random() % 6];
      const Direction direction = random() % (2 + seed % 30) == 0 ? kToClient : kToServer;
      const uint32_t sequence_number = draw_number();
      const uint32_t acknowledgment_number = draw_number();
      pcap.add(
          make_tcp_frame(direction, flags, sequence_number, std::string(random() % 2, 'x'), acknowledgment_number));
      pcap.advance(random() % 40 == 0 ? 1 : 0);
    }
    // `reassemble` compares the flows' packets with the capture's, and the output with that after each snapshot.
    ASSERT_EQ(reassemble(pcap.bytes).packet_count, 200) << seed;
  }
}

TEST(TcpConnection, RetryOfARefusedSynMayHaveTheSameNumber) {
  std::vector<std::string> frames = Connection().exchange_messages().frames;
  frames.insert(frames.begin(), {frames[0], make_tcp_frame(kToClient, kRst | kAck, 0, "", 1001)});
  EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("||0", "ask|reply|0"));
}

TEST(TcpConnection, LaggingSynBelongsToAConnectionThatIsAlreadyReset) {
  const Connection connection = Connection().exchange_messages().send_segment(kToClient, "", kRst | kAck);
  EXPECT_THAT(describe_flows(reassemble_frames(delay_direction(connection.frames, kToServer, 10))),
              ElementsAre("ask|reply|0"));
}

TEST(TcpConnection, LaggingCopyOfASynBelongsToAConnectionThatIsAlreadyReset) {
  std::vector<std::string> frames = Connection().exchange_messages().send_segment(kToClient, "", kRst | kAck).frames;
  frames.insert(frames.begin(), std::string(frames.front()));
  // The first copy precedes the server's packets.
  std::vector<std::string> delayed = delay_direction({frames.begin() + 1, frames.end()}, kToServer, 10);
  delayed.insert(delayed.begin(), frames.front());
  EXPECT_THAT(describe_flows(reassemble_frames(delayed)), ElementsAre("ask|reply|0"));
}

TEST(TcpConnection, UnansweredSynOnReusedPortsHasItsOwnTimeout) {
  const Connection first = Connection().exchange_messages().close_connection();
  const auto report =
      reassemble_frames(join_connections(first, start_next_connection().exchange_messages()), first.frames.size() + 1);
  EXPECT_THAT(describe_flows(report), ElementsAre("ask|reply|0", "ask|reply|0"));
  EXPECT_EQ(report.flows.at(0).reason, FlowEndReason::kTcpReuse);
}

TEST(TcpConnection, KeepAlivesAtTheStartOfACaptureAreNoPayloadOrGap) {
  // Without a byte, with a zero byte, and with Ethernet padding.
  for (const size_t size : {0, 1, 6}) {
    const std::string keep_alive = make_tcp_frame(kToServer, kAck, 99, make_zeros(size), 500);
    const std::string acknowledgment = make_tcp_frame(kToServer, kAck, 100, "", 500);
    const std::string reply = make_tcp_frame(kToClient, kAck, 500, "", 100);
    for (const auto& start : std::vector<std::vector<std::string>>{{keep_alive},
                                                                   {keep_alive, keep_alive},
                                                                   {keep_alive, reply},
                                                                   {reply, keep_alive},
                                                                   {keep_alive, acknowledgment},
                                                                   {acknowledgment, keep_alive}}) {
      for (const std::string payload : {"", "ask"}) {
        std::vector<std::string> frames = start;
        frames.push_back(make_tcp_frame(kToServer, kPsh | kFin | kAck, 100, payload, 500));
        frames.push_back(make_tcp_frame(kToServer, kAck, 101 + payload.size(), "", 501));
        EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre(payload + "||0")) << size;
      }
    }
  }
}

TEST(TcpConnection, KeepAliveAtTheStartOfACaptureBelongsToItsOwnConnection) {
  const std::vector<std::string> next_frames = start_next_connection().exchange_messages().frames;
  for (const std::string& payload : {make_zeros(1), make_zeros(6)}) {
    for (const size_t lag_count : {0, 3}) {
      std::vector<std::string> frames = delay_direction(
          {make_tcp_frame(kToServer, kAck, 99, payload, 500), make_tcp_frame(kToClient, kAck, 500, "", 100),
           make_tcp_frame(kToServer, kPsh | kAck, 100, "ask", 500), make_tcp_frame(kToClient, kAck, 500, "", 103)},
          kToServer, lag_count);
      EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("ask||0")) << payload.size() << lag_count;
    }
    std::vector<std::string> frames = next_frames;
    frames.insert(frames.begin(), make_tcp_frame(kToServer, kAck, 99, payload, 500));
    EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("||0", "ask|reply|0")) << payload.size();
  }
}

TEST(TcpConnection, KeepAliveConfirmsTheSynBeforeIt) {
  EXPECT_THAT(
      describe_flows(reassemble_frames(
          {make_tcp_frame(kToClient, kSyn | kAck, 9000, "", 1001), make_tcp_frame(kToClient, kAck, 9001, "first", 1001),
           make_tcp_frame(kToClient, kSyn | kAck, 20'000, "", 5001), make_tcp_frame(kToClient, kAck, 20'000, "", 5001),
           make_tcp_frame(kToClient, kAck, 20'001, "second", 5001)})),
      ElementsAre("|first|0", "|second|0"));
}

TEST(TcpConnection, LaggingSynJoinsItsRefusal) {
  std::vector<std::string> frames = start_next_connection().exchange_messages().frames;
  frames.insert(frames.begin(),
                {make_tcp_frame(kToServer, kSyn, 1000), make_tcp_frame(kToClient, kRst | kAck, 0, "", 1001)});
  for (const size_t lag_count : {1, 3}) {
    EXPECT_THAT(describe_flows(reassemble_frames(delay_direction(frames, kToServer, lag_count))),
                ElementsAre("||0", "ask|reply|0"));
  }
}

TEST(TcpConnection, EachRefusalIsAFlowIfTheSynsLag) {
  std::vector<std::string> frames;
  for (const uint32_t number : {1000, 900'000, 500'000}) {
    frames.insert(frames.end(),
                  {make_tcp_frame(kToServer, kSyn, number), make_tcp_frame(kToClient, kRst | kAck, 0, "", number + 1)});
  }
  for (const size_t lag_count : {0, 1, 3}) {
    const auto report = reassemble_frames(delay_direction(frames, kToServer, lag_count));
    ASSERT_EQ(report.flows.size(), 3) << lag_count;
    for (const ReportedFlow& flow : report.flows) {
      EXPECT_EQ(flow.counters.directions[kToServer].packet_count, 1) << lag_count;
      EXPECT_EQ(flow.counters.directions[kToClient].packet_count, 1) << lag_count;
    }
  }
}

TEST(TcpConnection, RepeatedSynOfTheLastAttemptStaysInItsConnection) {
  PcapBuilder pcap;
  for (const uint32_t number : {0x10000000, 0x20000000, 0x30000000}) {
    pcap.add(make_tcp_frame(kToServer, kSyn, number));
  }
  pcap.advance(1)
      .add(make_tcp_frame(kToServer, kSyn, 0x30000000))
      .add(make_tcp_frame(kToServer, kAck, 0x30000001, "ask", 1));
  const auto report = reassemble(pcap.bytes);
  ASSERT_THAT(describe_flows(report), ElementsAre("||0", "||0", "ask||0"));
  EXPECT_EQ(report.flows[2].counters.directions[kToServer].packet_count, 3);
}

TEST(TcpConnection, LaggingDirectionKeepsItsConnectionIfTheNextOneStartsWithinItsNumbers) {
  Connection first;
  for (int index = 0; index < 4; ++index) {
    first.exchange_messages();
  }
  const auto frames = join_connections(first.close_connection(), Connection(5000, 9004).exchange_messages());
  EXPECT_THAT(describe_flows(reassemble_frames(delay_direction(frames, kToServer, frames.size()))),
              ElementsAre("askaskaskask|replyreplyreplyreply|0", "ask|reply|0"));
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

TEST(TcpConnection, ConflictFarBehindTheNextByteIsCounted) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kPsh, 0, std::string(20'000, 'a'))).add(make_tcp_frame(kToServer, kPsh, 0, "bb"));
  EXPECT_THAT(reassemble(pcap.bytes).anomaly_counts, ElementsAre(Pair("stream.conflicting_overlap", 1)));
}

TEST(TcpConnection, EveryConflictWithUnacknowledgedBytesGivesAnAnomaly) {
  constexpr uint32_t kSegmentBytes = 30'000;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    Connection connection;
    const uint32_t size = kSegmentBytes * (1 + random() % 12);
    for (uint32_t offset = 0; offset < size; offset += kSegmentBytes) {
      connection.send_segment(kToServer, std::string(kSegmentBytes, 'a'));
    }
    const uint32_t unacknowledged_bytes = 2 + random() % (size - 1);
    connection.next_numbers[kToServer] -= unacknowledged_bytes;
    connection.send_segment(kToClient, "");
    connection.next_numbers[kToServer] += random() % (unacknowledged_bytes - 1);
    const auto counts = reassemble_frames(connection.send_segment(kToServer, "bb").frames).anomaly_counts;
    EXPECT_EQ(counts.count("stream.conflicting_overlap") + counts.count("stream.unverified_overlap"), 1) << seed;
  }
}

TEST(TcpConnection, RetransmissionOfAcknowledgedBytesIsNoAnomaly) {
  Connection connection;
  for (int index = 0; index < 12; ++index) {
    connection.send_segment(kToServer, std::string(30'000, 'a'));
  }
  connection.send_segment(kToClient, "").frames.push_back(std::string(connection.frames[3]));
  EXPECT_THAT(reassemble_frames(connection.frames).anomaly_counts, IsEmpty());
}

TEST(TcpConnection, LongLagOnReusedPortsMovesNoPacketToTheNextFlow) {
  PcapBuilder pcap;
  pcap.add(make_tcp_frame(kToServer, kSyn, 1000)).add(make_tcp_frame(kToServer, kRst, 1001));
  pcap.add(make_tcp_frame(kToServer, kSyn, 0x50000000))
      .advance(2)
      .add(make_tcp_frame(kToClient, kSyn | kAck, 9000, "", 1001));
  EXPECT_EQ(reassemble(pcap.bytes).flows.at(0).counters.directions[kToClient].packet_count, 1);
}

TEST(TcpConnection, LagOfSecondsChangesNoConnectionOnReusedPorts) {
  const auto frames = join_connections(Connection().exchange_messages().close_connection(),
                                       start_next_connection().exchange_messages().exchange_messages());
  for (const Direction direction : {kToServer, kToClient}) {
    for (size_t lag_count = 1; lag_count < frames.size(); ++lag_count) {
      PcapBuilder pcap;
      for (const std::string& frame : delay_direction(frames, direction, lag_count)) {
        pcap.add(frame).advance(1);
      }
      EXPECT_THAT(describe_flows(reassemble(pcap.bytes)), ElementsAre("ask|reply|0", "askask|replyreply|0"))
          << "direction " << int{direction} << ", lag " << lag_count;
    }
  }
}

// Only a single zero before any other packet can be a keep-alive's.
TEST(TcpConnection, TinyFirstSegmentsWithoutASynLoseNoByte) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    Connection connection;
    connection.frames.clear();
    const uint64_t first_sender = random() % 3;
    if (first_sender < 2) {
      connection.send_segment(static_cast<Direction>(first_sender), "");
    }
    const bool has_acknowledgments = random() % 2 == 0;
    std::string payload;
    for (size_t count = 1 + random() % 5; count > 0; --count) {
      std::string segment((connection.frames.empty() ? 2 : 1) + random() % 6, '\0');
      std::ranges::generate(segment, [&] { return random() % 6 == 0 ? 'x' : '\0'; });
      payload += segment;
      connection.send_segment(kToServer, segment);
      if (has_acknowledgments) {
        connection.send_segment(kToClient, "");
      }
    }
    ASSERT_THAT(describe_flows(reassemble_frames(connection.send_segment(kToServer, "end", kPsh | kAck).frames)),
                ElementsAre(payload + "end||0"))
        << "seed " << seed;
  }
}

TEST(TcpConnection, RepeatedSynsStayInTheirConnectionsIfADirectionLags) {
  std::vector<std::string> frames;
  for (Connection connection :
       {Connection().send_segment(kToClient, "", kRst | kAck), start_next_connection().exchange_messages()}) {
    frames.push_back(connection.frames.front());
    frames.insert(frames.end(), connection.frames.begin(), connection.frames.end());
  }
  for (size_t lag_count = 0; lag_count < frames.size(); ++lag_count) {
    EXPECT_THAT(list_packet_counts(delay_direction(frames, kToClient, lag_count)), ElementsAre(5, 7)) << lag_count;
  }
  frames.erase(frames.begin() + 4);  // A SYN after a RST would be a retry.
  for (size_t lag_count = 0; lag_count < frames.size(); ++lag_count) {
    EXPECT_THAT(list_packet_counts(delay_direction(frames, kToServer, lag_count)), ElementsAre(4, 7)) << lag_count;
  }
}

TEST(TcpConnection, EachSynAckForAnotherSynIsAFlowInAOneWayCapture) {
  std::vector<std::string> frames;
  for (const uint32_t number : {0x10000000U, 0x50000000U, 0x90000000U}) {
    frames.push_back(make_tcp_frame(kToClient, kSyn | kAck, number, "", number / 2));
  }
  frames.push_back(make_tcp_frame(kToClient, kFin | kAck, 0x90000001, "", 0x48000000));
  EXPECT_THAT(list_packet_counts(frames), ElementsAre(1, 1, 2));
}

// dumpcap writes each interface's packets in batches.
TEST(TcpConnection, CopyOfAClosedConnectionIsANewOneOnlyIfItIsLater) {
  for (const Connection& connection : {Connection().exchange_messages().close_connection(),
                                       Connection().exchange_messages().send_segment(kToClient, "", kRst | kAck)}) {
    for (const uint32_t delay_us : {10, 100'000}) {
      PcapBuilder pcap;
      for (const uint32_t start_us : {0U, delay_us}) {
        pcap.fraction = start_us;
        for (const std::string& frame : connection.frames) {
          pcap.add(frame).fraction += 1000;
        }
      }
      const auto report = reassemble(pcap.bytes);
      EXPECT_EQ(describe_flows(report), std::vector<std::string>(delay_us == 10 ? 1 : 2, "ask|reply|0"));
      EXPECT_EQ(report.flows.at(0).state, FlowState::kClosed);
    }
  }
}

TEST(TcpConnection, IncompleteHandshakeJoinsNoDirectionsOfDifferentConnections) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const uint32_t step = random() % 2 == 0 ? 750'000 : 0x21000000;
    const uint32_t incomplete_index = random() % 3;
    const uint64_t defect = random() % 3;
    std::vector<std::string> frames;
    for (uint32_t index = 0; index < 6; ++index) {
      const std::string name = std::to_string(index);
      Connection connection(1000 + index * step, 9000 + index * step);
      connection.send_segment(kToServer, name, kPsh | kAck)
          .send_segment(kToClient, name, kPsh | kAck)
          .close_connection();
      if (index == incomplete_index && defect == 2) {
        connection.frames.resize(1);
      } else if (index == incomplete_index) {
        connection.frames.erase(connection.frames.begin() + static_cast<ptrdiff_t>(defect));
      }
      frames.insert(frames.end(), connection.frames.begin(), connection.frames.end());
    }
    const auto direction = static_cast<Direction>(random() % 2);
    const size_t lag_count = random() % 30;
    const auto report = reassemble_frames(delay_direction(frames, direction, lag_count));
    SCOPED_TRACE(::testing::Message() << "seed " << seed << ", step " << step << ", index " << incomplete_index
                                      << ", defect " << defect << ", direction " << int{direction} << ", lag "
                                      << lag_count << ": " << ::testing::PrintToString(describe_flows(report)));
    for (const ReportedFlow& flow : report.flows) {
      const auto& [request, response] = flow.payloads;
      ASSERT_TRUE(request.empty() || response.empty() || request.front() == response.front());
    }
    // If the lag spans a whole connection, the directions can be flows of their own.
    if (lag_count < 6) {
      ASSERT_EQ(describe_flows(report).back(), "5|5|0");
    }
  }
}

TEST(TcpConnection, SynAckWithAWrongAcknowledgmentSplitsNoConnectionThatContinues) {
  std::vector<std::string> frames = Connection().exchange_messages().frames;
  frames[1] = make_tcp_frame(kToClient, kSyn | kAck, 9000, "", 0);
  EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("ask|reply|0"));
}

TEST(TcpConnection, EarlierConnectionWithTheSameNumbersIsNoCopy) {
  PcapBuilder pcap;
  for (const std::string payload : {"later", "earlier"}) {
    const Connection connection = Connection().send_segment(kToServer, payload).close_connection();
    for (const std::string& frame : connection.frames) {
      pcap.add(frame);
    }
    pcap.advance(-2);
  }
  EXPECT_THAT(describe_flows(reassemble(pcap.bytes)), ElementsAre("later||0", "earlier||0"));
}

TEST(TcpConnection, SegmentsThatWaitOnReusedPortsEvictNoFlow) {
  PcapBuilder pcap;
  for (uint16_t port = 40000; port < 40100; ++port) {
    const auto add_segment = [&](uint8_t flags, uint32_t number, const std::string& payload) {
      pcap.add(make_frame(make_ipv4(kTcp, make_tcp(port, 80, flags, number, 1, payload))));
    };
    add_segment(kSyn, 1000, "");
    add_segment(kRst, 1001, "");
    add_segment(kSyn, 0x50000000, "");
    add_segment(kPsh | kAck, 0x50000001, std::string(12'000, 'x'));
  }
  const auto report = reassemble(pcap.bytes, R"({"max_state_bytes": 1048576})");
  EXPECT_EQ(report.flows.size(), 200);
  EXPECT_THAT(report.anomaly_counts, IsEmpty());
}

}  // namespace
}  // namespace eagerpipe::testing
