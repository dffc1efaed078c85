#pragma once

#include <set>

#include <absl/container/flat_hash_map.h>

#include "stages/classification/rule_condition.h"

namespace eagerpipe {

struct LabelRule {
  std::string label;
  double score = 0;
  std::vector<RuleCondition> conditions;
};

struct AlertRule {
  uint32_t signature_id = 0;
  std::string signature;
  std::string category;
  uint32_t severity = 0;
  /// The conditions of one attribute are adjacent.
  std::vector<RuleCondition> conditions;
  /// After an alert, the rule raises none for suppress_s while these attributes have the same values.
  std::vector<RuleAttribute> suppress_by;
  uint32_t suppress_s = 0;
};

class RuleSet {
 public:
  /// Combines the default rules with the user's `toml_text`, if there is one. `model_labels` is empty without a model.
  /// Throws std::invalid_argument, naming the line and the cause, if a rule is not valid or can never match.
  RuleSet(const std::optional<std::string>& toml_text, SettingsRevision revision,
          const std::vector<std::string>& model_labels);

  /// Returns the first rule that matches, or one with the label "unknown".
  const LabelRule& find_label(const RuleInput& input) const;

  /// The rules of EventType::kFlow also apply to updates.
  std::span<const AlertRule> get_alert_rules(EventType event_type) const {
    return alert_rules_[static_cast<size_t>(event_type)];
  }

  /// Those of the indicator sets that the rules test.
  std::set<std::string> list_set_names() const;

  /// Returns nothing if no rule has `signature_id`.
  std::optional<uint32_t> find_suppress_s(uint32_t signature_id) const {
    const auto position = suppress_s_by_id_.find(signature_id);
    return position != suppress_s_by_id_.end() ? std::optional(position->second) : std::nullopt;
  }

 private:
  /// The last one has no conditions.
  std::vector<LabelRule> label_rules_;
  std::array<std::vector<AlertRule>, kEventTypeNames.size()> alert_rules_;
  absl::flat_hash_map<uint32_t, uint32_t> suppress_s_by_id_;
};

}  // namespace eagerpipe
