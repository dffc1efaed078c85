#include "base/table.h"

#include <array>

#include <fmt/format.h>

namespace eagerpipe {

std::string escape_for_terminal(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  std::string escaped;
  for (size_t index = 1; index + 1 < quoted.size(); ++index) {
    index += quoted[index] == '\\' && (quoted[index + 1] == '"' || quoted[index + 1] == '\\') ? 1 : 0;
    escaped += quoted[index];
  }
  return escaped;
}

std::string format_table(std::vector<TableRow> rows) {
  std::vector<size_t> widths;
  for (TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_for_terminal(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string format_bytes(double byte_count) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB"};
  size_t unit = 0;
  for (; byte_count >= 1000 && unit + 1 < kUnits.size(); ++unit) {
    byte_count /= 1000;
  }
  return fmt::format("{:.{}f} {}", byte_count, unit == 0 ? 0 : 1, kUnits.at(unit));
}

}  // namespace eagerpipe
