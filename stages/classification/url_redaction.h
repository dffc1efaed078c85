#pragma once

#include <string>
#include <string_view>

namespace eagerpipe {

/// Returns `url` with "REDACTED" in place of the password in each authority, nested ones included, and of the value of
/// each parameter whose name suggests a secret.
std::string redact_passwords(std::string_view url);

}  // namespace eagerpipe
