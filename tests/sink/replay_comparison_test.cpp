// A replay by other code than that of the stored results gives each event once.
#include <map>
#include <numeric>
#include <random>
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

  /// The retained result has the queries from 0 to `query_count` - 1, and then its `chunk` event.
  void expect_numbered_queries(size_t query_count) {
    std::istringstream lines(read_retained_results().texts["1"]);
    size_t index = 0;
    for (std::string line; std::getline(lines, line); ++index) {
      const auto event = nlohmann::json::parse(line);
      ASSERT_EQ(event["event_index"], index);
      ASSERT_TRUE(index == query_count || event["dns"]["rrname"] == std::to_string(index)) << line;
    }
    EXPECT_EQ(index, query_count + 1);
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

TEST_F(ReplayComparisonTest, PacketThatMovesToAnotherChunkCountsOnce) {
  using Counts = std::vector<std::pair<int, int>>;
  const auto format_chunks = [](const Counts& counts, size_t first_sequence, size_t end_sequence) {
    std::string text;
    for (size_t sequence = first_sequence; sequence < end_sequence; ++sequence) {
      text += fmt::format(R"({{"event_type":"chunk","sequence":{},"event_index":0,)"
                          R"("chunk":{{"packet_count":{},"undecoded_packet_count":{}}}}})"
                          "\n",
                          sequence, counts[sequence].first, counts[sequence].second);
    }
    return text;
  };
  const Counts replayed_counts = {{5, 0}, {9, 1}, {4, 1}, {4, 3}, {4, 3}};
  // The third route also compares results that the second has corrected.
  for (const auto& [counts, result_count] :
       {std::pair(Counts{{5, 2}, {7, 1}}, 2), std::pair(replayed_counts, 3), std::pair(replayed_counts, 5)}) {
    ScriptedRoute& route = open_route_with_revision(0);
    for (size_t sequence = 0; std::cmp_less(sequence, result_count); ++sequence) {
      route.send_result({.sequence = sequence}, format_chunks(counts, sequence, sequence + 1));
    }
    simulation_.run_for(1s);
  }
  EXPECT_EQ(read_retained_results().texts["1"], format_chunks({{5, 2}, {7, 1}, {6, 0}, {4, 2}, {4, 3}}, 0, 5));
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
  expect_numbered_queries(names.size());
}

TEST_F(ReplayComparisonTest, CheckpointReplacesTheStoredPieces) {
  std::vector<int> names(log_.capacity_bytes / 500);
  std::iota(names.begin(), names.end(), 0);
  const auto remove_last_entry = [&] {
    log_.lose_partition();
    log_.entries.erase(std::prev(log_.entries.end()));
    log_.acquire_partition();
  };
  replay_results({{names.begin(), names.begin() + std::ssize(names) / 2}}, R"(,"rrtype":"A")");
  remove_last_entry();
  ScriptedRoute& comparing_route = open_route_with_revision(0);
  ASSERT_TRUE(comparing_route.attached->has_partial_result);
  comparing_route.send_barrier();
  simulation_.run_for(1s);

  // The first of these routes is cut off after further pieces.
  for (const bool is_cut_off : {true, false}) {
    ScriptedRoute& route = open_route_with_revision(kAnalysisRevision);
    ASSERT_TRUE(route.attached->has_partial_result);
    route.send_restore(comparing_route.checkpoint);
    route.send_result({}, format_result(0, names));
    simulation_.run_for(1s);
    if (is_cut_off) {
      remove_last_entry();
    }
  }
  expect_numbered_queries(names.size());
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

TEST_F(ReplayComparisonTest, FlowWhoseStoredEventIsReplayedLaterKeepsOneIdentifier) {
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
  EXPECT_EQ(flow_ids, std::set<uint64_t>{2});
}

/// The results of code that ends the flows of mirrored connections at random packets. Packet n belongs to the copy
/// n % kCopyCount, and has the offset n + 1, that many bytes, and that time in microseconds.
class FlowSplitter {
 public:
  static constexpr uint64_t kCopyCount = 2;
  static constexpr uint64_t kPacketsPerChunk = 8;

  /// `is_reversed` takes the other endpoint for the client.
  FlowSplitter(uint64_t seed, bool is_reversed) : random_(seed), is_reversed_(is_reversed) {}

  /// Each packet has a query.
  std::string process_chunk(uint64_t sequence, bool is_last) {
    std::string text;
    for (uint64_t index = sequence * kPacketsPerChunk; index < (sequence + 1) * kPacketsPerChunk; ++index) {
      nlohmann::ordered_json& flow = flows_[index % kCopyCount];
      // The copies have equal packets, so they end together.
      if (index % kCopyCount == 0 && random_() % 6 == 0) {
        text += end_flows();
      }
      if (flow.is_null()) {
        flow = begin_flow(index);
      }
      const std::string direction = (index / kCopyCount % 2 == 0) != is_reversed_ ? "toserver" : "toclient";
      for (const auto& [counter, count] :
           {std::pair("/flow/pkts_" + direction, uint64_t{1}), std::pair("/flow/bytes_" + direction, index + 1),
            std::pair("/flow_payload/" + direction + "/length", index / kCopyCount)}) {
        const nlohmann::ordered_json::json_pointer pointer(counter);
        flow[pointer] = flow.value(pointer, uint64_t{0}) + count;
      }
      flow["flow"]["last_offset"] = index + 1;
      flow["flow"]["end"] = format_time(index);
      text += nlohmann::ordered_json{{"timestamp", format_time(index)}, {"event_type", "dns"},
                                     {"flow_id", flow["flow_id"]},      {"vlan", flow["vlan"]},
                                     {"community_id", "1:a"},           {"dns", {{"id", index}}}}
                  .dump() +
              '\n';
    }
    return is_last ? text + end_flows() : text;
  }

 private:
  static std::string format_time(uint64_t index) { return fmt::format("2024-05-01T00:00:00.{:06}+0000", index + 1); }

  nlohmann::ordered_json begin_flow(uint64_t index) {
    return {{"event_type", "flow"},
            {"flow_id", ++flow_count_},
            {"vlan", {index % kCopyCount}},
            {"src_port", is_reversed_ ? 2 : 1},
            {"dest_port", is_reversed_ ? 1 : 2},
            {"community_id", "1:a"},
            {"flow", {{"start", format_time(index)}, {"first_offset", index + 1}}}};
  }

  std::string end_flows() {
    std::string text;
    for (nlohmann::ordered_json& flow : flows_) {
      text += flow.is_null() ? "" : std::exchange(flow, {}).dump() + '\n';
    }
    return text;
  }

  std::mt19937_64 random_;
  bool is_reversed_;
  uint64_t flow_count_ = 0;
  std::array<nlohmann::ordered_json, kCopyCount> flows_;
};

TEST_F(ReplayComparisonTest, EachPacketCountsOnceIfTheReplayEndsFlowsElsewhere) {
  constexpr uint64_t kChunkCount = 6;
  const RecordingReader& reader = start_reader();
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    for (const bool is_replay : {false, true}) {
      RouteOpen open = describe_route(seed);
      open.analysis_revision = 0;
      ScriptedRoute& route = open_route(open);
      FlowSplitter splitter(2 * seed + (is_replay ? 1 : 0), is_replay && seed % 2 == 0);
      for (uint64_t sequence = 0; sequence < (is_replay ? kChunkCount : 1 + seed % (kChunkCount - 1)); ++sequence) {
        const bool is_last = sequence + 1 == kChunkCount;
        route.send_result({.sequence = sequence, .is_last = is_last}, splitter.process_chunk(sequence, is_last));
      }
      simulation_.run_for(1s);
    }
    // By VLAN and source port: the packets, the bytes and the payload bytes.
    using Totals = std::map<std::pair<uint64_t, uint64_t>, std::array<uint64_t, 3>>;
    Totals expected_totals;
    Totals totals;
    std::set<uint64_t> ended_ids;
    std::set<uint64_t> query_flow_ids;
    const std::string& text = reader.texts.at(std::to_string(seed));
    SCOPED_TRACE(fmt::format("seed {}:\n{}", seed, text));
    std::istringstream lines(text);
    uint64_t query_count = 0;
    for (std::string line; std::getline(lines, line);) {
      const auto event = nlohmann::json::parse(line);
      ASSERT_FALSE(ended_ids.contains(event["flow_id"])) << line;
      if (event["event_type"] == "dns") {
        const uint64_t index = query_count++;
        ASSERT_EQ(event["dns"]["id"], index);
        query_flow_ids.insert(event["flow_id"].get<uint64_t>());
        auto& total = expected_totals[{event["vlan"][0], 1 + index / FlowSplitter::kCopyCount % 2}];
        total = {total[0] + 1, total[1] + index + 1, total[2] + index / FlowSplitter::kCopyCount};
        continue;
      }
      ended_ids.insert(event["flow_id"].get<uint64_t>());
      for (const std::string name : {"toserver", "toclient"}) {
        auto& total = totals[{event["vlan"][0], event[name == "toserver" ? "src_port" : "dest_port"]}];
        total[0] += event["flow"].value("pkts_" + name, 0);
        total[1] += event["flow"].value("bytes_" + name, 0);
        total[2] += event["flow_payload"].value(name, nlohmann::json::object()).value("length", 0);
      }
    }
    ASSERT_EQ(query_count, kChunkCount * FlowSplitter::kPacketsPerChunk);
    ASSERT_EQ(totals, expected_totals);
    ASSERT_TRUE(std::ranges::includes(ended_ids, query_flow_ids));
  }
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

TEST(EventReconcilerTest, ContinuedFlowRepeatsNoAlertOrPacketOfEitherDirectionsVlan) {
  const auto format_flow = [](int flow_id, int first_offset, int last_offset, int request_count, int reply_count) {
    return fmt::format(R"({{"event_type":"flow","flow_id":{0},"vlan":[{0}],"community_id":"1:a","flow":{{)"
                       R"("pkts_toserver":{1},"pkts_toclient":{2},"first_offset":{3},"last_offset":{4}}},)"
                       R"("flow_payload":{{"toserver":{{"sha256":"00"}}}}}})",
                       flow_id, request_count, reply_count, first_offset, last_offset);
  };
  const auto format_alert = [](int end_s) {
    return fmt::format(R"({{"event_type":"alert","community_id":"1:a","alert":{{"signature_id":1}},)"
                       R"("flow":{{"start":"2024-05-01T00:00:00+0000","end":"2024-05-01T00:00:{}+0000"}}}})",
                       end_s);
  };
  EventReconciler stored;
  for (const std::string& line : {format_flow(1, 10, 50, 3, 0), format_flow(2, 20, 40, 0, 2), format_alert(10)}) {
    stored.add_stored_line(line);
  }
  EventReconciler reconciler(stored.write_snapshot());
  const std::string line = format_flow(1, 10, 90, 4, 5);
  ASSERT_FALSE(reconciler.match_new_line(line));
  EXPECT_GT(reconciler.translate_flow_id(line), 2);
  const auto rest = nlohmann::json::parse(reconciler.subtract_counted_packets(line).value_or("{}"));
  EXPECT_EQ(rest.at("flow")["pkts_toserver"], 1);
  EXPECT_EQ(rest.at("flow")["pkts_toclient"], 3);
  EXPECT_EQ(rest.at("flow")["excluded_flow_ids"], nlohmann::json({1, 2}));
  EXPECT_FALSE(rest.at("flow_payload")["toserver"].contains("sha256"));
  EXPECT_TRUE(reconciler.match_new_line(format_alert(20)));
}

TEST(EventReconcilerTest, OverlappingFlowsOnReusedPortsRepeatNoPacketOrIdentifier) {
  const auto format_flow = [](int flow_id, int first_offset, int last_offset, int request_count, int reply_count) {
    return fmt::format(R"({{"event_type":"flow","flow_id":{},"community_id":"1:a","flow":{{"pkts_toserver":{},)"
                       R"("pkts_toclient":{},"first_offset":{},"last_offset":{}}},"flow_payload":{{}}}})",
                       flow_id, request_count, reply_count, first_offset, last_offset);
  };
  // The old code gave the first connection's lagging replies to the second one.
  EventReconciler reconciler;
  reconciler.add_stored_line(format_flow(1, 10, 40, 6, 0));
  reconciler.add_stored_line(format_flow(2, 50, 120, 6, 4));
  ASSERT_TRUE(reconciler.match_new_line(format_flow(1, 10, 120, 6, 4)));
  reconciler.finish_result();
  const std::string line = format_flow(2, 50, 150, 6, 4);
  ASSERT_FALSE(reconciler.match_new_line(line));
  EXPECT_GT(reconciler.translate_flow_id(line), 2);
  const auto rest = nlohmann::json::parse(reconciler.subtract_counted_packets(line).value_or(line));
  EXPECT_EQ(rest["flow"]["pkts_toserver"], 0);
  EXPECT_EQ(rest["flow"]["pkts_toclient"], 4);
  reconciler.finish_result();
  EXPECT_TRUE(reconciler.is_empty());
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
