// The text format of PostgreSQL's COPY.
#pragma once

#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "export/event_filter.h"
#include "stages/events/json_limits.h"

namespace eagerpipe {

/// Appends `text` as a column; an empty one is NULL.
inline void append_column(std::string& row, std::string_view text) {
  row += text.empty() ? "\\N" : "";
  for (const char character : text) {
    if (character == '\\' || character == '\t' || character == '\n' || character == '\r') {
      row += '\\';
    }
    row += character;
  }
  row += '\t';
}

/// Appends a `timestamptz`. It is NULL unless `text` is a time, because a last stage can write any text, and the server
/// would refuse the whole batch.
inline void append_time_column(std::string& row, std::string_view text) {
  const std::optional<absl::Time> time = parse_time(std::string(text));
  const absl::civil_year_t year = time ? absl::ToCivilYear(*time, absl::UTCTimeZone()).year() : 0;
  append_column(
      row, year < 1000 || year > 9999 ? "" : absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00", *time, absl::UTCTimeZone()));
}

/// Appends the last column. A tab or CR is whitespace in JSON, and becomes a blank. jsonb cannot hold U+0000, so if a
/// plugin stage writes one, it becomes the four characters \x00, as in the built-in stages. Any other line of a
/// plugin that jsonb would refuse becomes a JSON string.
inline void append_json_column(std::string& row, std::string_view json, std::string_view event_type) {
  std::string quoted_line;
  if ((!is_built_in_event_type(event_type) || may_exceed_json_limits(json)) && !is_storable_json(json)) {
    quoted_line = nlohmann::json(json).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    json = quoted_line;
  }
  const size_t column_offset = row.size();
  for (size_t position = 0; (position = json.find('\\')) != std::string_view::npos;) {
    row += json.substr(0, position);
    json.remove_prefix(position);
    const bool is_nul = json.starts_with("\\u0000");
    const bool is_backslash = json.starts_with("\\\\");
    row += is_nul ? R"(\\\\x00)" : is_backslash ? R"(\\\\)" : R"(\\)";
    json.remove_prefix(is_nul ? 6 : is_backslash ? 2 : 1);
  }
  row += json;
  for (const char delimiter : {'\t', '\r'}) {
    for (size_t position = column_offset; (position = row.find(delimiter, position)) != std::string::npos;) {
      row[position] = ' ';
    }
  }
  row += '\n';
}

}  // namespace eagerpipe
