#pragma once

#include <string>
#include <string_view>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace eagerpipe::sim {

/// Keeps the first violation of a run.
class ViolationLog {
 public:
  /// `property` is a promise or an invariant, such as "P1".
  void report_violation(std::string_view property, std::string_view message) {
    if (violation_.empty()) {
      violation_ = fmt::format("{}: {}", property, message);
      spdlog::error("{}", violation_);
    }
  }

  /// Empty if there is none.
  const std::string& get_violation() const { return violation_; }

 private:
  std::string violation_;
};

}  // namespace eagerpipe::sim
