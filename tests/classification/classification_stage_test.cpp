#include "stages/classification/classification_stage.h"

#include <gmock/gmock.h>

#include "eagerpipe/analysis_records.h"
#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {
namespace {

using namespace nlohmann::literals;

const std::string kAlertHead = "[[alert]]\nsignature_id = 1\nsignature = 'test'\n";

nlohmann::json get_flow_event(const FlowIdentity& identity) {
  RecordScript script;
  script.end_flow(script.start_flow(identity));
  return select_events(AnalysisPipeline().run(script), "flow").at(0);
}

Events run_with_rules(const std::string& rules, const RecordScript& script) {
  return AnalysisPipeline({.classification = {{"rules", rules}}}).run(script);
}

TEST(ResultLines, EndWithOneChunkEventAndCountFromZero) {
  RecordScript script;
  script.add_record(AnomalyRecord{kScriptStartNs, 3}, "some.event");
  script.add_record(ErrorRecord{kScriptStartNs}, "some message");
  script.add_record(ChunkSummaryRecord{kScriptStartNs + 1000, 5, 2});
  const ChunkInfo chunk{.sequence = 9, .offset = 100, .byte_count = 50, .dropped_packet_count = 4, .is_last = true};
  const auto stage = create_classification_stage("{}");
  const std::string result = testing::StageDriver(*stage, {.stream = {"t", "a\"b", 2}})
                                 .run_chunk({chunk, script.make_chunks()[0].bytes})
                                 .bytes;
  const std::string stream = R"("tenant":"t","stream_name":"a\"b","generation":2,"sequence":9,)";
  EXPECT_EQ(result,
            R"({"timestamp":"2023-11-14T22:13:20.000000+0000","event_type":"anomaly",)" + stream +
                R"("event_index":0,"anomaly":{"event":"some.event","count":3}})"
                "\n"
                R"({"timestamp":"2023-11-14T22:13:20.000000+0000","event_type":"error",)" +
                stream +
                R"("event_index":1,"error":{"message":"some message"}})"
                "\n"
                R"({"timestamp":"2023-11-14T22:13:20.000001+0000","event_type":"chunk",)" +
                stream +
                R"("event_index":2,"chunk":{"offset":100,"bytes":50,"packet_count":5,"undecoded_packet_count":2,)"
                R"("dropped_packet_count":4,"pipeline_version":1,"is_last":true}})"
                "\n");
}

TEST(ResultLines, HaveHashesAndAReasonOnlyAtTheEndOfAFlow) {
  FlowIdentity identity = make_identity(kTcp, 80);
  identity.vlan_ids = {10, 20};
  identity.tunnel_type = TunnelType::kVxlan;
  identity.tunnel_id = 5000;
  RecordScript script;
  script.update_flow(script.start_flow(identity));
  script.end_flow(0);
  const Events events = AnalysisPipeline().run(script);
  EXPECT_EQ(collect_values(events, "flow_update", "/flow_payload/toserver"), R"([{"length":0, "gap_bytes":0}])"_json);
  EXPECT_EQ(collect_values(events, "flow_update", "/flow/reason"), "[null]"_json);
  EXPECT_EQ(collect_values(events, "flow", "/flow_payload/toserver/sha256").at(0), std::string(64, '0'));
  EXPECT_EQ(collect_values(events, "flow", "/flow/reason"), R"(["timeout"])"_json);
  EXPECT_EQ(collect_values(events, "flow", "/vlan"), "[[10, 20]]"_json);
  EXPECT_EQ(collect_values(events, "flow", "/encapsulation"), R"([{"type":"vxlan", "id":5000}])"_json);
}

TEST(ResultLines, IncludeOnlyValidEventsOfPlugins) {
  RecordScript script;
  for (const auto& [event_type, json_object] : std::vector<std::pair<std::string, std::string>>{{"mine", R"({"a":1})"},
                                                                                                {"chunk", "{}"},
                                                                                                {"sequence", "{}"},
                                                                                                {"a\"b", "{}"},
                                                                                                {"mine", "{"},
                                                                                                {"mine", "{\n}"},
                                                                                                {"mine", "1"}}) {
    script.add_record(CustomEventRecord{.event_type_size = static_cast<uint32_t>(event_type.size())},
                      event_type + json_object);
  }
  const Events events = AnalysisPipeline().run(script);
  EXPECT_EQ(collect_values(events, "mine", "/mine"), R"([{"a":1}])"_json);
  EXPECT_EQ(select_events(events, "error").size(), 6U);
}

TEST(CommunityId, MatchesTheSpecificationInBothDirections) {
  const auto compute_id = [](const FlowIdentity& identity) { return get_flow_event(identity).at("community_id"); };
  EXPECT_EQ(compute_id(make_identity(kTcp, 80, "128.232.110.120", "66.35.250.204", 34855)),
            "1:LQU9qZlK+B5F3KDmev6m5PMibrg=");
  EXPECT_EQ(compute_id(make_identity(kTcp, 34855, "66.35.250.204", "128.232.110.120", 80)),
            "1:LQU9qZlK+B5F3KDmev6m5PMibrg=");
  EXPECT_EQ(compute_id(make_identity(kIcmp, 0, "192.168.0.89", "192.168.0.1", 8)), "1:X0snYXpgwiv9TZtqg64sgzUn6Dk=");
  EXPECT_EQ(compute_id(make_identity(kIcmp, 0, "192.168.0.1", "192.168.0.89", 0)), "1:X0snYXpgwiv9TZtqg64sgzUn6Dk=");
  EXPECT_EQ(compute_id(make_identity(kTcp, 80, "::1", "::1", 50000)),
            compute_id(make_identity(kTcp, 50000, "::1", "::1", 80)));
}

TEST(Rules, TestEventFieldsAndReportTheValuesThatMatched) {
  RecordScript script;
  for (const auto& [client, name] : std::vector<std::pair<std::string, std::string>>{{"10.0.0.1", "A.Bad.test"},
                                                                                     {"10.0.0.1", "good.test"},
                                                                                     {"10.128.0.1", "b.bad.test"},
                                                                                     {"10.0.0.2", "ok.bad.test"}}) {
    script.add_payload(script.start_flow(make_identity(kTcp, 443, client)), kToServer,
                       make_tls_record(make_client_hello(name)));
  }
  const Events events = run_with_rules(kAlertHead + R"(event = ["tls", "quic"]
    when = { sni = { suffix = ".bad.test", not_prefix = "ok." }, src_ip = ["10.0.0.0/9", "fd00::/8"], dest_port = { min = 443, max = 444 }, ja3.hash.is_not = "0" })",
                                       script);
  nlohmann::json expected = R"([{"signature_id":1, "signature":"test", "category":"", "severity":3,
    "matched":{"sni":"A.Bad.test", "src_ip":"10.0.0.1", "dest_port":443}}])"_json;
  expected[0]["matched"]["ja3.hash"] = collect_values(events, "tls", "/tls/ja3/hash").at(0);
  EXPECT_EQ(collect_values(events, "alert", "/alert"), expected);
}

TEST(Rules, FailOnAMissingValueEvenIfNegated) {
  RecordScript script;
  script.end_flow(script.start_flow(make_identity(kTcp, 80)));
  EXPECT_EQ(select_events(run_with_rules(kAlertHead + "when.period_ms.is_not = 5", script), "alert").size(), 0U);
  EXPECT_EQ(select_events(run_with_rules(kAlertHead + "when.label = 'unknown'", script), "alert").size(), 1U);
}

TEST(Rules, SuppressRepeatsForTheirDuration) {
  RecordScript script;
  for (int index = 0; index < 10; ++index) {
    script.end_flow(script.start_flow(make_identity(kTcp, 80)));
    script.advance_time(10);
  }
  EXPECT_EQ(collect_values(run_with_rules(kAlertHead + "suppress_s = 40", script), "alert", "/flow_id"),
            "[1000, 1004, 1008]"_json);
  EXPECT_EQ(select_events(run_with_rules(kAlertHead + "suppress_s = 0", script), "alert").size(), 10U);
}

TEST(Rules, KeepTheirSuppressionWhenOtherRulesChange) {
  RecordScript script;
  script.add_record(FlowFeaturesRecord{});
  Bytes snapshot;
  const auto run_chunk_with_rules = [&](const std::string& rules) {
    const auto stage = create_classification_stage(nlohmann::json{{"rules", rules}}.dump());
    testing::StageDriver driver(*stage, {}, snapshot);
    std::string result = driver.run_chunk(script.make_chunks()[0]).bytes;
    snapshot = driver.take_snapshot();
    return result;
  };
  EXPECT_THAT(run_chunk_with_rules(kAlertHead), ::testing::HasSubstr(R"("signature_id":1,)"));
  EXPECT_THAT(run_chunk_with_rules("[[alert]]\nsignature_id = 2\nsignature = 'new'\n" + kAlertHead),
              ::testing::AllOf(::testing::HasSubstr(R"("signature_id":2,)"),
                               ::testing::Not(::testing::HasSubstr(R"("signature_id":1,)"))));
}

TEST(Rules, AcceptAByteOrderMarkAndCrlf) {
  RecordScript script;
  script.end_flow(script.start_flow(make_identity(kTcp, 80)));
  const Events events = run_with_rules("\xef\xbb\xbf[[label]]\r\nlabel = 'büro'\r\nwhen.proto = 'tcp'\r\n", script);
  EXPECT_EQ(collect_values(events, "flow", "/classification"), R"([{"label":"büro", "score":1}])"_json);
}

TEST(Rules, NameTheLineAndCauseOfAnError) {
  for (const auto& [rules, message] : std::vector<std::pair<std::string, std::string>>{
           {"[[alert", "rules, line 1:"},
           {"[label]\nlabel = 'a'", "starts with [[label]]"},
           {"[[alert]]\nsignature = 'a'", "has no signature_id"},
           {kAlertHead + kAlertHead, "line 4: signature_id 1 is used twice"},
           {kAlertHead + "severty = 1", "line 4: unknown key \"severty\""},
           {kAlertHead + "when.sni = 'a'", "flow events have no attribute \"sni\""},
           {kAlertHead + "when.app_proto = 'https'", "\"https\" is no value of app_proto"},
           {kAlertHead + "when.dest_port = '80'", "dest_port must be a number"},
           {kAlertHead + "when.dest_port.suffix = 80", "dest_port has no operator \"suffix\""},
           {kAlertHead + "when.src_ip = '10.0.0.0/33'", "not an IP address or a CIDR range"},
           {kAlertHead + "when.dest_port = []", "is empty"},
           {kAlertHead + "event = 'chunk'", "event is \"chunk\""}}) {
    const std::string settings = nlohmann::json{{"rules", rules}}.dump();
    EXPECT_THAT([&] { create_classification_stage(settings); },
                ::testing::ThrowsMessage<std::invalid_argument>(::testing::HasSubstr(message)));
  }
}

}  // namespace
}  // namespace eagerpipe
