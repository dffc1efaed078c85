#pragma once

#include <string>
#include <vector>

#include "stages/classification/rule_attribute.h"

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
/// A missing value fails every test, also a negated one.
class RuleCondition {
 public:
  enum class Test : uint8_t { kIs, kMin, kMax, kPrefix, kSuffix, kContains };

  /// The list of the attribute's type has the operands.
  struct Operands {
    std::vector<double> numbers;
    std::vector<std::string> texts;
    std::vector<AddressRange> ranges;
  };

  RuleCondition(RuleAttribute attribute, Test test, bool is_negated, Operands operands);

  const RuleAttribute& get_attribute() const { return attribute_; }
  bool matches(const RuleInput& input) const;

 private:
  bool matches_number(double number) const;
  bool matches_text(std::string_view text) const;

  RuleAttribute attribute_;
  Test test_;
  bool is_negated_;
  /// Sorted, so that kIs stays fast with long lists of indicators.
  Operands operands_;
};

inline bool matches_all(std::span<const RuleCondition> conditions, const RuleInput& input) {
  return std::ranges::all_of(conditions, [&](const RuleCondition& condition) { return condition.matches(input); });
}

}  // namespace eagerpipe
