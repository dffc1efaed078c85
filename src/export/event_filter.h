#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "export/time_window.h"
#include "stages/classification/address_set.h"

namespace eagerpipe {

bool is_built_in_event_type(std::string_view event_type);

/// Selects result lines. An empty value selects all.
struct EventFilterOptions {
  std::vector<std::string> event_types;
  /// IP addresses, of which one must be `src_ip` or `dest_ip`.
  std::vector<std::string> hosts;
  /// Packet time from `since` and before `until`, for TimeWindow::parse_options. A flow matches if the time from its
  /// first to its last packet overlaps this window.
  std::string since;
  std::string until;
};

class EventFilter {
 public:
  /// Throws Error (kUsage) if an address or a time is malformed, or the window is empty.
  explicit EventFilter(const EventFilterOptions& options);

  bool matches_all() const { return event_types_.empty() && hosts_.get_ranges().empty() && !has_time_range(); }
  bool matches(std::string_view line);
  /// Names a selected type that is not built in and that no line so far has had, or is empty. A plugin can define any
  /// type, so only the results show whether one exists.
  std::string describe_unknown_event_types() const;

 private:
  bool has_time_range() const {
    return window_.since != absl::InfinitePast() || window_.until != absl::InfiniteFuture();
  }
  bool has_host(std::string_view line, std::string_view field_prefix) const;

  std::vector<std::string> event_types_;
  std::vector<std::string> unknown_event_types_;
  AddressSet hosts_;
  TimeWindow window_;
};

}  // namespace eagerpipe
