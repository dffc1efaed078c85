// Subscribers that send none of the optional fields of Subscribe, and so may not know pieces.
#include <gtest/gtest-spi.h>

#include "tests/sink/sink_fixture.h"

namespace eagerpipe {
namespace {

/// Reads partition 0 with the messages of release 0.1.0.
class MinimalReader final : LinkHandler, ReceiverHandler {
 public:
  MinimalReader(TestProcess& process, const Endpoint& sink, uint64_t consumer_id)
      : link_(process.transport.connect(sink, Service::kConsumer, *this)) {
    link_->send(MinimalSubscribe{consumer_id});
    link_->send(ReadPartitions{{{0, 0}}});
  }

  void commit_cursor(const PartitionCursor& cursor) { link_->send(CommitCursors{{cursor}}); }

  std::vector<ResultHeader> headers;
  std::vector<std::string> texts;
  std::string refusal;

 private:
  struct MinimalSubscribe {
    static constexpr uint8_t kType = Subscribe::kType;

    uint64_t consumer_id = 0;
    std::string tenant;
    std::string stream_name;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(consumer_id, tenant, stream_name);
    }
  };

  void on_message(MessageType type, ByteView body) override {
    if (type == SubscriptionRefused::kType) {
      refusal = decode<SubscriptionRefused>(body).message;
    }
  }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    channel_ = std::move(channel);
    channel_->set_handler(*this);
  }

  void on_readable() override {
    while (const ChannelItem* item = channel_->peek()) {
      if (item->type == ResultHeader::kType) {
        headers.push_back(decode<ResultHeader>(item->bytes.get_bytes()));
        texts.emplace_back();
      } else if (item->type == kDataType) {
        texts.back() += to_text(item->bytes.get_bytes());
      }
      channel_->consume(item->bytes.size());
    }
  }

  void on_link_closed(const LinkError& /*error*/) override {}
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  std::unique_ptr<Link> link_;
  std::unique_ptr<ChannelReceiver> channel_;
};

class WholeResultsTest : public SinkFixture {
 protected:
  MinimalReader& start_minimal_reader() { return reader_.emplace(peer_, node_.process.get_endpoint(1), kConsumerId); }

  /// Stores the pieces of kSplitResult for stream 1, and between them a result of stream 2.
  void store_interleaved_results() {
    const RecordingReader& observer = read_retained_results();
    ScriptedRoute& large_route = open_route(describe_route(1));
    ScriptedRoute& small_route = open_route(describe_route(2));
    log_.backup_bytes = log_.capacity_bytes / 10 * 6;
    large_route.send_result({.is_last = true}, kSplitResult);
    ASSERT_TRUE(wait_until([&] { return large_route.progress.is_waiting_for_space; }));
    small_route.send_result({}, "small\n");
    simulation_.run_for(500ms);
    log_.backup_bytes = 0;
    ASSERT_TRUE(wait_until([&] { return observer.headers.back().is_last; }));
    ASSERT_TRUE(observer.headers.front().is_partial && observer.texts.contains("2"));
    simulation_.run_for(1s);
  }

  /// Returns the cursor of a minimal reader that has stopped after stream 2's result, before any commit.
  PartitionCursor read_until_between_pieces(uint64_t consumer_id = kConsumerId) {
    store_interleaved_results();
    reader_.emplace(peer_, node_.process.get_endpoint(1), consumer_id);
    simulation_.run_for(1s);
    const PartitionCursor cursor = reader_->headers.at(0).cursor;
    reader_.reset();
    reload_partition();
    return cursor;
  }

  const std::string kSplitResult = create_lines(400'000);
  std::optional<MinimalReader> reader_;
};

TEST_F(WholeResultsTest, FollowingReaderGetsOneHeaderPerResult) {
  const MinimalReader& reader = start_minimal_reader();
  store_interleaved_results();
  ASSERT_TRUE(reader.texts == (std::vector<std::string>{"small\n", kSplitResult}));
  EXPECT_EQ(reader.headers[1].byte_count, kSplitResult.size());
  EXPECT_TRUE(reader.headers[1].is_last && !reader.headers[1].is_partial);
  EXPECT_EQ(reader.headers[1].piece_index + reader.headers[1].result_offset, 0);
}

TEST_F(WholeResultsTest, CursorBetweenPiecesDeletesNoneOfThem) {
  store_interleaved_results();
  start_minimal_reader();
  simulation_.run_for(1s);
  reader_->commit_cursor(reader_->headers.at(0).cursor);
  log_.backup_bytes = log_.capacity_bytes / 2;
  simulation_.run_for(2s);
  reload_partition();
  start_minimal_reader();
  simulation_.run_for(1s);
  ASSERT_TRUE(reader_->texts == std::vector{kSplitResult});
  reader_->commit_cursor(reader_->headers[0].cursor);
  EXPECT_TRUE(wait_until([&] { return log_.get_used_bytes() < 10'000; }));
}

TEST_F(WholeResultsTest, ResultLargerThanTheLogIsRefusedAndKept) {
  const MinimalReader& reader = start_minimal_reader();
  const std::string text = create_lines(2 * log_.capacity_bytes);
  open_route(describe_route(1)).send_result({}, text);
  ASSERT_TRUE(wait_until([&] { return !reader.refusal.empty(); }, 1min));
  EXPECT_TRUE(reader.headers.empty());

  RecordingReader& successor = start_reader();
  simulation_.run_for(1s);
  open_route(describe_route(1)).send_result({}, text);
  EXPECT_TRUE(wait_until([&] { return successor.texts["1"] == text; }));
}

TEST_F(WholeResultsTest, UpgradedClientGetsThePiecesBeforeItsCursor) {
  const PartitionCursor cursor = read_until_between_pieces();
  RecordingReader& reader = read_retained_results({.subscription = {kConsumerId}, .start_cursors = {cursor}});
  EXPECT_TRUE(reader.texts == (std::map<std::string, std::string>{{"1", kSplitResult}}));
  log_.backup_bytes = log_.capacity_bytes / 2;
  // Two streams, the cursor and the trim.
  EXPECT_TRUE(wait_until([&] { return log_.entries.size() == 4; }));
}

// An exporter skips what precedes its predecessor's cursor.
TEST_F(WholeResultsTest, SucceedingConsumerGetsTheResultAfterItsPredecessorsCursor) {
  const PartitionCursor cursor = read_until_between_pieces();
  consumers_ = {{kConsumerId + 1, "successor"}};
  set_map(0);
  RecordingReader& reader = read_retained_results({.subscription = {kConsumerId + 1}});
  ASSERT_EQ(reader.headers.size(), 2);
  EXPECT_GT(reader.headers[1].cursor.index, cursor.index);
  EXPECT_TRUE(reader.texts["1"] == kSplitResult);
}

TEST_F(WholeResultsTest, ConsumerThatHasCommittedAPieceDoesNotGetItAgain) {
  store_interleaved_results();
  const PartitionCursor cursor = readers_.front().headers.front().cursor;
  RecordingReader& first_reader = start_reader({.subscription = {kConsumerId}, .start_cursors = {cursor}});
  first_reader.client.set_paused(true);
  simulation_.run_for(1s);
  readers_.clear();
  const MinimalReader& reader = start_minimal_reader();
  EXPECT_TRUE(wait_until([&] { return !reader.refusal.empty(); }, 1min));
  EXPECT_EQ(std::ranges::count(reader.texts, kSplitResult), 0);
}

using WholeResultsKnownIssue = WholeResultsTest;

TEST_F(WholeResultsKnownIssue, UpgradedClientWithoutAConsumerGetsThePiecesBeforeItsCursor) {
  const PartitionCursor cursor = read_until_between_pieces(0);
  const std::string text = read_retained_results({.start_cursors = {cursor}}).texts["1"];
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(text == kSplitResult), "kSplitResult");
}

}  // namespace
}  // namespace eagerpipe
