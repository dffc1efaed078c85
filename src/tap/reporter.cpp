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
  const std::scoped_lock lock(mutex_);
  if (!first_failure_) {
    first_failure_ = failure;
  }
}

std::optional<Error> Reporter::get_first_failure() const {
  const std::scoped_lock lock(mutex_);
  return first_failure_;
}

}  // namespace eagerpipe
