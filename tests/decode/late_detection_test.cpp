// Protocols and messages that the first bytes of a flow do not identify.
#include <gtest/gtest-spi.h>

#include "tests/decode/capture_script.h"
#include "tests/decode/conversation.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe {
namespace {

/// A message that starts with ">" is the client's, and one with "<" is the server's.
std::vector<Segment> make_segments(const std::vector<std::string>& messages) {
  std::vector<Segment> segments;
  segments.reserve(messages.size());
  for (const std::string& message : messages) {
    segments.push_back({message[0] == '>' ? kToServer : kToClient, message.substr(1)});
  }
  return segments;
}

nlohmann::json list_logins(uint16_t port, const std::vector<std::string>& messages) {
  return collect_values(decode_tcp_flow(port, make_segments(messages), "login"), "login", "/login/mechanism");
}

TEST(LateDetection, FindsALoginAfterOtherLinesOnAnyPort) {
  const std::string greeting = "<220 " + std::string(100, '=') + "\r\n";
  for (const auto& messages : std::vector<std::vector<std::string>>{
           {greeting, ">OPTS UTF8 ON\r\n", "<200 Set\r\n", ">USER a\r\n", ">PASS b\r\n"},
           {greeting, ">HOST a.test\r\nUSER a\r\nPASS b\r\n"},
           {"<+OK\r\n", ">CAPA\r\n", "<+OK\r\nUSER\r\n.\r\n", ">USER a\r\n", ">PASS b\r\n"},
           {">a1 ID NIL\r\n", ">a2 LOGIN a b\r\n"}}) {
    EXPECT_EQ(list_logins(4444, messages), R"(["password"])"_json) << messages[1];
  }
}

TEST(LateDetection, TakesNoLineOfOrdinaryTextForALoginOrABanner) {
  for (const auto& messages : std::vector<std::vector<std::string>>{
           {"># nginx.conf\nuser www-data;\n"},
           {">Server started\r\n", ">User login failed: alice\r\n"},
           {">Admin login failed: alice\r\n"},
           {">web1 login failed: alice\n"},
           {">web1 login failed: alice\r\n", ">web2 login failed: bob\r\n", "<OK\r\n"},
           {">db LOGIN ok \"alice\"\r\n", ">db LOGOUT\r\n"},
           {">missing capability\r\n", ">Server started\r\n", ">web1 login failed: alice\r\n"},
           {">auth login failed for alice\r\n"},
           {">Transcript\r\nEHLO a\r\nAUTH LOGIN\r\na1 LOGIN a b\r\n"},
           {"<220 Ready\r\n", ">Admin login failed: alice\r\n"},
           {"<Banners\r\nSSH-2.0-First\r\nSSH-2.0-Second\r\nend\r\n", ">Thanks\r\n"}}) {
    const Events events = decode_tcp_flow(4444, make_segments(messages), "login");
    EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["failed"])"_json) << messages[0];
    EXPECT_TRUE(select_events(events, "alert").empty()) << messages[0];
  }
  for (const std::string name : {"Admin", "web1"}) {
    EXPECT_TRUE(list_logins(3128, {">" + make_request("CONNECT a.test:514"), "<" + make_response(200, ""),
                                   ">" + name + " login failed: alice\r\n"})
                    .empty());
  }
  EXPECT_TRUE(list_logins(4444, {">User alice has connected\r\nLogin failed\r\n"}).empty());
}

TEST(LateDetection, ReportsAnImapLoginAtItsOwnTimeOnceALaterLineConfirmsIt) {
  for (const std::string confirmation : {">efgh SELECT INBOX\r\n", "<* OK Ready\r\n", "<Notice\r\n* OK\r\n"}) {
    const auto segments = make_segments({">abcd LOGIN a b\r\n", confirmation, ">ijkl LOGIN a c\r\n"});
    const Events events = decode_flow(make_identity(kTcp, 4444), segments);
    const Events expected = decode_flow(make_identity(kTcp, 143), segments);
    ASSERT_EQ(select_events(events, "login").size(), 1U) << confirmation;
    EXPECT_EQ(collect_values(events, "login", "/timestamp"), collect_values(expected, "login", "/timestamp"));
    EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["imap"])"_json);
  }
}

TEST(LateDetection, FindsALoginInsideConnectIfTheTargetPortOrTheGreetingConfirmsIt) {
  const std::string request = ">" + make_request("CONNECT a.test:4444");
  const std::string response = "<" + make_response(200, "");
  for (const auto& messages : std::vector<std::vector<std::string>>{
           {">" + make_request("CONNECT a.test:143"), ">abcd LOGIN a b\r\n"},
           {request, response, "<* OK Ready\r\n", ">abcd LOGIN a b\r\n", ">efgh LOGIN a c\r\n"},
           {response, "<* OK Ready\r\n", request, ">abcd LOGIN a b\r\n"},
           {request, ">abcd LOGIN a b\r\n", response, "<* OK Ready\r\n", ">efgh LOGIN a c\r\n"},
           {request, ">abcd CAPABILITY\r\n", ">efgh LOGIN a b\r\n"},
           {request, response, "<* OK Ready\r\n", ">help me\n", ">first login a b\n"},
           {request, response, "<+OK\r\n", ">USER a", ">\r\n", ">PASS b", ">\r\n"},
           {">" + make_request("CONNECT a.test:21"), ">USER a b\r\n", ">PASS c\r\n"},
           {">" + make_request("CONNECT a.test:143"), ">1 LOGIN \"a b\" c\r\n"},
           {request, response, "<220 Ready\r\n", ">user a\n", ">pass b\n"}}) {
    EXPECT_EQ(select_events(decode_flow(make_identity(kTcp, 3128), make_segments(messages)), "login").size(), 1U)
        << nlohmann::json(messages);
  }
}

TEST(LateDetection, FindsALoginAfterOtherTextIfThePortOrTheGreetingConfirmsIt) {
  const std::string commands = ">help me\nfirst login a b\n";
  EXPECT_EQ(list_logins(143, {commands}), R"(["password"])"_json);
  EXPECT_EQ(list_logins(4444, {"<Notice\r\n* OK\r\n", commands}), R"(["password"])"_json);
}

TEST(KnownIssue, TypedLoginOnAnUnusualPortIsFoundWithoutTheGreeting) {
  const auto logins = list_logins(4444, {">help me\nfirst login a b\n"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(logins, R"(["password"])"_json), "logins");
}

TEST(LateDetection, FindsAnSshBannerAfterANoticeIfAKeyExchangeFollows) {
  const Events events = decode_flow(make_identity(kTcp, 4444),
                                    make_segments({"<Notice\r\nSSH-2.0-Server\r\n", "<\0\0\4\x34\7\x14random"s}));
  EXPECT_EQ(collect_values(events, "ssh", "/ssh/server/software_version"), R"(["Server"])"_json);
}

TEST(LateDetection, TakesALineAfterALossForACommandOnlyOnItsPort) {
  for (const uint16_t port : {21, 110, 80}) {
    FlowIdentity identity = make_identity(kTcp, port);
    identity.is_midstream = 1;
    const Events events = decode_flow(identity, make_segments({">text\r\n", ">USER a\r\nPASS b\r\n"}));
    EXPECT_EQ(select_events(events, "login").size(), port == 80 ? 0U : 1U) << port;
  }
}

TEST(LateDetection, FindsALoginAfterAMessageButNotInIt) {
  for (std::vector<std::string> messages :
       std::vector<std::vector<std::string>>{{">EHLO a\r\nDATA\r\n", "<530 Authenticate\r\n"},
                                             {">EHLO a\r\nDATA\r\n", "<354 Continue\r\n", ">AUTH LOGIN\r\n.\r\n"},
                                             {">EHLO a\r\nDATA\r\n", ">Subject: a\r\n\r\nAUTH LOGIN\r\n.\r\n"},
                                             {">EHLO a\r\nBDAT 13 LAST\r\nAUTH LOGIN\r\nx"}}) {
    messages.emplace_back(">AUTH PLAIN AGEAYg==\r\n");
    EXPECT_EQ(list_logins(587, messages), R"(["sasl_plain"])"_json) << messages[1];
  }
  for (const auto& messages : std::vector<std::vector<std::string>>{
           {"<* OK a\r\n", ">1 APPEND a {13+}\r\nx LOGIN a b\r\n\r\n2 AUTHENTICATE PLAIN\r\n"},
           {"<* OK a\r\n", ">1 APPEND a {300}\r\n", "<1 BAD State\r\n", ">2 AUTHENTICATE PLAIN\r\n"}}) {
    EXPECT_EQ(list_logins(143, messages), R"(["sasl_plain"])"_json) << messages[1];
  }
}

TEST(LateDetection, FindsAnFtpLoginAfterAGapOrInsideConnect) {
  const Segment login{kToServer, "USER a\r\nPASS b\r\n"};
  for (const auto& segments :
       std::vector<std::vector<Segment>>{{{kToClient, "220 FTP\r\n"}, {kToServer, login.payload, 6}},
                                         {{kToServer, make_request("CONNECT a.test:21")},
                                          {kToClient, make_response(200, "") + "220 a\r\n"},
                                          login}}) {
    EXPECT_EQ(select_events(decode_flow(make_identity(kTcp, 4444), segments), "login").size(), 1U);
  }
}

TEST(LateDetection, FindsBothSshBannersAfterANoticeOrSocks) {
  const std::string socks_reply = "<\5\0\0\1\0\0\0\0\0\0"s;
  for (const auto& messages : std::vector<std::vector<std::string>>{
           {"<" + std::string(70, 'n') + "\r\n", "<SSH-2.0-Server\r\n", ">SSH-2.0-Client\r\n"},
           {"<" + std::string(70, 'n') + "\r\nSSH-2.", ">SSH-2.0-Client\r\n", "<0-Server\r\n"},
           {">\5\1\0"s, "<\5\0"s, socks_reply, "<SSH-2.0-Server\r\n", ">SSH-2.0-Client\r\n"},
           {">\5\1\0"s, "<\5\0"s, socks_reply + "SSH-2.0-Server\r\n", ">SSH-2.0-Client\r\n"}}) {
    const Events events = decode_flow(make_identity(kTcp, 1080), make_segments(messages));
    EXPECT_EQ(collect_values(events, "ssh", "/ssh/server/software_version"), R"(["Server"])"_json);
    EXPECT_EQ(collect_values(events, "ssh", "/ssh/client/software_version"), R"(["Client"])"_json);
  }
}

TEST(LateDetection, FindsAClientHelloWhoseRecordHeaderIsSplit) {
  for (std::vector<std::string> messages :
       std::vector<std::vector<std::string>>{{">" + make_request("CONNECT a.test:443"), "<" + make_response(200, "")},
                                             {">EHLO a\r\n", ">STARTTLS\r\n", "<220 Ready\r\n"},
                                             {">\5\1\0"s, "<\5\0"s}}) {
    messages.push_back(">" + make_tls_record(make_client_hello("a.test")));
    EXPECT_EQ(collect_values(decode_tcp_flow(4444, make_segments(messages), "tls"), "tls", "/tls/sni"),
              R"(["a.test"])"_json);
  }
}

TEST(LateDetection, TakesNoResponseBodyForAClientHello) {
  const std::string body = make_tls_record(make_client_hello("a.test"));
  for (const std::string& framing : {"Content-Length: " + std::to_string(body.size()) + "\r\n", ""s}) {
    const Events events = decode_flow(make_identity(kTcp, 80),
                                      make_segments({">" + make_request("GET /1"), "<" + make_response(200, framing),
                                                     "<" + body, ">" + make_request("GET /2")}));
    EXPECT_EQ(list_exchanges(events), R"([["/1",200], ["/2",null]])"_json);
    EXPECT_TRUE(select_events(events, "tls").empty());
  }
}

TEST(LateDetection, FindsAFirstRequestWithALongAbsoluteUrl) {
  for (const std::string scheme : {"https", "ftp"}) {
    const Segment request{kToServer, make_request("GET " + scheme + "://a.test/" + std::string(2000, 'a'))};
    EXPECT_EQ(select_events(decode_flow(make_identity(kTcp, 3128), {request}, 1400), "http").size(), 1U);
  }
}

TEST(LateDetection, FindsQuicAndDtlsAfterStun) {
  const Segment stun{kToServer, "\0\1\0\0\x21\x12\xa4\x42twelve bytes"s};
  const Segment quic{kToServer, QuicInitial().protect(make_crypto_frame(0, make_client_hello("quic.test")))};
  const Segment dtls{kToServer, make_dtls_client_hello("dtls.test")};
  for (const auto& segments : std::vector<std::vector<Segment>>{{stun, quic, dtls}, {stun, dtls, quic}}) {
    const Events events = decode_flow(make_identity(kUdp, 443), segments);
    EXPECT_EQ(collect_values(events, "quic", "/quic/sni"), R"(["quic.test"])"_json);
    EXPECT_EQ(collect_values(events, "tls", "/tls/sni"), R"(["dtls.test"])"_json);
  }
}

TEST(LateDetection, BodyAtTheStartOfACaptureHidesNoLaterRequest) {
  FlowIdentity identity = make_identity(kTcp, 80);
  identity.is_midstream = 1;
  for (const std::string text : {"user guide\r\n", "+OK is the reply\r\n", "NICK said", "* OK to use\r\n"}) {
    const Events events = decode_flow(identity, make_segments({"<" + text, ">" + make_request("GET /1")}));
    EXPECT_EQ(collect_values(events, "http", "/http/url"), R"(["/1"])"_json) << text;
    EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["http"])"_json) << text;
  }
  EXPECT_EQ(list_exchanges(
                decode_flow(identity, make_segments({">G", ">" + make_request("GET /1"), "<" + make_response(200)}))),
            R"([["/1",200]])"_json);
  EXPECT_EQ(collect_values(decode_flow(identity, make_segments({"<user guide\n"})), "flow", "/app_proto"),
            R"(["failed"])"_json);
}

TEST(LateDetection, TakesALaterSegmentForTlsOnlyIfItsRecordEndsAtABoundary) {
  const auto detect_protocol = [](const std::string& rest) {
    const auto segments = make_segments({"<" + std::string(100, '\x99'), "<\x17\3\3\0\x10"s + "12345678", "<" + rest});
    return collect_values(decode_flow(make_identity(kTcp, 4444), segments), "flow", "/app_proto")[0];
  };
  EXPECT_EQ(detect_protocol("12345678 and more data"), "failed");
  EXPECT_EQ(detect_protocol("12345678"), "tls");
  EXPECT_EQ(detect_protocol("12345678\x17\3\3\x40\0 and more data"s), "tls");
}

TEST(LateDetection, RequestAfterBodyTextAndASplitHead) {
  FlowIdentity identity = make_identity(kTcp, 4444);
  identity.is_midstream = 1;
  for (std::vector<std::string> messages :
       std::vector<std::vector<std::string>>{{">user guide\n", "<HT", "<TP/1.1 204 No Content\r\n\r\n"},
                                             {">user guide\n", "<the body after a lost head\r\n"},
                                             {">user guide\n", "<200 rows after a lost head\n"},
                                             {"<the end of a body", ">user guide\n", ">list of chapters\n"},
                                             {"<+OK is the reply\r\n", ">GE", ">T /split HTTP/1.1\r\n\r\n"}}) {
    messages.push_back(">" + make_request("GET /"));
    const Events events = decode_flow(identity, make_segments(messages));
    EXPECT_EQ(select_events(events, "http").size(), 1) << messages[1];
    EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["http"])"_json) << messages[1];
  }
}

TEST(LateDetection, LineOfThePeerConfirmsADialogThatLaterQuotesHttp) {
  FlowIdentity identity = make_identity(kTcp, 4444);
  identity.is_midstream = 1;
  const std::string quote = make_request("GET /");
  for (const auto& [protocol, messages] : std::vector<std::pair<std::string, std::vector<std::string>>>{
           {"smtp", {">EHLO a\r\n", "<250-a.test\r\n", ">DATA\r\n", ">" + quote}},
           {"pop3", {"<+OK 2 messages\r\n", ">retr 1\n", "<" + make_response(200)}},
           {"imap", {"<* OK Still here\r\n", ">a7 APPEND a {40+}\r\n", ">" + quote}},
           {"irc", {">NICK bot\n", "<:irc.test 001 bot\r\n", ">" + quote}}}) {
    EXPECT_EQ(collect_values(decode_flow(identity, make_segments(messages)), "flow", "/app_proto")[0], protocol);
  }
}

TEST(LateDetection, KeepsTheProtocolOfADialogWithoutItsHandshake) {
  FlowIdentity identity = make_identity(kTcp, 4444);
  identity.is_midstream = 1;
  for (const auto& [protocol, messages] : std::vector<std::pair<std::string, std::vector<std::string>>>{
           {"irc", {">NICK bot\n", "<:irc.test 001 bot\r\n"}},
           {"ftp", {">USER a\n", "<331 Password\r\n", ">PASS b\n"}},
           {"smtp",
            {"<220 ESMTP\r\n", ">EHLO a\r\nDATA\r\n", ">" + make_request("GET /"), ">.\r\nAUTH PLAIN AGEAYg==\r\n"}}}) {
    const Events events = decode_flow(identity, make_segments(messages));
    EXPECT_EQ(collect_values(events, "flow", "/app_proto")[0], protocol);
    EXPECT_EQ(select_events(events, "login").size(), protocol == "irc" ? 0U : 1U) << protocol;
  }
}

nlohmann::json collect_flow_values(const testing::Frames& frames, const std::string& path) {
  return collect_values(testing::analyze_capture(testing::encode_pcap(frames)), "flow", path);
}

TEST(LateDetection, MarksRolesThatNeitherAHandshakeNorTheContentShows) {
  for (const auto& [protocol, has_handshake, payload, expected] :
       std::vector<std::tuple<uint8_t, bool, std::string, nlohmann::json>>{
           {kTcp, false, "notification", true},
           {kTcp, true, "notification", nullptr},
           {kTcp, false, make_response(200), nullptr},
           {kUdp, false, "notification", true},
           {kUdp, false, make_dns_answer("a.test", {}), nullptr},
           {kUdp, false, QuicInitial().protect(make_crypto_frame(0, make_client_hello("a.test"))), nullptr}}) {
    testing::FlowScript flow(protocol, 50000);
    flow.frames.resize(has_handshake ? flow.frames.size() : 0);
    flow.send(kToClient, payload);
    EXPECT_EQ(collect_flow_values(flow.frames, "/flow/inferred_roles").at(0), expected) << payload;
  }
}

// The sender of one byte of data and that of a keep-alive send the same segment.
TEST(LateDetection, MarksAFirstByteThatMayBeAKeepAlive) {
  const auto get_mark = [](const std::string& payload, uint8_t flags, size_t earlier_frame_count) {
    testing::FlowScript flow(kTcp, 80);
    flow.frames.erase(flow.frames.begin(), flow.frames.end() - static_cast<ptrdiff_t>(earlier_frame_count));
    flow.send(kToServer, payload, flags);
    flow.send(kToClient, "", kAck);
    return collect_flow_values(flow.frames, "/flow_payload/toserver/inferred_first_byte").at(0);
  };
  EXPECT_EQ(get_mark("G", kAck, 0), true);
  EXPECT_EQ(get_mark("\0"s, kAck, 0), true);
  EXPECT_EQ(get_mark("G", kPsh | kAck, 0), nullptr);
  EXPECT_EQ(get_mark("GE", kAck, 0), nullptr);
  EXPECT_EQ(get_mark("G", kAck, 1), nullptr);
  EXPECT_EQ(get_mark("G", kAck, 3), nullptr);
}

TEST(LateDetection, FindsALoginAfterAGapOnlyIfACommandFollowsTheGap) {
  const auto count_logins = [](const std::string& greeting, const std::string& lines) {
    const std::vector<Segment> segments{{kToClient, greeting}, {kToServer, lines, 20}};
    return select_events(decode_flow(make_identity(kTcp, 4444), segments), "login").size();
  };
  EXPECT_EQ(count_logins("220 ESMTP\r\n", "AUTH PLAIN AGEAYg==\r\n"), 1U);
  EXPECT_EQ(count_logins("220 ESMTP\r\n354 For a later DATA\r\n", "AUTH LOGIN\r\n"), 1U);
  EXPECT_EQ(count_logins("220 ESMTP\r\n", "Subject: a\r\n\r\nAUTH LOGIN\r\n"), 0U);
  for (const std::string line : {"mail to the team", "quit now", "auth failed again", "helo to all"}) {
    EXPECT_EQ(count_logins("220 ESMTP\r\n", line + "\r\npass it on\r\n"), 0U) << line;
  }
  EXPECT_EQ(count_logins("* OK Ready\r\n", "b LOGIN a b\r\n"), 1U);
  EXPECT_EQ(count_logins("* OK Ready\r\n", "Subject: a\r\n\r\nb LOGIN a b\r\n"), 0U);
}

TEST(LateDetection, FindsASecondClientHelloAfterALostFirstOne) {
  const std::string change_cipher_spec = "\x14\3\3\0\1\1"s;
  for (const bool has_handshake : {false, true}) {
    testing::FlowScript flow(kTcp, 443);
    flow.send(kToServer, make_tls_record(make_client_hello("first.test")));
    flow.frames.resize(has_handshake ? 3 : 0);
    flow.send(kToClient, make_tls_record('\2' + encode_vector(std::string(80, 's'), 3)));
    flow.send(kToServer,
              change_cipher_spec + make_tls_record(make_client_hello("a.test", std::vector(9, std::string(99, 'p')))));
    EXPECT_EQ(collect_values(testing::analyze_capture(testing::encode_pcap(flow.close())), "tls", "/tls/sni"),
              R"(["a.test"])"_json);
  }
  // An encrypted Finished message can start like a ClientHello.
  const Segment finished{kToServer, change_cipher_spec + make_tls_record('\1' + std::string(39, '\x99'))};
  EXPECT_TRUE(select_events(decode_flow(make_identity(kTcp, 443), {finished}), "anomaly").empty());
}

TEST(LateDetection, ConnectHasItsStatusIfTheTunneledBytesPrecedeIt) {
  const std::string request = make_request("CONNECT a.test:443");
  for (const auto& [event_type, client_bytes, server_bytes] :
       std::vector<std::array<std::string, 3>>{{"tls", make_tls_record(make_client_hello("a.test")), ""},
                                               {"ssh", "SSH-2.0-Client\r\n", "SSH-2.0-Server\r\n"}}) {
    for (const bool has_response : {true, false}) {
      const auto analyze_tunnel = [&, client = client_bytes, server = server_bytes](bool is_lagging) {
        testing::FlowScript flow(kTcp, 3128);
        flow.send(kToServer, request);
        const size_t index = flow.send(kToClient, has_response ? make_response(200, "") : "");
        flow.send(kToServer, client);
        flow.send(kToClient, server);
        std::swap(flow.frames[index], flow.frames[index + (is_lagging ? 1 : 0)]);
        return testing::analyze_capture(testing::encode_pcap(flow.close()));
      };
      const Events events = analyze_tunnel(true);
      EXPECT_EQ(list_exchanges(events).at(0)[1], has_response ? "200"_json : "null"_json) << event_type;
      ASSERT_EQ(select_events(events, event_type).size(), 1U) << event_type;
      EXPECT_EQ(collect_values(events, event_type, "/" + event_type),
                collect_values(analyze_tunnel(false), event_type, "/" + event_type));
    }
  }
}

}  // namespace
}  // namespace eagerpipe
