// A replay by other code than that of the stored results gives each event once.
#include <map>
#include <numeric>
#include <set>
#include <sstream>

#include <gtest/gtest-spi.h>

#include "sink/event_reconciler.h"
#include "tests/sink/sink_fixture.h"

namespace eagerpipe {
namespace {

/// A query's time is its name.
std::string format_query(int name, uint64_t sequence, size_t event_index, std::string_view extra_members = "") {
  return fmt::format(R"({{"timestamp":"2024-05-01T00:00:00.{0:06}+0000","event_type":"dns","sequence":{1},)"
                     R"("event_index":{2},"community_id":"1:a","dns":{{"type":"query","rrname":"{0}"{3}}}}})",
                     name, sequence, event_index, extra_members);
}

std::string format_result(uint64_t sequence, const std::vector<int>& names, std::string_view extra_members = "") {
  std::string text;
  for (size_t index = 0; index < names.size(); ++index) {
    text += format_query(names[index], sequence, index, extra_members) + '\n';
  }
  return text + fmt::format(R"({{"event_type":"chunk","sequence":{},"event_index":{}}})", sequence, names.size()) +
         '\n';
}

std::string format_flow_event(std::string_view type, char flow_name, int flow_id) {
  return fmt::format(R"({{"event_type":"{}","flow_id":{},"community_id":"{}"}})", type, flow_id, flow_name) + '\n';
}

class ReplayComparisonTest : public SinkFixture {
 protected:
  using Results = std::vector<std::vector<int>>;

  ScriptedRoute& open_route_with_revision(uint32_t analysis_revision) {
    RouteOpen open = describe_route(1);
    open.analysis_revision = analysis_revision;
    return open_route(open);
  }

  void replay_results(const Results& results, std::string_view extra_members = "") {
    ScriptedRoute& route = open_route_with_revision(0);
    for (uint64_t sequence = 0; sequence < results.size(); ++sequence) {
      route.send_result({.sequence = sequence}, format_result(sequence, results[sequence], extra_members));
    }
    simulation_.run_for(1s);
  }
};

TEST_F(ReplayComparisonTest, EventThatMovesToALaterChunkIsNotRepeated) {
  replay_results({{1}, {2}});
  replay_results({{}, {1}, {2, 3}, {2}});
  EXPECT_EQ(read_retained_results().texts["1"],
            format_result(0, {1}) + format_result(1, {2}) + format_result(2, {3}) + format_result(3, {2}));
}

TEST_F(ReplayComparisonTest, EventThatMovesToAnEarlierChunkIsNotDropped) {
  replay_results({{}, {1}});
  replay_results({{1}, {2}, {3}});
  EXPECT_EQ(read_retained_results().texts["1"],
            format_result(0, {}) + format_result(1, {1}) + format_result(2, {2, 3}));
}

TEST_F(ReplayComparisonTest, EventWithOtherFieldsIsTheSameEvent) {
  replay_results({{1, 2}}, R"(,"rrtype":"A")");
  replay_results({{1}, {2, 3}});
  EXPECT_TRUE(read_retained_results().texts["1"].ends_with("}\n" + format_result(1, {3})));
}

TEST_F(ReplayComparisonTest, ResultContinuesAfterItsStoredPieces) {
  std::vector<int> names(log_.capacity_bytes / 500);
  std::iota(names.begin(), names.end(), 0);
  replay_results({names}, R"(,"rrtype":"A")");
  log_.lose_partition();
  log_.entries.erase(std::prev(log_.entries.end()));
  log_.acquire_partition();
  ASSERT_TRUE(open_route_with_revision(0).attached->has_partial_result);

  replay_results({names});
  std::istringstream lines(read_retained_results().texts["1"]);
  size_t index = 0;
  for (std::string line; std::getline(lines, line); ++index) {
    const auto event = nlohmann::json::parse(line);
    ASSERT_EQ(event["event_index"], index);
    ASSERT_TRUE(index == names.size() || event["dns"]["rrname"] == std::to_string(index)) << line;
  }
  EXPECT_EQ(index, names.size() + 1);
}

TEST_F(ReplayComparisonTest, ResultsOutlastTheirRetentionUntilTheReplayIsExact) {
  start_reader();
  replay_results({{1}});
  simulation_.run_for(SinkSettings().retention + 1min);
  EXPECT_EQ(read_retained_results().texts["1"], format_result(0, {1}));
  open_route_with_revision(kAnalysisRevision);
  simulation_.run_for(1min);
  EXPECT_EQ(read_retained_results().texts["1"], "");
}

TEST_F(ReplayComparisonTest, DeletedResultsAreReported) {
  const RecordingReader& reader = start_reader();
  open_route_with_revision(kAnalysisRevision).send_result({}, format_result(0, {1}));
  simulation_.run_for(SinkSettings().retention + 1min);
  replay_results({{1}, {2}});
  const std::string& text = reader.texts.at("1");
  EXPECT_NE(text.find("1 results since the stream's last checkpoint were deleted"), std::string::npos) << text;
  EXPECT_NE(text.find(format_query(2, 1, 1)), std::string::npos) << text;
}

TEST_F(ReplayComparisonTest, EachFlowKeepsOneIdentifierIfTheReplayNumbersThemDifferently) {
  // Only the stored results have the flow x, and only the replay has y.
  open_route_with_revision(0).send_result(
      {}, format_flow_event("http", 'a', 1) + format_flow_event("flow", 'x', 2) + format_flow_event("http", 'b', 3) +
              format_flow_event("http", 'c', 4) + format_flow_event("http", 'd', 6));
  simulation_.run_for(1s);
  ScriptedRoute& route = open_route_with_revision(0);
  route.send_result({}, format_flow_event("http", 'a', 1) + format_flow_event("http", 'b', 2) +
                            format_flow_event("http", 'y', 4) + format_flow_event("http", 'd', 5));
  route.send_result({.sequence = 1}, format_flow_event("http", 'c', 3) + format_flow_event("http", 'e', 6));
  uint64_t sequence = 2;
  for (int flow_id = 1; const char flow_name : std::string_view("abcydef")) {
    route.send_result({.sequence = sequence++},
                      format_flow_event("flow", flow_name, flow_id) + format_flow_event("alert", flow_name, flow_id));
    ++flow_id;
  }
  simulation_.run_for(1s);

  std::map<std::string, uint64_t> flow_ids;
  std::set<uint64_t> distinct_ids;
  std::istringstream lines(read_retained_results().texts["1"]);
  for (std::string line; std::getline(lines, line);) {
    const auto event = nlohmann::json::parse(line);
    const uint64_t flow_id = event["flow_id"];
    EXPECT_EQ(flow_ids.emplace(event["community_id"], flow_id).first->second, flow_id) << line;
    distinct_ids.insert(flow_id);
  }
  EXPECT_EQ(flow_ids.size(), 8);
  EXPECT_EQ(distinct_ids.size(), 8);
}

using ReplayKnownIssue = ReplayComparisonTest;

TEST_F(ReplayKnownIssue, EventOfADeletedResultIsNotRepeated) {
  const RecordingReader& reader = start_reader();
  open_route_with_revision(kAnalysisRevision).send_result({}, format_result(0, {1}));
  simulation_.run_for(SinkSettings().retention + 1min);
  replay_results({{}, {1}});
  const std::string& text = reader.texts.at("1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(text.find("rrname"), text.rfind("rrname")), "rrname");
}

TEST_F(ReplayKnownIssue, FlowWhoseStoredEventIsReplayedLaterKeepsOneIdentifier) {
  open_route_with_revision(0).send_result({}, format_flow_event("http", 'a', 2));
  simulation_.run_for(1s);
  ScriptedRoute& route = open_route_with_revision(0);
  route.send_result({}, format_flow_event("alert", 'a', 1));
  route.send_result({.sequence = 1}, format_flow_event("dns", 'a', 1));
  route.send_result({.sequence = 2}, format_flow_event("http", 'a', 1));
  simulation_.run_for(1s);

  std::set<uint64_t> flow_ids;
  std::istringstream lines(read_retained_results().texts["1"]);
  for (std::string line; std::getline(lines, line);) {
    flow_ids.insert(nlohmann::json::parse(line).at("flow_id").get<uint64_t>());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flow_ids, std::set<uint64_t>{2}), "{ 1, 2 }");
}

using StreamPositionTest = SinkFixture;

TEST_F(StreamPositionTest, ResultsWhoseStreamEntryWasLostDoNotReturnWithTheNextPrimary) {
  open_route(describe_route(1)).send_result({}, "lost\n");
  simulation_.run_for(1s);
  log_.lose_partition();
  std::erase_if(log_.entries, [&](const auto& entry) { return entry.second.key == routes_.front().open.stream_id; });
  log_.acquire_partition();
  ASSERT_EQ(open_route(describe_route(1)).attached->committed_count, 0);
  reload_partition();
  EXPECT_EQ(open_route(describe_route(1)).attached->committed_count, 0);
}

TEST(EventReconcilerTest, SnapshotHasTheUnmatchedEventsOfBothSides) {
  EventReconciler reconciler;
  reconciler.add_stored_line(format_query(1, 0, 0));
  reconciler.add_replayed_line(format_query(2, 0, 0));
  EventReconciler restored(reconciler.write_snapshot());
  restored.finish_replay();
  EXPECT_EQ(restored.take_missing_lines(), std::vector{format_query(2, 0, 0)});
  EXPECT_TRUE(restored.match_new_line(format_query(1, 1, 0)));
  EXPECT_TRUE(restored.write_snapshot().empty());
}

TEST(EventReconcilerTest, SnapshotHasAFlowIdentifierUntilItsFlowEnds) {
  EventReconciler reconciler;
  reconciler.add_stored_line(format_flow_event("http", 'a', 1));
  reconciler.add_stored_line(format_flow_event("http", 'b', 3));
  reconciler.add_replayed_line(format_flow_event("http", 'a', 1));
  reconciler.add_replayed_line(format_flow_event("http", 'b', 2));
  reconciler.finish_result();
  EventReconciler restored(reconciler.write_snapshot());
  EXPECT_EQ(restored.translate_flow_id(format_flow_event("flow", 'b', 2)), 3);
  EXPECT_GT(restored.translate_flow_id(format_flow_event("flow", 'c', 3)), 3);
  restored.finish_result();
  EXPECT_TRUE(restored.is_empty());
}

TEST(EventReconcilerTest, FlowWithLaterPacketsIsANewEvent) {
  const auto format_flow = [](int last_offset) {
    return fmt::format(R"({{"event_type": "flow", "community_id": "1:a", "flow": {{"last_offset": {}}}}})",
                       last_offset);
  };
  EventReconciler reconciler;
  reconciler.add_stored_line(format_flow(100));
  EXPECT_FALSE(reconciler.match_new_line(format_flow(200)));
  EXPECT_TRUE(reconciler.match_new_line(format_flow(100)));
}

}  // namespace
}  // namespace eagerpipe
