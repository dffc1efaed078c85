#include "stages/decode/decode_stage.h"

#include <random>

#include "tests/decode/conversation.h"

namespace eagerpipe {
namespace {

std::string detect_label(uint8_t protocol, uint16_t port, const std::vector<Segment>& segments) {
  return collect_values(decode_flow(make_identity(protocol, port), segments), "flow", "/app_proto").at(0);
}

TEST(Ssh, ReportsBothBannersAfterOtherLines) {
  const Events events = decode_tcp_flow(
      22, {{kToClient, "Welcome\r\nSSH-1.99-Server_1 comment\r\nbinary"}, {kToServer, "SSH-2.0-Client-2\n"}}, "ssh");
  EXPECT_EQ(collect_values(events, "ssh", "/ssh"), R"([{"client":{"proto_version":"2.0", "software_version":"Client-2"},
    "server":{"proto_version":"1.99", "software_version":"Server_1"}}])"_json);
}

TEST(Ssh, ReportsASingleBannerAtTheEndOfTheFlow) {
  const Events events = decode_tcp_flow(22, {{kToClient, "SSH-2.0-Server\r\n"}}, "ssh");
  EXPECT_EQ(collect_values(events, "ssh", "/ssh"),
            R"([{"server":{"proto_version":"2.0", "software_version":"Server"}}])"_json);
}

TEST(Detection, LabelsTcpByContentOnAnyPort) {
  const std::vector<std::pair<std::string, std::string>> examples{
      {"smb", "\0\0\0\x40\xfeSMB"s},
      {"ftp", "220 (vsFTPd 3.0.3)\r\n"},
      {"smtp", "220 a.test ESMTP\r\n"},
      {"pop3", "+OK ready\r\n"},
      {"imap", "* OK IMAP4rev1\r\n"},
      {"http2", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"},
      {"rdp", "\3\0\0\x2b\x26\xe0\0\0\0\0\0Cookie: mstshash=a\r\n"s},
      {"rfb", "RFB 003.008\n"},
      {"mysql", "\x4a\0\0\0\n8.0.36\0"s},
      {"pgsql", "\0\0\0\x08\x04\xd2\x16\x2f"s},
      {"redis", "*1\r\n$4\r\nPING\r\n"},
      {"mqtt", "\x10\x10\0\4MQTT\4"s},
      {"rtsp", "OPTIONS /a RTSP/1.0\r\n"},
      {"sip", "INVITE sip:a@b SIP/2.0\r\n"},
      {"bittorrent", "\023BitTorrent protocol"},
      {"telnet", "\xff\xfd\x18\xff\xfd\x20"},
      {"irc", "NICK a\r\n"},
      {"tls", make_tls_record("mid-stream", 23)},
      {"failed", "GET the milk\r\n"}};
  for (const auto& [expected, payload] : examples) {
    EXPECT_EQ(detect_label(kTcp, 4444, {{kToServer, payload}}), expected);
  }
  EXPECT_EQ(detect_label(kTcp, 4444, {{kToClient, "220 hello\r\n"}, {kToServer, "USER a\r\n"}}), "ftp");
}

TEST(Detection, LabelsUdp) {
  EXPECT_EQ(detect_label(kUdp, 5353, {{kToServer, make_dns_query("a.local")}}), "mdns");
  EXPECT_EQ(detect_label(kUdp, 4444, {{kToServer, std::string(236, '\1') + "\x63\x82\x53\x63"}}), "dhcp");
  EXPECT_EQ(detect_label(kUdp, 4444, {{kToServer, "\0\1\0\0\x21\x12\xa4\x42twelve bytes"s}}), "stun");
  EXPECT_EQ(detect_label(kUdp, 53, {{kToServer, "\1\0\0\0"s + std::string(144, 'k')}}), "wireguard");
  EXPECT_EQ(detect_label(kUdp, 123, {{kToServer, '\x23' + std::string(47, '\0')}}), "ntp");
  EXPECT_EQ(detect_label(kUdp, 4444, {{kToServer, '\x23' + std::string(47, '\0')}}), "failed");
}

TEST(Detection, LeavesRandomBytesUnlabelled) {
  std::mt19937 random(1);
  RecordScript script;
  for (int index = 0; index < 400; ++index) {
    const uint32_t flow = script.start_flow(make_identity(index % 2 == 0 ? kTcp : kUdp, 4444));
    for (int segment = 0; segment < 8; ++segment) {
      std::string payload(1 + random() % 300, '\0');
      std::ranges::generate(payload, [&] { return static_cast<char>(random()); });
      script.add_payload(flow, segment % 2 == 0 ? kToServer : kToClient, payload);
    }
    script.end_flow(flow);
  }
  EXPECT_EQ(collect_values(AnalysisPipeline().run(script), "flow", "/app_proto"),
            std::vector<std::string>(400, "failed"));
}

TEST(DecodeStage, EvictsTheLargestBuffersAndReportsIt) {
  RecordScript script;
  for (const size_t url_size : {3000, 100, 2000}) {
    script.add_payload(script.start_flow(make_identity(kTcp, 80)), kToServer, "GET /" + std::string(url_size, 'a'));
  }
  for (const uint32_t flow : {0, 1, 2}) {
    script.add_payload(flow, kToServer, " HTTP/1.1\r\n\r\n");
    script.end_flow(flow);
  }
  const Events events = AnalysisPipeline({.decode = {{"max_buffered_bytes", 4096}}}).run(script);
  EXPECT_EQ(
      collect_values(events, "anomaly", "/anomaly"),
      R"([{"event":"http.truncated_request_line", "count":1}, {"event":"decode.buffer_evicted", "count":1}])"_json);
  EXPECT_EQ(collect_values(events, "http", "/flow_id"), "[1001, 1002]"_json);
  EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["http", "http", "http"])"_json);
}

TEST(DecodeStage, PassesOnPayloadOnlyIfAskedAndReleasesEndedFlows) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, 4444));
  script.add_payload(flow, kToServer, "some payload");
  script.end_flow(flow);
  for (const bool forwards_payload : {false, true}) {
    const auto stage = create_decode_stage(nlohmann::json{{"forward_payload", forwards_payload}}.dump());
    testing::StageDriver driver(*stage);
    EXPECT_EQ(driver.run_chunk(script.make_chunks()[0]).bytes.find("some payload") != std::string::npos,
              forwards_payload);
    EXPECT_LT(driver.max_state_bytes, 192U);
  }
}

TEST(DecodeStage, RejectsWrongSettingsAndSnapshots) {
  EXPECT_THROW(create_decode_stage(R"({"max_buffered_bytes": -1})"), std::invalid_argument);
  EXPECT_THROW(create_decode_stage(R"({"forward_payloads": true})"), std::invalid_argument);
  EXPECT_THROW(create_decode_stage("[]"), std::invalid_argument);
  EXPECT_THROW(create_decode_stage("{}")->create_processor({}, 1, Bytes{99}), std::runtime_error);
  EXPECT_THROW(create_decode_stage("{}")->create_processor({}, 1, Bytes{1, 0}), std::runtime_error);
}

}  // namespace
}  // namespace eagerpipe
