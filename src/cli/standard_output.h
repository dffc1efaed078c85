// Writes to stdout that throw std::system_error when they fail, as on a full disk.
#pragma once

#include <cstdio>
#include <string_view>
#include <system_error>

namespace eagerpipe {

inline void check_stdout_operation(bool is_successful) {
  if (!is_successful) {
    throw std::system_error(errno, std::generic_category(), "cannot write to stdout");
  }
}

inline void write_to_stdout(std::string_view text) {
  check_stdout_operation(std::fwrite(text.data(), 1, text.size(), stdout) == text.size());
}

inline void flush_stdout() {
  check_stdout_operation(std::fflush(stdout) == 0);
}

}  // namespace eagerpipe
