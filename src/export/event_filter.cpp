#include "export/event_filter.h"

#include <algorithm>
#include <optional>

#include <arpa/inet.h>
#include <fmt/core.h>

#include "base/error.h"
#include "export/event_lines.h"

namespace eagerpipe {
namespace {

std::optional<absl::Time> parse_time(const std::string& text) {
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S%Ez",
                             "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

absl::Time parse_time_option(const std::string& text, absl::Time default_time) {
  const std::optional<absl::Time> time = text.empty() ? default_time : parse_time(text);
  if (!time) {
    throw Error(ExitCode::kUsage, fmt::format("{:?} is not a time such as 2024-05-01 or 2024-05-01T13:30:00Z", text));
  }
  return *time;
}

/// Returns an empty string if `text` is no address.
std::string parse_ip_address(const std::string& text) {
  const bool is_ipv6 = text.find(':') != std::string::npos;
  std::string address(is_ipv6 ? 16 : 4, '\0');
  return ::inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.c_str(), address.data()) == 1 ? address : "";
}

}  // namespace

EventFilter::EventFilter(const EventFilterOptions& options)
    : event_types_(options.event_types),
      since_(parse_time_option(options.since, absl::InfinitePast())),
      until_(parse_time_option(options.until, absl::InfiniteFuture())) {
  for (const std::string& host : options.hosts) {
    if (hosts_.emplace_back(parse_ip_address(host)).empty()) {
      throw Error(ExitCode::kUsage, fmt::format("{:?} is not an IPv4 or IPv6 address", host));
    }
  }
}

bool EventFilter::matches(std::string_view line) const {
  if (!event_types_.empty() && std::ranges::find(event_types_, find_event_type(line)) == event_types_.end()) {
    return false;
  }
  if (!hosts_.empty() && !has_host(line, R"("src_ip":")") && !has_host(line, R"("dest_ip":")")) {
    return false;
  }
  if (!has_time_range()) {
    return true;
  }
  const std::optional<absl::Time> time = parse_time(std::string(find_timestamp(line)));
  return time && since_ <= *time && *time < until_;
}

bool EventFilter::has_host(std::string_view line, std::string_view field_prefix) const {
  const std::string address = parse_ip_address(std::string(find_string_field(line, field_prefix)));
  return std::ranges::find(hosts_, address) != hosts_.end();
}

}  // namespace eagerpipe
