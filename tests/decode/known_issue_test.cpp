// Each capture is ambiguous, or exceeds a limit of the decoder.
#include <gtest/gtest-spi.h>

#include "tests/decode/capture_script.h"
#include "tests/decode/conversation.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe::testing {
namespace {

TEST(KnownIssue, BodyAfterALostExchangeGivesNoEvent) {
  const std::string body = make_request("GET /body");
  FlowScript flow(kTcp, 80);
  flow.send(kToServer,
            make_request("PUT /", "Expect: 100-continue\r\nContent-Length: " + std::to_string(body.size()) + "\r\n"));
  flow.send(kToClient, make_response(100, ""));
  flow.frames.resize(3);
  flow.send(kToServer, body);
  flow.send(kToClient, make_response(200));
  const Events events = select_events(analyze_capture(encode_pcap(flow.close())), "http");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 0U), "Which is: 1");
}

TEST(KnownIssue, MirroredDatagramGivesOneEvent) {
  RecordScript script;
  for (const uint16_t vlan_id : {10, 20}) {
    FlowIdentity identity = make_identity(kUdp, 53);
    identity.vlan_ids[0] = vlan_id;
    script.add_payload(script.start_flow(identity), kToServer, make_dns_query("a.test"));
  }
  const Events events = select_events(AnalysisPipeline().run(script), "dns");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events.size(), 1U), "Which is: 2");
}

TEST(KnownIssue, Http2RequestAfterALostHeaderGivesAnEvent) {
  const Events events = decode_flow(make_identity(kTcp, 80), {{kToServer, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"},
                                                              {kToServer, make_http2_frame(1, 4, 3, "\x82\x84"), 11}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(select_events(events, "http").size(), 1U), "Which is: 0");
}

TEST(KnownIssue, EachOf300ConcurrentHttp2StreamsHasItsStatus) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::count(statuses.begin(), statuses.end(), 200), kStreamCount), "Which is: 256");
}

TEST(KnownIssue, BodyThatIsAResponseCostsNoStatusIfTheRequestsLag) {
  const std::string body = make_response(500);
  FlowScript flow(kTcp, 80);
  const size_t index = flow.send(kToServer, make_request("GET /401") + make_request("GET /402"));
  flow.send(kToClient,
            make_response(401, "Content-Length: " + std::to_string(body.size()) + "\r\n") + body + make_response(402));
  flow.close();
  const auto list_statuses = [&] {
    return collect_values(analyze_capture(encode_pcap(flow.frames)), "http", "/http/status");
  };
  ASSERT_EQ(list_statuses(), "[401, 402]"_json);
  std::swap(flow.frames[index], flow.frames[index + 1]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_statuses(), "[401, 402]"_json), "null");
}

TEST(KnownIssue, ServerOfAnUnknownProtocolIsFoundWithoutTheHandshake) {
  FlowScript flow(kTcp, 50000);
  flow.frames.clear();
  flow.send(kToClient, "notification");
  flow.send(kToServer, "reply");
  const nlohmann::json ports = collect_values(analyze_capture(encode_pcap(flow.frames)), "flow", "/dest_port");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ports, "[50000]"_json), "40000");
}

}  // namespace
}  // namespace eagerpipe::testing
