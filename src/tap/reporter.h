#pragma once

#include <mutex>
#include <optional>
#include <string_view>

#include "base/error.h"

namespace eagerpipe {

/// Writes the tap's messages to stderr, and keeps its first failure. Thread-safe.
class Reporter {
 public:
  static void clear_progress_line();
  static void print_notice(std::string_view message);

  void report_failure(const Error& failure);
  std::optional<Error> get_first_failure() const;

 private:
  mutable std::mutex mutex_;
  std::optional<Error> first_failure_;
};

}  // namespace eagerpipe
