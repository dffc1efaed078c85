// Each request is for /STATUS and gets STATUS, so a wrong pair is visible.
#include <gtest/gtest.h>

#include "tests/decode/capture_script.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe::testing {
namespace {

using namespace nlohmann::literals;

/// `steps` has "qN" for request N and "rN" for its response, in capitals if the capture lacks it.
Frames make_connection(std::initializer_list<std::string> steps, int64_t interval_us = 0) {
  FlowScript flow(kTcp, 80);
  for (const std::string& step : steps) {
    const int status = 400 + std::stoi(step.substr(1));
    const bool is_request = std::tolower(step[0]) == 'q';
    flow.time_us += is_request ? interval_us : 0;
    flow.send(is_request ? kToServer : kToClient,
              is_request ? make_request("GET /" + std::to_string(status)) : make_response(status));
    if (std::isupper(step[0]) != 0) {
      flow.frames.pop_back();
    }
  }
  return flow.close();
}

std::string make_length_field(const std::string& body) {
  return "Content-Length: " + std::to_string(body.size()) + "\r\n";
}

nlohmann::json list_statuses(const Frames& frames) {
  return collect_values(analyze_capture(encode_pcap(frames)), "http", "/http/status");
}

nlohmann::json list_inferred_boundaries(const Frames& frames) {
  return collect_values(analyze_capture(encode_pcap(frames)), "http", "/http/inferred_boundary");
}

// A pair is confirmed by the close, or by a pause that has no loss before it. Its event waits for that for 10 s.
TEST(HttpPairing, ResumesAfterALostRequestOrResponse) {
  for (const int64_t interval_us : {0, 400'000, 20'000'000}) {
    EXPECT_EQ(list_statuses(make_connection({"q1", "r1", "Q2", "r2", "q3", "r3", "q4", "r4"}, interval_us)),
              "[401, 403, 404]"_json);
    EXPECT_EQ(list_statuses(make_connection({"q1", "R1", "q2", "r2", "Q3", "r3", "q4", "r4"}, interval_us)),
              interval_us < 10'000'000 ? "[null, 402, 404]"_json : "[null, null, 404]"_json);
    EXPECT_EQ(list_statuses(make_connection({"q1", "r1", "Q2", "R2", "q3", "r3"}, interval_us)), "[401, 403]"_json);
    EXPECT_EQ(list_statuses(make_connection({"Q1", "r1", "q2", "r2"}, interval_us)), "[402]"_json);
  }
}

TEST(HttpPairing, WaitsForARequestThatIsCapturedAfterItsResponse) {
  FlowScript flow(kTcp, 80);
  for (const std::string method : {"HEAD", "GET", "HEAD", "GET"}) {
    const int status = 400 + static_cast<int>(flow.frames.size());
    const size_t index = flow.send(kToServer, make_request(method + " /"));
    flow.send(kToClient, make_response(status, "Content-Length: 20\r\n") + std::string(method == "GET" ? 20 : 0, 'x'));
    std::swap(flow.frames[index], flow.frames[index + 1]);
  }
  EXPECT_EQ(list_statuses(flow.close()), "[403, 405, 407, 409]"_json);
}

TEST(HttpPairing, OmitsStatusesOfAPipelineAfterItsLossAndResumesAfterIt) {
  EXPECT_EQ(list_statuses(make_connection({"q1", "Q2", "q3", "r1", "r2", "r3", "q4", "r4"})), "[401, null, 404]"_json);
  EXPECT_EQ(list_statuses(make_connection({"Q1", "q2", "r1", "r2", "q3", "r3"})), "[null, 403]"_json);
  EXPECT_EQ(list_statuses(make_connection({"q1", "q2", "q3", "R1", "r2", "r3", "q4", "r4"})),
            "[null, null, null, 404]"_json);
}

// After the loss, these have the numbers of a client that does not pipeline, until the extra response at the end.
TEST(HttpPairing, RevokesStatusesWhenAPipelineShowsLate) {
  EXPECT_EQ(list_statuses(make_connection({"Q1", "Q2", "r1", "q3", "r2", "q4", "r3", "r4"})), "[null, null]"_json);
  EXPECT_EQ(list_statuses(make_connection({"Q1", "Q2", "r1", "q3", "r2", "q4", "r3", "R4"})), "[null, null]"_json);
  EXPECT_EQ(list_statuses(make_connection({"Q1", "Q2", "r1", "q3", "r2", "R3", "q4", "r4"})), "[null, 404]"_json);
  EXPECT_EQ(list_statuses(make_connection({"q1", "q2", "r1", "Q3", "r2", "q4", "r3", "q5", "r4", "r5"})),
            "[401, 402, null, null]"_json);
}

// The numbers in the middle of this pipeline are those of a client that sends a request after each response.
TEST(HttpPairing, OmitsStatusesOfAPipelineWhoseStartAndEndAreNotCaptured) {
  FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_request("GET /400"));
  for (int status = 400; status < 420; ++status) {
    flow.send(kToServer, make_request("GET /" + std::to_string(status + 1)));
    flow.time_us += 2'000'000;
    flow.send(kToClient, make_response(status));
  }
  flow.frames.erase(flow.frames.begin(), flow.frames.begin() + 6);
  EXPECT_EQ(list_statuses(flow.frames), nlohmann::json(std::vector<std::nullptr_t>(19)));
  flow.send(kToServer, "", kRst);
  EXPECT_EQ(list_statuses(flow.frames), nlohmann::json(std::vector<std::nullptr_t>(19)));
}

TEST(HttpPairing, TakesNoBodyAfterALostHeadForARequest) {
  for (const std::string trailer : {"", "--boundary--\r\n"}) {
    FlowScript flow(kTcp, 80);
    flow.send(kToServer, make_request("GET /401"));
    flow.send(kToClient, make_response(401));
    const std::string body = make_request("GET /body") + trailer;
    flow.send(kToServer, make_request("POST /402", make_length_field(body)));
    flow.frames.pop_back();
    flow.send(kToServer, body);
    flow.send(kToClient, make_response(402));
    flow.send(kToServer, make_request("GET /403"));
    flow.send(kToClient, make_response(403));
    const Events events = analyze_capture(encode_pcap(flow.close()));
    EXPECT_EQ(list_exchanges(events), R"([["/401", 401], ["/403", 403]])"_json);
    EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["http.ambiguous_request"])"_json);
  }
}

// The two complete captures differ only in the two lost segments.
TEST(HttpPairing, MarksARequestThatCannotBeToldFromABody) {
  const std::string text = make_request("GET /text");
  const auto make_frames = [&](const std::string& request, const std::string& response) {
    FlowScript flow(kTcp, 80);
    flow.send(kToServer, request);
    flow.send(kToClient, response);
    flow.send(kToServer, text);
    flow.send(kToClient, make_response(200));
    return flow.close();
  };
  const std::string fields = "Expect: 100-continue\r\nContent-Length: ";
  std::array captures{
      make_frames(make_request("PUT /a", fields + std::to_string(text.size()) + "\r\n"), make_response(100, "")),
      make_frames(make_request("PUT /ab", fields + "0\r\n"), make_response(204, ""))};
  EXPECT_EQ(list_exchanges(analyze_capture(encode_pcap(captures[0]))), R"([["/a", 200]])"_json);
  EXPECT_EQ(list_exchanges(analyze_capture(encode_pcap(captures[1]))), R"([["/ab", 204], ["/text", 200]])"_json);
  for (Frames& frames : captures) {
    frames.erase(frames.begin() + 3, frames.begin() + 5);
  }
  ASSERT_EQ(encode_pcap(captures[0]), encode_pcap(captures[1]));
  EXPECT_EQ(list_inferred_boundaries(captures[0]), R"(["request"])"_json);
}

TEST(HttpPairing, MarksEachValueAfterALossAndNoneBeforeIt) {
  EXPECT_EQ(list_inferred_boundaries(
                make_connection({"q1", "r1", "q2", "R2", "q3", "r3", "Q4", "r4", "q5", "r5", "q6", "r6"})),
            R"([null, null, "response", "request", "request"])"_json);
}

TEST(HttpPairing, TakesNoReplyToAnInterimResponseForARequest) {
  FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_request("PUT /a", "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n"));
  flow.send(kToClient, make_response(100, ""));
  flow.send(kToServer, "100\r\n");
  flow.frames.pop_back();
  flow.send(kToServer, make_request("GET /body"));
  EXPECT_EQ(list_exchanges(analyze_capture(encode_pcap(flow.frames))), R"([["/a", null]])"_json);
}

TEST(HttpPairing, TakesNoBodyForARequestIfNoResponseHeadIsCaptured) {
  FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_request("GET /a"));
  flow.send(kToClient, make_response(200, "Content-Length: 4\r\n"));
  flow.frames.pop_back();
  flow.send(kToClient, "text");
  flow.time_us += 2'000'000;
  flow.send(kToServer, "POST /b HTTP/1.1\r\n");
  flow.send(kToServer, "Content-Length: 100\r\n\r\n");
  flow.frames.pop_back();
  flow.send(kToServer, make_request("GET /body"));
  EXPECT_EQ(list_exchanges(analyze_capture(encode_pcap(flow.frames))), R"([["/a", null], ["/b", null]])"_json);
}

TEST(HttpPairing, KeepsClientAndServerAtARequestInAResponseBody) {
  for (const int handshake_frame_count : {3, 0}) {
    FlowScript flow(kTcp, 80);
    const std::string body = make_request("GET /body");
    flow.send(kToServer, make_request("GET /401"));
    flow.send(kToClient, make_response(401, make_length_field(body)));
    flow.frames.resize(handshake_frame_count);
    flow.send(kToClient, body);
    flow.time_us += 2'000'000;
    flow.send(kToServer, make_request("GET /402"));
    flow.send(kToClient, make_response(402));
    EXPECT_EQ(collect_values(analyze_capture(encode_pcap(flow.close())), "http", "/http/url"), R"(["/402"])"_json);
  }
}

TEST(HttpPairing, ResumesInACaptureThatStartsMidstreamOrTruncatesEachHead) {
  Frames frames = make_connection({"q1", "r1", "q2", "r2", "q3", "r3"});
  PcapBuilder truncated;
  for (const TimedFrame& frame : frames) {
    truncated.add(frame.bytes, 80);
  }
  EXPECT_EQ(collect_values(analyze_capture(truncated.bytes), "http", "/http/status"), "[401, 402, 403]"_json);
  frames.erase(frames.begin(), frames.begin() + 4);
  EXPECT_EQ(list_statuses(frames), "[402, 403]"_json);
}

TEST(HttpPairing, EmitsAConfirmedPairBeforeTheFlowEnds) {
  const Events events =
      analyze_capture(encode_pcap(make_connection({"Q1", "r1", "q2", "r2", "q3", "r3", "q4", "r4"}, 20'000'000)));
  EXPECT_LT(select_events(events, "http").at(0).at("sequence"), select_events(events, "flow").at(0).at("sequence"));
}

TEST(HttpPairing, GivesARequestAfterAGapItsOwnTime) {
  const Events events =
      analyze_capture(encode_pcap(make_connection({"q1", "r1", "Q2", "r2", "q3", "r3", "q4", "r4"}, 7'000'000)));
  EXPECT_EQ(collect_values(events, "http", "/timestamp"), R"(["2023-11-14T22:13:27.004000+0000",
    "2023-11-14T22:13:41.008000+0000", "2023-11-14T22:13:48.010000+0000"])"_json);
}

TEST(HttpPairing, GivesNoRequestTheTimeOfAnEarlierUndetectedSegment) {
  FlowScript flow(kTcp, 80);
  flow.frames.clear();
  flow.send(kToServer, "a.test\r\n\r\n");
  flow.send(kToServer, "GE");
  flow.send(kToClient, make_response(401));
  flow.send(kToServer, make_request("T /402"));
  flow.send(kToClient, make_response(402));
  flow.send(kToServer, make_request("GET /403"));
  EXPECT_EQ(collect_values(analyze_capture(encode_pcap(flow.close())), "http", "/timestamp"),
            R"(["2023-11-14T22:13:20.009000+0000"])"_json);
}

TEST(HttpPairing, TakesNo100ResponseToALaterRequestForAnEarlierOne) {
  FlowScript flow(kTcp, 80);
  const std::string request = make_request("PUT /", "Expect: 100-continue\r\nContent-Length: 1\r\n");
  flow.send(kToServer, request);
  flow.send(kToClient, make_response(417));
  const size_t index = flow.send(kToServer, request);
  flow.send(kToClient, make_response(100, ""));
  std::swap(flow.frames[index], flow.frames[index + 1]);
  flow.send(kToServer, "x");
  flow.send(kToClient, make_response(201));
  EXPECT_EQ(list_statuses(flow.close()), "[417, 201]"_json);
}

TEST(HttpPairing, TakesNoIncompleteInterimResponseForARefusal) {
  FlowScript flow(kTcp, 80);
  const std::string body = make_request("GET /body");
  flow.send(kToServer, make_request("GET /401"));
  flow.send(kToClient, make_response(401));
  flow.send(kToServer, make_request("PUT /402", "Expect: 100-continue\r\n" + make_length_field(body)));
  flow.send(kToClient, "HTTP/1.1 10");
  const size_t index = flow.send(kToClient, "0 Continue\r\n\r\n");
  flow.send(kToServer, body);
  std::swap(flow.frames[index], flow.frames[index + 1]);
  flow.send(kToClient, make_response(402));
  EXPECT_EQ(list_exchanges(analyze_capture(encode_pcap(flow.close()))), R"([["/401", 401], ["/402", 402]])"_json);
}

TEST(HttpPairing, SkipsTheBodyOfAResponseWhoseRequestIsCapturedAfterItsHead) {
  FlowScript flow(kTcp, 80);
  const std::string body = make_response(418);
  const size_t index = flow.send(kToServer, make_request("GET /401") + make_request("GET /402"));
  flow.send(kToClient, make_response(401, make_length_field(body)));
  std::swap(flow.frames[index], flow.frames[index + 1]);
  flow.send(kToClient, body + make_response(402));
  EXPECT_EQ(list_statuses(flow.close()), "[401, 402]"_json);
}

TEST(HttpPairing, ForwardsRequestsAfterARefusedExpectation) {
  FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_request("PUT /", "Expect: 100-continue\r\nContent-Length: 5000\r\n"));
  flow.send(kToClient, make_response(417));
  flow.send(kToServer, make_request("GET /"));
  flow.send(kToClient, make_response(200));
  EXPECT_EQ(list_statuses(flow.close()), "[417, 200]"_json);
}

TEST(HttpPairing, KeepsStatusesAfterAPipelinedHeadThatIsCapturedLate) {
  FlowScript flow(kTcp, 80);
  const size_t index = flow.send(kToServer, make_request("HEAD /401") + make_request("GET /402"));
  flow.send(kToClient, make_response(401, "Content-Length: 20\r\n") + make_response(402));
  std::swap(flow.frames[index], flow.frames[index + 1]);
  EXPECT_EQ(list_statuses(flow.close()), "[401, 402]"_json);
}

// The first response answers a request from before the capture, and the server owes the second when the capture ends.
TEST(HttpPairing, TakesNoStallAtTheEndOfTheCaptureForAPause) {
  FlowScript flow(kTcp, 80);
  flow.send(kToServer, make_request("GET /401"));
  flow.frames.clear();
  flow.send(kToServer, make_request("GET /402"));
  flow.send(kToClient, make_response(401));
  FlowScript other(kUdp, 4444);
  other.time_us = 3'000'000;
  flow.frames.push_back(other.frames.at(other.send(kToServer, "x")));
  EXPECT_EQ(list_statuses(flow.frames), "[null]"_json);
}

TEST(HttpPairing, KeepsEveryStatusOfADeepPipeline) {
  FlowScript flow(kTcp, 80);
  std::vector<int> statuses;
  for (int index = 0; index < 1000; ++index) {
    statuses.push_back(400 + index % 100);
    flow.send(kToServer, make_request("GET /"));
  }
  for (const int status : statuses) {
    flow.send(kToClient, make_response(status));
  }
  EXPECT_TRUE(list_statuses(flow.close()) == nlohmann::json(statuses));
}

// No captured payload follows either loss, and r3 alone could answer the lost request.
TEST(HttpPairing, OmitsStatusesOfALateStartWhoseLastExchangeIsLost) {
  Frames frames = make_connection({"Q1", "Q2", "r1", "q3", "r2", "Q4", "r3", "R4"});
  frames.erase(frames.begin(), frames.begin() + 3);
  EXPECT_EQ(list_statuses(frames), "[null]"_json);
}

TEST(HttpPairing, KeepsTheStatusOfAnOpenConnectionThatIsIdleAtBothEndsOfTheCapture) {
  FlowScript flow(kTcp, 80);
  FlowScript other(kUdp, 4444);
  flow.frames = {other.frames.at(other.send(kToServer, "x"))};
  flow.time_us = 2'000'000;
  flow.send(kToServer, make_request("GET /401"));
  flow.send(kToClient, make_response(401));
  other.time_us = 4'000'000;
  flow.frames.push_back(other.frames.at(other.send(kToServer, "x")));
  EXPECT_EQ(list_statuses(flow.frames), "[401]"_json);
}

TEST(HttpPairing, BodyThatIsAResponseCostsNoStatusIfTheRequestsLag) {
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
  EXPECT_EQ(list_statuses(), "[401, 402]"_json);
}

TEST(HttpPairing, BodyThatSwallowsTheNextResponseGivesNoWrongStatus) {
  const std::string hidden = make_response(402);
  const std::string body = make_response(500, "Content-Length: " + std::to_string(hidden.size() + 1) + "\r\n") + "x";
  FlowScript flow(kTcp, 80);
  const size_t index =
      flow.send(kToServer, make_request("GET /401") + make_request("GET /402") + make_request("GET /403"));
  flow.send(kToClient, make_response(401, "Content-Length: " + std::to_string(body.size()) + "\r\n") + body + hidden +
                           make_response(403));
  std::swap(flow.close()[index], flow.frames[index + 1]);
  EXPECT_EQ(collect_values(analyze_capture(encode_pcap(flow.frames)), "http", "/http/status"),
            "[401, null, null]"_json);
}

}  // namespace
}  // namespace eagerpipe::testing
