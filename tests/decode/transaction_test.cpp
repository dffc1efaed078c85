// The events of TLS servers, DHCP, Kerberos, FTP and RDP. The expected objects have the form of Suricata 7's.
#include "eagerpipe/event_fields.h"
#include "stages/classification/classification_stage.h"
#include "tests/decode/conversation.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

json list_objects(uint16_t port, const std::vector<Segment>& segments, const std::string& event_type) {
  return collect_values(decode_tcp_flow(port, segments, event_type), event_type, "/" + event_type);
}

std::string encode_der(uint8_t tag, const std::string& content) {
  return static_cast<char>(tag) +
         (content.size() < 128 ? encode_vector(content, 1) : '\x82' + encode_vector(content, 2));
}

std::string encode_sequence(const std::string& members) {
  return encode_der(0x30, members);
}

std::string make_certificate_message() {
  const auto make_component = [](const std::string& identifier, uint8_t tag, const std::string& value) {
    return encode_der(0x31, encode_sequence(encode_der(6, identifier) + encode_der(tag, value)));
  };
  const std::string issuer = make_component("\x55\4\6", 0x13, "IE") + make_component("\x2a\x86\x48", 0x0c, "x");
  const std::string certificate = encode_sequence(encode_sequence(
      encode_der(0xa0, encode_der(2, "\2")) + encode_der(2, "\0\xab"s) + encode_sequence("") + encode_sequence(issuer) +
      encode_sequence(encode_der(0x17, "990102030405Z") + encode_der(0x18, "20500607080910Z")) +
      encode_sequence(make_component("\x55\4\3", 0x1e, "\0a\0\xe9"s))));
  return '\x0b' + encode_vector(encode_vector(encode_vector(certificate, 3) + encode_vector("issuer", 3), 3), 3);
}

const Segment kClientHello{kToServer, make_tls_record(make_client_hello("a.test"))};

TEST(TlsServer, AddsItsVersionAndItsFirstCertificateToTheClientHello) {
  const std::string messages = make_server_hello(false) + make_certificate_message();
  const std::string records = make_tls_record(messages.substr(0, 80)) + make_tls_record(messages.substr(80));
  // The client's next flight can precede the server's in the capture.
  const json objects =
      list_objects(443, {kClientHello, {kToServer, make_tls_record("\x10key")}, {kToClient, records}}, "tls");
  ASSERT_EQ(objects.size(), 1U);
  json expected = objects[0];
  expected.update(R"json({"sni": "a.test", "version": "TLS 1.2", "ja3s": {"hash": "e54965894d6b45ecb4323c7ea3d6c115"},
      "subject": "CN=aé", "issuerdn": "C=IE, OID(1.2.840)=x", "serial": "00:AB",
      "fingerprint": "8b:03:72:f9:cc:59:f2:80:64:c4:8f:a7:e3:c1:6f:67:d8:c2:b6:fa",
      "notbefore": "1999-01-02T03:04:05", "notafter": "2050-06-07T08:09:10"})json"_json);
  EXPECT_EQ(objects[0], expected);
}

TEST(TlsServer, ShowsAResumedSessionByItsLackOfACertificate) {
  const auto get_resumption = [](bool is_tls13) {
    const std::string records = make_tls_record(make_server_hello(is_tls13)) + make_tls_record("\1", 20);
    return list_objects(443, {kClientHello, {kToClient, records}}, "tls").at(0).value("session_resumed", json());
  };
  EXPECT_EQ(get_resumption(false), true);
  EXPECT_EQ(get_resumption(true), json());
}

TEST(TlsServer, DelaysTheEventByAtMostFourSeconds) {
  RecordScript script;
  script.add_payload(script.start_flow(make_identity(kTcp, 443)), kToServer, kClientHello.payload);
  for (const size_t expected_count : {0, 1}) {
    script.advance_time(3);
    script.add_payload(script.start_flow(make_identity(kUdp, 9)), kToServer, "other");
    EXPECT_EQ(select_events(AnalysisPipeline().run(script), "tls").size(), expected_count);
  }
}

/// `file_name` is the header's field of that name.
std::string make_dhcp_reply(const std::string& options, std::string file_name = "") {
  file_name.resize(128);
  return "\2\1\6\0\0\1\0\0\0\0\0\0"s + "\0\0\0\0\x0a\0\0\7\x0a\0\0\2\0\0\0\0"s + "\xaa\xbb\xcc\0\1\2"s +
         std::string(74, '\0') + file_name + "\x63\x82\x53\x63" + options;
}

TEST(Dhcp, JoinsRepeatedAndOverloadedOptions) {
  const std::string reply =
      make_dhcp_reply("\x35\1\5\0\x34\1\1\x0c\2pc\x33\4\0\0\x0e\x10\6\x08\1\1\1\1\2\2\2\2\xff\x3c\1x"s, "\x0c\2-7\xff");
  EXPECT_EQ(collect_values(decode_flow(make_identity(kUdp, 67), {{kToClient, reply}}), "dhcp", "/dhcp"),
            R"([{"type": "reply", "id": 65536, "client_mac": "aa:bb:cc:00:01:02", "assigned_ip": "10.0.0.7",
                 "client_ip": "0.0.0.0", "relay_ip": "0.0.0.0", "next_server_ip": "10.0.0.2", "dhcp_type": "ack",
                 "hostname": "pc-7", "lease_time": 3600, "dns_servers": ["1.1.1.1", "2.2.2.2"]}])"_json);
}

std::string encode_member(uint8_t number, const std::string& value) {
  return encode_der(0xa0 + number, value);
}

std::string encode_principal(const std::vector<std::string>& components) {
  std::string strings;
  for (const std::string& component : components) {
    strings += encode_der(0x1b, component);
  }
  return encode_sequence(encode_member(0, encode_der(2, "\1")) + encode_member(1, encode_sequence(strings)));
}

std::string make_kerberos_reply() {
  const auto encode_cipher = [](char type) {
    return encode_sequence(encode_member(0, encode_der(2, {type})) +
                           encode_member(2, encode_der(4, std::string(200, 'c'))));
  };
  const std::string ticket = encode_der(0x61, encode_sequence(encode_member(2, encode_principal({"cifs", "files"})) +
                                                              encode_member(3, encode_cipher(23))));
  return encode_der(
      0x6d, encode_sequence(encode_member(3, encode_der(0x1b, "CORP")) + encode_member(4, encode_principal({"alice"})) +
                            encode_member(5, ticket) + encode_member(6, encode_cipher(18))));
}

TEST(Kerberos, ReportsRequestsErrorsAndTheEncryptionOfTickets) {
  const std::string request =
      encode_der(0x6a, encode_sequence(encode_member(4, encode_sequence(encode_member(1, encode_principal({"alice"})) +
                                                                        encode_member(2, encode_der(0x1b, "CORP"))))));
  const std::string error = encode_der(0x7e, encode_sequence(encode_member(6, encode_der(2, "\x18"))));
  const json objects = list_objects(88,
                                    {{kToServer, encode_vector(request, 4)},
                                     {kToClient, encode_vector(error, 4) + encode_vector(make_kerberos_reply(), 4)}},
                                    "krb5");
  EXPECT_EQ(objects, R"([
      {"msg_type": "KRB_AS_REQ", "cname": "alice", "realm": "CORP", "sname": "<empty>", "encryption": "<none>",
       "weak_encryption": false},
      {"msg_type": "KRB_ERROR", "failed_request": "KRB_AS_REQ", "error_code": "KDC_ERR_PREAUTH_FAILED",
       "cname": "<empty>", "realm": "<empty>", "sname": "<empty>", "encryption": "<none>", "weak_encryption": false},
      {"msg_type": "KRB_TGS_REP", "cname": "alice", "realm": "CORP", "sname": "cifs/files",
       "encryption": "aes256-cts-hmac-sha1-96", "weak_encryption": false, "ticket_encryption": "rc4-hmac",
       "ticket_weak_encryption": true}])"_json);
  EXPECT_EQ(collect_values(decode_flow(make_identity(kUdp, 88), {{kToClient, make_kerberos_reply()}}), "krb5", "/krb5"),
            json::array({objects[2]}));
}

TEST(Ftp, PairsCommandsWithRepliesAndOmitsThePassword) {
  const Events events = decode_tcp_flow(21,
                                        {{kToClient, "220 FTP\r\n"},
                                         {kToServer, "USER bob\r\n"},
                                         {kToClient, "331 More\r\n"},
                                         {kToServer, "PASS hunter2\r\n"},
                                         {kToClient, "230 Yes\r\n"},
                                         {kToServer, "epsv\r\nRETR a b\r\nQUIT\r\n"},
                                         {kToClient, "229 Mode (|||6446|)\r\n150 Open\r\n226 Done\r\n"}},
                                        "ftp");
  EXPECT_EQ(collect_values(events, "ftp", "/ftp/command"), R"([null, "USER", "PASS", "EPSV", "RETR", "QUIT"])"_json);
  EXPECT_EQ(collect_values(events, "ftp", "/ftp/command_data"), R"([null, "bob", null, null, "a b", null])"_json);
  EXPECT_EQ(collect_values(events, "ftp", "/ftp/completion_code"),
            R"([["220"], ["331"], ["230"], ["229"], ["150", "226"], null])"_json);
  EXPECT_EQ(collect_values(events, "ftp", "/ftp/dynamic_port").at(3), 6446);
  EXPECT_EQ(select_events(events, "login").size(), 1U);
  EXPECT_EQ(json(events).dump().find("hunter2"), std::string::npos);
}

TEST(Ftp, NeverGivesACommandAnotherOnesReply) {
  const Events events = decode_flow(make_identity(kTcp, 21), {{kToServer, "USER ftp\r\n"},
                                                              {kToClient, "", 10},
                                                              {kToServer, "FEAT\r\nPWD\r\n"},
                                                              {kToClient, "211-Features\r\n"},
                                                              {kToClient, "257 is text\r\n211 End\r\n257 /\r\n"}});
  EXPECT_EQ(collect_values(events, "ftp", "/ftp/command"), R"(["USER", "FEAT", null, "PWD"])"_json);
  EXPECT_EQ(collect_values(events, "ftp", "/ftp/reply"), R"([null, ["Features"], ["is text", "End"], ["/"]])"_json);
}

std::string make_tpkt(const std::string& unit) {
  return "\3\0"s + encode_integer(unit.size() + 4, 2) + unit;
}

const Segment kRdpRequest{kToServer, make_tpkt("\x25\xe0\0\0\0\0\0Cookie: mstshash=alice\r\n\1\1\x08\0\3\0\0\0"s)};

TEST(Rdp, ReportsTheNegotiationAndTheClientsSettings) {
  std::string core = "\4\0\x08\0\0\4\0\3"s + std::string(12, '\0') + "P\0C\0"s;
  core.resize(52);
  const std::string blocks = "\1\xc0\x38\0"s + core + "\3\xc0\x14\0\1\0\0\0rdpdr\0\0\0\0\0\0\0"s;
  EXPECT_EQ(
      list_objects(3389,
                   {kRdpRequest,
                    {kToClient, make_tpkt("\x0e\xd0\0\0\0\0\0\2\x08\x08\0\0\0\0\0"s)},
                    {kToServer, make_tpkt("\2\xf0\x80\x7f\x65...Duca" + encode_vector(blocks, 1))}},
                   "rdp"),
      R"([{"tx_id": 1, "event_type": "initial_request", "cookie": "alice", "flags": ["restricted_admin_mode_required"]},
                {"tx_id": 2, "event_type": "initial_response", "protocol": "rdp", "server_supports": ["restricted_admin"]},
                {"tx_id": 3, "event_type": "connect_request", "channels": ["rdpdr"],
                 "client": {"version": "v5", "desktop_width": 1024, "desktop_height": 768, "client_name": "PC"}}])"_json);
}

TEST(Rdp, ContinuesWithTls) {
  const Segment response{kToClient, make_tpkt("\x0e\xd0\0\0\0\0\0\2\0\x08\0\1\0\0\0"s)};
  EXPECT_EQ(list_objects(3389, {kRdpRequest, response, kClientHello}, "tls").at(0).at("sni"), "a.test");
}

AnalysisSettings make_rule_settings(const std::string& event_type, const std::string& conditions) {
  const std::string rules = "use_default_rules = false\n[[alert]]\nsignature_id = 1\nsignature = 'a'\nevent = '" +
                            event_type + "'\nwhen = {" + conditions + "}";
  return {.classification = json::parse(add_classification_revision(json{{"rules", rules}}.dump()))};
}

TEST(TransactionRules, TestBooleansAddressesAndNamesThatDnsAlsoHas) {
  RecordScript script;
  script.add_payload(script.start_flow(make_identity(kUdp, 88)), kToClient, make_kerberos_reply());
  script.add_payload(script.start_flow(make_identity(kUdp, 67)), kToClient, make_dhcp_reply(""));
  const auto list_matches = [&](const std::string& event_type, const std::string& conditions) {
    return collect_values(AnalysisPipeline(make_rule_settings(event_type, conditions)).run(script), "alert",
                          "/alert/matched");
  };
  EXPECT_EQ(list_matches("krb5", "ticket_weak_encryption = true"), R"([{"ticket_weak_encryption": true}])"_json);
  EXPECT_EQ(list_matches("krb5", "weak_encryption = true"), json::array());
  EXPECT_EQ(list_matches("dhcp", "assigned_ip = '10.0.0.0/24', id = 65536, type = 'reply'"),
            R"([{"assigned_ip": "10.0.0.7", "id": 65536, "type": "reply"}])"_json);
  EXPECT_THROW(list_matches("dhcp", "type = 'query'"), std::invalid_argument);
  EXPECT_THROW(list_matches("fileinfo", "sha256 = 'abc'"), std::invalid_argument);
  EXPECT_THROW(list_matches("quic", "subject = 'CN=a'"), std::invalid_argument);
}

TEST(TransactionRules, CanTestEveryField) {
  for (size_t index = static_cast<size_t>(FieldId::kTlsVersion); index < kFields.size(); ++index) {
    const FieldInfo& field = kFields[index];
    const std::string name =
        std::string(field.object_name) + (field.object_name.empty() ? "" : ".") + std::string(field.name);
    const std::string test = field.kind == FieldKind::kInteger   ? ".min = 1"
                             : field.kind == FieldKind::kAddress ? " = '10.0.0.0/8'"
                                                                 : ".contains = 'e'";
    const std::string event_type(get_enumerator_name(kEventTypeNames, field.event_type));
    EXPECT_NO_THROW(AnalysisPipeline(make_rule_settings(event_type, name + test))) << name;
  }
}

}  // namespace
}  // namespace eagerpipe
