#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/time.h"

namespace eagerpipe {

/// Each component's settings struct lists its keys once, in `void visit_settings(SettingVisitor&)`. Visitors parse,
/// validate and print them.
class SettingVisitor {
 public:
  virtual ~SettingVisitor() = default;

  virtual void visit(std::string_view key, bool& value) = 0;
  virtual void visit(std::string_view key, std::string& value) = 0;
  virtual void visit(std::string_view key, uint64_t& value, uint64_t min, uint64_t max) = 0;
  /// The key ends in `_ms` or `_s`, which is the unit. The value is not negative.
  virtual void visit(std::string_view key, Duration& value) = 0;
  virtual void visit_choice(std::string_view key, size_t& index, std::initializer_list<std::string_view> names) = 0;

  /// `names` are in the order of the enumerators.
  template <class Enum>
  void visit_enum(std::string_view key, Enum& value, std::initializer_list<std::string_view> names) {
    auto index = static_cast<size_t>(value);
    visit_choice(key, index, names);
    value = static_cast<Enum>(index);
  }
};

}  // namespace eagerpipe
