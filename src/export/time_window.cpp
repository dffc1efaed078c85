#include "export/time_window.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

/// Adds days to the units of absl::ParseDuration.
std::optional<absl::Duration> parse_duration(const std::string& text) {
  const size_t day_end = text.find('d');
  const std::string rest = text.substr(day_end == std::string::npos ? 0 : day_end + 1);
  double day_count = 0;
  absl::Duration duration;
  if ((day_end != std::string::npos && !absl::SimpleAtod(text.substr(0, day_end), &day_count)) ||
      (!rest.empty() && !absl::ParseDuration(rest, &duration)) || !(day_count >= 0) ||
      duration < absl::ZeroDuration()) {
    return std::nullopt;
  }
  return absl::Hours(24) * day_count + duration;
}

absl::Time parse_time_option(const std::string& text, absl::Time now, absl::Time default_time) {
  if (const std::optional<absl::Time> time = text.empty() ? default_time : parse_time(text)) {
    return *time;
  }
  if (const std::optional<absl::Duration> duration = parse_duration(text)) {
    return now - *duration;
  }
  throw Error(
      ExitCode::kUsage,
      fmt::format("{:?} is not a time such as 2024-05-01 or 2024-05-01T13:30:00Z, or 90s, 15m, 2h or 1d ago", text));
}

}  // namespace

std::optional<absl::Time> parse_time(const std::string& text) {
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S%Ez",
                             "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

TimeWindow TimeWindow::parse_options(const std::string& since, const std::string& until) {
  const absl::Time now = absl::Now();
  const TimeWindow window{parse_time_option(since, now, absl::InfinitePast()),
                          parse_time_option(until, now, absl::InfiniteFuture())};
  if (window.since >= window.until) {
    throw Error(ExitCode::kUsage, fmt::format("--since {} is not before --until {}", since, until));
  }
  return window;
}

}  // namespace eagerpipe
