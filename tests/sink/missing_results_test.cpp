#include <gtest/gtest-spi.h>

#include "base/error.h"
#include "client/gap_detector.h"
#include "sink/sink_entries.h"
#include "tests/sink/minimal_reader.h"
#include "tests/sink/sink_fixture.h"

namespace eagerpipe {
namespace {

using Cause = ResultsMissing::Cause;

class MissingResultsTest : public SinkFixture {
 protected:
  /// Stores results whose only line is their sequence.
  void store_results(uint64_t first_sequence, uint64_t end_sequence, const std::string& tenant = "acme") {
    RouteOpen open = describe_route(tenant == "acme" ? 1 : 2, tenant);
    open.result_count = first_sequence;
    ScriptedRoute& route = open_route(open);
    for (uint64_t sequence = first_sequence; sequence < end_sequence; ++sequence) {
      route.send_result({.sequence = sequence}, fmt::format("{}\n", sequence));
    }
    ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == end_sequence; }));
  }

  /// The consumer reads and commits everything, and stops.
  std::vector<ResultHeader> consume_results() {
    RecordingReader& reader = start_reader();
    simulation_.run_for(1s);
    EXPECT_TRUE(reader.missing_results.empty());
    std::vector<ResultHeader> headers = reader.headers;
    readers_.clear();
    return headers;
  }

  void delete_committed_results() {
    log_.backup_bytes = log_.capacity_bytes;
    simulation_.run_for(1s);
    log_.backup_bytes = 0;
  }

  /// Streams 1 to `stream_count` end with their first result, and ingress confirms that.
  void finish_and_release_streams(uint64_t stream_count) {
    for (uint64_t number = 1; number <= stream_count; ++number) {
      ScriptedRoute& route = open_route(describe_route(number));
      route.send_result({.is_last = true}, "0\n");
      ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
      finished_stream_ids_.insert(route.open.stream_id);
    }
    routes_.clear();
    consume_results();
    delete_committed_results();
    ASSERT_TRUE(wait_until([&] { return get_status()["stored_stream_count"] == 0; }, 1min));
    simulation_.run_for(1s);
  }

  void recover_ingress() {
    ++ingress_history_;
    set_map(0);
    simulation_.run_for(100ms);
  }

  RouteAttached attach_recovered_stream(uint64_t number) {
    RouteOpen open = describe_route(number);
    open.min_final_count = 1;
    return open_route(open).attached.value();
  }

  void start_from_disks(EntryIndex index_offset) {
    simulation_.run_for(1s);
    readers_.clear();
    log_.lose_partition();
    log_.last_index = index_offset;
    set_map(0, index_offset);
    log_.acquire_partition();
  }

  /// The count of `error` events in the retained results, once the sink has asked ingress about its streams.
  size_t count_error_results() {
    simulation_.run_for(10s);
    return std::ranges::count_if(read_retained_results().texts,
                                 [](const auto& stream) { return stream.second.find("error") != std::string::npos; });
  }

  /// Stream `number` ends, and the sink deletes all results and forgets it. Returns its first entry.
  auto finish_and_release_stream(uint64_t number) {
    const uint64_t stream_count = get_status()["stored_stream_count"];
    ScriptedRoute& route = open_route(describe_route(number));
    auto first_entry = *log_.entries.rbegin();
    route.send_result({.is_last = true}, "0\n");
    EXPECT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
    finished_stream_ids_.insert(route.open.stream_id);
    routes_.clear();
    consume_results();
    delete_committed_results();
    EXPECT_TRUE(wait_until([&] { return get_status()["stored_stream_count"] == stream_count; }, 1min));
    return first_entry;
  }

  void recover_partition(const std::function<bool(EntryIndex)>& is_lost) {
    log_.lose_partition();
    std::erase_if(log_.entries, [&](const auto& entry) { return is_lost(entry.first); });
    log_.last_index = EntryIndex{1} << kHistoryIndexShift;
    set_map(1);
    log_.acquire_partition();
  }
};

TEST_F(MissingResultsTest, OnlyReadersBehindADeletionAreTold) {
  store_results(0, 1, "globex");
  store_results(0, 3);
  const std::vector<ResultHeader> headers = consume_results();
  delete_committed_results();
  store_results(3, 4);
  reload_partition();

  RecordingReader& reader = read_retained_results();
  EXPECT_EQ(reader.texts, (std::map<std::string, std::string>{{"1", "3\n"}, {"2", "0\n"}}));
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, Cause::kDeleted);
  EXPECT_EQ(reader.missing_results[0].stream.tenant, "acme");
  EXPECT_EQ(reader.missing_results[0].cursor.index, headers[2].cursor.index);
  EXPECT_EQ(read_retained_results({.start_cursors = {headers[1].cursor}}).missing_results.size(), 1);
  EXPECT_TRUE(read_retained_results({.start_cursors = {headers[2].cursor}}).missing_results.empty());
  EXPECT_TRUE(read_retained_results({.subscription = {.tenant = "globex"}}).missing_results.empty());
}

TEST_F(MissingResultsTest, CursorFromAfterABackupGetsANoticeAndEveryNewResult) {
  store_results(0, 2);
  const auto backup = log_.entries;
  store_results(0, 3, "globex");
  const std::vector<ResultHeader> headers = read_retained_results().headers;
  readers_.clear();
  log_.lose_partition();
  log_.entries = backup;
  log_.last_index = 1000;
  set_map(0, log_.last_index);
  log_.acquire_partition();
  store_results(2, 4);

  RecordingReader& reader = read_retained_results({.start_cursors = {headers.back().cursor}});
  EXPECT_EQ(reader.texts["1"], "2\n3\n");
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, Cause::kRecovered);
  EXPECT_TRUE(read_retained_results({.start_cursors = {reader.missing_results[0].cursor}}).missing_results.empty());
  EXPECT_TRUE(read_retained_results({.start_cursors = {headers[1].cursor}}).missing_results.empty());
  EXPECT_TRUE(read_retained_results().missing_results.empty());
}

TEST_F(MissingResultsTest, RestoreIsReportedOnceThroughLaterStarts) {
  start_from_disks(1000);
  const PartitionCursor cursor = read_retained_results({.start_cursors = {{0, 5}}}).missing_results.at(0).cursor;
  start_from_disks(2000);
  store_results(0, 1);
  start_from_disks(3000);
  const RecordingReader& reader = read_retained_results({.start_cursors = {cursor}});
  EXPECT_TRUE(reader.missing_results.empty());
  EXPECT_EQ(reader.headers.size(), 1);
}

TEST_F(MissingResultsTest, ReturnToLaterDisksDeliversTheirUnreadResults) {
  store_results(0, 1);
  const auto earlier_entries = log_.entries;
  store_results(1, 2);
  const PartitionCursor cursor = read_retained_results().headers.back().cursor;
  store_results(2, 4);
  const auto later_entries = log_.entries;
  const auto restore_entries = [&](const auto& entries, EntryIndex index_offset) {
    start_from_disks(index_offset);
    log_.entries = entries;
    reload_partition();
  };
  restore_entries(earlier_entries, 1'000'000);
  ConsumerOptions options{.subscription = {kConsumerId, "acme", "", true}, .start_cursors = {cursor}};
  const ConsumerClient& client = read_retained_results(options).client;
  options.start_cursors[0].index = client.get_cursor_index(0);
  options.skipped_ranges[0] = client.get_skipped_ranges(0);

  restore_entries(later_entries, 2'000'000);
  // This reader commits its cursor, and has not stored the results when the sink needs their space.
  start_reader(options).client.set_paused(true);
  delete_committed_results();
  readers_.clear();
  RecordingReader& reader = read_retained_results(options);
  EXPECT_EQ(reader.texts["1"], "2\n3\n");
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, Cause::kRecovered);
}

TEST_F(MissingResultsTest, OtherEntriesBetweenResultsDisplaceNoSkippedRange) {
  constexpr uint64_t kResultCount = 12;
  store_results(0, 1);
  const PartitionCursor cursor = read_retained_results().headers.back().cursor;
  start_from_disks(1'000'000);
  for (uint64_t sequence = 1; sequence < kResultCount; ++sequence) {
    store_results(sequence, sequence + 1);
    simulation_.run_for(1s);
    log_.lose_partition();
    log_.last_index += 3'000'000;
    log_.acquire_partition();
  }
  const EntryIndex second_start_index = log_.last_index + 10;
  start_from_disks(second_start_index);
  store_results(kResultCount, kResultCount + 1);

  const RecordingReader& reader = read_retained_results({.start_cursors = {cursor}});
  ASSERT_EQ(reader.headers.size(), kResultCount);
  const SkippedRanges& ranges = reader.client.get_skipped_ranges(0);
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_TRUE(ranges[0].includes_index(cursor.index + 1));
  EXPECT_TRUE(ranges[1].includes_index(second_start_index));
}

TEST_F(MissingResultsTest, ReaderThatStartsAtItsCommittedCursorRecordsTheIndexesBeforeIt) {
  start_from_disks(1000);
  store_results(0, 1);
  consume_results();
  const RecordingReader& reader = read_retained_results({.subscription = {kConsumerId, "acme"}});
  store_results(1, 3);
  ASSERT_TRUE(wait_until([&] { return reader.headers.size() == 2; }));
  const SkippedRanges& ranges = reader.client.get_skipped_ranges(0);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_TRUE(ranges[0].includes_index(500));
}

TEST_F(MissingResultsTest, LowerCursorOfAnotherLinkReplacesNoCommit) {
  store_results(0, 5);
  const std::vector<ResultHeader> headers = read_retained_results().headers;
  MinimalReader killed_reader(peer_, node_.process.get_endpoint(1), {kConsumerId});
  MinimalReader successor(peer_, node_.process.get_endpoint(1), {kConsumerId});
  log_.is_commit_paused = true;
  killed_reader.commit_cursor(headers[4].cursor.index);
  simulation_.run_for(50ms);
  successor.commit_cursor(headers[1].cursor.index);
  simulation_.run_for(50ms);
  log_.is_commit_paused = false;
  reload_partition();
  EXPECT_TRUE(read_retained_results({.subscription = {kConsumerId, "acme"}}).headers.empty());
}

TEST_F(MissingResultsTest, ReaderOfOneStreamNoticesTheDeletionOfItsLastResults) {
  const auto check_deletion = [&](GapDetector detector, const std::string& name) {
    detector.check_missing_results(read_retained_results({.subscription = {0, "acme", name}}).missing_results.at(0),
                                   true);
    readers_.clear();
  };
  const GapDetector early_detector(true);
  GapDetector paused_detector(true);
  GapDetector complete_detector(true);
  ScriptedRoute& route = open_route(describe_route(1));
  route.send_result({}, "0\n");
  route.send_result({.sequence = 1, .is_last = true}, "1\n");
  const std::vector<ResultHeader> headers = consume_results();
  ASSERT_EQ(headers.size(), 2);
  paused_detector.record_result(headers[0]);
  std::ranges::for_each(headers, [&](const ResultHeader& header) { complete_detector.record_result(header); });
  delete_committed_results();
  EXPECT_THROW(check_deletion(early_detector, "1"), Error);
  EXPECT_NO_THROW(check_deletion(early_detector, "other"));
  EXPECT_TRUE(read_retained_results({.subscription = {.stream_name = "1"}}).missing_results.at(0).is_stream_deleted);
  EXPECT_THROW(check_deletion(paused_detector, "1"), Error);
  EXPECT_NO_THROW(check_deletion(complete_detector, "1"));

  finished_stream_ids_.insert(route.open.stream_id);
  routes_.clear();
  ASSERT_TRUE(wait_until([&] { return get_status()["stored_stream_count"] == 0; }, 1min));
  EXPECT_THROW(check_deletion(paused_detector, "1"), Error);
  EXPECT_NO_THROW(check_deletion(complete_detector, "1"));
}

TEST_F(MissingResultsTest, ReaderOfOneStreamNoticesADeletedGenerationBeforeARetainedOne) {
  const auto store_generation = [&](uint32_t generation) {
    RouteOpen open = describe_route(generation + 1);
    open.stream = {"acme", "site", generation};
    ScriptedRoute& route = open_route(open);
    route.send_result({.is_last = true}, "0\n");
    ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
  };
  store_generation(0);
  store_generation(1);
  const std::vector<ResultHeader> headers = consume_results();
  ASSERT_EQ(headers.size(), 2);
  delete_committed_results();
  store_generation(2);
  const RecordingReader& reader = read_retained_results({.subscription = {0, "acme", "site"}});
  const auto resume_read = [&](GapDetector detector) {
    detector.check_missing_results(reader.missing_results.at(0), true);
    detector.record_result(reader.headers.at(0));
  };
  GapDetector detector(true);
  EXPECT_THROW(resume_read(detector), Error);
  detector.record_result(headers[0]);
  EXPECT_THROW(resume_read(detector), Error);
  detector.record_result(headers[1]);
  EXPECT_NO_THROW(resume_read(detector));
  GapDetector late_detector(true);
  late_detector.check_missing_results(reader.missing_results.at(0), false);
  EXPECT_NO_THROW(resume_read(late_detector));
}

TEST_F(MissingResultsTest, ReaderOfOneStreamNoticesADeletionAmongInterleavedGenerations) {
  std::vector<ScriptedRoute*> routes;
  for (uint32_t generation = 0; generation < 2; ++generation) {
    RouteOpen open = describe_route(generation + 1);
    open.stream = {"acme", "site", generation};
    routes.push_back(&open_route(open));
  }
  const auto store_result = [&](uint32_t generation, uint64_t sequence, bool is_last) {
    routes[generation]->send_result({.sequence = sequence, .is_last = is_last}, "0\n");
    ASSERT_TRUE(wait_until([&] { return routes[generation]->progress.committed_count == sequence + 1; }));
  };
  store_result(0, 0, false);
  store_result(1, 0, false);
  store_result(0, 1, true);
  const std::vector<ResultHeader> headers = consume_results();
  ASSERT_EQ(headers.size(), 3);
  delete_committed_results();
  store_result(1, 1, true);
  const ResultsMissing deletion = read_retained_results({.subscription = {0, "acme", "site"}}).missing_results.at(0);
  GapDetector detector(true);
  for (const ResultHeader& header : headers) {
    EXPECT_THROW(detector.check_missing_results(deletion, true), Error);
    detector.record_result(header);
  }
  EXPECT_NO_THROW(detector.check_missing_results(deletion, true));
}

TEST_F(MissingResultsTest, DeletionOfAnotherTenantHidesNoRestore) {
  start_from_disks(1000);
  store_results(0, 1);
  consume_results();
  delete_committed_results();
  const RecordingReader& reader =
      read_retained_results({.subscription = {.tenant = "globex"}, .start_cursors = {{0, 5}}});
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, Cause::kRecovered);
}

TEST_F(MissingResultsTest, ResultsKeepTheOriginsOfTheirChunks) {
  RouteOpen open = describe_route(1);
  open.origins = {{0, 7}, {2, 9}};
  ScriptedRoute& route = open_route(open);
  for (uint64_t sequence = 0; sequence < 4; ++sequence) {
    route.send_result({.sequence = sequence}, create_lines(sequence % 2 == 0 ? 100 : 20'000));
  }
  ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 4; }));
  reload_partition();
  const std::vector<ResultHeader> headers = read_retained_results().headers;
  ASSERT_GE(headers.size(), 4);
  for (const ResultHeader& header : headers) {
    EXPECT_EQ(header.origin_id, header.sequence < 2 ? 7 : 9);
  }
}

TEST_F(MissingResultsTest, ResultsOutlastTheLossOfTheirStreamsEntry) {
  store_results(0, 3);
  recover_partition(
      [&](EntryIndex index) { return get_sink_entry_kind(log_.entries[index].key) == SinkEntryKind::kStream; });
  EXPECT_EQ(read_retained_results().texts["1"], "0\n1\n2\n");
  store_results(2, 4);
  reload_partition();
  EXPECT_EQ(read_retained_results().texts["1"], "0\n1\n2\n3\n");
}

TEST_F(MissingResultsTest, CursorBeyondTheEndIsRefused) {
  RecordingReader& reader = start_reader({.start_cursors = {{0, 3}}});
  reader.may_be_refused = true;
  simulation_.run_for(1s);
  store_results(0, 5);
  simulation_.run_for(1s);
  EXPECT_TRUE(reader.headers.empty());
  EXPECT_TRUE(reader.refusal.starts_with("cursor 3 is outside the indexes")) << reader.refusal;
  EXPECT_EQ(read_retained_results().headers.size(), 5);
}

TEST_F(MissingResultsTest, IsolatedPrimaryNeitherEndsAReadNorKeepsAFollowingReader) {
  store_results(0, 2);
  RecordingReader& following_reader = read_retained_results();
  log_.is_isolated = true;
  RecordingReader& new_reader = start_reader({});
  simulation_.run_for(5s);
  EXPECT_EQ(new_reader.headers.size(), 2);
  EXPECT_FALSE(new_reader.is_caught_up);
  EXPECT_EQ(following_reader.client.count_unavailable_partitions(), 1);
}

TEST_F(MissingResultsTest, DestinationBehindItsConsumerGetsRetainedResultsAgain) {
  store_results(0, 3);
  const std::vector<ResultHeader> headers = consume_results();
  ConsumerOptions options{.subscription = {kConsumerId, "acme"}, .start_cursors = {headers[0].cursor}};
  EXPECT_TRUE(read_retained_results(options).headers.empty());
  options.subscription.ignores_committed_cursors = true;
  EXPECT_EQ(read_retained_results(options).texts["1"], "1\n2\n");

  delete_committed_results();
  const ResultsMissing missing = read_retained_results(options).missing_results.at(0);
  EXPECT_EQ(missing.cause, Cause::kDeleted);
  EXPECT_EQ(missing.committed_index, missing.cursor.index);
}

TEST_F(MissingResultsTest, ReaderOfADeletedConsumerIsRefusedBeforeAnyDeletion) {
  read_retained_results({.subscription = {kConsumerId, "acme"}}).may_be_refused = true;
  consumers_.clear();
  set_map(0);
  EXPECT_EQ(get_status()["subscription_count"], 0);
}

TEST_F(MissingResultsTest, TrimOfFirstReleaseIsReportedButNotToItsConsumer) {
  store_results(0, 3);
  const std::vector<ResultHeader> headers = consume_results();
  delete_committed_results();
  log_.lose_partition();
  ASSERT_EQ(get_sink_entry_kind(log_.entries.rbegin()->second.key), SinkEntryKind::kTrim);
  log_.entries.rbegin()->second.metadata.clear();
  log_.acquire_partition();
  EXPECT_EQ(read_retained_results({.subscription = {.tenant = "acme"}}).missing_results.size(), 1);
  EXPECT_TRUE(read_retained_results({.start_cursors = {headers[2].cursor}}).missing_results.empty());
}

/// Version 0.1.0 has deleted three results of "acme", which followed one of "globex".
class OldTrimTest : public MissingResultsTest {
 protected:
  /// Returns the count of deletions that a reader of "acme" is told of, if it has only the first result.
  size_t count_reported_deletions(bool has_other_consumer) {
    store_results(0, 1, "globex");
    if (has_other_consumer) {
      consumers_.push_back({kConsumerId + 1, "other", "globex"});
      set_map(0);
      start_reader({.subscription = {kConsumerId + 1, "globex"}});
      simulation_.run_for(1s);
      readers_.clear();
    }
    store_results(0, 3);
    const std::vector<ResultHeader> headers = consume_results();
    delete_committed_results();
    log_.lose_partition();
    std::erase_if(log_.entries,
                  [](const auto& entry) { return get_sink_entry_kind(entry.second.key) == SinkEntryKind::kTrim; });
    log_.entries[++log_.last_index] = {.key = get_tenant_key("acme", SinkEntryKind::kTrim)};
    log_.acquire_partition();
    return read_retained_results({.subscription = {.tenant = "acme"}, .start_cursors = {headers.at(0).cursor}})
        .missing_results.size();
  }
};

TEST_F(OldTrimTest, OldDeletionIsReportedToARestoredReader) {
  EXPECT_EQ(count_reported_deletions(false), 1U);
}

TEST_F(OldTrimTest, OldDeletionBesideAnotherTenantsCursorIsReported) {
  EXPECT_EQ(count_reported_deletions(true), 1U);
}

TEST_F(MissingResultsTest, TrimOfFirstReleaseIsNotReportedAfterARestore) {
  store_results(0, 3);
  const EntryIndex last_deleted_index = consume_results().back().cursor.index;
  delete_committed_results();
  log_.entries.rbegin()->second.metadata.clear();
  start_from_disks(1'000'000);
  store_results(3, 4);
  const EntryIndex next_index = consume_results().back().cursor.index;
  start_from_disks(2'000'000);
  const RecordingReader& reader = read_retained_results(
      {.start_cursors = {{0, next_index + 100}}, .skipped_ranges = {{0, {{last_deleted_index, next_index}}}}});
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, Cause::kRecovered);
}

TEST_F(MissingResultsTest, RecoveryNamesTheLostResultsOfAStream) {
  store_results(0, 5);
  const std::vector<ResultHeader> headers = read_retained_results().headers;
  recover_partition(
      [&](EntryIndex index) { return index == headers[1].cursor.index || index == headers[2].cursor.index; });
  RecordingReader& reader = read_retained_results();
  EXPECT_EQ(reader.texts["1"], "0\n3\n4\n");
  ASSERT_EQ(reader.missing_results.size(), 2);
  const ResultsMissing& lost = reader.missing_results[0];
  EXPECT_EQ(std::tuple(lost.cause, lost.stream.name, lost.first_sequence, lost.last_sequence),
            std::tuple(Cause::kLost, "1", 1, 2));
  EXPECT_EQ(reader.missing_results[1].cause, Cause::kRecovered);
}

TEST_F(MissingResultsTest, CursorOfLostHistoryNeitherSkipsNorRepeats) {
  store_results(0, 5);
  const std::vector<ResultHeader> headers = consume_results();
  recover_partition([&](EntryIndex index) { return index > headers[1].cursor.index; });
  store_results(5, 6);
  RecordingReader& reader =
      read_retained_results({.subscription = {kConsumerId, "acme"}, .start_cursors = {headers[4].cursor}});
  EXPECT_EQ(reader.texts["1"], "5\n");
  ASSERT_EQ(reader.missing_results.size(), 2);
  EXPECT_EQ(reader.missing_results[1].first_sequence, 2);
  simulation_.run_for(1s);
  EXPECT_FALSE(reader.client.has_unconfirmed_commits());
}

TEST_F(MissingResultsTest, CursorBeyondTheEndIsNotServed) {
  store_results(0, 1);
  RecordingReader& reader = start_reader({.start_cursors = {{0, 1000}}});
  reader.may_be_refused = true;
  simulation_.run_for(1s);
  EXPECT_FALSE(reader.is_caught_up);
  EXPECT_EQ(reader.client.count_unavailable_partitions(), 1);
}

TEST_F(MissingResultsTest, EachReaderIsToldOfAnIngressRecoveryOnce) {
  const RecordingReader& following_reader = read_retained_results();
  recover_ingress();
  store_results(0, 1);
  reload_partition();
  simulation_.run_for(10s);
  ASSERT_EQ(following_reader.missing_results.size(), 1);
  const ResultsMissing& notice = following_reader.missing_results[0];
  EXPECT_EQ(notice.cause, Cause::kRecovered);
  EXPECT_EQ(following_reader.headers.size(), 1);
  EXPECT_EQ(read_retained_results().missing_results.size(), 1);
  EXPECT_TRUE(read_retained_results({.start_cursors = {notice.cursor}}).missing_results.empty());
  recover_ingress();
  EXPECT_EQ(following_reader.missing_results.size(), 2);
}

TEST_F(MissingResultsTest, StreamWithoutResultsThatIngressHasFinishedGetsAnErrorAfterLaterReleases) {
  store_results(0, 1);
  finish_and_release_stream(2);
  reload_partition();
  finish_and_release_stream(3);
  start_from_disks(1000);
  finished_stream_ids_.insert(describe_route(1).stream_id);
  EXPECT_EQ(count_error_results(), 1);
}

TEST_F(MissingResultsTest, ReleaseCostsOneEntryPerOpenStreamWithoutResults) {
  constexpr uint64_t kOpenStreamCount = 100;
  const auto count_entries_of_release = [this](uint64_t number) {
    const EntryIndex first_index = log_.last_index;
    finish_and_release_stream(number);
    simulation_.run_for(1min);
    return log_.last_index - first_index;
  };
  const uint64_t base_count = count_entries_of_release(1);
  for (uint64_t number = 3; number < 3 + kOpenStreamCount; ++number) {
    open_route(describe_route(number));
  }
  EXPECT_EQ(count_entries_of_release(2), base_count + kOpenStreamCount);
}

TEST_F(MissingResultsTest, ReleasedEntryThatReappearsGetsNoErrorAfterLaterReleases) {
  const auto released_entry = finish_and_release_stream(1);
  ASSERT_EQ(released_entry.second.key, describe_route(1).stream_id);
  log_.entries.insert(released_entry);
  // Ingress calls it finished only after another release and another start.
  finished_stream_ids_.clear();
  start_from_disks(1000);
  ASSERT_EQ(get_status()["stored_stream_count"], 1);
  finish_and_release_stream(2);
  start_from_disks(2000);
  finished_stream_ids_.insert(released_entry.second.key);
  EXPECT_EQ(count_error_results(), 0);
}

TEST_F(MissingResultsTest, OneNoticePrecedesTheGenerationsThatIngressUsesAgain) {
  store_results(0, 1);
  open_route(describe_route(2));
  start_from_disks(1000);
  store_results(1, 2);
  const auto store_generation = [&](uint64_t number, const std::string& name, uint32_t generation) {
    RouteOpen open = describe_route(number);
    open.stream = {"acme", name, generation};
    ScriptedRoute& route = open_route(open);
    route.send_result({}, "0\n");
    ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
  };
  store_generation(3, "1", 1);
  const RecordingReader& reader = read_retained_results();
  EXPECT_TRUE(reader.missing_results.empty());

  store_generation(4, "1", 0);
  reload_partition();
  store_generation(5, "2", 0);
  ASSERT_TRUE(wait_until([&] { return reader.headers.size() == 5; }));
  ASSERT_EQ(reader.missing_results.size(), 1);
  EXPECT_EQ(reader.missing_results[0].cause, Cause::kRecovered);
  EXPECT_LT(reader.missing_results[0].cursor.index, reader.headers[3].cursor.index);
}

TEST_F(MissingResultsTest, ReleasedStreamThatARecoveryBringsBackHasEnded) {
  finish_and_release_streams(10);
  reload_partition();
  recover_ingress();
  const RouteAttached attached = open_route(describe_route(1)).attached.value();
  EXPECT_EQ(attached.committed_count, 1);
  EXPECT_TRUE(attached.is_ended);
}

TEST_F(MissingResultsTest, StreamThatARecoveryBringsBackAfterManyLaterOnesHasEnded) {
  finish_and_release_streams(100);
  reload_partition();
  recover_ingress();
  const RouteAttached attached = attach_recovered_stream(1);
  EXPECT_TRUE(attached.is_ended);
  EXPECT_EQ(attached.committed_count, 1);
  EXPECT_FALSE(attach_recovered_stream(101).is_ended);
}

TEST_F(MissingResultsTest, OldStreamThatNeverReachedTheSinkHasNotEnded) {
  const RouteOpen open = describe_route(101);
  unfinished_streams_ = {{open.stream_id, open.creation_epoch}};
  finish_and_release_streams(100);
  recover_ingress();
  EXPECT_FALSE(attach_recovered_stream(101).is_ended);
}

TEST_F(MissingResultsTest, StreamWhoseEntryARecoveryHasLostHasNotEnded) {
  describe_route(101);
  finish_and_release_streams(100);
  recover_partition([](EntryIndex /*index*/) { return false; });
  recover_ingress();
  EXPECT_FALSE(attach_recovered_stream(101).is_ended);
}

TEST_F(MissingResultsTest, ForgottenStreamThatARecoveryBringsBackContinuesAtItsCheckpoint) {
  recover_ingress();
  store_results(5, 6);
  EXPECT_EQ(read_retained_results().texts["1"], "5\n");
}

TEST_F(MissingResultsTest, DeletionsOfManyTenantsShareEntries) {
  constexpr size_t kTenantCount = 200;
  consumers_[0].tenant.clear();
  set_map(0);
  const RecordingReader& consumer = start_reader({.subscription = {kConsumerId}});
  for (uint64_t sequence = 0; sequence < 2; ++sequence) {
    for (size_t number = 1; number <= kTenantCount; ++number) {
      open_route(describe_route(number, fmt::format("tenant{}", number))).send_result({.sequence = sequence}, "0\n");
    }
    simulation_.run_for(1s);
    delete_committed_results();
    reload_partition();
  }
  const auto is_trim = [](const auto& entry) { return get_sink_entry_kind(entry.second.key) == SinkEntryKind::kTrim; };
  EXPECT_LE(std::ranges::count_if(log_.entries, is_trim), kTenantCount / 20);
  ASSERT_EQ(consumer.headers.size(), 2 * kTenantCount);
  const std::vector<ResultsMissing> notices = read_retained_results().missing_results;
  ASSERT_EQ(notices.size(), kTenantCount);
  for (size_t index = 0; index < kTenantCount; ++index) {
    EXPECT_EQ(notices[index].stream.tenant, consumer.headers[kTenantCount + index].stream.tenant);
    EXPECT_EQ(notices[index].cursor.index, consumer.headers[kTenantCount + index].cursor.index);
  }
}

using SinkKnownIssue = MissingResultsTest;

TEST_F(SinkKnownIssue, GenerationThatAnEarlierReleaseHadExpiredIsNoRestore) {
  RouteOpen old_open = describe_route(1);
  old_open.analysis_revision = 0;
  open_route(old_open);
  start_from_disks(1000);
  RouteOpen new_open = describe_route(2);
  new_open.stream = old_open.stream;
  ScriptedRoute& route = open_route(new_open);
  route.send_result({}, "0\n");
  ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
  const RecordingReader& reader = read_retained_results();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reader.missing_results.empty()), "missing_results");
}

TEST_F(SinkKnownIssue, OldDeletionIsNoLossOfARecreatedConsumer) {
  store_results(0, 3);
  const auto last_cursor = consume_results().back().cursor;
  delete_committed_results();
  // A trim of version 0.1.0 has no metadata, and follows the cursor's entry.
  log_.entries.rbegin()->second.metadata.clear();
  const auto count_notices_after_a_restart = [&] {
    reload_partition();
    return read_retained_results({.start_cursors = {last_cursor}}).missing_results.size();
  };
  EXPECT_EQ(count_notices_after_a_restart(), 0U);
  ++consumers_.front().id;
  set_map(0);
  const size_t notice_count = count_notices_after_a_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(notice_count, 0U), "Which is: 1");
}

TEST_F(SinkKnownIssue, FormerTenantTakesNoLogSpace) {
  finish_and_release_streams(1);
  consumers_.clear();
  set_map(0);
  log_.backup_bytes = log_.capacity_bytes;
  simulation_.run_for(1min);
  const auto names_tenant = [](const auto& entry) {
    return to_text(entry.second.metadata).find("acme") != std::string_view::npos;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::ranges::none_of(log_.entries, names_tenant)), "names_tenant");
}

}  // namespace
}  // namespace eagerpipe
