#include "stages/classification/classification_stage.h"

#include <gmock/gmock.h>

#include "eagerpipe/analysis_records.h"
#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {
namespace {

using namespace nlohmann::literals;

nlohmann::json get_flow_event(const FlowIdentity& identity) {
  RecordScript script;
  script.end_flow(script.start_flow(identity));
  return select_events(AnalysisPipeline().run(script), "flow").at(0);
}

TEST(ResultLines, EndWithOneChunkEventAndCountFromZero) {
  RecordScript script;
  script.add_record(AnomalyRecord{kScriptStartNs, 3}, "some.event");
  script.add_record(ErrorRecord{kScriptStartNs}, "some message");
  script.add_record(CaptureDropsRecord{10});
  script.add_record(CaptureDropsRecord{20});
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
                R"("dropped_packet_count":34,"pipeline_version":1,"is_last":true}})"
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

TEST(ResultLines, IncludeNoPluginEventThatADatabaseCannotStore) {
  RecordScript script;
  for (const std::string& value :
       std::vector<std::string>{"1e-99", "1E+300", "1e-99999", "0e9999999999", "0." + std::string(20'000, '1'),
                                std::string(50'000, '[') + std::string(50'000, ']')}) {
    script.add_record(CustomEventRecord{.event_type_size = 4}, R"(mine{"a":)" + value + "}");
  }
  const auto stage = create_classification_stage("{}");
  const Events events = parse_events(testing::StageDriver(*stage).run_chunks(script.make_chunks()));
  EXPECT_EQ(collect_values(events, "error", "/event_index"), "[2, 3, 4, 5]"_json);
}

}  // namespace
}  // namespace eagerpipe
