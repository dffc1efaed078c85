#include "stages/decode/decode_stage.h"

#include <random>

#include "tests/decode/conversation.h"
#include "tests/decode/http_messages.h"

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

TEST(DecodeStage, PausesBetweenTheDnsMessagesOfASegmentWhenTheOutputIsFull) {
  const std::string answer = make_dns_answer(std::string(60, 'a') + ".test", {20, make_dns_record(5, "\xc0\x0c")});
  std::string answers;
  while (answers.size() < 60'000) {
    answers += encode_vector(answer, 2);
  }
  RecordScript script;
  script.add_payload(script.start_flow(make_identity(kTcp, 53)), kToClient, answers);
  const auto stage = create_decode_stage("{}");
  testing::StageDriver driver(*stage, {.full_output_bytes = 10'000});
  EXPECT_TRUE(driver.run_chunks(script.make_chunks()) == testing::StageDriver(*stage).run_chunks(script.make_chunks()));
  EXPECT_LT(driver.max_call_output_bytes, 20'000U);
}

TEST(DecodeStage, GivesEachDnsDatagramItsOwnClient) {
  const std::string query = make_dns_query("a.test");
  const std::string answer = make_dns_answer("a.test", {});
  const Events events = decode_flow(make_identity(kUdp, 53, "10.0.0.1", "10.0.0.2", 53),
                                    {{kToServer, query}, {kToClient, query}, {kToServer, answer}, {kToClient, answer}});
  EXPECT_EQ(collect_values(events, "dns", "/src_ip"), R"(["10.0.0.1", "10.0.0.2", "10.0.0.2", "10.0.0.1"])"_json);
}

TEST(DecodeStage, DropsMirroredEventsOfABusyStreamAndALateCopy) {
  RecordScript script;
  for (const uint16_t vlan_id : {10, 20}) {
    for (uint16_t port = 1000; port < 1100; ++port) {
      FlowIdentity identity = make_identity(kTcp, port);
      identity.vlan_ids[0] = vlan_id;
      const uint32_t flow = script.start_flow(identity);
      script.add_payload(flow, kToServer, make_tls_record(make_client_hello("a.test")));
      script.add_payload(flow, kToClient, make_tls_record(make_server_hello()));
    }
    script.advance_time(3);
  }
  EXPECT_EQ(select_events(AnalysisPipeline().run(script), "tls").size(), 100U);
}

TEST(DecodeStage, ReadsTheFramesOfGoogleQuicVersions) {
  // PING, an ACK with one block and no timestamp, and CRYPTO.
  const std::string frames = "\7\x40\1\0\0\1\0\x08"s + make_crypto_frame(0, make_client_hello("a.test")).substr(1);
  for (const uint32_t version : {0x54303530, 0x54303531}) {
    const Events events = decode_flow(make_identity(kUdp, 443), {{kToServer, QuicInitial{version}.protect(frames)}});
    EXPECT_EQ(collect_values(events, "quic", "/quic/sni"), R"(["a.test"])"_json);
  }
}

struct TaggedDatagram {
  uint16_t vlan_id = 0;
  std::string payload;
  double delay_s = 0;
};

size_t count_datagram_events(FlowIdentity identity, const std::vector<TaggedDatagram>& datagrams,
                             const std::string& event_type = "dns") {
  RecordScript script;
  for (const TaggedDatagram& datagram : datagrams) {
    identity.vlan_ids[0] = datagram.vlan_id;
    script.advance_time(datagram.delay_s);
    script.add_payload(script.start_flow(identity), kToServer, datagram.payload);
  }
  return select_events(AnalysisPipeline().run(script), event_type).size();
}

TEST(DecodeStage, MirroredDatagramGivesOneEvent) {
  const std::string query = make_dns_query("a.test");
  EXPECT_EQ(count_datagram_events(make_identity(kUdp, 53), {{10, query}, {20, query}}), 1U);
  const std::string initial = QuicInitial().protect(make_crypto_frame(0, make_client_hello("a.test")));
  EXPECT_EQ(count_datagram_events(make_identity(kUdp, 443), {{10, initial}, {20, initial}, {0, initial}}, "quic"), 1U);
}

TEST(DecodeStage, DatagramThatMayBeNoCopyHasItsOwnEvent) {
  const FlowIdentity identity = make_identity(kUdp, 53);
  const std::string query = make_dns_query("a.test");
  const std::string query_without_id = "\0\0"s + query.substr(2);
  EXPECT_EQ(count_datagram_events(identity, {{10, query}, {20, query}, {10, query, 0.2}, {20, query}}), 2U);
  EXPECT_EQ(count_datagram_events(identity, {{10, query}, {20, query, 1}}), 2U);
  EXPECT_EQ(count_datagram_events(identity, {{10, query}, {20, make_dns_query("a.test", 28)}}), 2U);
  EXPECT_EQ(count_datagram_events(identity, {{10, query_without_id}, {20, query_without_id}}), 2U);
  EXPECT_EQ(count_datagram_events(make_identity(kUdp, 5355, "10.0.0.1", "224.0.0.252"), {{10, query}, {20, query}}),
            2U);
}

TEST(DecodeStage, ManyDatagramsMakeNoMirroredEventRepeat) {
  RecordScript script;
  const auto add_flow = [&](uint8_t protocol, uint16_t port, uint16_t vlan_id, const std::string& payload) {
    FlowIdentity identity = make_identity(protocol, port);
    identity.vlan_ids[0] = vlan_id;
    const uint32_t flow = script.start_flow(identity);
    script.add_payload(flow, kToServer, payload);
    script.end_flow(flow);
  };
  // The copy of each query follows 20 other ones, and that of the ClientHello follows all.
  constexpr int kQueryCount = 4500;
  const std::string hello = make_tls_record(make_client_hello("a.test"));
  add_flow(kTcp, 443, 10, hello);
  script.advance_time(-5);  // A step of the capture's clock must not hide the entries' order.
  for (int index = 0; index < kQueryCount; ++index) {
    add_flow(kUdp, 53, 10, make_dns_query(std::to_string(index) + ".test"));
    add_flow(kUdp, 53, 20, make_dns_query(std::to_string(std::max(index - 20, 0)) + ".test"));
    script.advance_time(0.0001);
  }
  add_flow(kTcp, 443, 20, hello);
  const Events events = AnalysisPipeline().run(script);
  EXPECT_EQ(select_events(events, "tls").size(), 1U);
  EXPECT_EQ(select_events(events, "dns").size(), kQueryCount);
}

/// Returns the flows of a DNS client's VLAN and of its server's.
std::array<uint32_t, 2> start_mirrored_flows(RecordScript& script, uint8_t protocol) {
  FlowIdentity identity = make_identity(protocol, 53);
  identity.vlan_ids[0] = 10;
  const uint32_t client_flow = script.start_flow(identity);
  identity.vlan_ids[0] = 20;
  return {client_flow, script.start_flow(identity)};
}

TEST(DecodeStage, MirroredAnswerHasTheFlowOfItsQuery) {
  for (const uint8_t protocol : {kUdp, kTcp}) {
    RecordScript script;
    const auto [client_flow, server_flow] = start_mirrored_flows(script, protocol);
    const auto frame_message = [&](const std::string& message) {
      return protocol == kTcp ? encode_vector(message, 2) : message;
    };
    for (const std::string name : {"a.test", "b.test"}) {
      script.add_payload(client_flow, kToServer, frame_message(make_dns_query(name)));
      script.add_payload(server_flow, kToServer, frame_message(make_dns_query(name)));
      script.advance_time(3);
      script.add_payload(server_flow, kToClient, frame_message(make_dns_answer(name, {})));
      script.add_payload(client_flow, kToClient, frame_message(make_dns_answer(name, {})));
    }
    const Events events = AnalysisPipeline().run(script);
    EXPECT_EQ(collect_values(events, "dns", "/vlan/0"), "[10, 10, 10, 10]"_json) << int{protocol};
    EXPECT_EQ(collect_values(events, "dns", "/flow_id"), "[1000, 1000, 1000, 1000]"_json) << int{protocol};
  }
}

TEST(DecodeStage, ManyQueriesOverTcpMoveNoMirroredAnswerToAnotherFlow) {
  constexpr size_t kQueryCount = 9000;
  RecordScript script;
  const auto [client_flow, server_flow] = start_mirrored_flows(script, kUdp);
  script.add_payload(client_flow, kToServer, make_dns_query("a.test"));
  script.add_payload(server_flow, kToServer, make_dns_query("a.test"));
  script.advance_time(2);
  const uint32_t tcp_flow = script.start_flow(make_identity(kTcp, 53));
  for (size_t index = 0; index < kQueryCount; ++index) {
    script.add_payload(tcp_flow, kToServer, encode_vector(make_dns_query("b.test"), 2));
  }
  script.add_payload(server_flow, kToClient, make_dns_answer("a.test", {}));
  script.add_payload(client_flow, kToClient, make_dns_answer("a.test", {}));
  const auto flow_ids = collect_values(AnalysisPipeline().run(script), "dns", "/flow_id");
  ASSERT_EQ(flow_ids.size(), kQueryCount + 2);
  EXPECT_EQ(flow_ids.back(), flow_ids.front());
}

TEST(DecodeStage, ManyMirroredLookupsOverTcpKeepTheFlowsOfTheirQueries) {
  constexpr size_t kLookupCount = 9000;
  RecordScript script;
  const auto [client_flow, server_flow] = start_mirrored_flows(script, kTcp);
  for (size_t id = 1; id <= kLookupCount; ++id) {
    const auto frame_message = [&](const std::string& message) {
      return encode_vector(encode_integer(id, 2) + message.substr(2), 2);
    };
    script.add_payload(client_flow, kToServer, frame_message(make_dns_query("a.test")));
    script.add_payload(server_flow, kToServer, frame_message(make_dns_query("a.test")));
    script.add_payload(server_flow, kToClient, frame_message(make_dns_answer("a.test", {})));
    script.add_payload(client_flow, kToClient, frame_message(make_dns_answer("a.test", {})));
  }
  const auto vlan_ids = collect_values(AnalysisPipeline().run(script), "dns", "/vlan/0");
  EXPECT_EQ(vlan_ids.size(), 2 * kLookupCount);
  EXPECT_EQ(std::count(vlan_ids.begin(), vlan_ids.end(), 20), 0);
}

// `reassembly` releases the segments that have waited on reused ports with their own times.
TEST(DecodeStage, DelayedPayloadMakesNoMirroredEventRepeat) {
  RecordScript script;
  for (const uint16_t vlan_id : {10, 20}) {
    FlowIdentity identity = make_identity(kTcp, 80);
    identity.vlan_ids[0] = vlan_id;
    const uint32_t flow = script.start_flow(identity);
    script.add_payload(flow, kToServer, make_request("GET /"));
    if (vlan_id == 10) {
      script.advance_time(30);
      script.add_payload(script.start_flow(make_identity(kUdp, 9)), kToServer, "other traffic");
      script.advance_time(-30);
    }
    script.end_flow(flow);
  }
  EXPECT_EQ(select_events(AnalysisPipeline().run(script), "http").size(), 1U);
}

TEST(DecodeStage, LookupAfterAMirroredOneKeepsItsOwnFlow) {
  RecordScript script;
  FlowIdentity identity = make_identity(kUdp, 53);
  uint32_t flow = 0;
  for (const uint16_t vlan_id : {10, 20}) {
    identity.vlan_ids[0] = vlan_id;
    flow = script.start_flow(identity);
    script.add_payload(flow, kToServer, make_dns_query("a.test"));
  }
  script.advance_time(5);
  script.add_payload(flow, kToServer, make_dns_query("b.test"));
  script.add_payload(flow, kToClient, make_dns_answer("b.test", {}));
  EXPECT_EQ(collect_values(AnalysisPipeline().run(script), "dns", "/vlan/0"), "[10, 20, 20]"_json);
}

TEST(DecodeStage, TunnelsWithoutAResponseStopNoDecoding) {
  RecordScript script;
  for (uint16_t port = 1000; port < 1100; ++port) {
    const uint32_t flow = script.start_flow(make_identity(kTcp, port));
    script.add_payload(flow, kToServer, make_request("CONNECT a.test:443"));
    script.add_payload(flow, kToServer, make_tls_record(make_client_hello("a.test")));
  }
  for (uint32_t flow = 0; flow < 100; ++flow) {
    script.end_flow(flow);
  }
  const Events events = AnalysisPipeline({.decode = {{"max_buffered_bytes", 30'000}}}).run(script);
  EXPECT_EQ(select_events(events, "anomaly"), Events());
  EXPECT_EQ(select_events(events, "tls").size(), 100U);
}

}  // namespace
}  // namespace eagerpipe
