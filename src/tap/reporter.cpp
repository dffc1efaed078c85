#include "tap/reporter.h"

#include <unistd.h>

#include "base/diagnostics.h"

namespace eagerpipe {

void Reporter::clear_progress_line() {
  if (::isatty(STDERR_FILENO) != 0) {
    print_diagnostic("\r\033[K");
  }
}

void Reporter::print_notice(std::string_view message) {
  clear_progress_line();
  print_diagnostic("eagerpipe: {}\n", message);
}

void Reporter::report_failure(const Error& failure) {
  print_notice(failure.what());
  ExitCode expected = ExitCode::kSuccess;
  exit_code_.compare_exchange_strong(expected, failure.get_exit_code());
}

}  // namespace eagerpipe
