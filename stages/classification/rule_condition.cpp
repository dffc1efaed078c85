#include "stages/classification/rule_condition.h"

#include <cmath>
#include <utility>

#include <arpa/inet.h>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// Sizes first: most comparisons then read no text.
bool is_text_less(std::string_view left, std::string_view right) {
  return left.size() != right.size()
             ? left.size() < right.size()
             : std::ranges::lexicographical_compare(left, right, {}, to_lowercase, to_lowercase);
}

}  // namespace

std::optional<AddressRange> AddressRange::parse(const std::string& text) {
  const size_t slash = text.find('/');
  const bool is_ipv6 = text.find(':') != std::string::npos;
  Bytes prefix(is_ipv6 ? 16 : 4);
  const std::optional<size_t> bit_count =
      slash == std::string::npos ? 8 * prefix.size() : parse_integer<size_t>(std::string_view(text).substr(slash + 1));
  if (!bit_count || *bit_count > 8 * prefix.size() ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.substr(0, slash).c_str(), prefix.data()) != 1) {
    return std::nullopt;
  }
  return AddressRange{std::move(prefix), *bit_count};
}

bool AddressRange::contains(ByteView address) const {
  const size_t byte_count = prefix_bits / 8;
  const size_t bit_count = prefix_bits % 8;
  return address.size() == prefix.size() && std::memcmp(address.data(), prefix.data(), byte_count) == 0 &&
         (bit_count == 0 || (address[byte_count] ^ prefix[byte_count]) >> (8 - bit_count) == 0);
}

RuleCondition::RuleCondition(RuleAttribute attribute, Test test, bool is_negated, Operands operands,
                             SettingsRevision revision)
    : attribute_(attribute),
      test_(test),
      is_negated_(is_negated),
      matches_missing_(is_negated && revision != SettingsRevision::kOriginal),
      operands_(std::move(operands)) {
  const auto format = revision == SettingsRevision::kOriginal ? RuleAttribute::Format::kPlain : attribute.get_format();
  if (format == RuleAttribute::Format::kHostName && (test == Test::kIs || test == Test::kSuffix)) {
    normalize_host_names();
  } else if (format == RuleAttribute::Format::kSinglePrecision) {
    // An operand is rounded like the values, or none would equal 100000001.
    for (double& number : operands_.numbers) {
      number = std::abs(number) < 0x1p64 ? static_cast<float>(number) : number;
    }
  }
  std::ranges::sort(operands_.numbers);
  std::ranges::sort(operands_.texts, is_text_less);
  std::ranges::sort(operands_.wildcard_suffixes, is_text_less);
  if (attribute.get_format() == RuleAttribute::Format::kAppProtocol) {
    for (size_t protocol = 0; protocol < matching_app_protocols_.size(); ++protocol) {
      matching_app_protocols_[protocol] = matches_value(get_enumerator_name(kAppProtocolNames, protocol));
    }
  }
}

void RuleCondition::normalize_host_names() {
  ignores_trailing_dot_ = true;
  for (const std::string& operand : std::exchange(operands_.texts, {})) {
    const bool has_wildcard = operand.starts_with("*.");
    auto& list = has_wildcard && test_ == Test::kIs ? operands_.wildcard_suffixes : operands_.texts;
    list.emplace_back(remove_trailing_dot(operand).substr(has_wildcard ? 1 : 0));
  }
}

bool RuleCondition::matches_value(const RuleValue& value) const {
  if (const auto* const number = std::get_if<double>(&value)) {
    return matches_number(*number) != is_negated_;
  }
  if (const auto* const text = std::get_if<std::string_view>(&value)) {
    return matches_text(*text) != is_negated_;
  }
  if (const auto* const address = std::get_if<ByteView>(&value)) {
    return std::ranges::any_of(operands_.ranges, [&](const AddressRange& range) { return range.contains(*address); }) !=
           is_negated_;
  }
  return matches_missing_;
}

bool RuleCondition::matches_number(double number) const {
  switch (test_) {
    case Test::kMin:
      return number >= operands_.numbers.front();
    case Test::kMax:
      return number <= operands_.numbers.back();
    default:
      return std::ranges::binary_search(operands_.numbers, number);
  }
}

bool RuleCondition::matches_wildcard(std::string_view name) const {
  const std::vector<std::string>& suffixes = operands_.wildcard_suffixes;
  for (size_t dot = name.find('.'); dot != std::string_view::npos; dot = name.find('.', dot + 1)) {
    if (std::binary_search(suffixes.begin(), suffixes.end(), name.substr(dot), is_text_less)) {
      return true;
    }
  }
  return false;
}

bool RuleCondition::matches_text(std::string_view text) const {
  text = ignores_trailing_dot_ ? remove_trailing_dot(text) : text;
  if (test_ == Test::kIs) {
    return std::binary_search(operands_.texts.begin(), operands_.texts.end(), text, is_text_less) ||
           (!operands_.wildcard_suffixes.empty() && matches_wildcard(text));
  }
  const auto has_part = test_ == Test::kPrefix   ? starts_with_ignoring_case
                        : test_ == Test::kSuffix ? ends_with_ignoring_case
                                                 : contains_ignoring_case;
  return std::ranges::any_of(operands_.texts, [&](const std::string& part) { return has_part(text, part); });
}

}  // namespace eagerpipe
