#include "stages/classification/rule_set.h"

#include <cmath>
#include <map>
#include <set>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "stages/classification/rule_checks.h"

namespace eagerpipe {
namespace {

using Test = RuleCondition::Test;
using Type = RuleAttribute::Type;

constexpr std::string_view kDefaultRules =
#include "default_rules.inc"
    ;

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
    {"in_set", Test::kInSet, false},
    {"not_in_set", Test::kInSet, true},
    {"domain_in_set", Test::kDomainInSet, false, Type::kText},
    {"not_domain_in_set", Test::kDomainInSet, true, Type::kText},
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
    const bool is_empty_array = node->is_array() && node->as_array()->empty();
    require(node->is_array_of_tables() || is_empty_array, *node, "each rule must be a table that starts with [[{}]]",
            key);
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

/// What decides a rule's attributes and their values.
struct RuleScope {
  EventType event_type;
  bool is_alert_rule;
  SettingsRevision revision;
  const ClassificationRange& range;

  RuleAttribute get_attribute(std::string_view name, const toml::node& node) const {
    const std::optional<RuleAttribute> attribute = RuleAttribute::find(name, event_type, is_alert_rule);
    require(attribute.has_value(), node, "{} events have no attribute \"{}\"",
            get_enumerator_name(kEventTypeNames, event_type), name);
    return *attribute;
  }

  /// A stored version must still load, although it may have a rule that never matched.
  void require_no_error(const std::string& error, const toml::node& node) const {
    require(error.empty() || revision == SettingsRevision::kOriginal, node, "{}", error);
  }
};

RuleCondition parse_condition(const RuleAttribute& attribute, std::string_view operator_name, const toml::node& node,
                              const RuleScope& scope) {
  const std::string_view name = attribute.get_name();
  const auto* const found = std::ranges::find(kOperators, operator_name, &Operator::name);
  require(found != kOperators.end() && found->type.value_or(attribute.get_type()) == attribute.get_type(), node,
          "{} has no operator \"{}\"", name, operator_name);
  const std::vector<const toml::node*> elements = list_elements(node);
  require(!elements.empty(), node, "the list for {} is empty", name);
  RuleCondition::Operands operands;
  for (const toml::node* const element : elements) {
    if (found->test == Test::kInSet || found->test == Test::kDomainInSet) {
      operands.set_names.push_back(to_string(*element, operator_name));
      const std::string error = find_set_error(attribute, found->test, operands.set_names.back(), scope.range);
      require(error.empty(), *element, "{}", error);
    } else if (attribute.get_type() == Type::kNumber) {
      operands.numbers.push_back(to_number(*element, name));
      scope.require_no_error(find_operand_error(attribute, found->test, operands.numbers.back(), scope.range),
                             *element);
    } else if (attribute.get_format() == RuleAttribute::Format::kBoolean && element->is_boolean()) {
      operands.texts.emplace_back(element->as_boolean()->get() ? "true" : "false");
    } else if (const std::string text = to_string(*element, name); attribute.get_type() == Type::kText) {
      scope.require_no_error(find_operand_error(attribute, found->test, text, scope.range), *element);
      if (scope.revision > SettingsRevision::kUncheckedIndicators) {
        scope.require_no_error(find_indicator_error(attribute, found->test, text), *element);
      }
      operands.texts.push_back(text);
    } else {
      const std::optional<AddressRange> range = AddressRange::parse(text);
      require(range.has_value(), *element, "\"{}\" is not an IP address or a CIDR range", text);
      operands.addresses.insert(*range);
    }
  }
  return {attribute, found->test, found->is_negated, std::move(operands), scope.revision};
}

/// `rcode.is_not = "NOERROR"` means the failed answers. Every query lacks an rcode, and would pass that condition too.
void add_implied_dns_type(const toml::node& when, const RuleScope& scope, std::vector<RuleCondition>& conditions) {
  const auto negation = std::ranges::find_if(conditions, [](const RuleCondition& condition) {
    return condition.is_negated() && !condition.get_attribute().get_dns_type().empty();
  });
  if (negation != conditions.end() && !when.as_table()->contains("type") &&
      scope.revision != SettingsRevision::kOriginal) {
    RuleCondition::Operands operands{.texts = {std::string(negation->get_attribute().get_dns_type())}};
    conditions.emplace_back(scope.get_attribute("type", when), Test::kIs, false, std::move(operands), scope.revision);
  }
}

void parse_attribute_conditions(const std::string& name, const toml::node& node, const RuleScope& scope,
                                std::vector<RuleCondition>& conditions) {
  const toml::table* const table = node.as_table();
  if (table == nullptr) {
    conditions.push_back(parse_condition(scope.get_attribute(name, node), "is", node, scope));
    return;
  }
  require(!table->empty(), node, "{} has no condition", name);
  const bool is_attribute = RuleAttribute::find(name, scope.event_type, scope.is_alert_rule).has_value();
  for (const auto& [key, value] : *table) {
    if (is_attribute || std::ranges::count(kOperators, key.str(), &Operator::name) > 0) {
      conditions.push_back(parse_condition(scope.get_attribute(name, node), key.str(), value, scope));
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
    add_implied_dns_type(*when, scope, conditions);
    scope.require_no_error(find_contradiction(conditions, scope.range), *when);
    if (scope.revision > SettingsRevision::kUncheckedProtocols) {
      scope.require_no_error(find_protocol_contradiction(conditions, scope.event_type), *when);
    }
  }
  return conditions;
}

LabelRule parse_label_rule(const toml::table& rule, SettingsRevision revision) {
  require_known_keys(rule, {"label", "score", "when"});
  return {.label = to_string(get_required(rule, "label"), "label"),
          .score = rule.contains("score") ? to_number(*rule.get("score"), "score") : 1,
          .conditions = parse_conditions(rule, {EventType::kFlow, false, revision, {}})};
}

EventType parse_event_type(const toml::node& node) {
  const std::string name = to_string(node, "event");
  const auto* const position = std::ranges::find(kEventTypeNames, name);
  require(position != kEventTypeNames.end() && name != "flow_update", node,
          "event is \"{}\", expected flow, dns, http, tls, quic, ssh, login, anomaly, dhcp, krb5, smb, smtp, ftp, rdp "
          "or fileinfo",
          name);
  return static_cast<EventType>(position - kEventTypeNames.begin());
}

/// `rule` has the keys of insert_alert_defaults.
AlertRule parse_alert_rule(const toml::table& rule, uint32_t signature_id, const RuleScope& scope) {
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

/// The user's rules, and what they say about the default rules.
struct RuleDocuments {
  toml::table custom;
  /// Without the disabled alerts.
  toml::table defaults;
};

uint32_t get_signature_id(const toml::table& rule) {
  return to_integer(get_required(rule, "signature_id"), "signature_id", 1, UINT32_MAX);
}

void remove_default_alert(const toml::node& signature_id, toml::array& alerts) {
  const uint32_t id = to_integer(signature_id, "each element of disabled_signature_ids", 1, UINT32_MAX);
  const auto alert =
      std::ranges::find(alerts, id, [](const toml::node& rule) { return get_signature_id(*rule.as_table()); });
  require(alert != alerts.end(), signature_id, "disabled_signature_ids has {} twice, or no default alert has it", id);
  alerts.erase(alert);
}

RuleDocuments parse_documents(const std::optional<std::string>& toml_text, SettingsRevision revision) {
  RuleDocuments documents{.custom = parse_toml(toml_text.value_or("")), .defaults = parse_toml(kDefaultRules)};
  bool uses_default_rules = revision != SettingsRevision::kOriginal || !toml_text;
  require_known_keys(documents.custom, {"label", "alert", "use_default_rules", "disabled_signature_ids"});
  if (const toml::node* const node = documents.custom.get("use_default_rules")) {
    require(node->is_boolean(), *node, "use_default_rules must be true or false");
    uses_default_rules = node->as_boolean()->get();
  }
  if (const toml::node* const node = documents.custom.get("disabled_signature_ids")) {
    for (const toml::node* const element : list_elements(*node)) {
      remove_default_alert(*element, *documents.defaults["alert"].as_array());
    }
  }
  if (!uses_default_rules) {
    documents.defaults.clear();
  }
  return documents;
}

/// The user's rules come first, so they take precedence. The last rule, and only that, has no conditions.
std::vector<LabelRule> parse_label_rules(RuleDocuments& documents, SettingsRevision revision) {
  std::vector<LabelRule> rules;
  const auto is_complete = [&] { return !rules.empty() && rules.back().conditions.empty(); };
  for (toml::table* const document : {&documents.custom, &documents.defaults}) {
    for (const toml::table* const rule : list_rules(*document, "label")) {
      require(!is_complete() || document == &documents.defaults || revision == SettingsRevision::kOriginal, *rule,
              "the rule can never match, because an earlier [[label]] has no conditions");
      if (!is_complete()) {
        rules.push_back(parse_label_rule(*rule, revision));
      }
    }
  }
  if (!is_complete()) {
    rules.push_back({.label = "unknown"});
  }
  return rules;
}

ClassificationRange compute_classification_range(const std::vector<LabelRule>& rules,
                                                 const std::vector<std::string>& model_labels) {
  if (!model_labels.empty()) {
    return {model_labels, 0, 1};
  }
  std::set<std::string> labels;
  std::ranges::transform(rules, std::inserter(labels, labels.end()), &LabelRule::label);
  const auto [min, max] = std::ranges::minmax_element(rules, {}, &LabelRule::score);
  return {{labels.begin(), labels.end()}, min->score, max->score};
}

std::vector<EventType> parse_event_types(const toml::node& node, SettingsRevision revision) {
  std::vector<EventType> event_types;
  for (const toml::node* const element : list_elements(node)) {
    event_types.push_back(parse_event_type(*element));
    require(std::ranges::count(event_types, event_types.back()) == 1 || revision == SettingsRevision::kOriginal, node,
            "event lists a type twice");
  }
  require(!event_types.empty() || revision == SettingsRevision::kOriginal, node, "the list for event is empty");
  return event_types;
}

}  // namespace

RuleSet::RuleSet(const std::optional<std::string>& toml_text, SettingsRevision revision,
                 const std::vector<std::string>& model_labels) {
  RuleDocuments documents = parse_documents(toml_text, revision);
  label_rules_ = parse_label_rules(documents, revision);
  const ClassificationRange range = compute_classification_range(label_rules_, model_labels);

  std::map<uint32_t, const toml::table*> documents_by_id;
  for (toml::table* const document : {&documents.defaults, &documents.custom}) {
    for (toml::table* const rule : list_rules(*document, "alert")) {
      require_known_keys(
          *rule, {"signature_id", "signature", "category", "severity", "event", "when", "suppress_by", "suppress_s"});
      insert_alert_defaults(*rule);
      const uint32_t signature_id = get_signature_id(*rule);
      const auto [first, is_new] = documents_by_id.emplace(signature_id, document);
      require(first->second == document, *rule,
              "a default alert has signature_id {}; use another, or list it in disabled_signature_ids to replace that "
              "alert, or set use_default_rules = false",
              signature_id);
      require(is_new, *rule, "signature_id {} is used twice", signature_id);
      for (const EventType event_type : parse_event_types(*rule->get("event"), revision)) {
        AlertRule alert_rule = parse_alert_rule(*rule, signature_id, {event_type, true, revision, range});
        suppress_s_by_id_[signature_id] = alert_rule.suppress_s;
        alert_rules_[static_cast<size_t>(event_type)].push_back(std::move(alert_rule));
      }
    }
  }
}

std::set<std::string> RuleSet::list_set_names() const {
  std::set<std::string> names;
  const auto add_names = [&](const auto& rules) {
    for (const auto& rule : rules) {
      for (const RuleCondition& condition : rule.conditions) {
        names.insert(condition.get_set_names().begin(), condition.get_set_names().end());
      }
    }
  };
  add_names(label_rules_);
  std::ranges::for_each(alert_rules_, add_names);
  return names;
}

const LabelRule& RuleSet::find_label(const RuleInput& input) const {
  return *std::ranges::find_if(label_rules_,
                               [&](const LabelRule& rule) { return matches_all(rule.conditions, input); });
}

}  // namespace eagerpipe
