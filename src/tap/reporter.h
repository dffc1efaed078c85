#pragma once

#include <atomic>
#include <string_view>

#include "base/error.h"

namespace eagerpipe {

/// Writes the tap's messages to stderr, and keeps its exit code. Thread-safe.
class Reporter {
 public:
  static void clear_progress_line();
  static void print_notice(std::string_view message);

  void report_failure(const Error& failure);
  /// That of the first failure.
  ExitCode get_exit_code() const { return exit_code_; }

 private:
  std::atomic<ExitCode> exit_code_ = ExitCode::kSuccess;
};

}  // namespace eagerpipe
