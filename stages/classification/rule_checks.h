// Finds the conditions that no event can satisfy. They are mistakes, and would otherwise lose detections silently.
#pragma once

#include <span>

#include "stages/classification/rule_condition.h"

namespace eagerpipe {

/// The values that `label` and `score` can have with a stage's rules and model.
struct ClassificationRange {
  std::vector<std::string> labels;
  double min_score = 0;
  double max_score = 0;
};

// Each function returns the cause, or an empty string if it finds none.

/// Checks that a value of `attribute` can pass `test` with `operand`, as the rule's text spells it.
std::string find_operand_error(const RuleAttribute& attribute, RuleCondition::Test test, const std::string& operand,
                               const ClassificationRange& range);
std::string find_operand_error(const RuleAttribute& attribute, RuleCondition::Test test, double operand,
                               const ClassificationRange& range);

/// Checks that the `conditions` of one rule can hold together.
std::string find_contradiction(std::span<const RuleCondition> conditions, const ClassificationRange& range);

/// Checks that an event of `event_type` can have the protocols and ports that `conditions` require.
std::string find_protocol_contradiction(std::span<const RuleCondition> conditions, EventType event_type);

/// Like find_operand_error, for what lists of indicators leave in a value: line ends, quotes and defanged dots.
std::string find_indicator_error(const RuleAttribute& attribute, RuleCondition::Test test, std::string_view operand);

/// For a test of the indicator set `set_name`.
std::string find_set_error(const RuleAttribute& attribute, RuleCondition::Test test, std::string_view set_name,
                           const ClassificationRange& range);

}  // namespace eagerpipe
