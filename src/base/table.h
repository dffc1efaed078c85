#pragma once

#include <string>
#include <vector>

namespace eagerpipe {

using TableRow = std::vector<std::string>;

/// Aligns the columns. Control characters in cells are escaped, so that names cannot send commands to the terminal.
std::string format_table(std::vector<TableRow> rows);
/// Leaves printable UTF-8 as it is.
std::string escape_for_terminal(std::string_view text);
/// With a decimal unit, such as "12.3 MB".
std::string format_bytes(double byte_count);

}  // namespace eagerpipe
