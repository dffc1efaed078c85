// The text form of an indicator set, as docs/classification.md describes it.
#pragma once

#include <functional>
#include <string>

namespace eagerpipe {

/// Gets a sentence about a line that is no indicator. It may throw.
using InvalidLineHandler = std::function<void(const std::string& description)>;

/// Returns the image of an IndicatorSet. Throws std::invalid_argument for too many entries, and without
/// `handle_invalid_line`, for an invalid line.
std::string compile_indicator_list(std::string_view text, const InvalidLineHandler& handle_invalid_line = nullptr);

}  // namespace eagerpipe
