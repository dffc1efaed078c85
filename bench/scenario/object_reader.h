#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "bench/scenario/scenario.h"

namespace eagerpipe::bench {

/// Reads the members of a JSON object. A null member counts as absent. Methods throw Error (kUsage) with the member's
/// path. The object outlives the reader.
class ObjectReader {
 public:
  static constexpr double kMaxNumber = 1e15;

  ObjectReader(const nlohmann::json& object, std::string path);

  /// Null if the member is absent.
  const nlohmann::json* find_value(const std::string& key);
  std::optional<double> find_number(const std::string& key, double min = 0, double max = kMaxNumber);
  std::optional<uint64_t> find_integer(const std::string& key, uint64_t min = 0, uint64_t max = 1ULL << 50);
  std::optional<bool> find_boolean(const std::string& key);
  std::optional<std::string> find_string(const std::string& key);
  /// `[low, high]`, or one number for both.
  std::optional<Range> find_range(const std::string& key);
  /// A null element is 0.
  std::vector<double> find_numbers(const std::string& key);
  std::vector<std::string> find_strings(const std::string& key);
  std::optional<size_t> find_choice(const std::string& key, const std::vector<std::string_view>& names);
  std::optional<ObjectReader> find_object(const std::string& key);
  std::vector<ObjectReader> find_objects(const std::string& key);

  double get_number(const std::string& key, double min = 0, double max = kMaxNumber) {
    return require(key, find_number(key, min, max));
  }
  uint64_t get_integer(const std::string& key, uint64_t min, uint64_t max) {
    return require(key, find_integer(key, min, max));
  }
  std::string get_string(const std::string& key) { return require(key, find_string(key)); }
  size_t get_choice(const std::string& key, const std::vector<std::string_view>& names) {
    return require(key, find_choice(key, names));
  }
  ObjectReader get_object(const std::string& key) { return require(key, find_object(key)); }

  template <class T>
  T require(const std::string& key, std::optional<T> value) const {
    if (!value) {
      fail(key, "is missing");
    }
    return *std::move(value);
  }

  bool contains(const std::string& key) const { return object_->contains(key); }
  /// Refuses any member that was not looked up.
  void finish() const;
  [[noreturn]] void fail(const std::string& key, const std::string& problem) const;

 private:
  const nlohmann::json* find_checked(const std::string& key, const std::string& expected,
                                     const std::function<bool(const nlohmann::json&)>& is_valid);

  const nlohmann::json* object_;
  /// Empty, or ends with a dot.
  std::string prefix_;
  std::set<std::string> known_keys_;
};

}  // namespace eagerpipe::bench
