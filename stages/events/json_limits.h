#pragma once

#include <string_view>

namespace eagerpipe {

/// Whether `text` is JSON that PostgreSQL's jsonb can store. One row that it refuses would stop an export permanently.
bool is_storable_json(std::string_view text);

/// A scan that is ten times faster. If it returns false for well-formed JSON, is_storable_json returns true.
bool may_exceed_json_limits(std::string_view text);

}  // namespace eagerpipe
