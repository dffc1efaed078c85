#include "stages/events/quic_version.h"
#include "tests/decode/capture_script.h"
#include "tests/decode/conversation.h"

namespace eagerpipe::testing {
namespace {

/// The flow starts with `payload`, which its server sends.
nlohmann::json find_client_after_reply(uint16_t server_port, uint16_t client_port, const std::string& payload) {
  FlowScript flow(kUdp, server_port, client_port);
  flow.send(kToClient, payload);
  return collect_values(analyze_capture(encode_pcap(flow.frames)), "flow", "/src_ip").at(0);
}

TEST(Datagram, ContentTellsTheClientWhenPortsDoNot) {
  const std::string snmp_prefix = "\x30\x81\x10\2\1\1\4\6public";
  const std::vector<std::tuple<uint16_t, uint16_t, std::string>> replies{
      {5355, 2000, make_dns_answer("printer", {})}, {5353, 5353, make_dns_answer("printer.local", {})},
      {53, 53, make_dns_answer("a.test", {})},      {9953, 2000, make_dns_answer("a.test", {})},
      {123, 123, '\x24' + make_zeros(47)},          {40000, 50000, "HTTP/1.1 200 OK\r\nST: upnp:rootdevice\r\n\r\n"},
      {5060, 5060, "SIP/2.0 200 OK\r\n\r\n"},       {161, 162, snmp_prefix + "\xa2"},
  };
  for (const auto& [server_port, client_port, payload] : replies) {
    EXPECT_EQ(find_client_after_reply(server_port, client_port, payload), "10.0.0.1") << server_port;
  }
  // These are requests, although their ports suggest a server.
  EXPECT_EQ(find_client_after_reply(514, 50514, "<14>link up"), "10.0.0.2");
  EXPECT_EQ(find_client_after_reply(161, 10162, snmp_prefix + "\xa7"), "10.0.0.2");
  EXPECT_EQ(find_client_after_reply(53, 5300, make_dns_query("a.test")), "10.0.0.2");
}

TEST(Datagram, AMulticastGroupIsNeverTheClient) {
  const std::string announcement = make_udp(5353, 5353, make_dns_answer("printer.local", {}));
  const Events events =
      analyze_capture(encode_pcap({{0, make_frame(make_ipv4(kUdp, announcement, {1, 0xe00000fb - 0x0a000000}))}}));
  EXPECT_EQ(collect_values(events, "dns", "/dest_ip"), R"(["224.0.0.251"])"_json);
}

TEST(Dns, ReadsExtendedAndHeaderOnlyResponseCodes) {
  FlowScript flow(kUdp, 53);
  for (int index = 0; index < 10; ++index) {
    flow.send(kToClient, encode16(index) + encode16(0x8105) + make_zeros(8));
  }
  std::string response;
  for (const uint8_t code : {16, 23, 3}) {
    response = make_dns_answer("a.test", {}, code & 15) + '\0' + encode16(41) + encode16(1232) +
               encode32(code >> 4 << 24) + encode16(0);
    response[11] = 1;
    flow.send(kToClient, response);
  }
  flow.send(kToClient, response.substr(0, response.size() - 9));
  nlohmann::json expected(10, "REFUSED");
  expected.insert(expected.end(), {"BADVERS", "BADCOOKIE", "NXDOMAIN", nullptr});
  EXPECT_EQ(collect_values(analyze_capture(encode_pcap(flow.frames)), "dns", "/dns/rcode"), expected);
}

TEST(Quic, DecryptsEveryKnownVersionLateInAFlow) {
  for (const QuicVersion& version : kQuicVersions) {
    FlowScript flow(kUdp, 4433);
    for (uint16_t number = 0; number < 10; ++number) {
      flow.send(kToServer, QuicInitial{.version = version.last_number, .packet_number = number}.protect(
                               number < 9 ? "\1" : make_crypto_frame(0, make_client_hello("a.test"))));
    }
    EXPECT_EQ(collect_values(analyze_capture(encode_pcap(flow.frames)), "quic", "/quic/sni"), R"(["a.test"])"_json)
        << version.last_number;
  }
}

TEST(Quic, ExpandsATruncatedPacketNumber) {
  const std::string first = make_client_hello("first.test");
  const Events events = decode_flow(
      make_identity(kUdp, 443), {{kToServer, QuicInitial{.packet_number = 1023}.protect(make_crypto_frame(0, first))},
                                 {kToServer, QuicInitial{.packet_number = 1025, .packet_number_bytes = 1}.protect(
                                                 make_crypto_frame(first.size(), make_client_hello("second.test")))}});
  EXPECT_EQ(collect_values(events, "quic", "/quic/sni"), R"(["first.test", "second.test"])"_json);
}

TEST(Quic, FindsTheClientWhenTheServersPacketIsFirst) {
  for (const uint16_t server_port : {443, 4433}) {
    FlowScript flow(kUdp, server_port, 5000);
    // A client's keys for its destination id do not authenticate it.
    flow.send(kToClient, QuicInitial{.key_id = "other", .destination_id = "client"}.protect("\1"));
    flow.send(kToServer, QuicInitial{}.protect(make_crypto_frame(0, make_client_hello("a.test"))));
    const Events events = analyze_capture(encode_pcap(flow.frames));
    EXPECT_EQ(collect_values(events, "quic", "/src_ip"), R"(["10.0.0.1"])"_json);
    EXPECT_EQ(collect_values(events, "flow", "/src_ip"), R"(["10.0.0.1"])"_json);
  }
}

TEST(Dtls, ReportsEachClientHelloOnceAfterStun) {
  FlowScript flow(kUdp, 50000);
  for (int index = 0; index < 10; ++index) {
    flow.send(kToServer, encode32(0x00010000) + encode32(0x2112a442) + std::string(12, 'i'));
  }
  flow.send(kToServer, make_dtls_client_hello("a.test", "", 100));
  flow.send(kToServer, make_dtls_client_hello("a.test", "", 0, 40) + make_dtls_client_hello("a.test", "", 30, 100));
  flow.send(kToServer, make_dtls_client_hello("b.test", "cookie"));
  flow.send(kToServer, make_dtls_client_hello("a.test"));
  const Events events = analyze_capture(encode_pcap(flow.frames));
  EXPECT_EQ(collect_values(events, "tls", "/tls/sni"), R"(["a.test", "b.test"])"_json);
  EXPECT_EQ(collect_values(events, "tls", "/tls/ja4").at(0), "dd3d1516wc_8daaf6152771_e5627efa2ab1");
}

}  // namespace
}  // namespace eagerpipe::testing
