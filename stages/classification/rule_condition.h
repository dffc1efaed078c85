#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "stages/classification/rule_attribute.h"
#include "stages/classification/settings_revision.h"

namespace eagerpipe {

struct AddressRange {
  /// 4 or 16 bytes.
  Bytes prefix;
  size_t prefix_bits = 0;

  /// Parses an address or a CIDR range.
  static std::optional<AddressRange> parse(const std::string& text);

  bool contains(ByteView address) const;
};

/// One test of one attribute against a list of operands, of which any may match. Text is compared ignoring ASCII case.
/// A negated test is the exact opposite of the test, so a missing value passes it.
class RuleCondition {
 public:
  enum class Test : uint8_t { kIs, kMin, kMax, kPrefix, kSuffix, kContains };

  /// The list of the attribute's type has the operands.
  struct Operands {
    std::vector<double> numbers;
    std::vector<std::string> texts;
    std::vector<AddressRange> ranges;
    /// The constructor moves here each host name of kIs that starts with "*.", without the asterisk.
    std::vector<std::string> wildcard_suffixes;
  };

  RuleCondition(RuleAttribute attribute, Test test, bool is_negated, Operands operands, SettingsRevision revision);

  const RuleAttribute& get_attribute() const { return attribute_; }
  Test get_test() const { return test_; }
  bool is_negated() const { return is_negated_; }
  const Operands& get_operands() const { return operands_; }

  bool matches(const RuleInput& input) const {
    return attribute_.get_format() == RuleAttribute::Format::kAppProtocol
               ? matching_app_protocols_[static_cast<uint8_t>(input.app_protocol)]
               : matches_value(attribute_.get_value(input));
  }
  bool matches_value(const RuleValue& value) const;

 private:
  void normalize_host_names();
  bool matches_number(double number) const;
  bool matches_wildcard(std::string_view name) const;
  bool matches_text(std::string_view text) const;

  RuleAttribute attribute_;
  Test test_;
  bool is_negated_;
  bool matches_missing_;
  bool ignores_trailing_dot_ = false;
  /// Sorted, so that kIs stays fast with long lists of indicators.
  Operands operands_;
  /// The result for each AppProtocol. Most conditions test it, and comparing its name would cost far more.
  std::bitset<UINT8_MAX + 1> matching_app_protocols_;
};

inline bool matches_all(std::span<const RuleCondition> conditions, const RuleInput& input) {
  return std::ranges::all_of(conditions, [&](const RuleCondition& condition) { return condition.matches(input); });
}

}  // namespace eagerpipe
