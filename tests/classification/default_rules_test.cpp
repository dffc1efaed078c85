// Each default alert, with traffic that must raise it and similar traffic that must not.
#include <random>

#include <gtest/gtest.h>

#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {
namespace {

using namespace std::string_literals;
using SignatureIds = std::vector<uint32_t>;

SignatureIds list_alerts(const RecordScript& script) {
  return collect_values(AnalysisPipeline().run(script), "alert", "/alert/signature_id");
}

void add_exchange(RecordScript& script, const FlowIdentity& identity, std::string_view request,
                  std::string_view reply = "") {
  const uint32_t flow = script.start_flow(identity);
  if (!reply.empty()) {
    script.add_payload(flow, kToClient, reply);
  }
  script.add_payload(flow, kToServer, request);
  script.end_flow(flow);
}

SignatureIds list_exchange_alerts(uint16_t port, std::string_view request, std::string_view reply = "") {
  RecordScript script;
  add_exchange(script, make_identity(kTcp, port), request, reply);
  return list_alerts(script);
}

/// Flows without payload to `port_count` ports of `host_count` hosts.
SignatureIds list_scan_alerts(uint8_t protocol, int host_count, int port_count, uint8_t client_flags,
                              double interval_s = 0.01) {
  RecordScript script;
  for (int index = 0; index < std::max(host_count, port_count); ++index) {
    const uint32_t flow = script.start_flow(
        make_identity(protocol, 1000 + index % port_count, "10.0.0.1", "10.1.0." + std::to_string(index % host_count)));
    script.get_counters(flow).directions[kToServer] = {.packet_count = 1, .tcp_flags = client_flags};
    script.end_flow(flow);
    script.advance_time(interval_s);
  }
  return list_alerts(script);
}

TEST(DefaultRules, PortScanOfOneHost) {
  EXPECT_EQ(list_scan_alerts(kTcp, 1, 100, kSyn), SignatureIds{1000001});
  EXPECT_EQ(list_scan_alerts(kTcp, 1, 100, kFin), SignatureIds{1000001});
  EXPECT_EQ(list_scan_alerts(kUdp, 1, 100, 0), SignatureIds{1000001});
  EXPECT_EQ(list_scan_alerts(kTcp, 1, 100, kSyn | kAck), SignatureIds{}) << "completed handshakes, as in passive FTP";
  EXPECT_EQ(list_scan_alerts(kTcp, 1, 100, kRst), SignatureIds{}) << "resets of earlier connections";
  EXPECT_EQ(list_scan_alerts(kTcp, 1, 15, kSyn), SignatureIds{});
  EXPECT_EQ(list_scan_alerts(kTcp, 1, 100, kSyn, 30), SignatureIds{}) << "few in each window";
}

TEST(DefaultRules, ScanOfOnePort) {
  EXPECT_EQ(list_scan_alerts(kTcp, 100, 1, kSyn), SignatureIds{1000002});
  EXPECT_EQ(list_scan_alerts(kTcp, 100, 1, kSyn | kAck), SignatureIds{}) << "a browser";
  EXPECT_EQ(list_scan_alerts(kTcp, 100, 100, kSyn), SignatureIds{}) << "a peer-to-peer client with stale peers";
}

SignatureIds list_beacon_alerts(const FlowIdentity& identity, int flow_count, double jitter) {
  std::mt19937 random(1);
  RecordScript script;
  for (int index = 0; index < flow_count; ++index) {
    add_exchange(script, identity, std::string(48, '#'));
    script.advance_time(60 * (1 + jitter * (static_cast<double>(random() % 2001) / 1000 - 1)));
  }
  return list_alerts(script);
}

TEST(DefaultRules, Beaconing) {
  EXPECT_EQ(list_beacon_alerts(make_identity(kTcp, 443), 30, 0), SignatureIds{1000003});
  EXPECT_EQ(list_beacon_alerts(make_identity(kTcp, 443), 30, 0.2), SignatureIds{1000003});
  EXPECT_EQ(list_beacon_alerts(make_identity(kTcp, 443), 30, 0.9), SignatureIds{}) << "irregular";
  EXPECT_EQ(list_beacon_alerts(make_identity(kTcp, 443), 8, 0), SignatureIds{}) << "too few";
  EXPECT_EQ(list_beacon_alerts(make_identity(kUdp, 123), 30, 0), SignatureIds{}) << "NTP";
  EXPECT_EQ(list_beacon_alerts(make_identity(kTcp, 443, "10.0.0.1", "10.0.0.2"), 30, 0), SignatureIds{})
      << "internal monitoring";
}

template <class NameFunction>
SignatureIds list_query_alerts(NameFunction&& make_name) {
  RecordScript script;
  for (int index = 0; index < 60; ++index) {
    add_exchange(script, make_identity(kUdp, 53), make_dns_query(make_name(std::to_string(index)), 16));
  }
  return list_alerts(script);
}

TEST(DefaultRules, DnsTunneling) {
  const std::string data(50, 'x');
  EXPECT_EQ(list_query_alerts([&](const std::string& number) { return data + number + ".t.example.com"; }),
            SignatureIds{1000004});
  EXPECT_EQ(list_query_alerts([&](const std::string&) { return data + ".t.example.com"; }), SignatureIds{})
      << "one name";
  EXPECT_EQ(list_query_alerts([&](const std::string& number) { return data + ".example" + number + ".com"; }),
            SignatureIds{})
      << "many domains";
  EXPECT_EQ(list_query_alerts([&](const std::string& number) { return "edge" + number + ".example.com"; }),
            SignatureIds{})
      << "short names";
  EXPECT_EQ(list_query_alerts([&](const std::string& number) { return data + number + ".ip6.arpa"; }), SignatureIds{})
      << "reverse lookups";
}

TEST(DefaultRules, CleartextLogin) {
  const SignatureIds expected{1000005};
  EXPECT_EQ(list_exchange_alerts(80, "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n"), expected);
  EXPECT_EQ(list_exchange_alerts(80, "GET / HTTP/1.1\r\nAuthorization: Digest a=b\r\n\r\n"), SignatureIds{});
  EXPECT_EQ(list_exchange_alerts(21, "USER alice\r\nPASS secret\r\n", "220 FTP\r\n"), expected);
  EXPECT_EQ(list_exchange_alerts(21, "USER anonymous\r\nPASS a@b\r\n", "220 FTP\r\n"), SignatureIds{});
  EXPECT_EQ(list_exchange_alerts(110, "USER alice\r\npass secret\r\n", "+OK ready\r\n"), expected);
  EXPECT_EQ(list_exchange_alerts(110, "APOP alice c4c9\r\n", "+OK ready\r\n"), SignatureIds{});
  EXPECT_EQ(list_exchange_alerts(143, "a1 LOGIN alice secret\r\n", "* OK ready\r\n"), expected);
  EXPECT_EQ(list_exchange_alerts(143, "a1 AUTHENTICATE GSSAPI\r\n", "* OK ready\r\n"), SignatureIds{});
  EXPECT_EQ(list_exchange_alerts(25, "EHLO a\r\nAUTH PLAIN AGEAYg==\r\n"), expected);
  EXPECT_EQ(list_exchange_alerts(25, "EHLO a\r\nDATA\r\nAUTH PLAIN is a command\r\n"), SignatureIds{});
}

TEST(DefaultRules, LoginEventsOmitThePassword) {
  RecordScript script;
  add_exchange(script, make_identity(kTcp, 21), "USER alice\r\nPASS secret\r\n");
  const Events events = AnalysisPipeline().run(script);
  EXPECT_EQ(select_events(events, "login").size(), 1U);
  EXPECT_EQ(nlohmann::json(events).dump().find("secret"), std::string::npos);
}

TEST(DefaultRules, PasswordInUrl) {
  EXPECT_EQ(list_exchange_alerts(80, "GET /login?user=a&Password=b HTTP/1.1\r\n\r\n"), SignatureIds{1000006});
  EXPECT_EQ(list_exchange_alerts(80, "GET /password?forgot_password=1 HTTP/1.1\r\n\r\n"), SignatureIds{});
}

TEST(DefaultRules, Telnet) {
  EXPECT_EQ(list_exchange_alerts(23, "\xff\xfb\x18", "\xff\xfd\x18"), SignatureIds{1000007});
  EXPECT_EQ(list_exchange_alerts(23, "other bytes"), SignatureIds{});
}

SignatureIds list_upload_alerts(const std::string& server, uint64_t upload_bytes, uint64_t download_bytes) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, 443, "10.0.0.1", server));
  script.get_counters(flow).directions = {{{.payload_bytes = upload_bytes}, {.payload_bytes = download_bytes}}};
  script.update_flow(flow);
  script.advance_time(3600);
  script.end_flow(flow);
  return list_alerts(script);
}

TEST(DefaultRules, LargeUpload) {
  EXPECT_EQ(list_upload_alerts("198.51.100.1", 150'000'000, 5000), SignatureIds{1000008})
      << "once for the update and the end";
  EXPECT_EQ(list_upload_alerts("198.51.100.1", 50'000'000, 5000), SignatureIds{});
  EXPECT_EQ(list_upload_alerts("198.51.100.1", 5000, 150'000'000), SignatureIds{}) << "a download";
  EXPECT_EQ(list_upload_alerts("198.51.100.1", 150'000'000, 150'000'000), SignatureIds{}) << "a video call";
  EXPECT_EQ(list_upload_alerts("10.0.0.2", 150'000'000, 5000), SignatureIds{}) << "an internal backup";
}

TEST(DefaultRules, UnexpectedPort) {
  struct Example {
    std::string request;
    uint16_t usual_port;
    uint16_t unexpected_port;
    uint32_t signature_id;
  };
  for (const Example& example :
       std::vector<Example>{{"SSH-2.0-a\r\n", 22, 443, 1000009},
                            {"\0\0\0\x40\xfeSMB"s, 445, 8080, 1000010},
                            {"GET / HTTP/1.1\r\n\r\n", 8081, 443, 1000011},
                            {make_tls_record(make_client_hello("a.test")), 5223, 53, 1000012}}) {
    EXPECT_EQ(list_exchange_alerts(example.unexpected_port, example.request), SignatureIds{example.signature_id});
    EXPECT_EQ(list_exchange_alerts(example.usual_port, example.request), SignatureIds{});
  }
}

TEST(DefaultRules, LabelFlows) {
  RecordScript script;
  add_exchange(script, make_identity(kUdp, 53), make_dns_query("a.test"));
  for (const uint16_t port : {443, 993, 5223}) {
    add_exchange(script, make_identity(kTcp, port), make_tls_record(make_client_hello("a.test")));
  }
  add_exchange(script, make_identity(kTcp, 22), "SSH-2.0-a\r\n");
  add_exchange(script, make_identity(kTcp, 80), "other bytes");
  const Events events = AnalysisPipeline().run(script);
  EXPECT_EQ(collect_values(events, "flow", "/classification/label"),
            nlohmann::json({"name_resolution", "web", "email", "encrypted", "remote_access", "unknown"}));
  EXPECT_EQ(collect_values(events, "flow", "/classification/score"), nlohmann::json({1, 0.8, 0.8, 1, 1, 0}));
}

TEST(DefaultRules, BeaconingOverUdpNeedsNewClientPorts) {
  const auto list_alerts_with_ports = [](int port_count) {
    RecordScript script;
    for (int index = 0; index < 20; ++index) {
      add_exchange(script, make_identity(kUdp, 4000, "10.0.0.1", "198.51.100.1", 50000 + index % port_count), "a", "b");
      script.advance_time(100);
    }
    return list_alerts(script);
  };
  EXPECT_EQ(list_alerts_with_ports(20), SignatureIds{1000003});
  EXPECT_EQ(list_alerts_with_ports(2), SignatureIds{}) << "the heartbeats of two connections";
}

}  // namespace
}  // namespace eagerpipe
