#pragma once

#include <set>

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

  /// The suppress_s of every alert rule.
  const std::set<uint32_t>& get_suppression_durations() const { return suppression_durations_s_; }

 private:
  /// The last one has no conditions.
  std::vector<LabelRule> label_rules_;
  std::array<std::vector<AlertRule>, kEventTypeNames.size()> alert_rules_;
  std::set<uint32_t> suppression_durations_s_;
};

}  // namespace eagerpipe
