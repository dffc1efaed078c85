#include "stages/classification/rule_condition.h"

#include <cmath>
#include <utility>

#include "stages/events/text.h"

namespace eagerpipe {

RuleCondition::RuleCondition(RuleAttribute attribute, Test test, bool is_negated, Operands operands,
                             SettingsRevision revision)
    : attribute_(attribute),
      test_(test),
      is_negated_(is_negated),
      matches_missing_(is_negated && revision != SettingsRevision::kOriginal),
      numbers_(std::move(operands.numbers)),
      addresses_(std::move(operands.addresses)),
      set_names_(std::move(operands.set_names)) {
  const auto format = revision == SettingsRevision::kOriginal ? RuleAttribute::Format::kPlain : attribute.get_format();
  if (format == RuleAttribute::Format::kHostName && (test == Test::kIs || test == Test::kSuffix)) {
    normalize_host_names(operands.texts);
  } else if (format == RuleAttribute::Format::kSinglePrecision) {
    // An operand is rounded like the values, or none would equal 100000001.
    for (double& number : numbers_) {
      number = std::abs(number) < 0x1p64 ? static_cast<float>(number) : number;
    }
  }
  std::ranges::sort(numbers_);
  texts_ = TextSet(std::move(operands.texts));
  if (attribute.get_format() == RuleAttribute::Format::kAppProtocol) {
    for (size_t protocol = 0; protocol < matching_app_protocols_.size(); ++protocol) {
      matching_app_protocols_[protocol] = matches_value(get_enumerator_name(kAppProtocolNames, protocol));
    }
  }
}

void RuleCondition::normalize_host_names(std::vector<std::string>& names) {
  ignores_trailing_dot_ = true;
  std::vector<std::string> suffixes;
  for (const std::string& operand : std::exchange(names, {})) {
    const bool has_wildcard = operand.starts_with("*.");
    auto& list = has_wildcard && test_ == Test::kIs ? suffixes : names;
    list.emplace_back(remove_trailing_dot(operand).substr(has_wildcard ? 1 : 0));
  }
  wildcard_suffixes_ = TextSet(std::move(suffixes));
}

bool RuleCondition::matches_value(const RuleValue& value) const {
  if (const auto* const number = std::get_if<double>(&value)) {
    return matches_number(*number) != is_negated_;
  }
  if (const auto* const text = std::get_if<std::string_view>(&value)) {
    return find_match(*text).has_value() != is_negated_;
  }
  if (const auto* const address = std::get_if<ByteView>(&value)) {
    return addresses_.includes(AddressRange::from_address(*address)) != is_negated_;
  }
  return matches_missing_;
}

bool RuleCondition::matches_number(double number) const {
  switch (test_) {
    case Test::kMin:
      return number >= numbers_.front();
    case Test::kMax:
      return number <= numbers_.back();
    default:
      return std::ranges::binary_search(numbers_, number);
  }
}

bool RuleCondition::is_in_any_set(const RuleInput& input) const {
  return std::ranges::any_of(set_names_, [&](const std::string& name) {
    const auto sets = input.indicators->find(name);
    return sets != input.indicators->end() && std::ranges::any_of(sets->second, [&](const auto& set) {
             return is_in_set(attribute_.get_value(input), *set);
           });
  });
}

bool RuleCondition::is_in_set(const RuleValue& value, const IndicatorSet& set) const {
  if (const auto* const address = std::get_if<ByteView>(&value)) {
    return set.contains_address(AddressRange::from_address(*address));
  }
  const auto* const text = std::get_if<std::string_view>(&value);
  if (text == nullptr) {
    return false;
  }
  // A client may name a host by its address, an IPv6 one in brackets.
  if (attribute_.get_format() == RuleAttribute::Format::kHostName) {
    const bool has_brackets = text->starts_with('[') && text->ends_with(']');
    const std::string_view host = has_brackets ? text->substr(1, text->size() - 2) : *text;
    if (const auto address = AddressRange::parse(host); address && host.find('/') == std::string_view::npos) {
      return set.contains_address(*address);
    }
  }
  return set.contains_text(*text, test_ == Test::kDomainInSet);
}

TextSet::Match RuleCondition::find_match(std::string_view text) const {
  text = ignores_trailing_dot_ ? remove_trailing_dot(text) : text;
  switch (test_) {
    case Test::kPrefix:
      return texts_.find_prefix(text);
    case Test::kSuffix:
      return texts_.find_suffix(text);
    case Test::kContains:
      return texts_.find_substring(text);
    default:
      return has_wildcards() && wildcard_suffixes_.find_suffix(text) ? text : texts_.find_whole(text);
  }
}

}  // namespace eagerpipe
