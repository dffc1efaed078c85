// Reads result lines without parsing their JSON, which would be ten times slower than receiving them.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Calls `handle_line` with each line of `lines`, without its newline.
template <class Function>
void for_each_line(ByteView lines, const Function& handle_line) {
  for (std::string_view rest = to_text(lines); !rest.empty();) {
    const size_t size = std::min(rest.find('\n'), rest.size());
    handle_line(rest.substr(0, size));
    rest.remove_prefix(std::min(size + 1, rest.size()));
  }
}

/// Returns `line` if it has the layout of the built-in stages, which the functions below need. A plugin may write any
/// JSON; the fields that they find are then put into `buffer`, in that layout.
std::string_view normalize_line(std::string_view line, std::string& buffer);

/// Finds the lines of a text that arrives in parts.
class LineSplitter {
 public:
  /// Calls `handle_line` with each line that ends in `text`, without its newline.
  template <class Function>
  void split_text(std::string_view text, const Function& handle_line) {
    for (size_t size = 0; (size = text.find('\n')) != std::string_view::npos; text.remove_prefix(size + 1)) {
      unfinished_line_.append(text.substr(0, size));
      handle_line(std::string_view(unfinished_line_));
      unfinished_line_.clear();
    }
    unfinished_line_.append(text);
  }

  std::string take_unfinished_line() { return std::exchange(unfinished_line_, {}); }

 private:
  std::string unfinished_line_;
};

/// Returns the first string value that follows `prefix`, such as `"event_type":"`; empty if there is none. The value
/// has no escapes. Text from the wire cannot match `prefix`, because its quotes are escaped.
inline std::string_view find_string_field(std::string_view line, std::string_view prefix) {
  const void* const match = line.empty() ? nullptr : ::memmem(line.data(), line.size(), prefix.data(), prefix.size());
  if (match == nullptr) {
    return {};
  }
  line.remove_prefix(static_cast<const char*>(match) - line.data() + prefix.size());
  return line.substr(0, line.find('"'));
}

inline std::string_view find_event_type(std::string_view line) {
  return find_string_field(line, R"("event_type":")");
}

inline std::string_view find_timestamp(std::string_view line) {
  return find_string_field(line, R"("timestamp":")");
}

/// Returns the first integer that follows `prefix`, such as `"sequence":`.
inline std::optional<uint64_t> find_integer_field(std::string_view line, std::string_view prefix) {
  const std::string_view text = find_string_field(line, prefix);
  uint64_t value = 0;
  return std::from_chars(text.data(), text.data() + text.size(), value).ec == std::errc() ? std::optional(value)
                                                                                          : std::nullopt;
}

/// Replaces the first integer that follows `prefix` in `text` from `line_offset` on.
inline void replace_integer_field(std::string& text, size_t line_offset, std::string_view prefix, uint64_t value) {
  if (const size_t match = text.find(prefix, line_offset); match != std::string::npos) {
    const size_t start = match + prefix.size();
    text.replace(start, text.find_first_not_of(" 0123456789", start) - start, std::to_string(value));
  }
}

inline std::optional<uint64_t> find_event_index(std::string_view line) {
  return find_integer_field(line, R"("event_index":)");
}

/// The text of the event's own `flow` object up to its first closing brace; empty if it has none. A plugin's members
/// can have the same names at another depth.
inline std::string_view find_flow_object(std::string_view line) {
  int depth = 0;
  bool is_in_string = false;
  for (size_t offset = 0; offset < line.size(); ++offset) {
    const char character = line[offset];
    if (is_in_string) {
      offset += character == '\\' ? 1 : 0;
      is_in_string = character != '"';
    } else if (character != '"') {
      depth += (character == '{' ? 1 : 0) - (character == '}' ? 1 : 0);
    } else if (const std::string_view rest = line.substr(offset); depth == 1 && rest.starts_with(R"("flow":{)")) {
      return rest.substr(0, rest.find('}'));
    } else {
      is_in_string = true;
    }
  }
  return {};
}

/// The times of the first and the last packet that an event describes.
struct EventInterval {
  std::string_view start;
  std::string_view end;
};

/// The `timestamp` of a flow, and of an alert that it raised, can be long after its last packet.
inline EventInterval find_event_interval(std::string_view line, std::string_view event_type) {
  if (event_type == "flow" || event_type == "flow_update" || event_type == "alert") {
    const std::string_view flow = find_flow_object(line);
    const EventInterval interval{find_string_field(flow, R"("start":")"), find_string_field(flow, R"("end":")")};
    if (!interval.start.empty() && !interval.end.empty()) {
      return interval;
    }
  }
  const std::string_view timestamp = find_timestamp(line);
  return {timestamp, timestamp};
}

}  // namespace eagerpipe
