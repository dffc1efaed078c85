#include "config/config_reader.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/files.h"

namespace eagerpipe {
namespace {

/// About 30 years in seconds, so that no sum of durations overflows.
constexpr double kMaxNumber = 1e9;

bool is_valid_number(double value) {
  return value >= 0 && value <= kMaxNumber;
}

/// toml++ would convert an integer to a boolean.
template <class T>
std::optional<T> get_value(const toml::node& node) {
  return node.is_boolean() == std::is_same_v<T, bool> ? node.value<T>() : std::nullopt;
}

}  // namespace

ConfigReader::ConfigReader(const std::filesystem::path& path) : ConfigReader(parse_toml_file(path), path) {}

ConfigReader::ConfigReader(toml::table document, std::filesystem::path path)
    : document_(std::move(document)), path_(std::move(path)) {}

template <class T>
void ConfigReader::visit_scalar(std::string_view key, T& value, std::string_view expectation) {
  if (const toml::node* node = take(key)) {
    std::optional<T> parsed = get_value<T>(*node);
    if (!parsed) {
      reject(key, expectation);
    }
    value = std::move(*parsed);
  }
}

template <class T>
void ConfigReader::visit_list(std::string_view key, std::vector<T>& values, std::string_view expectation) {
  const toml::node* node = take(key);
  if (node == nullptr) {
    return;
  }
  if (!node->is_array()) {
    reject(key, expectation);
  }
  values.clear();
  for (const toml::node& element : *node->as_array()) {
    std::optional<T> parsed = get_value<T>(element);
    if (!parsed) {
      reject(key, expectation);
    }
    values.push_back(std::move(*parsed));
  }
}

void ConfigReader::visit(std::string_view key, bool& value) {
  visit_scalar(key, value, "true or false");
}

void ConfigReader::visit(std::string_view key, std::string& value) {
  visit_scalar(key, value, "a string");
}

void ConfigReader::visit(std::string_view key, uint64_t& value, uint64_t min, uint64_t max) {
  const std::string expectation = max >= INT64_MAX ? fmt::format("an integer of at least {}", min)
                                                   : fmt::format("an integer from {} to {}", min, max);
  visit_scalar(key, value, expectation);
  if (document_.at_path(key) && (value < min || value > max)) {
    reject(key, expectation);
  }
}

void ConfigReader::visit(std::string_view key, double& value) {
  const std::string expectation = fmt::format("a number from 0 to {}", kMaxNumber);
  visit_scalar(key, value, expectation);
  if (!is_valid_number(value)) {
    reject(key, expectation);
  }
}

void ConfigReader::visit(std::string_view key, Duration& value) {
  if (document_.at_path(key)) {
    double count = 0;
    visit(key, count);
    value = Duration(std::llround(count * (key.ends_with("_ms") ? 1e6 : 1e9)));
  }
}

void ConfigReader::visit_choice(std::string_view key, size_t& index, std::initializer_list<std::string_view> names) {
  if (const toml::node* node = take(key)) {
    index = std::ranges::find(names, node->value_or(std::string_view{})) - names.begin();
    if (index == names.size()) {
      reject(key, fmt::format("one of {}", fmt::join(names, ", ")));
    }
  }
}

void ConfigReader::visit(std::string_view key, std::vector<double>& values) {
  const std::string expectation = fmt::format("a list of numbers from 0 to {}", kMaxNumber);
  visit_list(key, values, expectation);
  if (!std::ranges::all_of(values, is_valid_number)) {
    reject(key, expectation);
  }
}

void ConfigReader::visit(std::string_view key, std::vector<std::string>& values) {
  visit_list(key, values, "a list of strings");
}

void ConfigReader::visit(std::string_view key, std::filesystem::path& value) {
  std::string text;
  visit(key, text);
  if (!text.empty()) {
    value = std::filesystem::absolute(path_.parent_path() / text).lexically_normal();
  }
}

void ConfigReader::visit(std::string_view key, std::vector<Address>& addresses) {
  std::vector<std::string> texts;
  visit(key, texts);
  if (!texts.empty()) {
    addresses.clear();
  }
  for (const std::string& text : texts) {
    addresses.push_back(parse_address(key, text));
  }
}

void ConfigReader::visit(std::string_view key, Address& address) {
  std::string text;
  visit(key, text);
  if (document_.at_path(key)) {
    address = parse_address(key, text);
  }
}

std::optional<Address> parse_host_and_port(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t tcp_port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &tcp_port) || tcp_port == 0 || tcp_port > UINT16_MAX) {
    return std::nullopt;
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return Address{std::string(host), static_cast<uint16_t>(tcp_port)};
}

Address ConfigReader::parse_address(std::string_view key, std::string_view text) const {
  const std::optional<Address> address = parse_host_and_port(text);
  if (!address) {
    reject(key, "HOST:PORT, with a port from 1 to 65535");
  }
  return *address;
}

const toml::node* ConfigReader::take(std::string_view key) {
  read_keys_.emplace(key);
  return document_.at_path(key).node();
}

void ConfigReader::require(std::string_view key) const {
  if (!document_.at_path(key)) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("{}: the key {} is missing", path_.string(), key));
  }
}

void ConfigReader::reject(std::string_view key, std::string_view expectation) const {
  require(key);
  throw Error(ExitCode::kBadConfiguration, fmt::format("{}: {} = {} is invalid; expected {}", path_.string(), key,
                                                       format_toml(*document_.at_path(key).node()), expectation));
}

void ConfigReader::collect_unread_values(const toml::table& table, const std::string& prefix,
                                         std::vector<std::string>& assignments) const {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    if (read_keys_.contains(key) && name.str().find('.') == std::string_view::npos) {
      continue;
    }
    if (node.is_table()) {
      collect_unread_values(*node.as_table(), key + ".", assignments);
    } else {
      assignments.push_back(key + "=" + format_toml(node));
    }
  }
}

std::vector<std::string> ConfigReader::list_unread_values() const {
  std::vector<std::string> assignments;
  collect_unread_values(document_, "", assignments);
  return assignments;
}

void ConfigReader::reject_unread_keys() const {
  if (const auto assignments = list_unread_values(); !assignments.empty()) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("{}: unknown key in {}", path_.string(), fmt::join(assignments, ", ")));
  }
}

toml::table parse_toml_file(const std::filesystem::path& path) {
  return parse_toml_text(read_file(path), path);
}

toml::table parse_toml_text(std::string_view text, const std::filesystem::path& path) {
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

void apply_assignment(toml::table& document, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos || separator == 0) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("the setting \"{}\" is not KEY=VALUE", assignment));
  }
  const std::vector<std::string> names = absl::StrSplit(std::string(assignment.substr(0, separator)), '.');
  const std::string value(assignment.substr(separator + 1));
  toml::table* table = &document;
  for (size_t index = 0; index + 1 < names.size(); ++index) {
    table = table->emplace<toml::table>(names[index]).first->second.as_table();
    if (table == nullptr) {
      throw Error(ExitCode::kBadConfiguration,
                  fmt::format("in the setting \"{}\", {} is not a table", assignment, names[index]));
    }
  }
  try {
    table->insert_or_assign(names.back(), *toml::parse("value = " + value).get("value"));
  } catch (const toml::parse_error&) {
    table->insert_or_assign(names.back(), value);
  }
}

std::string format_toml(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return std::move(text).str();
}

toml::array to_toml_array(const std::vector<Address>& addresses) {
  toml::array array;
  for (const Address& address : addresses) {
    array.push_back(format_address(address));
  }
  return array;
}

}  // namespace eagerpipe
