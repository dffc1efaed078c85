#pragma once

#include <string>
#include <string_view>

namespace eagerpipe {

/// In lowercase.
std::string compute_sha256_hex(std::string_view bytes);
/// Throws Error (kBadInput) unless `digest` has the form of such a result, and so is a safe file name.
void check_sha256_hex(std::string_view digest);

}  // namespace eagerpipe
