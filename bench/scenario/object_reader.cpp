#include "bench/scenario/object_reader.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "base/error.h"

namespace eagerpipe::bench {
namespace {

using nlohmann::json;

bool is_non_negative(const json& value) {
  return value.is_number() && value >= 0;
}

template <class T>
std::optional<T> convert(const json* value) {
  return value == nullptr ? std::nullopt : std::optional(value->get<T>());
}

}  // namespace

ObjectReader::ObjectReader(const json& object, std::string path) : object_(&object), prefix_(std::move(path)) {
  if (!object.is_object()) {
    throw Error(ExitCode::kUsage, fmt::format("{} is not a JSON object", prefix_.empty() ? "the file" : prefix_));
  }
  prefix_ += prefix_.empty() ? "" : ".";
}

const json* ObjectReader::find_value(const std::string& key) {
  known_keys_.insert(key);
  const auto member = object_->find(key);
  return member == object_->end() || member->is_null() ? nullptr : &*member;
}

const json* ObjectReader::find_checked(const std::string& key, const std::string& expected,
                                       const std::function<bool(const json&)>& is_valid) {
  const json* value = find_value(key);
  if (value != nullptr && !is_valid(*value)) {
    fail(key, fmt::format("is {}; expected {}", value->dump(), expected));
  }
  return value;
}

std::optional<double> ObjectReader::find_number(const std::string& key, double min, double max) {
  return convert<double>(find_checked(key, fmt::format("a number from {} to {:g}", min, max), [&](const json& value) {
    return value.is_number() && value >= min && value <= max;
  }));
}

std::optional<uint64_t> ObjectReader::find_integer(const std::string& key, uint64_t min, uint64_t max) {
  return convert<uint64_t>(find_checked(key, fmt::format("an integer from {} to {}", min, max), [&](const json& value) {
    return value.is_number() && value.get<double>() >= min && value.get<double>() <= max &&
           std::fmod(value.get<double>(), 1) == 0;
  }));
}

std::optional<bool> ObjectReader::find_boolean(const std::string& key) {
  return convert<bool>(find_checked(key, "true or false", &json::is_boolean));
}

std::optional<std::string> ObjectReader::find_string(const std::string& key) {
  return convert<std::string>(find_checked(key, "a string", &json::is_string));
}

std::optional<Range> ObjectReader::find_range(const std::string& key) {
  const json* range = find_checked(key, "[low, high] with 0 <= low <= high", [](const json& value) {
    return is_non_negative(value) || (value.is_array() && value.size() == 2 && is_non_negative(value[0]) &&
                                      is_non_negative(value[1]) && value[0] <= value[1]);
  });
  // front() and back() of a number are that number.
  return range == nullptr ? std::nullopt : std::optional(Range{range->front(), range->back()});
}

std::vector<double> ObjectReader::find_numbers(const std::string& key) {
  const json* list = find_checked(key, "a list of non-negative numbers", [](const json& value) {
    return !value.is_object() && std::all_of(value.begin(), value.end(),
                                             [](const json& item) { return item.is_null() || is_non_negative(item); });
  });
  std::vector<double> numbers;
  for (const json& item : list == nullptr ? json() : *list) {
    numbers.push_back(item.is_null() ? 0 : item.get<double>());
  }
  return numbers;
}

std::vector<std::string> ObjectReader::find_strings(const std::string& key) {
  const json* list = find_checked(key, "a list of strings", [](const json& value) {
    return value.is_array() && std::all_of(value.begin(), value.end(), std::mem_fn(&json::is_string));
  });
  return convert<std::vector<std::string>>(list).value_or(std::vector<std::string>());
}

std::optional<size_t> ObjectReader::find_choice(const std::string& key, const std::vector<std::string_view>& names) {
  const auto name = find_string(key);
  if (!name) {
    return std::nullopt;
  }
  const auto position = std::ranges::find(names, *name);
  if (position == names.end()) {
    fail(key, fmt::format("is {}; expected one of: {}", json(*name).dump(), fmt::join(names, ", ")));
  }
  return position - names.begin();
}

std::optional<ObjectReader> ObjectReader::find_object(const std::string& key) {
  const json* value = find_value(key);
  return value == nullptr ? std::nullopt : std::optional(ObjectReader(*value, prefix_ + key));
}

std::vector<ObjectReader> ObjectReader::find_objects(const std::string& key) {
  std::vector<ObjectReader> readers;
  if (const json* list = find_checked(key, "a list", &json::is_array)) {
    for (const json& item : *list) {
      readers.emplace_back(item, fmt::format("{}{}[{}]", prefix_, key, readers.size()));
    }
  }
  return readers;
}

void ObjectReader::finish() const {
  for (const auto& member : object_->items()) {
    if (!known_keys_.contains(member.key())) {
      fail(member.key(), fmt::format("is an unknown key; expected one of: {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void ObjectReader::fail(const std::string& key, const std::string& problem) const {
  throw Error(ExitCode::kUsage, fmt::format("{}{} {}", prefix_, key, problem));
}

}  // namespace eagerpipe::bench
