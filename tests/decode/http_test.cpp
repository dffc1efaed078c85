#include "tests/decode/conversation.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe {
namespace {

nlohmann::json decode_exchanges(const std::vector<Segment>& segments) {
  return list_exchanges(decode_tcp_flow(8081, segments, "http"));
}

TEST(Http, DecodesTheFieldsOfAnExchange) {
  const Events events = decode_tcp_flow(
      4444,
      {{kToServer,
        "GET /a%20b?c=\xff HTTP/1.0\nhOsT:  WWW.a.test:8080 \nHost: second\nUser-Agent: x/1\nReferer: /r\n\n"},
       {kToClient, make_response(404, "Content-Type: text/html; charset=utf-8\r\n")}},
      "http");
  EXPECT_EQ(collect_values(events, "http", "/http"), R"([{"http_method":"GET", "url":"/a%20b?c=\\xff",
    "protocol":"HTTP/1.0", "hostname":"www.a.test", "http_port":8080, "http_user_agent":"x/1", "http_refer":"/r",
    "status":404, "http_content_type":"text/html"}])"_json);
}

TEST(Http, DecodesARequestWithoutAVersion) {
  const Events events = decode_tcp_flow(80, {{kToServer, "GET /a\r\n"}, {kToClient, "<html>"}}, "http");
  EXPECT_EQ(collect_values(events, "http", "/http"),
            R"([{"http_method":"GET", "url":"/a", "protocol":"HTTP/0.9"}])"_json);
}

TEST(Http, EndsTheUrlAtASpaceAndKeepsTheRest) {
  const Events events = decode_tcp_flow(80, {{kToServer, "GET /a b HTTP/1.0\r\n\r\n"}}, "http");
  EXPECT_EQ(collect_values(events, "http", "/http"),
            R"([{"http_method":"GET", "url":"/a", "protocol":"b HTTP/1.0"}])"_json);
}

TEST(Http, SplitsIpv6Hosts) {
  const Events events = decode_tcp_flow(
      80, {{kToServer, "GET / HTTP/1.1\r\nHost: [::1]:81\r\n\r\nGET / HTTP/1.1\r\nHost: [::2]\r\n\r\n"}}, "http");
  EXPECT_EQ(collect_values(events, "http", "/http/hostname"), R"(["::1", "::2"])"_json);
  EXPECT_EQ(collect_values(events, "http", "/http/http_port"), "[81, null]"_json);
}

TEST(Http, ReadsSyntaxVariants) {
  const std::vector<std::tuple<std::string, std::string, nlohmann::json>> cases{
      {"get /a HTTP/1.1\r\n\r\n", "/http_method", "get"},
      {"Frobnicate /a HTTP/1.1\r\n\r\n", "/http_method", "Frobnicate"},
      {"\r\nGET\t/a\tHTTP/1.1\r\n\r\n", "/url", "/a"},
      {"GET  /a  http/1.1 \r\n\r\n", "/url", "/a"},
      {"POST /a HTTP/1.1\r\nContent-Length: 22, 22\r\n\r\nGET /body HTTP/1.1\r\n\r\n", "/url", "/a"},
      {"POST /a HTTP/1.1\r\nContent-Length:\r\n 22\r\n\r\nGET /body HTTP/1.1\r\n\r\n", "/url", "/a"},
      {"GET /a HTTP/1.1\r\nUser-Agent: one \r\n two\r\n\tthree\r\n\r\n", "/http_user_agent", "one two three"},
      {"GET /a HTTP/1.1\r\nHost : a.test:\r\n\r\n", "/hostname", "a.test"},
      {"GET http://user:x@Target.test?a=/ HTTP/1.1\r\nHost: other.test:81\r\n\r\n", "/hostname", "target.test"},
      {"GET http://target.test/ HTTP/1.1\r\nHost: other.test:81\r\n\r\n", "/http_port", nullptr},
      {"GET /?u=http://target.test/ HTTP/1.1\r\nHost: other.test\r\n\r\n", "/hostname", "other.test"},
      {"CONNECT [::1]:443 HTTP/1.0\r\n\r\n", "/http_port", 443},
  };
  for (const auto& [request, path, expected] : cases) {
    const Events events = decode_flow(make_identity(kTcp, 80), {{kToServer, request}});
    EXPECT_EQ(collect_values(events, "http", "/http" + path), nlohmann::json::array({expected})) << request;
  }
}

TEST(Http, JoinsAFoldedFieldAcrossSegments) {
  const Events events = decode_tcp_flow(80, {{kToServer, make_request("GET /", "Referer: a\r\n b\r\n")}}, "http");
  EXPECT_EQ(collect_values(events, "http", "/http/http_refer"), R"(["a b"])"_json);
}

TEST(Http, ReadsARequestOrTheBodyAfterARefusedExpectation) {
  const std::string body = "not a request";
  for (const std::string& framing : {"Content-Length: 13\r\n"s, "Transfer-Encoding: chunked\r\n"s}) {
    const std::string encoded_body = framing[0] == 'C' ? body : "D\r\n" + body + "\r\n0\r\n\r\n";
    for (const std::string& sent_body : {""s, encoded_body}) {
      EXPECT_EQ(decode_exchanges({{kToServer, make_request("PUT /1", "Expect: 100-continue\r\n" + framing)},
                                  {kToClient, make_response(401)},
                                  {kToServer, sent_body + make_request("GET /2")},
                                  {kToClient, make_response(200)}}),
                R"([["/1",401], ["/2",200]])"_json)
          << framing << sent_body;
    }
  }
}

TEST(Http, TakesNoRequestFromTheBodyAfter100Continue) {
  EXPECT_EQ(decode_exchanges({{kToServer, make_request("PUT /1", "Expect: 100-continue\r\nContent-Length: 22\r\n")},
                              {kToClient, make_response(100, "")},
                              {kToServer, "GET /body HTTP/1.1\r\n\r\n"},
                              {kToClient, make_response(201)}}),
            R"([["/1",201]])"_json);
}

TEST(Http, TakesNoMethodFromItsEndAfterAGap) {
  const Events events = decode_flow(make_identity(kTcp, 80),
                                    {{kToServer, make_request("GET /1")}, {kToServer, make_request("OST /2"), 1}});
  EXPECT_EQ(list_exchanges(events), R"([["/1",null]])"_json);
}

TEST(Http, TakesNoRequestFromABodyAfterAGap) {
  for (const std::string& text :
       {make_request("tailPOST /2"), make_request("TAILPOST /2"), make_request("GET it GET /2"), "GET /2\r\n"s,
        "a line\r\n" + make_request("GET /2")}) {
    const Events events =
        decode_flow(make_identity(kTcp, 80), {{kToServer, make_request("GET /1")}, {kToServer, text, 100}});
    EXPECT_EQ(list_exchanges(events), R"([["/1",null]])"_json) << text;
  }
}

TEST(Http, DecodesHttpAndSshInsideConnect) {
  const Segment connect{kToServer, make_request("CONNECT a.test:80")};
  EXPECT_EQ(decode_exchanges({connect,
                              {kToClient, make_response(200, "Content-Length: 9\r\n")},
                              {kToServer, make_request("GET /1")},
                              {kToClient, make_response(404)}}),
            R"([["a.test:80",200], ["/1",404]])"_json);
  const Events events = decode_flow(
      make_identity(kTcp, 3128),
      {connect, {kToClient, make_response(200, "") + "SSH-2.0-server\r\n"}, {kToServer, "SSH-2.0-client\r\n"}});
  EXPECT_EQ(collect_values(events, "ssh", "/ssh/server/software_version"), R"(["server"])"_json);
  EXPECT_EQ(collect_values(events, "ssh", "/ssh/client/software_version"), R"(["client"])"_json);
}

TEST(Http, SkipsProxyHeaders) {
  const std::string version2 = "\r\n\r\n\0\r\nQUIT\n\x21\x11"s + encode_vector(std::string(200, '\n'), 2);
  for (const std::string& header : {"PROXY TCP4 192.0.2.1 192.0.2.2 40000 80\r\n"s, "PROXY UNKNOWN\r\n"s, version2}) {
    EXPECT_EQ(decode_exchanges({{kToServer, header + make_request("GET /1")}, {kToClient, make_response(200)}}),
              R"([["/1",200]])"_json);
    const Events events =
        decode_tcp_flow(443, {{kToServer, header + make_tls_record(make_client_hello("a.test"))}}, "tls");
    EXPECT_EQ(collect_values(events, "tls", "/tls/sni"), R"(["a.test"])"_json);
  }
  const Events events = decode_flow(make_identity(kUdp, 53), {{kToServer, version2 + make_dns_query("a.test")}});
  EXPECT_EQ(collect_values(events, "dns", "/dns/rrname"), R"(["a.test"])"_json);
}

TEST(Http, MatchesPipelinedResponsesWithAndWithoutBodies) {
  const std::string decoy = make_response(500);
  const std::string length = "Content-Length: " + std::to_string(decoy.size()) + "\r\n";
  EXPECT_EQ(decode_exchanges({{kToServer, make_request("GET /1") + make_request("HEAD /2") + make_request("GET /3") +
                                              make_request("PROPFIND /4") + make_request("GET /5")},
                              {kToClient, make_response(200, length) + decoy + make_response(201, length) +
                                              make_response(304, length) + make_response(207)}}),
            R"([["/1",200], ["/2",201], ["/3",304], ["/4",207], ["/5",null]])"_json);
}

TEST(Http, SkipsChunkedBodiesWithExtensionsAndTrailers) {
  const std::string header = "Content-Length: 3\r\nTransfer-Encoding: gzip, Chunked\r\n";
  const std::string body = "1A;x=y\r\n\r\nGET /hidden HTTP/1.1\r\n\r\n\r\n0\r\nTrailer: 1\r\n\r\n";
  EXPECT_EQ(decode_exchanges({{kToServer, make_request("POST /1", header) + body + make_request("GET /2")},
                              {kToClient, make_response(200, header) + body + make_response(404)}}),
            R"([["/1",200], ["/2",404]])"_json);
}

TEST(Http, ReportsTheFinalStatusAfter100Continue) {
  EXPECT_EQ(decode_exchanges({{kToServer, make_request("PUT /1", "Expect: 100-continue\r\nContent-Length: 2\r\n")},
                              {kToClient, make_response(100, "")},
                              {kToServer, "ab"},
                              {kToClient, make_response(201)}}),
            R"([["/1",201]])"_json);
}

TEST(Http, CountsAGapOffTheBody) {
  EXPECT_EQ(decode_exchanges({{kToServer, make_request("GET /1") + make_request("GET /2")},
                              {kToClient, make_response(200, "Content-Length: 5000000002\r\n")},
                              {kToClient, "ab" + make_response(404), 5'000'000'000}}),
            R"([["/1",200], ["/2",404]])"_json);
}

TEST(Http, AssignsNoStatusAcrossLostResponses) {
  const Events events =
      decode_flow(make_identity(kTcp, 80), {{kToServer, make_request("GET /1") + make_request("GET /2")},
                                            {kToServer, "end of a body", 100},
                                            {kToClient, make_response(404) + "end of a body", 100},
                                            {kToServer, make_request("GET /3")},
                                            {kToClient, make_response(200)}});
  EXPECT_EQ(list_exchanges(events), R"([["/1",null], ["/2",null], ["/3",200]])"_json);
}

TEST(Http, ReportsARequestLineThatTheSnapshotLengthCut) {
  const Events events =
      decode_flow(make_identity(kTcp, 80), {{kToServer, "GET /a/long/pa"}, {kToServer, make_request("GET /2"), 200}});
  EXPECT_EQ(list_exchanges(events), R"([["/2",null]])"_json);
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["http.truncated_request_line"])"_json);
}

TEST(Http, KeepsStatusesAlignedPastThePipelineLimit) {
  // With their bookkeeping, 256 of these requests just reach 8 MiB.
  const std::string field = "User-Agent: " + std::string(32'700, 'a') + "\r\n";
  std::vector<Segment> segments{{kToServer}, {kToClient}};
  for (int index = 0; index < 300; ++index) {
    segments[0].payload += make_request("GET /" + std::to_string(200 + index), field);
    segments[1].payload += make_response(200 + index);
  }
  const nlohmann::json exchanges = list_exchanges(decode_flow(make_identity(kTcp, 80), segments, 60'000));
  ASSERT_EQ(exchanges.size(), 300U);
  EXPECT_EQ(exchanges[43], R"(["/243",null])"_json);
  EXPECT_EQ(exchanges[44], R"(["/244",244])"_json);
  EXPECT_EQ(exchanges[299], R"(["/499",499])"_json);
}

TEST(Http, TruncatesAVeryLongUrlAndContinues) {
  const nlohmann::json exchanges = list_exchanges(
      decode_flow(make_identity(kTcp, 80),
                  {{kToServer, make_request("GET /" + std::string(100'000, 'a')) + make_request("GET /2")}}, 1460));
  ASSERT_EQ(exchanges.size(), 2U);
  EXPECT_EQ(exchanges[0][0], "/" + std::string((32 << 10) - 5, 'a'));
  EXPECT_EQ(exchanges[1][0], "/2");
}

TEST(Http, DecodesTlsAfterConnectAndNothingAfterAnUpgrade) {
  const Events events =
      decode_flow(make_identity(kTcp, 3128), {{kToServer, make_request("CONNECT a.test:443")},
                                              {kToClient, make_response(200, "")},
                                              {kToServer, make_tls_record(make_client_hello("a.test"))}});
  EXPECT_EQ(list_exchanges(events), R"([["a.test:443",200]])"_json);
  EXPECT_EQ(collect_values(events, "tls", "/tls/sni"), R"(["a.test"])"_json);
  EXPECT_EQ(decode_exchanges({{kToServer, make_request("GET /ws")},
                              {kToClient, make_response(101, "")},
                              {kToServer, make_request("GET /frame")}}),
            R"([["/ws",101]])"_json);
}

TEST(Http, CorrectsTheClientOfAMidstreamFlow) {
  FlowIdentity reversed = make_identity(kTcp, 3000, "198.51.100.1", "10.0.0.1", 8080);
  reversed.is_midstream = 1;
  const Events events = decode_flow(
      reversed, {{kToServer, "end of a body"}, {kToClient, make_request("GET /1")}, {kToServer, make_response(200)}});
  EXPECT_EQ(list_exchanges(events), R"([["/1",200]])"_json);
  EXPECT_EQ(collect_values(events, "http", "/dest_port"), "[8080]"_json);
  EXPECT_EQ(collect_values(events, "flow", "/src_ip"), R"(["10.0.0.1"])"_json);
  EXPECT_EQ(collect_values(events, "flow", "/flow/pkts_toclient"), "[2]"_json);
}

}  // namespace
}  // namespace eagerpipe
