#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace eagerpipe {

/// Documented in docs/commands.md.
enum class ExitCode : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kUsage = 2,
  kDegraded = 10,
  kUnavailable = 11,
  kUnreachable = 12,
  kBadInput = 65,
  kAccessDenied = 77,
  kBadConfiguration = 78,
};

/// A failure that ends a command. The message names the cause for the user.
class Error : public std::runtime_error {
 public:
  Error(ExitCode exit_code, const std::string& message) : std::runtime_error(message), exit_code_(exit_code) {}

  ExitCode get_exit_code() const { return exit_code_; }

 private:
  ExitCode exit_code_;
};

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace eagerpipe

/// Aborts, in every build, if an invariant of our own code is broken. Never use it on input.
#define EAGERPIPE_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::eagerpipe::abort_on_failed_check(#condition, __FILE__, __LINE__))
