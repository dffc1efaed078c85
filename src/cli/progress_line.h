#pragma once

#include <chrono>

#include <unistd.h>

#include "base/diagnostics.h"
#include "base/time.h"

namespace eagerpipe {

/// A line on stderr that is overwritten a few times per second, and erased at the end. It needs a terminal.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { clear(); }

  /// `format_text` gets the seconds since the start.
  template <class Function>
  void update(Function format_text) {
    if (const TimePoint now = std::chrono::steady_clock::now(); is_terminal_ && now >= next_time_) {
      print_diagnostic("\r\033[K{}", format_text(to_seconds(now - start_time_)));
      next_time_ = now + kInterval;
      is_shown_ = true;
    }
  }

  void clear() {
    if (std::exchange(is_shown_, false)) {
      print_diagnostic("\r\033[K");
    }
  }

 private:
  static constexpr Duration kInterval = 200ms;

  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  const TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint next_time_ = start_time_;
  bool is_shown_ = false;
};

}  // namespace eagerpipe
