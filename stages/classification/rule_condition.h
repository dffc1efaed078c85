#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "stages/classification/address_set.h"
#include "stages/classification/rule_attribute.h"
#include "stages/classification/settings_revision.h"
#include "stages/classification/text_set.h"

namespace eagerpipe {

/// One test of one attribute against a list of operands, of which any may match. Text is compared ignoring ASCII case.
/// A negated test is the exact opposite of the test, so a missing value passes it.
class RuleCondition {
 public:
  enum class Test : uint8_t { kIs, kMin, kMax, kPrefix, kSuffix, kContains, kInSet, kDomainInSet };

  /// The list of the attribute's type has the operands, unless they are indicator sets.
  struct Operands {
    std::vector<double> numbers;
    std::vector<std::string> texts;
    AddressSet addresses;
    std::vector<std::string> set_names;
  };

  RuleCondition(RuleAttribute attribute, Test test, bool is_negated, Operands operands, SettingsRevision revision);

  const RuleAttribute& get_attribute() const { return attribute_; }
  Test get_test() const { return test_; }
  bool is_negated() const { return is_negated_; }
  /// Ascending.
  const std::vector<double>& get_numbers() const { return numbers_; }
  const TextSet& get_texts() const { return texts_; }
  const AddressSet& get_addresses() const { return addresses_; }
  bool has_wildcards() const { return !wildcard_suffixes_.is_empty(); }
  /// Empty unless it tests indicator sets. Only `matches` applies then.
  const std::vector<std::string>& get_set_names() const { return set_names_; }

  bool matches(const RuleInput& input) const {
    if (!set_names_.empty()) {
      return is_in_any_set(input) != is_negated_;
    }
    return attribute_.get_format() == RuleAttribute::Format::kAppProtocol
               ? matching_app_protocols_[static_cast<uint8_t>(input.app_protocol)]
               : matches_value(attribute_.get_value(input));
  }
  bool matches_value(const RuleValue& value) const;

  /// Returns the part of `text` that an operand matches, whether the condition is negated or not.
  TextSet::Match find_match(std::string_view text) const;

 private:
  /// Removes trailing dots, and moves the names with a wildcard that need their own set.
  void normalize_host_names(std::vector<std::string>& names);
  bool matches_number(double number) const;
  bool is_in_any_set(const RuleInput& input) const;
  bool is_in_set(const RuleValue& value, const IndicatorSet& set) const;

  RuleAttribute attribute_;
  Test test_;
  bool is_negated_;
  bool matches_missing_;
  bool ignores_trailing_dot_ = false;
  std::vector<double> numbers_;
  TextSet texts_;
  /// Each host name of kIs that starts with "*.", without the asterisk.
  TextSet wildcard_suffixes_;
  AddressSet addresses_;
  std::vector<std::string> set_names_;
  /// The result for each AppProtocol. Most conditions test it, and comparing its name would cost far more.
  std::bitset<UINT8_MAX + 1> matching_app_protocols_;
};

inline bool matches_all(std::span<const RuleCondition> conditions, const RuleInput& input) {
  return std::ranges::all_of(conditions, [&](const RuleCondition& condition) { return condition.matches(input); });
}

}  // namespace eagerpipe
