#include <gmock/gmock.h>

#include "base/files.h"
#include "eagerpipe/analysis_records.h"
#include "stages/classification/classification_stage.h"
#include "stages/classification/indicator_list.h"
#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {
namespace {

using namespace nlohmann::literals;
using Names = std::vector<std::string>;

const std::string kAlertHead = "[[alert]]\nsignature_id = 1\nsignature = 'test'\n";

/// The settings that a configuration file with `rules` gives.
nlohmann::json make_settings(const std::string& rules) {
  return nlohmann::json::parse(add_classification_revision(nlohmann::json{{"rules", rules}}.dump()));
}

Events run_with_rules(const std::string& rules, const RecordScript& script) {
  return AnalysisPipeline({.classification = make_settings(rules)}).run(script);
}

/// Returns an empty string if `settings` are accepted.
std::string get_error(const nlohmann::json& settings) {
  try {
    create_classification_stage(settings.dump());
    return {};
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

std::string make_alert_rule(const std::string& event_type, const std::string& conditions) {
  return kAlertHead + "suppress_s = 0\nevent = '" + event_type + "'\nwhen = { " + conditions + " }\n";
}

/// An HTTP request that raises the default alert 1000006.
RecordScript make_login_script() {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, 80));
  script.add_payload(flow, kToServer,
                     "GET /?user=bob&password=hunter2 HTTP/1.1\r\nReferer: http://bob:hunter2@a.test/\r\n\r\n");
  script.end_flow(flow);
  return script;
}

/// An empty name gives a ClientHello without one.
RecordScript make_client_hello_script(const Names& server_names) {
  RecordScript script;
  uint16_t client_port = 50000;
  for (const std::string& name : server_names) {
    const uint32_t flow = script.start_flow(make_identity(kTcp, 443, "10.0.0.1", "10.0.0.2", client_port++));
    script.add_payload(flow, kToServer, make_tls_record(make_client_hello(name)));
    script.add_payload(flow, kToClient, make_tls_record(make_server_hello()));
  }
  return script;
}

nlohmann::json list_matching_names(const std::string& conditions, const Names& server_names) {
  return collect_values(run_with_rules(make_alert_rule("tls", conditions), make_client_hello_script(server_names)),
                        "alert", "/alert/matched/sni");
}

nlohmann::json list_signature_ids(const Events& events) {
  return collect_values(events, "alert", "/alert/signature_id");
}

nlohmann::json get_label(const Events& events) {
  return collect_values(events, "flow", "/classification/label").at(0);
}

TEST(Rules, TestEventFieldsAndReportTheValuesThatMatched) {
  RecordScript script;
  for (const auto& [client, name] : std::vector<std::pair<std::string, std::string>>{{"10.0.0.1", "A.Bad.test"},
                                                                                     {"10.0.0.1", "good.test"},
                                                                                     {"10.128.0.1", "b.bad.test"},
                                                                                     {"10.0.0.2", "ok.bad.test"}}) {
    const uint32_t flow = script.start_flow(make_identity(kTcp, 443, client));
    script.add_payload(flow, kToServer, make_tls_record(make_client_hello(name)));
    script.add_payload(flow, kToClient, make_tls_record(make_server_hello()));
  }
  const Events events = run_with_rules(kAlertHead + R"(event = ["tls", "quic"]
    when = { sni = { suffix = ".bad.test", not_prefix = "ok." }, src_ip = ["10.0.0.0/9", "fd00::/8"], dest_port = { min = 443, max = 444 }, ja3.hash.not_prefix = "x" })",
                                       script);
  nlohmann::json expected = R"([{"signature_id":1, "signature":"test", "category":"", "severity":3,
    "matched":{"sni":"A.Bad.test", "src_ip":"10.0.0.1", "dest_port":443}}])"_json;
  expected[0]["matched"]["ja3.hash"] = collect_values(events, "tls", "/tls/ja3/hash").at(0);
  EXPECT_EQ(collect_values(events, "alert", "/alert"), expected);
}

TEST(Rules, SuppressRepeatsForTheirDuration) {
  RecordScript script;
  for (int index = 0; index < 10; ++index) {
    script.end_flow(script.start_flow(make_identity(kTcp, 80)));
    script.advance_time(10);
  }
  EXPECT_EQ(collect_values(run_with_rules(kAlertHead + "suppress_s = 40", script), "alert", "/flow_id"),
            "[1000, 1004, 1008]"_json);
  EXPECT_EQ(select_events(run_with_rules(kAlertHead + "suppress_s = 0", script), "alert").size(), 10U);
}

TEST(Rules, KeepTheirSuppressionWhenOtherRulesChange) {
  RecordScript script;
  script.add_record(FlowFeaturesRecord{});
  Bytes snapshot;
  const auto run_chunk_with_rules = [&](const std::string& rules) {
    const auto stage = create_classification_stage(make_settings(rules).dump());
    testing::StageDriver driver(*stage, {}, snapshot);
    std::string result = driver.run_chunk(script.make_chunks()[0]).bytes;
    snapshot = driver.take_snapshot();
    return result;
  };
  EXPECT_THAT(run_chunk_with_rules(kAlertHead), ::testing::HasSubstr(R"("signature_id":1,)"));
  EXPECT_THAT(run_chunk_with_rules("[[alert]]\nsignature_id = 2\nsignature = 'new'\n" + kAlertHead),
              ::testing::AllOf(::testing::HasSubstr(R"("signature_id":2,)"),
                               ::testing::Not(::testing::HasSubstr(R"("signature_id":1,)"))));
}

/// Returns the seconds of the matches that raise an alert. suppress_s changes after a first match at second 0. A flow
/// that does not match ends every second, so that the table is swept.
std::vector<int> list_alert_times(int old_suppress_s, int new_suppress_s, const std::vector<int>& match_times_s) {
  const auto make_analysis_settings = [](int suppress_s) {
    return AnalysisSettings{.classification = make_settings(
                                kAlertHead + "when.dest_port = 80\nsuppress_s = " + std::to_string(suppress_s))};
  };
  RecordScript script;
  const auto add_match = [&script](int time_s) {
    script.end_flow(script.start_flow(make_identity(kTcp, 80, "10.0.0.1", "198.51.100.1", 10000 + time_s)));
  };
  add_match(0);
  const size_t switch_index = script.get_records().size();
  int now_s = 0;
  for (const int time_s : match_times_s) {
    for (; now_s < time_s; ++now_s) {
      script.advance_time(1);
      script.end_flow(script.start_flow(make_identity(kTcp, 81)));
    }
    add_match(time_s);
  }
  const Events events = run_with_settings_change(script, switch_index, make_analysis_settings(old_suppress_s),
                                                 make_analysis_settings(new_suppress_s));
  std::vector<int> times_s;
  for (const nlohmann::json& port : collect_values(events, "alert", "/src_port")) {
    times_s.push_back(port.get<int>() - 10000);
  }
  return times_s;
}

TEST(Rules, ApplyALoweredSuppressionToEarlierAlerts) {
  EXPECT_THAT(list_alert_times(86400, 10, {9, 10, 19, 20}), ::testing::ElementsAre(0, 10, 20));
  EXPECT_THAT(list_alert_times(500, 10, {9, 10, 19, 20}), ::testing::ElementsAre(0, 10, 20));
}

/// Rule 1 matches port 80 and rule 2 port 81. Each source port has its own entry in a table of `max_entry_count`.
AnalysisSettings make_two_rule_settings(int first_suppress_s, int second_suppress_s, int max_entry_count) {
  const std::string suppression = "suppress_by = ['src_port']\nsuppress_s = ";
  nlohmann::json settings =
      make_settings(kAlertHead + "when.dest_port = 80\n" + suppression + std::to_string(first_suppress_s) +
                    "\n[[alert]]\nsignature_id = 2\nsignature = 'frequent'\nwhen.dest_port = 81\n" + suppression +
                    std::to_string(second_suppress_s));
  settings["max_suppression_entries"] = max_entry_count;
  return {.classification = settings};
}

void add_flow(RecordScript& script, uint16_t server_port, int client_port) {
  script.end_flow(script.start_flow(make_identity(kTcp, server_port, "10.0.0.1", "198.51.100.1", client_port)));
}

/// Adds a new key of rule 2 in each second.
void add_frequent_matches(RecordScript& script, int start_s, int end_s) {
  for (int time_s = start_s; time_s < end_s; ++time_s) {
    script.advance_time(1);
    add_flow(script, 81, 10000 + time_s);
  }
}

ptrdiff_t count_alerts(const Events& events, int signature_id) {
  return std::ranges::count(collect_values(events, "alert", "/alert/signature_id").get<std::vector<int>>(),
                            signature_id);
}

/// Rule 1 has `key_count` keys, and its first matches again at the end. Rule 2 goes from 60 to 30 s after 115 s.
void expect_no_eviction_after_lowering(int key_count, int max_entry_count) {
  RecordScript script;
  for (int index = 0; index < key_count; ++index) {
    add_flow(script, 80, 10000 + index);
  }
  add_frequent_matches(script, 0, 115);
  const size_t switch_index = script.get_records().size();
  add_frequent_matches(script, 115, 240);
  add_flow(script, 80, 10000);
  const Events events =
      run_with_settings_change(script, switch_index, make_two_rule_settings(86400, 60, max_entry_count),
                               make_two_rule_settings(86400, 30, max_entry_count));
  EXPECT_EQ(count_alerts(events, 1), key_count);
  EXPECT_EQ(count_alerts(events, 2), 240);
  EXPECT_THAT(select_events(events, "anomaly"), ::testing::IsEmpty());
}

TEST(Rules, EvictNoOtherSuppressionWhenOneIsLowered) {
  expect_no_eviction_after_lowering(1, 100);
}

TEST(Rules, EvictNothingFromANearlyFullTableWhenASuppressionIsLowered) {
  expect_no_eviction_after_lowering(550, 700);
}

TEST(Rules, ApplyARaisedSuppressionToEarlierAlerts) {
  EXPECT_THAT(list_alert_times(600, 1000, {599, 999, 1000}), ::testing::ElementsAre(0, 1000));
  EXPECT_THAT(list_alert_times(500, 1000, {999, 1000}), ::testing::ElementsAre(0, 1000));
}

// Default alerts have suppress_s = 600 too.
TEST(Rules, KeepASuppressionThatIsRaisedFromASharedValue) {
  EXPECT_THAT(list_alert_times(600, 1000, {999, 1000}), ::testing::ElementsAre(0, 1000));
}

/// Rule 1 matches at 0 and 400 s, and is raised from 200 to 86400 s. A later version gives rule 2 `second_suppress_s`.
ptrdiff_t count_alerts_of_raised_rule(int second_suppress_s) {
  RecordScript script;
  add_flow(script, 80, 10000);
  const size_t raise_index = script.get_records().size();
  add_frequent_matches(script, 0, 115);
  const size_t reuse_index = script.get_records().size();
  add_frequent_matches(script, 115, 400);
  add_flow(script, 80, 10000);
  return count_alerts(
      run_with_settings_versions(script, {{0, make_two_rule_settings(200, 10, 1000)},
                                          {raise_index, make_two_rule_settings(86400, 10, 1000)},
                                          {reuse_index, make_two_rule_settings(86400, second_suppress_s, 1000)}}),
      1);
}

TEST(Rules, KeepARaisedSuppressionThroughALaterChange) {
  EXPECT_EQ(count_alerts_of_raised_rule(201), 1);
  EXPECT_EQ(count_alerts_of_raised_rule(200), 1) << "the other rule gets the old value";
}

TEST(Rules, KeepARaisedSuppressionWhileTheTableOverflows) {
  RecordScript script;
  add_flow(script, 80, 10000);
  const size_t raise_index = script.get_records().size();
  add_frequent_matches(script, 0, 400);
  add_flow(script, 80, 10000);
  const Events events = run_with_settings_change(script, raise_index, make_two_rule_settings(20, 5, 16),
                                                 make_two_rule_settings(86400, 5, 16));
  EXPECT_EQ(count_alerts(events, 1), 1);
}

TEST(Rules, AcceptAByteOrderMarkAndCrlf) {
  RecordScript script;
  script.end_flow(script.start_flow(make_identity(kTcp, 80)));
  const Events events = run_with_rules("\xef\xbb\xbf[[label]]\r\nlabel = 'büro'\r\nwhen.proto = 'tcp'\r\n", script);
  EXPECT_EQ(collect_values(events, "flow", "/classification"), R"([{"label":"büro", "score":1}])"_json);
}

TEST(Rules, NameTheLineAndCauseOfAnError) {
  for (const auto& [rules, message] : std::vector<std::pair<std::string, std::string>>{
           {"[[alert", "rules, line 1:"},
           {"[label]\nlabel = 'a'", "starts with [[label]]"},
           {"[[alert]]\nsignature = 'a'", "has no signature_id"},
           {kAlertHead + kAlertHead, "line 4: signature_id 1 is used twice"},
           {kAlertHead + "severty = 1", "line 4: unknown key \"severty\""},
           {kAlertHead + "when.sni = 'a'", "flow events have no attribute \"sni\""},
           {kAlertHead + "when.app_proto = 'https'", "\"https\" is no value of app_proto"},
           {kAlertHead + "when.dest_port = '80'", "dest_port must be a number"},
           {kAlertHead + "when.dest_port.suffix = 80", "dest_port has no operator \"suffix\""},
           {kAlertHead + "when.src_ip = '10.0.0.0/33'", "not an IP address or a CIDR range"},
           {kAlertHead + "when.dest_port = []", "is empty"},
           {kAlertHead + "event = 'chunk'", "event is \"chunk\""}}) {
    EXPECT_THAT(get_error(make_settings(rules)), ::testing::HasSubstr(message));
  }
}

TEST(CustomRules, AddToTheDefaultRules) {
  const Events events = run_with_rules(kAlertHead + "when.label = 'web'", make_login_script());
  EXPECT_EQ(list_signature_ids(events), "[1000006, 1]"_json);
  EXPECT_EQ(list_signature_ids(run_with_rules("", make_login_script())), "[1000006]"_json);
  EXPECT_EQ(get_label(run_with_rules("[[label]]\nlabel = 'a'\nwhen.dest_port = 80", make_login_script())), "a");
  EXPECT_EQ(get_label(run_with_rules("[[label]]\nlabel = 'a'\nwhen.dest_port = 81", make_login_script())), "web");
}

TEST(CustomRules, DisableOrReplaceDefaultRulesOnlyOnRequest) {
  const std::string replacement = "[[alert]]\nsignature_id = 1000006\nsignature = 'mine'\n";
  const std::string disabled = "disabled_signature_ids = [1000001, 1000006]\n";
  EXPECT_THAT(get_error(make_settings(replacement)), ::testing::HasSubstr("a default alert has signature_id 1000006"));
  EXPECT_EQ(list_signature_ids(run_with_rules(disabled, make_login_script())), "[]"_json);
  EXPECT_EQ(collect_values(run_with_rules(disabled + replacement, make_login_script()), "alert", "/alert/signature"),
            R"(["mine"])"_json);
  EXPECT_THAT(get_error(make_settings("disabled_signature_ids = [7]")), ::testing::HasSubstr("has 7 twice, or no"));

  const Events events = run_with_rules("use_default_rules = false\n" + kAlertHead, make_login_script());
  EXPECT_EQ(list_signature_ids(events), "[1]"_json);
  EXPECT_EQ(get_label(events), "unknown");
}

TEST(CustomRules, MayBeACopyOfTheDefaultRules) {
  const std::string copy = read_file(EAGERPIPE_SOURCE_DIRECTORY "/stages/classification/default_rules.toml");
  EXPECT_EQ(run_with_rules("use_default_rules = false\n" + copy, make_login_script()),
            AnalysisPipeline().run(make_login_script()));
}

TEST(HostNames, MatchWithAWildcardATrailingDotAndAnyCase) {
  const Names names{"bad.test", "A.b.Bad.test", "c.bad.test.", "notbad.test"};
  const auto subdomains = R"(["A.b.Bad.test", "c.bad.test."])"_json;
  EXPECT_EQ(list_matching_names("sni = ['*.z.test', '*.BAD.test']", names), subdomains);
  EXPECT_EQ(list_matching_names("sni.suffix = '*.bad.test.'", names), subdomains);
  EXPECT_EQ(list_matching_names("sni.suffix = '.bad.test'", names), subdomains);
  EXPECT_EQ(list_matching_names("sni = ['bad.test.', 'c.bad.test']", names), R"(["bad.test", "c.bad.test."])"_json);
  EXPECT_EQ(list_matching_names("sni.is_not = ['*.bad.test', 'bad.test']", names), R"(["notbad.test"])"_json);
}

TEST(MissingValues, PassOnlyNegatedConditions) {
  const Names names{"good.test", "", "bad.test"};
  EXPECT_EQ(list_matching_names("sni.is_not = 'good.test'", names), R"([null, "bad.test"])"_json);
  EXPECT_EQ(list_matching_names("sni.not_suffix = '.test'", names), "[null]"_json);
  EXPECT_EQ(list_matching_names("sni = { is_not = 'good.test', contains = '' }", names), R"(["bad.test"])"_json);
}

TEST(MissingValues, DoNotMakeEveryQueryAFailedAnswer) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kUdp, 53));
  script.add_payload(flow, kToServer, make_dns_query("a.test"));
  script.add_payload(flow, kToClient, make_dns_answer("a.test", {}, 3));
  EXPECT_EQ(collect_values(run_with_rules(make_alert_rule("dns", "rcode.is_not = 'NOERROR'"), script), "alert",
                           "/alert/matched"),
            R"([{"rcode":"NXDOMAIN", "type":"answer"}])"_json);
}

TEST(Features, EqualAnOperandThatSinglePrecisionCannotHold) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, 80));
  script.get_counters(flow).directions[kToServer].byte_count = 100'000'001;
  script.end_flow(flow);
  EXPECT_EQ(list_signature_ids(run_with_rules(make_alert_rule("flow", "bytes_toserver = 100_000_001"), script)),
            "[1]"_json);
}

struct ImpossibleRule {
  std::string event_type;
  std::string conditions;
  std::string message;
};

const std::vector<ImpossibleRule> kImpossibleRules{
    {"flow", "label = 'wbe'", "\"wbe\" is no value of label: its values are database, email"},
    {"flow", "label.is_not = ['web', 'emial']", "\"emial\" is no value of label"},
    {"flow", "label.prefix = 'x'", "\"x\" is no value of label"},
    {"flow", "label = { prefix = 'web', suffix = 'mail' }", "no value of label satisfies"},
    {"flow", "score.min = 80", "its values are numbers from 0 to 1"},
    {"flow", "dest_port = [80, 80000]", "80000 is no value of dest_port"},
    {"flow", "dest_port = 1.5", "whole numbers from 0 to 65535"},
    {"flow", "duration_ms.max = -1", "-1 is no value of duration_ms"},
    {"flow", "probed_port_count.min = 5000", "from 0 to 1597"},
    {"flow", "dest_port = { min = 1024, max = 80 }", "no value of dest_port satisfies"},
    {"flow", "dest_port = { min = 1.2, max = 1.8 }", "no value of dest_port satisfies"},
    {"flow", "dest_port = { is = 80, min = 1024 }", "no value of dest_port satisfies"},
    {"flow", "is_probe.is_not = [0, 1]", "no value of is_probe satisfies"},
    {"flow", "src_ip = { is = '10.1.0.0/16', is_not = '10.0.0.0/8' }", "no value of src_ip satisfies"},
    {"tls", "sni = 'a.*.test'", "the only pattern is a leading"},
    {"tls", "sni.prefix = '*.test'", "the only pattern is a leading"},
    {"tls", "sni = '^a\\.test$'", "the only pattern is a leading"},
    {"tls", "sni.contains = '*.test'", "contains has no wildcard"},
    {"tls", "sni = '.a.test'", "does not start with a dot"},
    {"tls", "sni = 'https://a.test'", "without a scheme"},
    {"tls", "sni = 'a.test,b.test'", "expected one host name"},
    {"tls", "sni.suffix = '.a.test '", "it has a space"},
    {"tls", "sni = 'büro.test'", "xn--"},
    {"tls", "sni = ''", "an empty name is missing"},
    {"tls", "sni = { suffix = '.a.test', not_suffix = '.test' }", "no value of sni satisfies"},
    {"tls", "sni = { is = 'a.test', not_contains = 'a' }", "no value of sni satisfies"},
    {"tls", "client_alpns = 'h2'", "the text of a JSON array"},
    {"tls", "ja3.hash = 'e7d705a3'", "a JA3 hash has 32 characters"},
    {"tls", "ja4 = 't13d1516h2'", "a JA4 fingerprint has 36 characters"},
    {"http", "hostname = 'a.test:8080'", "a port"},
    {"http", "url = '/admin/*'", "* is not a wildcard"},
    {"http", "http_user_agent.contains = '*curl*'", "* is not a wildcard"},
    {"http", "http_content_type = 'text/html; charset=utf-8'", "semicolon"},
    {"ssh", "client.software_version.prefix = 'SSH-2.0-OpenSSH'", "starts after SSH-2.0-"},
    {"dns", "rrtype = '16'", "\"16\" is no value of rrtype"},
    {"dns", "rcode.is_not = 'NO_ERROR'", "\"NO_ERROR\" is no value of rcode"},
    {"http", "inferred_boundary = 'true'", "its values are request, response"},
    {"login", "mechanism = 'plain'", "its values are basic, password"},
    {"anomaly", "event = 'decode.buffer_evicted'", "dns.malformed_message"},
    {"dns", "type = 'response'", "its values are query, answer"},
    {"dns", "type = 'query', rcode = 'NXDOMAIN'", "only a DNS event of type \"answer\" has rcode"},
};

TEST(ImpossibleRules, AreRefusedWithTheCause) {
  for (const ImpossibleRule& rule : kImpossibleRules) {
    EXPECT_THAT(get_error(make_settings(make_alert_rule(rule.event_type, rule.conditions))),
                ::testing::AllOf(::testing::StartsWith("rules, line 6: "), ::testing::HasSubstr(rule.message)));
  }
  for (const auto& [rules, message] : std::vector<std::pair<std::string, std::string>>{
           {kAlertHead + "event = []", "the list for event is empty"},
           {kAlertHead + "event = ['tls', 'tls']", "lists a type twice"},
           {"use_default_rules = false\n" + kAlertHead + "when.label = 'web'", "its values are unknown"},
           {"[[label]]\nlabel = 'a'\n" + kAlertHead + "when.label = 'web'", "its values are a"},
           {"[[label]]\nlabel = 'a'\n[[label]]\nlabel = 'b'", "line 3: the rule can never match"}}) {
    EXPECT_THAT(get_error(make_settings(rules)), ::testing::HasSubstr(message));
  }
}

TEST(ImpossibleRules, IncludeARuleLabelThatAModelReplaces) {
  nlohmann::json settings = make_settings(kAlertHead + "when.label = 'web'");
  settings["model"] = read_file(EAGERPIPE_SOURCE_DIRECTORY "/tests/classification/models/binary_xgboost3.json");
  EXPECT_THAT(get_error(settings), ::testing::HasSubstr("its values are 0, 1"));
}

TEST(ImpossibleRules, DoNotIncludeUnusualOnesThatCanMatch) {
  for (const auto& [event_type, conditions] : std::vector<std::pair<std::string, std::string>>{
           {"flow", "label = 'Unknown', score = { is_not = 0, max = 0.9 }"},
           {"flow", "payload_size_0.max = -100, dest_port = { min = 0, max = 99999, is_not = [0, 1, 2] }"},
           {"flow", "src_ip = { is = '10.0.0.0/8', is_not = '10.0.0.0/16' }, proto = 'ipv6-icmp'"},
           {"flow", "bytes_toserver.min = 1e15, flow_id = 2251799813685247"},
           {"dns", "rrname = ['.', 'Büro Printer._ipp._tcp.local', '1.0/25.2.0.192.in-addr.arpa', 'wpad']"},
           {"dns", "answers.contains = '\"192.0.2.1\"', type.is_not = 'query', rrtype = ['txt', '65280']"},
           {"tls", "sni = { is = '*.a.test', is_not = 'b.a.test', not_prefix = 'www.' }, client_alpns = '[\"h2\"]'"},
           {"tls", "sni.not_contains = ''"},
           {"http", "hostname = ['', '2001:db8::1'], url = '*', http_content_type = '*/*'"},
           {"http", "hostname.contains = ['${jndi:', '*', ' '], url.contains = ['union/*', '/**/']"}}) {
    EXPECT_EQ(get_error(make_settings(make_alert_rule(event_type, conditions))), "") << conditions;
  }
}

TEST(OriginalRevision, LoadsRulesThatCannotMatch) {
  for (const ImpossibleRule& rule : kImpossibleRules) {
    EXPECT_EQ(get_error({{"rules", make_alert_rule(rule.event_type, rule.conditions)}}), "");
  }
  EXPECT_EQ(get_error({{"rules", "[[label]]\nlabel = 'a'\n[[label]]\nlabel = 'b'\n" + kAlertHead + "event = []"}}), "");
}

TEST(OriginalRevision, KeepsItsMeaning) {
  const auto run = [](const std::string& rules, const RecordScript& script) {
    return AnalysisPipeline({.classification = {{"rules", rules}}}).run(script);
  };
  const Events events = run("[[alert]]\nsignature_id = 1000001\nsignature = 'mine'", make_login_script());
  EXPECT_EQ(list_signature_ids(events), "[1000001]"_json);
  EXPECT_EQ(get_label(events), "unknown");
  for (const char* conditions : {"sni = '*.test'", "sni = 'a.test.'", "sni.is_not = 'a.test'"}) {
    EXPECT_EQ(list_signature_ids(run(make_alert_rule("tls", conditions), make_client_hello_script({"a.test", ""}))),
              "[]"_json);
  }
}

TEST(Alerts, HaveOnlyTheMatchedBytesOfAUrl) {
  RecordScript script;
  script.add_payload(script.start_flow(make_identity(kTcp, 80)), kToServer,
                     "GET /Login/hunter2?p=hunter2 HTTP/1.1\r\nReferer: http://bob:hunter2@a.test/\r\n\r\n");
  script.end_flow(0);
  for (const auto& [conditions, expected] : std::vector<std::pair<std::string, nlohmann::json>>{
           {"url.prefix = '/login'", {{"url", "/Login"}}},
           {"url = { prefix = '/', contains = ['?q=', '?p='] }", {{"url", "?p="}}},
           {"url.not_contains = 'admin'", {{"url", ""}}},
           {"http_refer.suffix = '@a.test/'", {{"http_refer", "@a.test/"}}}}) {
    EXPECT_EQ(collect_values(run_with_rules(make_alert_rule("http", conditions), script), "alert", "/alert/matched"),
              nlohmann::json::array({expected}));
  }
  EXPECT_EQ(collect_values(run_with_rules("", make_login_script()), "alert", "/alert/matched"),
            R"([{"url":"&password="}])"_json);
}

TEST(Alerts, HaveTheTimesOfTheFlowThatRaisedThem) {
  const Events events = run_with_rules(make_alert_rule("flow", "dest_port = 80"), make_login_script());
  const nlohmann::json flow = select_events(events, "flow").at(0).at("flow");
  const nlohmann::json expected = {{"start", flow.at("start")}, {"end", flow.at("end")}};
  // The first alert is that of the request.
  EXPECT_EQ(collect_values(events, "alert", "/flow"), nlohmann::json::array({nullptr, expected}));
}

TEST(Alerts, TakeNoIcmpTypeOrCodeForAPort) {
  RecordScript script;
  script.end_flow(script.start_flow(make_identity(kIcmp, 13, "10.0.0.1", "10.0.0.2", 3)));
  for (const char* condition : {"dest_port = 13", "src_port = 3"}) {
    EXPECT_EQ(list_signature_ids(run_with_rules(make_alert_rule("flow", condition), script)), "[]"_json);
  }
}

TEST(Alerts, AreSuppressedByNamesAsConditionsCompareThem) {
  const Events events = run_with_rules(kAlertHead + "event = 'tls'\nsuppress_by = ['sni']",
                                       make_client_hello_script({"a.test", "A.Test", "a.test.", "b.test"}));
  EXPECT_EQ(collect_values(events, "alert", "/src_port"), "[50000, 50003]"_json);
}

TEST(Alerts, AreRefusedIfNoEventOfTheirTypesHasTheProtocol) {
  for (const auto& [event_type, condition] :
       std::vector<std::pair<std::string, std::string>>{{"http", "app_proto = 'dns'"},
                                                        {"dns", "app_proto = 'http'"},
                                                        {"quic", "proto = 'TCP'"},
                                                        {"flow", "proto = 'ICMP', dest_port = 13"},
                                                        {"flow", "proto = 'UDP', app_proto = 'ssh'"}}) {
    nlohmann::json settings = make_settings(make_alert_rule(event_type, condition));
    EXPECT_THAT(get_error(settings), ::testing::HasSubstr("line 6")) << condition;
    settings["revision"] = 2;
    EXPECT_EQ(get_error(settings), "") << "a stored pipeline version must still load";
  }
  EXPECT_EQ(get_error(make_settings(make_alert_rule("tls", "app_proto = 'smtp'"))), "");
  EXPECT_EQ(get_error(make_settings(make_alert_rule("login", "app_proto = 'http2'"))), "");
}

TEST(Alerts, AreRefusedWithWhatAListOfIndicatorsLeavesInAValue) {
  for (const char* condition :
       {R"(hostname = "a.test\r")", R"(hostname.suffix = ".a.test\n")", R"(hostname.contains = "a.test\r\n")",
        R"(hostname = "a\u0000.test")", R"(url = "/a\r")", R"(http_user_agent.contains = "curl\n")",
        "hostname = 'a(.)test'", "hostname.contains = 'a[.]test'", "hostname.suffix = 'a{DOT}test'",
        "url.contains = 'a[.]test/b'", "http_refer.prefix = 'hxxp://a.test'", R"(hostname = '"a.test"')",
        "hostname = 'a.test;'", "hostname = 'a..test'"}) {
    nlohmann::json settings = make_settings(make_alert_rule("http", condition));
    EXPECT_THAT(get_error(settings), ::testing::HasSubstr("line 6")) << condition;
    settings["revision"] = 3;
    EXPECT_EQ(get_error(settings), "") << "a stored pipeline version must still load";
  }
  EXPECT_EQ(get_error(make_settings(make_alert_rule("dns", "rrname = 'Printer (2)._ipp._tcp.local'"))), "");
  EXPECT_EQ(get_error(make_settings(make_alert_rule("http", "hostname.prefix = '${jndi'"))), "");
}

TEST(Rules, TestsIndicatorSetsOnlyWhereTheyCanMatch) {
  const auto get_rule_error = [](const std::string& event_type, const std::string& conditions) {
    return get_error(make_settings(make_alert_rule(event_type, conditions)));
  };
  EXPECT_EQ(get_rule_error("flow", "dest_ip = { in_set = 'a', not_in_set = 'b', is = '10.0.0.0/8' }"), "");
  EXPECT_EQ(get_rule_error("tls", "sni = { domain_in_set = 'a', is = 'a.test' }, ja3.hash.in_set = 'a'"), "");
  EXPECT_EQ(get_rule_error("fileinfo", "sha256.in_set = ['a', 'b']"), "");
  for (const char* conditions : {"dest_port.in_set = 'a'", "proto.in_set = 'a'", "app_proto.in_set = 'a'",
                                 "url.in_set = 'a'", "http_user_agent.domain_in_set = 'a'"}) {
    EXPECT_THAT(get_rule_error("http", conditions), ::testing::HasSubstr("no indicator set has its values"));
  }
  EXPECT_THAT(get_rule_error("flow", "dest_ip.in_set = 'feed.txt'"),
              ::testing::HasSubstr("no name of an indicator set"));
}

TEST(Rules, FindsAServerNameOrItsAddressInASet) {
  AnalysisSettings settings{.classification = make_settings(make_alert_rule("tls", "sni.domain_in_set = 'a'"))};
  settings.indicator_sets = {
      {"", "a", std::make_shared<IndicatorSet>(compile_indicator_list("bad.test\n192.0.2.0/24"))}};
  const Events events = AnalysisPipeline(settings).run(
      make_client_hello_script({"www.bad.test", "good.test", "192.0.2.7", "192.0.3.7", ""}));
  EXPECT_EQ(collect_values(events, "alert", "/alert/matched/sni"), R"(["www.bad.test", "192.0.2.7"])"_json);
}

}  // namespace
}  // namespace eagerpipe
