#include "stages/classification/rule_set.h"

#include <cmath>
#include <ranges>
#include <set>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "stages/classification/flow_identity.h"
#include "stages/events/text.h"

namespace eagerpipe {
namespace {

using Test = RuleCondition::Test;
using Type = RuleAttribute::Type;

constexpr int64_t kDefaultSeverity = 3;
constexpr int64_t kDefaultSuppressS = 600;

struct Operator {
  std::string_view name;
  Test test;
  bool is_negated;
  /// Absent if it applies to every type.
  std::optional<Type> type;
};

constexpr auto kOperators = std::to_array<Operator>({
    {"is", Test::kIs, false},
    {"is_not", Test::kIs, true},
    {"min", Test::kMin, false, Type::kNumber},
    {"max", Test::kMax, false, Type::kNumber},
    {"prefix", Test::kPrefix, false, Type::kText},
    {"not_prefix", Test::kPrefix, true, Type::kText},
    {"suffix", Test::kSuffix, false, Type::kText},
    {"not_suffix", Test::kSuffix, true, Type::kText},
    {"contains", Test::kContains, false, Type::kText},
    {"not_contains", Test::kContains, true, Type::kText},
});

template <class... Arguments>
void require(bool condition, const toml::node& node, fmt::format_string<Arguments...> message,
             Arguments&&... arguments) {
  if (!condition) {
    throw std::invalid_argument(fmt::format("rules, line {}: {}", node.source().begin.line,
                                            fmt::format(message, std::forward<Arguments>(arguments)...)));
  }
}

void require_known_keys(const toml::table& table, std::initializer_list<std::string_view> keys) {
  for (const auto& [key, node] : table) {
    require(std::ranges::count(keys, key.str()) > 0, node, "unknown key \"{}\", expected one of {}", key.str(),
            fmt::join(keys, ", "));
  }
}

/// Returns the elements of an array, or else `node` itself.
std::vector<const toml::node*> list_elements(const toml::node& node) {
  if (!node.is_array()) {
    return {&node};
  }
  std::vector<const toml::node*> elements;
  for (const toml::node& element : *node.as_array()) {
    elements.push_back(&element);
  }
  return elements;
}

std::vector<toml::table*> list_rules(toml::table& document, std::string_view key) {
  std::vector<toml::table*> rules;
  if (toml::node* const node = document.get(key)) {
    require(node->is_array_of_tables(), *node, "each rule must be a table that starts with [[{}]]", key);
    for (toml::node& element : *node->as_array()) {
      rules.push_back(element.as_table());
    }
  }
  return rules;
}

std::string to_string(const toml::node& node, std::string_view key) {
  require(node.is_string(), node, "{} must be a string", key);
  return node.as_string()->get();
}

const toml::node& get_required(const toml::table& rule, std::string_view key) {
  require(rule.contains(key), rule, "the rule has no {}", key);
  return *rule.get(key);
}

uint32_t to_integer(const toml::node& node, std::string_view key, int64_t min, int64_t max) {
  const int64_t value = node.is_integer() ? node.as_integer()->get() : min - 1;
  require(value >= min && value <= max, node, "{} must be an integer from {} to {}", key, min, max);
  return static_cast<uint32_t>(value);
}

double to_number(const toml::node& node, std::string_view key) {
  const double value = node.value<double>().value_or(NAN);
  require(node.is_number() && !std::isnan(value), node, "{} must be a number", key);
  return value;
}

/// A misspelled protocol would never match, so it is an error.
bool is_possible_value(std::string_view attribute_name, std::string_view text) {
  const auto is_text = [&](std::string_view name) { return equals_ignoring_case(name, text); };
  if (attribute_name == "proto") {
    return std::ranges::any_of(std::views::iota(0, 256), is_text, get_ip_protocol_name);
  }
  return attribute_name != "app_proto" || std::ranges::any_of(kAppProtocolNames, is_text);
}

RuleCondition parse_condition(const RuleAttribute& attribute, std::string_view operator_name, const toml::node& node) {
  const std::string_view name = attribute.get_name();
  const auto* const found = std::ranges::find(kOperators, operator_name, &Operator::name);
  require(found != kOperators.end() && found->type.value_or(attribute.get_type()) == attribute.get_type(), node,
          "{} has no operator \"{}\"", name, operator_name);
  const std::vector<const toml::node*> elements = list_elements(node);
  require(!elements.empty(), node, "the list for {} is empty", name);
  RuleCondition::Operands operands;
  for (const toml::node* const element : elements) {
    if (attribute.get_type() == Type::kNumber) {
      operands.numbers.push_back(to_number(*element, name));
    } else if (const std::string text = to_string(*element, name); attribute.get_type() == Type::kText) {
      require(found->test != Test::kIs || is_possible_value(name, text), *element, "\"{}\" is no value of {}", text,
              name);
      operands.texts.push_back(text);
    } else {
      const std::optional<AddressRange> range = AddressRange::parse(text);
      require(range.has_value(), *element, "\"{}\" is not an IP address or a CIDR range", text);
      operands.ranges.push_back(*range);
    }
  }
  return {attribute, found->test, found->is_negated, std::move(operands)};
}

/// The events that a rule applies to, which decides its attributes.
struct RuleScope {
  EventType event_type;
  bool is_alert_rule;

  RuleAttribute get_attribute(std::string_view name, const toml::node& node) const {
    const std::optional<RuleAttribute> attribute = RuleAttribute::find(name, event_type, is_alert_rule);
    require(attribute.has_value(), node, "{} events have no attribute \"{}\"",
            get_enumerator_name(kEventTypeNames, event_type), name);
    return *attribute;
  }
};

void parse_attribute_conditions(const std::string& name, const toml::node& node, const RuleScope& scope,
                                std::vector<RuleCondition>& conditions) {
  const toml::table* const table = node.as_table();
  if (table == nullptr) {
    conditions.push_back(parse_condition(scope.get_attribute(name, node), "is", node));
    return;
  }
  require(!table->empty(), node, "{} has no condition", name);
  const bool is_attribute = RuleAttribute::find(name, scope.event_type, scope.is_alert_rule).has_value();
  for (const auto& [key, value] : *table) {
    if (is_attribute || std::ranges::count(kOperators, key.str(), &Operator::name) > 0) {
      conditions.push_back(parse_condition(scope.get_attribute(name, node), key.str(), value));
    } else {
      // TOML reads the name ja3.hash as a nested table.
      parse_attribute_conditions(fmt::format("{}.{}", name, key.str()), value, scope, conditions);
    }
  }
}

std::vector<RuleCondition> parse_conditions(const toml::table& rule, const RuleScope& scope) {
  std::vector<RuleCondition> conditions;
  if (const toml::node* const when = rule.get("when")) {
    require(when->is_table(), *when, "when must be a table");
    for (const auto& [name, node] : *when->as_table()) {
      parse_attribute_conditions(std::string(name.str()), node, scope, conditions);
    }
  }
  return conditions;
}

LabelRule parse_label_rule(const toml::table& rule) {
  require_known_keys(rule, {"label", "score", "when"});
  return {.label = to_string(get_required(rule, "label"), "label"),
          .score = rule.contains("score") ? to_number(*rule.get("score"), "score") : 1,
          .conditions = parse_conditions(rule, {EventType::kFlow, false})};
}

EventType parse_event_type(const toml::node& node) {
  const std::string name = to_string(node, "event");
  const auto* const position = std::ranges::find(kEventTypeNames, name);
  require(position != kEventTypeNames.end() && name != "flow_update", node,
          "event is \"{}\", expected flow, dns, http, tls, quic, ssh, login or anomaly", name);
  return static_cast<EventType>(position - kEventTypeNames.begin());
}

/// `rule` has the keys of insert_alert_defaults.
AlertRule parse_alert_rule(const toml::table& rule, uint32_t signature_id, EventType event_type) {
  const RuleScope scope{event_type, true};
  AlertRule alert{.signature_id = signature_id,
                  .signature = to_string(get_required(rule, "signature"), "signature"),
                  .category = to_string(*rule.get("category"), "category"),
                  .severity = to_integer(*rule.get("severity"), "severity", 1, 255),
                  .conditions = parse_conditions(rule, scope),
                  .suppress_s = to_integer(*rule.get("suppress_s"), "suppress_s", 0, INT32_MAX)};
  for (const toml::node* const element : list_elements(*rule.get("suppress_by"))) {
    alert.suppress_by.push_back(scope.get_attribute(to_string(*element, "suppress_by"), *element));
  }
  return alert;
}

void insert_alert_defaults(toml::table& rule) {
  rule.insert("event", "flow");
  rule.insert("category", "");
  rule.insert("severity", kDefaultSeverity);
  rule.insert("suppress_s", kDefaultSuppressS);
  rule.insert("suppress_by", toml::array{"src_ip", "dest_ip"});
}

toml::table parse_toml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw std::invalid_argument(fmt::format("rules, line {}: {}", error.source().begin.line, error.description()));
  }
}

}  // namespace

RuleSet::RuleSet(std::string_view toml_text) {
  toml::table document = parse_toml(toml_text);
  require_known_keys(document, {"label", "alert"});
  for (const toml::table* const rule : list_rules(document, "label")) {
    label_rules_.push_back(parse_label_rule(*rule));
  }
  label_rules_.push_back({.label = "unknown"});

  std::set<uint32_t> signature_ids;
  for (toml::table* const rule : list_rules(document, "alert")) {
    require_known_keys(
        *rule, {"signature_id", "signature", "category", "severity", "event", "when", "suppress_by", "suppress_s"});
    insert_alert_defaults(*rule);
    const uint32_t signature_id = to_integer(get_required(*rule, "signature_id"), "signature_id", 1, UINT32_MAX);
    require(signature_ids.insert(signature_id).second, *rule, "signature_id {} is used twice", signature_id);
    for (const toml::node* const event : list_elements(*rule->get("event"))) {
      const EventType event_type = parse_event_type(*event);
      alert_rules_[static_cast<size_t>(event_type)].push_back(parse_alert_rule(*rule, signature_id, event_type));
    }
  }
}

const LabelRule& RuleSet::find_label(const RuleInput& input) const {
  return *std::ranges::find_if(label_rules_,
                               [&](const LabelRule& rule) { return matches_all(rule.conditions, input); });
}

std::string_view get_default_rules() {
  return
#include "default_rules.inc"
      ;
}

}  // namespace eagerpipe
