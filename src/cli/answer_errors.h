// The admin API of release 0.1.0 lacks fields that the commands need, and does not name its release.
#pragma once

#include <string_view>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace eagerpipe {

[[noreturn]] inline void throw_answer_error(std::string_view cause) {
  throw Error(ExitCode::kBadInput,
              fmt::format("the cluster probably runs an earlier release than this program; use that release's program, "
                          "or upgrade the cluster (its answer has an unknown format: {})",
                          cause));
}

/// Returns `action()`, whose only JSON must be that of the admin API.
template <class Action>
auto translate_answer_errors(const Action& action) {
  try {
    return action();
  } catch (const nlohmann::json::exception& error) {
    throw_answer_error(error.what());
  }
}

}  // namespace eagerpipe
