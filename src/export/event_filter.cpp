#include "export/event_filter.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/error.h"
#include "eagerpipe/event_fields.h"
#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

std::vector<std::string_view> list_built_in_event_types() {
  std::vector<std::string_view> event_types(kEventTypeNames.begin(), kEventTypeNames.end());
  event_types.insert(event_types.end(), {"alert", "chunk", "error"});
  return event_types;
}

}  // namespace

bool is_built_in_event_type(std::string_view event_type) {
  static const std::vector<std::string_view> event_types = list_built_in_event_types();
  return std::ranges::find(event_types, event_type) != event_types.end();
}

EventFilter::EventFilter(const EventFilterOptions& options)
    : event_types_(options.event_types), window_(TimeWindow::parse_options(options.since, options.until)) {
  std::ranges::copy_if(event_types_, std::back_inserter(unknown_event_types_),
                       [](std::string_view event_type) { return !is_built_in_event_type(event_type); });
  for (const std::string& host : options.hosts) {
    const std::optional<AddressRange> range = AddressRange::parse(host);
    if (!range) {
      throw Error(ExitCode::kUsage, fmt::format("{:?} is not an IPv4 or IPv6 address or a CIDR range", host));
    }
    hosts_.insert(*range);
  }
}

bool EventFilter::matches(std::string_view line) {
  std::string buffer;
  line = normalize_line(line, buffer);
  const std::string_view event_type = find_event_type(line);
  if (!event_types_.empty() && std::ranges::find(event_types_, event_type) == event_types_.end()) {
    return false;
  }
  std::erase(unknown_event_types_, event_type);
  if (!hosts_.get_ranges().empty() && !has_host(line, R"("src_ip":")") && !has_host(line, R"("dest_ip":")")) {
    return false;
  }
  if (!has_time_range()) {
    return true;
  }
  const EventInterval interval = find_event_interval(line, event_type);
  const std::optional<absl::Time> start = parse_time(std::string(interval.start));
  const std::optional<absl::Time> end = interval.end == interval.start ? start : parse_time(std::string(interval.end));
  return start && end && window_.since <= *end && *start < window_.until;
}

std::string EventFilter::describe_unknown_event_types() const {
  return unknown_event_types_.empty()
             ? ""
             : fmt::format(
                   "--event-type {:?} is unknown: no plugin's event in the results has it, and the built-in types "
                   "are {}",
                   unknown_event_types_.front(), fmt::join(list_built_in_event_types(), ", "));
}

bool EventFilter::has_host(std::string_view line, std::string_view field_prefix) const {
  const std::optional<AddressRange> address = AddressRange::parse(std::string(find_string_field(line, field_prefix)));
  return address && hosts_.includes(*address);
}

}  // namespace eagerpipe
