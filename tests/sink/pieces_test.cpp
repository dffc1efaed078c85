#include <gtest/gtest-spi.h>

#include "sink/sink_entries.h"
#include "tests/sink/minimal_reader.h"
#include "tests/sink/sink_fixture.h"

namespace eagerpipe {
namespace {

class PiecesTest : public SinkFixture {
 protected:
  /// Leaves the first pieces of `kLargeResult` in the sink, released, and returns the reader that has them.
  RecordingReader& store_first_pieces() {
    ScriptedRoute& route = open_route(describe_route(1));
    route.send_result({}, kLargeResult);
    EXPECT_TRUE(wait_until([&] { return route.progress.is_waiting_for_space; }));
    routes_.clear();
    log_.backup_bytes = log_.capacity_bytes / 10 * 4;
    RecordingReader& reader = start_reader();
    EXPECT_TRUE(wait_until([&] { return log_.get_used_bytes() < 250'000; }));
    log_.backup_bytes = log_.capacity_bytes;
    EXPECT_TRUE(wait_until([&] { return log_.get_used_bytes() < 10'000; }));
    log_.backup_bytes = 0;
    reload_partition();
    return reader;
  }

  const std::string kLargeResult = create_lines(5'000'000);
};

TEST_F(PiecesTest, OrdinaryResultIsOneEntryWithoutPieceFields) {
  RecordingReader& reader = start_reader();
  open_route(describe_route(1)).send_result({.is_last = true}, create_lines(100'000));
  ASSERT_TRUE(wait_until([&] { return !reader.headers.empty(); }));
  EXPECT_EQ(reader.texts["1"], create_lines(100'000));
  EXPECT_TRUE(reader.headers[0].is_last && !reader.headers[0].is_partial);
  EXPECT_EQ(log_.entries.at(reader.headers[0].cursor.index).metadata.size(),
            21 + encode(reader.headers[0].stream).size());
}

TEST_F(PiecesTest, ResultLargerThanLogArrivesWholeAndInOrder) {
  RecordingReader& reader = start_reader();
  ScriptedRoute& route = open_route(describe_route(1));
  route.send_result({.is_last = true}, kLargeResult);
  ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
  simulation_.run_for(100ms);
  EXPECT_TRUE(reader.texts["1"] == kLargeResult);
  uint64_t offset = 0;
  for (size_t index = 0; index < reader.headers.size(); ++index) {
    const ResultHeader& header = reader.headers[index];
    EXPECT_EQ(header.piece_index, index);
    EXPECT_EQ(header.result_offset, std::exchange(offset, offset + header.byte_count));
    EXPECT_EQ(header.is_partial, index + 1 < reader.headers.size());
    EXPECT_EQ(header.is_last, !header.is_partial);
    EXPECT_LT(header.byte_count, log_.capacity_bytes / 2);
  }
  EXPECT_EQ(get_status()["result_count"], 1);
}

TEST_F(PiecesTest, ManyUnfinishedResultsDoNotWaitForEachOther) {
  RecordingReader& reader = start_reader();
  const std::string text = create_lines(100'000);
  for (uint64_t number = 1; number <= 60; ++number) {
    open_route(describe_route(number));
  }
  for (ScriptedRoute& route : routes_) {
    route.send_result({}, text);
  }
  ASSERT_TRUE(wait_until([&] { return get_status()["result_count"] == routes_.size(); }));
  simulation_.run_for(100ms);
  for (const ScriptedRoute& route : routes_) {
    EXPECT_TRUE(reader.texts[route.open.stream.name] == text);
  }
  EXPECT_EQ(get_status()["suspension_count"], 0);
}

TEST_F(PiecesTest, NoPieceIsVisibleBeforeItsChunkIsAccepted) {
  RecordingReader& reader = start_reader();
  ScriptedRoute& route = open_route(describe_route(1));
  route.send_result({}, kLargeResult, false);
  simulation_.run_for(5s);
  EXPECT_TRUE(reader.headers.empty());
  EXPECT_LT(log_.get_used_bytes(), log_.capacity_bytes / 2);
  route.accept_chunks(1);
  EXPECT_TRUE(wait_until([&] { return reader.texts["1"].size() == kLargeResult.size(); }));
}

TEST_F(PiecesTest, ReplaySkipsPiecesThatAreReleasedAlready) {
  RecordingReader& reader = store_first_pieces();
  ScriptedRoute& route = open_route(describe_route(1));
  EXPECT_TRUE(route.attached->has_partial_result);
  EXPECT_EQ(route.attached->committed_count, 0);
  route.send_result({}, kLargeResult);
  ASSERT_TRUE(wait_until([&] { return !reader.headers.back().is_partial; }));
  EXPECT_TRUE(reader.texts["1"] == kLargeResult);
}

TEST_F(PiecesTest, QuarantineAfterPiecesIsDeliveredWhole) {
  RecordingReader& reader = store_first_pieces();
  const std::string prefix = reader.texts["1"];
  open_route(describe_route(1)).send_result({.is_quarantined = true}, "error\n");
  ASSERT_TRUE(wait_until([&] { return !reader.headers.back().is_partial; }));
  EXPECT_TRUE(reader.texts["1"] == prefix + "error\n");
  EXPECT_EQ(reader.headers.back().result_offset, prefix.size());
}

TEST_F(PiecesTest, ResultAfterPiecesRepeatsNoEventIndex) {
  RecordingReader& reader = store_first_pieces();
  const std::string prefix = reader.texts["1"];
  open_route(describe_route(1)).send_result({.is_quarantined = true}, "{\"event_index\":0}\n");
  ASSERT_TRUE(wait_until([&] { return !reader.headers.back().is_partial; }));
  EXPECT_GE(nlohmann::json::parse(reader.texts["1"].substr(prefix.size()))["event_index"],
            std::ranges::count(prefix, '\n'));
}

TEST_F(PiecesTest, OtherPipelineVersionAfterPiecesIsDeliveredWhole) {
  RecordingReader& reader = store_first_pieces();
  const std::string prefix = reader.texts["1"];
  RouteOpen open = describe_route(1);
  open.pipeline_version = 2;
  open_route(open).send_result({}, create_lines(2'000'000, 'b'));
  ASSERT_TRUE(wait_until([&] { return !reader.headers.back().is_partial; }));
  EXPECT_TRUE(reader.texts["1"] == prefix + create_lines(2'000'000, 'b'));
}

TEST_F(PiecesTest, LineLargerThanLogIsJoinedByTheClient) {
  RecordingReader& reader = start_reader();
  const std::string text = "first\n" + std::string(3'000'000, 'x') + "\nlast\n";
  open_route(describe_route(1)).send_result({}, text);
  ASSERT_TRUE(wait_until([&] { return !reader.headers.empty() && !reader.headers.back().is_partial; }));
  EXPECT_TRUE(reader.texts["1"] == text);
  EXPECT_TRUE(reader.missing_results.empty());
}

TEST_F(PiecesTest, LongLinesThatFitOneByOneAreNotCut) {
  RecordingReader& reader = start_reader();
  const std::string line = std::string(300'000, 'x') + "\n";
  for (uint64_t number = 1; number <= 8; ++number) {
    open_route(describe_route(number));
  }
  EXPECT_TRUE(send_through_resets(line, reader));
  EXPECT_EQ(reader.headers.size(), 8);
}

TEST_F(PiecesTest, LineThatOtherTenantsLeaveNoSpaceForIsCut) {
  RecordingReader& reader = start_reader();
  log_.backup_bytes = log_.capacity_bytes / 10 * 8;
  const std::string line = std::string(300'000, 'x') + "\n";
  open_route(describe_route(1));
  ASSERT_TRUE(send_through_resets(line, reader));
  EXPECT_TRUE(wait_until([&] { return reader.texts["1"] == line; }));
}

TEST_F(PiecesTest, ReaderThatStartsWithinLineIsToldAndGetsNoFragment) {
  RecordingReader& first_reader = start_reader();
  open_route(describe_route(1)).send_result({}, std::string(600'000, 'x') + "\nlast\n");
  ASSERT_TRUE(wait_until([&] { return first_reader.headers.size() == 2; }));
  RecordingReader& reader = read_retained_results({.start_cursors = {first_reader.headers[0].cursor}});
  EXPECT_EQ(reader.texts["1"], "last\n");
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, ResultsMissing::Cause::kLost);
}

TEST_F(PiecesTest, StreamEntryOfFirstReleaseHasNoPieces) {
  log_.lose_partition();
  const RouteOpen open = describe_route(1);
  const std::vector<ShardId> hops(4, ShardId{3, 1});
  log_.entries[log_.last_index = 1] = {
      open.stream_id, encode(open.stream, StreamEpoch{}, uint64_t{7}, false, hops, uint8_t{2}, uint64_t{9})};
  log_.acquire_partition();
  const RouteAttached attached = open_route(open).attached.value();
  EXPECT_EQ(attached.committed_count, 7);
  EXPECT_FALSE(attached.has_partial_result);
}

TEST_F(PiecesTest, MalformedInputThatTheTimerReadsClosesOnlyItsRoute) {
  ScriptedRoute& route = open_route(describe_route(1));
  log_.backup_bytes = 2 * log_.capacity_bytes;
  route.send_result({}, "a\n");
  route.send_result({.sequence = 5}, "b\n");
  ASSERT_TRUE(wait_until([&] { return route.progress.is_waiting_for_space; }));
  log_.backup_bytes = 0;
  ASSERT_TRUE(wait_until([&] { return route.reset.has_value(); }));
  EXPECT_EQ(route.reset->message, "result 5 precedes result 1");
  EXPECT_EQ(open_route(describe_route(1)).attached->committed_count, 1);
}

TEST_F(PiecesTest, ConsumerOfAnEarlierReleaseIsRefusedAndLosesNothing) {
  const std::string text = create_lines(400'000);
  open_route(describe_route(1)).send_result({.is_last = true}, text);
  const MinimalReader consumer(peer_, node_.process.get_endpoint(1),
                               {.consumer_id = kConsumerId, .rereads_after_rollback = false});
  simulation_.run_for(1min);
  EXPECT_TRUE(consumer.headers.empty());
  EXPECT_NE(consumer.refusal.find("upgrade"), std::string::npos) << consumer.refusal;
  EXPECT_TRUE(read_retained_results({.subscription = {kConsumerId, "acme"}}).texts["1"] == text);
  EXPECT_FALSE(
      decode<Subscribe>(encode(kConsumerId, std::string(), std::string(), false, true)).rereads_after_rollback);
}

using PiecesKnownIssue = PiecesTest;

TEST_F(PiecesKnownIssue, ReaderWithOnlyItsCursorGetsTheRestOfACutLine) {
  RecordingReader& first_reader = start_reader();
  const std::string line = std::string(600'000, 'x') + "\n";
  open_route(describe_route(1)).send_result({}, line);
  ASSERT_TRUE(wait_until([&] { return first_reader.headers.size() == 2; }));
  const std::string text = read_retained_results({.start_cursors = {first_reader.headers[0].cursor}}).texts["1"];
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(text == line), "text == line");
}

}  // namespace
}  // namespace eagerpipe
