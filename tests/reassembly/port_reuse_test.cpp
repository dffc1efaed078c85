// Connections on one pair of ports, of which the capture lacks a part.
#include <gmock/gmock.h>

#include "tests/reassembly/connection_builder.h"

namespace eagerpipe::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAreArray;

enum class Defect : uint8_t {
  kUnansweredSyn,
  kRefusal,
  kRefusalOfALostSyn,
  kResetSynAck,
  kLostSyn,
  kLostSynAck,
  kLostHandshake
};
constexpr uint64_t kDefectCount = 7;

/// Returns whether the connection can have data.
bool apply_defect(Defect defect, Connection& connection) {
  using enum Defect;
  std::vector<std::string>& frames = connection.frames;
  const uint32_t client_number = connection.next_numbers[kToServer];
  const std::string refusal = make_tcp_frame(kToClient, kRst | kAck, 0, "", client_number);
  const std::array<std::vector<std::string>, kDefectCount> handshakes{{
      {frames[0]},
      {frames[0], refusal},
      {refusal},
      {frames[0], frames[1], make_tcp_frame(kToServer, kRst, client_number)},
      {frames[1], frames[2]},
      {frames[0], frames[2]},
      {},
  }};
  frames = handshakes.at(static_cast<size_t>(defect));
  return defect >= kLostSyn;
}

TEST(PortReuse, IncompleteHandshakeChangesNoOtherConnectionAtAnyLag) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const uint32_t step = std::array<uint32_t, 3>{5000, 750'000, 0x21000000}[random() % 3];
    const uint32_t incomplete_index = random() % 5;
    const auto defect = static_cast<Defect>(random() % kDefectCount);
    std::vector<std::string> frames;
    std::vector<std::string> descriptions;
    std::vector<uint64_t> packet_counts;
    for (uint32_t index = 0; index < 5; ++index) {
      Connection connection(1000 + index * step, 9000 + index * step);
      std::string name;
      if (index != incomplete_index || apply_defect(defect, connection)) {
        name = "message " + std::to_string(index);
        connection.send_segment(kToServer, name, kPsh | kAck)
            .send_segment(kToClient, name, kPsh | kAck)
            .close_connection();
      }
      frames.insert(frames.end(), connection.frames.begin(), connection.frames.end());
      descriptions.push_back((name + "|").append(name).append("|0"));
      packet_counts.push_back(connection.frames.size());
    }
    const auto direction = static_cast<Direction>(random() % 2);
    const size_t lag_count = random() % frames.size();
    frames = delay_direction(frames, direction, lag_count);
    SCOPED_TRACE(::testing::Message() << "seed " << seed << ", step " << step << ", index " << incomplete_index
                                      << ", defect " << static_cast<int>(defect) << ", direction " << int{direction}
                                      << ", lag " << lag_count);
    ASSERT_THAT(describe_flows(reassemble_frames(frames)), UnorderedElementsAreArray(descriptions));
    ASSERT_THAT(list_packet_counts(frames), UnorderedElementsAreArray(packet_counts));
  }
}

TEST(PortReuse, ConnectionWithoutItsHandshakeIsANewFlowAfterAReset) {
  const auto frames = join_connections(Connection().exchange_messages().send_segment(kToServer, "", kRst),
                                       Connection(700'000, 800'000).exchange_messages(), 3);
  EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("ask|reply|0", "ask|reply|0"));
}

TEST(PortReuse, ResetFromTheSenderOfTheSynIsNoRefusal) {
  const std::string reset = make_tcp_frame(kToServer, kRst | kAck, 0, "", 0x40000000);
  for (const size_t frame_count : {2, 3, 6}) {
    std::vector<std::string> frames = Connection().exchange_messages().frames;
    frames.resize(frame_count);
    frames.push_back(reset);
    EXPECT_THAT(list_packet_counts(frames), ElementsAre(frames.size()));
  }
}

// RFC 9293, figure 9: the server still has an earlier connection, and the client resets that one.
TEST(PortReuse, ResetOfAnEarlierConnectionDoesNotSplitTheHandshake) {
  for (const uint32_t old_number : {2'000'000'000U, 3'000'000'000U, 900'000U, 1'200'000U}) {
    const std::string challenge = make_tcp_frame(kToClient, kAck, 77, "", old_number);
    const std::string reset = make_tcp_frame(kToServer, kRst, old_number);
    const std::string abort = make_tcp_frame(kToServer, kRst | kAck, old_number, "", 77);
    const std::vector<std::string> connection = Connection(1'000'000, 500'000'000).exchange_messages().frames;
    const std::vector<std::vector<std::string>> prefixes{{challenge, reset, connection[0]},
                                                         {reset, connection[0]},
                                                         {abort, connection[0]},
                                                         {reset, connection[1], connection[0]}};
    for (size_t index = 0; index < prefixes.size(); ++index) {
      SCOPED_TRACE(::testing::Message() << "old_number " << old_number << ", index " << index);
      std::vector<std::string> frames = connection;
      frames.insert(frames.begin() + 1, prefixes[index].begin(), prefixes[index].end());
      EXPECT_THAT(list_packet_counts(frames), ElementsAre(frames.size()));
      EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("ask|reply|0"));
    }
  }
}

TEST(PortReuse, AnotherSynAfterAnIgnoredResetIsANewFlow) {
  for (const uint8_t flags : std::array<uint8_t, 2>{kRst, kRst | kAck}) {
    Connection attempt;
    attempt.frames = {attempt.frames[0], make_tcp_frame(kToServer, flags, 2'000'000'000, "", 77)};
    const auto frames = join_connections(attempt, Connection(6000, 14'000).exchange_messages(), 0);
    EXPECT_THAT(list_packet_counts(frames), ElementsAre(2, frames.size() - 2));
  }
}

TEST(PortReuse, ResetAfterTheSynClosesAOneWayFlow) {
  const std::string syn = make_tcp_frame(kToServer, kSyn, 1000);
  EXPECT_THAT(list_packet_counts({syn, make_tcp_frame(kToServer, kRst, 1001), syn}), ElementsAre(2, 1));
  EXPECT_THAT(list_packet_counts({syn, make_tcp_frame(kToServer, kPsh | kAck, 1001, "ask", 9001),
                                  make_tcp_frame(kToServer, kRst, 900'000), syn}),
              ElementsAre(3, 1));
}

TEST(PortReuse, LossAfterTheSynStartsNoFlow) {
  const std::vector<std::string> frames{make_tcp_frame(kToServer, kSyn, 1000),
                                        make_tcp_frame(kToServer, kAck, 6001, "x", 9001),
                                        make_tcp_frame(kToServer, kAck, 6002, "y", 9001)};
  EXPECT_THAT(describe_flows(reassemble_frames(frames)), ElementsAre("<5000>xy||5000"));
}

TEST(PortReuse, LossBesideAResetStartsNoFlow) {
  Connection connection = Connection().exchange_messages().exchange_messages();
  const std::string reset = make_tcp_frame(kToClient, kRst, connection.next_numbers[kToClient]);
  connection.frames.resize(6);
  connection.frames.push_back(reset);
  EXPECT_THAT(describe_flows(reassemble_frames(connection.send_segment(kToServer, "late").frames)),
              ElementsAre("ask<3>late|reply|8"));
}

TEST(PortReuse, CopyOfALaggingSynJoinsAConnectionThatWasAnsweredAndReset) {
  Connection connection;
  connection.frames.insert(connection.frames.begin(), std::string(connection.frames.front()));
  connection.exchange_messages().send_segment(kToClient, "", kRst | kAck);
  EXPECT_THAT(describe_flows(reassemble_frames(delay_direction(connection.frames, kToServer, 10))),
              ElementsAre("ask|reply|0"));
}

}  // namespace
}  // namespace eagerpipe::testing
