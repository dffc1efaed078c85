#include "tests/sink/sink_fixture.h"

namespace eagerpipe {
namespace {

class ReaderMemoryTest : public SinkFixture {
 protected:
  ReaderMemoryTest() { log_.capacity_bytes = 100'000'000; }

  void start_readers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      start_reader({});
    }
  }

  void expect_delivery_within_limit(const std::string& text) {
    for (RecordingReader& reader : readers_) {
      const std::string& received_text = reader.texts["1"];
      ASSERT_TRUE(wait_until([&] { return received_text.size() >= text.size(); }, 60s));
      ASSERT_TRUE(received_text == text);
    }
    EXPECT_LE(node_.pool.get_peak_bytes(), node_.pool.get_share_bytes(Reserve::kOutput));
  }
};

TEST_F(ReaderMemoryTest, SimultaneousReadersOfAStoredResultStayWithinTheOutputReserve) {
  const std::string text = create_lines(100'000);
  open_route(describe_route(1)).send_result({}, text);
  simulation_.run_for(1s);
  start_readers(500);
  expect_delivery_within_limit(text);
}

TEST_F(ReaderMemoryTest, FollowersOfANewResultStayWithinTheOutputReserve) {
  const std::string text = create_lines(12'000);
  start_readers(500);
  simulation_.run_for(1s);
  open_route(describe_route(1)).send_result({}, text);
  expect_delivery_within_limit(text);
}

/// Consumes no item until the test does.
struct PausedReader final : LinkHandler {
  void on_channel(std::unique_ptr<ChannelReceiver> receiver) override { channel = std::move(receiver); }
  void on_link_closed(const LinkError& error) override { ADD_FAILURE() << error.message; }

  std::unique_ptr<ChannelReceiver> channel;
};

TEST_F(ReaderMemoryTest, RepeatedRequestsOfAPausedReaderQueueOneNotice) {
  PausedReader reader;
  const auto link = peer_.transport.connect(node_.process.get_endpoint(1), Service::kConsumer, reader);
  link->send(Subscribe{});
  constexpr size_t kRequestCount = 50;
  for (size_t index = 0; index < kRequestCount; ++index) {
    link->send(ReadPartitions{std::vector<PartitionCursor>(4096, {.partition = 7})});
  }
  simulation_.run_for(1s);
  const RecordingChannel channel(std::move(reader.channel));
  simulation_.run_for(1s);
  size_t notice_count = 0;
  for (const ReceivedMessage& message : channel.messages) {
    notice_count += decode<PartitionsUnavailable>(message.body).partitions.size();
  }
  EXPECT_GE(notice_count, 1);
  EXPECT_LE(notice_count, kRequestCount);
}

}  // namespace
}  // namespace eagerpipe
