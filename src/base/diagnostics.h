#pragma once

#include <cstdio>
#include <string>
#include <utility>

#include <fmt/format.h>

#include "base/sigpipe_blocker.h"

namespace eagerpipe {

/// Writes to stderr. A failed write, as on a full disk or a pipe without a reader, loses only the text. `fmt::print`
/// would throw or raise SIGPIPE instead.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  const SigpipeBlocker sigpipe_blocker;
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace eagerpipe
