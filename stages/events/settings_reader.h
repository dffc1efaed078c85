#pragma once

#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

namespace eagerpipe {

/// Reads a stage's settings. Each `read_*` keeps `value` if the setting is absent, and throws std::invalid_argument,
/// naming the setting, if it is wrong.
class SettingsReader {
 public:
  SettingsReader(std::string_view stage_name, std::string_view settings_json)
      : stage_name_(stage_name), unread_(nlohmann::json::parse(settings_json, nullptr, false)) {
    if (!unread_.is_object()) {
      throw std::invalid_argument("the settings of stage " + stage_name_ + " must be a JSON object");
    }
  }

  template <class Integer>
  void read_integer(const std::string& name, uint64_t min, uint64_t max, Integer& value) {
    read(name, "an integer from " + std::to_string(min) + " to " + std::to_string(max), value,
         [&](const nlohmann::json& json) {
           return json.is_number_unsigned() && json.get<uint64_t>() >= min && json.get<uint64_t>() <= max;
         });
  }

  void read_number(const std::string& name, uint64_t max, double& value) {
    read(name, "a number from 0 to " + std::to_string(max), value,
         [&](const nlohmann::json& json) { return json.is_number() && json >= 0 && json <= max; });
  }

  void read_boolean(const std::string& name, bool& value) {
    read(name, "true or false", value, [](const nlohmann::json& json) { return json.is_boolean(); });
  }

  std::optional<std::string> read_text(const std::string& name) {
    const bool is_present = contains(name);
    std::string value;
    read(name, "a string", value, is_text);
    return is_present ? std::optional(std::move(value)) : std::nullopt;
  }

  void read_texts(const std::string& name, std::vector<std::string>& value) {
    read(name, "an array of strings", value,
         [](const nlohmann::json& json) { return json.is_array() && std::all_of(json.begin(), json.end(), is_text); });
  }

  bool contains(const std::string& name) const { return unread_.contains(name); }

  /// Throws if a setting was not read.
  void reject_unknown() const {
    if (!unread_.empty()) {
      throw std::invalid_argument("stage " + stage_name_ + " has no setting " +
                                  nlohmann::json(unread_.begin().key()).dump());
    }
  }

 private:
  static bool is_text(const nlohmann::json& json) { return json.is_string(); }

  template <class Value, class Predicate>
  void read(const std::string& name, const std::string& expectation, Value& value, Predicate&& is_valid) {
    if (const auto setting = unread_.find(name); setting != unread_.end()) {
      if (!is_valid(*setting)) {
        throw std::invalid_argument("setting " + name + " of stage " + stage_name_ + " must be " + expectation);
      }
      value = setting->get<Value>();
      unread_.erase(setting);
    }
  }

  std::string stage_name_;
  nlohmann::json unread_;
};

}  // namespace eagerpipe
