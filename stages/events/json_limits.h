#pragma once

#include <string_view>

namespace eagerpipe {

/// Whether `text` is JSON that PostgreSQL's jsonb can store. One row that it refuses would stop an export permanently.
bool is_storable_json(std::string_view text);

}  // namespace eagerpipe
