#include "stages/decode/quic_initial.h"
#include "stages/events/json_writer.h"
#include "tests/decode/conversation.h"

namespace eagerpipe {
namespace {

std::string to_hex(ByteView bytes) {
  std::string hex(2 * bytes.size(), '0');
  format_hex(bytes, hex.data());
  return hex;
}

TEST(Tls, ComputesTheFingerprintsOfTheJa4Specification) {
  const Events events = decode_tcp_flow(4444, {{kToServer, make_tls_record(make_client_hello("a.test"))}}, "tls");
  EXPECT_EQ(collect_values(events, "tls", "/tls"), R"([{"sni":"a.test", "client_alpns":["h2","http/1.1"],
    "ja3":{"hash":"c000e2caf3a25423f9de6c8a4b12a975"}, "ja4":"t13d1516h2_8daaf6152771_e5627efa2ab1"}])"_json);
}

TEST(Tls, EncodesUnusualAlpnValuesInJa4) {
  for (const auto& [alpn, expected] : std::map<std::string, std::string>{{"", "00"}, {"x", "xx"}, {"\x30\xab", "3b"}}) {
    const Events events =
        decode_flow(make_identity(kTcp, 443), {{kToServer, make_tls_record(make_client_hello("a", {alpn}))}});
    EXPECT_EQ(collect_values(events, "tls", "/tls/ja4").at(0).get<std::string>().substr(8, 2), expected);
  }
}

TEST(Tls, DecodesAClientHelloWithoutExtensions) {
  const std::string hello = '\1' + encode_vector("\3\1" + std::string(32, 'r') + "\0\0\0\1\0"s, 3);
  const Events events = decode_tcp_flow(443, {{kToServer, make_tls_record(hello)}}, "tls");
  EXPECT_EQ(collect_values(events, "tls", "/tls/ja4"), R"(["t10i000000_000000000000_000000000000"])"_json);
}

TEST(Tls, JoinsRecordsAndFindsTheSecondClientHelloAfterARetry) {
  const std::string hello = make_client_hello("first.test", {}, true);
  const Events events =
      decode_tcp_flow(443,
                      {{kToServer, make_tls_record(hello.substr(0, 2)) + make_tls_record(hello.substr(2)) +
                                       make_tls_record("early", 23)},
                       {kToClient, make_tls_record("\2\0\0\0"s)},
                       {kToServer, make_tls_record("\1", 20) + make_tls_record(make_client_hello("second.test"))}},
                      "tls");
  EXPECT_EQ(collect_values(events, "tls", "/tls/sni"), R"(["first.test", "second.test"])"_json);
  EXPECT_TRUE(select_events(events, "anomaly").empty());
}

TEST(Tls, ReportsAClientHelloWithAGapInsteadOfAWrongFingerprint) {
  const std::string record = make_tls_record(make_client_hello("a.test"));
  const Events events = decode_flow(make_identity(kTcp, 443),
                                    {{kToServer, record.substr(0, 60)}, {kToServer, record.substr(70) + record, 10}});
  EXPECT_TRUE(select_events(events, "tls").empty());
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["tls.unreadable_client_hello"])"_json);
}

TEST(Tls, DecodesTheClientHelloAfterStarttls) {
  const Events events =
      decode_flow(make_identity(kTcp, 25), {{kToClient, "220 mail.test\r\n"},
                                            {kToServer, "EHLO a\r\nSTARTTLS\r\n"},
                                            {kToServer, make_tls_record(make_client_hello("mail.test"))}});
  EXPECT_EQ(collect_values(events, "tls", "/tls/sni"), R"(["mail.test"])"_json);
  EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["smtp"])"_json);
}

TEST(Quic, DerivesTheKeysOfRfc9001AndRfc9369) {
  const ByteView connection_id = to_bytes("\x83\x94\xc8\xf0\x3e\x51\x57\x08");
  QuicDecryptor decryptor;
  const QuicKeys first = decryptor.derive_client_keys(*find_quic_version(kQuicVersion1), connection_id);
  EXPECT_EQ(to_hex(first.payload_key), "1f369613dd76d5467730efcbe3b1a22d");
  EXPECT_EQ(to_hex(first.iv), "fa044b2f42a3fd3b46fb255c");
  EXPECT_EQ(to_hex(first.header_key), "9f50449e04a0e810283a1e9933adedd2");
  const QuicKeys second = decryptor.derive_client_keys(*find_quic_version(kQuicVersion2), connection_id);
  EXPECT_EQ(to_hex(second.payload_key), "8b1a0bc121284290a29e0971b5cd045d");
  EXPECT_EQ(to_hex(second.iv), "91f73e2351d8fa91660e909f");
  EXPECT_EQ(to_hex(second.header_key), "45b95e15235d6f45a6b19cbcb0294ba9");
}

TEST(Quic, JoinsCryptoFramesThatAreOutOfOrderAndRepeated) {
  const std::string hello = make_client_hello("a.test");
  const auto make_frame = [&](size_t offset, size_t size) {
    return make_crypto_frame(offset, hello.substr(offset, size));
  };
  const std::string ack = "\2\5\0\1\0\0\0"s;
  for (const uint32_t version : {kQuicVersion1, kQuicVersion2}) {
    const std::string first = QuicInitial{version}.protect(make_frame(100, 999) + "\0\0\1"s + make_frame(0, 30));
    const std::string second = QuicInitial{version, "firstcid", "servercid", 300}.protect(ack + make_frame(20, 80));
    const Events events = decode_flow(make_identity(kUdp, 4444),
                                      {{kToServer, first}, {kToServer, first + second}, {kToServer, first + second}});
    EXPECT_EQ(collect_values(events, "quic", "/quic/sni"), R"(["a.test"])"_json);
    EXPECT_EQ(collect_values(events, "quic", "/quic/ja4"), R"(["q13d1516h2_8daaf6152771_e5627efa2ab1"])"_json);
    EXPECT_TRUE(select_events(events, "anomaly").empty());
  }
}

TEST(Quic, EmitsEachDistinctClientHelloOnce) {
  const std::string hello = make_client_hello("a.test");
  const QuicInitial after_retry{.key_id = "retrycid"};
  const Events events = decode_flow(
      make_identity(kUdp, 443),
      {{kToServer, QuicInitial().protect(make_crypto_frame(0, hello))},
       {kToServer, after_retry.protect(make_crypto_frame(0, hello))},
       {kToServer, after_retry.protect(make_crypto_frame(hello.size(), make_client_hello("second.test")))},
       {kToServer, QuicInitial{.key_id = "othercid"}.protect(make_crypto_frame(0, make_client_hello("new.test")))}});
  EXPECT_EQ(collect_values(events, "quic", "/quic/sni"), R"(["a.test", "second.test", "new.test"])"_json);
}

TEST(Quic, IgnoresADamagedPacketAndReportsTheIncompleteClientHello) {
  const std::string hello = make_client_hello("a.test");
  std::string damaged = QuicInitial().protect(make_crypto_frame(50, hello.substr(50)));
  damaged[100] ^= 1;
  const Events events = decode_flow(
      make_identity(kUdp, 443),
      {{kToServer, QuicInitial().protect(make_crypto_frame(0, hello.substr(0, 50)))}, {kToServer, damaged}});
  EXPECT_TRUE(select_events(events, "quic").empty());
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly/event"), R"(["quic.unreadable_client_hello"])"_json);
}

}  // namespace
}  // namespace eagerpipe
