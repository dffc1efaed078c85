#include "stages/classification/url_redaction.h"

#include <array>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kReplacement = "REDACTED";
constexpr size_t kEscapeBytes = 3;

bool is_secret_name(std::string_view name) {
  constexpr auto kParts = std::to_array<std::string_view>(
      {"pass", "pwd", "psw", "secret", "token", "credential", "apikey", "api_key", "api-key"});
  return name == "pw" || name == "pin" ||
         std::ranges::any_of(kParts, [&](std::string_view part) { return name.find(part) != std::string_view::npos; });
}

/// Returns the offset of the first secret value in `parameter`, which has no '&', or npos. It reads through percent
/// escapes, because a value can be another URL or a JSON object with a password of its own.
size_t find_secret_value(std::string_view parameter) {
  std::string name;
  for (size_t offset = 0; offset < parameter.size();) {
    const bool may_be_escape = parameter[offset] == '%' && offset + kEscapeBytes <= parameter.size();
    const auto code = may_be_escape ? parse_integer<uint8_t>(parameter.substr(offset + 1, 2), 16) : std::nullopt;
    const char character = code ? static_cast<char>(*code) : parameter[offset];
    offset += code ? kEscapeBytes : 1;
    if ((character == '=' || (character == ':' && name.ends_with('"'))) && is_secret_name(name)) {
      return offset;
    }
    if (std::string_view("?&;#=/").find(character) != std::string_view::npos) {
      name.clear();
    } else {
      name += to_lowercase(character);
    }
  }
  return std::string_view::npos;
}

/// Appends the prefix of `url` that ends with the password of "scheme://user:password@host", if it has one. Returns
/// the rest of `url`.
std::string_view redact_authority(std::string_view url, std::string& output) {
  const size_t scheme_size = url.find("://");
  if (scheme_size == std::string_view::npos || url.find_first_of("/?") < scheme_size) {
    return url;
  }
  const size_t start = scheme_size + 3;
  const size_t end = url.substr(0, url.find_first_of("/?#", start)).rfind('@');
  const size_t colon = url.find(':', start);
  if (end == std::string_view::npos || colon > end) {
    return url;
  }
  output.append(url.substr(0, colon + 1)).append(kReplacement);
  return url.substr(end);
}

}  // namespace

std::string redact_passwords(std::string_view url) {
  std::string output;
  url = redact_authority(url, output);
  while (!url.empty()) {
    const std::string_view parameter = url.substr(0, url.find('&'));
    const size_t value_offset = find_secret_value(parameter);
    output.append(parameter.substr(0, value_offset)).append(value_offset < parameter.size() ? kReplacement : "");
    output.append(url.substr(parameter.size(), 1));
    url.remove_prefix(std::min(parameter.size() + 1, url.size()));
  }
  return output;
}

}  // namespace eagerpipe
