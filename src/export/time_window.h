#pragma once

#include <optional>
#include <string>

#include <absl/time/time.h>

namespace eagerpipe {

/// `text` is a date or time in ISO 8601, in UTC unless it has an offset.
std::optional<absl::Time> parse_time(const std::string& text);

/// From `since` and before `until`.
struct TimeWindow {
  absl::Time since = absl::InfinitePast();
  absl::Time until = absl::InfiniteFuture();

  /// Parses the options --since and --until. Each is empty, a time for parse_time, or a time ago such as 90s, 1h30m or
  /// 7d. Throws Error (kUsage) if one is malformed or the window is empty.
  static TimeWindow parse_options(const std::string& since, const std::string& until);
};

}  // namespace eagerpipe
