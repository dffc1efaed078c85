#include <gtest/gtest.h>

#include "eagerpipe/features.h"
#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {
namespace {

using namespace nlohmann::literals;

/// Returns the features of the last `flow` event, by name.
nlohmann::json get_last_features(const Events& events) {
  const nlohmann::json values = collect_values(events, "flow", "/features/values").back();
  nlohmann::json features;
  for (size_t index = 0; index < values.size(); ++index) {
    features[std::string(kFeatureNames.at(index))] = values[index];
  }
  return features;
}

void add_flow(RecordScript& script, const FlowIdentity& identity) {
  script.end_flow(script.start_flow(identity));
}

TEST(Features, FollowFromTheCounters) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, 443, "10.0.0.1", "192.168.0.2"));
  // Packets of 100 and 300 bytes, 1 ms apart, and after 3 ms a reply of 60 bytes.
  script.get_counters(flow) = {
      .start_ns = kScriptStartNs,
      .end_ns = kScriptStartNs + 4'000'000,
      .interval_square_sum_us2 = 10'000'000,
      .min_interval_us = 1000,
      .max_interval_us = 3000,
      .first_payload_sizes = {46, 246},
      .directions = {{{2, 400, 100'000, 292, 8, 100, 300, 4500, kSyn | kAck}, {1, 60, 3600, 0, 0, 60, 60, 0, kRst}}}};
  script.end_flow(flow);
  EXPECT_EQ(get_last_features(AnalysisPipeline().run(script)), R"({
    "ip_protocol":6, "client_port":50000, "server_port":443, "server_scope":1, "app_protocol":0, "is_midstream":0,
    "event_count":0, "duration_ms":4, "packets_toserver":2, "packets_toclient":1, "bytes_toserver":400,
    "bytes_toclient":60, "payload_bytes_toserver":300, "payload_bytes_toclient":0, "size_mean_toserver":200,
    "size_mean_toclient":60, "size_deviation_toserver":100, "size_deviation_toclient":0, "size_min_toserver":100,
    "size_min_toclient":60, "size_max_toserver":300, "size_max_toclient":60, "entropy_toserver":4500,
    "entropy_toclient":null, "tcp_flags_toserver":18, "tcp_flags_toclient":4, "upload_permille":1000,
    "interval_mean_us":2000, "interval_deviation_us":1000, "interval_min_us":1000, "interval_max_us":3000,
    "payload_size_0":46, "payload_size_1":246, "payload_size_2":null, "payload_size_3":null, "payload_size_4":null,
    "payload_size_5":null, "payload_size_6":null, "payload_size_7":null, "is_probe":0, "client_flow_count":1,
    "client_server_count":1, "client_port_count":1, "probed_port_count":0, "probed_host_count":0, "repeat_count":0,
    "period_ms":null, "period_jitter_permille":null})"_json);
}

TEST(Features, CountFanOutPerClientWithinAWindow) {
  RecordScript script;
  for (int index = 0; index < 200; ++index) {
    add_flow(script, make_identity(kTcp, 80 + index % 4, "10.0.0.1", "198.51.100." + std::to_string(index / 2)));
  }
  nlohmann::json features = get_last_features(AnalysisPipeline().run(script));
  EXPECT_EQ(features["client_flow_count"], 200);
  EXPECT_NEAR(features["client_server_count"].get<double>(), 100, 15);
  EXPECT_EQ(features["client_port_count"], 4);

  FlowIdentity other_vlan = make_identity(kTcp, 80);
  other_vlan.vlan_ids[0] = 7;
  add_flow(script, other_vlan);
  EXPECT_EQ(get_last_features(AnalysisPipeline().run(script))["client_flow_count"], 1);
  script.advance_time(300);
  add_flow(script, make_identity(kTcp, 80));
  EXPECT_EQ(get_last_features(AnalysisPipeline().run(script))["client_flow_count"], 1);
}

TEST(Features, MeasureThePeriodOfBurstsFromFlowStarts) {
  RecordScript script;
  for (int burst = 0; burst < 6; ++burst) {
    script.start_flow(make_identity(kTcp, 443));
    script.advance_time(0.5);
    script.start_flow(make_identity(kTcp, 443));
    script.advance_time(60);
  }
  script.end_flow(3);
  const nlohmann::json features = get_last_features(AnalysisPipeline().run(script));
  EXPECT_EQ(features["repeat_count"], 5);
  EXPECT_EQ(features["period_ms"], 60'000);
  EXPECT_EQ(features["period_jitter_permille"], 0);
}

TEST(Features, CountLongSubdomainsPerRegisteredDomain) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kUdp, 53));
  const std::string label(30, 'x');
  for (const std::string& name : {label + ".a.co.uk", "b." + label + ".A.CO.uk", label + ".b.co.uk",
                                  std::string("www.a.co.uk"), label + "1.t.co", label + "2.t.co"}) {
    script.add_payload(flow, kToServer, make_dns_query(name));
  }
  const Events events = AnalysisPipeline().run(script);
  EXPECT_EQ(collect_values(events, "dns", "/dns/subdomain_length"), "[30, 32, 30, null, 31, 31]"_json);
  EXPECT_EQ(collect_values(events, "dns", "/dns/long_subdomain_count"), "[1, 2, 1, null, 1, 2]"_json);
}

TEST(Features, ReportEvictionsFromFullTables) {
  RecordScript script;
  for (int index = 0; index < 22; ++index) {
    script.start_flow(make_identity(kTcp, 1 + index));
  }
  const Events events = AnalysisPipeline({.feature_extraction = {{"max_table_entries", 16}}}).run(script);
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/count"), "[5, 5]"_json);
}

uint32_t start_probe(RecordScript& script, const FlowIdentity& identity) {
  const uint32_t flow = script.start_flow(identity);
  script.get_counters(flow).directions[kToServer] = {.packet_count = 1, .tcp_flags = kSyn};
  return flow;
}

// A closed port's flow ends 30 s after its RST, and a filtered port's 300 s after its SYN.
TEST(Features, CountProbesByTheirPacketsWhateverTheirTimeouts) {
  for (const uint32_t closed_index : {0, 20, 39}) {
    RecordScript script;
    for (uint16_t port = 1; port <= 40; ++port) {
      start_probe(script, make_identity(kTcp, port));
      script.advance_time(5);
    }
    script.end_flow(closed_index);
    script.advance_time(200);
    for (uint32_t index = 0; index < 40; ++index) {
      script.advance_time(5);
      if (index != closed_index) {
        script.end_flow(index);
      }
    }
    const nlohmann::json features = get_last_features(AnalysisPipeline().run(script));
    EXPECT_NEAR(features["probed_port_count"].get<double>(), 40, 6) << closed_index;
    EXPECT_EQ(features["client_flow_count"], 40) << closed_index;
  }
}

TEST(Features, CountNoProbesOfDifferentWindowsThatEndTogether) {
  RecordScript script;
  for (uint16_t port = 1; port <= 8; ++port) {
    start_probe(script, make_identity(kTcp, port));
    script.advance_time(30);
  }
  for (uint32_t index = 0; index < 8; ++index) {
    script.end_flow(index);
  }
  const Events events = AnalysisPipeline({.feature_extraction = {{"window_s", 60}}}).run(script);
  EXPECT_EQ(collect_values(events, "flow", "/features/values/43"), "[1, 2, 1, 2, 1, 2, 1, 2]"_json);
}

TEST(Features, KeepAShortPeriodUntilItsFlowTimesOut) {
  RecordScript script;
  for (int index = 0; index < 3; ++index) {
    script.start_flow(make_identity(kTcp, 443));
    script.advance_time(30);
  }
  script.advance_time(270);
  script.end_flow(2);
  const Events events = AnalysisPipeline({.feature_extraction = {{"max_period_s", 60}}}).run(script);
  EXPECT_EQ(get_last_features(events)["repeat_count"], 2);
}

TEST(Features, ApplyARaisedMaxPeriodToEarlierConnections) {
  RecordScript script;
  add_flow(script, make_identity(kTcp, 443));
  const size_t switch_index = script.get_records().size();
  script.advance_time(2000);
  add_flow(script, make_identity(kTcp, 443));
  const Events events =
      run_with_settings_change(script, switch_index, {}, {.feature_extraction = {{"max_period_s", 3600}}});
  EXPECT_EQ(get_last_features(events)["repeat_count"], 1);
}

TEST(Features, ApplyAChangedWindowToEarlierSubdomains) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kUdp, 53));
  script.add_payload(flow, kToServer, make_dns_query(std::string(30, 'x') + ".example.com"));
  const size_t switch_index = script.get_records().size();
  script.advance_time(100);
  script.add_payload(flow, kToServer, make_dns_query(std::string(30, 'y') + ".example.com"));
  const auto list_counts = [&](int old_window_s, int new_window_s) {
    const Events events =
        run_with_settings_change(script, switch_index, {.feature_extraction = {{"window_s", old_window_s}}},
                                 {.feature_extraction = {{"window_s", new_window_s}}});
    return collect_values(events, "dns", "/dns/long_subdomain_count");
  };
  EXPECT_EQ(list_counts(300, 60), "[1, 1]"_json);
  EXPECT_EQ(list_counts(60, 300), "[1, 2]"_json);
}

TEST(Features, TakeNoTcpPeerOrSenderForABroadcastAddress) {
  RecordScript script;
  script.end_flow(start_probe(script, make_identity(kTcp, 1, "10.0.0.1", "10.1.0.255")));
  script.end_flow(start_probe(script, make_identity(kUdp, 2, "10.0.0.1", "10.1.0.255")));
  const uint32_t flow = start_probe(script, make_identity(kUdp, 3, "10.0.0.1", "10.1.0.255"));
  script.add_payload(flow, kToClient, "reply");
  script.end_flow(flow);
  EXPECT_EQ(collect_values(AnalysisPipeline().run(script), "flow", "/features/values/3"), "[1, 2, 1]"_json);
}

TEST(Features, CountSubdomainsOfAShortDomainUnderACountryCode) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kUdp, 53));
  for (const char* suffix : {".1.qxz.zz", ".2.qxz.zz"}) {
    script.add_payload(flow, kToServer, make_dns_query(std::string(30, 'x') + suffix));
  }
  EXPECT_EQ(collect_values(AnalysisPipeline().run(script), "dns", "/dns/long_subdomain_count"), "[1, 2]"_json);
}

}  // namespace
}  // namespace eagerpipe
