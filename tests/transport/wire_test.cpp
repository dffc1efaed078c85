// A client that writes the bytes of docs/transport.md itself, right and wrong.

#include <gmock/gmock.h>

#include "tests/transport/raw_client.h"
#include "tests/transport/test_node.h"

namespace eagerpipe::transport {
namespace {

using testing::HasSubstr;

Bytes create_record(RecordKind kind, MessageType type = 0, ByteView body = {}) {
  Bytes bytes = encode(static_cast<uint32_t>(body.size()), uint32_t{1}, kind, type, uint16_t{0});
  append_bytes(bytes, body);
  return bytes;
}

class WireTest : public testing::Test {
 protected:
  void send_frame(FrameHeader header, ByteView body = {}) {
    header.body_bytes = std::max<size_t>(header.body_bytes, body.size());
    client.send(view_object(header));
    client.send(body);
    simulation.run_for(10ms);
  }

  void open_channel() {
    client.send_hello();
    send_frame({.kind = FrameKind::kControl, .flags = kPong}, create_record(RecordKind::kOpenChannel));
  }

  /// Also checks that the server is unharmed.
  void expect_error(const std::string& message) {
    EXPECT_TRUE(simulation.run_until([&] { return client.is_closed; }, 10s));
    EXPECT_THAT(std::string(to_text(client.input)), HasSubstr(message));
    simulation.run_for(10ms);
    EXPECT_EQ(server.pool.get_used_bytes(), 0);
    EXPECT_EQ(server.transport.get_status().granted_credit_bytes, 0);
    EXPECT_EQ(server.transport.get_status().connection_count, 0);
    TestNode other(simulation, "other");
    other.connect(server).open(9, 100'000);
    EXPECT_TRUE(simulation.run_until([&] { return server.get_received_bytes(9) == 100'000; }));
    other.process.kill();
  }

  Simulation simulation{5};
  TestNode server{simulation, "server"};
  SimulatedProcess& process = simulation.add_process("client");
  RawClient client{process, server.process.get_endpoint(kTestTcpPort)[0]};
};

TEST_F(WireTest, HandshakeAndFirstFrameHaveTheDocumentedBytes) {
  using namespace std::string_view_literals;
  client.send(
      to_bytes("EGPP\1\0\x23\0"
               "idididid"
               "\0\0\0\0\0\0\0\0"
               "\1\0\0\0"
               "\4\0\0\1\0"
               "\6\0\0\0secret"sv));
  simulation.run_for(10ms);
  ASSERT_EQ(client.input.size(), 8 + 13 + 96);
  EXPECT_EQ(to_text(client.input).substr(0, 9), "EGPP\1\0\x0d\0\0"sv);
  EXPECT_EQ(to_text(client.input).substr(21, 10), "\0\0\0\0\0\0\0\0\0\2"sv);
}

TEST_F(WireTest, ClientWithOneConnectionGetsCreditAndSendsAnItem) {
  open_channel();
  const auto status = read_object<FrameHeader>(ByteView(client.input).last(sizeof(FrameHeader)));
  EXPECT_EQ(status.acknowledged_control_count, 1);
  EXPECT_GE(status.credit_limit, kMinGrantBytes);
  send_frame({.kind = FrameKind::kData, .record_count = 1}, create_record(RecordKind::kItem, 1, encode(uint64_t{7})));
  EXPECT_TRUE(server.receivers.contains(7));
}

TEST_F(WireTest, ClientWhoseAnswersFollowItsDataKeepsItsLink) {
  client.send_hello();
  send_frame({.kind = FrameKind::kControl}, create_record(RecordKind::kOpenChannel));
  const Bytes record = create_record(RecordKind::kItem, 1, encode(uint64_t{7}, Bytes(100)));
  send_frame({.body_bytes = static_cast<uint32_t>(record.size()), .kind = FrameKind::kData, .record_count = 1});
  for (const uint8_t byte : record) {
    client.input.clear();
    client.send(view_object(byte));
    simulation.run_for(200ms);
    ASSERT_FALSE(client.input.empty());
  }
  EXPECT_TRUE(server.receivers.contains(7));
  EXPECT_FALSE(client.is_closed);
}

TEST_F(WireTest, OtherProtocol) {
  client.send(to_bytes("GET / HTTP/1.1\r\n\r\n"));
  expect_error("does not use the eagerpipe protocol");
}

TEST_F(WireTest, OtherVersion) {
  client.send(view_object(Preamble{.version = 2}));
  expect_error("protocol version 2 is not supported");
}

TEST_F(WireTest, OversizedHandshake) {
  client.send(view_object(Preamble{.body_bytes = 60'000}));
  expect_error("a handshake of 60000 bytes exceeds 2048");
}

TEST_F(WireTest, SilentConnection) {
  expect_error("");
}

TEST_F(WireTest, InvalidPathIndex) {
  client.send_hello({.path_index = 3});
  expect_error("invalid path_index");
}

TEST_F(WireTest, UnknownLinkToken) {
  client.send_hello({.link_token = 3});
  expect_error("the link was lost");
}

TEST_F(WireTest, OversizedFrame) {
  open_channel();
  send_frame({.body_bytes = 1U << 30, .kind = FrameKind::kData});
  expect_error("exceeds the limit of 262080");
}

TEST_F(WireTest, FrameWithoutCredit) {
  client.send_hello();
  send_frame({.flags = kPong});
  send_frame({.body_bytes = 1000, .kind = FrameKind::kData});
  expect_error("exceeds the link credit of 0 bytes");
}

TEST_F(WireTest, RecordBeyondItsFrame) {
  open_channel();
  const Bytes record = create_record(RecordKind::kItem, 0, Bytes(100));
  send_frame({.kind = FrameKind::kData, .record_count = 1}, ByteView(record).first(50));
  expect_error("a record of 100 bytes exceeds its frame");
}

TEST_F(WireTest, AcknowledgmentOfAnUnsentFrame) {
  open_channel();
  send_frame({.acknowledged_data_count = UINT64_MAX});
  expect_error("which was not sent");
}

TEST_F(WireTest, ReturnOfMoreCreditThanGranted) {
  open_channel();
  send_frame({.kind = FrameKind::kControl, .sequence = 1},
             create_record(RecordKind::kReturnCredit, 0, encode(uint64_t{1} << 40)));
  expect_error("bytes of link credit but has");
}

TEST_F(WireTest, GapThatIsNeverFilled) {
  open_channel();
  send_frame({.kind = FrameKind::kData, .record_count = 1, .sequence = 1},
             create_record(RecordKind::kItem, 0, Bytes(100)));
  for (int i = 0; i < 700; ++i) {
    send_frame({.flags = kPong});
  }
  expect_error("a missing frame did not arrive");
}

TEST_F(WireTest, WrongChecksum) {
  const Bytes hello = encode(Hello{.connection_number = 1, .service = Service::kRoute, .credential = "secret"});
  client.send(view_object(Preamble{.body_bytes = static_cast<uint16_t>(hello.size())}));
  client.send(hello);
  send_frame({.checksum = 1});
  expect_error("a frame has a wrong checksum");
}

}  // namespace
}  // namespace eagerpipe::transport
