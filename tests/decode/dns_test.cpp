#include "tests/decode/conversation.h"

namespace eagerpipe {
namespace {

TEST(Dns, DecodesAQueryAndItsAnswersOnAnyPort) {
  const std::string answer =
      make_dns_answer("www.Example.com", {make_dns_record(5, "\3cdn\xc0\x10"), make_dns_record(1, "\xc0\0\2\1"s),
                                          make_dns_record(28, "\x20\1\x0d\xb8"s + std::string(11, '\0') + '\1'),
                                          make_dns_record(16, "\2a\xff\1b"), make_dns_record(15, "\0\5\xc0\x10"s),
                                          make_dns_record(33, "\0\1\0\2\0\3\xc0\x10"s), make_dns_record(999, "?")});
  const Events events =
      decode_flow(make_identity(kUdp, 4444), {{kToServer, make_dns_query("www.Example.com")}, {kToClient, answer}});
  EXPECT_EQ(collect_values(events, "dns", "/dns"), R"([
    {"version":2, "type":"query", "id":7, "rrname":"www.Example.com", "rrtype":"A"},
    {"version":2, "type":"answer", "id":7, "rrname":"www.Example.com", "rrtype":"A", "rcode":"NOERROR", "answers":[
      {"rrname":"www.Example.com", "rrtype":"CNAME", "ttl":60, "rdata":"cdn.Example.com"},
      {"rrname":"www.Example.com", "rrtype":"A", "ttl":60, "rdata":"192.0.2.1"},
      {"rrname":"www.Example.com", "rrtype":"AAAA", "ttl":60, "rdata":"2001:0db8:0000:0000:0000:0000:0000:0001"},
      {"rrname":"www.Example.com", "rrtype":"TXT", "ttl":60, "rdata":"a\\xffb"},
      {"rrname":"www.Example.com", "rrtype":"MX", "ttl":60, "rdata":"Example.com"},
      {"rrname":"www.Example.com", "rrtype":"SRV", "ttl":60,
       "srv":{"priority":1, "weight":2, "port":3, "name":"Example.com"}},
      {"rrname":"www.Example.com", "rrtype":"999", "ttl":60}]}])"_json);
  EXPECT_EQ(collect_values(events, "flow", "/app_proto"), R"(["dns"])"_json);
}

TEST(Dns, DecodesPipelinedTcpMessages) {
  for (const uint16_t port : {53, 4444}) {
    const Events events = decode_tcp_flow(
        port,
        {{kToServer, encode_vector(make_dns_query("a.test"), 2) + encode_vector(make_dns_query("", 2), 2)},
         {kToClient, encode_vector(make_dns_answer("a.test", {}, 3), 2)}},
        "dns");
    EXPECT_EQ(collect_values(events, "dns", "/dns/rrname"), R"(["a.test", "", "a.test"])"_json);
    EXPECT_EQ(collect_values(events, "dns", "/dns/rcode"), R"([null, null, "NXDOMAIN"])"_json);
  }
}

TEST(Dns, ReportsWhatPrecedesAGapAndResumesAfterIt) {
  const std::string record = make_dns_record(1, "abcd");
  const std::string answer = encode_vector(make_dns_answer("a.test", {record, record, record}), 2);
  const size_t cut = answer.size() - record.size() - 5;
  const Events events =
      decode_flow(make_identity(kTcp, 53),
                  {{kToClient, answer.substr(0, cut)},
                   {kToClient, answer.substr(cut + 8) + encode_vector(make_dns_answer("b.test", {}), 2), 8}});
  EXPECT_EQ(collect_values(events, "dns", "/dns/rrname"), R"(["a.test", "b.test"])"_json);
  EXPECT_EQ(collect_values(events, "dns", "/dns/omitted_answer_count"), "[2, null]"_json);
}

TEST(Dns, RejectsAPointerLoopAndContinues) {
  const std::string loop = make_dns_query("").replace(12, 1, "\xc0\x0c");
  const Events events = decode_flow(make_identity(kUdp, 53), {{kToServer, make_dns_query("a.test")},
                                                              {kToServer, loop},
                                                              {kToServer, loop},
                                                              {kToServer, make_dns_query("b.test")}});
  EXPECT_EQ(collect_values(events, "dns", "/dns/rrname"), R"(["a.test", "b.test"])"_json);
  EXPECT_EQ(collect_values(events, "anomaly", "/anomaly"), R"([{"event":"dns.malformed_message", "count":1}])"_json);
}

TEST(Dns, DecodesTheLongestNameAndLimitsItsExpansion) {
  const std::string label(63, 'a');
  const std::string name = label + '.' + label + '.' + label + '.' + label.substr(2);
  const std::vector<std::string> records(4000, make_dns_record(5, "\xc0\x0c"));
  const nlohmann::json dns =
      select_events(decode_flow(make_identity(kUdp, 53), {{kToClient, make_dns_answer(name, records)}}), "dns")
          .at(0)
          .at("dns");
  EXPECT_EQ(dns.at("rrname"), name);
  EXPECT_LT(dns.dump().size(), 64U << 10);
  EXPECT_EQ(dns.at("answers").size() + dns.at("omitted_answer_count").get<size_t>(), records.size());
}

}  // namespace
}  // namespace eagerpipe
