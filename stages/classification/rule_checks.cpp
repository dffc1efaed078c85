#include "stages/classification/rule_checks.h"

#include <cmath>
#include <map>
#include <ranges>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "stages/classification/flow_identity.h"
#include "stages/events/event_vocabulary.h"
#include "stages/events/text.h"
#include "stages/feature_extraction/distinct_counter.h"

namespace eagerpipe {
namespace {

using Test = RuleCondition::Test;
using Conditions = std::vector<const RuleCondition*>;

constexpr size_t kMaxListedValueCount = 64;

struct DigestFormat {
  std::string_view attribute_name;
  size_t size;
  std::string_view error;
};

constexpr auto kDigestFormats = std::to_array<DigestFormat>({
    {"ja3.hash", 32, "a JA3 hash has 32 characters"},
    {"ja3s.hash", 32, "a JA3S hash has 32 characters"},
    {"ja4", 36, "a JA4 fingerprint has 36 characters"},
    {"fingerprint", 59, "a certificate's fingerprint is its SHA-1 hash, as 20 bytes with colons between them"},
    {"md5", 32, "an MD5 hash has 32 characters"},
    {"sha1", 40, "a SHA-1 hash has 40 characters"},
    {"sha256", 64, "a SHA-256 hash has 64 characters"},
});

struct NumberRange {
  double min = 0;
  double max = 0x1p64;
  bool is_whole = true;

  bool contains(double number) const {
    return number >= min && number <= max && (!is_whole || number == std::floor(number));
  }
};

NumberRange get_number_range(std::string_view name, const ClassificationRange& range) {
  if (name == "score") {
    return {range.min_score, range.max_score, false};
  }
  if (name.starts_with("payload_size_")) {
    return {.min = INT32_MIN, .max = INT32_MAX};
  }
  const double max_distinct_count = DistinctCounter::get_max_estimate();
  const std::map<std::string_view, double> maxima{
      {"src_port", UINT16_MAX},
      {"dest_port", UINT16_MAX},
      {"client_port", UINT16_MAX},
      {"server_port", UINT16_MAX},
      {"http.http_port", UINT16_MAX},
      {"dns.id", UINT16_MAX},
      {"dhcp.id", UINT32_MAX},
      {"ftp.dynamic_port", UINT16_MAX},
      {"ip_protocol", UINT8_MAX},
      {"tcp_flags_toserver", UINT8_MAX},
      {"tcp_flags_toclient", UINT8_MAX},
      {"dns.subdomain_length", UINT8_MAX},
      {"server_scope", 2},
      {"app_protocol", kAppProtocolNames.size() - 1},
      {"is_midstream", 1},
      {"is_probe", 1},
      {"entropy_toserver", 8000},
      {"entropy_toclient", 8000},
      {"upload_permille", 1000},
      {"http.status", 999},
      {"client_server_count", max_distinct_count},
      {"client_port_count", max_distinct_count},
      {"probed_port_count", max_distinct_count},
      {"probed_host_count", max_distinct_count},
      {"dns.long_subdomain_count", max_distinct_count},
  };
  return maxima.contains(name) ? NumberRange{.max = maxima.at(name)} : NumberRange{};
}

template <class Range>
std::vector<std::string> to_strings(const Range& range) {
  std::vector<std::string> strings;
  std::ranges::for_each(range, [&](const auto& element) { strings.emplace_back(element); });
  return strings;
}

/// Returns every value of the text attribute, or none if it is free text.
std::vector<std::string> list_values(const RuleAttribute& attribute, const ClassificationRange& range) {
  const std::string_view name = attribute.get_qualified_name();
  if (attribute.get_format() == RuleAttribute::Format::kBoolean) {
    return {"true", "false"};
  }
  if (name == "dhcp.type") {
    return {"request", "reply"};
  }
  if (name == "fileinfo.state") {
    return {"CLOSED", "TRUNCATED"};
  }
  if (name == "fileinfo.sender") {
    return {"client", "server"};
  }
  if (name == "label") {
    return range.labels;
  }
  if (name == "proto") {
    return to_strings(std::views::iota(0, UINT8_MAX + 1) | std::views::transform(get_ip_protocol_name));
  }
  if (name == "app_proto") {
    return to_strings(kAppProtocolNames);
  }
  if (name == "dns.type") {
    return {"query", "answer"};
  }
  if (name == "dns.rrtype" || name == "dns.rcode") {
    const auto names = name == "dns.rrtype" ? std::span<const CodeName>(kRecordTypeNames) : kResponseCodeNames;
    return to_strings(std::views::iota(0, UINT16_MAX + 1) |
                      std::views::transform([&](uint16_t code) { return format_code(names, code); }));
  }
  if (name == "login.mechanism") {
    return to_strings(kLoginMechanisms);
  }
  if (name == "http.inferred_boundary") {
    return to_strings(kInferredBoundaryNames);
  }
  if (name == "anomaly.event") {
    return to_strings(kFlowAnomalyNames);
  }
  return {};
}

bool has_letter_or_digit(std::string_view text) {
  return std::ranges::any_of(text, [](char character) {
    return (to_lowercase(character) >= 'a' && to_lowercase(character) <= 'z') || (character >= '0' && character <= '9');
  });
}

/// A name of multicast DNS or LLMNR is in UTF-8, with spaces and punctuation.
bool may_be_local_name(std::string_view attribute_name, Test test, std::string_view name) {
  return attribute_name == "rrname" && (test == Test::kPrefix || name.find('.') == std::string_view::npos ||
                                        contains_ignoring_case(name, ".local") || contains_ignoring_case(name, "._"));
}

/// A name on the wire can have any bytes, so `contains` can still look for what this function refuses.
std::string_view find_host_name_error(std::string_view attribute_name, Test test, std::string_view operand) {
  if (test == Test::kContains) {
    return operand.find('*') != std::string_view::npos && has_letter_or_digit(operand) ? "contains has no wildcard"
                                                                                       : "";
  }
  const bool has_wildcard = test != Test::kPrefix && operand.starts_with("*.");
  const std::string_view name = operand.substr(has_wildcard ? 2 : 0);
  if (name.find_first_of("*^\\") != std::string_view::npos || name.ends_with('$')) {
    return "the only pattern is a leading \"*.\", with is or suffix";
  }
  if (has_wildcard && name.empty()) {
    return "a domain must follow \"*.\"";
  }
  if (test != Test::kSuffix && name.starts_with('.') && name != ".") {
    return "a name does not start with a dot; use suffix or a leading \"*.\"";
  }
  const bool may_be_local = may_be_local_name(attribute_name, test, name);
  if (name.find("://") != std::string_view::npos ||
      (!may_be_local && (name.find_first_of("[,") != std::string_view::npos || std::ranges::count(name, ':') == 1 ||
                         (name.find('/') != std::string_view::npos && !contains_ignoring_case(name, ".arpa"))))) {
    return "expected one host name, without a scheme, brackets, a port or a path";
  }
  if (trim_blanks(name) != name || (!may_be_local && name.find(' ') != std::string_view::npos)) {
    return "it has a space";
  }
  if (!may_be_local && std::ranges::any_of(to_bytes(name), [](uint8_t byte) { return byte >= 0x80; })) {
    return "an internationalized name travels in its ASCII form, with xn--";
  }
  return {};
}

std::string_view find_text_error(const RuleAttribute& attribute, Test test, std::string_view operand) {
  const std::string_view name = attribute.get_name();
  const bool is_start = test == Test::kIs || test == Test::kPrefix;
  const bool is_end = test == Test::kIs || test == Test::kSuffix;
  if (test == Test::kIs && name == "sni" && operand.empty()) {
    return "an empty name is missing; not_contains = \"\" matches a missing value";
  }
  if (attribute.get_format() == RuleAttribute::Format::kHostName) {
    return find_host_name_error(name, test, operand);
  }
  if (attribute.get_format() == RuleAttribute::Format::kJson && !operand.empty() &&
      ((is_start && !operand.starts_with('[')) || (is_end && !operand.ends_with(']')))) {
    return "the value is the text of a JSON array; look for an element with contains = '\"element\"'";
  }
  const bool starts_with_star = operand.starts_with('*');
  const bool ends_with_star = operand.ends_with('*');
  if (has_letter_or_digit(operand) &&
      ((is_end && starts_with_star) || (is_start && ends_with_star) || (starts_with_star && ends_with_star))) {
    return "* is not a wildcard here; use prefix, suffix or contains without it";
  }
  if (const auto* const digest = std::ranges::find(kDigestFormats, name, &DigestFormat::attribute_name);
      test == Test::kIs && digest != kDigestFormats.end() && operand.size() != digest->size) {
    return digest->error;
  }
  if (name.ends_with("http_content_type") && operand.find(';') != std::string_view::npos) {
    return "the value ends before the first semicolon";
  }
  if (is_start && name.ends_with(".software_version") && starts_with_ignoring_case(operand, "SSH-2.0-")) {
    return "the value starts after SSH-2.0-";
  }
  return {};
}

bool satisfies_all(const Conditions& conditions, const RuleValue& value) {
  return std::ranges::all_of(conditions,
                             [&](const RuleCondition* condition) { return condition->matches_value(value); });
}

/// Returns the condition with `test` that is not negated, or null.
const RuleCondition* find_positive(const Conditions& conditions, Test test) {
  const auto found = std::ranges::find_if(conditions, [&](const RuleCondition* condition) {
    return condition->get_test() == test && !condition->is_negated();
  });
  return found == conditions.end() ? nullptr : *found;
}

bool can_match_number(const Conditions& conditions, const NumberRange& range) {
  const auto is_match = [&](double number) { return range.contains(number) && satisfies_all(conditions, number); };
  if (const RuleCondition* const equality = find_positive(conditions, Test::kIs)) {
    return std::ranges::any_of(equality->get_numbers(), is_match);
  }
  const RuleCondition* const min = find_positive(conditions, Test::kMin);
  double number = min != nullptr ? std::max(range.min, min->get_numbers().front()) : range.min;
  number = range.is_whole ? std::ceil(number) : number;
  // Only is_not can exclude the lowest value and permit a higher one, and each operand excludes one value.
  size_t operand_count = 0;
  for (const RuleCondition* const condition : conditions) {
    operand_count += condition->get_numbers().size();
  }
  for (; operand_count > 0 && !is_match(number); --operand_count) {
    number = range.is_whole ? number + 1 : std::nextafter(number, INFINITY);
  }
  return is_match(number);
}

bool can_match_free_text(const Conditions& conditions) {
  if (const RuleCondition* const equality = find_positive(conditions, Test::kIs);
      equality != nullptr && !equality->has_wildcards()) {
    return std::ranges::any_of(equality->get_texts().get_texts(),
                               [&](std::string_view text) { return satisfies_all(conditions, text); });
  }
  // A value that has a required part also has every part of that part.
  return std::ranges::all_of(conditions, [&](const RuleCondition* required) {
    Conditions exclusions;
    std::ranges::copy_if(conditions, std::back_inserter(exclusions), [&](const RuleCondition* other) {
      return other->is_negated() && (other->get_test() == required->get_test() || other->get_test() == Test::kContains);
    });
    return required->is_negated() || required->get_test() == Test::kIs ||
           std::ranges::any_of(required->get_texts().get_texts(),
                               [&](std::string_view part) { return satisfies_all(exclusions, part); });
  });
}

bool can_match_address(const Conditions& conditions) {
  const RuleCondition* const required = find_positive(conditions, Test::kIs);
  const auto excluded = std::ranges::find_if(conditions, &RuleCondition::is_negated);
  return required == nullptr || excluded == conditions.end() ||
         std::ranges::any_of(required->get_addresses().get_ranges(),
                             [&](const AddressRange& range) { return !(*excluded)->get_addresses().includes(range); });
}

/// `conditions` test one attribute.
bool can_match(const Conditions& conditions, const ClassificationRange& range) {
  const RuleAttribute& attribute = conditions.front()->get_attribute();
  if (attribute.get_type() == RuleAttribute::Type::kNumber) {
    return can_match_number(conditions, get_number_range(attribute.get_qualified_name(), range));
  }
  if (attribute.get_type() == RuleAttribute::Type::kAddress) {
    return can_match_address(conditions);
  }
  const std::vector<std::string> values = list_values(attribute, range);
  return values.empty()
             ? can_match_free_text(conditions)
             : std::ranges::any_of(values, [&](std::string_view value) { return satisfies_all(conditions, value); });
}

/// Whether `decode` can detect `app_protocol` over `ip_protocol`.
bool can_carry(uint8_t ip_protocol, AppProtocol app_protocol) {
  using enum AppProtocol;
  constexpr std::array kTcpOnly{kHttp, kHttp2, kTls,    kSsh,   kFtp,   kSmtp,  kPop3, kImap, kSmb, kDcerpc,
                                kRdp,  kRfb,   kTelnet, kMysql, kPgsql, kRedis, kMqtt, kIrc,  kRtsp};
  constexpr std::array kUdpOnly{kMdns, kLlmnr, kQuic,   kDtls, kDhcp, kNtp,
                                kSnmp, kSsdp,  kSyslog, kTftp, kIke,  kWireguard};
  return app_protocol == kUnknown || (ip_protocol == kTcp && std::ranges::count(kUdpOnly, app_protocol) == 0) ||
         (ip_protocol == kUdp && std::ranges::count(kTcpOnly, app_protocol) == 0);
}

/// A flow keeps its first app_proto when another protocol starts in it, as after CONNECT, STARTTLS or STUN.
bool can_have_event(uint8_t ip_protocol, AppProtocol app_protocol, EventType event_type) {
  using enum AppProtocol;
  const bool is_http = app_protocol == kHttp || app_protocol == kHttp2;
  switch (event_type) {
    case EventType::kFlow:
      return true;
    case EventType::kDns:
      return app_protocol == kDns || app_protocol == kMdns || app_protocol == kLlmnr;
    case EventType::kHttp:
      return is_http;
    case EventType::kSsh:
      return is_http || app_protocol == kSsh;
    case EventType::kLogin:
      return is_http || app_protocol == kFtp || app_protocol == kSmtp || app_protocol == kPop3 || app_protocol == kImap;
    case EventType::kDhcp:
      return app_protocol == kDhcp;
    case EventType::kKerberos:
      return app_protocol == kKerberos;
    case EventType::kSmb:
      return app_protocol == kSmb || app_protocol == kNetbios;
    case EventType::kSmtp:
      return app_protocol == kSmtp;
    case EventType::kFtp:
      return app_protocol == kFtp;
    case EventType::kRdp:
      return app_protocol == kRdp;
    case EventType::kFileInfo:
      return is_http || app_protocol == kSmb || app_protocol == kNetbios || app_protocol == kSmtp;
    default:
      return app_protocol != kUnknown && (event_type != EventType::kQuic || ip_protocol == kUdp);
  }
}

/// True for a condition on an attribute that the protocols do not determine.
bool accepts_protocols(const RuleCondition& condition, uint8_t ip_protocol, AppProtocol app_protocol) {
  const FlowIdentity identity{.protocol = ip_protocol};
  const std::string_view name = condition.get_attribute().get_name();
  if (name == "ip_protocol" || name == "app_protocol") {
    return condition.matches_value(
        static_cast<double>(name == "ip_protocol" ? ip_protocol : static_cast<uint8_t>(app_protocol)));
  }
  const bool is_determined =
      name == "proto" || name == "app_proto" || (is_icmp(identity) && (name == "src_port" || name == "dest_port"));
  return !is_determined || condition.matches({.identity = identity, .app_protocol = app_protocol});
}

}  // namespace

std::string find_operand_error(const RuleAttribute& attribute, Test test, const std::string& operand,
                               const ClassificationRange& range) {
  std::string cause(find_text_error(attribute, test, operand));
  if (const std::vector<std::string> values = list_values(attribute, range); !values.empty()) {
    const RuleCondition condition(attribute, test, false, {.texts = {operand}}, SettingsRevision::kCurrent);
    if (std::ranges::none_of(values, [&](std::string_view value) { return condition.matches_value(value); })) {
      cause = values.size() <= kMaxListedValueCount ? fmt::format("its values are {}", fmt::join(values, ", "))
                                                    : "spell it as the results do";
    }
  }
  return cause.empty() ? cause : fmt::format("\"{}\" is no value of {}: {}", operand, attribute.get_name(), cause);
}

std::string find_set_error(const RuleAttribute& attribute, Test test, std::string_view set_name,
                           const ClassificationRange& range) {
  const bool is_name = attribute.get_format() == RuleAttribute::Format::kHostName;
  const bool is_free_text = attribute.get_type() == RuleAttribute::Type::kText &&
                            attribute.get_format() == RuleAttribute::Format::kPlain &&
                            list_values(attribute, range).empty();
  if (!is_name &&
      (test == Test::kDomainInSet || !(is_free_text || attribute.get_type() == RuleAttribute::Type::kAddress))) {
    return fmt::format("{} is no {}, so no indicator set has its values", attribute.get_name(),
                       test == Test::kDomainInSet ? "host name" : "address, host name or hash");
  }
  const auto is_name_character = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '_' || letter == '-';
  };
  if (set_name.empty() || !std::ranges::all_of(set_name, is_name_character)) {
    return fmt::format("{:?} is no name of an indicator set: expected letters, digits, '_' or '-'", set_name);
  }
  return {};
}

std::string find_indicator_error(const RuleAttribute& attribute, Test test, std::string_view operand) {
  constexpr auto kDefangedParts = std::to_array<std::string_view>(
      {"[.]", "(.)", "{.}", "[dot]", "(dot)", "{dot}", "[:]", "[://]", "hxxp://", "hxxps://"});
  const bool is_name = attribute.get_format() == RuleAttribute::Format::kHostName;
  const auto is_control = [](char character) { return static_cast<uint8_t>(character) < ' '; };
  const auto has_part = [&](std::string_view part) { return contains_ignoring_case(operand, part); };
  std::string_view cause;
  if (has_letter_or_digit(operand) &&
      (operand.find_first_of("\r\n") != std::string_view::npos ||
       (is_name && test != Test::kContains && std::ranges::any_of(operand, is_control)))) {
    cause = "it has a line end or another control character";
  } else if ((is_name || attribute.get_format() == RuleAttribute::Format::kUrl) &&
             std::ranges::any_of(kDefangedParts, has_part)) {
    cause = "it is defanged; write it as it travels";
  } else if (is_name && (test == Test::kIs || test == Test::kSuffix) &&
             !may_be_local_name(attribute.get_name(), test, operand) &&
             (operand.find_first_of("(){}<>]\"'|;#@?") != std::string_view::npos || has_part(".."))) {
    cause = "expected one host name, without punctuation or an empty label";
  }
  return cause.empty() ? "" : fmt::format("{:?} is no value of {}: {}", operand, attribute.get_name(), cause);
}

std::string find_operand_error(const RuleAttribute& attribute, Test test, double operand,
                               const ClassificationRange& range) {
  const NumberRange numbers = get_number_range(attribute.get_qualified_name(), range);
  if (test == Test::kMin   ? operand <= numbers.max
      : test == Test::kMax ? operand >= numbers.min
                           : numbers.contains(operand)) {
    return {};
  }
  return fmt::format("{} is no value of {}: its values are {}numbers from {} to {}", operand, attribute.get_name(),
                     numbers.is_whole ? "whole " : "", numbers.min, numbers.max);
}

std::string find_contradiction(std::span<const RuleCondition> conditions, const ClassificationRange& range) {
  std::map<std::string_view, Conditions> groups;
  for (const RuleCondition& condition : conditions) {
    groups[condition.get_attribute().get_name()].push_back(&condition);
  }
  for (const auto& [name, group] : groups) {
    // An indicator set can have any value.
    Conditions fixed_conditions = group;
    std::erase_if(fixed_conditions, [](const RuleCondition* condition) { return !condition->get_set_names().empty(); });
    if (!fixed_conditions.empty() && !can_match(fixed_conditions, range)) {
      return fmt::format("no value of {} satisfies all of its conditions", name);
    }
    const std::string_view dns_type = group.front()->get_attribute().get_dns_type();
    if (!dns_type.empty() && groups.contains("type") && !satisfies_all(groups.at("type"), dns_type)) {
      return fmt::format("only a DNS event of type \"{}\" has {}", dns_type, name);
    }
  }
  return {};
}

std::string find_protocol_contradiction(std::span<const RuleCondition> conditions, EventType event_type) {
  for (uint32_t ip_protocol = 0; ip_protocol <= UINT8_MAX; ++ip_protocol) {
    for (size_t index = 0; index < kAppProtocolNames.size(); ++index) {
      const auto app_protocol = static_cast<AppProtocol>(index);
      if (can_carry(ip_protocol, app_protocol) && can_have_event(ip_protocol, app_protocol, event_type) &&
          std::ranges::all_of(conditions, [&](const RuleCondition& condition) {
            return accepts_protocols(condition, ip_protocol, app_protocol);
          })) {
        return {};
      }
    }
  }
  return fmt::format("no {} event satisfies the conditions on proto, app_proto and ports together",
                     get_enumerator_name(kEventTypeNames, event_type));
}

}  // namespace eagerpipe
