#include <gtest/gtest-spi.h>

#include "tests/sink/sink_fixture.h"

namespace eagerpipe {
namespace {

class SpaceTest : public SinkFixture {
 protected:
  static void send_results(ScriptedRoute& route, size_t count, size_t byte_count = 1000) {
    for (uint64_t sequence = 0; sequence < count; ++sequence) {
      route.send_result({.sequence = sequence}, create_lines(byte_count));
    }
  }

  /// Stores the only result of stream `number`, and closes its route.
  void send_ended_stream(uint64_t number) {
    ScriptedRoute& route = open_route(describe_route(number));
    route.send_result({.is_last = true}, "a\n");
    ASSERT_TRUE(wait_until([&] { return route.progress.committed_count == 1; }));
    routes_.pop_back();
  }
};

TEST_F(SpaceTest, CommittedResultsStayUntilTheirSpaceIsNeededOnAnyHolder) {
  start_reader();
  send_results(open_route(describe_route(1)), 200);
  simulation_.run_for(60s);
  EXPECT_EQ(read_retained_results().headers.size(), 200);
  log_.backup_bytes = log_.capacity_bytes / 2;
  simulation_.run_for(1s);
  EXPECT_TRUE(read_retained_results().headers.empty());
}

TEST_F(SpaceTest, ReadStreamCarriesManyTimesTheLogWithinItsRetention) {
  RecordingReader& reader = start_reader();
  send_results(open_route(describe_route(1)), 500, 20'000);
  EXPECT_TRUE(wait_until([&] { return reader.texts["1"].size() == 500 * 20'000; }));
}

TEST_F(SpaceTest, TenantWithoutConsumerGetsMostOfTheLogAndStallsNoOther) {
  ScriptedRoute& unread_route = open_route(describe_route(1, "globex"));
  send_results(unread_route, 3000);
  ASSERT_TRUE(wait_until([&] { return unread_route.progress.is_sink_full; }));
  EXPECT_GT(log_.get_used_bytes(), log_.capacity_bytes * 3 / 4);
  EXPECT_EQ(open_route(describe_route(2, "globex")).reset.value().cause, RouteReset::Cause::kSinkFull);

  RecordingReader& reader = start_reader();
  send_results(open_route(describe_route(3)), 1000);
  EXPECT_TRUE(wait_until([&] { return reader.texts["3"].size() == 1000 * 1000; }));
  EXPECT_EQ(read_retained_results({.subscription = {.tenant = "globex"}}).headers.size(),
            unread_route.progress.committed_count);
}

TEST_F(SpaceTest, ReadTenantContinuesWhenABackfillHasOverfilledAHolder) {
  log_.backup_bytes = log_.capacity_bytes / 100 * 113;
  EXPECT_EQ(open_route(describe_route(1, "globex")).reset.value().cause, RouteReset::Cause::kSinkFull);
  RecordingReader& reader = start_reader();
  ScriptedRoute& route = open_route(describe_route(2));
  ASSERT_TRUE(route.attached);
  send_results(route, 5, 100'000);
  EXPECT_TRUE(wait_until([&] { return reader.texts["2"].size() == 500'000; }));
}

TEST_F(SpaceTest, AnyNumberOfStoppedConsumersLeavesSpaceForARunningOne) {
  for (uint64_t number = 2; number < 200; ++number) {
    consumers_.push_back({number, fmt::format("consumer-{}", number), fmt::format("tenant-{}", number)});
    set_map(0);
    if (ScriptedRoute& route = open_route(describe_route(number, consumers_.back().tenant)); route.attached) {
      send_results(route, 100, 5000);
    }
    simulation_.run_for(100ms);
  }
  RecordingReader& reader = start_reader();
  simulation_.run_for(1s);
  ScriptedRoute& route = open_route(describe_route(1));
  ASSERT_TRUE(route.attached);
  send_results(route, 100);
  EXPECT_TRUE(wait_until([&] { return reader.texts["1"].size() == 100 * 1000; }));
}

TEST_F(SpaceTest, RetentionStartsAtTheCommit) {
  send_results(open_route(describe_route(1)), 3);
  const Duration retention = SinkSettings().retention;
  simulation_.run_for(retention + 10s);
  start_reader();
  simulation_.run_for(retention - 10s);
  EXPECT_EQ(read_retained_results().headers.size(), 3);
  simulation_.run_for(20s);
  EXPECT_TRUE(read_retained_results().headers.empty());
}

TEST_F(SpaceTest, ExpiryDoesNotOvertakeAnAdvancingRead) {
  log_.capacity_bytes = 1'000'000'000;
  send_results(open_route(describe_route(1)), 100, 100'000);
  start_reader();
  simulation_.run_for(SinkSettings().retention - 5s);
  simulation_.get_fabric().set_port("sink", 0, {.rate_mbit_s = 4});
  RecordingReader& reader = start_reader({});
  ASSERT_TRUE(wait_until([&] { return reader.is_caught_up; }, 60s));
  EXPECT_EQ(reader.headers.size(), 100);
}

TEST_F(SpaceTest, HeavyStreamWaitsAloneForItsTenantsConsumer) {
  ScriptedRoute& heavy_route = open_route(describe_route(1));
  send_results(heavy_route, 3000);
  ASSERT_TRUE(wait_until([&] { return heavy_route.progress.is_waiting_for_space; }));
  EXPECT_FALSE(heavy_route.progress.is_sink_full);
  ScriptedRoute& light_route = open_route(describe_route(2));
  send_results(light_route, 20);
  EXPECT_TRUE(wait_until([&] { return light_route.progress.committed_count == 20; }, 100ms));
}

TEST_F(SpaceTest, NewStreamsLeaveSpaceForTheirResults) {
  RecordingReader& reader = start_reader();
  for (uint64_t number = 1; number < 5000 && open_route(describe_route(number)).attached; ++number) {
  }
  ASSERT_EQ(routes_.back().reset.value().cause, RouteReset::Cause::kSinkFull);
  routes_.pop_back();
  EXPECT_TRUE(send_through_resets(create_lines(1000), reader));
}

TEST_F(SpaceTest, LastingWaitFreesTransferMemoryAndEndsWithOneReset) {
  ScriptedRoute& route = open_route(describe_route(1));
  send_results(route, 20'000);
  simulation_.run_for(60s);
  EXPECT_TRUE(route.progress.is_waiting_for_space);
  EXPECT_FALSE(route.has_unsent_items() || route.reset);
  EXPECT_EQ(get_status()["suspension_count"], 1);
  EXPECT_FALSE(get_status()["tenants"][0]["is_being_read"]);

  RecordingReader& reader = start_reader();
  ASSERT_TRUE(wait_until([&] { return route.reset.has_value(); }));
  EXPECT_EQ(route.reset->cause, RouteReset::Cause::kSinkHasSpace);
  send_results(open_route(describe_route(1)), 1000);
  simulation_.run_for(2s);
  EXPECT_EQ(reader.texts["1"].size(), 1000 * 1000);
}

TEST_F(SpaceTest, BacklogIsReleasedInBoundedSteps) {
  log_.capacity_bytes = 100'000'000;
  ScriptedRoute& route = open_route(describe_route(1));
  send_results(route, 10'000, 100);
  start_reader();
  simulation_.run_for(5s);
  ASSERT_GT(log_.entries.size(), 10'000);
  log_.backup_bytes = log_.capacity_bytes;
  ASSERT_TRUE(wait_until([&] { return log_.entries.size() < 10; }, 1s));
  EXPECT_LT(log_.max_released_count, 2500);
}

TEST_F(SpaceTest, StreamIsForgottenOnlyAfterIngressHasFinishedIt) {
  start_reader();
  const RouteOpen late_open = describe_route(1);
  for (uint64_t number = 1; number <= 500; ++number) {
    send_ended_stream(number);
    finished_stream_ids_.insert(describe_route(number).stream_id);
  }
  finished_stream_ids_.erase(describe_route(500).stream_id);
  log_.backup_bytes = log_.capacity_bytes / 10 * 6;
  simulation_.run_for(5s);
  EXPECT_EQ(get_status()["stored_stream_count"], 1);
  EXPECT_LT(log_.entries.size(), 5);

  reload_partition();
  EXPECT_TRUE(open_route(late_open).reset.has_value());
  EXPECT_TRUE(open_route(describe_route(500)).attached.value().is_ended);
}

TEST_F(SpaceTest, FormerIngressPrimaryCannotFinishNewerStream) {
  start_reader();
  report_epoch_ = describe_route(1).epoch;
  finished_stream_ids_.insert(describe_route(1).stream_id);
  send_ended_stream(1);
  log_.backup_bytes = log_.capacity_bytes / 10 * 6;
  simulation_.run_for(5s);
  EXPECT_EQ(get_status()["stored_stream_count"], 1);
  report_epoch_.reset();
  simulation_.run_for(5s);
  EXPECT_EQ(get_status()["stored_stream_count"], 0);
}

class SpaceKnownIssue : public SpaceTest {
 protected:
  /// Whether a tenant with a connected consumer and no recent result can open a stream in a nearly full log.
  bool can_open_beside_idle_streams(uint64_t idle_count) {
    start_reader();
    for (uint64_t number = 1; number <= idle_count; ++number) {
      EXPECT_TRUE(open_route(describe_route(number)).attached);
    }
    log_.backup_bytes = log_.capacity_bytes / 100 * 81;
    simulation_.run_for(1min);
    return open_route(describe_route(idle_count + 1)).attached.has_value();
  }
};

TEST_F(SpaceKnownIssue, QuietTenantWithFewStreamsOpensAnother) {
  EXPECT_TRUE(can_open_beside_idle_streams(4));
}

TEST_F(SpaceKnownIssue, QuietTenantWithManyStreamsOpensAnother) {
  const bool is_attached = can_open_beside_idle_streams(200);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_attached), "is_attached");
}

}  // namespace
}  // namespace eagerpipe
