#pragma once

#include <string>
#include <string_view>

namespace eagerpipe {

/// Returns `url` with "REDACTED" in place of the password in its authority, and of the value of each parameter whose
/// name suggests a secret.
std::string redact_passwords(std::string_view url);

}  // namespace eagerpipe
