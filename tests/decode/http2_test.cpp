#include "stages/decode/decode_stage.h"
#include "tests/decode/capture_script.h"
#include "tests/decode/conversation.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe {
namespace {

enum : uint8_t { kData = 0, kHeaders = 1, kSettings = 4, kPushPromise = 5, kContinuation = 9 };
enum : uint8_t { kEndHeaders = 0x04, kPadded = 0x08, kPriority = 0x20 };

std::string make_settings() {
  return make_http2_frame(kSettings, 0, 0, "\0\3\0\0\0\x64"s);
}
std::string make_preface() {
  return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + make_settings();
}
std::string make_headers(uint32_t stream_id, const std::string& block) {
  return make_http2_frame(kHeaders, kEndHeaders, stream_id, block);
}
std::string make_get(uint32_t stream_id, const std::string& path) {
  return make_headers(stream_id, "\x82" + make_hpack_field(4, path));
}
/// Starts a flow with both prefaces, and returns its index.
uint32_t start_connection(RecordScript& script) {
  const uint32_t flow = script.start_flow(make_identity(kTcp, 80));
  script.add_payload(flow, kToServer, make_preface());
  script.add_payload(flow, kToClient, make_settings());
  return flow;
}

// The requests of RFC 7541, appendix C.4, have Huffman codes and use the dynamic table, which snapshots must keep.
TEST(Http2, PairsStreamsWhoseResponsesComeInAnyOrder) {
  const std::string first = "\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
  const std::string second = "\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf";
  const std::string third = "\x82\x87\x85\xbf" + make_hpack_field(58, "agent") + make_hpack_field(23, "Basic eDp5");
  const Events events = decode_tcp_flow(
      8080,
      {{kToServer, make_preface() + make_headers(1, first)},
       {kToServer, make_http2_frame(kHeaders, kPadded | kPriority, 3, "\2\0\0\0\0\1"s + second.substr(0, 6) + "\0\0"s)},
       {kToServer, make_http2_frame(kContinuation, kEndHeaders, 3, second.substr(6))},
       {kToClient, make_settings() + make_headers(3, make_hpack_field(8, "103"))},
       {kToClient, make_http2_frame(kPushPromise, kEndHeaders, 3, "\0\0\0\2\x82"s + make_hpack_field(31, "text/css"))},
       {kToClient, make_headers(2, "\x88") + make_headers(3, "\x8d\xbe") + make_http2_frame(kData, 1, 3, "body")},
       {kToClient, make_headers(5, "\x8e")},
       {kToServer, make_headers(5, third)}},
      "http");
  EXPECT_EQ(collect_values(events, "http", "/http"), R"([
    {"http_method":"GET", "url":"/", "protocol":"HTTP/2", "hostname":"www.example.com", "status":404,
     "http_content_type":"text/css"},
    {"http_method":"GET", "url":"/index.html", "protocol":"HTTP/2", "hostname":"www.example.com",
     "http_user_agent":"agent", "status":500},
    {"http_method":"GET", "url":"/", "protocol":"HTTP/2", "hostname":"www.example.com"}])"_json);
  EXPECT_EQ(collect_values(events, "login", "/login/mechanism"), R"(["basic"])"_json);
  EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["http2"])"_json);
}

TEST(Http2, KeepsALargerTableAcrossSnapshots) {
  std::vector<Segment> segments{
      {kToServer, make_preface() + make_headers(1, "\x3f\xe1\xff\x03\x82" + make_hpack_field(4, "/oldest"))}};
  for (uint32_t index = 0; index < 60; ++index) {
    segments.push_back({kToServer, make_get(3 + 2 * index, "/" + std::string(100, 'x'))});
  }
  segments.push_back({kToServer, make_headers(201, "\x82" + encode_integer(0x80 + 62 + 60, 1))});
  EXPECT_EQ(collect_values(decode_flow(make_identity(kTcp, 80), segments), "http", "/http/url").at(61), "/oldest");
}

TEST(Http2, StartsAfterAnUpgradeOrInsideConnect) {
  const Segment request{kToServer, make_preface() + make_get(3, "/2")};
  const Segment response{kToClient, make_headers(3, "\x8d")};
  EXPECT_EQ(list_exchanges(decode_tcp_flow(
                80,
                {{kToServer, make_request("GET /1", "Upgrade: h2c\r\n")},
                 {kToClient, make_response(101, "Upgrade: h2c\r\n") + make_settings() + make_headers(1, "\x88")},
                 request,
                 response},
                "http")),
            R"([["/1",101], ["/2",404]])"_json);
  EXPECT_EQ(
      list_exchanges(decode_flow(make_identity(kTcp, 3128), {{kToServer, make_request("CONNECT a.test:80")},
                                                             {kToClient, make_response(200, "") + make_settings()},
                                                             request,
                                                             response})),
      R"([["a.test:80",200], ["/2",404]])"_json);
}

TEST(Http2, ContinuesAfterAGapOnlyWithinData) {
  const Events events = decode_flow(make_identity(kTcp, 80),
                                    {{kToServer, make_preface() + make_get(1, "/1") +
                                                     make_http2_frame(kData, 0, 1, std::string(50, 'x')).substr(0, 19)},
                                     {kToServer, make_get(3, "/2"), 40},
                                     {kToServer, make_headers(7, "\x82\xbe"), 15}});
  EXPECT_EQ(list_exchanges(events), R"([["/1",null], ["/2",null]])"_json);
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["http2.unreadable_headers"])"_json);
}

TEST(Http2, PausesWithinASegmentWhenTheOutputIsFull) {
  const std::string indexed_path = encode_hpack_integer(0x20, 0x1f, 65'536) + "\x82\x44" + encode_huffman_zeros(8000);
  std::string requests = make_preface() + make_headers(1, indexed_path);
  for (uint32_t index = 0; index < 1000; ++index) {
    requests += make_headers(3 + 2 * index, "\x82\xbe");
  }
  RecordScript script;
  script.add_payload(script.start_flow(make_identity(kTcp, 80)), kToServer, requests);
  const auto stage = create_decode_stage(R"({"forward_payload": true})");
  testing::StageDriver driver(*stage, {.full_output_bytes = 10'000});
  EXPECT_TRUE(driver.run_chunks(script.make_chunks()) == testing::StageDriver(*stage).run_chunks(script.make_chunks()));
  EXPECT_LT(driver.max_call_output_bytes, 50'000U);
}

TEST(Http2, Http2RequestAfterALostHeaderGivesAnEvent) {
  const Events events = decode_flow(make_identity(kTcp, 80), {{kToServer, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"},
                                                              {kToServer, make_http2_frame(1, 4, 3, "\x82\x84"), 11}});
  EXPECT_EQ(select_events(events, "http").size(), 1U);
}

TEST(Http2, EachOf300ConcurrentHttp2StreamsHasItsStatus) {
  constexpr int kStreamCount = 300;
  std::string requests = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  std::string responses;
  for (int index = 0; index < kStreamCount; ++index) {
    requests += make_http2_frame(1, 4, 2 * index + 1, "\x82\x84");
    responses += make_http2_frame(1, 4, 2 * index + 1, "\x88");
  }
  const nlohmann::json statuses = collect_values(
      decode_flow(make_identity(kTcp, 80), {{kToServer, requests}, {kToClient, responses}}), "http", "/http/status");
  ASSERT_EQ(statuses.size(), kStreamCount);
  EXPECT_EQ(std::count(statuses.begin(), statuses.end(), 200), kStreamCount);
}

TEST(Http2, ReportsOnlyKnownFieldsAfterAGap) {
  // The lost block has added two entries, so index 62 is not the user agent any more.
  const Events events = decode_flow(
      make_identity(kTcp, 80),
      {{kToServer, make_preface() + make_headers(1, "\x82\x84" + make_hpack_field(58, "old"))},
       {kToServer, "the rest of a frame", 50},
       {kToServer, make_headers(5, "\x82\xbf" + make_hpack_field(4, "/5") + "\xbf\xc1")},
       {kToServer, make_headers(7, "\x82\xbe" + make_hpack_field(58, "new")) + make_headers(9, "\x82\xc1")},
       {kToClient, make_settings() + make_headers(1, "\x88")},
       {kToClient, make_http2_frame(kData, 0, 1, "body") + make_headers(5, "\x8d") + make_headers(7, "\xbe"), 20}});
  EXPECT_EQ(collect_values(events, "http", "/http"), R"([
    {"http_method": "GET", "url": "/", "protocol": "HTTP/2", "http_user_agent": "old", "status": 200},
    {"http_method": "GET", "url": "/5", "protocol": "HTTP/2", "inferred_boundary": "request", "status": 404},
    {"http_method": "GET", "url": "/5", "protocol": "HTTP/2", "http_user_agent": "new", "inferred_boundary": "request"}
  ])"_json);
}

TEST(Http2, RequestsOfAOneWayCaptureDoNotAllWaitForItsEnd) {
  testing::FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_preface());
  for (uint32_t index = 0; index < 300; ++index) {
    flow.send(kToServer, make_get(2 * index + 1, "/"));
    flow.send(kToClient, make_headers(2 * index + 1, "\x88"));
    flow.frames.pop_back();
  }
  const auto sequences =
      collect_values(testing::analyze_capture(testing::encode_pcap(flow.frames)), "http", "/sequence");
  ASSERT_EQ(sequences.size(), 300U);
  EXPECT_LT(sequences.front(), sequences.back());
}

TEST(Http2, HasStatusesThroughAProxy) {
  const Segment request{kToServer, make_preface() + make_get(1, "/1")};
  const Segment settings{kToClient, make_http2_frame(kSettings, 0, 0, "")};
  const Segment response{kToClient, make_http2_frame(kSettings, 1, 0, "") + make_headers(1, "\x8d")};
  for (const auto& handshake : std::vector<std::vector<Segment>>{
           {{kToServer, make_request("CONNECT a.test:80")}, {kToClient, make_response(200, "")}},
           {{kToServer, "\5\1\0"s},
            {kToClient, "\5\0"s},
            {kToServer, "\5\1\0\1addr\0\x50"s},
            {kToClient, "\5\0\0\1addr\0\0"s}}}) {
    for (std::vector<Segment> segments : {std::vector{request, settings, response}, {settings, request, response}}) {
      segments.insert(segments.begin(), handshake.begin(), handshake.end());
      EXPECT_EQ(list_exchanges(decode_flow(make_identity(kTcp, 8080), segments)).back(), R"(["/1",404])"_json);
    }
  }
}

// RFC 9113, section 8.1.
TEST(Http2, ResetsAfterCompleteResponsesDoNotFillTheBuffer) {
  constexpr uint32_t kStreamCount = 400;
  RecordScript script;
  const uint32_t flow = start_connection(script);
  for (uint32_t stream_id = 1; stream_id < 2 * kStreamCount; stream_id += 2) {
    script.add_payload(flow, kToServer, make_get(stream_id, "/"));
    script.add_payload(flow, kToClient,
                       make_headers(stream_id, "\x88") + make_http2_frame(3, 0, stream_id, "\0\0\0\0"s));
  }
  script.end_flow(flow);
  const Events events = AnalysisPipeline({.decode = {{"max_buffered_bytes", 100'000}}}).run(script);
  const nlohmann::json statuses = collect_values(events, "http", "/http/status");
  EXPECT_EQ(std::count(statuses.begin(), statuses.end(), 200), kStreamCount);
}

TEST(Http2, CancelledRequestsDoNotFillTheBuffer) {
  constexpr uint32_t kStreamCount = 2000;
  for (const Direction direction : {kToServer, kToClient}) {
    RecordScript script;
    const uint32_t flow = start_connection(script);
    for (uint32_t stream_id = 1; stream_id < 2 * kStreamCount; stream_id += 2) {
      script.add_payload(flow, kToServer, make_get(stream_id, "/"));
      if (stream_id + 1 == 2 * kStreamCount && direction == kToClient) {
        break;
      }
      script.add_payload(flow, direction, make_http2_frame(3, 0, stream_id, "\0\0\0\x08"s));
    }
    // It crosses the client's last reset.
    script.add_payload(flow, kToClient, make_headers(2 * kStreamCount - 1, "\x88"));
    script.end_flow(flow);
    const Events events = AnalysisPipeline({.decode = {{"max_buffered_bytes", 200'000}}}).run(script);
    const nlohmann::json statuses = collect_values(events, "http", "/http/status");
    EXPECT_EQ(statuses.size(), kStreamCount);
    EXPECT_EQ(std::count(statuses.begin(), statuses.end(), 200), 1);
  }
}

TEST(Http2, KeepsStatusesThatFollowAnEmptySettingsFrameAndPrecedeThePreface) {
  const std::string data = make_http2_frame(kData, 1, 1, std::string(100, 'x'));
  for (const std::string& reply : {""s, make_response(200, "")}) {
    const std::string connect = reply.empty() ? "" : make_request("CONNECT a.test:80");
    const Events events = decode_flow(make_identity(kTcp, 8080), {{kToServer, connect},
                                                                  {kToClient, reply},
                                                                  {kToClient, make_http2_frame(kSettings, 0, 0)},
                                                                  {kToClient, make_http2_frame(kSettings, 1, 0)},
                                                                  {kToClient, make_headers(1, "\x88") + data},
                                                                  {kToServer, make_preface() + make_get(1, "/1")}});
    EXPECT_EQ(list_exchanges(events).back(), R"(["/1", 200])"_json) << reply;
  }
}

TEST(Http2, ResumesAfterALostPreface) {
  testing::FlowScript flow(kTcp, 8080);
  flow.send(kToServer, make_preface());
  flow.frames.pop_back();
  flow.send(kToClient, make_settings());
  flow.send(kToServer, make_get(1, "/1"));
  flow.send(kToClient, make_headers(1, "\x88"));
  const Events events = testing::analyze_capture(testing::encode_pcap(flow.close()));
  EXPECT_EQ(list_exchanges(events), R"([["/1", 200]])"_json);
  EXPECT_EQ(collect_values(events, "http", "/http/inferred_boundary"), R"(["request"])"_json);
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["http2.unreadable_headers"])"_json);
}

TEST(Http2, IsDetectedInAConnectionThatBeganBeforeTheCapture) {
  for (const bool is_reversed : {false, true}) {
    FlowIdentity identity = make_identity(kTcp, 50051);
    identity.is_midstream = 1;
    const Direction client = is_reversed ? kToClient : kToServer;
    const Direction server = is_reversed ? kToServer : kToClient;
    const Events events =
        decode_flow(identity, {{server, "the end of a frame"},
                               {server, make_http2_frame(8, 0, 0, "\0\0\1\0"s) + make_headers(77, "\x88")},
                               {client, make_get(79, "/79")},
                               {client, make_headers(81, "\x83\xc5")},
                               {server, make_headers(79, "\x8d") + make_headers(81, "\x88")}});
    EXPECT_EQ(list_exchanges(events), R"([["/79", 404]])"_json);
    EXPECT_EQ(collect_values(events, "http", "/dest_port")[0], is_reversed ? 50000 : 50051);
    EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["http2.unreadable_headers"])"_json);
    EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["http2"])"_json);
  }
}

TEST(Http2, ConnectionsThatBeganBeforeTheCaptureCostNoEventOfACompleteOne) {
  for (const bool has_requests : {true, false}) {
    RecordScript script;
    const uint32_t complete_flow = script.start_flow(make_identity(kTcp, 80));
    const std::string long_path = "\4" + encode_hpack_integer(0, 0x7f, 30'000) + std::string(30'000, '/');
    script.add_payload(complete_flow, kToServer, make_preface() + make_headers(1, "\x82" + long_path));
    for (uint16_t port = 1000; port < 1010; ++port) {
      FlowIdentity identity = make_identity(kTcp, port);
      identity.is_midstream = 1;
      const uint32_t flow = script.start_flow(identity);
      for (uint32_t stream_id = 1; stream_id < 100; stream_id += 2) {
        if (has_requests) {
          script.add_payload(flow, kToServer, make_headers(stream_id, "\x83\xc5"));
        }
        script.add_payload(flow, kToClient, make_headers(stream_id, "\x88"));
      }
    }
    script.add_payload(complete_flow, kToServer, make_get(3, "/3"));
    script.end_flow(complete_flow);
    const Events events = AnalysisPipeline({.decode = {{"max_buffered_bytes", 250'000}}}).run(script);
    EXPECT_EQ(select_events(events, "http").size(), 2U) << has_requests;
    const nlohmann::json anomalies = collect_values(events, "anomaly", "/anomaly/event");
    EXPECT_EQ(std::count(anomalies.begin(), anomalies.end(), "decode.buffer_evicted") == 0, has_requests);
  }
}

TEST(Http2, LongPollKeepsItsStatusWhileTheServerLags) {
  testing::FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_preface() + make_get(1, "/poll"));
  flow.send(kToClient, make_settings());
  flow.time_us += 2'000'000;
  for (uint32_t stream_id = 3; stream_id < 600; stream_id += 2) {
    flow.send(kToServer, make_get(stream_id, "/"));
    const size_t index = flow.send(kToClient, make_headers(stream_id, "\x88"));
    flow.frames[index].time_us += 700'000;
  }
  flow.time_us += 700'000;
  flow.send(kToClient, make_headers(1, "\x8d"));
  std::ranges::stable_sort(flow.frames, {}, &testing::TimedFrame::time_us);
  EXPECT_EQ(list_exchanges(testing::analyze_capture(testing::encode_pcap(flow.frames))).back(),
            R"(["/poll", 404])"_json);
}

}  // namespace
}  // namespace eagerpipe
