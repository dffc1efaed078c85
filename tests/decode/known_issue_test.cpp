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
